# The threshold search

## Problem

A round must find a key above which about 42 of up to 360M units lie, from noisy histograms. A
histogram that charges every unit has noise of 270 units a bin, because a unit must afford 1,440
rounds. A finer one may cover only the top units.

The first insight was that noise cannot change the order: the picks are always the top of some size.
So the search is judged by how often it picks nothing or far too many, by its number of histograms,
and by its spend, in narrow budgets for each pick.

## Designs

1. **Interpolating one estimate of the tail counts.** Each histogram replaced the top of a
   log-linear curve. It worked on Gaussian scores. On the product, 7 to 12 of 48 rounds picked
   nothing. Real scores end abruptly (a margin at 0, a plateau with uniform jitter), and
   interpolating toward an edge whose count is only noise passes the highest score. The code is in
   `experiments/selection_control/`.
2. **Tuning its 17 constants by random search.** With absolute error as the objective, the optimizer
   learned to pick nothing: an error of 42 at no spend. With logarithmic error it took 6.7
   histograms and still had empty rounds.
3. **Isotonic regression over all histograms, then confidence bounds on each knot.** Each fix moved
   the failure: stale noisy knots caused loops, and tied scores failed in up to 46% and 55% of runs.
   One curve cannot say how uncertain the end of the distribution is. This code was not kept.
4. **A particle filter** (adopted). 512 hypotheses give the units in each cell and a shape inside it:
   decay, end or cluster. Edges are posterior quantiles, noise is a twelfth of the units covered, and
   the search stops on the posterior error. Its first version beat all of the above, untuned.

A warm start was planned and never built. The strategy changes its scorer in every round, and a
stateless search cannot be misled by a new model.

`python -m experiments.selection_control.compare_searches` runs 200 searches for each row, on 900 to
2M units, with a target of 42. Each cell is design 1, then design 4.

| Scores | No picks | 25 to 60 picks | Histograms | Spend |
|---|---|---|---|---|
| Normal | 4%, 0% | 70%, 86% | 4.3, 5.9 | 0.29, 0.35 |
| Heavy tail | 0%, 0% | 71%, 90% | 4.2, 5.8 | 0.31, 0.38 |
| 25 outliers | 0.5%, 0% | 80%, 92% | 4.0, 5.8 | 0.29, 0.37 |
| 300 outliers | 37%, 0.5% | 19%, 82% | 4.4, 7.3 | 0.46, 0.74 |
| Margin | 21.5%, 0.5% | 47%, 80% | 4.4, 6.9 | 0.31, 0.40 |
| Uniform | 24.5%, 2% | 42%, 80% | 5.2, 8.0 | 0.38, 0.45 |
| Very narrow | 24%, 0% | 56%, 90% | 6.1, 8.0 | 0.39, 0.47 |
| Integers | 2.5%, 0% | 60%, 71% | 4.7, 6.8 | 0.42, 0.46 |
| All 0 | 34.5%, 0.5% | 36%, 92% | 6.9, 7.6 | 0.37, 0.55 |
| All 0.7 | 38%, 1.5% | 34%, 86% | 8.5, 11.6 | 0.39, 0.67 |
| Saturating at 1 | 48.5%, 6.5% | 18%, 48% | 6.8, 11.0 | 0.40, 0.55 |

The aim was 3 or 4 histograms. Reliable picks cost about two more, and about 25 ms of CPU a round.

## What each later change gained

Measured on about 130 smooth and 50 to 100 hard searches, so differences under 3 points are noise.

| Change | Effect |
|---|---|
| Never go above the highest edge at which one histogram alone shows units | Empty rounds on smooth scores: about 2% to 1% |
| A cliff shape in the prior, bisection after two empty histograms, and no logarithmic bins near 0 (together) | Empty rounds on hard scores: 12.5% to 4% |
| Keep the lower cells after a subdivision, and subdivide only after a strong bin (together) | Hard scores within 25 to 60: 67% to 83% |
| Merge the bins of a weak subdivision instead of looking for windows | Empty rounds on plateaus: 5% to 1% |
| Prune cells by mass instead of by position | Plateaus within 25 to 60: 82% to 88% |
| A flat-density shape, a wider kernel, 18 units to one of noise, 24-bin subdivisions | None, or more spend |

Traces of the true count at each edge found these causes. Parameter sweeps found none.

## Small pools with the real scorers

On 300 units, of 48 rounds, 16 picked fewer than 5 units and 12 more than 120. Capping the cautious
threshold at 1.5 times the target made that 17 and 0. Empty novelty bands score under −74, so a prior
that reaches below coordinate −5 then made it 2 and 1. On 1,500 units, of 80 rounds, it went from 2
and 3 to 3 and 1. The tables above predate these two changes.

## Exhaustion

At first a unit without narrow budget sat out the whole round. On the product, recall fell from 0.98
to 0.69 in three days with only 21 to 64 such units, because they stay at the top for ever. Now an
exhausted unit skips the narrow histograms and can still be picked, which it pays from another
share. `experiments.selection_control.exhaustion` has the worst case: fixed scores and 1,000 arrivals
a round, in the last 300 of 1,440 rounds.

| Exhausted units are | Recall | Picks | Exhausted at the end |
|---|---|---|---|
| Dropped | 0.47 | 43 ± 12 | 9,041 |
| Picked uncounted | 1.00 | 53 ± 27 | 11 |

Pacing corrects the surplus from the padded counts. A static pool of 300,000 had no exhausted unit
after 5,000 rounds even with the first rule.
