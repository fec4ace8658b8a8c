# Enforcing the daily budget privately

## Problem

The day's assignments must never exceed 2,000, and at least 95% should be used. Symmetric noise can
undercount, so the count needs a non-negative pad, and the last pad is wasted budget. All of a day's
counts must fit in 4% of the cap, ρ = 0.042.

## Options

`python -m experiments.selection_control.compare_pads` gives the smallest mean pad at nine sites.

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
