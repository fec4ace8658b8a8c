# The attribution leaks that release 0.4.0 leaves open

The audits were repeated on the release's learner with seeds from 9000. [Audits](../docs/audits.md#moving-a-defect) has the means. These are the single trials, and the repairs that were considered.
Earlier rows of that page had passed partly because their trials never found the defect, or had only 8 features.

## Small pools (LEAK-36)

| Small pool, setting | ρ of each trial | Of that, in the label sums |
|---|---|---|
| 2,000, `rationed-pools`, 5 days | 4.6, 0.98, 9.7, 1.8 | 0.45, 0.13, 7.2, 0 |
| 20,000, the same, 30 days | 0, 0.024, 0.001, 0.63 | 0, 0.024, 0.001, 0.28 |
| 20,000, `rationed-pools-undiscovered`, 30 days | 0.13, 0.29, 0.24 | 0 |
| 2,000, `on-call-pools` | 0 in four of 3 days, and in two of 30 days | 0 |

A draw takes 100 to 200 units from a pool of any size, and one to eight more of an unknown defect's units from a pool of 2,000 than from a large one. A difference of a few units already gives ρ = 0.15
in the calibrations. Blanks take none, and their row is 0. The third row is nearly all in the histograms. Its likely cause, not isolated, is that 200 more units change which bands the small site's fillers come from.
The estimate ignores that about 4,000 random fillers vary those counts far more.

The 7.2 has another cause, which is LEAK-130. A class had 70 picks in one batch, and the large site, whose other picks filled its slots, kept five fewer of them.

| Option | Result |
|---|---|
| Fillers prefer the least novel units (experiments/learning/least_novel_fillers.patch) | Seed 1000 had 0.014 instead of 0.19 after five batches, but ended at −2.3 instead of 0.64, once the small pool had run out of such units. Seed 1001 had 0.30. It cannot help a defect that is no outlier. |
| Fillers stay in the pool's sums, and a later pick promotes their label | It would remove the cause, but needs a new coupling and a second charge. Not built. |
| Large sites discard units at the smallest site's rate | It removes the cause by construction. But one site of 2,000 units would then empty all pools in about 12 draws, and discards, which never expire, would grow tenfold. Not built. |
| Blanks instead of fillers at a small site | It breaks the condition on timing for rationed experts. |

## Cut picks (LEAK-130)

| Setting | ρ of each trial in the label sums | Cut picks, in all eight copies of the suspects |
|---|---|---|
| `rationed-outliers`, 12 days | 0.34, 0.14, 0.80, 0.08 | 88 to 178 |
| `rationed-clusters`, 5 days | 0.21, 0.01, 0, 0 | 29, 51, 0, 1 |
| `rationed-outliers`, 2 days, 1,200 defects beside 6,000 frames a site | 3.9 with seed 1, and below 0.01 with four others | 0 to 47 |

**The earlier description, that only a jump of the concentration overflows, was wrong.** The traces show two more cases.

- The first batch is filled with ordinary frames, on the guess that they change no sum. They prefer novel frames, so the site with outliers had 85 to 110 picks for 83 slots. An unknown defect among
  the cut ones is a lost label: 6 were kept there, and 11 at the other site.
- In later batches, the controller settles where that site has 60 to 85 harmless picks. A class of 25 then displaces about ten of them, which the excess counts. That was 0.75 of the 0.80.

So fillers lack the margin that [blanks now have](allowance-with-blanks.md). The same remedy, about 40% fewer picks and no ordinary frames before a measurement, is the next thing to try.
It was found after the learner was frozen for the release's measurements, and its cost in quality is unknown.

## Missed defects (LEAK-175)

With `--miss-rate 0.1`, the label sums of `rationed-outliers` had 0.62, 0.14, 1.07 and 1.47. The excess alone had 0.26, 0, 1.06 and 1.41.

Any sum that tells a concentrated total from an even one is a nonlinear function of a site's count, so it moves when missed defects move. If they are the share m of that site's normal labels, and all measurements
together have the relative error e, ρ is about m²/2e². With m = 5%, the goal needs e = 25%, over the defect's whole life.

| Option, by argument | Verdict |
|---|---|
| A concave or saturating excess | It lowers the signal and the leak alike. |
| Measure only once | The concentration changes with every model. |
| No measurement: only as many picks as any one site has slots for | It closes this and most of LEAK-130, but leaves 63 of 458 picks. On call, it lowered AP from 0.70 to 0.48. |

## Forgotten frames

`sittings-absences` had 0.16, 0, 0 and 0.14, where one earlier trial had 0.004. The worlds' draws are equal. The same slot is left open in both, but it holds another unit, whose label then enters a later version.
Without forgotten frames, the first seed gave 0. An observer must know in which batch which site left a frame open, which no message shows. It is listed under LEAK-12.
