# LOSS-14: a cancellation leaves a batch's labels almost no weight (open)

The manual recorded this limit: each of the n labels of a cancelled batch keeps 1/(2n)² of the training
budget, and a later one nothing (`Ledger.share_training_budget`).

No fix has been tried. A bound that uses the queue's fixed order remains to be worked out.

Test: `test_cancelling_one_frame_leaves_the_other_labels_their_budget` in `tests/site/test_label_budgets.py`.
