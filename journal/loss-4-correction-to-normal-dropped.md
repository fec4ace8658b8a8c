# LOSS-4: correction to normal dropped

- **Found:** By an independent tester.
- **Symptom:** An import acknowledged a correction to normal and dropped it.
- **Cause:** Only the first row of a group was compared with the stored frame.
- **Fix:** The stored frame is compared with all ids of the file, also if the expert answers during the import. The same comparison dropped a normal row for a group whose answer was "cannot label"; that is now a contradiction.
- **Cost:** None.
- **Test:** `tests/lifecycle/test_frame_identity.py::test_correction_to_normal_applies_from_any_row`
