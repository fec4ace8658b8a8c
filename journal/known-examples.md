# A search from known examples

## Problem

An operator who has a few frames of a rare defect expects the pool's others to be found. They were not. A label spends about a
quarter of its budget in its first daily version, and the candidate weighs every sum as if it held 13 labels. So five examples were
diluted by sums of pure noise. The candidate's picks also prefer outliers, which these defects are not.

## Privacy argument

- **No new query, budget or element.** An example's count is the candidate's unused curvature element of the label sum, and its direction is
  the candidate's column of positives. The vector has the same length.
- A label's vector depends on its frame, class, version, remaining budget and `is_drawn`, and on opened sums. It is clipped and charged as
  before. `is_drawn` is a property of that unit alone, and is the same in both runs of the slots' coupling.
- `max_share` rises by up to 0.2 in a counting sum, and to about 0.95 in a sum that measures a direction. It stays below the 0.953 that a step of
  a whole epoch already had. The public bound on a restore's lost label steps grows with it.
- **A search starts from noisy sums alone.** An exact request, derived from the file's classes, would show whether one unit is in the file.
- The sums are over the union of the sites' labels, so they do not depend on the importing site. A site's work for an example is that for any label.
- **The picks are one ordinary group.** The class may be common and at one site, so the first batch has three times the class limit. Every site has
  slots for about that, and cuts the group alike. Later batches get more only if the noisy count of the found labels was low.

## Decision

`learning/training/search.py` has the steps, and docs/learning.md describes them. It does not use the index.

**The target of AP 0.5 from five examples is missed. About ten reach it,** unless the defect is not compact in the embedding.

## Results

The class's AP three working days after the import, with the in-process engine, slots, ε = 8 and rationed simulated experts. A script ran each scenario's first day once, and
forked it for each trial with other examples and noise. `attributes` and `faint` had 5M single frames with every class at 2e-5, and each trial searched for another class.
A run either succeeds or stays near 0, so the table has the mean and the trials that reached 0.5.

| Scenario | Examples | Without a search | With it |
|---|--:|---|---|
| `assemblies`, 1e-5 of 10M units at the import | 5 | 0.00, 0 of 1 | 0.02, 0 of 8 |
| | 7 | – | 0.43, 4 of 8 |
| | 10 | 0.01, 0 of 3 | 0.75, 8 of 8 |
| | 20 | 0.52, 1 of 1 | – |
| `attributes` | 10 | – | 0.52, 3 of 4 |
| `attributes`, teams on call* | 10 | – | 0.53, 2 of 3 |
| `faint` | 10 | – | 0.46, 3 of 4 |
| `heating`, whose defects are outliers with five modes | 10 | 0.37, 4 of 6 | 0.36, 3 of 6 |
| `gaps`* | 5, and 10 | – | 0.00 and 0.02, 0 of 4 each |

The rows with * predate the limit on an example's norm, and all predate the rule against forgetting, both described below. Earlier versions reached 0.5 from five examples in 7 of 34 trials.

- On real processes, with nine sites and 1M units of `attributes`, ten examples gave a class at 7e-5 an AP of 0.90. An equally rare class without examples had 0.00.
- Without an import, three seeds of `heating` had 66.1 after 14 days against 67.0, and `manifold` 42.1 against 42.9, without the index. Such runs differ only after a count's
  false alarm, which has a probability of 2.3% for each unknown class and period. About 0.2% start a search, by calculation.
- **`gaps` was unseen, and fails.** Nothing was tuned on it afterwards, and its cause was not examined.
- No label sum is added. With one sum a version, the direction waits for the next version.

### Attribution

`audit location` over 4 days, with ten examples imported at the defect's site before the first round. The defect is a common outlier. Each value is one trial's ρ.

| Setting, defect units | No import | Import, without a search | Search | Search within the class limit |
|---|---|---|---|---|
| `rationed`, 200 | 0, 0 | 0, 0 | 0, 0 | 0, 0 |
| `rationed-pools`, 200 | 3.7, 0.16 | 0.13, 0.61 | 2.2, 0.94 | 2.5, 0.75 |
| `rationed-pools`, 400 | 11, 6.9 | 2.4, 1.6 | 9.5, 13 | – |

With tenfold unequal pools, every column misses the goal of 0.02. A search shows about as much as finding the defect without an import, and more than the import alone.
Fewer picks do not change that, so the suspect is that found labels spend their budget at once. Two trials cannot separate the columns well.

## Why five are too few

An example adds 1.09 noise deviations with its whole training budget, and 0.87 after its count. Five give a cosine of about 0.6 with the class's mean at 24 features, and 0.35 at 64.
The first batch then finds about two defects. Sums add in quadrature, so it takes about five to improve the direction.

| Lead | Result |
|---|---|
| The whole cap for an example | At 1.34 deviations against 1.09, 300 picks found three defects in 67% of offline trials of `assemblies` against 46%. Not built: only the slots' 11% is certainly unspent. The ledger forgets an expired unit's tail charges, and a group that is uploaded after its import pays for statistics. |
| An exact public request | It would save the count's 20% and all missed starts, which are about a third at five examples. It must be an operator's explicit action, so it cannot be the default. |
| A mean shift over the unlabeled tail | By calculation, 100 defects among 10M units give a signal of a fifth of the sampling noise. Not built. |
| Turning away from the unlabeled tail's mean | Offline, 65% against 49% on `assemblies`, and 40% against 36% on `clusters`. It needs another sum, scan and histogram before the draw. The first batch's false picks do the same a batch later. |
| Residuals from the 128 cells | 19% against 46% on `assemblies`, and equal on `attributes` |
| Whitening fully | Offline AP from eight examples: `faint` 51 against 5, `assemblies` 14 against 34. Not adopted. |
| 250 picks in the first batch, against 100 | 40 against 34 on `assemblies`. A common defect would exceed a small site's slots. |

The same mechanism does not help a class's first *picked* label. It arrives alone, adds one deviation, and is outnumbered by wrong labels. The index's tests remain the way to the tenth.

## Failures and wrong guesses

- **A linear component prefers long frames,** because the direction columns grow with the norm. The first version found almost nothing. A norm weight of −0.6 ranks about by the cosine, and took
  eight examples on `assemblies` from 0.04 to 0.66, together with a lower weight of the negatives. Those had turned the direction from a cosine of 0.77 to 0.38.
- **The published model must not assume that a search is right.** With that norm weight, an imported class of 15 outliers fell to 0.81 in one run.
- **Own blocks in the label sum** needed a cap on the searches, and gave every seeded run other noise. The candidate's unused elements suffice.
- **Picked labels in the examples' column** started false searches for common classes, with four times the class limit in one batch.
- **Examples that arrived during a search** were first taken for found labels, and lost.
- **Found labels of another mode** spent their budget in a sum that then ignored them. They now wait, and 20 labels end the search.
- **Outliers did worse with a search:** 0.21 against 0.37 on `heating`, whose examples have no common direction. Examples with a norm above 1.55 are therefore not counted.
- **A candidate forgot its examples** after a search that found nothing, from an AP of 0.95 to 0.90 in four batches. They have no budget left to repeat their direction. It now keeps it, and subtracts no negatives.
- **A false start blocked a common class** for six batches, at an AP of 0.02, until 20 labels ended a search. And the large first step of examples from before the first round was discarded.
- Two existing tests depend on their seeds. Without this change, the stuck feature of 310 among 8 lowers a class's recall below 0.85 for 3 of 10 noise seeds, once to 0.02 (WRONG-40).
  And 22 batches fall 4.3% short of their expected size on average, where the test allows 5%.
