# Exact Gaussian accounting

Since slots, all noise is Gaussian, but the cap was still converted from Rényi DP at one order. That conversion
holds for any mechanism with these divergences, so it is loose for Gaussian noise.

| At ε = 8 and 0.8δ = 8e-7 | ρ |
|---|--:|
| Rényi filter at the order 4.49 | 1.038 |
| Gaussian DP filter (chosen) | 1.155 |

That is 11% more budget, or 5% less noise. `get_sigma_gaussian` of Google's `dp-accounting` 0.6 gives the same ρ at five
settings, which the tests pin. The product evaluates the curve with SciPy, because OpenDP 0.17 has no Gaussian DP, and
`dp-accounting` would be a new dependency of every server for one formula.

## What had to be checked

- **Adaptive charges.** A unit's next charge depends on earlier outputs. Smith and Thakurta (arXiv 2210.17520) and Koskela, Tobaben
  and Honkela (arXiv 2209.15596) give a filter for Gaussian DP with the parameters of non-adaptive composition. Only their abstracts
  and the start of the second's introduction were available. For Gaussian shifts the proof is short: the privacy loss is a Brownian
  motion with drift, read at the total charge, and one last step can bring every history to the cap. The same filter is invalid for other
  trade-off curves (arXiv 2602.06756), so **one non-Gaussian mechanism voids this cap.**
- **Discrete noise** does not have exactly the Gaussian curve. Draw y from a continuous Gaussian of variance σ² − s², and then an
  integer with weights exp(−(x − y)²/2s²). By Poisson summation, the normalizer depends on y by a factor of about 1 ± 2 exp(−2π²s²),
  so x is a discrete Gaussian up to that factor. The second step does not read the unit. With s = 8, the factor is within 1e-500 of 1,
  and the variance falls by 2⁻⁴². `_DELTA_MARGIN` covers both. A test enumerates three adaptive discrete sums at σ = 39, and finds
  the δ of the continuous curve to 0.2%.
- **Shares.** A sum of h discrete Gaussians differs from one by a factor of order exp(−π²σ²/h), as before.
- **Slots.** Treat each noisy count as an output, and fix the other draws, the ranks and the shuffle. A count is then a Gaussian step, and
  the label sums differ by shifts whose norms add up by the triangle inequality, in every history. Stop both runs at a count that exceeds its margin.
  The stopped runs have Gaussian DP, and stopping has a probability of at most 0.2δ in either. The hockey-stick divergence is jointly
  convex, so the bound survives the mixture over what was fixed.

## Existing federations

Releases up to 0.3.0 counted with geometric noise, and a migrated ledger does not say which units paid for it. At ρ = 1.155, such a unit's
Rényi bound is ε = 8.5.

| Option | Verdict |
|---|---|
| Never draw a unit that has a tail charge at the upgrade | That is the whole of a small pool. |
| A cap for each cohort | The slots' noise and each label's budget follow from one public cap. |
| A fixed setting of the federation (chosen) | No ledger changes. An unset field is not encoded, so no digest changes either. |
