# Learning from batches, and what the pool can add

This describes release 0.2.0, whose source has the scripts that it names.
[Running means](running-means.md) has what replaced most of it.

## Problem

With real teams, feedback comes one to three times a day, in batches of 150 to 1,700 picks, and one
class may get only a few percent of a batch. The old strategy had one purpose and one threshold for
each round, so it could not serve a batch at all. The hope was that private sums over the unlabeled
pool would find the defects, and that labels would only have to name them.

That holds only for large pools with glitches or frequent defects. Elsewhere the labels still do the
work, and the limit is the same as in [discovery](discovery.md): a class is invisible until about six
of its labels share one sum.

## Method

`experiments/learning/harness.py` drives the real learner with floating-point noise and each unit's
budgets, on the data sets of `datasets.py` and the seen scenarios of the benchmark. "Prototype" rows
come from throwaway scripts on cached embeddings with exact selection. Figures are macro AP in
percent. Rows of one table share data and seeds (6 to 12 a data set unless stated), and different
tables do not. **A difference under about 1.5 in a mean, or 6 in one data set, is noise.** No unseen
scenario was run before the first of the [final measurements](#final-measurements).

## What the pool can add

| Use of the pool | Without | With | Kept |
|---|---|---|---|
| k-means on 36,000 outliers, candidates tested by labels (4 pools of 1M to 2M units, at 650 / 1,250 / 2,500 labels) | 13 / 22 / 39 | 28 / 36 / 46 | From 150,000 units on |
| of those, `crowded` (2% glitches) | 2 / 10 / 28 | 40 / 54 / 64 | |
| `thermal` (DINOv2 embeddings) | 24 / 35 / 52 | 34 / 41 / 53 | |
| `sparse` (defects of 100 to 1,000 units) | 16 / 25 / 41 | 16 / 20 / 32 | |
| An early version of it on 7 pools, 5 of them small (3 seeds, at 600 / 1,200 / 3,000) | 24 / 37 / 52 | 19 / 30 / 47 | No |
| Typicality: resemblance to other outliers (20 data sets, at 650 / 1,250 / 2,500) | 21.8 / 28.5 / 40.2 | 21.9 / 29.0 / 41.3 | Yes: `thermal` +7, `heating` −6 |
| Self-training of a class mean from 6 / 15 / 40 labels (prototype; `self_training.py`) | 10 / 37 / 53 | 14 / 39 / 50 | No |
| The same inside the selection loop (prototype, at 600 / 1,200 / 3,000) | 24.4 / 30.9 / 40.1 | 24.1 / 29.9 / 38.5 | No |
| Label sums in the subspace of the outliers' covariance (prototype, best of five, at 600 / 1,200) | 27.0 / 37.7 | 26.0 / 36.0 | No |
| A Wiener filter from the centroids (prototype, 6 / 15 / 40 labels) | 10 / 37 / 53 | 9 / 32 / 44 | No |
| Hinge columns at 128 centroids (`landmark_columns.patch`; 20 data sets, at 1,200 labels / day 7) | 28.3 / 57.6 | 27.1 / 57.2 | No |
| The pool's top units as negatives (prototype, 30 / 100 random positives a class) | 43.0 / 46.5 | 44.0 / 51.2 | Not built |

- **I expected self-training to be the main gain.** A class's first direction is mostly noise, so its
  top units are mostly normal, and their mean moves toward the nearest normal cluster. Once the top
  units are pure, labels have already done the job.
- **Pool negatives** are the one idea left with a measured gain. They need an unbiased mean of the
  class, and actively picked labels are not one.
- **Power iteration from random directions**, one scan a step, found less than k-means on one tail:
  the best candidate for each class had AP 12 against 19 (prototype, 10 data sets). A cluster of 200
  units has about 6 members among the top 500 of a random direction, but all of them take part in k-means.
- **Nothing without labels tells a defective cluster from a normal one.** One in seven candidates was a
  pure defect, at any rank by radius. The tightest were glitches. Merging centroids from a cosine of
  0.5 on, not 0.75, gained 8 on `crowded`.
- **A separate sum for naming** (one-hot by candidate and class) gives 0.74σ a label, but took half
  the budget of every defect near a tested centroid. The gradient along the centroid gives 0.6σ for free.
- **A wrong name is expensive.** Naming at even odds, together with candidates that took units from
  the other groups without being tested, put `sparse` at 5 against 34 at 1,200 labels (3 seeds). Naming now
  needs odds of 12 to 1, and counts as only 12 labels. A right name can also mislead: on `garments`, one
  named subtype held the commonest class at AP 0.15 for two weeks. Four fixes gained nothing, and it is open.
- **The codebook is gone.** The top 1% by norm held 20% of the defects, and the top 1% by distance to 32
  centroids 22%. The norm is a linear stratum, so workers need no novelty column.

## Training

| Change (prototype, 8 data sets, at 600 / 1,200 / 3,000) | Without | With |
|---|---|---|
| Gradient steps in place of class means | 24.4 / 30.9 / 40.1 | 25.1 / 34.6 / 46.9 |
| Centering each frame on its boundary before the noise | 25.1 / 34.6 / 46.9 | 25.9 / 35.5 / 47.8 |
| The band's defect rate in a weak component's score | 22.8 / 28.3 / 36.9 | 24.4 / 30.9 / 40.1 |
| Exact band rates, as an upper bound | 24.4 / 30.9 / 40.1 | 28.8 / 35.7 / 42.7 |
| No privacy noise on gradients, as an upper bound | 25.8 / 35.0 / 46.5 | 32.1 / 35.1 / 41.3 |

The last row surprised me. From 1,200 labels on, the limit is finding a class's first examples, and
noisy directions explore for it.

**When a label spends.** Spending slowly lost early and won late (10 data sets, at 600 / 5,500 labels:
10.3 / 52.1 against 13.3 / 50.5). So the rate now follows the component's confidence. With 42 labels
a batch, spending a quarter in the first version would gain 3 at 650 labels. It stays at a half, so
that a label has its effect in the version that lists it.

**Wrong labels look like knowledge.** They add mass, and so confidence, but no direction. With 10%
errors, two classes of `glitches` counted as known, got few picks and ended at AP 0. Selection now
trusts a component only as far as its weights have grown. Estimating the error rate from the inner
bands instead cost 10 on day 3. Discounting implausible labels was removed, because the bias of an unseen class
sinks until its first real labels are implausible.

**Tiny wide pools.** On 1,800 units of 384 DINOv2 features (the ELPV solar cell images), whitening
was skipped as too noisy, although the largest eigenvalues were far above the noise. Whitening those
took AP from 60 to 75 at 250 labels (3 seeds).

**Wide features.** With exact PCA and 300 labels a class, class means on `thermal_raw` give AP 23 at
127 directions, 28 at 256 and 37 at 512. With 40 labels they give 20, 15 and 16. So the reduction
helps early and costs much later. A covariance of 512 features would not fit in one sum.

**Constants.** One search over 35 values (8 generations of 144 runs) gained about 1.5. The optimum is
as flat as [before](private-training.md).

## Thresholds

[The old search](threshold-search.md) found one threshold in about six histograms. Now up to 50 groups
share three sums. A unit adds a smooth weight at several thresholds at once, so each element is a
cumulative count and the noise of empty bins does not add up. It pays by its squared weight, so nearly
all of the cost falls on units that are then picked.

My first version took a whole group if it had fewer units than the coarse sum's noise. The means hid
it, and the location audit found it: 87 picks of one defect against a limit of 15. A known lower bound
for each group's scores fixed it, and also gained 2 at 1,250 labels.

## The limit for one class

The learner cannot see how many picks are of one class, so it assumes a share for each group. "Over"
is the share of batches in which some class exceeded the limit by two standard deviations of a
site's load (13 data sets, at 1,250 labels / day 6).

| | AP | Over |
|---|---|--:|
| Shares of 0.16 to 0.51 by confidence | 28.0 / 61.1 | 14% |
| Up to 0.8 before the bias is learned | 27.2 / 59.9 | 8% |
| And smaller early batches, which leave more room | 26.8 / 59.4 | 5% |
| And picks just outside the boundary | 26.4 / 59.3 | 3% |

Against the first row, ignoring the limit gained only 1.3 on day 7, so I took safety to be cheap. Thinning the picks that share a
direction cost nothing measurable either (25.8 / 35.8 against 25.7 / 36.2 at 650 / 1,250). It does not help
against a class with several modes: `heating` was over in a third of its early batches, before the last
margin was added.

## Final measurements

It was not cheap. The harness had nine equal pools, and the benchmark's teams allow far smaller limits, so
most of a full batch was filler. Each row adds one change (in-process engine, 23 scenarios, 3 seeds,
medians). The changes were chosen on the seen scenarios and the audit, but after the unseen ones had run.

| | Labels for random's AP at 6,000: large / small / embeddings | AP minus 0.1.0's, day 14 | `garments`, day 14 |
|---|---|--:|--:|
| All of the above | 729 / 1,370 / 1,804 | −8 | 25 |
| Up to 25% fewer picks where that buys room, and full purity at 8 features | 725 / 1,867 / 1,658 | −4 | 45 |
| Weak components count as 30% to 60% pure, not 10% to 25% | 725 / 1,866 / 1,392 | −4 | 38 |

The label counts are coarse: each moves by a whole batch, and the small tier's median moved because
`shuttle` stopped reaching its target. The last two changes are for privacy. With 8 features, a
weak component took 87 frames of one defect against a limit of 26. Afterwards 4 of 164
releases were over, the worst with 43 against 22. With 48 features, a class's largest batch fell from
a mean of 50 (worst 88) to 38 (worst 46) against 26. My own test had missed that, since it skipped the
first four batches.

Three causes of the remaining gap are known: a third of the labels a day, the limit for one class, and
127 directions for `thermal_raw`. Measuring each class's real share of its picks, in place of assuming
it, should both close the overshoot and free picks for weak classes. It was not built.

The scripts of `experiments/learning/` ran only with earlier learners, and are in the Git history.
The source of release 0.2.0 has the last `harness.py`.
