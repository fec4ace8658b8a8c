# LEAK-24: `alliance rebuild --coordinators-intact` revived a revoked token

**Found by** an independent tester of the operator's tools. An operator was removed while coordinator 0 was down, and the
alliance store was lost before it restarted. After the rebuild, coordinator 0 accepted that token for good (A3).

**Cause.** The rebuild read only the first coordinator's copy of the accounts, and no replica wrote a newer copy back.

**Fix.** The rebuild merges every copy on its host. Each replica stores, every 5 s, what only its copies know.

**Open.** With several hosts, the coordinator with the old copy accepts the token until the other one has started. The
rebuild cannot read another host's disk while its coordinator is stopped. Waiting for both would make one lost host stop
every request.

**Cost.** One more store read per replica and 5 s.

**Tests.** `tests/backup/test_coordinator_accounts.py`: the first failed without the fix, and the second shows the open case.
