# LEAK-16: A killed backup left a hidden snapshot with erased frames

Found by an independent tester of the operator's procedures. An updated backup directory still held
an erased frame, in the temporary file of a killed run.

**Cause.** A backup deleted only old segments.

**Fix.** Under the directory's lock, a backup deletes the hidden temporary files that start like a
snapshot of its site.

**Test.** `tests/backup/test_repeated_backups.py::test_backup_deletes_the_temporary_snapshot_of_a_killed_one`
