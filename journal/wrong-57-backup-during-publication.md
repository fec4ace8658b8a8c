# WRONG-57: A restore gave labels a later first version

Suspected in a review, and reproduced in process by a developer. Labels that had entered version 2
showed `first_model_version` 3 after a restore.

**Cause.** A version with over 500 new labels is recorded in them after the commit. A backup from that
interval holds them as unpublished, so the restore assigned them to the next version.

**Fix.** A restore first completes that publication in both copies, in memory.

**Cost.** One more pass over those labels, in memory, during a restore.

**Test.** `tests/backup/test_rejoin.py::test_backup_during_a_deferred_publication_keeps_the_first_version`
