"""Spreading the daily label budget over rounds, and enforcing it with padded counts.

Every reservation opens the day's total of picks plus a non-negative pad, and is accepted only if
that is within the budget. This comparison alone enforces the budget. The rest of this module is
estimation from public values, which affects only how much of the budget is used.
"""

import bisect
import math

import msgspec
from msgspec.structs import replace

from fedlabel.clock import SECONDS_PER_DAY
from fedlabel.federation import Federation
from fedlabel.privacy.accounting import Purpose, compute_budgets
from fedlabel.privacy.pads import (
    MAX_PAD_LEVEL,
    compute_pad_charge,
    compute_pad_mean,
    compute_pad_variance,
)

_MIN_TARGET_COUNT = 12
"""The threshold search cannot resolve fewer units, so small budgets select in fewer rounds."""
_MAX_CATCH_UP_FACTOR = 4
_TAPER_ROUND_COUNT = 2
_MARGIN_STDS = 4.0
"""The margin between the expected padded total and the budget, while it is affordable."""
_FINAL_MARGIN_STDS = 1.75
"""The same margin in the last round of the day."""
_PAD_LEVELS = range(MAX_PAD_LEVEL + 1)


class BudgetState(msgspec.Struct, frozen=True):
    """What is public about the picks released on one UTC day."""

    day: int
    upper_bound: int = 0
    estimate: float = 0.0
    spent_charge: int = 0
    estimate_variance: float = 0.0


def plan_target(state: BudgetState, federation: Federation, time: float, is_scheduled: bool) -> int:
    """Return the number of picks that the round at `time` aims at, or 0 for no selection."""
    round_seconds = federation.timing.round_seconds
    share = _compute_round_share(federation)
    available = _compute_available_count(state, federation)
    if available < (_MIN_TARGET_COUNT / 2 if state.upper_bound else 1):
        return 0
    if not is_scheduled:
        return round(min(share, available, max(_MIN_TARGET_COUNT, available / 2)))
    remaining_seconds = (state.day + 1) * SECONDS_PER_DAY - time
    round_count = max(1, math.ceil(min(remaining_seconds, SECONDS_PER_DAY) / round_seconds))
    if available / round_count >= _MIN_TARGET_COUNT:
        # The last rounds take half of what is left each, because a small target has a small error.
        divisor = max(round_count - _TAPER_ROUND_COUNT, min(round_count, 2))
        return round(min(available / divisor, _MAX_CATCH_UP_FACTOR * share))
    is_due = available / (available + state.estimate) >= min(1, remaining_seconds / SECONDS_PER_DAY)
    return round(min(_MIN_TARGET_COUNT, available)) if is_due else 0


def plan_pad_level(state: BudgetState, federation: Federation, pick_count: float) -> int | None:
    """Return the pad level for about `pick_count` new picks, or `None` if none is affordable.

    A larger pad costs less privacy, so this is the largest that is unlikely to cause a refusal.
    """
    min_level = _find_min_level(state, federation)
    if min_level is None:
        return None
    slack = federation.daily_label_budget - state.estimate - pick_count
    variance = state.estimate_variance + _compute_pick_variance(pick_count)
    fitting_count = bisect.bisect_right(
        _PAD_LEVELS,
        slack,
        key=lambda level: _compute_headroom(level, federation, variance, _MARGIN_STDS),
    )
    return max(min_level, fitting_count - 1)


def charge_reservation(state: BudgetState, pad_level: int, federation: Federation) -> BudgetState:
    """Record a planned reservation. Its charge is never refunded."""
    return replace(state, spent_charge=state.spent_charge + _compute_charge(pad_level, federation))


def apply_reservation(
    state: BudgetState, pad_level: int, padded_total: int, federation: Federation, pick_count: float
) -> tuple[BudgetState, bool]:
    """Return the new state, and whether the picks may be released.

    The estimate is a Kalman filter over `pick_count`, the threshold search's estimate of the new
    picks, and the opened `padded_total`.
    """
    pick_variance = _compute_pick_variance(pick_count)
    residual = padded_total - compute_pad_mean(pad_level, federation) - state.estimate - pick_count
    residual_variance = (
        state.estimate_variance + pick_variance + compute_pad_variance(pad_level, federation)
    )
    is_accepted = padded_total <= federation.daily_label_budget
    if is_accepted:
        state = replace(
            state,
            upper_bound=padded_total,
            estimate=state.estimate + pick_count,
            estimate_variance=state.estimate_variance + pick_variance,
        )
    elif residual > _MARGIN_STDS * math.sqrt(residual_variance):
        return state, False  # The search overshot, which says nothing about earlier rounds.
    gain = state.estimate_variance / residual_variance
    estimate = min(max(0.0, state.estimate + gain * residual), float(state.upper_bound))
    variance = (1 - gain) * state.estimate_variance
    return replace(state, estimate=estimate, estimate_variance=variance), is_accepted


def _compute_round_share(federation: Federation) -> float:
    share = federation.daily_label_budget * federation.timing.round_seconds / SECONDS_PER_DAY
    return max(_MIN_TARGET_COUNT, share)


def _compute_pick_variance(pick_count: float) -> float:
    """Return the approximate variance of the threshold search's result."""
    return 40 + 9 * pick_count + (0.15 * pick_count) ** 2


def _compute_charge(pad_level: int, federation: Federation) -> int:
    return compute_pad_charge(pad_level, federation.honest_site_count, federation.privacy)


def _compute_headroom(
    pad_level: int, federation: Federation, count_variance: float, std_count: float
) -> float:
    """Return the part of the budget that the pad and the error of the count may take."""
    variance = count_variance + compute_pad_variance(pad_level, federation)
    return compute_pad_mean(pad_level, federation) + std_count * math.sqrt(variance)


def _find_min_level(state: BudgetState, federation: Federation) -> int | None:
    """Return the lowest level that costs at most a fifth of the day's remaining pad budget."""
    remaining_charge = compute_budgets(federation.privacy)[Purpose.BUDGET] - state.spent_charge
    level = bisect.bisect_left(
        _PAD_LEVELS,
        True,
        key=lambda level: 5 * _compute_charge(level, federation) <= remaining_charge,
    )
    return level if level <= MAX_PAD_LEVEL else None


def _compute_available_count(state: BudgetState, federation: Federation) -> float:
    """Return how many more picks fit in the budget, beside the day's last pad."""
    level = _find_min_level(state, federation)
    if level is None:
        return 0
    budget = federation.daily_label_budget
    variance = _compute_pick_variance(_MIN_TARGET_COUNT)
    headroom = _compute_headroom(level, federation, variance, _FINAL_MARGIN_STDS)
    # A budget near the size of the pad accepts more refusals, instead of assigning nothing.
    pad_mean = compute_pad_mean(level, federation)
    return budget - min(headroom, pad_mean + 0.25 * (budget - pad_mean)) - state.estimate
