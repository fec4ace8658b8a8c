# LOSS-32: a correction that moved a defect within its group was dropped

- **Found by** an independent tester of the clients.
- **Symptom.** With `a = hot_spot` stored, the rows `a,normal` and `b,hot_spot` got no 409, and `--replace` replaced
  nothing. Training kept frame `a`.
- **Cause.** The import and `apply_correction` compared only the class of the group.
- **Fix.** A stored defect is contradicted if the file calls its frame normal, whatever the group's class.
- **Cost.** Such a file needs `--replace`. Corrections that were dropped must be imported again.
- **Test.** `test_correction_moves_a_defect_to_another_frame_of_its_group`, and for training
  `test_label_that_returns_to_its_class_is_trained_with_its_new_frame`.
