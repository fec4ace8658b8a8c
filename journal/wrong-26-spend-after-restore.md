# WRONG-26: A restored site reported the cap as its spend

Found by a review of the documents. `/v1/privacy` showed the cap for ever after a restore.

**Cause.** Until it rejoined, the site reported the cap, and a reported spend never falls.

**Fix.** Until the site rejoins, `/v1/privacy` gives 503, the metrics omit the spend, and the status marks the cap
with `is_provisional`. Afterwards, the site reports the recovered ledger. It still reports the cap if neither the
store nor a replica has every entry's charges, because a lower number could understate the spend.

**Cost.** A program that reads `/v1/privacy` must wait for the rejoin.

**Test.** `tests/backup/test_rejoin.py::test_restore_reports_the_exact_spend_unless_charges_were_lost`
