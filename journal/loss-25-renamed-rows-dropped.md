# LOSS-25: renamed rows dropped

- **Found:** By an independent tester, in the fix of WRONG-3.
- **Symptom:** Label rows with the `group_id` and features of uploaded frames, but other ids, were counted as duplicates and not stored.
- **Cause:** Pool frames were found only by id, so the original's unit was unknown, and was taken for another unit.
- **Fix:** The import reads the pool frames of such a row's group, and matches them by features. If the group has expired, the row's `group_id` is accepted. A renamed normal row contradicts a defect in its original.
- **Cost:** One pool read for each 2,000 groups with renamed rows.
- **Test:** `tests/lifecycle/test_frame_identity.py::test_renamed_rows_label_their_uploaded_groups`
