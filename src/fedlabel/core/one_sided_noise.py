"""Non-negative noise for the count that enforces the daily label budget, and its privacy charge.

Each site adds a sum of geometric variables, so the total of the honest sites is negative binomial.
A noise level selects the mean of that total from a geometric sequence. The alternatives are
compared in journal/budget-pads.md.
"""

import functools
import math

import numpy as np

from fedlabel.core.accounting import (
    BUDGET_DELTA_SHARE,
    Purpose,
    charge_to_rho,
    compute_budgets,
    compute_renyi_cap,
    rho_to_charge,
)
from fedlabel.core.federation import Federation, PrivacySettings

MAX_NOISE_LEVEL = 120
_LEVELS_PER_DOUBLING = 12
_MIN_HONEST_MEAN = 9
_MIN_HONEST_SHAPE = 20
_DIVERGENCE_MARGIN = 1e-9
"""Exceeds the floating-point error of a computed divergence."""


@functools.cache
def count_geometric_draws(noise_level: int, honest_site_count: int) -> int:
    """Return the number of geometric variables in one site's share.

    For a given mean, fewer variables have more variance and cost less rho, but their total is 0
    more often and costs more delta. This is about the count at which the default cap's two costs
    are equal. `compute_count_charge` is valid for any count.
    """
    mean = _compute_honest_mean(noise_level)
    max_log_probability = -min(0.95 * mean, 18.2 + 1.8 * math.log(mean / 18))
    shape = honest_site_count * math.ceil(_MIN_HONEST_SHAPE / honest_site_count)
    while -shape * math.log1p(mean / shape) > max_log_probability:
        shape += honest_site_count
    return shape // honest_site_count


def compute_geometric_mean(noise_level: int, honest_site_count: int) -> float:
    """Return the expected value of one geometric variable at `noise_level`."""
    shape = honest_site_count * count_geometric_draws(noise_level, honest_site_count)
    return _compute_honest_mean(noise_level) / shape


def compute_noise_mean(noise_level: int, federation: Federation) -> float:
    """Return the expected total of all sites' shares."""
    return (
        _compute_honest_mean(noise_level) * len(federation.members) / federation.honest_site_count
    )


def compute_noise_variance(noise_level: int, federation: Federation) -> float:
    """Return the variance of the total of all sites' shares."""
    geometric_mean = compute_geometric_mean(noise_level, federation.honest_site_count)
    return compute_noise_mean(noise_level, federation) * (1 + geometric_mean)


@functools.cache
def compute_count_charge(
    noise_level: int, honest_site_count: int, settings: PrivacySettings
) -> int:
    """Return what a unit pays for being counted once under noise of `noise_level`.

    Counts are paid from the `BUDGET` share, or from `TAILS` if the pick is refused. A charge
    that is a fraction f of both together also pays for the fraction f of their delta, so those
    two budgets bound delta as well as rho.
    """
    order, _ = compute_renyi_cap(settings)
    shape = honest_site_count * count_geometric_draws(noise_level, honest_site_count)
    mean = compute_geometric_mean(noise_level, honest_site_count)
    deltas, divergences = _compute_divergences(shape, mean, order)
    budgets = compute_budgets(settings)
    budget_rho = charge_to_rho(budgets[Purpose.BUDGET] + budgets[Purpose.TAILS])
    delta_rhos = budget_rho * deltas / (settings.delta * BUDGET_DELTA_SHARE)
    rho = float(np.maximum((divergences + _DIVERGENCE_MARGIN) / order, delta_rhos).min())
    # Rounding up to 10 significant bits makes the result equal across math libraries.
    mantissa, exponent = math.frexp(rho)
    return rho_to_charge(math.ldexp(math.ceil(mantissa * 1024), exponent - 10))


def _compute_honest_mean(noise_level: int) -> float:
    return _MIN_HONEST_MEAN * math.pow(2, noise_level / _LEVELS_PER_DOUBLING)


def _compute_divergences(shape: int, mean: float, order: float) -> tuple[np.ndarray, np.ndarray]:
    """Compare a negative binomial X with X + 1, both conditioned on being at least a cutoff.

    For each cutoff from 1 to the mean of X, returns P(X < cutoff) and the larger of the two Renyi
    divergences at `order`.
    """
    values = np.arange(1, math.ceil(8 * shape * (1 + mean)))
    log_ratios = np.log((values + shape - 1) / values * mean / (1 + mean))  # P(x) / P(x - 1)
    log_masses = np.concatenate([[0], np.cumsum(log_ratios)]) - shape * math.log1p(mean)
    cutoff_count = math.ceil(shape * mean)

    def sum_tails(log_terms: np.ndarray, log_remainder: float = -math.inf) -> np.ndarray:
        tails: np.ndarray = np.logaddexp.accumulate(np.append(log_terms, log_remainder)[::-1])
        return tails[::-1][:cutoff_count]

    # Past the last value, masses decay at least geometrically, and no likelihood ratio in either
    # direction exceeds 1 + 1 / mean.
    remainder = log_masses[-1] - math.log(-math.expm1(log_ratios[-1]))
    remainder += (order - 1) * math.log1p(1 / mean)
    absent, present = log_masses[1:], log_masses[:-1]
    absent_total, present_total = sum_tails(absent), sum_tails(present)
    forward = sum_tails(absent + (order - 1) * log_ratios, remainder) - absent_total
    backward = sum_tails(present - (order - 1) * log_ratios, remainder) - present_total
    shift = present_total - absent_total
    divergences = np.maximum(forward / (order - 1) + shift, backward / (order - 1) - shift)
    return np.cumsum(np.exp(log_masses[:cutoff_count])), divergences
