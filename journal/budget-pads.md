# Enforcing the daily budget privately

## Problem

The day's assignments must never exceed 2,000, and at least 95% should be used. Symmetric noise can
undercount, so the count needs a non-negative pad, and the last pad is wasted budget. All of a day's
counts must fit in 4% of the cap, ρ = 0.042.

## Options

`python -m experiments.selection_control.compare_pads 100` gives the smallest mean pad at nine sites.
The figures up to [Every day above 95%](#every-day-above-95) are those of the first version.

| Times that a pick is counted | Negative binomial | Shifted Gaussian |
|---|---|---|
| 1 | 34 | 64 |
| 4 | 38 | 134 |
| 48 | 151 | 497 |

| Design | Assigned of 2,000 | Basis |
|---|---|---|
| A pad on each round's new picks | At most 370 | Computed: 48 pads of 34 |
| The same, with three recounts of the day | At most 1,962, and less in practice, because each round between recounts adds a pad of 38 to the bound | Computed; not built |
| The day's total in every round, with a constant pad | At most 1,849 | Computed |
| The same with shifted Gaussians | At most 1,503 | Computed. Each site must shift its own share |
| **The day's total, with a pad as large as the slack allows** | 1,927 | Mean of 30 simulated days |
| A secure comparison of a noisy total with the budget | Could win at most the remaining 4% | Not built |

A secure comparison opens one bit, but that bit still needs one-sided noise. It would add a second
cryptographic protocol, with several messages that must each survive a crash.

## Accounting

The plan was approximate zCDP, a bound over all Rényi orders. For a negative binomial the worst
order is far above the one that the conversion to (ε, δ) uses, and a rough calculation put the
charge about five times higher. So the cap is enforced at one order. Each pad also pays for its share
of δ in the same currency, which removed a limit on the number of reservations in a day.

The first version priced δ against the 4% share alone. A separate review against the code found that
refused picks pay from the 10% narrow search share, and spent 2.8 times the pads' δ with repeated
aborts. δ is now priced against both shares. That lowered the day's mean from 1,937 to 1,927, and 2
of the 30 days fell below 95%.

A site's share is a sum of geometric variables, drawn by rejecting the negative values of OpenDP's
exact discrete Laplace sampler. An honest shape of about 20 keeps the probability of a zero pad
within δ at a mean of about 35.

## Pacing

- Wrong guess: that the last pad dominates the day's charge. The rounds before it together cost
  about twice as much.
- Letting each pad take a fifth of what was left, with a 3% share, assigned 1,872. Sizing the last
  pad from the sum of the whole series, with 4% and the better search, assigned 1,937.
- A fixed smallest target of 25 caused 7 refusals a day at ε = 4, where the search cannot resolve 25
  units, and assigned 1,732. Scaling it and the assumed error with the search's noise gave 0.4
  refusals and 1,878.
- The waste is about 70 whatever the budget, so small budgets suffer. `docs/privacy.md` has the table.

## Every day above 95%

The mean day lost 64 labels: 37 to the last pad and 27 to the margin beside it. The low days had
another cause. The last picks came in the day's last round, so a refusal or an empty search there was
final. Meanwhile 16% of the day's charge was never spent.

Now the regular rounds end four rounds early. The remaining rounds assign what is left, with a more
precise search, until the day's charge is spent. The last count takes all that remains of it.

Variants were compared on a model that replaces the search by a Gaussian error, with 2% empty rounds
and 2% overshoots. Each row changes one thing in the first, over 400 days at nine sites.

| Variant | Mean | 2nd percentile | Lowest |
|---|---|---|---|
| Two correction rounds | 1,946 | 1,920 | 1,903 |
| No correction round | 1,936 | 1,897 | 1,870 |
| No precise search for the last picks | 1,945 | 1,914 | 1,893 |
| No outlier handling in the Kalman filter | 1,946 | 1,916 | 1,884 |
| The last count does not take the remaining charge | 1,946 | 1,917 | 1,903 |
| A smaller final pad, and so one count fewer | 1,944 | 1,909 | 1,886 |
| A margin of 2.5 standard deviations instead of 3.5 | 1,950 | 1,922 | 1,913 |
| A margin of 2 | 1,950 | 1,928 | 1,558 |

- A small margin saves charge, but consecutive refusals can then end a day early. The margin is now
  2.5 where pads are expensive, and grows to 6 where they are nearly free or after refusals.
- With the real search and three correction rounds, 1 of 500 days assigned 1,889. The estimate was 20
  too low, each refusal was dismissed as an overshoot of the search, and the same target was refused
  three times. Aiming lower after every refusal made the lowest days worse (1,880 against 1,898 of
  1,500 model days). So the target falls only from the second refusal, and there is a fourth round.
- A minimum shape of 12 instead of 20 makes middle pads up to 20% cheaper, but also wider. It changed
  nothing at nine sites, and lost about 12 labels a day at four.
- Manual rounds had reached 95% only because the old search overshot by 8%. They now make up a deficit.

| Days at nine sites | Before | After |
|---|---|---|
| Real search on arrays | 100 days: mean 1,936, lowest 1,891 | 600 new days: mean 1,950, lowest 1,907 |
| In-process engine, six scenarios | 18 days: mean 1,931, lowest 1,892 | 30 days: mean 1,951, lowest 1,929 |
| Fixed scores that exhaust the top units, 30 days | 4 under 1,900 | Lowest 1,909 |

"After" also has 7% instead of 10% of the cap for the search, and its arrays rotate among three score
distributions instead of one. Refusals rose from 0.1 to 1.1 a day.

**Four sites still miss.** Only two of them count as honest, so the pad is doubled. 5 of 100 days are
under 1,900, against 13 of 30 before. With 6% of the cap instead of 4% it is 2 of 200, which did not
justify taking two points from training. Three and five sites had no such day in 100.

## Small budgets

With a fixed shape of 20, the smallest affordable pad was 34, because a smaller one is 0 too often
for δ. More variables of a smaller mean approach a Poisson pad, which is 0 with probability e^−mean.

| Honest mean | Charge at shape 21, in days' charges | Best shape tried | Its charge |
|---|---|---|---|
| 18 | 40 | 140 | 0.81 |
| 22 | 5.1 | 49 | 0.51 |
| 26 | 0.79 | 28 | 0.33 |
| 32 | 0.20 | 21 | 0.20 |

So nine sites cannot pad with less than about 23, and a budget of 100 cannot assign more than 77 on
average. A level now sets the mean, and the shape follows from it. Levels that set the mean of one
variable failed: rounding the shape made the charge rise and fall with the level. That still happens
at ε = 16 and above, where a review found that a larger pad could exceed the remaining charge. The
planner now compares the two charges.

| Daily budget | Before, mean and range of 30 days | After, 100 days |
|---|---|---|
| 500 | 437, 409 to 462 | 449, 421 to 476 |
| 200 | 142, 122 to 169 | 153, 123 to 174 |
| 100 | 46, 0 to 76 | 55, 36 to 74 |
| 80 | | 36, 10 to 58 |

- Three counts with larger pads beat two with smaller ones at a budget of 100: about the same mean,
  but a 2nd percentile of 41 instead of 25.
- The most precise search in every round assigned 61 a day on the engine, until it had exhausted 802
  units of a static pool and day 29 assigned nothing. Budgets under about 180 now use a cheaper search:
  214 exhausted units, and 45 to 71 assigned on each of 29 days.
- Counts of an empty pool would spend a small budget's charge before the day's first upload. They now
  stop once a fifth of it is spent.
- The smallest accepted budget is the pad plus three standard deviations of the pad and the search: 77
  at nine sites, 86 at three, 105 at four, and 143 at nine with ε = 4. It assigns about 45%, and nothing
  on 0 to 4 of 200 days. With two standard deviations, over a fifth of the days assigned nothing.
  `federation create`, `federation install`, local clusters and `simulate` refuse a smaller budget.

## With batches

Picks are now sampled, so a plan has Poisson error, and a day has from 1 to 48 releases. The pacing
rules for 48 searches were replaced by two: the most precise count may cost 1/n of the day's charge,
and at most half of what is left; and a count uses the largest noise that fits with m standard
deviations to spare. Mean picks of 10 days, with 1 and with 48 releases:

| n, m | 9 sites, 2,000 | 3 sites, 100 | 9 sites, 2,000, ε = 2 |
|---|---|---|---|
| 5, 2.5 | 1,932, 1,933 | 27, 27 | 1,774, 1,665 |
| 4, 4 | 1,936, 1,928 | 34, 31 | 1,788, 1,579 |
| **3, 2** | 1,946, 1,939 | 40, 37 | 1,806, 1,673 |
| 2, 2.5 | 1,942, 1,936 | 44, 36 | 1,814, 1,665 |

The first version kept a quarter of the slack free and got 1,414 at ε = 2. The noise is also capped,
because its bound is carried over when a site leaves or a clock is corrected: uncapped, either event
cost the rest of the day.

`experiments/selection_control/` is in commit 3739adc, with the design that it measured.
