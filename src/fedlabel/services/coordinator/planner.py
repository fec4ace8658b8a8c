"""Decides the next entry of the public log. Every function here is pure."""

import numpy as np
from msgspec.structs import replace

from fedlabel.core import codec
from fedlabel.core.accounting import NOISE_STD
from fedlabel.core.federation import SECONDS_PER_DAY, Federation
from fedlabel.learning.selection import pacing, threshold
from fedlabel.learning.selection.score_bound import compute_score_bound
from fedlabel.services.protocol.entries import Closing, Entry, Opening, ReservationQuery, Step
from fedlabel.services.protocol.plugins import compute_learner_changes, create_scorer, get_learner
from fedlabel.services.protocol.state import PublicState, apply_results

NO_TOTAL = np.zeros(0, np.int64)


def compute_majority_time(site_times: list[int]) -> int:
    """Return the latest time that more than half of the clocks have reached."""
    return sorted(site_times)[(len(site_times) - 1) // 2]


def plan_opening(
    state: PublicState, desired: Federation, round_index: int, is_scheduled: bool
) -> Opening:
    """Switch to the `desired` federation once every leaving site's labels have been trained on."""
    current = state.federation
    if desired == current or not desired.can_replace(current):
        return Opening(round_index, is_scheduled)
    removed = set(current.site_names if current else ()) - set(desired.site_names)
    leaving = tuple(sorted(removed - set(state.departed_sites)))
    if leaving and removed.isdisjoint(desired.evicted_sites):
        return Opening(round_index, is_scheduled, leaving_sites=leaving)
    return Opening(round_index, is_scheduled, federation=desired)


def plan_abort(state: PublicState) -> Entry:
    return Entry(state.next_index, state.head_digest, state.time, Closing("aborted"), NO_TOTAL)


def plan_entry(state: PublicState, time: int, total: np.ndarray, opening: Opening | None) -> Entry:
    """Return the entry that opens `total`, or a round, and plans the next action."""
    time = max(time, state.time)
    entry = Entry(
        state.next_index, state.head_digest, time, Closing("committed"), total, {}, opening
    )
    entry = replace(entry, learner_changes=compute_learner_changes(state, entry))
    return codec.normalize_value(_plan_action(state, entry))


def _plan_action(state: PublicState, entry: Entry) -> Entry:
    if isinstance(state.pending_query, ReservationQuery):
        return _plan_release(state, state.pending_query, entry)
    current = apply_results(state, entry)
    if not current.get_round().has_selection_step:
        learner = get_learner(current.get_federation())
        if query := learner.plan_query(current.learner, current.get_round().context):
            return replace(entry, action=Step(query, NOISE_STD))
    return _plan_selection(state, current, entry)


def _plan_selection(previous: PublicState, current: PublicState, entry: Entry) -> Entry:
    """Plan a histogram or the reservation. Without either, `entry` commits with no picks."""
    federation, is_scheduled = current.get_federation(), current.get_round().is_scheduled
    day = entry.time // SECONDS_PER_DAY
    budget = current.budget if current.budget.day == day else pacing.BudgetState(day=day)
    entry = replace(entry, budget=budget)
    target_count = pacing.plan_target(budget, federation, entry.time, is_scheduled)
    if not target_count:
        return entry
    min_key: int | None = 0
    if federation.allocation == "global":
        if isinstance(answered := previous.pending_query, threshold.HistogramQuery):
            counts = entry.total / answered.weight
            search = threshold.apply_histogram(current.search, answered, counts, federation)
        else:
            max_error = pacing.plan_max_error(budget, federation, target_count)
            max_score = compute_score_bound(create_scorer(current))
            search = threshold.SearchState(target_count, max_error, max_score)
        entry = replace(entry, search=search)
        if histogram := threshold.plan_histogram(search, federation):
            return replace(entry, action=Step(histogram, NOISE_STD))
        min_key = threshold.get_threshold(search)
        target_count = threshold.estimate_pick_count(search)
    pad_level = pacing.plan_pad_level(budget, federation, target_count)
    if min_key is None or pad_level is None:
        return entry
    step = Step(ReservationQuery(day, min_key, pad_level, target_count), NOISE_STD)
    return replace(
        entry, action=step, budget=pacing.charge_reservation(budget, pad_level, federation)
    )


def _plan_release(state: PublicState, query: ReservationQuery, entry: Entry) -> Entry:
    if entry.time // SECONDS_PER_DAY != query.budget_day:
        return entry
    padded_total = state.compute_day_total(entry.total)
    budget, is_accepted = pacing.apply_reservation(
        state.budget, query.pad_level, padded_total, state.get_federation(), query.target_count
    )
    return replace(entry, action=Closing("committed", releases_picks=is_accepted), budget=budget)
