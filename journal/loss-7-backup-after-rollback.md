# LOSS-7: A backup after a rollback replaced the last copy of labels

Found by an independent tester of the recovery tools. A scheduled backup of a rolled-back store
succeeded, and dropped backed-up labels.

**Cause.** Only the pool id and the epoch were compared, and the epoch advances every 30 s.

**Fix.** A detected rollback refuses the repeat. For an undetected one, revisions, answers and the
fingerprints of every segment that would be deleted are compared. The cost is that a repeat decodes the
labels of both snapshots.

**Test.** `tests/backup/test_repeated_backups.py::test_backup_is_not_replaced_after_a_rollback`
