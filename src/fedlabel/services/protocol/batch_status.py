"""The public state of the batch and the budget, as coordinators and sites show it."""

from datetime import UTC, date, datetime

import msgspec

from fedlabel.core.federation import SECONDS_PER_DAY
from fedlabel.core.state import PublicState
from fedlabel.core.validation import MAX_CLOCK_SKEW_SECONDS
from fedlabel.learning import batching

_LATE_SLOWDOWN = 1.5
"""A batch is late once it has taken this many times the teams' declared time."""


class BatchStatus(msgspec.Struct, frozen=True):
    first_round_index: int
    opened_at: datetime
    deadline: datetime | None
    """When the batch closes if every team works as declared. `None` with manual rounds."""
    next_test_at: datetime | None
    is_late: bool
    """Some site had not finished at a test well after `deadline`, or in a manual round."""
    pick_estimate: int
    slot_count: int
    """Of all sites. With fillers, each slot is a frame."""
    has_blanks: bool
    budget_day: date
    assigned_estimate: int
    assigned_range: tuple[int, int]
    """Certain bounds on the day's assignments, and on its claims, also of earlier days' slots."""
    is_budget_spent: bool
    clock_jump_seconds: int | None
    """Set if the time went back, or ahead by over two days, between the last two rounds."""


def is_batch_late(state: PublicState) -> bool:
    batch = state.batch
    if batch.is_closed or not batch.failed_test_time:
        return False
    if not batch.is_timed:
        return True
    federation = state.get_federation()
    return batch.failed_test_time >= batching.forecast_end_time(federation, batch, _LATE_SLOWDOWN)


def describe_batch(state: PublicState) -> BatchStatus | None:
    """Return `None` until a round has been committed."""
    if not state.lineage.version:
        return None
    batch, budget, federation = state.batch, state.budget, state.get_federation()
    jump_seconds, period = state.clock_jump_seconds, federation.timing.round_seconds
    is_usual = -MAX_CLOCK_SKEW_SECONDS <= jump_seconds <= 2 * SECONDS_PER_DAY
    deadline = next_test_at = None
    if batch.is_timed:
        deadline = datetime.fromtimestamp(batching.forecast_end_time(federation, batch), UTC)
        test_time = max(
            (state.time // period + 1) * period, 0 if batch.sites else batch.empty_until
        )
        next_test_at = datetime.fromtimestamp(test_time, UTC)
    plan = batching.plan_draw(federation, budget, state.time, batch.is_timed, False, state.backlogs)
    return BatchStatus(
        first_round_index=batch.first_round_index,
        opened_at=datetime.fromtimestamp(batch.opened_at, UTC),
        deadline=deadline,
        next_test_at=next_test_at,
        is_late=is_batch_late(state),
        pick_estimate=round(batch.pick_count),
        slot_count=sum(site.slot_count for site in batch.sites.values()),
        has_blanks=batch.padding == "blanks",
        budget_day=datetime.fromtimestamp(budget.day * SECONDS_PER_DAY, UTC).date(),
        assigned_estimate=min(round(budget.frame_estimate), budget.drawn.count),
        assigned_range=(0, max(budget.drawn.count, budget.compute_claim_bound({}))),
        is_budget_spent=plan is None,
        clock_jump_seconds=None if is_usual else jump_seconds,
    )
