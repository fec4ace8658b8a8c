# LOSS-10: A restore took one copy of the store whole

Found by an independent tester of the recovery tools. The right backup over a wrong one kept replaced
answers and the old approval, and omitted models.

**Cause.** Only assignments were merged, and a replaced answer tied with its predecessor.

**Fix.** Models, approvals, label samples, cancellations, picks and the test file are merged too. Each
restore stores a version vector of the copies that it merged, which orders keys without a clock, also in
older backups. That failed for answers, because a rejoin rewrites them, so a replacement now records
`replaced_at`. A newer answer whose predecessor was trained on becomes a correction. If it has no class,
later sums omit the unit until it is corrected again. One limit remains: a store that d8993fb
restored has no version vector, so any backup counts as newer than the keys that it inherited.

**Test.** `tests/backup/test_store_merge.py::test_newer_backup_over_an_older_one_restores_answers_models_and_approval`

`tests/backup/test_lost_answers.py` shows the answer without a class.

**Open.** The limit is the expected failure of `test_older_backup_over_a_restored_store_keeps_the_newer_test_file`. Such a
store does not record which backup it came from, so the opposite rule would drop the records of a newer backup.
