"""The cadence that a federation's calendars give, if every site works as it has declared."""

import msgspec
import numpy as np
from msgspec.structs import replace

from fedlabel.core.batches import Batch, Budget, Release
from fedlabel.core.federation import SECONDS_PER_DAY, Federation
from fedlabel.core.mechanisms.reservation import Forecast
from fedlabel.learning import batching
from fedlabel.learning.calendars import compute_working_days, get_daily_capacity

_WEEK_SECONDS = 7 * SECONDS_PER_DAY
_WEEK_COUNT = 2
_MIN_ROUND_SECONDS = 600
"""Shorter rounds are forecast as if they took this long."""


class Cadence(msgspec.Struct, frozen=True):
    models_per_day: float
    longest_gap_hours: float
    budget_share: float
    limiting_site: str | None
    """The site with the least labeling time for its share of the picks."""


def forecast_cadence(federation: Federation, start_time: int) -> Cadence:
    """Plan the two weeks from the day of `start_time`, with no late batch."""
    start_time -= start_time % SECONDS_PER_DAY
    period = max(_MIN_ROUND_SECONDS, federation.timing.round_seconds)
    federation = replace(federation, timing=replace(federation.timing, round_seconds=period))
    end_time, day_count = start_time + _WEEK_COUNT * _WEEK_SECONDS, 7 * _WEEK_COUNT
    batch, budget, pick_count, durations = Batch(), Budget(), 0, []
    for time in range(start_time, end_time, period):
        if time // SECONDS_PER_DAY != budget.day:
            budget = Budget(day=time // SECONDS_PER_DAY)
        if time >= batch.deadline:
            deadline = batching.plan_deadline(federation, time)
            batch = Batch(0, time, deadline, deadline, is_timed=True, is_closed=False)
            durations.append(deadline - time)
        limits = batching.compute_pick_limits(federation, batch, budget, time, is_scheduled=True)
        if count := limits.max_count:
            release = Release(time, Forecast(count, limits.compute_exclusive_limit(count), 0, 0))
            batch, bound = replace(batch, releases=(*batch.releases, release)), budget.upper_bound
            budget = replace(budget, carried_bound=bound + count, upper_bound=bound + count)
            pick_count += count
    return Cadence(
        models_per_day=len(durations) * SECONDS_PER_DAY / sum(durations),
        longest_gap_hours=max(durations) / 3600,
        budget_share=pick_count / (day_count * federation.daily_label_budget),
        limiting_site=_find_limiting_site(federation, start_time, end_time),
    )


def _find_limiting_site(federation: Federation, start_time: int, end_time: int) -> str | None:
    if not (members := batching.list_staffed_members(federation)):
        return None
    label_counts = [
        get_daily_capacity(site) * compute_working_days(site, start_time, np.array([end_time]))[0]
        for site in members
    ]
    return members[int(np.argmin(label_counts / batching.compute_max_shares(federation)))].name
