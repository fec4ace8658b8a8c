# Selection: novelty bands, examples of weak classes, then the margin

This describes release 0.1.0, whose source has the scripts that it names.
[Learning from batches](batch-learner.md) has what replaced parts of it.

## Problem

Margin sampling refines the classes that the model knows and does not find the others. The first
strategy alternated it with the frames of the largest norm. With 0.5% sensor glitches, those frames
were glitches, and macro AP at 500 labels was 0.04. A score may depend only on the frame and on
public values, so local clustering for diversity is not allowed.

[Private training](private-training.md) describes the data sets and the notation.

## What each part gains

All rows are from the prototype, on 7 data sets with 4 seeds.

| Variant | Result | Largest change at 1,200 labels |
|---|--:|---|
| Default | 46.8 / 63.9 | |
| Margin only | 20.1 / 48.0 | `gaussian`: 8 against 58 |
| Random | 4.2 / 23.4 | `product`: 2 against 65 |
| Novelty from the norm, without a codebook | 34.3 / 61.8 | `noisy`: 21 against 53 |
| No novelty while seeking examples | 41.1 / 62.2 | `gaussian`: 41 against 58 |
| Bands in a fixed rotation, not by yield | 46.4 / 63.9 | Within seed noise |

Choosing bands by yield gained only on `glitches`, which is not among those seven (28 against 23 at
1,200 labels, on 3 seeds). It is kept because these pools are small enough to run out of glitches,
and a pool of 360 million frames is not.

## Decisions

**One purpose for each round.** A round has one threshold, and scores for different classes are on
different scales, so a combined score would go to the commonest class. Rounds follow a golden-ratio
sequence over public weights, which needs no state.

**Novelty while seeking examples.** Five labels give a direction with a cosine of about 0.3 to the
true one. The frames furthest along it are mostly normal. Those that are also novel are much more
often defects, and that is what lets a class grow from 5 labels to 50.

**A codebook, not only the norm.** I expected the whitened norm to suffice, and it does on
Gaussian data. On ResNet embeddings the rare classes are no further from the mean than others.
Distance to the nearest of 32 private centroids moved the prototype at 1,200 labels from 9 to 30 on
`resnet`, and from 21 to 53 on `noisy`, where glitches get centroids of their own. It has the
opposite failure: on Shuttle the defects get centroids, and their enrichment among novel frames fell
from 6.3 to 1.8 times. So a large norm still puts a frame in the 3% band. With 64 centroids the
prototype gave 42.8 / 64.9 against 45.0 / 64.0.

**Novelty is a stored column.** It changes only with the encoder, so workers compute it once, and
the 32 centroids cost a round's scan nothing.

**Jitter of 3 logits.** With a jitter of 0.1, top-k recall in the in-process engine fell to 0.7 or
0.8 by the third day. The same units stayed just below the threshold and exhausted their search
budget. On the `nonlinear` scenario, recall on days 1, 2 and 3 was 0.96, 0.86 and 0.80 with a jitter
of 1, and 0.99, 0.97 and 0.92 with 3. Rounds for a weak component then got less, because its logits
are small.

## Tried and not kept (prototype)

| Idea | Result | Reference |
|---|---|---|
| Bands down to the top 15% | 43.5 / 64.1 | 45.0 / 64.0 |
| Novelty as an input of the classifier | 43.4 / 65.1 | 45.0 / 64.0 |
| 2.5 times as much early exploration | 37.7 / 60.3 | 38.8 / 60.8 |
| Three times as many margin rounds from the start | 37.3 / 60.3 | 38.8 / 60.8 |
| Avoiding 16 clusters of novel frames that were labeled normal | 40.4 / 65.2 | 38.6 / 64.7, but 45.2 / 65.7 with the codebook |

Sampling the codebook's cells uniformly enriched defects 1.7 times, against 5.2 times for novelty.

## What remains

Discovery is the limit on embeddings of real images: novelty enriches their rare classes only about
twofold. [Discovery](discovery.md) follows that up, and replaces the novelty band of example rounds. With daily training, the whole first day is exploration without feedback.
