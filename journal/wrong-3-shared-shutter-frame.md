# WRONG-3: shared shutter frame

- **Found:** By an independent tester.
- **Symptom:** A normal pack was stored as defective.
- **Cause:** A row with the features of an earlier row moved into its group, with its label.
- **Fix:** Such a row counts only for its own group.
- **Cost:** A defect that is shown only by a copy of another frame refuses the file.
- **Test:** `tests/lifecycle/test_frame_identity.py::test_shared_shutter_frame_changes_no_other_group`
