# STALL-27: imports starve each other

- **Found:** By an independent tester, in the fix of WRONG-4.
- **Symptom:** Beside a stream of small imports of other frames, a large import got 503 until the client gave up.
- **Cause:** An import compared the revision of the whole frame registry, which every other import changes.
- **Fix:** Under the import lock, it compares only the registry's entries for the ids and vectors of its file.
- **Cost:** Each import of new frames reads the registry twice. If a concurrent import gives one of its groups another answer through other frames, it gets 409 even with `replace`, and must be repeated.
- **Test:** `tests/lifecycle/test_frame_identity.py::test_import_succeeds_while_unrelated_frames_are_indexed`
