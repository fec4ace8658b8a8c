"""Spreading the daily label budget over rounds, and enforcing it with padded counts.

Every reservation opens the day's total of picks plus a non-negative pad, and is accepted only if
that is within the budget. This comparison alone enforces the budget. The rest of this module is
estimation from public values, which affects only how much of the budget is used.
"""

import bisect
import functools
import math

import msgspec
from msgspec.structs import replace

from fedlabel.core.accounting import Purpose, compute_budgets
from fedlabel.core.federation import SECONDS_PER_DAY, Federation
from fedlabel.core.one_sided_noise import (
    MAX_PAD_LEVEL,
    compute_pad_charge,
    compute_pad_mean,
    compute_pad_variance,
)
from fedlabel.errors import InvalidInputError
from fedlabel.learning.selection.threshold import ERROR_TO_NOISE_RATIO, compute_min_noise_std

_MIN_TARGET_STDS = 2.7
"""The threshold search cannot resolve fewer units, so small budgets select in fewer rounds."""
_MIN_LAST_TARGET_COUNT = 4
_MAX_CATCH_UP_FACTOR = 4
_MAX_CONSECUTIVE_REFUSALS = 4
"""A refused pick pays for its count, so this many refusals end the day's selection."""
_MAX_CORRECTION_ROUND_COUNT = 4
"""The day's last rounds only assign what a refusal or a search error left unassigned."""
_MARGIN_STDS = 2.5
_MAX_MARGIN_STDS = 6.0
"""The margin between the expected padded total and the budget, while it is affordable."""
_OVERSHOOT_STDS = 4.0
_FINAL_ERROR_TO_NOISE_RATIO = 1.1
"""About the least error that a search reaches with the round's whole narrow allowance."""
_MEAN_TO_MAX_ERROR_RATIO = 0.8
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
    reservation_count: int = 0


def validate_daily_budget(federation: Federation) -> None:
    """Raise `InvalidInputError` if the pad would leave no room for picks on many days."""
    min_budget = compute_min_daily_budget(federation)
    if federation.daily_label_budget < min_budget:
        raise InvalidInputError(
            f"daily_label_budget must be at least {min_budget} with {len(federation.members)} "
            f"sites at epsilon {federation.privacy.epsilon:g}, not "
            f"{federation.daily_label_budget}, because the noise that hides the number of "
            "assignments counts against it; raise daily_label_budget"
        )


def compute_min_daily_budget(federation: Federation) -> int:
    """Return the smallest budget that assigns frames on nearly every day."""
    federation = replace(federation, daily_label_budget=1)
    level, variance = _find_final_level(federation), _compute_final_pick_variance(federation)
    return math.ceil(_compute_headroom(level, federation, variance, std_count=3))


def plan_target(state: BudgetState, federation: Federation, time: float, is_scheduled: bool) -> int:
    """Return the number of picks that the round at `time` aims at, or 0 for no selection."""
    share, min_target = compute_round_share(federation), _compute_min_target(federation)
    available = _compute_available_count(state, federation)
    if available < _MIN_LAST_TARGET_COUNT or state.refusal_count >= _MAX_CONSECUTIVE_REFUSALS:
        return 0
    if not is_scheduled:
        deficit = max(0, state.reservation_count * share - state.estimate)
        return round(min(share + min(deficit, share) / 2, available))
    round_seconds = federation.timing.round_seconds
    remaining_seconds = min((state.day + 1) * SECONDS_PER_DAY - time, SECONDS_PER_DAY)
    correction_count = min(_MAX_CORRECTION_ROUND_COUNT, SECONDS_PER_DAY // round_seconds // 6)
    later_round_count = max(0, math.ceil(remaining_seconds / round_seconds) - 1 - correction_count)
    # Counts near the budget cost the most, so the last regular round gets 1.5 shares. Without
    # correction rounds it gets half a share, because a refusal would be final.
    share_count = later_round_count + 0.5 + correction_count / 4 if later_round_count else 1
    if available / share_count >= min_target:
        return round(min(available / share_count, _MAX_CATCH_UP_FACTOR * share))
    later_fraction = later_round_count * round_seconds / SECONDS_PER_DAY
    is_due = available > later_fraction * (available + state.estimate)
    return round(available / max(1, available // min_target)) if is_due else 0


def plan_max_error(state: BudgetState, federation: Federation, target_count: float) -> float:
    """Return the error in the number of picks that the threshold search may leave.

    Later rounds correct an error, so only the day's last picks need an expensive, precise search.
    """
    noise_std = compute_min_noise_std(federation)
    later_count = max(0, _compute_available_count(state, federation) - target_count)
    usual_error = max(ERROR_TO_NOISE_RATIO * noise_std, target_count / 4)
    return min(usual_error, _compute_final_max_error(federation) + later_count / 5)


def plan_pad_level(state: BudgetState, federation: Federation, pick_count: float) -> int | None:
    """Return the pad level for about `pick_count` new picks, or `None` for no reservation.

    A larger pad costs less privacy, so this is the largest that is unlikely to cause a refusal.
    """
    min_level = _find_min_level(state, federation)
    # Counts of a pool that looks empty must leave most of the day's charge for a later upload.
    is_deferred = not pick_count and state.spent_charge > _compute_day_charge(federation) / 5
    if min_level is None or is_deferred:
        return None
    slack = federation.daily_label_budget - state.estimate - pick_count
    variance = state.estimate_variance + _compute_pick_variance(state, federation, pick_count)

    def compute_headroom(level: int) -> float:
        # A large pad is nearly free, so it gets a margin at which a refusal is very rare.
        std_count = _MARGIN_STDS + state.refusal_count + max(0, level - min_level - 16) / 10
        return _compute_headroom(level, federation, variance, min(std_count, _MAX_MARGIN_STDS))

    level = max(min_level, bisect.bisect_right(_PAD_LEVELS, slack, key=compute_headroom) - 1)
    # At a high epsilon, delta sets the charge, and a larger pad can then cost more.
    return min(min_level, level, key=lambda level: _compute_charge(level, federation))


def charge_reservation(state: BudgetState, pad_level: int, federation: Federation) -> BudgetState:
    """Record a planned reservation. Its charge is never refunded."""
    spent_charge = state.spent_charge + _compute_charge(pad_level, federation)
    return replace(state, spent_charge=spent_charge, reservation_count=state.reservation_count + 1)


def apply_reservation(
    state: BudgetState, pad_level: int, padded_total: int, federation: Federation, pick_count: float
) -> tuple[BudgetState, bool]:
    """Return the new state, and whether the picks may be released.

    The estimate is a Kalman filter over `pick_count`, the threshold search's estimate of the new
    picks, and the opened `padded_total`.
    """
    pick_variance = _compute_pick_variance(state, federation, pick_count)
    residual = padded_total - compute_pad_mean(pad_level, federation) - state.estimate - pick_count
    residual_variance = (
        state.estimate_variance + pick_variance + compute_pad_variance(pad_level, federation)
    )
    is_accepted = padded_total <= federation.daily_label_budget
    state = replace(state, refusal_count=0 if is_accepted else state.refusal_count + 1)
    if is_accepted:
        # An outlier is attributed to this round's search.
        excess_variance = max(0, residual**2 - _MARGIN_STDS**2 * residual_variance)
        pick_variance += excess_variance
        residual_variance += excess_variance
        state = replace(
            state,
            upper_bound=padded_total,
            estimate=state.estimate + pick_count,
            estimate_variance=state.estimate_variance + pick_variance,
        )
    elif residual > _OVERSHOOT_STDS * math.sqrt(residual_variance):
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


def _compute_pick_variance(state: BudgetState, federation: Federation, pick_count: float) -> float:
    """Return the approximate variance of the threshold search's result."""
    return (_MEAN_TO_MAX_ERROR_RATIO * plan_max_error(state, federation, pick_count)) ** 2


def _compute_final_max_error(federation: Federation) -> float:
    """Return the search error of the day's last picks.

    A small budget removes few units from the pool, so precise searches would exhaust the top units.
    """
    noise_std = compute_min_noise_std(federation)
    is_small = federation.daily_label_budget < 15 * noise_std
    return noise_std * (1.5 if is_small else _FINAL_ERROR_TO_NOISE_RATIO)


def _compute_final_pick_variance(federation: Federation) -> float:
    return (_MEAN_TO_MAX_ERROR_RATIO * _compute_final_max_error(federation)) ** 2


def _compute_day_charge(federation: Federation) -> int:
    return compute_budgets(federation.privacy)[Purpose.BUDGET]


def _compute_charge(pad_level: int, federation: Federation) -> int:
    return compute_pad_charge(pad_level, federation.honest_site_count, federation.privacy)


def _compute_headroom(
    pad_level: int, federation: Federation, count_variance: float, std_count: float
) -> float:
    """Return the part of the budget that the pad and the error of the count may take."""
    variance = count_variance + compute_pad_variance(pad_level, federation)
    return compute_pad_mean(pad_level, federation) + std_count * math.sqrt(variance)


@functools.lru_cache(maxsize=4)
def _find_final_level(federation: Federation) -> int:
    """Return the lowest level at which the day's charge also pays for the corrections."""

    def is_affordable(level: int) -> bool:
        mean = compute_pad_mean(level, federation)
        # A charge falls with the square of the pad, and earlier pads are larger. This approximates
        # their sum in final charges. A budget near the size of the pad has no earlier pads.
        earlier_count = 2.1 + mean / compute_round_share(federation)
        earlier_count *= max(0, 1 - 2 * mean / federation.daily_label_budget)
        day_charge = _compute_charge(level, federation) * (2 + earlier_count)
        return day_charge <= _compute_day_charge(federation)

    return bisect.bisect_left(_PAD_LEVELS[:-1], True, key=is_affordable)


def _find_min_level(state: BudgetState, federation: Federation) -> int | None:
    """Return the lowest level for the next pad, or `None` if no level is affordable any more."""
    remaining_charge = _compute_day_charge(federation) - state.spent_charge
    level = _find_final_level(federation)
    if remaining_charge < 1.6 * _compute_charge(level, federation):
        # What this count would leave is too little for another, so it spends everything.
        level = bisect.bisect_left(
            _PAD_LEVELS, -remaining_charge, key=lambda level: -_compute_charge(level, federation)
        )
    return level if level <= MAX_PAD_LEVEL else None


def _compute_available_count(state: BudgetState, federation: Federation) -> float:
    """Return how many more picks fit in the budget, beside the day's last pad."""
    level = _find_min_level(state, federation)
    if level is None:
        return 0
    slack = federation.daily_label_budget - state.estimate - compute_pad_mean(level, federation)
    pad_variance = compute_pad_variance(level, federation)
    # The counts before the last one will reduce a larger variance of the estimate.
    estimate_variance = min(state.estimate_variance, 2 * pad_variance)
    std = math.sqrt(pad_variance + estimate_variance + _compute_final_pick_variance(federation))
    # A refusal loses all of its picks, so fewer picks justify a smaller margin.
    count = slack - std * min(2, math.log(max(1, 0.8 * slack / std)))
    # Repeated refusals suggest that the estimate is too low, or that the search overshoots.
    return count - min(count / 2, max(0, state.refusal_count - 1) * max(std, count / 4))
