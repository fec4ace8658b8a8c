"""Whether a round draws a batch, with which slots and allowances, and when the batch should end."""

import datetime
import functools
from typing import NamedTuple

import numpy as np

from fedlabel.core.accounting import MAX_FILLER_WEIGHT
from fedlabel.core.batches import Batch, Budget
from fedlabel.core.federation import EPOCH_DATE, SECONDS_PER_DAY, Federation, Member
from fedlabel.core.mechanisms.draw import MAX_SLOT_COUNT, Padding, SiteSlots
from fedlabel.errors import InvalidInputError
from fedlabel.learning import reservations, slot_plans
from fedlabel.learning.calendars import (
    compute_daily_slot_count,
    compute_slack_seconds,
    compute_staffed_seconds,
    compute_working_days,
    get_daily_capacity,
    get_frame_seconds,
)
from fedlabel.learning.slot_plans import MIN_PICK_COUNT, SlotPlan

_SEARCH_STEP_SECONDS = 1800
_SEARCH_DAY_COUNTS = (8, 64, 512)
_MIN_LAST_PICK_COUNT = 8
_MIN_ON_CALL_SHARE = 1 / 3
"""Blanks are used if they give a day at least this share of the picks that fillers would."""
_MIN_STAFFED_SHARE = 0.99
_BLANK_ROUND_SHARE = 0.8
"""The usual time for the slots of a batch with blanks, without the slack."""
_EPSILON = 1e-6


class DrawPlan(NamedTuple):
    padding: Padding
    sites: dict[str, SiteSlots]
    pick_count: float
    class_limit: float
    ordinary_count: int = 0
    reserved_count: int = 0


def validate_daily_budget(federation: Federation) -> None:
    if federation.daily_label_budget < (site_count := len(federation.staffed_members)):
        raise InvalidInputError(
            f"daily_label_budget must be at least {site_count}, one label for each site with "
            f"experts, not {federation.daily_label_budget}"
        )
    reservations.validate_request_quota(federation)


def is_anyone_working(federation: Federation, time: int) -> bool:
    """Scheduled picks wait until somebody can label them, and then come from a newer pool."""
    date = EPOCH_DATE + datetime.timedelta(time // SECONDS_PER_DAY)
    end_times = np.array([time + federation.timing.round_seconds // 2 + 1])
    return any(
        compute_working_days(site, time, end_times).any()
        if site.shifts
        else not site.is_closed(date)
        for site in federation.staffed_members
    )


@functools.lru_cache(maxsize=32)
def list_common_rounds(federation: Federation, day: int) -> np.ndarray:
    """Return the times of the day's rounds after which every site has experts on call."""
    members, period = federation.staffed_members, federation.timing.round_seconds
    if not all(site.hourly_label_capacity and site.shifts for site in members):
        return np.zeros(0, int)
    start = day * SECONDS_PER_DAY
    times = np.arange(start + -start % period, start + SECONDS_PER_DAY + period, period)
    is_common = times[:-1] < start + SECONDS_PER_DAY
    for site in members:
        seconds = np.diff(compute_working_days(site, start, times)) * compute_staffed_seconds(site)
        is_common &= seconds >= _MIN_STAFFED_SHARE * period
    return np.asarray(times[:-1][is_common])


@functools.lru_cache(maxsize=32)
def find_on_call_plan(federation: Federation, day: int) -> SlotPlan | None:
    """Return the plan of all of the day's picks, if each common round can draw some."""
    if not (round_count := len(list_common_rounds(federation, day))):
        return None
    plan = slot_plans.plan_on_call_day(federation, round_count)
    filled = slot_plans.plan_filled_batch(federation)
    filled_count = filled.pick_count * slot_plans.count_daily_batches(federation, filled)
    return (
        plan if plan.pick_count >= max(MIN_PICK_COUNT, _MIN_ON_CALL_SHARE * filled_count) else None
    )


def _divide_budget(federation: Federation, budget: Budget, shares: np.ndarray) -> np.ndarray | None:
    """Return each staffed site's allowance: what it may have claimed, and its share of the rest."""
    names = [site.name for site in federation.staffed_members]
    counts = np.array([max(1, budget.get_site(name).claim_count) for name in names])
    bound = budget.compute_claim_bound(dict(zip(names, counts.tolist(), strict=True)))
    if (spare_count := federation.daily_label_budget - bound) < 0:
        return None
    shares = reservations.add_quota_shares(federation, shares)
    shortfalls = np.maximum(0, shares * (spare_count + counts.sum()) - counts)
    additions = spare_count * shortfalls / max(shortfalls.sum(), _EPSILON)
    return np.asarray(counts + additions + _EPSILON, int)


def _create_plan(
    federation: Federation, padding: Padding, plan: SlotPlan, *columns: np.ndarray
) -> DrawPlan:
    rows = np.column_stack([plan.slot_counts, *columns]).tolist()
    names = [site.name for site in federation.staffed_members]
    sites = {name: SiteSlots(*row) for name, row in zip(names, rows, strict=True)}
    return DrawPlan(padding, sites, float(plan.pick_count), float(plan.class_limit))


def _plan_manual_draw(federation: Federation, budget: Budget) -> DrawPlan | None:
    plan = slot_plans.plan_manual_draw(federation)
    if (allowances := _divide_budget(federation, budget, plan.allowance_shares)) is None:
        return None
    count = min(plan.pick_count, allowances.sum() - budget.frame_estimate)
    if count < min(_MIN_LAST_PICK_COUNT, federation.daily_label_budget / 2):
        return None
    return _create_plan(federation, "none", plan._replace(pick_count=count), allowances, allowances)


def _plan_filled_draw(federation: Federation, budget: Budget) -> DrawPlan | None:
    plan = slot_plans.plan_filled_batch(federation)
    if (allowances := _divide_budget(federation, budget, plan.allowance_shares)) is None:
        return None
    draw_count = slot_plans.count_daily_batches(federation, plan)
    reserved_count = reservations.count_reserved_slots(federation, budget.draw_count, draw_count)
    plan = plan._replace(slot_counts=np.minimum(plan.slot_counts + reserved_count, MAX_SLOT_COUNT))
    sites = [budget.get_site(site.name) for site in federation.staffed_members]
    # A claim that the allowance refuses would show the number of frames among earlier blanks.
    counts = np.array(
        [site.drawn_count + site.backlog_count * site.is_backlog_private for site in sites]
    )
    # A batch that exceeds a whole day's budget is spread over the following days.
    is_day_unused = not budget.compute_claim_bound({})
    if not (is_day_unused or np.all(counts + plan.slot_counts <= allowances)):
        return None
    weights = np.full(len(sites), MAX_FILLER_WEIGHT)
    draw = _create_plan(federation, "fillers", plan, allowances, allowances, weights)
    return draw._replace(
        ordinary_count=slot_plans.count_ordinary_units(federation, plan),
        reserved_count=reserved_count,
    )


def _plan_blank_draw(
    federation: Federation, budget: Budget, day_plan: SlotPlan, round_count: int
) -> DrawPlan | None:
    """Spread what is left of `day_plan` over the `round_count` remaining rounds."""
    members, total = federation.staffed_members, day_plan.pick_count
    if (allowances := _divide_budget(federation, budget, day_plan.allowance_shares)) is None:
        return None
    backlogs = [budget.get_site(site.name).backlog_count for site in members]
    capacities = list(map(get_daily_capacity, members))
    # A backlog may be all frames, and a claim that the allowance refuses would show their number.
    draw_allowances = np.maximum(0, np.minimum(allowances, capacities) - backlogs)
    planned = np.minimum(day_plan.allowance_shares * federation.daily_label_budget, capacities)
    remaining_count = total * min(1, (draw_allowances / planned).min()) - budget.frame_estimate
    count = min(remaining_count, max(MIN_PICK_COUNT, remaining_count / round_count))
    draw_count = min(len(list_common_rounds(federation, budget.day)), total / MIN_PICK_COUNT)
    reserved_count = reservations.count_reserved_slots(federation, budget.draw_count, draw_count)
    while count >= _MIN_LAST_PICK_COUNT:
        limit = day_plan.class_limit * count / total
        slot_counts = slot_plans.count_round_slots(federation, count, limit) + reserved_count
        if np.all(slot_counts <= day_plan.slot_counts):
            plan = SlotPlan(count, limit, slot_counts, day_plan.allowance_shares)
            draw = _create_plan(federation, "blanks", plan, allowances, draw_allowances)
            return draw._replace(reserved_count=reserved_count)
        count *= 0.97
    return None


def plan_draw(
    federation: Federation, budget: Budget, time: int, is_timed: bool, is_scheduled: bool
) -> DrawPlan | None:
    """Return the draw of a round at `time`. A timed round's batch must have no slots yet."""
    if not federation.staffed_members:
        return None
    if not is_timed:
        return _plan_manual_draw(federation, budget)
    if day_plan := find_on_call_plan(federation, budget.day):
        times, period = list_common_rounds(federation, budget.day), federation.timing.round_seconds
        remaining_times = times[times > time - period / 2]
        if len(remaining_times) and remaining_times[0] <= time + period / 2:
            return _plan_blank_draw(federation, budget, day_plan, len(remaining_times))
        return None if is_scheduled else _plan_blank_draw(federation, budget, day_plan, len(times))
    if is_scheduled and not is_anyone_working(federation, time):
        return None
    return _plan_filled_draw(federation, budget)


@functools.lru_cache(maxsize=16)
def find_end_time(
    federation: Federation, start_time: int, day_counts: tuple[float, ...], padding: Padding
) -> int:
    """Return the first round by which each staffed site has worked for its `day_counts`.

    The slack of a batch with `padding` must have passed too.
    """
    period = federation.timing.round_seconds
    step = period * max(1, _SEARCH_STEP_SECONDS // period)

    def find_index(site: Member, day_count: float, times: np.ndarray) -> int:
        seconds = get_frame_seconds(site, federation.timing)
        end_times = times - compute_slack_seconds(seconds, federation.timing, padding)
        working_days = compute_working_days(site, start_time, end_times)
        return int(working_days.searchsorted(day_count - _EPSILON))

    for search_day_count in _SEARCH_DAY_COUNTS:
        offsets = np.arange(step, search_day_count * SECONDS_PER_DAY, step)
        times = start_time - start_time % period + offsets
        index = max(
            (
                find_index(site, days, times)
                for site, days in zip(federation.staffed_members, day_counts, strict=True)
            ),
            default=offsets.searchsorted(SECONDS_PER_DAY),
        )
        if index < len(times):
            return int(times[index])
        step *= 8
    return int(times[-1])


def plan_empty_until(federation: Federation, time: int) -> int:
    """An import's version waits for a working day of every site, so that its time names none."""
    return find_end_time(federation, time, (1.0,) * len(federation.staffed_members), "none")


def forecast_end_time(federation: Federation, batch: Batch, slowdown: float = 1.0) -> int:
    """Return when `batch` closes if the teams need `slowdown` times their declared time."""
    if not batch.sites:
        return batch.empty_until
    period = federation.timing.round_seconds
    day_counts = tuple(
        min(1, period / compute_staffed_seconds(site)) * _BLANK_ROUND_SHARE * slowdown
        if batch.padding == "blanks"
        else slots.slot_count * slowdown / compute_daily_slot_count(site, federation.timing)
        for site in federation.staffed_members
        for slots in [batch.sites.get(site.name, SiteSlots(0, 1, 1))]
    )
    day_count = max((site.slot_count - 1) // site.claim_allowance for site in batch.sites.values())
    last_day = batch.drawn_at // SECONDS_PER_DAY + day_count * (batch.padding == "fillers")
    time = find_end_time(federation, batch.drawn_at, day_counts, batch.padding)
    return max(time, last_day * SECONDS_PER_DAY + period, batch.first_test_time)
