# LOSS-18: A restore kept the fingerprints of a failed upload

Found by an independent tester of races. The repeat of an interrupted upload was acknowledged, and a
tenth of its frames was not stored.

**Cause.** An unlisted file counted as committed if its sequence was used, but the next upload reuses
the sequence of a failed one.

**Fix.** Fingerprints are kept from files that a manifest lists, that were merged, that hold expired
units or that have survived garbage collection. The others are computed from the rows. The counts of the
ledger replica still admit those of erased or expired rows, up to the deficit.

**Test.** `tests/backup/test_repeated_backups.py::test_failed_upload_whose_sequence_was_reused_can_be_repeated`
