# A site's own quality figure

## Problem

One import with two classes swapped spoiled the model for every site, and nothing showed it. A site
needs a figure that orders versions as a held-out test set would, from its own labels alone.

The figures on labels below were later removed, and only choose the reference of a paired test (journal/quality-estimates.md).
Their script `quality_figures` went with them.

## Method

`python -m benchmarks.lifecycle.record_runs` runs five days of a scenario with simulated experts and a
swapped import on day 4. `quality_figures` then takes the pairs of versions that are at least 0.05
apart in test AP, and prints the share that a figure orders correctly, as the mean over eight sites
with 34 to about 1,500 labels. The design was chosen on six scenarios, and then checked on five others.

| Figure | Six scenarios, mean (range) |
|---|---|
| AP on the version's next batch | 0.76 (0.63 to 0.90) |
| AP on all labels that the version has not seen | 0.86 (0.75 to 0.95) |
| The same with AUC | 0.71 |
| The same with class-balanced log likelihood | 0.86 |
| The same with 5,000 random frames added as normal | 0.78 |
| Summed differences of consecutive versions on their common unseen labels | 0.86 (0.65 to 0.98) |
| AP on the labels that no version has seen | 0.62 (0.37 to 0.83) |
| **AP on all labels, seen or not** | **0.98 (0.93 to 1.00)** |

The wrong guess was that a fair figure must leave out training labels. Each version then gets its own
test, and later picks are harder, which outweighs the differences between versions. A differentially
private model can hardly memorize a label, so the same labels for all cost little. Both figures are
reported. The comparison with the local model, which does memorize, uses only unseen labels.

| Later scenario | Unseen labels | All labels |
|---|---|---|
| heating | 0.88 | 0.99 |
| letter | 0.99 | 1.00 |
| letter_rare | 0.70 | 0.97 |
| thermal | 0.73 | 0.71 |
| wordnet | no pair 0.05 apart | |

In thermal, five of the eight sites hold no defects, so their defect labels are all errors, and every
figure is below 0.1. Such a site needs a test file. The other three show the rise and the
drop.

## The warning

On the six scenarios, 72 site and version pairs were at least 0.05 below an earlier version in test
AP, and 256 were within 0.02.

| Rows compared | Threshold | Drops found | False warnings |
|---|---|---|---|
| The next batch, which arrives a version late | 0.08 | 14 | 3 |
| All labels so far | 0.15 | 40 | 0 |
| **All labels so far** | **0.08** | **57** | **1** |
| All labels so far | 0.05 | 59 | 4 |

Two of thermal's sites without defects then warned of a drop from 0.09, so the better version must
now reach 0.2.

Drift is the largest Kolmogorov-Smirnov distance over the features, which needs no scale and no stored
baseline. It warned at all eight sites of the one scenario that drifts in those days, and at none in
the other ten. The local model is kernel ridge regression on 256 landmarks, which has a closed form.
No alternative was measured for either.

## Too few labels

With two defect labels, the untrained version had AP 1.000 and the next 0.750, where the truth was 0.53 and 0.64, and
the status warned of a drop. A figure now needs 10 defects, 10 normal frames and 5 labels of each class that it
includes. An untrained version gets none on labels, because it picked them as its own best frames. A drop must exceed
2.5 standard errors of a paired bootstrap. For two equally good models and 12 defects, the old limit of 0.08 is
exceeded in at least 8 of 40 samples, and the new rule warns in at most 2 (`tests/model/test_evidence.py`). The
figures of the warning above were not measured again.
