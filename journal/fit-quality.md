# What a better fit could still gain

The targets were an AP of 0.8 on `shuttle`, 0.57 on `manifold`, and 90% of full supervision in the large tier. None was reached.

## Method

A replay runs the optimizer with new noise on the labels of a closed loop: 14 batches of 900 picks, a class limit of 35, and ρ = 0.67 for a label.
`shuttle_split` is another split of Statlog Shuttle (NASA, Jason Catlett), and `letter_rare` comes from Letter Recognition (David Slate), both from the UCI repository.
Figures are the change of the AP over days 7 to 14, in percent, with five seeds.

| Change | `shuttle_split` | `shuttle_rare` | `letter_rare` | `manifold` | `heating` |
|---|--:|--:|--:|--:|--:|
| Final AP before | 70 | 79 | 37 | 42 | 71 |
| 25 times the budget | +10 ± 3 | +11 ± 4 | +16 ± 2 | | |
| `learning_rate` of 2 | −12 ± 3 | +1 ± 5 | −1 ± 1 | | |
| `candidate_decay` of 0.1 | −6 ± 3 | +4 ± 2 | +1 ± 1 | | |
| Twice the gradient's step size | −1 ± 2 | +6 ± 3 | −1 ± 0 | | |
| 2.5 times its rate of spending | 0 ± 1 | +1 ± 2 | 0 ± 0 | | |
| A [moving average](wrong-9-later-models-get-worse.md) for all components | +1 ± 1 | 0 ± 1 | +1 ± 1 | −1 ± 0 | −2 ± 1 |
| That, and a sparse prior for the outlier columns | −7 ± 3 | −1 ± 5 | +1 ± 1 | | |
| That, and gradient steps at every width | | | | 0 ± 1 | −4 ± 2 |
| That, and more and softer negatives | | | | 0 ± 1 | −2 ± 1 |

Only the average was kept, for weak components. Twice the step size was within noise once the gradient had its limits.

## The whole change

These are runs of `fedlabel simulate`, in process, with rationed experts and five seeds. "Before" has the earlier `training/`, and the same budget.

| Scenario | Day 7, before and after | Day 14, before and after | Mean largest fall, before and after | Day 14 with site quotas |
|---|--:|--:|--:|--:|
| `shuttle` | 71, 62 | 68 ± 4, 68 ± 6 | 12, 5 | 60 ± 3 |
| `manifold` | 33, 32 | 42 ± 1, 41 ± 1 | 0, 0 | |
| `heating` | –, 53 | –, 76 ± 1 | –, 0 | 71 ± 2 |

So the versions are steadier, and no better at the end. On `shuttle`, they are slower: the average lags, and the limits of WRONG-40 can keep a class confused with its
neighbour. Letting only normal labels fade from the negatives gained 0.5 in the replay, and failed a test with a stuck feature.

## What stands in the way

- **`shuttle`** has two classes of under 10 units, each beside about 40 wrong labels. With 25 times the budget, they reach only 49 and 64, and the mean 82.
  The other four classes alone allow 67.
- **`manifold`** needs better picks. [A noiseless kernel refit](discovery-parts.md#kernel-features-and-the-refit) on such labels has 46.

## The reference

The report's full supervision was compared with two models of scikit-learn, which got every defect and 40,000 normal units.

| AP | The report | Whitened logistic regression | Extremely randomized trees |
|---|--:|--:|--:|
| `faint` with 300,000 units | 0.98 | 0.96 | 0.00 |
| `shuttle` | 0.94 | 0.53 | 1.00 |
| `letter_rare` | 0.80 | 0.42 | 0.87 |

So it no longer misses faint directions, but it is up to 0.07 too low on narrow tables.
