# LOSS-38: removing a stopped worker deleted the only ledger replica

An independent tester read this in the code, and a test on real processes confirmed it. If the worker with the newest
ledger replica did not answer, `worker remove` copied an older replica or none, and then deleted that worker's
directory. A store loss before the next round then retires the pool, as in LOSS-24. Frames were not at risk: the
command waits until two other workers report each shard as complete.

**Cause.** `transfer_replica` ignores a failed request, because a dead worker must be removable.

**Fix.** It also reads the directory that the command is about to delete.

**Limit.** If the worker is down on another host, its replica is neither copied nor deleted. The remaining workers get
one in the next round.

**Cost.** One more read of the ledger in `worker remove`.

**Test.** `tests/deployment/test_killed_commands.py::test_worker_remove_keeps_the_only_ledger_replica[False]`
