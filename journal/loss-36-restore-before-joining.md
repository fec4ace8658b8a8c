# LOSS-36: a new site that tried a restore before its first round lost its pool and its labels' budget

**Found by** an independent tester of the operator's tools. The site's 200 labels kept 0.1% of their budget and named
version 1, which preceded the site, and it got no picks (B1b, BK6).

**Cause.** Every entry that its log lacked counted as a step that it may have answered.

**Fix.** A site has lost no steps if neither its log nor its ledger replica has an entry, and the attested state lists it
neither as a member nor as a former one.

**Open,** with an expected failure. A site that has joined, and then restores a backup from before, loses those labels' first version.

**Test.** `test_site_that_is_restored_before_it_joins_keeps_its_pool_and_labels` failed without the fix.
