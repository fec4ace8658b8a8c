# STALL-15: An abandoned restore blocked erasures

Found by an independent tester of the recovery tools. An erasure stayed in the stage `workers` without
an error.

**Cause.** The copies had the id of a pool that no manifest named, and workers never delete those.

**Fix.** A restore first records its pool in `staged_pool_ids`. An erasure that finds such files makes
the pool obsolete, if the current one is complete. Making it obsolete from the start was rejected: after
a rollback to that manifest, workers would delete the live pool. Files that d8993fb has left need a
complete restore.

**Test.** `tests/backup/test_repeated_backups.py::test_erasure_discards_the_pool_of_an_abandoned_restore`
