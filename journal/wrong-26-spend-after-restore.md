# WRONG-26: A restored site reports the cap as its spend

Found by a review of the documents. `/v1/privacy` shows the cap for ever after a restore.

**Cause.** Until it rejoins, the site reports the cap, and a reported spend never falls.

**Fix.** Open, and no fix was tried. The endpoint would have to give 503 until the ledger is recovered.

**Test.** `tests/backup/test_known_issues.py::test_restore_with_an_exact_ledger_reports_the_exact_spend`
