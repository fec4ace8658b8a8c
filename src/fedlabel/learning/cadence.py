"""The cadence that a federation's calendars give, if every site works as it has declared."""

import math
from collections.abc import Iterator

import msgspec
import numpy as np
from msgspec.structs import replace

from fedlabel.core.batches import Batch, Budget
from fedlabel.core.federation import SECONDS_PER_DAY, Federation
from fedlabel.core.mechanisms.draw import DrawQuery
from fedlabel.core.mechanisms.sums import Tails
from fedlabel.learning import batching, slot_plans
from fedlabel.learning.calendars import compute_daily_slot_count, compute_working_days

_FORECAST_DAY_COUNT = 14
_MIN_ROUND_SECONDS = 600
"""Shorter rounds are forecast as if they took this long."""
_NO_TAILS = Tails(np.zeros(0, np.float32), np.zeros(0))


class Cadence(msgspec.Struct, frozen=True):
    models_per_day: float
    longest_gap_hours: float
    budget_share: float
    """Like `models_per_day`, it counts only days on which some site works."""
    pick_share: float
    """The part of `budget_share` that goes to picks, whose labels have the full weight."""
    limiting_site: str | None
    """The site with the least labeling time for its slots."""
    longest_admission_days: int
    """The most that a new frame waits until it can be picked."""


def create_query(plan: batching.DrawPlan, day: int) -> DrawQuery:
    """Return the draw of `plan` as far as batches and budgets read it."""
    return DrawQuery(plan.padding, plan.sites, day, _NO_TAILS, np.zeros(0), plan.pick_count)


def forecast_batches(
    federation: Federation, budget: Budget, start_time: int, end_time: int
) -> Iterator[tuple[Batch, int]]:
    """Yield each batch from the round at `start_time`, when none has slots, and its end."""
    period, time = federation.timing.round_seconds, start_time
    step = period * max(1, _MIN_ROUND_SECONDS // period)
    while time < end_time:
        if (day := time // SECONDS_PER_DAY) != budget.day:
            budget = budget.start_period(day, {})
        if not (plan := batching.plan_draw(federation, budget, time, True, True)):
            time += step
            continue
        query = create_query(plan, day)
        batch, budget = Batch().add_draw(query, 0, time), budget.add_draw(query)
        time = batching.forecast_end_time(federation, batch)
        if time // SECONDS_PER_DAY != day:
            budget = budget.start_period(time // SECONDS_PER_DAY, batch.sites)
            budget = budget.record_finished_slots(time)
        yield batch, time


def forecast_cadence(federation: Federation, start_time: int) -> Cadence:
    """Plan the two weeks from the day of `start_time`."""
    start_time -= start_time % SECONDS_PER_DAY
    period = max(_MIN_ROUND_SECONDS, federation.timing.round_seconds)
    federation = replace(federation, timing=replace(federation.timing, round_seconds=period))
    end_time, timing = start_time + _FORECAST_DAY_COUNT * SECONDS_PER_DAY, federation.timing
    limiting_site, day_count = None, float(_FORECAST_DAY_COUNT)
    if members := federation.staffed_members:
        capacities = [compute_daily_slot_count(site, timing) for site in members]
        loads = slot_plans.plan_filled_batch(federation).slot_counts / capacities
        loads *= slot_plans.mark_pacing_sites(federation)
        days = [compute_working_days(site, start_time, np.array([end_time])) for site in members]
        limiting_site, day_count = (
            members[loads.argmax()].name,
            max(1, round(float(np.max(days)), 6)),
        )
    periods = map(timing.get_admission_period, range(start_time, end_time, SECONDS_PER_DAY))
    period_count = max(federation.find_next_admission_period(item) - item for item in periods)
    forecast = list(forecast_batches(federation, Budget(), start_time, end_time))
    batches = [batch for batch, time in forecast if time <= end_time]
    end_times = (
        [start_time, *(time for _, time in forecast)] if forecast else [start_time, end_time]
    )
    day_count = max(day_count, len({batch.drawn_at // SECONDS_PER_DAY for batch in batches}))
    pick_count = sum(batch.pick_count for batch in batches)
    frame_count = sum(
        sum(site.slot_count for site in batch.sites.values())
        if batch.padding == "fillers"
        else batch.pick_count
        for batch in batches
    )
    return Cadence(
        models_per_day=len(batches) / day_count,
        longest_gap_hours=int(np.diff(end_times).max()) / 3600,
        budget_share=frame_count / (day_count * federation.daily_label_budget),
        pick_share=pick_count / (day_count * federation.daily_label_budget),
        limiting_site=limiting_site,
        longest_admission_days=math.ceil(period_count * timing.admission_seconds / SECONDS_PER_DAY),
    )
