# WRONG-104: reported threshold

- **Found by** an independent tester of the clients, in 2 of 2 runs with a passing control.
- **Symptom.** `model export --approved --site-model --json` printed the approved threshold instead of the file's.
- **Cause.** The approval's field overwrote that of the export.
- **Fix.** The file's fields take precedence.
- **Test.** `test_a_threshold_for_a_recall_is_approved_exported_and_applied`.
