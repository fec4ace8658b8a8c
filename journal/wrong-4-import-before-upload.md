# WRONG-4: import before upload

- **Found:** By an independent tester.
- **Symptom:** Frames imported before their upload were picked and labeled twice.
- **Cause:** The upload put them into a second unit.
- **Fix:** The frame registry maps id and vector hashes to units, and uploads and imports both consult it. A restore merges the registries of both copies. The labels that an earlier release imported are indexed once, but a frame that it put into two units stays in both.
- **Failed attempt:** A first draft searched the assignments only for ids that the pool knew. A pick whose upload a restore had lost then got a second unit.
- **Cost:** 32 bytes for each imported frame, and two store reads for each uploaded batch.
- **Test:** `tests/lifecycle/test_frame_identity.py::test_any_order_of_operations_matches_the_reference_model`
