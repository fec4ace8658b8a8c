# LOSS-2: failed import cancels batch

- **Found:** The manual recorded it as a limitation.
- **Symptom:** A rolled-back import left the labels of the open batch almost no budget.
- **Cause:** The import removed picks from the queue before its commit, so a rollback had to count as a cancellation.
- **Fix:** Labels of open picks are staged under separate keys, and applied after the commit by the importer or by recovery. An import left open by an earlier release still counts as a cancellation.
- **Cost:** One transaction for each open pick. If the store fills up just after the commit, the import gets 503, and the picks get their labels once it is writable. A first draft acknowledged the import in that case, although its labels were not readable yet.
- **Test:** `tests/lifecycle/test_imports.py::test_interrupted_import_labels_all_of_its_picks_or_changes_none`
