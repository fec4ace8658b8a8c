"""How many picks fit in the rest of the daily label budget, and the noise of their count.

A reservation opens the day's total of picks plus non-negative noise, and its picks are released
only if that is within the budget. This comparison alone enforces the budget. This module estimates
from public values, which affects only how much of the budget is used.
"""

import bisect
import functools
import math

from fedlabel.core.accounting import Purpose, compute_budgets
from fedlabel.core.batches import Budget
from fedlabel.core.federation import SECONDS_PER_DAY, Federation
from fedlabel.core.one_sided_noise import (
    MAX_NOISE_LEVEL,
    compute_count_charge,
    compute_noise_mean,
    compute_noise_variance,
)
from fedlabel.errors import InvalidInputError

MIN_PICK_COUNT = 30
"""The size of a plan is only known to about 10, so small budgets pick in fewer rounds."""
_MIN_LAST_PICK_COUNT = 8
_PLAN_ERROR_COUNT = 6
_PLAN_RELATIVE_ERROR = 0.05
_MAX_CONSECUTIVE_REFUSALS = 4
"""A refused pick pays for its count, so this many refusals end the day's selection."""
_MARGIN_STDS = 1.5
"""Between the expected total and the budget. A refusal costs one round."""
_SAFE_MARGIN_STDS = 2.0
"""The same where larger noise, which costs less privacy, leaves room for it."""
_OVERSHOOT_SHARE = 0.15
"""Such noise also leaves room for a plan that is this much larger than expected."""
_MAX_DAY_COUNTS = 150
"""The day's charge pays for this many of the least precise count."""
_DAY_COUNT_EQUIVALENTS = 3
"""The same for the most precise count. See journal/budget-pads.md."""
_NOISE_LEVELS = range(MAX_NOISE_LEVEL + 1)


def validate_daily_budget(federation: Federation) -> None:
    """Raise `InvalidInputError` if the noise would leave no room for picks on many days."""
    level = _find_level(federation, _get_day_charge(federation) // _DAY_COUNT_EQUIVALENTS)
    variance = _compute_pick_variance(_MIN_LAST_PICK_COUNT)
    headroom = _compute_headroom(
        min(level, MAX_NOISE_LEVEL), federation, variance, std_count=_MARGIN_STDS
    )
    if federation.daily_label_budget < (min_budget := math.ceil(headroom) + _MIN_LAST_PICK_COUNT):
        raise InvalidInputError(
            f"daily_label_budget must be at least {min_budget} with {len(federation.members)} "
            f"sites at epsilon {federation.privacy.epsilon:g}, not "
            f"{federation.daily_label_budget}, because the noise that hides the number of "
            "assignments counts against it; raise daily_label_budget"
        )


def compute_round_share(federation: Federation) -> float:
    """Return the number of picks at which a round on request aims."""
    share = federation.daily_label_budget * federation.timing.round_seconds / SECONDS_PER_DAY
    return max(MIN_PICK_COUNT, share)


def estimate_assigned_count(budget: Budget, federation: Federation) -> tuple[float, float]:
    """Return the mean and the variance of the day's picks: one step of a Kalman filter."""
    if (count := budget.last_count) is None:
        return float(budget.carried_bound), 0.0
    mean, variance = count.forecast.assigned_count, count.forecast.assigned_variance
    pick_count, level = count.forecast.pick_count, count.noise_level
    pick_variance = _compute_pick_variance(pick_count)
    residual = count.total - compute_noise_mean(level, federation) - mean - pick_count
    other_variance = variance + compute_noise_variance(level, federation)
    # An outlier is attributed to the plan of the last picks.
    pick_variance += max(0, residual**2 - 9 * (other_variance + pick_variance))
    if count.is_released:
        mean, variance = mean + pick_count, variance + pick_variance
    gain = variance / (other_variance + pick_variance)
    return min(max(0.0, mean + gain * residual), float(budget.upper_bound)), (1 - gain) * variance


def compute_available_count(budget: Budget, federation: Federation) -> float:
    """Return how many more picks fit in the budget, beside the noise of their count."""
    level = _find_min_level(budget, federation)
    if level > MAX_NOISE_LEVEL or budget.refusal_count >= _MAX_CONSECUTIVE_REFUSALS:
        return 0
    mean, variance = estimate_assigned_count(budget, federation)
    slack = federation.daily_label_budget - mean
    variance += _compute_pick_variance(max(0, slack - compute_noise_mean(level, federation)))
    count = slack - _compute_headroom(level, federation, variance, _MARGIN_STDS)
    # Refusals suggest that plans overshoot.
    count *= 0.85 ** (budget.refusal_count**2)
    return count if count >= _MIN_LAST_PICK_COUNT else 0


def plan_noise_level(budget: Budget, federation: Federation, pick_count: float) -> int:
    """Return the largest noise that is unlikely to cause a refusal, since it costs least."""
    mean, variance = estimate_assigned_count(budget, federation)
    variance += _compute_pick_variance(pick_count)
    min_level = _find_min_level(budget, federation)
    # Larger noise would save little, and loosen the bound that a change of roster carries over.
    max_level = _find_level(federation, _get_day_charge(federation) // _MAX_DAY_COUNTS)
    level = bisect.bisect_right(
        _NOISE_LEVELS[: max_level + 1],
        federation.daily_label_budget - mean - (1 + _OVERSHOOT_SHARE) * pick_count,
        key=lambda level: _compute_headroom(level, federation, variance, _SAFE_MARGIN_STDS),
    )
    # At a high epsilon, delta sets the charge, and larger noise can then cost more.
    levels = min_level, max(min_level, level - 1)
    return min(levels, key=lambda level: compute_charge(level, federation))


def _compute_pick_variance(pick_count: float) -> float:
    return pick_count + _PLAN_ERROR_COUNT**2 + (_PLAN_RELATIVE_ERROR * pick_count) ** 2


def _get_day_charge(federation: Federation) -> int:
    return compute_budgets(federation.privacy)[Purpose.BUDGET]


def compute_charge(level: int, federation: Federation) -> int:
    return compute_count_charge(level, federation.honest_site_count, federation.privacy)


def _compute_headroom(
    level: int, federation: Federation, count_variance: float, std_count: float
) -> float:
    """Return the part of the budget that the noise and the error of the count may take."""
    variance = count_variance + compute_noise_variance(level, federation)
    return compute_noise_mean(level, federation) + std_count * math.sqrt(variance)


@functools.lru_cache(maxsize=16)
def _find_level(federation: Federation, max_charge: int) -> int:
    """Return the lowest level that costs at most `max_charge`, or one above the highest."""
    affordable = (
        level for level in _NOISE_LEVELS if compute_charge(level, federation) <= max_charge
    )
    return next(affordable, MAX_NOISE_LEVEL + 1)


def _find_min_level(budget: Budget, federation: Federation) -> int:
    day_charge = _get_day_charge(federation)
    remaining_charge = day_charge - budget.spent_charge
    return _find_level(federation, min(day_charge // _DAY_COUNT_EQUIVALENTS, remaining_charge // 2))
