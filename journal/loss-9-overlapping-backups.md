# LOSS-9: The older of two overlapping backups won

Found by an independent tester of the recovery tools. Both runs succeeded, and the labels of the later
one were missing.

**Cause.** Nothing locked the directory.

**Fix.** A backup holds `backup.lock`, and a second one is refused. Under the lock it also deletes the
hidden temporary snapshot of a killed run, which could hold erased groups.

**Test.** `tests/backup/test_repeated_backups.py::test_overlapping_backup_is_refused`
