# The index as the default

## Problem

[The index](discovery-in-learner.md) was off because its tests could fill one site's slots, and because no hold covered its work.

## Decision

- Tests follow [the measured concentration](concentrated-picks.md), take up to 70% of a batch, and rank before all other picks. `limited_test_share` is gone:
  it gave about 12 picks, and the reduced tests start at about 40.
- **A fit's hold follows from public values:** 80 ns for each feature of the sample at a site with twice the largest declared share, and at any site for 2^26 features.
  Such a step runs only in a round that neither trains nor picks. If every round draws, the sample has the size whose hold ends before the tick.
- A site finds the regions of a round's candidates once for the calibration, the picks and the fillers, instead of three times.

| Option for a voided prefetch | Verdict |
|---|---|
| The site adds zeros to that step | Rejected. The step's count shows which site is missing, and its leaves what that site holds. |
| Send the prefetched sum, with the erased unit | Rejected. An erasure must override staged results. |
| Keep the sample, and subtract the erased rows | Not built. It holds 640 MB of features that an erasure must reach. |

## Leaves

Single fits without the round protocol, with the real cells, four seeds and ρ = 0.09. A class is found if an axis has a cosine above 0.85 with its mean.

| Step | `faint`, 2M units | `attributes`, 0.7M | `clusters_22m`, 4M |
|---|--:|--:|--:|
| Before: a unit's weight rises with its score | 3.75 | 2.5 | 2 |
| Higher minimum scores | 3.25 | 1.25 | |
| No weights | 4.25 | 2.25 | 2 |
| **No weights, and a unit omits 0.4 of its component along the axis** | 4.75 | 2.75 | 2 |
| Weights, and it omits 0.8 | 4.0 | 1.5 | |
| Weights, and 1,000 axes instead of 352 | 5.0 | 2.25 | |
| Weights, and 20 steps, a momentum of 0.3, or a band of 40% | | 2.0 | |

The first two scenarios chose the step, so their gain is an upper estimate. The two largest classes of `clusters_22m` have cells, and need no leaf.

**A wrong guess:** a unit could add to many axes with a norm of 1, so that an axis with 15% of a defect's units gets 39% of their amplitude. Without competition, all
axes then turn to the strongest harmless condition. A soft maximum with the exponent 1 found no class, and one with 4 or 7 equalled the hard assignment.

A defect needs about 140 units in the middle band of one fit. Fits of 250,000 to 390,000 units gave `attributes` nothing after the first, so a later fit now waits for 2 million units,
three times the last fit's, or nine days. The old rule compared with all earlier fits together, so a pool of under 2 million units stopped getting fits.

A failed test left a region 41% of its priority, mostly for the hypothesis that a fifth of it is a defect. Retests then took 40% of the second batch, while two defects' leaves
had had no test. Priorities now weigh each hypothesis by its squared purity.
