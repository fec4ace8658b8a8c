# A margin in the daily allowance, with blanks (LEAK-41)

## Problem

On call, a site's allowance holds 176 picks a day beside the noise's margin. The plan gave 124 of them to the site's usual share and 44 to one class, which left 8.
A site with harmless clusters of its own has 1.5 to 3 times its share, so it ran out, and then drew nothing. [The controller](concentrated-picks.md#why-it-fails-with-blanks) cannot
see a site below 1.3 times its share, because its threshold includes the chance variation. **So no tuning could work: the plan had no margin for what the measurement misses.**
With fillers, the ordinary picks are that margin, since a site cuts them first. With blanks, those of earlier draws are already spent.

## Options

| Option | Result |
|---|---|
| A fixed cutoff for each draw, so that no state carries over | Rejected by calculation. It is 11 ± 2, and then fits only about 3.5 picks a site, of which one class takes 2.75. |
| Ordinary picks get slots only while the site is below a public pace | Rejected by argument. One more ordinary pick with Z + 1 lowers the noisy count of the directed picks, so they need their own noise, and the day's margin grows from 46 to 65. |
| Only as many picks as any one site has room for | Safe for any data, with no measurement. 129 labels a day, and AP 0.48 instead of 0.70 on `manifold` (one seed). |
| One allowance for all sites, kept by an opened sum of the noisy counts | Not built. A sum does not depend on the holder, so this would return most of the unused budget. It changes the proof of the daily budget, restores and the fault checker, and a draw's 19 slots would still bind. |
| 70% of the picks, and a gain of at most 1.3 | The fullest site used 114 to 163 of its 176. Three of four trials cut picks, and one had ρ = 11, nearly all of it in the excess. |
| **60% of the picks, and the gain of 2.2** | Below |

## Decision

All of these change only public plans, so the couplings of the slots hold as before. They were measured together, not one by one.

1. A draw has at most 60% of the planned picks. A site with 1.77 times its share then fits without any reaction.
2. Every normal label counts for the excess, and no ordinary frames enlarge a reduced draw.
3. The day's draws are equal. Omitted picks, and those of a missed round, are not drawn later.
4. A draw's public allowance withholds 55% of each later draw's part. A full site thus still draws, so the pools stay equal, and it keeps its likeliest defects.
   At first this also applied to optional sites. A review found that one with a capacity below about 50 then got no picks at all.
5. No group exceeds the picks that any one site has slots for, which is 11, and ordinary frames take the rest. Without that, a candidate that became pure gave its holder 15 to 25 picks in each of two draws.
   With it, the largest count was still 22, because the outliers and the ordinary picks hold that class too. That remains as LEAK-130.

## Hiding

Three days with 32 features. A trial counts only if it picks the defect. With 200 or 600 defect units, the smaller draws never found it within three days, and ρ = 0 showed nothing.
So these have 3,000 units for clusters, and 1,500 for outliers. "Cut" adds up the four copies of each suspect.

| Code | Setting and seeds | Trials that labeled over 50 defects | ρ in each | Cut picks |
|---|---|--:|---|---|
| Before | Clusters, 3000 and 3001 | 2 of 2 | 0.006, 1.6 | 63, 75 |
| Steps 1 to 4 | The same | 2 of 2 | 0 | 0 |
| Steps 1 to 4 | Clusters, 4000 to 4005 | 5 of 6 | 0 | 0 to 16 |
| Steps 1 to 4 | Outliers, 3000 to 3003 | 3 of 4 | 0 | 0 to 7 |
| All steps | Clusters, 4002, 4003 and 4005 to 4007 | 4 of 5 | 0 | 0 to 16 |
| All steps, seeds that guided nothing | Clusters, 5000 to 5007 | 4 of 8 | 0 | 0 to 19 |
| The same, with `on_call_test_share` = 0.7, 400 units and 4 days | Clusters, 5000 to 5005 | 6 of 6 | 0 | 0 to 5 |

In seed 4003 the barrier differed on the third day, with and without step 5. So it did in one trial of outliers before the change, with no cut. That is LEAK-35: the slack with blanks is only three turns.

The last row removes the reason for which the index is off on call. It stays off because its cost in round time was not measured, and its quality only in the one scenario below.

## Cost

`benchmarks.absences --profile on-call`, 15 working days, one value for each seed. The runs of `heating` and with absences lack step 5.

| Scenario | AP before | AP after | Budget used | Common rounds that pick and publish |
|---|---|---|---|---|
| `manifold` | 0.70, 0.71 | 0.70, 0.71 | 48% to 29% | 91% to 93% |
| `heating` | 0.82, 0.86 | 0.83, 0.81 | 32% to 19% | 93% |
| `clusters` | 0.59, 0.99, 0.98, 0.99 | 0.78, 0.78, 0.75, 0.58 | 54% to 32% | 94% |
| `manifold`, ordinary absences | 0.70 (the median of five) | 0.68 | 41% to 25% | 78% |

**`clusters` loses about one of its five classes,** which only chance finds, in proportion to the labels. With the index's tests on, it had 0.59, 0.59, 0.79 and 0.59,
so they are no remedy at 250,000 units, which is the smallest pool that gets an index.
The first days are slower too. On the synthetic scenario of 60,000 units, the mean AP of six seeds after one day fell from 0.25 to 0.13, with 305 labels instead of 498.
It was 0.20 with 80% of the picks, and 0.12 with 70% and the lower gain.

## Tests that changed

The lower bounds on a day's picks fell by the same 40%. The comparison with random picks on call runs for two days, because one day gave 0.085 where it asks for 0.104.
The simulator's unseeded test has 14 rounds instead of 9. With 9, one seed in 200 left a site a single defect label.
