"""Whether a round draws a batch, with which slots and allowances, and when the batch should end."""

import datetime
import functools
import itertools
from collections.abc import Collection
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from fedlabel.core.accounting import MAX_FILLER_WEIGHT
from fedlabel.core.batches import Batch, Budget
from fedlabel.core.federation import EPOCH_DATE, SECONDS_PER_DAY, Federation, Member
from fedlabel.core.mechanisms.draw import Padding, SiteSlots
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
from fedlabel.learning.teams import (
    Teams,
    compute_pool_share,
    fit_filled_batch,
    select_pacing_teams,
    select_teams,
)

_SEARCH_STEP_SECONDS = 1800
_SEARCH_RANGES = ((0.1, 1), (8, 1), (64, 8), (512, 64))
"""The days of each search for the end of a batch, and the factor of its step."""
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
    pool_share: float = 1.0
    """The part of the pool at `sites`. The picks of all pools are `pick_count` divided by it."""
    reserved_count: int = 0


class _TeamLoad(NamedTuple):
    site: Member
    day_count: float
    wait_seconds: int | None = None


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


def _mark_on_call(site: Member, times: np.ndarray) -> np.ndarray:
    """Return whether the site has experts on call from each of `times` until the next."""
    if not (site.hourly_label_capacity and site.shifts):
        return np.zeros(len(times) - 1, np.bool_)
    seconds = np.diff(compute_working_days(site, times[0], times)) * compute_staffed_seconds(site)
    return np.asarray(seconds >= _MIN_STAFFED_SHARE * np.diff(times))


@functools.lru_cache(maxsize=32)
def list_common_rounds(federation: Federation, day: int) -> np.ndarray:
    """Return the times of the day's rounds after which every pacing site has experts on call."""
    start, period = day * SECONDS_PER_DAY, federation.timing.round_seconds
    times = np.arange(start + -start % period, start + SECONDS_PER_DAY + period, period)
    is_common = times[:-1] < start + SECONDS_PER_DAY
    for site in federation.pacing_members:
        is_common &= _mark_on_call(site, times)
    return np.asarray(times[:-1][is_common])


@functools.lru_cache(maxsize=32)
def is_on_call_day(federation: Federation, day: int) -> bool:
    """Return whether each common round can draw some picks, whichever optional sites take part."""
    federation = select_pacing_teams(federation)
    if not (federation.staffed_members and len(times := list_common_rounds(federation, day))):
        return False
    plan = slot_plans.plan_on_call_day(federation, len(times))
    filled = slot_plans.plan_filled_batch(federation)
    filled_count = filled.pick_count * slot_plans.count_daily_batches(federation, filled)
    return plan.pick_count >= max(MIN_PICK_COUNT, _MIN_ON_CALL_SHARE * filled_count)


def _divide_budget(teams: Teams, budget: Budget, shares: np.ndarray) -> np.ndarray | None:
    """Return each team's allowance: its share of the budget, or what it may have claimed."""
    names = [site.name for site in teams.federation.staffed_members]
    counts = np.array([max(1, budget.get_site(name).claim_count) for name in names])
    bound = budget.compute_claim_bound(dict(zip(names, counts.tolist(), strict=True)))
    if (spare_count := teams.daily_label_budget - bound) < 0:
        return None
    shares = reservations.add_quota_shares(teams.federation, shares)
    # The sum of the allowances is piecewise linear in the total that the shares divide.
    totals = np.append(np.sort(counts / shares), (counts / shares).max() + spare_count)
    sums = np.maximum(counts, totals[:, None] * shares).sum(axis=1)
    total = np.interp(spare_count + counts.sum(), sums, totals)
    return np.asarray(np.maximum(counts, total * shares) + _EPSILON, int)


def _create_plan(
    federation: Federation, padding: Padding, plan: SlotPlan, *columns: np.ndarray
) -> DrawPlan:
    rows = np.column_stack([plan.slot_counts, *columns]).tolist()
    names = [site.name for site in federation.staffed_members]
    sites = {name: SiteSlots(*row) for name, row in zip(names, rows, strict=True)}
    return DrawPlan(padding, sites, float(plan.pick_count), float(plan.class_limit))


def _plan_manual_draw(teams: Teams, budget: Budget) -> DrawPlan | None:
    plan = slot_plans.plan_manual_draw(federation := teams.federation)
    if (allowances := _divide_budget(teams, budget, plan.allowance_shares)) is None:
        return None
    count = min(plan.pick_count, allowances.sum() - budget.frame_estimate)
    if count < min(_MIN_LAST_PICK_COUNT, federation.daily_label_budget / 2):
        return None
    return _create_plan(federation, "none", plan._replace(pick_count=count), allowances, allowances)


def _plan_filled_draw(teams: Teams, budget: Budget) -> DrawPlan | None:
    plan = slot_plans.plan_filled_draw(federation := teams.federation, budget.draw_count)
    if (allowances := _divide_budget(teams, budget, plan.allowance_shares)) is None:
        return None
    sites = [budget.get_site(site.name) for site in federation.staffed_members]
    # A claim that the allowance refuses would show the number of frames among earlier blanks.
    counts = np.array(
        [site.drawn_count + site.backlog_count * site.is_backlog_private for site in sites]
    )
    # A batch that exceeds a whole day's budget is spread over the following days.
    is_pacing = slot_plans.mark_pacing_sites(federation)
    pacing_counts = (site.claim_count for site in itertools.compress(sites, is_pacing))
    is_day_unused = not (budget.drawn.carried_count or any(pacing_counts))
    has_room = counts + plan.slot_counts <= allowances
    if not (is_day_unused or has_room[is_pacing].all()):
        return None
    weights = np.full(len(sites), MAX_FILLER_WEIGHT)
    draw = _create_plan(federation, "fillers", plan, allowances, allowances, weights)
    return draw._replace(
        sites=dict(itertools.compress(draw.sites.items(), has_room | (counts == 0))),
        ordinary_count=slot_plans.count_ordinary_units(federation, plan),
        reserved_count=plan.reserved_count,
    )


def _plan_blank_draw(
    teams: Teams, budget: Budget, day_plan: SlotPlan, round_count: int
) -> DrawPlan | None:
    """Plan one of the equal draws of `day_plan`, with `round_count` rounds left in the day.

    Picks that an earlier draw has omitted are not drawn later, since a site may have no room.
    """
    federation = teams.federation
    members, total = federation.staffed_members, day_plan.pick_count
    if (allowances := _divide_budget(teams, budget, day_plan.allowance_shares)) is None:
        return None
    backlogs = [budget.get_site(site.name).backlog_count for site in members]
    capacities = list(map(get_daily_capacity, members))
    # A backlog may be all frames, and a claim that the allowance refuses would show their number.
    draw_allowances = np.maximum(0, np.minimum(allowances, capacities) - backlogs)
    planned = np.minimum(day_plan.allowance_shares * federation.daily_label_budget, capacities)
    is_pacing = slot_plans.mark_pacing_sites(federation)
    share = min(1, (draw_allowances / planned)[is_pacing].min())
    draw_count = min(len(list_common_rounds(federation, budget.day)), total / MIN_PICK_COUNT)
    count = max(MIN_PICK_COUNT, total * share / max(draw_count, 1))
    remaining_count = total * share - max(budget.frame_estimate, budget.draw_count * count)
    later_count = min(round_count - 1, max(0, round(remaining_count / count) - 1))
    draw_allowances -= is_pacing * slot_plans.count_withheld_slots(
        federation, draw_allowances, budget.draw_count + 1, later_count
    )
    count = min(remaining_count, count)
    reserved_count = reservations.count_reserved_slots(federation, budget.draw_count, draw_count)
    while count >= _MIN_LAST_PICK_COUNT:
        limit = day_plan.class_limit * count / total
        slot_counts = slot_plans.count_round_slots(federation, count, limit) + reserved_count
        if np.all((slot_counts <= day_plan.slot_counts)[is_pacing]):
            plan = SlotPlan(count, limit, slot_counts, day_plan.allowance_shares)
            draw = _create_plan(federation, "blanks", plan, allowances, draw_allowances)
            return draw._replace(reserved_count=reserved_count)
        count *= 0.97
    return None


def plan_draw(
    federation: Federation,
    budget: Budget,
    time: int,
    is_timed: bool,
    is_scheduled: bool,
    late_sites: Collection[str] = (),
) -> DrawPlan | None:
    """Return the draw of a round at `time`. A timed round's batch must have no slots yet."""
    is_on_call = is_timed and is_on_call_day(federation, budget.day)
    # A day's plan with blanks holds for all of its rounds, so it keeps the sites that are late now.
    teams = select_teams(federation, budget, () if is_on_call else late_sites)
    if not teams.federation.staffed_members:
        return None
    if not is_timed:
        plan = _plan_manual_draw(teams, budget)
    elif is_on_call:
        plan = _plan_on_call_draw(teams, budget, time, is_scheduled)
    elif is_scheduled and not is_anyone_working(teams.federation, time):
        return None
    else:
        plan = _plan_filled_draw(fit_filled_batch(teams, budget), budget)
    if plan is None:
        return None
    sites = {
        site.name: replace(slots, wait_seconds=_plan_wait(site, federation, plan.padding, time))
        for site in federation.staffed_members
        if site.name not in late_sites and (slots := plan.sites.get(site.name))
    }
    share = compute_pool_share(federation, sites)
    count = plan.pick_count * share / compute_pool_share(federation, plan.sites)
    return plan._replace(sites=sites, pick_count=count, pool_share=share) if sites else None


def _plan_wait(site: Member, federation: Federation, padding: Padding, time: int) -> int | None:
    """A batch with blanks lasts one round, so it waits for no optional team that is off duty."""
    if site.is_optional and padding == "blanks":
        times = np.array([time, time + federation.timing.round_seconds])
        return site.max_wait_seconds if _mark_on_call(site, times)[0] else 0
    return site.max_wait_seconds


def _plan_on_call_draw(
    teams: Teams, budget: Budget, time: int, is_scheduled: bool
) -> DrawPlan | None:
    federation = teams.federation
    times, period = list_common_rounds(federation, budget.day), federation.timing.round_seconds
    day_plan = slot_plans.plan_on_call_day(federation, len(times))
    remaining_times = times[times > time - period / 2]
    if len(remaining_times) and remaining_times[0] <= time + period / 2:
        return _plan_blank_draw(teams, budget, day_plan, len(remaining_times))
    return None if is_scheduled else _plan_blank_draw(teams, budget, day_plan, len(times))


@functools.lru_cache(maxsize=16)
def find_end_time(
    federation: Federation, start_time: int, loads: tuple[_TeamLoad, ...], padding: Padding
) -> int:
    """Return the first round by which each team has worked off its load, or its wait has passed.

    The slack of a batch with `padding` must have passed too.
    """
    period = federation.timing.round_seconds
    step = period * max(1, _SEARCH_STEP_SECONDS // period)

    def find_index(load: _TeamLoad, times: np.ndarray) -> int:
        seconds = get_frame_seconds(load.site, federation.timing)
        end_times = times - compute_slack_seconds(seconds, federation.timing, padding)
        working_days = compute_working_days(load.site, start_time, end_times)
        index = working_days.searchsorted(load.day_count - _EPSILON)
        if load.wait_seconds is None:
            return int(index)
        return int(min(index, times.searchsorted(start_time + load.wait_seconds)))

    for day_count, factor in _SEARCH_RANGES:
        end_offset = max(2 * step, int(day_count * SECONDS_PER_DAY))
        offsets = np.arange(step * factor, end_offset, step * factor)
        times = start_time - start_time % period + offsets
        index = max(
            (find_index(load, times) for load in loads),
            default=offsets.searchsorted(SECONDS_PER_DAY),
        )
        if index < len(times):
            return int(times[index])
    return int(times[-1])


def plan_empty_until(federation: Federation, time: int) -> int:
    """An import's version waits for a working day of every site, so that its time names none."""
    loads = tuple(_TeamLoad(site, 1.0) for site in federation.pacing_members)
    return find_end_time(federation, time, loads, "none")


def forecast_end_time(federation: Federation, batch: Batch, slowdown: float = 1.0) -> int:
    """Return when `batch` closes if the teams need `slowdown` times their declared time."""
    if not batch.sites:
        return batch.empty_until
    period = federation.timing.round_seconds

    def compute_load(site: Member) -> _TeamLoad:
        slots = batch.sites.get(site.name, SiteSlots(0, 1, 1, wait_seconds=0))
        day_count = slots.slot_count / compute_daily_slot_count(site, federation.timing)
        if batch.padding == "blanks":
            day_count = min(1, period / compute_staffed_seconds(site)) * _BLANK_ROUND_SHARE
        return _TeamLoad(site, day_count * slowdown, slots.wait_seconds)

    required = (site for site in batch.sites.values() if site.wait_seconds is None)
    day_count = max(((site.slot_count - 1) // site.claim_allowance for site in required), default=0)
    last_day = batch.drawn_at // SECONDS_PER_DAY + day_count * (batch.padding == "fillers")
    loads = tuple(map(compute_load, federation.staffed_members))
    time = find_end_time(federation, batch.drawn_at, loads, batch.padding)
    return max(time, last_day * SECONDS_PER_DAY + period, batch.first_test_time)
