# LEAK-24: `alliance rebuild --coordinators-intact` revived a revoked token

**Found by** an independent tester of the operator's tools. An operator was removed while coordinator 0 was down, and the
alliance store was lost before it restarted. After the rebuild, coordinator 0 accepted that token for good (A3).

**Cause.** The rebuild read only the first coordinator's copy of the accounts, and no replica wrote a newer copy back.

**Fix.** The rebuild merges every copy on its host. Each replica stores, every 5 s, what only its copies know.

With several hosts, the coordinator with the old copy still accepted the token until the other one had started. So the
rebuild now stores the names of the coordinators whose copy it did not find. Each removes its name in the transaction
that merges its copy, and until then the other one answers every token with 503.

**Cost.** One more store read per replica and 5 s. After such a rebuild, the coordinator's API can need both coordinators
to have started once. Scheduled rounds do not. If a host never returns, rebuild without the option.

**Tests.** The first two in `tests/backup/test_coordinator_accounts.py` failed without the fixes.
A review found that they passed without the rebuild's own merge. `test_rebuild_merges_every_copy_on_its_host` fails without it.
