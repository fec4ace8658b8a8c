# WRONG-96: a restore lists labels in a version that was trained without them

**Found by** an independent tester of operations, in one run at ddd8889.

**Symptom:** 200 labels are imported between two backups. The older backup is restored, and versions 2 to 4 are published. The newer one is then restored into an empty store with `--workers-intact`. All 200 labels have `first_model_version` 2 instead of 5. A restore into the non-empty store gives 5.

**Cause (by reading):** `publish_saved_labels` assumes that a backup's unpublished labels entered the next version, even if the ledger replica has no account for them. If that version is no longer retained, `_recover_labels` would also drop their accounts; that case was not run.

**Fix:** If the recovered ledger lacks no label step, a label without an account in it enters the next version. So does a correction whose account has a former label: the first fix missed that, and a run on real processes showed it. Once the guessed version has left the ledger, that is known only for imports, so a pick keeps the guess.

**Test:** `test_restored_label_is_in_no_version_that_was_trained_without_it` in tests/backup/test_restored_ledger.py.
