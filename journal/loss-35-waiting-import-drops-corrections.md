# LOSS-35: an import that waited for another dropped its corrections

- **Found:** By an independent tester, in the second fix of LOSS-1.
- **Symptom:** One `import --replace` set 50 `hot_spot` labels to `normal`. A second one, which had them as `hot_spot`, waited for it and then reported 50 duplicates. They stayed `normal`.
- **Cause:** Rows were classified as duplicates before the import lock, and were neither staged nor fenced. An import without `replace` missed its 409 in the same way, and a concurrent correction had the same effect as the first import.
- **Fix:** An import reads the answers of its duplicate rows again under the lock, and restarts if one differs. Corrections take no lock, so the fence compares those rows until the commit.
- **Rejected without trying:** Refusing the import after any other import. One duplicate row would bring back STALL-27.
- **Cost:** Duplicate rows are read twice. A file of only duplicates now takes the lock and writes a commit key. A correction of a duplicate row causes a resend, which then replaces that correction, or gets 409 without `replace`.
- **Test:** `tests/lifecycle/test_import_duplicates.py`
