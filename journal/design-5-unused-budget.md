# DESIGN-5: A part of the label budget is unused

Found by a comparison of the manual with the requirements. No labels should be wasted. About 55 a day go to
noise, and up to 400 when a site leaves. Rationed teams use 28% of the budget, and learning a class forgoes
up to 40%.

**Cause.** The day's picks are counted with non-negative noise, so that the budget holds for certain. The
noise takes the place of picks.

**Fix.** Open, and no new fix was tried. [Budget pads](budget-pads.md) has the earlier work.

**Test.** `tests/protocol/test_design_shortfalls.py` has the expected failure. A day of 48 rounds used 111
labels of a budget of 200.
