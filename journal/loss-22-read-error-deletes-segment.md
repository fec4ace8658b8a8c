# LOSS-22: one read error made `restore` delete a segment of the backup

- **Found by** an independent tester of the operator's tools.
- **Symptom.** After one `EIO`, as from a network share, every later restore refused the backup.
- **Cause.** The fix of STALL-13 treated a read error as corruption, and corrupt segments are deleted. A backup
  shared that code with the workers.
- **Fix.** An unreadable segment counts as missing, but stays until a repair overwrites it. A corrupt segment of
  a backup stays too.
- **Cost.** A worker logs an unreadable segment every second while no other replica is reachable.
- **Tests.** `test_an_unreadable_segment_is_kept_but_not_mapped` and `test_a_corrupt_segment_of_a_backup_is_kept`.
