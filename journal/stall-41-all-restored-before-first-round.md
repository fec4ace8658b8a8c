# STALL-41: no round started if every site had tried a restore before the first one

**Found by** an independent tester of the operator's tools (BK4).

**Cause.** No ledger replica exists before the first round, so nothing attested the empty log. The recovery for that case
raised an error on a state without a federation, and would otherwise have retired every pool.

**Fix.** A site without any entry attests the empty state if it was restored with `--workers-intact`. Otherwise the pools
are retired, as after any restore of all sites that nothing attests (LOSS-15), and the round starts.

**Wrong guess.** The first fix attested also without that option. An independent tester then lost every disk after some
rounds and restored backups from before the first: 97 of 166 picks went to an expert twice.
`test_pools_are_retired_if_no_site_can_tell_that_no_round_has_run` failed with that fix.

**Cost.** Without `--workers-intact`, the frames that were uploaded before the restore are never picked.

**Test.** `test_first_round_picks_after_all_sites_were_restored` failed without the fix.
