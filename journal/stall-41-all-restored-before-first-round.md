# STALL-41: no round started if every site had tried a restore before the first one

**Found by** an independent tester of the operator's tools (BK4).

**Cause.** No ledger replica exists before the first round, so nothing attested the empty log. The recovery for that case
raised an error on a state without a federation, and would otherwise have retired every pool.

**Fix.** A restored site without any entry attests the empty state. It knows as much as a new site, which does the same.

**Test.** `test_first_round_picks_after_all_sites_were_restored` failed without the fix.
