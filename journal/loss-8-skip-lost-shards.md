# LOSS-8: `--skip-lost-shards` deleted the only copy of frames

Found by an independent tester of the recovery tools. After the loss of both workers, the advised option
emptied the backup directory.

**Cause.** A shard with one missing file was dropped whole, and its files were deleted.

**Fix.** The intact files of such a shard stay as unlisted files. A run that would still delete an
intact file is refused.

**Test.** `tests/backup/test_repeated_backups.py::test_skipping_lost_shards_keeps_their_backed_up_frames`
