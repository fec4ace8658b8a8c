"""Decides the next entry of the public log. Each site repeats the coordinator's decision."""

import itertools
from typing import Any

import msgspec
import numpy as np
from msgspec.structs import astuple, replace

from fedlabel.core.accounting import NOISE_STD, Purpose, charge_to_rho, compute_budgets
from fedlabel.core.batches import Batch
from fedlabel.core.entries import (
    Abort,
    Commit,
    Entry,
    LearnerStepQuery,
    Opening,
    QueryGroup,
    Step,
    split_vector,
)
from fedlabel.core.federation import SECONDS_PER_DAY, Federation
from fedlabel.core.mechanisms.reservation import (
    ConfirmationQuery,
    FinalQuery,
    Forecast,
    ReservationQuery,
)
from fedlabel.core.refusals import require
from fedlabel.core.state import PublicState, apply_results
from fedlabel.learning import batching, pacing
from fedlabel.learning.interface import LearnerState, PickLimits, PickPlan, RoundContext
from fedlabel.learning.selection.selector import is_pool_empty_since
from fedlabel.learning.settings import get_learner

_TOLERANCE = 1e-4
"""Relative to the largest magnitude in an array. It absorbs differences between BLAS builds."""
_MAX_REPETITION_DELAY_SECONDS = 2 * 3600
"""From the round's opening. A repetition reuses the round's deadline and its unexpired cohorts."""


def plan_abort(state: PublicState) -> Entry:
    return Entry(state.next_index, state.head_digest, state.time, Abort())


def plan_entry(state: PublicState, time: int, total: np.ndarray, opening: Opening | None) -> Entry:
    """Return the entry that opens `total`, or a round, and plans the next action."""
    entry = Entry(state.next_index, state.head_digest, time, Commit(), total, {}, opening)
    if isinstance(state.pending_query, FinalQuery):
        return replace(entry, action=_plan_after_final_query(state, entry))
    entry = replace(entry, learner_changes=_compute_learner_changes(state, entry))
    return replace(entry, action=_plan_step(apply_results(state, entry)))


def verify_plan(previous: PublicState, current: PublicState, entry: Entry) -> None:
    """Raise `RefusalError` unless `plan_entry` gives this step. `current` has its results."""
    require(
        _is_close(entry.learner_changes, _compute_learner_changes(previous, entry)),
        f"the model in entry {entry.index} does not follow from the opened sum",
        "invalid_model",
    )
    is_after_final = isinstance(previous.pending_query, FinalQuery)
    expected = _plan_after_final_query(previous, entry) if is_after_final else _plan_step(current)
    is_planned = _is_close(entry.action, expected)
    require(is_planned, f"the step of entry {entry.index} does not follow from the public state")


def create_context(state: PublicState) -> RoundContext:
    current, federation, cohorts = state.get_round(), state.get_federation(), state.cohorts
    spent_charge = cohorts.charges[cohorts.round_indexes >= state.first_scan_round].max(initial=0)
    budget = compute_budgets(federation.privacy)[Purpose.STATISTICS]
    remaining_charge = budget - int(spent_charge)
    cohort_rho = (budget - cohorts.charges) * charge_to_rho(1)
    # A leaving site's last training round must not leave it a new queue.
    limits = PickLimits()
    if not (state.leaving_sites or _is_round_stale(state) or _needs_batch_restart(state)):
        limits = batching.compute_pick_limits(
            get_batch_settings(state),
            _find_open_batch(state),
            state.budget,
            current.time,
            state.is_scheduled,
        )
    return RoundContext(
        round_index=state.round_index,
        query_index=current.learner_query_count,
        age_days=current.age_seconds / SECONDS_PER_DAY,
        admission_round_index=int(cohorts.round_indexes[-1]),
        statistics_rho_left=charge_to_rho(remaining_charge),
        is_training_round=state.batch.is_closed,
        version=state.lineage.version + 1,
        new_label_estimate=sum(release.forecast.pick_count for release in state.batch.releases),
        assigned_estimate=state.assigned_estimate,
        pick_limits=limits,
        can_defer_training=state.can_defer_training,
        cohort_rho_left=dict(zip(cohorts.round_indexes.tolist(), cohort_rho.tolist(), strict=True)),
        day=state.budget.day,
    )


def _is_round_stale(state: PublicState) -> bool:
    """The round's cohorts and deadline date from its opening, so they may have expired."""
    return abs(state.time - state.get_round().time) > SECONDS_PER_DAY


def _needs_batch_restart(state: PublicState) -> bool:
    """Return whether an empty batch has lost working time while all clocks were ahead."""
    batch, period = state.batch, state.get_federation().timing.round_seconds
    return (
        state.is_scheduled
        and state.clock_jump_seconds < -SECONDS_PER_DAY
        and batch.is_timed
        and not (batch.is_closed or batch.releases)
        and state.get_round().time - batch.opened_at > period / 2
    )


def get_batch_settings(state: PublicState) -> Federation:
    federation, releases = (
        state.get_federation(),
        () if state.batch.is_closed else state.batch.releases,
    )
    has_labels = state.assigned_estimate > 1 + sum(item.forecast.pick_count for item in releases)
    return federation if has_labels else batching.widen_exclusive_share(federation)


def _find_open_batch(state: PublicState) -> Batch:
    """Return the batch that this round's picks join. A training round opens a new one."""
    current, batch = state.get_round(), state.batch
    if not batch.is_closed:
        return replace(batch, is_timed=batch.is_timed and current.is_timed)
    deadline, doubling_count = current.time, batch.count_next_doublings(current.time)
    if current.is_timed:
        deadline = batching.plan_deadline(get_batch_settings(state), current.time, doubling_count)
    return state.create_batch(deadline)


def _compute_learner_changes(state: PublicState, entry: Entry) -> LearnerState:
    if entry.opening:
        return get_learner(state.resolve_roster(entry.opening)[0]).update_state(state.learner)
    step = state.pending_query
    if not isinstance(step, LearnerStepQuery):
        return {}
    learner, context = get_learner(state.get_federation()), create_context(state)
    queries = step.queries if isinstance(step, QueryGroup) else (step,)
    changes: LearnerState = {}
    for query, total in zip(queries, split_vector(step, entry.total / NOISE_STD), strict=True):
        changes |= learner.apply_sum(state.learner | changes, context, query, total)
    return changes


def _plan_step(state: PublicState) -> Step:
    if test := state.get_round().due_test:
        federation, time = state.get_federation(), state.get_round().time
        return Step(test, batching.plan_next_test(federation, state.batch, test, time))
    context = create_context(state)
    if queries := get_learner(state.get_federation()).plan_queries(state.learner, context):
        return Step(QueryGroup(tuple(queries)) if len(queries) > 1 else queries[0])
    if state.batch.is_closed:
        next_deadline = _find_open_batch(state).deadline
    elif _needs_batch_restart(state):
        next_deadline = state.get_round().time
    else:
        next_deadline = batching.plan_earlier_test(
            get_batch_settings(state),
            state.batch,
            state.get_round().time,
            bool(state.leaving_sites),
        )
    return Step(_plan_final_query(state, context), next_deadline)


def _plan_final_query(state: PublicState, context: RoundContext) -> FinalQuery:
    federation, limits = state.get_federation(), context.pick_limits
    plan = get_learner(federation).plan_picks(state.learner, context) if limits.max_count else None
    if plan is None or count_expiry_gap_days(state):
        return ConfirmationQuery()
    return _plan_reservation(state, plan)


def count_expiry_gap_days(state: PublicState) -> int:
    """Return the length of the gap between rounds that has left the pools empty, or 0.

    A reservation would then count only noise, which wrong clocks would charge to the true day.
    One lifetime after the gap, the excluded units are deleted, and the gap no longer matters.
    """
    lifetime_days, today = state.get_federation().privacy.unit_lifetime_days, state.budget.day
    # Day 0 is the initial value of `Budget.day`, not the day of a round.
    days = [day for day, _ in reversed(state.budget.day_bounds) if 0 < day < today]
    for day, previous_day in itertools.pairwise([today, *days]):
        if day - previous_day >= max(2, lifetime_days) > today - day:
            is_empty = is_pool_empty_since(state.learner, day, state.round_index)
            return day - previous_day if is_empty else 0
    return 0


def _plan_after_final_query(previous: PublicState, entry: Entry) -> Step | Commit:
    """Commit, or repeat a reservation whose day has ended against the new day's budget.

    After a scheduled round, the new day's first round is already due and plans for that day.
    """
    query, is_same_day = (
        previous.pending_query,
        entry.time // SECONDS_PER_DAY == previous.budget.day,
    )
    if is_same_day or previous.is_scheduled or not isinstance(query, ReservationQuery):
        return Commit()
    if abs(entry.time - previous.get_round().time) > _MAX_REPETITION_DELAY_SECONDS:
        return Commit()
    state, forecast = apply_results(previous, entry), query.forecast
    if pacing.compute_available_count(state.budget, state.get_federation()) < 1:
        return Commit()
    plan = PickPlan(query.tails, forecast.pick_count, query.tail_counts, forecast.exclusive_count)
    return Step(_plan_reservation(state, plan), state.get_round().next_deadline)


def _plan_reservation(state: PublicState, plan: PickPlan) -> ReservationQuery:
    federation, count = state.get_federation(), float(plan.expected_count)
    assigned = pacing.estimate_assigned_count(state.budget, federation)
    forecast = Forecast(count, float(plan.exclusive_count), *assigned)
    level = pacing.plan_noise_level(state.budget, federation, count)
    return ReservationQuery(level, plan.tails, plan.tail_counts, forecast)


def _is_close(actual: Any, expected: Any) -> bool:
    """Compare floats within `_TOLERANCE`, and all other values exactly."""
    if isinstance(expected, msgspec.Struct):
        is_same_type = type(actual) is type(expected)
        return is_same_type and all(map(_is_close, astuple(actual), astuple(expected)))
    if isinstance(expected, tuple):
        return len(actual) == len(expected) and all(map(_is_close, actual, expected))
    if isinstance(expected, dict):
        has_same_keys = actual.keys() == expected.keys()
        return has_same_keys and all(_is_close(actual[key], expected[key]) for key in expected)
    is_array = isinstance(expected, np.ndarray)
    if is_array and (actual.shape, actual.dtype) != (expected.shape, expected.dtype):
        return False
    actual, expected = np.asarray(actual), np.asarray(expected)
    if expected.dtype.kind != "f" or actual.tobytes() == expected.tobytes():
        return np.array_equal(actual, expected)
    scale = np.abs(expected[np.isfinite(expected)]).max(initial=0)
    return np.allclose(actual, expected, rtol=0, atol=_TOLERANCE * scale)
