# LOSS-12: A restore that lost nothing retired every review

Found by an independent tester of the recovery tools. After a restore in a training round, no correction
of an "other defect" answer trained.

**Cause.** One unanswered label step retired all answers without a class.

**Fix.** They stay trainable if the restored log reaches into the aborted round, lacks only its last
step, and is as new as the ledger replica. If the store was lost during a label step, they are still
retired.

**Test.** `tests/backup/test_store_merge.py::test_restore_of_an_intact_store_in_a_training_round_keeps_reviews_trainable`

The case of the lost store is open, and no fix was tried. `tests/backup/test_lost_answers.py` shows it, as
an expected failure.
