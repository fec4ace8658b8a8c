# LOSS-12: A restore that lost nothing retired every review

Found by an independent tester of the recovery tools. After a restore in a training round, no correction
of an "other defect" answer trained.

**Cause.** One unanswered label step retired all answers without a class.

**Fix.** They stay trainable if the restored log reaches into the aborted round, lacks only its last
step, and is as new as the ledger replica. They also stay trainable if the store was lost, and the replica
lacks only the last step and holds the round's first label step, which creates all of the round's accounts.

**Cost.** One flag in the ledger replica.

**Test.** `tests/backup/test_store_merge.py::test_restore_of_an_intact_store_in_a_training_round_keeps_reviews_trainable`

**Open.** If the store is lost during that first step, nothing shows whether a lost correction was in it. One
attempt charged every such answer the step's public maximum instead of retiring it. In the test's round that left
1.2% of the budget, for one more table in the ledger, so it was dropped. More could exceed the cap.

Any exact fix must put the correction on a worker before the step's reply leaves. Three ways were examined, and none was built:

| Option | Why it is worse than the bug |
|---|---|
| Withhold that reply until a worker has the ledger | Rounds stop without workers, and only at a site that has such a correction, which reveals it. |
| Replicate each correction before acknowledging it | Corrections fail without workers, and the workers get one more kind of record. |
| List the corrections in the prepare phase's replica | Each round scans the unpublished labels inside a reply hold, and manual rounds need an earlier cutoff. |

The bug needs the loss of all three store disks within one step of a training round.
`tests/backup/test_lost_answers.py` shows both cases, this one as an expected failure.
