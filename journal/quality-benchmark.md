# Measuring label efficiency

## Problem

Labels needed for a given quality is the headline figure, and it is easy to inflate: with a weak
baseline, a generator that suits the learner, or tuning on the reported data. docs/quality.md has
the current tables.

The first suite, described at the end, reported a saving of 4x. Five workloads written outside the
project gave 1.1x. Ten of the suite's 14 scenarios had nearly equal teams working around the clock,
so that every round trained. All synthetic data came from the generator that the learner was tuned
on, and the largest pool had 400,000 units.

## The measures, fixed before any result

Each scenario has one data set. Three seeds vary the noise, the experts' errors and random picks.

| Measure | Definition |
|---|---|
| Quality | AP on the test set, averaged over the defect classes and then over seeds. The worst class is the lowest of the classes' means over seeds. |
| A version's labels | Those with `first_model_version` up to that version. By P1, that is every label acknowledged when it was published. |
| AP at N labels | That of the last version with at most N labels. No interpolation; without a version, that of a constant model. |
| AP after day D | That of the last version published by round 48 D. |
| Labels to reach an AP | Those of a run's first version with at least that AP, as the median over seeds. Never reaching it counts as infinity. Its day is taken from the same version. |
| A baseline's AP | That of the candidate, linear or kernel, with the best mean over seeds on the test set, for each scenario and label count. |
| A median | Over scenarios. A comparison is made in each scenario first, as a ratio or a difference. |
| Full supervision | The best candidate fitted to the true labels of the whole pool. |
| A site alone | Margin sampling on its own pool for 14 days, with its experts' share of the budget and the best candidate for that site. It is compared on the whole test set, and on its own test rows and classes. The alliance must be better on both. |
| Against site quotas | In the scenarios with concentrated defects: labels to reach 90% of the AP that quotas have at 6,000 labels, global divided by quotas. |
| Late defect | Its best AP up to the second version with new labels after the arrival of its 300th unit, as the median over seeds. |
| Camera change | The site's highest share of a day's assignments in the three days from the change. It has captured the budget above twice its share of the two days before. |
| No decay | Of the 10-day means of the daily AP, none is more than 0.02 below an earlier one. |
| Cluster engine | Its AP after day 3 is within 0.05 of the range of the in-process seeds. |

The targets are in `benchmarks/quality/targets.py`. A generator's difficulty may be adjusted only
from the baselines' results, and only if full supervision is below 0.5 or random sampling at 6,000
labels already has 90% of it. The generators were written without reading the learner.

## Building the large tier

**Encoding every unit was too slow.** One core of a busy machine encodes about 600 images a second with
ResNet-18 at 64 pixels in bfloat16, and 100 with DINOv2-small at 84. The five scenarios have 7.5M
units with their test sets, which would take about 15 core-hours and several GB. Two views of each
source take 2 core-hours and 90 MB. Interpolating between two views loses a third of their variance,
and adding Gaussian noise would leave the encoder's manifold. So the lost variance is restored with
another source's view difference. The cost is that a normal outlier becomes a clump of 20 to 40 units.

**Wrong guess: that ResNet-18 sees what is obvious in a rendered pack.** A pilot fitted a linear model
to 100 examples of each defect, and weighted the test set to 0.3% a defect:

| Encoder, input size | AP of the six defects |
|---|---|
| ResNet-18, 64, prismatic | 0.08 to 0.77 |
| ResNet-18, 128, prismatic | 0.20 to 0.91 |
| ResNet-50, 96, cylindrical | 0.16 to 0.99 |
| DINOv2-small, 84, cylindrical | 0.65 to 0.97 |

So two thermal scenarios use DINOv2, and `thermal_raw` keeps ResNet-18 as the case of a poor encoder.
No generator was changed after a baseline or fedlabel had run on it.

**A late defect needs the largest pool.** At 0.01% of arrivals, 300 units take 3M arrivals. So
`manifold` has 6M units and only 10% at the start.

**Test sets are enriched.** A defect at 0.001% would have 2 of 200,000 test units. Weighting 40 units
down to that rate would let a single false positive decide the AP, so they are not weighted.

## The first baselines were too weak

On `heating`, release 0.1.0 reached 0.81 with privacy while "full supervision" had 0.77. The baselines
standardized their features but did not whiten them. Whitened candidates replaced some that seldom or
never won, and all baselines were run again. With one seed:

| Full supervision | Standardized only | With whitened candidates |
|---|--:|--:|
| `heating` | 0.77 | 0.95 |
| `cylindrical` | 0.91 | 0.93 |
| `glitches` | 0.86 | 0.88 |
| `garments` | 0.66 | 0.65 |

The kernel models now take half of their landmarks from labeled defects. Margin sampling is still no
ceiling: it never finds a class in `manifold`, `clusters` and `rare`, and is below random sampling's
worst class on `shuttle` and `letter_rare`.

## Release 0.1.0 on this suite

| Median | First suite | Small | Large | Embedding | Unseen |
|---|--:|--:|--:|--:|--:|
| Saving against random at 6,000 labels | 4.0x | 4.4x | 3.3x | 2.4x | 4.5x |
| Share of margin's AP at 2,000 labels | | 89% | 60% | 47% | 82% |
| Share of margin's AP at 6,000 labels | 96% | 95% | 83% | 81% | 95% |
| Share of full supervision after day 14 | | 88% | 80% | 83% | 85% |

With unequal teams, the release's first trained model usually comes after one day, with 1,200 to 2,000
labels. In 14 scenarios that model already qualifies, so the saving there measures how many labels the
first day produced. Slower teams make it look better, which is why the days stand beside it.

Two findings from the outside workloads did **not** reproduce:

- **The saving of 1.1x.** I expected unequal teams to lower the small tier's saving, and they did not.
  The cause of the gap is unknown, since those workloads are not available. One untested candidate is
  the experts' errors: at 2%, 6,000 random labels hold about 120 false defects, against 17 to 52 true
  ones in the large tier, where random sampling's median AP is only 0.17.
- **A camera that takes 363 of 369 assignments.** In `heating`, the changed site's share rises from 17%
  to 30%, which passes the limit of 2. With the same change in a manifold it went from 23% to 38%, and
  in DINOv2 embeddings from 17% to 26%. The measure has a resolution of one day, so it could miss a
  capture that ends within hours. Passing it does not show that the fault is gone.

## Limits

- One author wrote all four synthetic generators, without reading the learner.
- Fashion-MNIST is the only set of real images. Of the unseen scenarios, only `histograms` and
  `packages` share neither a generator nor a source with a seen one.
- The sites alone, full supervision and the release's 60 days have one seed. A site's own test rows can
  hold as few as 3 defects, and its model is the best of six on those rows, so the lowest of about
  200 such differences is biased against the alliance.

## The first suite

### Decisions

- **Run the product.** The in-process engine runs the cluster's protocol, ledger, masks and scan,
  and quality is computed from the exported ONNX files. A run of 152 rounds takes 15 to 35 CPU
  seconds. Its profile is flat: contributions 31%, log appends 16%, noise and masks 14%, labeling 11%.
- **Tune the baselines on the test set.** On `time_zones`, non-private random has AP 0.51 at
  C = 0.1, 0.43 at scikit-learn's default and 0.26 at C = 1,000. The optimum was at an end of the
  first grid in four scenarios. Widening it for this baseline moved only `shuttle`, from 0.60 to 0.62.
- **Add kernel baselines.** Linear random reaches 0.06 on `nonlinear`, so matching it means little.
  RBF features raise that to 0.24, and `letter_rare` from 0.41 to 0.63. Both are reported.
- **Do not interpolate.** A label count is credited with the last model that includes at most that
  many labels. Interpolation would credit daily training with models that never existed.
- **Hold out two scenarios,** one of them from a domain that no tuning scenario resembles.
- **Compute recall independently,** from the scenario's files and in floating point.

### What the independent recall found

| Finding | Evidence | Change | After |
|---|---|---|---|
| 8-bit rounding decided the picks of margin rounds | Recall on `shuttle` was 1.00 against the pool's own scores and 0.70 against float scores | Score jitter | 0.86 at jitter 0.5, 0.94 at jitter 2 |
| A few dozen exhausted units stayed at the top for good | 0.98, 0.84, 0.69 on days 1 to 3 of `nonlinear`, with 42 such units | Exhausted units stay eligible | 0.93 to 0.96 throughout 60 days |

Reusing the pool's scan as the reference would have hidden the first, and a one-day test the second.

### History of the medians

| Version | Scenarios | Labels to match random at 6,000 | Share of non-private margin's AP |
|---|---|--:|--:|
| First learner | 10 tuning, 2 seeds | not reached | 56% |
| Pooled epochs | 10 tuning, 4 seeds | 1,250 | 96% |
| With the capacity defence | 10 tuning, 5 seeds | 1,150 | 97% |
| The same | 12, with the first two held-out ones | 1,750 | 97% |
| [Faster discovery](discovery.md) | those 12 | 1,500 | |
| The same, with a short capacity window that [leaked](attribution-audit.md) | 14, with two new held-out ones | 1,150 | 96% |
| The same, with an evenly sampled first day instead | 14 | 1,500 | 96% |

The median of 14 is the midpoint of two scenarios, so it is coarse. The 1,150 lay between 800 and
1,500, and only 56% of bootstrap samples of the seeds kept it at 1,200 or less.

### Targets that were missed

- **Five times fewer labels (1,200).** Six scenarios meet it. Three train daily and miss it because
  their first day has no feedback. `fashion` needs 1,500. `letter` has nothing rare to find. In the
  other three, the rare classes are not outliers, and [noise hides their first labels](discovery.md).
- **Half the labels of private margin with quotas.** That baseline shares our learner, and improved
  with it. At its own final AP we need 0.13 to 0.92 of its labels in 7 scenarios and never get there
  in the other 7, where both curves are flat and it ends 0.01 to 0.04 higher. It is the best of three
  learning rates, and quotas favour a defect at the smallest site. After seeing that, I added a
  second comparison at the AP of non-private random sampling, where the median is 0.39. Both are
  reported, because the first was fixed in advance.
- **Wrong guess: that global allocation saves labels by itself.** The median ratio against the same
  strategy with quotas was 1.09 with quotas of 6 to 24 experts, 0.96 with 12 to 15, and is now 1.00.

### What the evenly sampled first day costs

With a small team in every scenario, median AP at 1,200 labels is 0.41, against 0.04 with no model on
the first day. But the sample is spread over more ordinary frames and trained in smaller epochs. So at
2,000 labels `combined` has 0.75 against 0.80, and `late_defect` 0.61 against 0.65, which postpones its
match with random sampling by a day.
