# DESIGN-1: Rounds continue without some shards or sites

Found by a comparison of the manual with the requirements. A round should publish nothing without a required
site. It continues without shards that miss the scoring deadline, and without suspended or evicted sites.

**Cause.** One slow worker must not stall every round, so a site answers with the shards that it has.

**Fix.** Open, and no new fix was tried. Waiting for every shard would widen [DESIGN-6](design-6-stalls.md).

**Test.** `tests/protocol/test_design_shortfalls.py` has the expected failure. A scan reports half of its
shards, and the round still releases picks.
