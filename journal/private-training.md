# Private training: pooled epochs with Kalman gains

This describes release 0.1.0, whose source has the scripts that it names.
[Learning from batches](batch-learner.md) has what replaced parts of it.

## Problem

A label has ρ ≈ 0.72 for its whole life. That is one vector of norm 1.2 against noise of standard
deviation 1.13 in each of 65 coordinates. A round brings 42 labels, of which zero to three belong to
a given rare class.

The first learner took two gradient steps in each round at a fixed rate. Its mean macro AP over ten
data sets was 0.29 at 1,200 labels, 0.33 at 2,000 and **0.28 at 6,000**. More labels made it worse:
once the pool's defects were used up, each round added noise and no signal.

## Method

`experiments/learning/harness.py` runs the real learner with floating-point noise and an exact
top-k, on 13 data sets (`datasets.py` credits the public ones). Labels come from the ground truth
with 2% errors, or 10% in `noisy`. The two held-out benchmark scenarios were never run. Shuttle,
Letter, Fashion-MNIST and the product's own generator **were** used for tuning, with other splits.

Figures are macro AP in percent at 1,200 / 6,000 labels, as the mean over data sets and 3 to 5
seeds. A change under about 1.5 in a mean, or about 5 in one data set, is within seed noise. Rows
marked "prototype" come from a throwaway single-file version of the same algorithm on 3 to 12 of
the data sets, so they compare only with the reference given beside them.

## What each part gains

The final learner, beside non-private logistic regression at 6,000 labels (`references.py`):

| Data set | First learner | Final | Non-private random | Non-private margin |
|---|--:|--:|--:|--:|
| gaussian | 36 / 41 | 60 / 76 | 30 | 84 |
| glitches | 14 / 26 | 21 / 61 | 28 | 55 |
| modes | 15 / 6 | 28 / 44 | 15 | 41 |
| product | 34 / 29 | 67 / 78 | 45 | 79 |
| opposite | 5 / 7 | 44 / 72 | 5 | 42 |
| late | 32 / 32 | 58 / 79 | 46 | 74 |
| shuttle | 46 / 37 | 78 / 74 | 51 | 54 |
| letter | 44 / 69 | 47 / 78 | 81 | 81 |
| letter-rare | 23 / 11 | 30 / 47 | 41 | 48 |
| fashion | 39 / 27 | 40 / 58 | 58 | 66 |

Each row below removes one part. Only the first two were repeated on the final learner.

| Without | Result | Reference | Largest change |
|---|--:|--:|---|
| Pooling: train in every round | 36.8 / 44.5 | 50.1 / 67.7 | `glitches`: 5 / 23 |
| More than one component for a class | 48.1 / 64.2 | 50.1 / 67.7 | `opposite`: 28 / 38. But `gaussian` rises to 58 / 79. |
| Learned emphasis (prototype) | 46.8 / 63.9 | 48.1 / 65.1 | `opposite`: 41 / 65 against 42 / 70 |
| Discounting implausible labels (prototype) | 46.6 / 63.4 | 46.8 / 63.9 | Within seed noise |
| Gradient noise, as an upper bound (prototype) | 60.4 / 72.3 | 46.8 / 63.9 | `gaussian`: 78 / 90 against 58 / 76 |

**Pooling.** A sum's noise does not depend on its number of labels. So N labels in one sum give
information N², and in 143 rounds only N²/143. Epochs at doubling intervals give N²/3, and the best
split of a label's budget over them gives 0.44 N². The schedule itself matters little (prototype,
reference 38.8 / 60.8): growth of 20% gave 39.5 / 57.5, and 80% gave 33.2 / 60.9. Spending 50% or
90% of the remaining budget, not 70%, gave 38.3 / 62.1 and 36.2 / 57.7. Three or 16 steps, not 8,
gave 36.1 / 60.5 and 40.4 / 59.5. With daily training, 24 steps gained about 1 point.

**Kalman gains.** Class frequencies differ a thousandfold, so no single step size works. Each step
also sums the positive and the negative residuals of each component. Those two numbers replace the
bias gradient at no extra cost, and the positive one says how much signal the gradient holds.

**A prior for the bias.** One step's count has a noise of about 10 labels, more than a rare class
has. The bias is therefore tied to the weights, so that the boundary is 4 standard deviations from
the pool's mean, and only an offset is learned. Leaving that tie out of the gradient cost 3 points
(prototype, six public data sets: 38.6 / 64.7 to 35.4 / 61.3).

**Learned emphasis.** The product's generator has 24 latent dimensions in 64 features, and
whitening gives the 40 others most of each label's norm. A fixed partial whitening trades one kind
of data for another: an exponent of 0.2 in place of 0.1 moved `opposite` from 41 / 65 to 48 / 71 and
`gaussian` from 58 / 76 to 49 / 74. Estimating the signal by variance from the opened gradients gave
42 / 70 and left `gaussian` unchanged (prototype). It gained nothing on the public data sets.

## Designs that lost

`experiments/learning/rejected_designs.py` retrains on the 1,200 labels that the default chose. Each
alternative gets the whole budget in one epoch and its best learning rate for each data set. That
is an upper bound for it, since no model would exist to choose those labels.

| Design | gaussian | product | opposite | letter | letter-rare | fashion |
|---|--:|--:|--:|--:|--:|--:|
| Default, trained on the way | 59 | 62 | 41 | 47 | 37 | 44 |
| One sum for each class | 65 | 66 | 22 | 46 | 36 | 44 |
| The same, plus pseudo-labeled pool units at ρ = 0.06 | 65 | 64 | 21 | 46 | 34 | 44 |
| Linear softmax | 64 | 63 | 17 | 56 | 33 | 48 |
| 256 random Fourier features | 36 | 46 | 25 | 54 | 40 | 41 |
| Linear plus clusters of the pool's outer 3% | 52 | 54 | 27 | 55 | 28 | 43 |

- **Kernel features.** I expected them to win on Letter. The noise removes their advantage: on
  another set of 1,200 labels they reached 72 without noise against 68 for linear features, and 47
  against 58 with it. Nyström and soft-assignment features from the codebook gained nothing in the
  prototype either (reference 38.6 / 64.7; 37.5 / 65.0 and 37.7 / 64.9). This is why a non-private
  kernel model stays far ahead on Letter.
- **Clustering the pool's tail** was my main hope, since unlabeled units are many. It needs more
  budget than they have. At ρ = 0.3 in place of 0.06 it lifted `gaussian` from 42 to 51 and `modes`
  from 22 to 35 on that other label set. Pool queries charge every unit, so 0.3 would come out of
  training. Charging only the units in the tail would make it affordable, and was not built.
- **Self-training** in four epochs at ρ = 0.03 each gave 48.6 / 63.3 if free, and 46.9 / 62.7 once
  paid for from the training budget (prototype, reference 46.8 / 63.9).
- **Ignoring insignificant masses** delays exactly the rare classes: 35.4 / 60.1 at 1.5 standard
  deviations (reference 38.8 / 60.8). It now applies only after 6 idle epochs.
- **Pausing a class** within an epoch when its first two steps show no mass: 45.2 / 64.7 against
  45.0 / 64.0.
- **Spending less once a class is known** (70% falling to 30%): 47.3 / 65.5 against 47.5 / 66.4.
- **An automatic search** over 37 constants (antithetic perturbations, 6 generations of 96 runs)
  scored 49.4 in its first generation and 49.0 in its last. The optimum is flat, and every large
  gain came from structure.

## Product columns for few features

I had rejected kernel features too early. With features of unit norm, the noise on a score does not
depend on their number. What had failed was my features, most of whose norm was a constant. On 1,200
ideal labels (prototype, 4 seeds, with and without noise):

| Features | letter | letter-rare | shuttle |
|---|--:|--:|--:|
| Linear | 68 / 73 | 34 / 39 | 58 / 60 |
| **Linear and all pairwise products** | 69 / 79 | 44 / 60 | 59 / 62 |
| Linear and 256 random hinges | 67 / 78 | 40 / 58 | 59 / 62 |
| Linear and 256 hinges at private centroids | 65 / 77 | 43 / 57 | 59 / 63 |
| Linear and 96 such hinges | 64 / 75 | 36 / 51 | 58 / 60 |

In the learner, products first gained nothing (`letter` 79 against 78 at 6,000 labels), because their
noise counted in the weight norm that sets the bias. Scaling each weight by its column's variance gave
84. `letter-rare` stayed at 40, since three of its classes are never found. Hinges lost on the wide
embeddings, and products would not fit in a worker's memory there.

[Discovery](discovery.md) has the later changes to the gains and the epoch schedule.

## Long runs

`experiments/learning/long_run.py` runs 120 days on well-separated classes, with one seed. A class
that disappears after day 5 has AP 0.999 then and 0.997 on day 120. A class that first appears on day
100, after 100 days of only wrong labels, goes from 0.003 to 0.994 in one day.

## What the first round of a label does

A label must enter the next model version, but spending its budget at once is the design that lost.
So its first round uses 1% of its budget for a small gradient step, and more for a count that
detects imports. The step is real and tested, but has no measurable effect on quality. The label's
effect comes with the next epoch.

The scripts of `experiments/learning/` ran only with earlier learners, and are in the Git history.
The source of release 0.2.0 has the last `harness.py`.
