# LOSS-23: a restore kept the older approval and test file of a rolled-back store

An independent tester of the operator's tools returned all of a site's disks to images, let `serve` run for
150 s, and restored a newer backup. The labels returned, but the approval and the test file did not.

**Cause.** A rolled-back store keeps its generation and reuses revisions. Idle writes took its last revision
past the backup's, so the version vector of LOSS-10 claimed writes that the store had lost.

**Fix.** Within one generation, the copy with the higher revision of a key has a write that the other lacks.
Revisions cannot order a change that follows the rollback, so approvals and test files are compared by time
first. Neither time decreases within one store, even if the clock steps back.

**Cost.** The record of the test file has one more field. Older records lack it, and are ordered by revision.

**Test.** `tests/backup/test_store_merge.py::test_restore_over_a_rolled_back_store_keeps_the_latest_approval_and_test_file`
