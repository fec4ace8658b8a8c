# LEAK-17: erasure misses another group

- **Found:** By an independent tester, in the fix of LEAK-3.
- **Symptom:** An erasure left the label and the pool rows of frames that were first imported under another `group_id`.
- **Cause:** Uploads and imports linked a group only to frames that were their own units.
- **Fix:** Both link the file's group to the unit of each frame id that is in another unit. A copy with a new id links no group.
- **Cost:** A unit is erased whole, so the erasure also removes the other frames of the first group.
- **Test:** `tests/lifecycle/test_frame_identity.py::test_erasure_removes_frames_imported_under_another_group`
