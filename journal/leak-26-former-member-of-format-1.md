# LEAK-26: a former member could pass for a new one after an upgrade

**Found by** a review of the fix for [LOSS-36](loss-36-restore-before-joining.md). A site that left under release 0.1.0,
lost every disk, restored a backup from before its first round and joined again would have given that backup's labels a
second budget. It was shown only on the deciding function, not on a cluster.

**Cause.** Former members were read from `departure_indexes`, which store format 1 lacks.

**Fix.** The lineage's list of contributing sites counts too.

**Cost.** None.

**Test.** `test_former_member_has_lost_steps_in_a_state_from_store_format_1` failed without the fix.
