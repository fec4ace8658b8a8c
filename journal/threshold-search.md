# The threshold search

This describes release 0.1.0, whose source has the scripts that it names.
[Learning from batches](batch-learner.md) has what replaced parts of it.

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
4. **A particle filter**, since replaced. 512 hypotheses give the units in each cell and a shape inside it:
   decay, end or cluster. Edges are posterior quantiles, noise is a twelfth of the units covered, and
   the search stops on the posterior error. Its first version beat all of the above, untuned.
5. **A fixed sample of tail curves** (adopted). See [Three histograms](#three-histograms). The
   sections before that one describe design 4, with 10% of the cap for narrow histograms.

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

## Three histograms

Each histogram after the first costs about 35 ms, and a round missed its 1 s target by 150 ms. Three
suffice in principle: noise of 230 finds the top 1,000 units, noise of 30 the top 130, and noise of
10 the top 42. The particle filter needed five on smooth scores, and nine on a large plateau.

Design 5 finds the highest window of bins that clearly holds enough units. It fits 2,048 precomputed
curves to the bins above the window's start. A curve's total enters linearly, so a fit is two
matrix-vector products, and no hypothesis is carried from one step to the next. One rule places all
edges: they are dense wherever some likely curve falls steeply. Noise grows with the square root of
the units covered, so each narrow histogram has about the same total charge.

The scorer is public, and so is the score at which its plateau ends. In the logarithm of the distance
to that bound, a plateau's abrupt end is an exponential tail. The first histogram has 20 such bins.

The next table replays keys recorded from six in-process scenarios, plus analytic pools of 1M to 360M
units: about 500 searches for design 4, and 1,000 for each other row, with a 10% share. Each
"without" row removes one part of design 5. The error is the root mean square distance from 42.

| Search | Mean histograms | At most 3 | No picks | Error | Spend |
|---|---|---|---|---|---|
| Design 4 | 6.63 | 0% | 1.2% | 13.3 | 0.41 |
| Design 5 | 3.28 | 74% | 0.0% | 13.0 | 0.36 |
| Without the score bound | 3.78 | 49% | 0.2% | 14.1 | 0.37 |
| Without the looser stop (error 16 instead of 19) | 3.51 | 57% | 0.1% | 12.1 | 0.38 |
| Without the larger first histogram (60% of the broad allowance instead of 85%) | 3.33 | 71% | 0.0% | 13.2 | 0.36 |
| Without a lower threshold when it may be empty | 3.26 | 79% | 0.0% | 13.8 | 0.34 |
| Without tempering | 3.28 | 75% | 0.0% | 13.6 | 0.36 |

On plateaus of 1M to 360M units alone, design 4 takes 8.7 histograms. Design 5 takes 5.9 without the
bound and 3.1 with it.

The round benchmark needed more than 74%. Accepting 1.4 times the error at the third histogram, except
for the day's last picks, raised its workload from 72% to 83% at 2.8M units. The narrow share fell to
7% between those two runs. Alone, on replayed keys, a factor of 1.5 gave 87% instead of 74%, and an
error of 14.5 instead of 13.1.

| In-process engine, six scenarios | Median histograms | Mean | Planner CPU a round |
|---|---|---|---|
| Design 4, 18 days | 5 to 8 | 5.5 to 7.8 | 19 to 30 ms |
| Design 5, the same runs | 3 | 3.2 to 3.6 | 10 to 11 ms |
| Final, with a 7% share and the later scorers, 30 days | 3 | 3.2 to 3.3 | 6.5 to 7.9 ms |

The CPU times are from a loaded machine, and the load differed between rows. What remains is spread
over many small NumPy calls.

### Failures and wrong guesses

- **Too few fitting curves.** On hard scores 4 to 5% of searches were empty. Traces showed that one to
  nine curves fitted, agreed with each other, and ended the search. Tempering the likelihood and a
  higher base window together made it 1.5%. Tempering to 8 curves instead of 3 cost 0.2 histograms on
  real scores. A floor on the reported error changed nothing.
- **Skipping every noisier histogram** to save CPU also skipped later broad ones, and a plateau
  without a bound then never converged. Only earlier histograms are skipped.
- **More bins for the same charge** are worse: 3.74 histograms with 1.5 times the bins, against 3.48.
  A tail count adds the noise of every bin above it. Two thirds of the bins gave 3.58.
- 4,096 curves gained nothing over 2,048. 1,024 cost 0.1 histograms. A final edge above the expected
  end gained nothing.
- 30% less noise in the second histogram saved 0.3 histograms, for 47% more spend.
- Not built: a warm start from earlier rounds, and a search that ends after one histogram by
  extrapolating a plateau of more than about 100,000 units.

### Scores without a bound

`compare_searches` gives no search a bound, and half of its pools have under 5,000 units. With a 7%
share, each cell is design 4, then design 5.

| Scores | No picks | 25 to 60 picks | Histograms | Spend | CPU, ms |
|---|---|---|---|---|---|
| Normal | 0%, 0% | 79%, 74% | 6.4, 3.2 | 0.45, 0.40 | 21, 5 |
| Heavy tail | 0%, 0% | 82%, 70% | 6.1, 3.2 | 0.48, 0.49 | 19, 4 |
| 25 outliers | 0.5%, 0% | 88%, 62% | 6.0, 3.4 | 0.44, 0.41 | 18, 3 |
| 300 outliers | 0.5%, 0% | 72%, 72% | 7.4, 4.7 | 0.87, 0.67 | 21, 5 |
| Margin | 1%, 5.5% | 68%, 65% | 6.9, 3.7 | 0.59, 0.43 | 24, 5 |
| Uniform | 6.5%, 2.5% | 71%, 71% | 7.9, 4.4 | 0.56, 0.42 | 29, 7 |
| Very narrow | 0%, 0% | 82%, 79% | 8.0, 6.3 | 0.61, 0.66 | 25, 7 |
| Integers | 0.5%, 0% | 66%, 53% | 6.8, 5.2 | 0.56, 0.84 | 23, 7 |
| All 0 | 0.5%, 2% | 81%, 75% | 7.5, 4.9 | 0.71, 0.49 | 26, 6 |
| All 0.7 | 4%, 1% | 77%, 76% | 11.2, 10.4 | 0.88, 1.19 | 42, 20 |
| Saturating at 1 | 19%, 16.5% | 46%, 54% | 10.6, 7.4 | 0.65, 0.90 | 34, 8 |

Design 5 is less accurate here, and worse on an abrupt end that the scorer does not declare.

### A smaller share of the cap

Three days each of the `letter` and `rare` scenarios:

| Narrow, broad | Assigned a day | Histograms | Exhausted units |
|---|---|---|---|
| 10%, 2% | 1,950 to 1,971 | 3.2, 3.4 | 8, 12 |
| **7%, 2%** | 1,947 to 1,976 | 3.3, 3.4 | 49, 26 |
| 5%, 2% | 1,931 to 1,959 | 3.4, 3.4 | 125, 49 |
| 10%, 1% | 1,931 to 1,971 | 3.5, 3.5 | 34, 28 |

Three points went to training. In the worst case of `exhaustion`, a search for 42 now picks 86 ± 46,
against 53 ± 27 for design 4 at 10%. Recall stays 1.00, and with pacing the lowest of 30 such days
assigned 1,909.

`experiments/selection_control/` is in commit 3739adc, with the design that it measured.
