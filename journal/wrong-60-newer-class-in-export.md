# WRONG-60: `evaluate` refused an export with a class that is newer than the model

- **Found by** a tester who read the code.
- **Symptom.** After `add-class`, the approved model could not be evaluated on `labels export`.
- **Cause.** Every label had to be one of the model's classes.
- **Fix.** In a label export, an unknown class counts as a defect for the alarms, with no average precision. Other
  files are still refused, since a name may be misspelled. So is an export without normal rows, since the unknown
  name may be that of the renamed normal class.
- **Cost.** None.
- **Test.** `test_export_may_have_a_class_that_is_newer_than_the_model`.
- **Regression.** An independent tester of this fix found that a renamed defect class counted as a new one, with recall 0.
  The export must now have rows of all the model's classes (`test_export_with_a_renamed_defect_class_is_refused`).
