# LEAK-3: erasure misses import

- **Found:** By an independent tester.
- **Symptom:** An erasure left a label that was imported before its upload.
- **Cause:** Nothing linked the group to the unit of that label.
- **Fix:** An upload or a later import that names the group stores a link, and the erasure follows it. A group that is only in the test file can be erased.
- **Cost:** 16 bytes for each link.
- **Test:** `tests/lifecycle/test_frame_identity.py::test_any_order_of_operations_matches_the_reference_model`
