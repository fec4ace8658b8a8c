# The last tuning before release 0.4.0

## Problem

Four faults were open: `manifold` was slower since the index became the default, no late defect was detected, five known examples
found nothing, and batches exceeded the class limit.

## Decision

**The learner is unchanged.** One change gained about two points, and lost far more against a stuck sensor. No other gained beyond its error.
[docs/quality.md](../docs/quality.md) has the figures of this code.

## Method

A script ran the suite's scenarios with the in-process engine, rationed simulated experts and no absences, and printed each batch's expected picks by group and true class.
The sweeps ran without the index and without idle rounds, at about 95 CPU seconds a run. Each run drew its scenario, seed and factors at random, and a regression gave the main effects.
Figures are AP in percent. No unseen scenario was run before the final measurement.

## Sweeps

The first had 62 runs of `manifold`, `heating` and `garments`. The second had 76, of those and of seven scenarios of the small tier. "Common" is the two commonest classes from day 7 on.

| Change | Sweep | Days 3 to 5 | Days 6 to 8 | Day 14 | Common |
|---|--:|--:|--:|--:|--:|
| Boundary picks from 40 labels on, not 200 | 1 | −2.8 ± 1.5 | 0.5 ± 1.8 | 1.5 ± 1.3 | 2.5 ± 1.0 |
| From 50 labels on | 2 | 1.9 ± 1.7 | 2.8 ± 1.7 | 1.5 ± 1.5 | 1.8 ± 1.0 |
| The boundary at a logit of −2, not 0 | 1 | 2.2 ± 1.5 | 1.7 ± 1.9 | 0.1 ± 1.4 | 1.5 ± 1.1 |
| | 2 | −2.1 ± 2.0 | −4.3 ± 2.0 | −1.5 ± 1.8 | −1.9 ± 1.1 |
| `learning_rate` 2.2 | 1 | 0.6 ± 1.5 | 2.1 ± 1.8 | −0.2 ± 1.3 | 0.3 ± 1.0 |
| `learning_rate` 2 | 2 | 2.4 ± 2.1 | 5.1 ± 2.1 | −0.1 ± 1.9 | 1.2 ± 1.2 |
| `novelty_exponent` 0.9, not 0.55 | 1 | 1.6 ± 1.6 | 1.7 ± 2.0 | 2.3 ± 1.4 | 1.5 ± 1.1 |
| `novelty_exponent` 1 | 2 | 2.7 ± 1.6 | −0.4 ± 1.6 | −1.5 ± 1.4 | 1.6 ± 0.9 |
| A reduced batch trains as long as a full one | 1 | 1.5 ± 1.7 | 1.4 ± 2.1 | 0.0 ± 1.5 | 0.2 ± 1.2 |
| Gradient steps for any component with 80 labels | 1 | 0.6 ± 1.4 | −0.2 ± 1.7 | −1.0 ± 1.2 | 1.2 ± 1.0 |
| Outliers get 90% of the exploring picks, not 65% | 1 | −1.4 ± 1.7 | −0.3 ± 2.0 | −0.8 ± 1.5 | 0.6 ± 1.1 |
| `exploration_share` 0.05, not 0.3 | 1 | 0.1 ± 2.4 | 0.9 ± 2.9 | 0.8 ± 2.1 | 0.8 ± 1.7 |
| `new_mode_pick_weight` 1.5, not 0.35 | 1 | −1.1 ± 2.7 | −4.5 ± 3.3 | 0.1 ± 2.4 | −2.5 ± 1.9 |

A doubled `learning_rate` is earlier, and no better at the end. Two of its four runs of `shuttle_rare` fell 4 and 6 below their peak, against at most 2 in the other four, so it was not adopted.

The decoder was checked without new runs, on the final states of eight runs of those three scenarios. Twelve other values of seven of its constants changed the mean by −12 to +0.2.

### Early boundary picks

Under a class limit of 25, a known class's 15 to 25 picks are nearly all positives, so its component gets no hard negatives. At the boundary, the commonest class of `manifold`
rose from 44 to 64 within two days, and the second class of `garments` ended near 41 instead of 30.

But a stuck sensor's frames that resemble the class then take those picks, and their labels count fully. Above a logit of 4 they are ignored. The table has the runs of
`test_thousands_of_labels_of_frames_with_a_stuck_feature_erase_no_class` with a stuck value of 310, and how many kept a recall of 0.85.

| Boundary picks from | 8 features | 32 features, and the lowest AP |
|---|--:|---|
| 200 labels | 5 of 8 | 9 of 10, 98 to 100 |
| 120 | 5 of 8 | |
| 80 | 0 of 8 | |
| 50 | 0 of 8 | 0 of 10, 78 to 94 |
| 50, while the class gets 30 labels an epoch | 5 of 8, and the others fell to 0.27 to 0.55 | |

A rate of 60 labels was as safe as the default, but excludes the classes that gained. With 50, a steady stream also grew a spurious component in 2 of 9 seeds, against none.
**A class with over 200 labels already has this weakness, mildly:** at 32 features, four seeds fell to an AP of 95 and a recall of 0.73 to 0.80. A bound on what one tight cluster
of negatives can do would allow the early boundary, and is the next thing to try.

## Why `manifold` misses 57

- **The concentration limit,** not the index, takes most of its picks. Without the index, batches had 110 to 500 of 570. Tests take another 42% of that until the first component is confirmed.
- **A linear component has a ceiling.** Over all runs, its classes ended at no more than 78, 43, 60, 64, 22 and 37, whose mean is 51. Full supervision needs kernel features for its 95, 73, 75, 80, 72 and 70.
- Its leaves have purities of up to 0.9, but rank behind 512 cells that all count as isolated, and behind hundreds of clear harmless leaves.

## Late defects

The late defect of `faint` has about 190 units in the second fit, which ends on day 9, and got no leaf. Classes with about 220 and 330 did. That of `attributes` has 120 units in the whole run.
So no schedule of fits detects them within seven days. In `assemblies` it has enough units, but a leaf of the first fit already covers it. That leaf ranks 48th, so it is probably tested before the
defect has arrived, and later fits omit its units. Counting the regions in each new cohort would show its growth. That was not built.

Testing on after the likely regions, with a floor of 12% under every prior, found nothing more in one run of `clusters`: 49 against 49. Its next class had a region of 36% purity, for which three picks are too few.
On `assemblies`, 512 cells do not separate its 950 clusters, so three defects have purities of 0.07 to 0.25. Twice the cells would probably exceed a step's hold.

## Known examples

No change was tried, since [the earlier leads](known-examples.md#why-five-are-too-few) are limited by the examples' budget. **Ten examples are also less reliable than that entry's 8 of 8,**
which predates the concentration limit and had no absences. These runs of `assemblies` all import the same ten, and give their class's AP three working days later.

| Index | Idle rounds | AP |
|---|---|---|
| On, the default | Run | 0, 5, 1, 16 |
| On | Omitted | 88 |
| Off | Run | 9, 7, 22, and 60 a day earlier |
| Off | Omitted | 77, 85, 53, 85, and 14 a day earlier |

I blamed the index, and then the idle rounds. Traces of two seeds in both modes showed no difference: the examples spend the same budget, and give a cosine of 0.81 to 0.86 with their mean.
The outcome depends on whether the search's first batch finds about ten units or none, and the concentration limit can cut that batch from 75 picks to 37. The gap between the modes is unexplained, and may be chance.

## The class limit

The excess comes from **other classes' candidates.** One batch of `heating` expected 69 picks of its commonest class under a limit of 25. Only 19 came from that class's own groups, and 41 from the
candidate of class 6, whose noisy direction had met an unknown mode. `manifold` reached 48 and `garments` 39 in the same way. A purity counts only the candidate's own class, and any count comes a batch late.
Only a cap on every candidate would hold the limit, and candidates are what finds new classes.

## Other observations

- **The outlier group finds almost nothing.** In those three traces, its 80 to 190 picks a batch held at most three defects, while candidates without any signal had about 5% of unknown ones. Moving its picks to the candidates
  still gained nothing measurable, so it stays.
- Noise started a search in 3 of 42 runs. It took up to 200 picks a batch for five batches.
- A stale excess of the tests can cap the strategy's groups for good: `heating` had 345 picks instead of 570 from day 10 on. Tests of under 10 picks a batch are never measured again.
- The novelty of the index's cells is better than the codebook's on `manifold`, where its top 0.3% hold 23% to 50% of each class against 5% to 45%. It is worse on the two commonest classes of `heating`.

## The final measurement

It used about 10 core-hours, which allowed 14 of the 31 scenarios, one staffing with two to five seeds, and no baseline of the sites alone. `random` was fitted only at 28,000 labels.
The three scenarios with DINOv2 embeddings are missing: the hub client crashed on its configured timeout while it loaded that model, and their sources would have taken another core-hour.

The earlier median of 81% was measured on call, without absences, and before slots and the concentration limit.

| Target, after 14 working days | Goal | Result, rationed with absences | Verdict, and the cause |
|---|--:|---|---|
| `clusters_22m` | 0.8 | 0.64 | Missed by 0.16. Four of six classes are found. |
| Defects that are not outliers | 0.6 | `faint` 0.61, `assemblies` 0.24, `attributes` 0.14, and the unseen `spectra` 0.03 and `gaps` 0.00 | Met on one of five. The others have too few units for a leaf, or impure regions. The unseen ones were not examined. |
| Days to detect a late defect | 7 | Never, in 14 runs | Missed; see above |
| Five known examples, after three days | 0.5 | 0.00 on `assemblies` and `gaps` | Missed. Their budget gives too noisy a direction. |
| The large tier's median share of full supervision | 0.9 | 0.57, and 0.69 without absences, on six of nine scenarios | Missed by 0.33. Rare classes are found late or never, and components are linear. |
| `shuttle` | 0.8 | 0.67 | Missed by 0.13. Two classes have 7 and 9 units. |
| `manifold` | 0.57 | 0.31, and 0.39 without absences | Missed by 0.26; see above. Without the index it has 0.35, and 0.19 against 0.20 on day 7. |
| Falls below the peak | Seed noise | At most 0.03, except for up to 0.15 in single runs of `shuttle` | Missed on `shuttle` (WRONG-9) |
| The class limit | Held | Up to 2.8 times the limit expected in a traced batch | Missed; see above |
| The gain of global selection | Report | 0.06 ± 0.02, or about 9% | Reported |
| New scenarios with full supervision | 0.9 | 0.93 to 0.99 | Met |
