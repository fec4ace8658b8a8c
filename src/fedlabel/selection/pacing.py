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
from fedlabel.selection.threshold import compute_min_noise_std

_MIN_TARGET_STDS = 2.7
"""The threshold search cannot resolve fewer units, so small budgets select in fewer rounds."""
_MIN_LAST_TARGET_COUNT = 8
_MAX_CATCH_UP_FACTOR = 4
_MAX_CONSECUTIVE_REFUSALS = 3
"""A refused pick pays for its count, so this many refusals end the day's selection."""
_MARGIN_STDS = 3.5
"""The margin between the expected padded total and the budget, while it is affordable."""
_FINAL_MARGIN_STDS = 1.5
"""The same margin in the last round of the day."""
_PAD_LEVELS = range(MAX_PAD_LEVEL + 1)


class BudgetState(msgspec.Struct, frozen=True):
    """What is public about the picks released on one UTC day."""

    day: int
    upper_bound: int = 0
    estimate: float = 0.0
    spent_charge: int = 0
    estimate_variance: float = 0.0
    refusal_count: int = 0
    """Since the last accepted reservation."""


def plan_target(state: BudgetState, federation: Federation, time: float, is_scheduled: bool) -> int:
    """Return the number of picks that the round at `time` aims at, or 0 for no selection."""
    share = compute_round_share(federation)
    available = _compute_available_count(state, federation)
    if available < _MIN_LAST_TARGET_COUNT or state.refusal_count >= _MAX_CONSECUTIVE_REFUSALS:
        return 0
    if not is_scheduled:
        return round(min(share, available))
    remaining_seconds = min((state.day + 1) * SECONDS_PER_DAY - time, SECONDS_PER_DAY)
    round_count = math.ceil(remaining_seconds / federation.timing.round_seconds)
    # The last round is the likeliest to be refused, so it gets only half a share.
    even_count = available / max(1, round_count - 0.5)
    if even_count >= _compute_min_target(federation):
        return round(min(even_count, _MAX_CATCH_UP_FACTOR * share))
    later_fraction = (round_count - 1) * federation.timing.round_seconds / SECONDS_PER_DAY
    is_due = available > later_fraction * (available + state.estimate)
    return round(min(_compute_min_target(federation), available)) if is_due else 0


def plan_pad_level(state: BudgetState, federation: Federation, pick_count: float) -> int | None:
    """Return the pad level for about `pick_count` new picks, or `None` if none is affordable.

    A larger pad costs less privacy, so this is the largest that is unlikely to cause a refusal.
    """
    min_level = _find_min_level(state, federation)
    if min_level is None:
        return None
    slack = federation.daily_label_budget - state.estimate - pick_count
    variance = state.estimate_variance + _compute_pick_variance(pick_count, federation)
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
    pick_variance = _compute_pick_variance(pick_count, federation)
    residual = padded_total - compute_pad_mean(pad_level, federation) - state.estimate - pick_count
    residual_variance = (
        state.estimate_variance + pick_variance + compute_pad_variance(pad_level, federation)
    )
    is_accepted = padded_total <= federation.daily_label_budget
    state = replace(state, refusal_count=0 if is_accepted else state.refusal_count + 1)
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


def _compute_min_target(federation: Federation) -> float:
    return _MIN_TARGET_STDS * compute_min_noise_std(federation)


def compute_round_share(federation: Federation) -> float:
    """Return the usual number of picks of a round that selects."""
    share = federation.daily_label_budget * federation.timing.round_seconds / SECONDS_PER_DAY
    return max(_compute_min_target(federation), share)


def _compute_pick_variance(pick_count: float, federation: Federation) -> float:
    """Return the approximate variance of the threshold search's result."""
    return (1.1 * compute_min_noise_std(federation)) ** 2 + (0.2 * pick_count) ** 2


def _compute_charge(pad_level: int, federation: Federation) -> int:
    return compute_pad_charge(pad_level, federation.honest_site_count, federation.privacy)


def _compute_headroom(
    pad_level: int, federation: Federation, count_variance: float, std_count: float
) -> float:
    """Return the part of the budget that the pad and the error of the count may take."""
    variance = count_variance + compute_pad_variance(pad_level, federation)
    return compute_pad_mean(pad_level, federation) + std_count * math.sqrt(variance)


def _find_min_level(state: BudgetState, federation: Federation) -> int | None:
    """Return the level of the day's last pad, or `None` if no level is affordable any more."""
    budget_charge = compute_budgets(federation.privacy)[Purpose.BUDGET]

    def is_sufficient(level: int) -> bool:
        charge, mean = _compute_charge(level, federation), compute_pad_mean(level, federation)
        # A charge falls with the square of the pad, and each earlier pad is larger by about half a
        # round's share. This factor approximates the sum of that series.
        day_charge = charge * (1.3 + 2 * mean / compute_round_share(federation))
        is_large = 2 * mean > federation.daily_label_budget
        is_affordable = state.spent_charge + charge <= budget_charge
        return is_affordable and (day_charge <= budget_charge or is_large)

    level = bisect.bisect_left(_PAD_LEVELS, True, key=is_sufficient)
    return level if level <= MAX_PAD_LEVEL else None


def _compute_available_count(state: BudgetState, federation: Federation) -> float:
    """Return how many more picks fit in the budget, beside the day's last pad."""
    level = _find_min_level(state, federation)
    if level is None:
        return 0
    budget = federation.daily_label_budget
    variance = 1.5 * _compute_pick_variance(compute_round_share(federation) / 2, federation)
    headroom = _compute_headroom(level, federation, variance, _FINAL_MARGIN_STDS)
    # A budget near the size of the pad accepts more refusals, instead of assigning nothing.
    pad_mean = compute_pad_mean(level, federation)
    return budget - min(headroom, pad_mean + 0.25 * (budget - pad_mean)) - state.estimate
