# Scenarios whose defects are not outliers

## Problem

The quality suite stopped at 6M units, and its defects were mostly outliers, which the learner searches
for. A new scenario had to give commit d5d9c2a at most 0.3, and full supervision at least 0.9.

## Attempts

One seed, with sittings and no absences, so that the old learner gets about 24,000 labels.

| Scenario | Variant | d5d9c2a | Full supervision |
|---|---|--:|--:|
| `clusters_22m` | Kept | 0.16 | 0.98 |
| `faint` | Kept | 0.30 | 0.99 |
| `gaps` | Kept | 0.00 | 0.99 |
| `spectra` | Stray tones in 2% of the units | 0.33 | 0.97 |
| | Kept: in 5%, with weaker defects | 0.10 | 0.94 |
| `attributes` | 44 harmless attributes | 0.77 | 0.96 |
| | Kept: 15% of the units also have an attribute of their own | 0.17 | 0.93 |
| `assemblies` | Random unused combinations as defects | 0.50 | 1.00 |
| | The unused combinations nearest to the mean | 0.46 | Not measured |
| | Kept: also about 800 harmless combinations, each as rare as a defect | 0.13 | 0.99 |

The wrong guess was that a modest Mahalanobis distance hides a defect. In the first `attributes`, 12% to
18% of the normal units were farther out than a median defect, and the learner still found five of six
classes. Moving the defects of `assemblies` to the mean changed little. The later variants therefore add
harmless units that are novel in the same way as the defects.

## The report's full supervision

It used the site model, whose whitening has a ridge of a tenth of the mean variance. That suppresses
directions of little variance. The report now shares the suite's models, and both take each class's best
candidate. The default synthetic scenario lost a little.

| Scenario | Site model | Shared models | CPU seconds |
|---|--:|--:|--:|
| `faint` with 300,000 units | 0.15 | 0.98 | 20 and 8 |
| `scenario generate --units 60000 --nonlinear --unscaled` | 0.64 | 0.72 | 24 and 10 |
| `scenario generate` | 0.88 | 0.86 | 24 and 17 |

Two more kernel candidates had 0.83 and 0.86 on the last, and were not added.
