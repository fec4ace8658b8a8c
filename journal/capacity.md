# Keeping a site's queue within its capacity

## Problem

Assignments should be labeled within 24 hours, also at a small site that holds most of the best
units. A hard cutoff would make one unit displace another, which breaks the accounting. So the site
derives a keep probability from a count of its queue with noise of 34 units. That noise is half a
day's work for two experts.

## Options

`tests/selection/test_capacity.py` simulates one site with an 8-hour shift. The cells are the
fraction labeled within 24 hours, by daily capacity and share of the best units.

| Controller | 80, 30% | 80, 90% | 160, 30% | 160, 90% | 480, 90% |
|---|---|---|---|---|---|
| A function of the smoothed count | 0.42 | 0.05 | 0.99 | 0.35 | 1.00 |
| With a margin of one standard deviation and slow recovery (adopted) | 0.998 | 0.85 | 1.00 | 0.995 | 1.00 |
| The same, stopping at 40% of a day's capacity | 0.999 | 0.99 | 1.00 | 0.99 | 1.00 |

The first passed the quality benchmark with 99.7%, because small sites get few of the assignments.
It failed alone: one low reading restored the full probability, and the next round assigned 36.

The third is timely because it starves the site. With capacity 80 and half that demand, it assigned
28% of the demand. The adopted one assigns 60%, and 89% and 99% at capacities of 120 and 240.

## Limit

None of 32 settings was both timely and busy at 80 labels a day with 90% of the best units, or at 40.
The test records the first case as an expected failure. Halving the noise would take 8% of the cap
instead of 2%, at the expense of training.
