# LOSS-36: a new site that tried a restore before its first round lost its pool and its labels' budget

**Found by** an independent tester of the operator's tools. The site's 200 labels kept 0.1% of their budget and named
version 1, which preceded the site, and it got no picks (B1b, BK6).

**Cause.** Every entry that its log lacked counted as a step that it may have answered.

**Fix.** A site has lost no steps if neither its log nor its ledger replica has an entry, and the attested state lists it
neither as a member nor as a former one.

A site that had joined, and then restored a backup from before, still gave those labels the version after the backup's.
The coordinator now finds the first version that includes the site, and sends it with the snapshot. The site uses it only
if its own log lacks the join. The number is unsigned. A false one can misname a version, but the labels pay for every
lost step regardless. A field in the public state was rejected: members replay from different snapshots after an
upgrade, so their digests would differ.

**Cost.** A binary search over the versions for each rejoin.

**Tests.** `test_site_that_is_restored_before_it_joins_keeps_its_pool_and_labels` and
`test_backup_from_before_the_join_gives_its_label_the_right_version` failed without the fixes.
