# Recall and false alarms without a test file

## Problem

Average precision on a site's picked labels says nothing about its pool. With two defect labels it ranked the untrained version
first, and after a new camera it showed 1.00 while a class was missed (journal/site-quality.md). The plan was to record each draw's
probabilities, and to weight labels by their inverses.

The design was chosen on ten recorded runs of nine scenarios: five sites each, after 2, 5 and 12 days. The figures below are from those
runs. `benchmarks.lifecycle.estimates` then ran other seeds and staffings, and five more scenarios; docs/alarms.md has its results.

## Inverse probabilities alone cannot work

| In one site of `heating`, with 3,145 labels of 375,000 packs | |
|---|--:|
| Share of the pool with a chance in the last draw | 65% (12% at another site) |
| Horvitz-Thompson size of a score band, over its true size | 0.2 to 0.6 |
| Effective sample size of the 116 labels around the threshold | 2 |
| Defect labels in the lower half of the scores, and true defects there | 2.1% and 0.006% |

Picks are nearly a top-k, so their probabilities span orders of magnitude, and most alarms have none. And wrong labels outnumber the
defects that they would have to count. So the pool's own scores give the size of each stratum, and probabilities only weight the labels within one.

## Strata and weights

A stratum is a likeliest class, one side of the threshold, and adjacent bands of scores with enough labels. The table gives how often the
true false alarms exceeded the upper bound, where 5% is nominal.

| Weights within a stratum | Labels in a stratum | Exceeded | Median upper bound, for a truth of 2.5 |
|---|--:|--:|--:|
| Equal | 8 | 18% | 4.0 |
| Truncated at the median | 8 | 13% | 4.3 |
| Truncated at the upper quartile | 8 | 7% | 4.7 |
| Not truncated | 8 | 0% | 6.1 |
| Upper quartile | 4 | 3% | 4.7 |

The first four rows are from four runs, and the last from nine. Two wrong guesses showed only in the deterministic test, where outliers are five times as likely to be drawn:

- The upper quartile covered in 7% of its seeds, because outliers were over three quarters of some strata's labels.
- Without any truncation it covered in only 48%. Draws are without replacement, so a probability is a hazard, and a pack that is almost
  certain to be drawn represents only itself. With weights 1 / (1 − exp(−λp)), and λ from the stratum's size, the quartile gave 52%, a cap at twice the mean 88%, and **the ninth decile 95%**.
  The test's draws became hazards in the same step.

Decisions keep the quartile: with the decile, the default threshold fell from 0.934 to 0.925 of the best F1, and the warning of a drop found 146 instead of 166 of 228 large losses.

Each bound adds the one label that moves it most. Half a label was exceeded in 15% instead of 10% (8 labels a stratum). One for every stratum, in quadrature,
widened the interval by 13% without need. On a live cluster, the plain estimate was 0.7 false alarms for a truth of 11, and it was 26% too low on average,
because a stratum with few labels rarely shows one. Midway between the bounds' resamples it is 14% too low.

Packs that are newer than every label are left out. Otherwise a new camera's alarms would get the precision of the old camera's.

## Wrong labels

A defect label on a low score is an error, or a defect that the model has not learned. Both are independent of the score, so no statistic separates them.
The lower bound of recall takes all for defects, and the upper bound takes them for errors. A fitted error floor would give a narrow interval, and
would report a half-learned class as learned, so it was rejected by argument. So was a declared error rate: the sampling noise of 2,000 labels is
as large as the floor. The price is that recall seldom has an estimate. Only more labels, or corrected ones, narrow it:
at the largest site after 12 days, the median bounds for any defect were 0.20 to 0.95 with 2% errors (12 runs), and 0.46 to 0.92 without (3 runs).

A class's recall counts only alarms that name it. With any alarm, the strata of all other classes widened its interval, and it could never
say that an unlearned class has none.

## The score before the draw

It is recorded and listed, but no figure uses it. Versions differ in calibration, so such scores describe past versions, and cannot show that the latest
one is spoiled. The risk of the current scores is that a version has seen the labels. On packs that were never uploaded, the false alarms
exceeded the upper bound in 9% of the checks, against 1% on the pool and a nominal 5%. That includes the sampling noise of their truth.

## The warning of a drop

The earlier version with the best AP on the labels is the reference. Both get as many alarms, and strata are the pairs of their verdicts, so the test is paired.

| The later version | Pairs that lose over 25% | Warned | Pairs that lose under 5% | Warned |
|---|--:|--:|--:|--:|
| Another version of the run | 54 | 38 | 160 | 1 |
| Two classes swapped | 90 | 64 | 27 | 0 |
| One class lost | 84 | 64 | 33 | 0 |

The one warning was right for a single class. The former warning on AP found 57 of 72 drops in other runs, before it got a test of significance.

## Where the records are

A key for each draw would need its own merge in a restore, and its own rewrite in an erasure. The probability is instead a field of the drawn `Frame`.

The model of a site's labels alone memorizes them, so three folds each score the packs of another. With 6,000 labels and 600,000 frames of 384 features, an estimate
takes 3 CPU seconds without it and 34 with it, so it is fitted only on request.

## Coverage of the final intervals

`python -m benchmarks.lifecycle.estimates` checks the intervals with simulated experts. These are 18 runs of 14 scenarios, with all three staffing profiles and
up to 10% wrong labels, at every third site after 2, 5 and 12 days:

| Figure | Covers the pool's truth | Covers that of packs never uploaded | Has an estimate | Median bounds (truth) |
|---|--:|--:|--:|--:|
| False alarms | 99% | 91% | 65% | 0.2 to 5.5 (2.7) |
| A class's found defects | 100% | 91% | 34% | 0.3 to 3.2 (1.8) |
| A class's recall | 99% | 98% | 16% | 0.02 to 1 (0.63) |

No unlearned class got an estimate or a lower bound above 0.06.

These runs precede the default index.
