"""Compares ways to enforce the daily budget of 2,000 at the same privacy cost.

The adopted design is simulated. For the others, this computes only the expected padding, so their
figures are upper bounds. Run: python -m experiments.selection_control.compare_pads DAY_COUNT
"""

import math
import sys
from statistics import NormalDist

import numpy as np

from fedlabel.core import accounting
from fedlabel.core import one_sided_noise as pads
from tests.support.selection_model import create_federation, run_day

FEDERATION = create_federation()
BUDGET_CHARGE = accounting.compute_budgets(FEDERATION.privacy)[accounting.Purpose.BUDGET]


def compute_negative_binomial_mean(counts_per_pick: int) -> float:
    return next(
        pads.compute_pad_mean(level, FEDERATION)
        for level in range(pads.MAX_PAD_LEVEL + 1)
        if counts_per_pick * pads.compute_pad_charge(level, 7, FEDERATION.privacy) <= BUDGET_CHARGE
    )


def compute_shifted_gaussian_mean(counts_per_pick: int) -> float:
    """Each of the 9 sites must shift its own share until it is never negative."""
    share_std = math.sqrt(counts_per_pick / (2 * accounting.charge_to_rho(BUDGET_CHARGE)) / 7)
    delta = FEDERATION.privacy.delta * accounting.PAD_DELTA_SHARE / (7 * counts_per_pick)
    return -9 * share_std * NormalDist().inv_cdf(delta)


if __name__ == "__main__":
    day_count = int(sys.argv[1])
    for count in (1, 4, 48):
        means = compute_negative_binomial_mean(count), compute_shifted_gaussian_mean(count)
        print(
            f"{count} counts of a pick: negative binomial {means[0]:.0f}, Gaussian {means[1]:.0f}"
        )
    print("(sites, budget, epsilon): mean, minimum, maximum, refusals a day, days at 95%")
    for settings in [
        *((site_count, 2000, 8) for site_count in (9, 3, 4, 5, 32)),
        *((9, 2000, epsilon) for epsilon in (4, 2)),
        *((9, budget, 8) for budget in (500, 200, 100, 80)),
    ]:
        days = [run_day(create_federation(*settings), seed) for seed in range(100, 100 + day_count)]
        counts, refusals = np.array([day[:2] for day in days]).T
        summary = counts.mean(), counts.min(), counts.max(), refusals.mean()
        print(settings, *np.round(summary, 1), np.mean(counts >= 0.95 * settings[1]), flush=True)
