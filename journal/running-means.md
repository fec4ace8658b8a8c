# A learner that gains from every label and every version

## Problem

Release 0.2.0 spent at least half of a label's budget in its first version. The noise of a sum does
not depend on its number of labels, so 16 versions a day wasted most of that half, and more labels
could make the model worse. Its weights also drifted once a class's positives had no budget left,
while negatives kept arriving.

Figures are macro AP in percent. "Prototype" is a single-file learner on cached private embeddings,
with exact thresholds. "Central" is the real learner over one array, with floating-point noise and
each unit's budgets. Only tuning scenarios were run. **One scenario's seeds differ by 5 or more,**
because a rare class is either found or not. [docs/quality.md](../docs/quality.md) has the final runs.
[Weak classes](weak-classes.md) has the later changes to the modes, the purities and the gradient steps.

## How a label spends

The design asked for running sums with correlated noise. I did not build them. A classifier needs a
class's mean, not its exact sum, and every opened sum is one more noisy measurement of that mean.
`experiments/running_means/spending_schedules.py` computes the signal-to-noise ratio at the last
version, relative to one sum over all labels:

| Versions | Independent noise | Square-root factorization, decoded as a prefix sum | The same sums, as measurements of a mean | Spending at twice the growth rate |
|---|--:|--:|--:|--:|
| 14 | 0.27 | 0.53 | 0.59 | 0.52 |
| 224 | 0.07 | 0.36 | 0.48 | 0.50 |
| 672 | 0.04 | 0.32 | 0.45 | 0.50 |
| 224, with the class used up after 48 | 0.14 | 0.36 | 0.70 | 0.71 |

The last column is what was built. It does not depend on the number of versions, and needs no epochs
of fixed length. Nothing has to telescope, so a correction, a leaver or a new encoder breaks nothing,
and a label's weight may follow the current model. Its state is the remaining budget, which the ledger
already has. The price: a label enters its first version, but gets its full weight only over later ones.
An import is detected by a count, and gets a whole epoch at once.

For comparison, an idealized simulation of correlated class sums, with exact whitening, thresholds and
purities, reached 45 on `wardrobe` and 18 on `nonlinear` after 14 days of 16 versions (2 seeds). With
half of the budget in refits it reached 51 and 11. The prototype had 48 on `wardrobe`, before the
encoder was fixed, and 71 on `nonlinear`.

## What is summed

Static fits with up to 1,000 positives a class, without and with noise (one seed):

| Model on the private embedding | `manifold` | `fashion` | `garments` | `rare` |
|---|--:|--:|--:|--:|
| Logistic regression on mined negatives, no noise | 55 | 77 | 52 | 72 |
| Class mean | 47 / 47 | 70 / 68 | 52 / 50 | 70 / 66 |
| Linear discriminant | 46 / 46 | 70 / 69 | 52 / 50 | 70 / 65 |
| Class mean against a mixture of 128 pool cells | 53 / 53 | 71 / 70 | 54 / 53 | 71 / 66 |
| **Class mean minus the hard negatives' mean** | 56 / 56 | 73 / 72 | 54 / 54 | 71 / 66 |
| That, and the mixture | 57 / 57 | 73 / 72 | 54 / 53 | 71 / 65 |

Positives are scarce and hard negatives plentiful. In one gradient they share the noise, and a
negative with a small residual uses little of its budget. In two sums, the negatives' mean is precise.
Two means also cannot drift apart, as gradient sums do.

## Steps of the prototype

| Change | Effect after day 14 (one seed) |
|---|---|
| First version: slope and bias by heuristics | `rare` 54, `nonlinear` 52, `glitches` 40. Components of pure noise outranked real ones. |
| Slope and bias of two Gaussians, so that a weak mean predicts nothing | 66, 61, 49 |
| Each label subtracts its expected effect as a wrong label | `glitches` (10% errors) 71. Before, it fell from 64 on day 7 to 49. |

Discounting implausible labels had failed in an earlier release, since a new class's first labels are
implausible too. Subtraction keeps them. My first subtraction used the label's own remaining budget,
and so subtracted far too much: a normal label keeps its budget, and a wrong one spends it.

## Sweeps

Each run drew all factors at random, and a regression gave the main effects, so every run informs
every factor. An effect is the change in a mean over days 3, 7 and 14 (weights 0.15, 0.35, 0.5), over
about ten scenarios and a fast and a daily cadence. Standard errors are about 0.5.

| Mechanism | Runs | Effect | Kept |
|---|---|--:|---|
| Weighting a candidate's sums by their noisy mass | 1,920, prototype | +10, partly an artifact of the control | Yes |
| Dividing the class limit by purity | same | +4.3 | Yes |
| Novelty in a weak component's score | same | +4.1 | Yes |
| Wiener filter over the spectrum | same | +2.6 | Yes |
| A label's ρ of 0.8 against 0.55 | same | +1.9 | The split is unchanged |
| A learned weight for the norm | same | +1.1 | Yes |
| A learned bias offset | same | +0.7 | Yes, also for boundary picks |
| Decoding with the inverse pool variance | same | −3.6 | No |
| Ranking by cosine | same | −2.3 | No |
| Thompson sampling | same | −1.0 | No |
| Splitting or merging components | same | −0.4, +0.7; merging −0.2 when repeated | No |
| Moving to the boundary after 300 labels | same | −0.3 | Yes: it lowers a known class's load on its site |
| Novelty within a k-means cell, not by the norm | 878, prototype | +2.5; +5.6 on large synthetic pools | Yes |
| 0.2.0's cluster search and tests, without naming | both | +1.2, then −0.8 with a better base | No |
| One label sum for 100 labels, not 400 | 570, central | +2.6 | Yes |
| Candidates spend at 0.8 an epoch, not 1.6 | same | +1.0 | Yes |
| 40,000 fetched units, not 16,000 | same | +0.8 | Yes |
| Turning novelty off or around in every third period | same | −0.7, −1.1 | No |

Half of the second sweep was lost to a division by zero in one factor, and is left out.

**Dropping the cluster search was right on average and wrong for `clusters`,** whose defects are not
novel. There, 0.2.0 finds one or two classes, and the new learner with daily batches usually none
(central: 1, and 18 with four versions a day). The first prototype had 48 in one seed, with a weaker
novelty term and more ordinary frames. A search among ordinary frames is the open piece.

## The encoder

The largest single gain was not in training. Each feature was standardized before the principal
subspace was found, so the rarely active outputs of a ReLU network filled it. Static fits with noise:

| Projection of 512 ResNet-18 features | `wardrobe` | `thermal_raw` |
|---|--:|--:|
| Exact, standardized, 127 directions | 39 | 28 |
| Exact, one shared scale, 127 | 53 | 41 |
| Exact, one shared scale, 255 | 51 | 45 |
| Private, standardized, 127 | 46 | 23 |
| Private, one shared scale, 127 | 50 | 40 |
| **The same with a third subspace iteration and a larger sample** | 51 | 41 |
| Private, 191 directions | 52 | 42 |

I had planned to widen the encoder, and would have paid for it in every scan. My first test for a
shared scale compared the features' widths. It failed on `thermal_raw`, whose widths span more than
three decades, like a table in mixed units. The rule now uses the feature count and the distance from zero.

## Classes that overlap

Three classes of `shuttle_rare` lie in one direction from the pool, and means cannot separate them.
Gradient steps on the confusions between defect classes gave 83 against 77 on day 7 (central, 3 seeds),
and changed nothing on `letter_rare`, `fashion` or 20 balanced synthetic classes. The full softmax
residual was no better (82 to 84). Nor were a higher rate or gain (73), harder positives (73), more
weight on negatives (77), or other variances for the outlier columns (72 to 83). **0.2.0 is still better
on this narrow data,** where noise is cheap and many gradient steps win.

## Thresholds in one sum

0.2.0 needed four sums. Now one measures 11 thresholds around the last one.

- My first version put a unit into the group whose threshold it exceeded most. A threshold that was too
  low then took every unit, all of them paid, and their budgets were gone within a day. Membership now
  depends on scores alone, and the lower thresholds are cheap enough for the whole sample.
- A pick keeps about 0.20 of its 0.23 of tail budget for training.
- Interpolating over a wide step underestimated a compact class by half. A threshold that moves by 3 or
  more now repeats the sum if it affects over 45 picks.
- The test for that once compared with a grid value, so rounding could make a site refuse the entry.

## The class limit

Measured purities alone did not hold it: daily batches had 175 picks of a class against 63.

| Cause | Fix |
|---|---|
| A young component's logits are low, so exploration did not avoid its units | Avoid by projection |
| Measured purity lags by a batch | A young component counts as pure |
| A candidate that pointed at a new cluster took 161 of 372 picks | Candidates skip the outliers' largest cluster |

After the first two, 3 of 24 later daily batches held more than 1.4 times the limit, and the worst
twice. An obvious compact defect also got its own k-means cell, was ordinary within it, and was never
found. A distant cell now counts as novel as a whole.
