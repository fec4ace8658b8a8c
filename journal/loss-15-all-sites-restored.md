# LOSS-15: Restoring all sites retires labels and pools

Found by a review of the documented exceptions. Backed-up labels never train if all sites are restored
together, and keep little budget without a ledger replica.

**Cause.** Nobody attests the head of the log, so lost spend has no bound.

**Fix.** Open, and no new fix was tried. [The ledger replica](ledger-replica.md) says why trusting the
coordinator would break the cap.

**Test.** `tests/backup/test_known_issues.py::test_backed_up_labels_train_after_all_sites_were_restored`
