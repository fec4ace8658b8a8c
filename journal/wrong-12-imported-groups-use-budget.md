# WRONG-12: imported groups use the day's budget

- **Found:** By two independent testers.
- **Symptom:** After an import into an open batch, the day's budget of 600 was spent on 57 assignments.
- **Cause:** The ledger excludes an imported unit only from its first label sum on. Until then a round reserved and counted it, and the site dropped the pick when it was released.
- **Fix:** A site removes the units that have an imported label from its picks before it counts them. A scheduled round uses the cutoff of its prepare phase, so that the time of the coordinator's request selects nothing. An import that commits during a round can therefore still cost that round's picks of its units.
- **Rejected:** Excluding the units from the scan would void the cached scan, and so delay the reply of the importing site alone.
- **Cost:** One store read for every 128 picks. Until the import is trained on, its units still count in the score histogram, so a round picks fewer units than it planned.
- **Test:** `tests/lifecycle/test_imported_picks.py::test_late_batch_reserves_no_imported_unit`
