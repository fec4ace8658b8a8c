# STALL-44: a worker with a hung disk counted as healthy

An independent tester of the core blocked `fsync` on one of three workers. After 70 s, 8 of 12 shards were
under-replicated, no shard had moved, and the status listed the worker as healthy. Uploads were safe, because the
second copy went to the site server's disk.

**Cause.** Only a failed write made a worker report its disk as not writable. Heartbeats do not write.

**Fix.** A write that has been running for 30 s has the same effect, until it returns. The status then shows the
worker as unhealthy, and its shards move if the site has a third worker.

**Cost.** Shards also leave a disk that needs over 30 s for one segment, and return afterwards.

**Test.** `tests/worker/test_hung_disk.py`

**Also examined.** `test_shards_leave_a_worker_that_cannot_write` timed out once on an overloaded machine. The fault was
in the fixture, which erased the disks of running workers one after another. A worker that still had the previous
test's assignment repaired its disk from a peer, and workers never delete the files of an unknown pool. A pause of 1.5 s
after the first disk reproduced the timeout. The fixture now kills workers that have an assignment, and the test passes
with that pause.
