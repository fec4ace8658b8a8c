# LEAK-13: an erasure missed the copy of a failed rebuild

- **Found by** a reader of the runbook.
- **Symptom.** An erasure reported `done` while `etcd-failed` held the group.
- **Cause.** The runbook moved that copy out of the data directory, where no erasure looked.
- **Fix.** The runbook names the copy `etcd-previous-failed`, which the member deletes once all three vote. An
  erasure does not finish while an `etcd-failed` of the former procedure exists, and names it.
- **Cost.** None.
- **Tests.** `test_an_erasure_finds_the_copy_that_a_manual_rebuild_left`.
