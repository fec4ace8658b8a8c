# STALL-9: Backup and restore ran out of file descriptors

Found by an independent tester of resource limits. `backup` failed above about 1,000 segments.

**Cause.** Every segment stayed mapped.

**Fix.** `BackupStorage` caches none. A restore verifies each file once more.

**Test.** `tests/backup/test_repeated_backups.py::test_backup_and_restore_keep_few_segments_open`
