# LEAK-27: a store without an account table hid a revocation from one coordinator

**Found by** a tester's reading of the fix for [LEAK-24](leak-24-rebuild-revives-token.md), and reproduced in one process.
A coordinator that had missed the revocation of an initial token accepted it, if the store was erased or rolled back to
before its first account change (A3).

**Cause.** A replica wrote its copy back only if the store already held a table.

**Fix.** An absent table counts as an empty one. A table from before `keys rotate` is still not overwritten, because a
replica cannot tell which of two `key_id` values is the newer one.

**Cost.** None.

**Test.** `test_revocation_reaches_the_other_coordinator_through_a_store_without_accounts` failed without the fix.

**Open.** `test_revocation_reaches_the_other_coordinator_after_a_rollback_across_a_rotation` is an expected failure.
Overwriting a table with another `key_id` was not tried: a replica whose host has yet to receive the rotation would then
overwrite the new table.
