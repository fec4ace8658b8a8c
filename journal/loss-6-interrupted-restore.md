# LOSS-6: A repeated restore kept half-written indexes

Found by an independent tester of the recovery tools. After a killed restore, the repeat reported
success. Claims then hung, or labels never trained.

**Cause.** Records were written before their indexes, and the repeat took the half-written store as its
base.

**Fix.** Every restore rebuilds the indexes from the records, so it also repairs a store that this bug
has damaged. Labels written after the restore marker count as merged again, because the repeat would
otherwise skip their charge for lost steps. Keys are written in revision order, and deletions last. The
cost is one more pass over the labels.

**Test.** `tests/backup/test_store_merge.py::test_restore_that_is_killed_at_any_write_and_repeated_gives_the_same_store`
