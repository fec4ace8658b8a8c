# Why the running means lost to 0.2.0 on narrow data

## Problem

With the first [running means](running-means.md), 15 of 24 scenarios were more than 0.03 below release
0.2.0 when teams were uneven. I blamed the removed cluster search. **That guess was wrong.** The results
by class showed single classes that failed outright: 0.22 for the commonest defect of `heating`, and 0.00
for a class of `nonlinear` that had 179 labels. A trace of each group's picks by true class, day by day,
showed three causes within minutes. Sweeps over constants had found none of them.

Figures are macro AP in percent, on tuning scenarios only. An effect is the change in a mean over days 3,
7 and 14, from a regression over runs with random factors, with its standard error.

| Harness | What it runs | Cost | Runs |
|---|---|--:|--:|
| Closed loop | The real learner over one array, with daily batches of 800 or 1,750 labels | 10 to 25 s | 359 |
| Replay | The real optimizer on the labels of one earlier run | 1.5 s | 1,847 |

A replay cannot show how a change affects the picks, but its seeds differ by about 1 on embeddings, where
those of the closed loop differ by 4.

## Opposite modes cancelled

A class with modes at +v and −v has a mean near zero. Its candidate's direction was then mostly the noise of
its negatives, it was never confirmed, and its labels spent their budget for nothing.

| Option | Effect on `nonlinear`, `heating` and `glitches` (replay) |
|---|--:|
| Confirm any candidate with 22 labels | −0.9 ± 2.4 |
| **A positive on the wrong side of its component keeps its budget** | +12.0 ± 3.7 |

The second turns the mean into a mean shift. The labels that it skips go to the next candidate with their
budget intact. It changes nothing on embeddings (+0.2 ± 0.4).

## Weak classes got few picks, and filler got the rest

In `thermal_raw`, a class that was being learned got 30 to 60 picks a day, of which 5 to 10 were positives,
under a limit of 55. Meanwhile 400 to 500 filler picks found almost nothing. Every young component counted
as pure, and no purity could be below 0.3.

| Change | Effect (closed loop) | Kept |
|---|--:|---|
| A component counts as pure only while most of its labels are recent | +3.4 ± 3.0 | Yes |
| The minimum purity decays to 0.1 | +3.0 ± 2.6 | Yes |
| What one class may not take goes to the others | +1.0 ± 2.4 | Yes |
| Candidates may pick up to 4.5 deviations along a known component, not 2.8 | +3.1 ± 0.8 | Yes, 5 |
| No such rule at all | +0.1 ± 0.9 more | No |
| 30% of the picks explore, not 10% | +1.1 ± 0.8 | Yes |
| Filler avoids less of the known directions | +0.2 ± 0.8 | In part |
| A higher confidence for confirmation | +0.9 ± 0.8 | In part |
| Candidates spend at 0.4 an epoch, not 0.9 | 0.0 ± 0.8: −3.0 on day 3, +1.7 on day 14 | No |
| That rate decays with the number of labels | +0.4 ± 0.9 | No |
| Candidates have no negatives | −1.6 ± 0.8 | No |
| Candidates win more units from confirmed components | +1.0 ± 0.9 | No |
| Less weight on novelty; a steeper novelty prior | −1.0 ± 0.8; −0.9 ± 0.9 | No |
| Boundary picks at a logit of −3; from 100 labels on | +0.6 ± 0.7; +0.8 ± 0.7 | No |
| A noisy component treats no positive as easy | −0.7 ± 0.7 | No |
| Hard positives of a large class start a new component | −1.1 ± 0.7 | No |

The first three rows are too noisy to decide on. I kept them because they raise what they should: together,
in one seed of six scenarios, the weak classes got 35% to 50% more positives. The old rule on claimed units
hurt because a rare defect often resembles a known one.

## The class limit then broke

With more picks for impure groups, classes got 80 to 100 picks a day under a limit of 62. A purity was the
ratio of two moving averages with different lags, which understates it by about a quarter for daily batches.
A margin of 1.4 still left 6 of 160 batches above 1.55 times the limit. Picks now pass through the same filter as their
labels, which left none of 160, with a margin of 1.25. The first batches assume a higher purity, because ten
labels of a common defect once made 168 of a candidate's 168 picks positive.

The `margin` strategy still exceeds the limit for a defect that fills 4% of the pool, because its random frames
alone hold more. Subtracting those from the class's own picks changed the barrier's outcome in 1 of 2 weeks
instead of 2, and cut its picks after an import, so it was not kept.

## The low class limit locked itself in

The first suite run after these changes still lost with uneven teams: `fashion` had 64, and 130 labels of its
commonest defect after 14 days. Neither harness could show why, because both fix the class limit. The real
planner offers a trade, such as 817 picks with 8 of a class, or 637 with 60. After three days, the learner took
the second only if a young component got 1.5% of the labels. Under a limit of 8 no component can, so one slow
day ended learning for good. The same run of `glitches` ended at 56 or 79, depending on that day.

The threshold is now below what the lowest limit allows, and the first 30 days use the high limit until every
class has 200 labels. I stopped that suite run and started again. By then I had seen one seed of the unseen
scenarios, but the diagnosis used only `fashion`, `nonlinear` and `glitches`.

## Negatives and gradients

| Change (replay) | Embeddings and `manifold` | Synthetic | Tables of 9 and 16 features | Kept |
|---|--:|--:|--:|---|
| Prior power of the negatives' mean 0.04, not 0.125 | +0.9 ± 0.3 | +5.0 ± 2.5 | −0.4 ± 2.1 | |
| 0.015, not 0.04 | +1.1 ± 0.2 | +2.1 ± 0.5 | +0.5 ± 0.8 | Yes |
| That power estimated from the sums | −0.2 ± 0.3 | −0.6 ± 0.5 | −1.1 ± 2.8 | No |
| Harder negatives | +1.0 ± 0.2 | +1.2 ± 0.5 | +1.3 ± 0.8 | In part |
| A label is a negative of several components | +0.5 ± 0.2 | +1.0 ± 0.5 | +1.5 ± 0.8 | Yes |
| Precise means are divided by the pool's deviation | +0.6 ± 0.2 | −0.7 ± 0.3 | +0.1 ± 1.2 | Yes |
| A larger learned weight for the norm | +0.3 ± 0.2 | +0.1 ± 0.3 | +2.6 ± 1.7 | Yes |
| Negatives keep three quarters of their part along the component | −0.8 ± 0.3 | −1.7 ± 2.5 | −0.5 ± 2.8 | No |
| Negatives are projected off the positives' mean | −0.2 ± 0.2 | +0.1 ± 0.3 | −0.9 ± 1.2 | No |
| Damped gradient steps over all labels, against none | −0.7 ± 0.2 | −0.2 ± 0.5 | +5.5 ± 1.3 | Up to 24 features |

The earlier trial of gradient steps over all labels had failed because its first steps were too large.

## What is left

Fits on one run's labels show how much any training could gain. "Noisy" is logistic regression whose class
sums have a noise of 0.8, which is less than the budget allows for a model that is published all the time.

| Model | `garments` | `wardrobe` | `fashion` | `manifold` | `letter_rare` |
|---|--:|--:|--:|--:|--:|
| The learner, before these changes | 50 | 50 | 75 | 45 | 41 |
| With novelty as an input, without noise | 50 | 50 | 75 | 49 | 41 |
| With a noisy bias for each k-means cell | 51 | 51 | 75 | 46 | 43 |
| Noisy logistic regression | 53 | 52 | 77 | 51 | 60 |
| The same, with half of the cell's centroid subtracted | 54 | 53 | 77 | 49 | 56 |
| Logistic regression without noise | 54 | 54 | 79 | 55 | 80 |
| A kernel model without noise | 56 | 56 | 81 | 61 | 83 |

So on embeddings, training has 2 to 4 points left. The rest of the gap to full supervision is thousands of
positives, which the class limit forbids within 14 days, and curved boundaries. The late defect of `manifold`
reaches 41 with a noiseless linear model, so its target of 50 needs a different classifier.

Ten novelty scores were compared by how much they enrich each class. A mixture of 16 full-covariance
densities was at most a fifth better than the present one on the large pools, and twice as good on `letter_rare`. The
angle to a spherical k-means cell enriches the defects of `clusters` 2.9 times, against 0.9, but is worse on
most other pools. Giving the filler picks to that score is the next thing to try.

**Why global selection gains little over site quotas:** where three sites hold all defects, their quotas still
allow about 650 picks a day. The class limit allows about 60 positives of each class, so it binds first. In
`thermal`, quotas got 1,900 positives and global selection 2,124.
