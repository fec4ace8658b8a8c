# A review of the index's default, the search and the requests

It repeats `audit location` with seeds from 1000, and prints ρ by query and the round in which the defect got a confirmed component. Teams are rationed, unless it says otherwise.

## The index, with fillers

| Setting, defect units, days | Found in round | ρ | Of that, in the label sums |
|---|---|---|---|
| `rationed-clusters`, 200, 5 | 123, 123, 221, 123, 112 | 0, 0, −0.002, 0, 0 | 0 in all |
| `rationed-outliers`, 200, 5 | Never, in three seeds | 0.002, 0.013, 0 | 0 in all |
| `rationed-outliers`, 600, 12 | 544, 458, never, 360 | 0.32, 0.24, −0.13, −0.28 | 0.007, −0.043, 0.003, 0.009 |

- Moving the defect's cluster out by 1.3 made the audit stricter, since a defect that is never picked cannot show.
- `rationed-outliers` now has that weakness. Its batches shrink to 63 picks, and a defect at 0.6% of the pool takes 7 to 12 days or longer.
- The estimate's noise is in the sums over the pool, where each world has drawn other defect units. Four trials cannot show a ρ below 0.02 there.

## Missed defects move the excess (LEAK-175)

The audit's simulated experts never err. Here they called a tenth of the defect's frames normal, by a hash of the frame id.

| Setting, seed | ρ of the label sums without errors | With them | Of that, in the two values of the excess |
|---|--:|--:|--:|
| `rationed-outliers`, 600 units, 1001 | −0.04 | 1.06 | 1.07 |
| The same, 1003 | 0.01 | 1.19 | 1.16 |
| `rationed-clusters`, 200 units, 1000 | 0 | 0.31 | 0.31 |

So [the guess](concentrated-picks.md) that they move the sum by a small part of its noise was wrong: a reduced batch has a noise of 2.6 labels, and one to four were missed.
The estimate ignores that the harmless count varies too, by about 5, so a real observer gains less. The cuts that the excess prevents had ρ = 2.1 and more, so it stays.

| Repair | Why it was not made |
|---|---|
| Count no label near a confirmed component | All of ρ came before the defect was confirmed. |
| Seven times the noise | The first excess, 24 to 47, would be 1.3 to 2.6 deviations. |

Thresholds and gains follow from the federation file, and are equal at equal volumes. In `rationed-pools`, the small site's gain is 1 and the others' 0.6, so a large total rules those out as the site of the harmless frames.

## Unequal pools (LEAK-36)

The figure of 0.007 ± 0.005 had pools of 2,000 and 20,000 units, and had replaced 0.17 ± 0.11, which had ten times as many. It does not contradict [the search's figures](known-examples.md#attribution),
because with 8 features the fillers avoid the defect.

| 2,000 and 20,000 units | ρ | In the label sums |
|---|---|---|
| 8 features, 200 outliers | 0, 0 | 0, 0 |
| 48 features, 400 outliers | 0.64, 4.6 | 0.003, 0.68 |
| 32 features, 400 units of a cluster, never found | 0.21 | 0.004 |
| The same, found from ten examples | 2.9, 2.6 | 0.23, 0.06 |

With 20,000 and 200,000 units and 8 features, three trials now had 0, of which two found the defect. In the table, most of ρ is in the calibrations. The likely cause is that a draw's fillers take 4% of the small pool, and 0.5% of the large one.
One search picked about 72 defects, where the class limit is 25. Both sites cut them alike, and the two worlds kept 98 picks each.

## On call (LEAK-41)

With thresholds that follow the directed picks, six of the seeds 2000 to 2007 of `on-call-clusters` never found the defect. The other two had ρ = 12 and 2.3, against 128 and 1.0 without
that change. In both, the site with the clusters reaches its allowance on the first day if it also holds the defect. So count only the trials that find the defect.

## Changed tests

| Change | Check |
|---|---|
| The removal audit's `cancellations` case has another seed. | Seed 0 has no violation, but none of its removed units has a label any more. |
| LEAK-35's case declares 10 s for a frame instead of 20 s. | With 20 s, seeds 6 to 8 show no difference, so the expected failure needed a harder case. |

`audit removal` with seeds 1000 and 1001 had no violation in 24 replays of `sittings` and `on-call`.

## Requests

Five sites, one of them optional and often late, ran 70 rounds with both paddings and two seeds. The quota changed among 0, 5, 30 and 60 every seventh round, all sites
requested drawn and new units in every round, and one was restored three times. No frame was shown twice, no day exceeded the budget, and every site's audit passed.
