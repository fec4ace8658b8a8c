# STALL-8: one server's hung disk stopped all rounds

- **Found by** an independent tester of resource limits, who blocked every fsync of one site server.
- **Symptom.** The round waited with the reason `pending`, beside a healthy replica.
- **Cause.** The coordinator failed over only when heartbeats stopped, and heartbeats need no disk.
- **Fix.** The coordinator also asks the site's next server when a reply is 10 s later than the longest possible
  hold, plus the scoring deadline if the step reads the pool. Chunks of a transfer restart that timeout. The first
  attempt stays open, the first reply wins, and later requests go to the server that sent it. Another connection
  of the same server is skipped, since a hung server still opens one for each round.
- **Privacy.** The timeout follows from the public plan, and only a reply that has visibly overrun its hold reaches it.
- **Rejected.** A timeout around the fsync would cover one call, and its disconnection would show a busy disk.
- **Cost.** The first request of each coordinator to the hung server takes about 13 s at a round's start, and up to
  about 2 minutes in a learner step. Only the coordinator's log names the server; its health checks stay green.
- **Test.** `test_server_with_heartbeats_but_no_reply_is_replaced_after_the_timeout` in `tests/web/test_links.py`.

## Blocking calls of claims and rounds

| Call | Path | Bound |
|---|---|---|
| Store request | Both | 5 s, over all members |
| Watermarks on the server's disk and on workers | Both | Awaited for 0.5 s, or 3 s after a start or an outage |
| Lookup in the image directory | Claim | 1 s, on its own threads |
| Any other stall of a server | Claim | The client's timeout of 5 s, and then the other server |
| Read of a worker | Round | The scoring deadline or 60 s, hedged on the other replica |
| Copy of the ledger to the workers | Round | 3 s |
| `outbound.jsonl`, the mask guard, the default thread pool, the participant's lock, learner code | Round | The reply timeout, and then the other server |
| Federation, key, clock and log files, which the event loop accesses | Round | Heartbeats stop, so 1.5 s |
| Link transfer | Round | 10 s without a chunk |
| The driving coordinator | Round | The standby takes over |

If both servers of a site hang, rounds wait for it, and the status says `overdue` after 15 minutes.
