# The site model

## Problem

In many scenarios, a site that labeled and trained alone beat the shared model on its own classes. It should
get the better of both. It has 80 to 3,000 labels, which are picked from the tails of its pool, and of which
2% to 10% are wrong.

## Design

The site model adds a function of the features to each class's shared logits. That function has a Gaussian
process prior, so it vanishes far from the labels and the shared model remains. It is a linear term plus 256
Gaussian landmarks, on a whitening of the site's own pool. Refitting only the shared weights was not built: it
cannot learn a class whose directions the private encoder has dropped.

It is fitted on request and never stored. So it is always current, an erasure has no copy to find, and no work
that depends on the label count follows a round. A fit costs about 1 s of CPU for 1,000 labels, and 11 s for
10,000 labels of 384 features. It runs in a thread. Decoding 20,000 labels at once blocked the server's event
loop for 160 to 330 ms; with pages of 1,000 and at most 10,000 labels, the longest step takes 48 ms.

## First trials

The figures are the gain in AP over the shared model on a site's own classes: the mean and the worst of four
sites, from the smallest to the largest. One seed, with the earlier learner.

| Variant | nonlinear | letter_rare | glitches | heating |
|---|---|---|---|---|
| 3,000 pool rows added as normal | +0.03 / -0.04 | +0.02 / +0.00 | -0.10 / -0.18 | -0.02 / -0.11 |
| The same without the shared model | -0.09 / -0.25 | +0.03 / -0.00 | -0.44 / -0.58 | -0.24 / -0.48 |
| Labels only | +0.04 / -0.01 | +0.05 / +0.01 | -0.10 / -0.22 | +0.01 / -0.05 |
| Pool rows with the shared probabilities as labels | +0.05 / -0.00 | +0.04 / +0.02 | -0.04 / -0.11 | +0.01 / -0.04 |
| Pool rows without an alarm as normal | +0.05 / -0.00 | +0.06 / +0.02 | -0.05 / -0.12 | +0.01 / -0.04 |
| Also half the kernel's deviation | +0.04 / -0.00 | +0.06 / +0.02 | -0.02 / -0.07 | +0.01 / -0.04 |
| Also bounded features | +0.05 / -0.01 | +0.07 / +0.02 | -0.01 / -0.03 | +0.01 / -0.06 |
| Also asinh, stronger whitening, and 10% label errors | +0.05 / -0.00 | +0.08 / +0.01 | +0.02 / -0.00 | +0.01 / -0.05 |

The wrong guess was that rare defects make it harmless to call the whole pool sample normal. It holds as many
defects as a small site's labels. A fitted scale on the shared logits changed the mean by 0.01 at most, and
was dropped.

## Ablation of the final design

With the learner of running means after seven days, on four sites each. `experiments/pages/site_model_variants.py`
runs such variants on all sites. The last column is the unit test's class that the shared model rules out.

| Variant | nonlinear | letter_rare | glitches | heating | fashion | garments | solar cells | Missed class |
|---|---|---|---|---|---|---|---|---|
| The shared model's AP | 0.77 | 0.27 | 0.71 | 0.72 | 0.68 | 0.19 | 0.76 | below 0.05 |
| **Gain** | +0.04 | +0.22 | +0.02 | +0.03 | +0.05 | +0.02 | +0.05 | 0.94 |
| Gain of the worst site | +0.01 | +0.16 | -0.01 | -0.01 | +0.02 | +0.00 | +0.01 | |
| Kernel deviation 6 instead of 12 | +0.04 | +0.20 | +0.02 | +0.03 | +0.04 | +0.01 | +0.04 | 0.95 |
| Kernel deviation 24 | +0.04 | +0.20 | +0.01 | +0.03 | +0.05 | +0.02 | +0.05 | 0.92 |
| One pass | +0.04 | +0.19 | +0.02 | +0.03 | +0.04 | +0.02 | +0.05 | 0.89 |
| No floor under the shared logits | +0.04 | +0.22 | +0.02 | +0.04 | +0.04 | +0.02 | +0.05 | 0.01 |
| 10,000 pool rows | +0.04 | +0.21 | +0.03 | +0.03 | +0.05 | +0.02 | +0.05 | |

## Limit

The site model has only the labels that the alliance picked, while a site alone picks for its own model. In
`clusters`, where a site alone was far ahead of the earlier learner, the site model gained less than 0.01.
