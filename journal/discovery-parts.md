# Discovery parts: an index, kernel features, a refit and a search from examples

The index is now [part of the learner](discovery-in-learner.md). The other parts are in [experiments/discovery](../experiments/discovery/README.md).

## Problem

With rationed experts, the default learner finds no defect that is not an outlier: its AP is 0 on
`clusters_22m` and `faint`. The noise hides a class's first label, which adds about one standard
deviation to any sum. So the learner waits for six by chance, and at 1e-4 they never come. An
earlier prototype found such defects with 49,000 leaves, but overspent, and opened 6.2M values a step.

## Decision

- **Adopt the index, with its tests and pseudo-labels.** Its leaf step has about a hundredth of the prototype's values.
  Without pseudo-labels, it gains almost nothing. It still costs `manifold` 5 to 8 points, and perhaps `garments` 5.
- **Adopt the search from examples.**
- **Double `learning_rate` for daily batches,** after a check with more seeds and other staffing. It gained 3 and 7 points.
- **Do not adopt the kernel features or the refit.** Alone, they gain nothing beyond seed noise. With the index, the refit
  had 61 against 51 on `heating`, but faster spending had 60.

| Measure, after 14 working days | Default learner | With the parts | Target |
|---|--:|--:|--:|
| AP on `clusters_22m` | 0 | 79 | 80 |
| Not outliers: `assemblies`, with examples | 16 | 76 | 60 |
| Not outliers: `faint` | 0 | 58 | 60 |
| Not outliers: `attributes`, and with 6M units | 15 and 31 | 16 and 46 | 60 |
| Working days to detect a late defect on `assemblies` | Never | 6 in one run, never in two | 7 |
| The same on `faint` and `attributes` | Never | Never | 7 |
| Five examples at 1e-5: AP after three batches | 0 | 15 to 21 in three runs, where the search's own score has 71 to 87. One run failed. | 50 |
| `shuttle_split` | 67 | 65 | 80 |
| `manifold` | 36 | 28 | 57 |

The middle column is the variant `all`, which includes the refit. The recommended combination, `index_fast`, has
79 on `clusters_22m`, 65 on `faint`, 60 on `heating` and 31 on `manifold`. It detected the late defect of `faint` in one of three runs, after 11 working days.

## Method

The harness runs the unchanged default learner through its interface, and the parts beside it.

- Each working day has one batch: about 400 picks, a limit of 25 for a class, and about 400 fillers
  of weight 1/8. 2% of the labels are wrong. Weekends are closed, and nobody is absent.
- The cap is ρ = 1.04, and the noise is that of nine sites with two colluders. Every threshold,
  size and rate comes from a charged, noised sum, and every sample is an independent draw for each
  unit. Each sum is clipped to what its units have left. Budgets are planned for 30 days.
- **Not simulated:** the truncation of slots, separate sites, and clips (a unit is its first frame).
  Sums are floating-point. A test compares them with `sum_contributions`. The class limit is what
  the picks aim at, and "Peak" shows what they did.
- A label's budget is what the other shares and 5% for slot noise leave, divided by (9/8)².

| Split | Statistics | Tails | Index | A label's ρ |
|---|--:|--:|--:|--:|
| `default`, `plain_refit`, and the learner's options | 12% | 11% | 0 | 0.59 |
| `whitened_refit`, `kernel_refit`, `search_examples` | 12% | 11% | 4% | 0.56 |
| `index`, `all`, `default_index_split` | 8% | 9% | 20% | 0.48 |
| `all_lean` | 6% | 7% | 15% | 0.55 |
| `all_generous` | 8% | 9% | 35% | 0.35 |
| `all_reference`: 60% of the units are never picked | 12% | 11% | 100% of theirs | 0.59 |

**All scenarios below were used for tuning**, and no unseen one was run or read. `shuttle_split` is
another split of the table Statlog Shuttle (NASA, Jason Catlett; UCI repository), so it also makes the
suite's `shuttle` less unseen. `attributes_6m` is `attributes` with 6M units. `garments` embeds
Fashion-MNIST (Zalando Research).

## Results

AP in percent, by working day, as means over seeds with the standard error. One class that is found
or missed moves a seed by about 15, so most differences under 8 are noise. "Fall" is the mean curve's
largest drop below its peak. "Peak" is the most picks of one class in any batch. `all` is the index
with the kernel refit. `harness/variants.py` defines the rest.

| Scenario | Variant | Seeds | Day 3 | Day 7 | Day 14 | End | Classes | Fall | Peak |
|---|---|--:|--:|--:|--:|--:|---|--:|--:|
| assemblies | all_examples | 2 | 42 | 50 | 76 | 76 ± 11 | 97 100 96 99 13 49 | 1 | 38 |
| assemblies | default_examples | 1 | 0 | 0 | 16 | 16 | 95 0 0 0 0 0 | 0 | 18 |
| assemblies | index | 1 | 33 | 49 | 50 | 50 | 99 99 0 100 0 0 | 0 | 28 |
| assemblies | search_examples | 4 | 1 | 10 | 21 | 21 ± 9 | 47 1 0 25 51 0 | 0 | 59 |
| attributes | all | 2 | 16 | 16 | 16 | 16 ± 0 | 94 1 0 0 0 0 | 0 | 26 |
| attributes | default | 1 | 0 | 14 | 15 | 15 | 88 0 0 0 0 0 | 0 | 46 |
| attributes_6m | all | 1 | 0 | 46 | 46 | 46 | 96 92 88 0 0 0 | 0 | 31 |
| attributes_6m | default | 1 | 0 | 18 | 31 | 31 | 92 89 3 0 0 0 | 0 | 54 |
| clusters_22m | all | 2 | 40 | 71 | 79 | 79 ± 1 | 95 95 92 98 94 0 | 0 | 36 |
| clusters_22m | all_lean | 1 | 32 | 48 | 64 | 64 | 96 91 0 99 97 0 | 0 | 32 |
| clusters_22m | default | 1 | 0 | 0 | 0 | 0 | 0 0 0 0 0 0 | 0 | 2 |
| clusters_22m | index_fast | 2 | 40 | 71 | 79 | 79 ± 0 | 95 94 93 99 94 0 | 0 | 43 |
| faint | all | 3 | 29 | 43 | 58 | 58 ± 8 | 94 85 85 28 52 0 | 0 | 39 |
| faint | all, 22 days | 1 | 28 | 29 | 71 | 71 | 95 81 86 85 82 0 | 0 | 39 |
| faint | all_generous | 2 | 35 | 55 | 64 | 64 ± 6 | 94 83 85 83 40 0 | 0 | 34 |
| faint | all_lean | 2 | 29 | 43 | 50 | 50 ± 8 | 93 85 83 41 0 0 | 0 | 42 |
| faint | all_reference | 2 | 21 | 47 | 63 | 63 ± 6 | 90 84 83 82 38 0 | 0 | 35 |
| faint | all_without_pseudo_labels | 2 | 0 | 0 | 7 | 7 ± 7 | 37 0 0 0 4 0 | 0 | 48 |
| faint | default | 1 | 0 | 0 | 0 | 0 | 1 0 0 0 0 0 | 0 | 2 |
| faint | index_fast | 3 | 29 | 47 | 65 | 65 ± 4 | 95 84 84 56 47 26 | 0 | 42 |
| garments | all | 2 | 12 | 21 | 26 | 26 ± 4 | 16 30 49 11 | 0 | 53 |
| garments | default | 2 | 2 | 21 | 31 | 31 ± 6 | 21 28 48 26 | 0 | 41 |
| heating | all | 3 | 36 | 48 | 61 | 61 ± 3 | 79 87 62 60 60 19 | 0 | 83 |
| heating | at_once | 3 | 26 | 41 | 60 | 60 ± 2 | 75 85 59 67 68 8 | 0 | 94 |
| heating | default | 3 | 21 | 43 | 58 | 58 ± 6 | 78 66 60 48 72 24 | 0 | 103 |
| heating | directed | 3 | 23 | 38 | 57 | 57 ± 2 | 78 70 61 38 68 26 | 0 | 123 |
| heating | fast | 3 | 23 | 46 | 65 | 65 ± 2 | 81 81 70 59 71 29 | 0 | 108 |
| heating | index | 3 | 37 | 44 | 51 | 51 ± 3 | 71 92 61 58 12 12 | 0 | 64 |
| heating | index_fast | 3 | 36 | 49 | 60 | 60 ± 5 | 71 89 78 69 39 12 | 0 | 73 |
| heating | kernel_refit | 3 | 24 | 40 | 59 | 59 ± 4 | 75 87 59 69 44 18 | 0 | 99 |
| manifold | all | 3 | 8 | 17 | 28 | 28 ± 5 | 69 33 33 31 0 2 | 0 | 62 |
| manifold | all_lean | 3 | 8 | 22 | 34 | 34 ± 1 | 66 31 49 51 0 7 | 0 | 55 |
| manifold | at_once | 3 | 8 | 19 | 27 | 27 ± 1 | 56 29 49 17 1 10 | 0 | 77 |
| manifold | default | 3 | 8 | 20 | 36 | 36 ± 1 | 63 30 50 43 1 29 | 0 | 69 |
| manifold | default_index_split | 3 | 9 | 17 | 34 | 34 ± 2 | 62 28 53 47 0 17 | 0 | 84 |
| manifold | directed | 3 | 8 | 23 | 33 | 33 ± 1 | 69 34 50 31 0 15 | 0 | 72 |
| manifold | fast | 3 | 11 | 22 | 39 | 39 ± 3 | 66 32 52 53 11 20 | 0 | 52 |
| manifold | index_fast | 3 | 9 | 22 | 31 | 31 ± 4 | 64 32 51 33 1 7 | 0 | 75 |
| manifold | kernel_refit | 3 | 7 | 21 | 37 | 37 ± 2 | 70 35 51 34 3 28 | 0 | 45 |
| shuttle_split | all | 8 | 51 | 62 | 65 | 65 ± 4 | 99 99 92 54 16 32 | 3 | 68 |
| shuttle_split | default | 8 | 55 | 60 | 67 | 67 ± 3 | 99 99 90 70 26 14 | 2 | 75 |
| shuttle_split | kernel_refit | 8 | 53 | 66 | 62 | 62 ± 2 | 99 99 90 61 6 16 | 4 | 70 |
| shuttle_split | plain_refit | 8 | 55 | 62 | 63 | 63 ± 3 | 97 97 90 75 5 11 | 7 | 75 |
| shuttle_split | whitened_refit | 8 | 53 | 68 | 66 | 66 ± 3 | 99 99 92 72 26 9 | 8 | 75 |

No unit spent more than ρ = 1.015, also in the run of 30 calendar days. Of 162 named regions, 2 had a true purity below 0.5.
The default learner's peak is up to four times the class limit, and no part repairs that.

## The index

### Design

1. **Cells.** Up to 512 k-means cells in eight steps. A unit's residual from its cell is whitened
   and normalized. The residual's length gives three novelty bands: 80%, 18.5% and 1.5%.
2. **Leaves.** The bands have 64, 352 and 96 axes. A unit adds its residual direction, *without
   changing its sign*, to the axis with the largest absolute cosine. A symmetric background then
   cancels, whatever its covariance and tails, and the sum points at the excess. An axis without an
   excess gets a random direction, and so restarts. After ten steps, a histogram compares each end
   of an axis with its mirror image. The log ratio is the leaf's contrast.
3. **Regions** are the cores of the leaves, and the inner halves of isolated cells. A test picks 3
   units of a region, and a follow-up 9. Their labels spend 80% at once on a histogram by region and
   class. At a posterior of 0.9, about 60 units of the region become pseudo-labels for the default learner.
4. **Later fits** read only new units, once there are 2M or 0.7 times those already read. They omit
   the units of known leaves, and append their new leaves.

A leaf step has 512 × directions values: 24,576 on `clusters_22m`, and at most 65,024.

### Options

These are single fits in a scratch script, with noisy leaf steps, but exact whitening and band edges.
A class counts as found if some leaf holds at least eight of its units at a purity above 0.5. "Shift"
is a scratch generator with diffuse defects of 5.5 deviations in 64 features.

| Option | Classes found, of six | Verdict |
|---|---|---|
| 8 leaves in each of 128 cells, against 128 in each of 4 bands | Shift: 0 against 2 or 3. `heating`: 4 or 5 against 5 or 6. `clusters`: 3 or 4 against 4. | Bands. A diffuse defect has one direction in all cells. |
| Plain spherical k-means, against signed sums | `faint`: 1 against 3, and 2 against 4. `clusters_22m`: 3 against 4. Shift: 2 against 3. `heating`, `attributes`: about equal. | Signed sums |
| Subtracting the median leaf's pull, as FastICA does | `faint`: 2. Shift: 3. | No better, and needs an estimate |
| 3 narrow bands of 128 axes, against one of 384 for the top 25% | `faint`: 2 against 4. `attributes`: 2 against 4. | One wide band. Narrow ones split a defect's signal. |
| 768 axes in that band | No more than with 384 | 352 |
| 6, 10 or 20 steps | `attributes`: 1, 2 to 4, and 3 | 10 |
| Momentum 0.3 or 0.7 | `faint`: 2 or 3. `attributes`: 2 or 4. | 0.6 |
| ρ of 0.15 or 1 | `clusters`: 5 with both. Shift: 4 and 5. | The pool's size matters more |
| 128 cells on 11M units of `clusters` | 2 | Normal clusters without a cell take every axis |
| On 7M units: 512 cells; 128 cells plus promoted leaves; either with merging | 5; 4; 4 | 512 plain cells |

A defect needs roughly 100 to 200 units within one fit. That is why pools of 1.5M to 5M units lose
their classes at 1e-4, and why `clusters_22m` loses that at 1e-5.

### Failures in the loop

- **The first run at 22M units had 33.** A defect above about 3e-4 gets its own cell, so its residuals show
  nothing. Cells had to be tested, but each later fit replaced the leaves and took the tests. An
  append-only table, and priors of zero for unclear leaves and for slices of a large cluster, gave 79. The bands and the
  scenario's seed and rates changed too, so the gain of each was not separated.
- **Ranking by contrast** favours large harmless clusters. Clear leaves are now ranked by rarity and distance.
  On `attributes`, about 200 harmless leaves look the same as a defect's, and the tests end before they reach it.
- **Warm starts hid a late defect,** since known leaves kept every axis. On `assemblies`, its leaf had rank
  472 or did not form. Without the units of known leaves, it had rank 0 and 107 in the same two seeds.
- **Regions were named wrongly,** with a true purity of 0 to 0.3, when the histogram counted the default
  learner's picks in them. Those are no random sample. Only a test's own picks count now.
- **Tests cost picks where they find nothing.** On `manifold`, every leaf is clear, and 200 tests in
  each batch gave 25 against 36. Tests now fall to 60 once the default search confirms a class first. That rule is crude:
  it also fired in one run of `assemblies`, which then ended at 50.

## Kernel features and the refit

The columns are the embedding, the novelty, and 64 kernel landmarks among the novel units, whitened
by the pool. The refit adds a linear correction to 0.7 times the default logits, in 12 gradient steps.
It needs no reserve: after 14 days, the running means had left normal labels 90% of their budget,
and defect labels 17% to 75%.

One refit after the last batch of one run, with exact step sizes and exact whitening:

| Columns | `manifold` | `heating` | `garments` | `shuttle_split` | `shuttle_rare` | `letter_rare` |
|---|--:|--:|--:|--:|--:|--:|
| No refit | 35 | 57 | 37 | 67 | 82 | 36 |
| The embedding | 35 | 59 | 37 | 78 | 87 | 34 |
| Whitened, with novelty | 37 | 60 | 38 | 82 | 91 | 35 |
| With 64 landmarks | 39 | 62 | 38 | 75 | 90 | 36 |
| 256 landmarks, without noise | 46 | 77 | 44 | 86 | 99 | 61 |

**Those gains did not survive the loop.** With noised step sizes, more seeds and a correction that
is two batches old, no variant differs from the default by more than its error. Which of the three
causes it was not separated. Refits after every 3, 7 or 14 batches, a step size of 3, and a slower
candidate as a reserve gave 62 to 72 on `shuttle_split`, against 65, with 4 to 6 seeds. `letter_rare` lost up to 3.
Shortening the vectors of ordinary units further gained about 1 at best, and residual directions as columns
helped only `letter_rare`. Even without noise, 5,600 picks give `manifold` 46, so its target of 57 needs
better picks, and not a better fit.

## From the first label to the tenth

| Idea | Result |
|---|---|
| Pick a region's units together, so that first labels come in threes | It works: a class goes from 0 to over 90 in one or two batches after its first test |
| Spend a candidate's budget at once (`at_once`) | No gain on `heating`, and a loss of 9 on `manifold`. Labels that come singly gain from sharing a sum. |
| More picks along noisy directions (`directed`) | Within noise |
| Spend all label budgets twice as fast (`fast`) | 65 against 58 on `heating`, and 39 against 36 on `manifold`. Each is about one standard error. |
| Tell wrong labels from first labels by their region | The posterior does so. In a direction's sum, a class's 1.3 wrong labels a day are far below the noise, whose norm is about 8. |
| Refine a class's noisy direction on the pool | Not built. By calculation, a defect at 1e-5 adds about 16 to a sum whose sampling noise is 70. |
| Geometric noise for the tests' histogram | Not built. By calculation, it has a third of the deviation at the same Rényi cost, so a test might need 1.5 picks. It needs a new mechanism in `core`. |

## Five known examples

The examples spend 95% at once on their mean residual direction. Each batch picks up to 300 units
along it, and their labels do the same. The top 50 units then become pseudo-labels. It works
as a threshold: from a cosine of about 0.45 with the true direction, one or two batches reach 0.8.

| Setting, on `faint` at 1e-4 unless stated | Searches whose own score reached AP 0.5 within three batches |
|---|--:|
| Examples limited to a pick's ρ = 0.48 | 2 of 5. None of 4 on each of `heating` and `manifold`. |
| Examples that were never uploaded spend the whole cap | 6 of 8 |
| The same on `assemblies` at 1e-5, with one fit of the cells | 4 of 4, all in the first batch |
| Whole runs of `assemblies` (`search_examples`) | 3 of 4, all in the first batch |

- Seed 0 of `assemblies` fails from the start in every variant. The cause was not found. The class may lie between several cells.
- **The default learner's linear component is slow to follow.** It has 0.15 to 0.21 after three batches, and 0.65 to 0.73
  after 13. Beside the index, whose tests take half of its picks, it ended at 0.25. So the model misses its target.
- A common defect could fill all 300 picks. The tail's excess over its mirror image now limits them, and
  so does the last batch's purity. The highest count fell from 115 to 47 in single searches. Whole runs had up to 59.
- One search completed on noise, and pseudo-labeled 50 normal units. It now needs six counted labels.
- A class of several modes, as in `heating`, has no usable mean direction.

## Cost

CPU seconds for a million units, on one core of a busy machine, from `time_scans.py`:

| Work | 64 directions | 127 directions |
|---|--:|--:|
| Cell and residual | 1.8 | 7.3 |
| A leaf step, summed by index | 0.9 | 3.3 |
| The same sum as a one-hot `OuterProduct` | 11.5 | 24.0 |
| Region, among 512 leaves | 0.5 | 0.8 |
| Kernel columns | 5.4 | 11.2 |
| OpenDP's noise for one leaf step, for any number of units | 1.4 | 2.6 |

By extrapolation, a site with 40M frames in 2.5M units needs about 3 core-minutes for a whole fit at 127
directions, and 330 MB for 8-bit residuals. The regions of all 40M frames would take 5.4 core-minutes.
The harness holds all nine sites' 22M units in about 5 GB, and runs 14 days in about 4 core-minutes.

## Integration plan

**Split:** statistics 8%, tails 9%, index 20%, slot noise 5%, and so ρ = 0.48 for a label. That split alone cost
`manifold` 2. On `faint`, an index share of 15%, 20% and 35% gave 50, 58 and 64, all within noise. With 15%, the one run
of `clusters_22m` missed a second class. Units that are never picked gave 63, but leave imports without a budget.

| Query | Kind | When | Values at 127 directions and 7 classes | ρ for each unit |
|---|---|---|--:|--:|
| Unread units | `CountQuery` | Daily | 1 | 0.0005 I |
| Centroids, 8 steps | `SampleQuery`, 1M units | With each encoder | 65,536 | 0.105 I in all |
| Covariance twice, scales twice, bands | The same | The same | 16,129; 1,024; 100 | 0.033 I in all |
| Leaf step, 10 times | `SampleQuery` from the first unread cohort | When a fit is due | 65,024 | 0.069 I each; 0.081 I in later fits |
| Leaf histogram | The same | The same | 9,216 | 0.094 I; 0.11 I |
| Region counts | `TailQuery`, 200 units a region | Each draw | 2,560 at most | 0.01, from the tails' budget |
| Region labels | `LabelQuery`, before the default sums | Each version | 500 at most | 80% of a test's label |
| Search histogram, then its tail | `SampleQuery`, `TailQuery` | Up to 5 times a search | 58 each | 0.012 I; 0.015 from the tails' budget |
| Search labels | `LabelQuery` | Up to 5 times a search | 127 | 95% of the class's new labels |

I is the index budget. The measured runs kept 0.07 I of the first fit for the kernel features, which the table gives to the leaves.
It pays for one search in a unit's life.

1. **Sums.** Add `IndexedRows` to `core/contribution.py`. A one-hot matrix is 7 to 13 times slower.
   Assign cells and leaves in float64, as the codebook does, so that rounding cannot depend on other units.
2. **Budget.** Put the index into the statistics budget. A pool under 100,000 units fits no leaves, so its
   encoder can use that share. `Cells` can then replace `Codebook`, which was not measured.
3. **Scans.** A fit runs between rounds, one step a round. Workers cache a cell, a novelty and an 8-bit
   direction for one frame of each unit. After a fit they compare it with the new leaves only.
   `SampleQuery` needs a rate for each band, and `Tails` must accept regions as strata, up to 2,560.
4. **Picks.** Tests are one more group, drawn before the default ones, and need full slot weight. `LabelBatch` needs
   a column that says whether a label is a test's pick, an import or neither.
5. **Pseudo-labels** are label accounts without a slot or an expert. Their units are discarded, so a later
   import of one has no budget. Tests and the default picks need one shared class limit: today each has its own.
6. **Examples.** An import that was never uploaded gets the whole cap. A search starts on a public request,
   because five labels cannot be detected through the noise. The request must not show its site.
7. **The model** should hold the directions of a search and of named leaves as components over residuals. This is unmeasured
   beyond the search's own AP.
8. **Before it is the default:** the attribution audit, since a named cell is public and one site may dominate it;
   the unseen scenarios; real slots with absences; and ties in `argsort`, which sites must repeat exactly.
