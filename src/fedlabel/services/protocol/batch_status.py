"""The public state of the batch and the budget, as coordinators and sites show it."""

import math
from datetime import UTC, date, datetime

import msgspec

from fedlabel.core.batches import Budget
from fedlabel.core.federation import SECONDS_PER_DAY, Federation
from fedlabel.core.one_sided_noise import compute_noise_mean, compute_noise_variance
from fedlabel.core.state import PublicState
from fedlabel.core.validation import MAX_CLOCK_SKEW_SECONDS
from fedlabel.learning import pacing


class BatchStatus(msgspec.Struct, frozen=True):
    first_round_index: int
    opened_at: datetime
    deadline: datetime | None
    """`None` with manual rounds, each of which tests the barrier."""
    next_test_at: datetime | None
    is_late: bool
    """A test of the barrier has found that some site has not finished."""
    pick_estimate: int
    budget_day: date
    assigned_estimate: int
    assigned_range: tuple[int, int]
    """The day's assignments, within two standard deviations and the certain upper bound."""
    is_budget_spent: bool
    clock_jump_seconds: int | None
    """Set if the time went back, or ahead by over two days, between the last two rounds."""


def compute_assigned_range(budget: Budget, federation: Federation) -> tuple[int, int]:
    """Return a 95% range of the day's assignments, from the last noisy count alone.

    The pacing filter's own range is narrower, but it trusts the plans, which overshoot in a nearly
    empty pool. See journal/dashboards.md.
    """
    if (count := budget.last_count) is None:
        return 0, budget.upper_bound
    center = count.total - compute_noise_mean(count.noise_level, federation)
    margin = 2 * math.sqrt(compute_noise_variance(count.noise_level, federation))
    high = min(budget.upper_bound, math.ceil(max(0, center) + margin))
    # A refused count includes its unreleased picks, whose number may be well above the plan.
    refused_count = 0 if count.is_released else 2 * count.forecast.pick_count
    low = math.floor(center - margin - refused_count - budget.carried_bound)
    return min(max(0, low), high), high


def describe_batch(state: PublicState) -> BatchStatus | None:
    """Return `None` until a round has been committed."""
    if not state.lineage.version:
        return None
    batch, budget, federation = state.batch, state.budget, state.get_federation()
    low, high = compute_assigned_range(budget, federation)
    mean, _ = pacing.estimate_assigned_count(budget, federation)
    jump_seconds = state.clock_jump_seconds
    is_usual = -MAX_CLOCK_SKEW_SECONDS <= jump_seconds <= 2 * SECONDS_PER_DAY
    return BatchStatus(
        first_round_index=batch.first_round_index,
        opened_at=datetime.fromtimestamp(batch.opened_at, UTC),
        deadline=datetime.fromtimestamp(batch.deadline, UTC) if batch.is_timed else None,
        next_test_at=datetime.fromtimestamp(batch.next_test_time, UTC) if batch.is_timed else None,
        is_late=batch.is_late and not batch.is_closed,
        pick_estimate=round(sum(release.forecast.pick_count for release in batch.releases)),
        budget_day=datetime.fromtimestamp(budget.day * SECONDS_PER_DAY, UTC).date(),
        assigned_estimate=min(max(low, round(mean)), high),
        assigned_range=(low, high),
        is_budget_spent=not pacing.compute_available_count(budget, federation),
        clock_jump_seconds=None if is_usual else jump_seconds,
    )
