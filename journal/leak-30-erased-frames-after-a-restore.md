# LEAK-30: a restore returned an erased group that had arrived after the backup

- **Found by** an independent tester of earlier fixes.
- **Symptom.** After the loss of the store and a restore, the backup's test file had the group's rows again. Files
  without `group_id` imported and uploaded its frames again.
- **Cause.** The nodes kept only the hashes of erased units. Those of the frames were only in the store, and a restore
  rebuilt them from the frames that the backup held.
- **Fix.** Each site server and worker also keeps the index of erased frames, in `erased-frames.bin`. A restore adds it
  to the store before it repeats the erasures. The file is filled from the store, so it covers earlier erasures.
- **Cost.** 32 bytes for each erased frame on each node. At a site with an erasure, each server asks each worker for a
  digest every 15 s, and reads the frame index again if it has changed. The manual's `rsync` excludes the new file.
- **Tests.** `test_older_backup_does_not_restore_an_erased_group`, `test_deleted_lists_of_erased_groups_are_written_again`
