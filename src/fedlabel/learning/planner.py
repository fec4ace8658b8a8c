"""Decides the next entry of the public log. Each site repeats the coordinator's decision."""

import itertools
from typing import Any

import msgspec
import numpy as np
from msgspec.structs import astuple, replace

from fedlabel.core.accounting import NOISE_STD, Purpose, charge_to_rho, compute_budgets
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
from fedlabel.core.federation import SECONDS_PER_DAY
from fedlabel.core.mechanisms.draw import ConfirmationQuery, DrawQuery, FinalQuery
from fedlabel.core.refusals import require
from fedlabel.core.state import PublicState, apply_results
from fedlabel.learning import batching
from fedlabel.learning.capacities import plan_capacities
from fedlabel.learning.interface import LearnerState, PickLimits, RoundContext
from fedlabel.learning.selection.selector import is_pool_empty_since
from fedlabel.learning.settings import get_learner
from fedlabel.learning.slot_plans import compute_group_limits

_TOLERANCE = 1e-4
"""Relative to the largest magnitude in an array. It absorbs differences between BLAS builds."""
_MIN_PLANNED_SHARE = 0.25
"""A padded draw waits for more uploads if the learner expects less of the planned picks."""


def plan_abort(state: PublicState) -> Entry:
    return Entry(state.next_index, state.head_digest, state.time, Abort())


def plan_entry(state: PublicState, time: int, total: np.ndarray, opening: Opening | None) -> Entry:
    """Return the entry that opens `total`, or a round, and plans the next action."""
    entry = Entry(state.next_index, state.head_digest, time, Commit(), total, {}, opening)
    if isinstance(state.pending_query, FinalQuery):
        return entry
    entry = replace(entry, learner_changes=_compute_learner_changes(state, entry))
    return replace(entry, action=_plan_step(apply_results(state, entry)))


def verify_plan(previous: PublicState, current: PublicState, entry: Entry) -> None:
    """Raise `RefusalError` unless `plan_entry` gives this step. `current` has its results."""
    require(
        _is_close(entry.learner_changes, _compute_learner_changes(previous, entry)),
        f"the model in entry {entry.index} does not follow from the opened sum",
        "invalid_model",
    )
    is_planned = _is_close(entry.action, _plan_step(current))
    require(is_planned, f"the step of entry {entry.index} does not follow from the public state")


def create_context(state: PublicState) -> RoundContext:
    current, federation, cohorts = state.get_round(), state.get_federation(), state.cohorts
    spent_charge = cohorts.charges[cohorts.round_indexes >= state.first_scan_round].max(initial=0)
    budget = compute_budgets(federation.privacy)[Purpose.STATISTICS]
    remaining_charge = budget - int(spent_charge)
    cohort_rho = (budget - cohorts.charges) * charge_to_rho(1)
    limits = PickLimits()
    if plan := _plan_draw(state):
        pick_count = round(plan.pick_count / plan.pool_share)
        limits = PickLimits(pick_count, plan.class_limit, plan.ordinary_count)
    return RoundContext(
        round_index=state.round_index,
        query_index=current.learner_query_count,
        age_days=current.age_seconds / SECONDS_PER_DAY,
        admission_round_index=int(cohorts.round_indexes[-1]),
        statistics_rho_left=charge_to_rho(remaining_charge),
        is_training_round=state.batch.is_closed,
        version=state.lineage.version + 1,
        new_label_estimate=state.batch.pick_count,
        assigned_estimate=state.assigned_estimate,
        pick_limits=limits,
        can_defer_training=state.can_defer_training,
        cohort_rho_left=dict(zip(cohorts.round_indexes.tolist(), cohort_rho.tolist(), strict=True)),
        day=state.budget.day,
        is_staged=federation.timing.has_planned_holds,
        site_capacities=plan_capacities(federation, state.budget) if current.is_timed else None,
    )


def _plan_draw(state: PublicState) -> batching.DrawPlan | None:
    current, batch = state.get_round(), state.batch
    has_open_slots = current.is_timed and batch.sites and not batch.is_closed
    # The round's cohorts date from its opening, so they may have expired.
    is_stale = abs(state.time - current.time) > SECONDS_PER_DAY
    # A leaving site's last training round must not leave it a new queue.
    if has_open_slots or is_stale or state.leaving_sites:
        return None
    federation, budget, late_sites = state.get_federation(), state.budget, state.backlogs
    return batching.plan_draw(
        federation, budget, state.time, current.is_timed, state.is_scheduled, late_sites
    )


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
    current, federation = state.get_round(), state.get_federation()
    if current.due_test:
        return Step(current.due_test)
    context = create_context(state)
    if queries := get_learner(federation).plan_queries(state.learner, context):
        return Step(QueryGroup(tuple(queries)) if len(queries) > 1 else queries[0])
    opens_batch = state.batch.is_closed and current.is_timed
    empty_until = batching.plan_empty_until(federation, current.time) if opens_batch else 0
    return Step(_plan_final_query(state, context), empty_until)


def _plan_final_query(state: PublicState, context: RoundContext) -> FinalQuery:
    learner, plan = get_learner(state.get_federation()), _plan_draw(state)
    picks = learner.plan_picks(state.learner, context) if plan else None
    if plan is None or picks is None or count_expiry_gap_days(state):
        return ConfirmationQuery()
    count = float(picks.expected_count) * plan.pool_share
    min_count = _MIN_PLANNED_SHARE * picks.planned_share * plan.pick_count
    if plan.padding != "none" and count < min_count:
        return ConfirmationQuery()
    day, group_counts = state.budget.day, picks.group_counts if plan.padding == "fillers" else ()
    limits = compute_group_limits(state.get_federation(), plan.class_limit, group_counts)
    arguments = picks.tails, picks.tail_counts, count, limits, plan.reserved_count or msgspec.UNSET
    return DrawQuery(plan.padding, plan.sites, day, *arguments)


def count_expiry_gap_days(state: PublicState) -> int:
    """Return the length of the gap between rounds that has left the pools empty, or 0.

    A draw would then find nothing, and wrong clocks would charge its slots to the true day.
    One lifetime after the gap, the excluded units are deleted, and the gap no longer matters.
    """
    lifetime_days, today = state.get_federation().privacy.unit_lifetime_days, state.budget.day
    # Day 0 is the initial value of `Budget.day`, not the day of a round.
    days = [day for day, *_ in reversed(state.budget.drawn.earlier_days) if 0 < day < today]
    for day, previous_day in itertools.pairwise([today, *days]):
        if day - previous_day >= max(2, lifetime_days) > today - day:
            is_empty = is_pool_empty_since(state.learner, day, state.round_index)
            return day - previous_day if is_empty else 0
    return 0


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
