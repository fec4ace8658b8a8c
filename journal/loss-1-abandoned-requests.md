# LOSS-1: an abandoned request undid a later change

Independent testers of the clients and of races paused a server a few milliseconds into a request. After the
failover and a later change, the resumed server restored the old label, revived a removed operator, revoked a
new token, or undid an approval.

**Cause.** Nothing tied a request to the time at which it was sent. Handlers read the newest state and wrote
over it.

**Fix.** `services/web/fencing.py` fences every request that is not a GET, except uploads of frames. The
transaction in which it takes effect compares and rewrites its scope's key. Just before, the server asks the
kernel whether the connection is open. `Client` and the pages also name the revision that they knew, which
holds where a partition hides the closure, and a request id, so that a retry is not applied twice. `Client`
generates a new account's token itself, so all attempts name the same one.

**Rejected without trying.** Cancelling a handler on disconnect races with its commit. Deadlines need
synchronized clocks. Sequence numbers of each client do not order two clients.

**Cost.** One more store read for each write, one store write for a request that changes nothing, such as an
empty claim, and one more round trip after another client's write. An `import --replace` sends its file again
if a label that it would change is written before its commit, and loses the work that it has staged.

**Imports.** At first, an import's revision was compared only until it had its lock, so it still applied over a
correction that was acknowledged before it staged that record. The answers that it would overwrite are now
compared at its commit too, and it is rolled back on a conflict. Without a revision header, they are compared with
the revision at which the request arrived. Leaving out the other rows caused LOSS-35.

**Plain requests at a paused server.** The wait of 1 s counted from the first read of the scope, so a request without
a revision that had waited in the socket buffer, or for the store, looked new. An answer, a correction and an import
each undid a later label. The wait now counts from the arrival time in the kernel's `TCP_INFO`. A request that is older
than 1 s at its first read is compared with the last revision that this server had seen before the arrival. That needs
no synchronized clocks. It costs one system call for each request, and one needless 503 if a delayed request follows an
earlier write through the other server.

**Large imports at a paused server.** A tester of that fix found that an import of 760 KB still undid a later
correction, 6 times of 6. `TCP_INFO` has the time of the last segment, and a body that exceeds the receive buffer
continues at the server's first read. A timer now detects the pause. A file that is read just after it counts from the
pause's start, or from the connection's last response if that is later. It costs ten timer events a second, and one
needless 503 if a conflicting write preceded the import during the pause, or by up to 0.6 s before it. The test is
`test_a_resumed_server_refuses_an_overtaken_import_whose_body_is_still_arriving`.

**Still open.** A plain request that the network or a proxy delays, and delivers without its closure, has the same bytes
and arrival time as a new request on an idle connection. The only bound on its age is the connection's last response.
Using that would give 503, without any fault, to every client that keeps a connection and shares a scope. A client that
gives up within 1 s is not covered either.

**Limits.** A running import still corrects an expert's first answer to one of its picks, which stays in the history.

**Test.** `tests/web/test_write_order.py`: delayed copies, retries after a lost reply, and a resumed server.
`tests/lifecycle/test_import_fencing.py` has the import that holds its lock.
`test_a_plain_request_that_the_network_delays_does_not_undo_a_later_write` is an expected failure.

An independent tester then found that the server's own `100 Continue` counted as the connection's last response, which
made such an import look new. A request with `Expect` is now dated by the pause alone.
