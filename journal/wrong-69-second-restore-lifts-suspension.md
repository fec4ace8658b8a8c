# WRONG-69: a second restore of an old backup lifted the suspension of uploads

**Found by** a tester's reading of the restore, and reproduced with real workers. A site lost its workers, was restored
with its uploads suspended, and then lost its store. The same backup with `--workers-intact` accepted uploads again, so a
lost group could get a second expert and a second budget.

**Cause.** Only the store knew of the suspension. The ledger replica's counts were those of the incomplete pool, and matched.

**Fix.** The replica records the suspension, and a restore of a backup from an earlier pool keeps it.

**Cost.** One store read per reply while uploads are suspended. If the store is lost after `resume-uploads` and before the
next reply, such a restore suspends uploads again.

**Test.** `test_second_restore_of_a_backup_keeps_uploads_suspended` failed without the fix.
