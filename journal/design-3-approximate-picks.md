# DESIGN-3: Picks are not the exact global top

Found by a comparison of the manual with the requirements. Sites should choose the global top-k frames. Picks
are random draws from a sample of 40,000 units, at least 30% explore, and each class is capped. Pools below
about 60 frames get none, and the rarest defects are usually missed.

**Cause.** Thresholds come from noisy sums, which cannot resolve a few units.

**Fix.** Open, and no new fix was tried. [The threshold search](threshold-search.md) and [the selection
strategy](selection-strategy.md) have the earlier work.

**Test.** `tests/protocol/test_design_shortfalls.py` has the expected failure. Three sites with 10 frames
each get no pick in three rounds. With 100 each they do.
