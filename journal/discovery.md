# Discovery: the first ten labels of a class

This describes release 0.1.0, whose source has the scripts that it names.
[Learning from batches](batch-learner.md) has what replaced parts of it.

## Problem

On real data the default strategy was no better than margin sampling, and on text embeddings it
reached half of the non-private result. A class stayed near AP 0 for thousands of labels, and then
rose within a few hundred. So the label count is set by when each class starts that rise.

Figures are macro AP in percent. "Prototype" is a single-file copy of the learner on cached
embeddings, with 8 to 16 seeds; it matched the real learner within about 3 points in each data set.
A change under about 1 in a mean is within seed noise. [Private training](private-training.md)
describes the data sets. `wordnet` is now one of them, and two new scenarios are held out.

## What limits it

**Not the classifier.** Given 1,200 ideal labels, a single noisy sum for each class is almost as good
as anything else, and already matches non-private random sampling at 6,000 labels (4 seeds):

| Trained on 1,200 ideal labels | resnet | wordnet | fashion | letter-rare | product |
|---|--:|--:|--:|--:|--:|
| Noisy class means | 42 | 20 | 38 | 32 | 69 |
| Private gradient steps, best rate | 45 | 17 | 41 | 35 | 72 |
| Logistic regression without noise | 45 | 15 | 40 | 38 | 71 |
| The same, with the unlabeled pool as negatives | 51 | 25 | 45 | 47 | 77 |
| Non-private random at 6,000 labels | 40 | 16 | 37 | 36 | 49 |
| The default of that time at 1,200 labels, 8 seeds | 14 | 3 | 32 | 23 | 71 |

**The noise on the first labels.** Three labels of a `resnet` class give a direction with a cosine of
0.13 to the true one. Without gradient noise, the same strategy went from 14 to 29 on `resnet` and
from 3 to 12 on `wordnet`.

**And a mistake of mine.** A cosine of 0.13 sounds useless, but by calculation the top 0.1% of the
pool along it holds six times more of the class. Example rounds were confined to one narrow novelty
band, about 300 units of a small pool. Picking 42 of 300 threw that gain away. They were also rare
until a class had some confidence, which it could get only from such rounds.

## What was changed

Each row changes one thing in the old default (prototype, 7 data sets, at 1,200 / 2,000 labels).

| Change | Mean | `resnet` |
|---|---|---|
| None | 30.2 / 38.9 | 14 / 29 |
| Novelty adds to the logit, with a slope of 0.5 | 30.1 / 39.0 | 16 / 31 |
| Gains use the posterior mean of the mass, which is never 0 | 29.7 / 39.8 | 15 / 32 |
| A fifth of the early exploration | 30.8 / 40.2 | 17 / 32 |
| Those together, with less jitter and a larger first share of the budget | 30.2 / 39.0 | 24 / 34 |

No single change helps, which is why the earlier one-at-a-time ablations had found a flat optimum.
Together they helped real data and hurt synthetic data. An evolution strategy over 52 constants
(14 generations of 224 runs) then removed that loss. It made the policy simpler: every unknown class
gets equal rounds from the first epoch on, and pure exploration nearly stops, because a round along
a noise direction explores for the other classes anyway.

| 11 data sets, prototype | 500 labels | 1,200 | 3,000 | 6,000 |
|---|--:|--:|--:|--:|
| Before | 24.9 | 40.4 | 53.6 | 59.9 |
| After, with training at ρ = 0.8 in place of 0.72 | 31.3 | 45.1 | 56.1 | 59.9 |
| Real learner, 2 million units with glitches, 2 seeds: before | 54 | 64 | | 76 |
| The same, after | 44 | 71 | 76 | 77 |

The search first chose epochs of 260 labels. They ended just before my fixed checkpoints, and cost
11 points at 500 labels. A second search used random checkpoints, and gained nothing more (49.2 / 58.1
against 49.0 / 58.4 at 1,200 / 6,000 labels).

**The split of the cap.** Halving the survey's share and giving it to training changed nothing
(36.3 / 47.4 against 36.5 / 46.8). Training now has 75%; that gain is within seed noise too.

**Common classes.** Seeking examples of 25 balanced classes in turn gave 43 / 85 on `letter`, against
68 / 85 for random picks. When most ordinary frames turn out to be defects, random and margin rounds
now take over, which gives 61 / 85.

## Tried and not kept

`experiments/learning/discovery.py` has the first two, on a model with noisy class means only.

| Idea | Result at 1,200 labels | Why |
|---|---|---|
| Unknown classes share one sum, so one round seeks all of them | 25.5 to 26.6 against 28.8 in five variants | I expected K times faster feedback. Probably the strongest class takes the whole round, while each class's own sum gets less budget. |
| A sum in every round, with a quarter of the remaining budget | 27, 6, 22 against 26, 7, 23 | Averaged over time, its information equals that of epochs. |
| One round for all unknown classes, by the largest z-score | 40.5 against 40.6 | |
| The pool as negatives, in each gradient step and free of charge | 19.1 against 21.3 | While a class is being found, the frames that it predicts are its own. |
| Novelty as an input of the classifier | 39.3 against 40.6 | |
| Decoding with the inverse pool variance | 37.6 against 40.6 | It amplifies the privacy noise. |
| Judging a class by the energy of its gradient, not by its mass | 47.8 against 49.0 | |
| A larger gain for a component with many false alarms | 49.0 against 49.0 | |
| Some example rounds prefer ordinary frames | 34.5 against 36.4 | It did not even help the letter G, which lies in the pool's center. |
| Better novelty: exact Mahalanobis distance, k-means, nearest neighbours, a Gaussian mixture | Without any privacy, rare `resnet` and `wordnet` classes are enriched at most 2.5 times, against 2.1 now | They are not unusual. |

Rejected by calculation, and not built:

- **Laplace noise on a one-hot code.** At a large ε it carries more of a single label than Gaussian
  noise does. But the Rényi accounting leaves a label ε = 3.2, and the best code then has the same
  signal-to-noise ratio as the Gaussian sum (1.04 against 1.06).
- **Finding rare clusters without labels.** A cluster of 100 units in 128 features is below the noise
  of a k-means step, even with the units' whole budget.
- **A score offset for small sites.** Quotas find a defect that only the smallest site has sooner, and
  an offset would too. But the time of a discovery would then show the size of its site.

## Two regressions that only long runs showed

An epoch of 24 steps had always stopped after 8, because it compared with the wrong constant. The
fix moved daily training from 51.9 to 52.4 at 6,000 labels.

With the new gains, a class that stopped occurring on day 5 fell from AP 0.999 to 0.005 by day 100.
Every survey halved a component's information, so the class came to look unknown, and wrong labels
replaced its weights. Slowing the decay of information was not enough (0.72, then 0.06 on day 120).
Without the halving it stays at 0.999. My first three regression tests passed on the faulty code,
because the loss is a random walk. The present one also checks the confidence.

The scripts of `experiments/learning/` ran only with earlier learners, and are in the Git history.
The source of release 0.2.0 has the last `harness.py`.
