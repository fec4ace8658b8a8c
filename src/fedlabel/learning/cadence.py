"""The cadence that a federation's calendars give, if every site works as it has declared."""

import msgspec
import numpy as np
from msgspec.structs import replace

from fedlabel.core.batches import Batch, Budget, Release
from fedlabel.core.federation import SECONDS_PER_DAY, Federation, Member
from fedlabel.core.mechanisms.reservation import Forecast
from fedlabel.learning import batching, capacity
from fedlabel.learning.calendars import compute_staffed_seconds

_WEEK_SECONDS = 7 * SECONDS_PER_DAY
_WEEK_COUNT = 2
_ASSIGNABLE_SHARE = 0.97
_MIN_ROUND_SECONDS = 600
"""Shorter rounds are forecast as if they took this long."""


class Cadence(msgspec.Struct, frozen=True):
    models_per_day: float
    longest_gap_hours: float
    budget_share: float
    """Like `models_per_day`, it counts only days on which some site works."""
    limiting_site: str | None
    """The site with the least labeling time for its share of the picks."""
    longest_admission_days: int
    """The most that a new frame waits until it can be picked."""


def forecast_cadence(federation: Federation, start_time: int) -> Cadence:
    """Plan the two weeks from the day of `start_time`, with no late batch."""
    start_time -= start_time % SECONDS_PER_DAY
    period = max(_MIN_ROUND_SECONDS, federation.timing.round_seconds)
    federation = replace(federation, timing=replace(federation.timing, round_seconds=period))
    end_time, day_count = start_time + _WEEK_COUNT * _WEEK_SECONDS, 7 * _WEEK_COUNT
    limiting_site, timing = None, federation.timing
    if members := federation.staffed_members:
        (site_days,) = capacity.compute_site_days(federation, start_time, [end_time])
        capacities = capacity.compute_capacities(federation, site_days)
        index = int(np.argmin(capacities / capacity.compute_max_shares(federation)))
        limiting_site, day_count = members[index].name, max(1, round(site_days.max().item(), 6))
    periods = map(timing.get_admission_period, range(start_time, end_time, SECONDS_PER_DAY))
    period_count = max(federation.find_next_admission_period(item) - item for item in periods)
    batch, budget, pick_count, deadlines = Batch(), Budget(), 0, []
    for time in range(start_time, end_time, period):
        if time // SECONDS_PER_DAY != budget.day:
            budget = Budget(day=time // SECONDS_PER_DAY)
        if time >= batch.deadline:
            deadline = batching.plan_deadline(federation, time)
            batch = Batch(0, time, deadline, deadline, is_timed=True, is_closed=False)
            deadlines.append(deadline)
        limits = batching.compute_pick_limits(federation, batch, budget, time, is_scheduled=True)
        if count := limits.max_count:
            release = Release(time, Forecast(count, limits.compute_exclusive_limit(count), 0, 0))
            batch, bound = replace(batch, releases=(*batch.releases, release)), budget.upper_bound
            budget = replace(budget, carried_bound=bound + count, upper_bound=bound + count)
            pick_count += count
    return Cadence(
        models_per_day=sum(time <= end_time for time in deadlines) / day_count,
        longest_gap_hours=int(np.diff(deadlines, prepend=start_time).max()) / 3600,
        budget_share=pick_count / (day_count * federation.daily_label_budget),
        limiting_site=limiting_site,
        longest_admission_days=period_count * timing.admission_days,
    )


def find_rota(federation: Federation, member: Member) -> Member | None:
    """Return the least capacities with which `member` can take a full batch in every round."""
    index = federation.staffed_members.index(member)
    share = capacity.compute_max_shares(federation, batching.LEARNING_SHARE)[index]
    day_load = share * _ASSIGNABLE_SHARE * federation.daily_label_budget
    days = np.array(min(1, federation.timing.round_seconds / compute_staffed_seconds(member)))
    total = capacity.add_day_margin(day_load)
    for speed in range(60, 3601, 60):
        rota = replace(member, daily_label_capacity=total, hourly_label_capacity=speed)
        if capacity.compute_capacity(federation, rota, days) >= days * day_load:
            return rota
    return None
