# LEAK-1: erased group returns

- **Found:** By an independent tester.
- **Symptom:** An erased group returned through a file without `group_id`.
- **Cause:** Only the hash of the unit was compared.
- **Fix:** An erasure adds its frames to the frame registry (see WRONG-4). Frames erased by an earlier release are not in it: imports refuse their ids, but a test file can still hold them.
- **Cost:** 32 bytes for each erased frame.
- **Test:** `tests/lifecycle/test_frame_identity.py::test_any_order_of_operations_matches_the_reference_model`
