# The index as the default

## Problem

[The index](discovery-in-learner.md) was off because its tests could fill one site's slots, and because no hold covered its work.

## Decision

- Tests follow [the measured concentration](concentrated-picks.md), take up to 70% of a batch, and rank before all other picks. `limited_test_share` is gone:
  it gave about 12 picks, and the reduced tests start at about 40.
- **A fit's hold follows from public values:** 80 ns for each feature of the sample at a site with twice the largest declared share, and at any site for 2^26 features.
  Such a step runs only in a round that neither trains nor picks. If every round draws, the sample has the size whose hold ends before the tick.
- A site finds the regions of a round's candidates once for the calibration, the picks and the fillers, instead of three times.
- **With experts on call it stays off** (`on_call_test_share`), because `on-call-clusters` fails: ρ = 0.44, 0.89, 0 and 0 in four seeds, after one earlier seed had passed.
  The first three without tests gave 0.44, 401 and 0, so the tests are not the cause, but they would expose more defects to it. Much of ρ is in the calibration, so the worlds
  keep different units in the pool. The suspect is the day's allowance: it is reached only once, the controller reacts after four rounds, and a site that has reached it
  draws nothing. A later trace [confirmed it](concentrated-picks.md#why-it-fails-with-blanks). The times below were measured with the index on.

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

## Where the time goes

`fedlabel benchmark round --frames 24000000 --sites 3 --size-exponent 3 --rounds 26`, with all 26 nodes on 4 cores of a busy machine. The largest site had 20.7M frames of
64 features in about 1.3M units, which is half of the full size: the disk allowed no more. Its teams are on call around the clock, so a step read 1M units. All nodes together used 10 GB.
The second scan confirmed the picks of the last six rounds.

| Round | Rounds | CPU seconds before the tick: site servers, workers | The index's step: work, hold | Draw: work, hold | From the tick to the picks |
|---|--:|---|---|---|--:|
| A step of the cells | 11 | 17 to 37, 5 to 31 | 0.05 to 0.16 s, 7.5 to 8.1 s | 0.1 s, 0.4 s | 1.3 to 1.45 s |
| A step of the leaves | 11 | 31 to 44, 8 to 38 | 0.1 to 0.27 s, 7.8 to 8.2 s | 0.1 s, 0.4 s | 1.3 to 1.46 s |
| The survey, with the regions of all frames | 1 | 20, 178 | 0.08 s, 2.7 s | 0.26 s, 0.7 s | 1.6 s |
| A draw with tests | 3 | 10 to 18, 13 to 25 | 0.1 s, 2.2 s | 0.24 s, 0.7 s | 1.6 s |

The CPU times include the round's ordinary scans and uploads, both servers of each site, and both replicas. All of the index's work was prefetched, and its holds ended before the tick.
Tests lengthen the draw's hold by 0.3 s, which is the only delay.

On one core, a step of the cells takes 3.1 µs for a unit, one of the leaves 3.8 µs, and a frame's region 2.6 µs. The products alone are 33,000 to 55,000 multiply-adds, or about 1 µs.
So 59 of the hold's 80 ns for a feature are arithmetic. A step with a voided prefetch, which also fetches its sample, was not timed, and the timing audit was not repeated.

## Quality

AP in percent after 14 working days, with rationed simulated experts, one seed each. The unseen scenarios were not run.

| Scenario | Without the index | With it | By class | Target |
|---|---|--:|---|--:|
| `clusters_22m` | 0 | 67 | 96, 21, 90, 99, 94, 0 | 80 |
| `faint` | 2 | 43 | 96, 88, 0, 0, 74, 0 | 60 |
| `attributes` | 15 | 29 | 94, 82, 0, 0, 0, 0 | 60 |
| `heating`, with tests at 40% | 75 to 78 | 75 | 85, 95, 69, 67, 76, 57 | No loss |
| `manifold` | 38 to 43 | 35 | 68, 34, 51, 53, 0, 3 | No loss |

`manifold`'s sites differ, so its picks were reduced, and its first tests took 70% of the rest and found nothing. Tests therefore now start at 42% of a batch, and grow with each named region.
The table precedes that change, after which `manifold` had 39, but still only 12 after seven working days, and `faint` with absences 58. No late defect of `faint` or `attributes` was detected: it has about 120 units in the middle band of the fit that first holds it.
