# LOSS-19: concurrent imports

- **Found:** By an independent tester.
- **Symptom:** Two concurrent imports with different labels for a pick both succeeded.
- **Cause:** Any late answer of a pick was taken for its expert's, and corrected.
- **Fix:** An answer from an import or an operator gives 409.
- **Cost:** None.
- **Test:** `tests/lifecycle/test_imports.py::test_import_does_not_overwrite_a_concurrent_import_of_a_pick`
