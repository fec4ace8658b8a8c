# WRONG-104: reported threshold (open)

- **Found by** an independent tester of the clients, in 2 of 2 runs with a passing control.
- **Symptom.** `model export --approved --site-model --json` prints the approved threshold instead of the file's.
- **Cause.** The approval's field overwrites that of the export.
- **Fix.** None was tried. It has no test.
