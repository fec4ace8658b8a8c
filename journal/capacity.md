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
| With a margin of one standard deviation and slow recovery | 0.998 | 0.85 | 1.00 | 0.995 | 1.00 |
| The same, stopping at 40% of a day's capacity | 0.999 | 0.99 | 1.00 | 0.99 | 1.00 |

The first passed the quality benchmark with 99.7%, because small sites get few of the assignments.
It failed alone: one low reading restored the full probability, and the next round assigned 36.

The third is timely because it starves the site. With capacity 80 and half that demand, it assigned
28% of the demand. The second assigns 60%, and 89% and 99% at capacities of 120 and 240.

None of 32 settings was both timely and busy at 80 labels a day with 90% of the best units, or at 40.
The wrong conclusion was that the count needs half the noise, which costs 8% of the cap instead of 2%.

## Remembering the sustainable probability

That site needs a keep probability of 0.004. The controller restarted at 0.005 after every pause and
grew by 25% a round, so it overshot before the noisy count could show a queue. It had no memory of
the rate that had worked. A day's 48 counts average to a noise of 5, so the information was there.

`python -m experiments.selection_control.compare_controllers` runs 20 seeds of 60 days. A cell is
the labels as a fraction of the possible number, then the mean and lowest fraction within 24 hours.

| Capacity, share | Slow recovery | PI control of the logarithm | **At most 2.5 times the moving average** |
|---|---|---|---|
| 80, 2.1% (half load) | 0.64, 1.000, 1.000 | 0.95, 1.000, 1.000 | 0.84, 1.000, 1.000 |
| 80, 30% | 0.84, 0.998, 0.993 | 0.90, 0.999, 0.995 | 0.91, 1.000, 0.996 |
| 80, 90% | 1.00, 0.934, 0.858 | 0.90, 0.992, 0.983 | 0.94, 0.996, 0.983 |
| 80, 99% | 1.00, 0.521, 0.093 | 0.96, 0.987, 0.980 | 1.00, 0.994, 0.984 |
| 40, 30% | 0.74, 0.944, 0.882 | 0.76, 0.978, 0.953 | 0.83, 0.992, 0.979 |
| 40, 90% | 0.99, 0.729, 0.634 | 0.85, 0.952, 0.924 | 0.86, 0.976, 0.957 |
| 20, 30% | 0.64, 0.843, 0.681 | 0.64, 0.885, 0.815 | 0.71, 0.931, 0.896 |
| 160, 90% | 1.00, 0.994, 0.984 | 0.96, 1.000, 0.998 | 1.00, 0.998, 0.996 |
| 480, 90% | 1.00, 1.000, 1.000 | 1.00, 1.000, 1.000 | 1.00, 1.000, 1.000 |

The constants of both new controllers come from a cross-entropy search on other seeds, over 21 loads
that include all-day staffing, bursts and demand that changes every ten days.

| Change, over 30 seeds | Within 24 hours at 80, 90% | At 40, 90% | Busy at 80, 30% |
|---|---|---|---|
| Slow recovery | 0.914 | 0.673 | 0.84 |
| The same search over its constants | 0.984 | 0.882 | 0.75, and 0.39 at half load |
| The moving average alone | 0.979 | 0.831 | 0.97 |
| With a cut of the average after an overshoot (adopted) | 0.994 | 0.973 | 0.92 |

## Limits

- A site of 40 labels a day that holds 90% of the best units misses 98%, as does one of 20. One
  round's picks are a day or two of its work, and the count's noise is as large.
- A site of 80 needs up to six days to return to a keep probability of 1 after a long backlog. One
  of 480 needs at most eight rounds.

`experiments/selection_control/` is in commit 3739adc, with the design that it measured.
