"""How many slots each site gets in a batch, from the federation file alone. See journal/slots.md.

A site must have full-weight slots for its usual share of the picks and for all picks of one class,
so that a defect's picks do not depend on which site holds it. An optional site gets what its team
can take, and limits nobody.
"""

import bisect
import functools
import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from fedlabel.core.federation import SECONDS_PER_DAY, Federation
from fedlabel.core.mechanisms.draw import MAX_SLOT_COUNT
from fedlabel.core.mechanisms.slots import get_slot_noise
from fedlabel.learning.calendars import (
    compute_daily_slot_count,
    compute_slack_seconds,
    count_on_duty_experts,
    get_daily_capacity,
    get_frame_seconds,
)
from fedlabel.learning.reservations import count_reserved_slots, deduct_quota

MIN_PICK_COUNT = 24
"""The size of a plan is only known to about 10, so small budgets pick in fewer rounds."""
_MIN_MANUAL_PICK_COUNT = 30
_BATCH_DAY_SHARE = 0.7
"""Of the smallest team's day, so that it finishes a batch on most days despite absences."""
_BATCH_SLOT_RANGE = (55, 95)
"""For that team, without the cutoff's margin."""
_MIN_SLOT_COUNT = 22
_MAX_DAILY_BATCH_COUNT = 4
_CLASS_SHARE = 0.3
"""Of that team's full-weight slots."""
_CLASS_EXCESS_FACTOR = 2
"""Every site has slots for this multiple of the class limit, and cuts a group beyond it."""
_FILLER_SAMPLE_FACTOR = 4
"""A draw takes more fillers than slots, and must leave those that may be of a known class."""
_DIRECTED_SHARE = 0.7
"""The picks that are not ordinary frames. The others rank last, and may lose their weight."""
_BATCH_MARGIN_STDS = 3.0
_DAY_CLASS_SHARE = 0.25
_DAY_MARGIN_STDS = 1.0
"""The daily allowance cuts all kinds of picks alike, so each site loses about the same share."""
_ROUND_MARGIN_STDS = 2.5
_WITHHELD_SHARE = 0.55
"""Of a draw's part of a site's allowance. The day's earlier draws cannot use it."""
_OPTIONAL_CLASS_SHARE = 0.5
"""An optional site has slots for this part of the class limit, and that part of a site's budget."""
_OPTIONAL_MARGIN_STDS = 1.0
_MIN_OPTIONAL_SLOT_COUNT = 8
_USUAL_OPTIONAL_SLOT_COUNT = 20
"""Both are without the cutoff's margin."""
_RESPONSE_SECONDS = 540
"""From a round until its experts on call have started, which takes them up to 10 minutes."""


class SlotPlan(NamedTuple):
    """The arrays have one element for each staffed site."""

    pick_count: float
    class_limit: float
    slot_counts: np.ndarray
    allowance_shares: np.ndarray
    """In proportion to these, the sites divide the daily budget."""
    reserved_count: int = 0


@functools.lru_cache(maxsize=32)
def compute_site_shares(federation: Federation) -> np.ndarray:
    """Return each staffed site's usual share of the picks."""
    members = federation.staffed_members
    declared = [site.monthly_frame_count for site in members if site.monthly_frame_count]
    volumes = [site.monthly_frame_count or np.mean(declared or [1]) for site in members]
    if federation.allocation == "site-quota":
        volumes = [site.expert_count for site in members]
    return np.asarray(np.array(volumes, float) / sum(volumes))


@functools.lru_cache(maxsize=32)
def mark_pacing_sites(federation: Federation) -> np.ndarray:
    """Return whether each staffed site is among `Federation.pacing_members`."""
    names = {site.name for site in federation.pacing_members}
    return np.array([site.name in names for site in federation.staffed_members], np.bool_)


def count_affordable_optional_sites(federation: Federation) -> int:
    """Return for how many optional teams a day's budget has slots beside those of the others."""
    budget, teams = federation.daily_label_budget, federation.pacing_members
    has_fillers = not all(site.hourly_label_capacity and site.shifts for site in teams)
    noise = get_slot_noise(federation.privacy, has_fillers)
    if has_fillers:
        margin: float = noise.compute_cutoff_margin()
        spare_count = max(budget - len(teams) * (margin + _BATCH_SLOT_RANGE[1]), budget / 2)
    else:
        margin = noise.compute_day_margin(SECONDS_PER_DAY // federation.timing.round_seconds // 2)
        spare_count = budget / 2
    return max(1, int(spare_count // (margin + _USUAL_OPTIONAL_SLOT_COUNT)))


def _compute_site_budget(federation: Federation) -> float:
    """Return the part of the daily budget that a pacing site can count on."""
    weights = np.where(mark_pacing_sites(federation), 1, _OPTIONAL_CLASS_SHARE)
    return float(federation.daily_label_budget / weights.sum())


def _add_margin(counts: np.ndarray, std_count: float) -> np.ndarray:
    return np.asarray(counts + std_count * np.sqrt(counts))


def _compute_loads(federation: Federation, pick_count: float, class_limit: float) -> np.ndarray:
    """Return each site's expected picks if it alone holds a class that reaches `class_limit`."""
    limits = class_limit * np.where(mark_pacing_sites(federation), 1, _OPTIONAL_CLASS_SHARE)
    return np.asarray(limits + compute_site_shares(federation) * (pick_count - limits))


@functools.lru_cache(maxsize=32)
def plan_filled_batch(federation: Federation) -> SlotPlan:
    """Plan a batch whose spare slots take fillers. The smallest team needs most of a day for it."""
    federation = deduct_quota(federation)
    members, shares = federation.staffed_members, compute_site_shares(federation)
    budget = federation.daily_label_budget
    capacities = np.array([compute_daily_slot_count(site, federation.timing) for site in members])
    margin = get_slot_noise(federation.privacy, has_fillers=True).compute_cutoff_margin()
    is_pacing = mark_pacing_sites(federation)
    smallest = min(capacities[is_pacing].min(), _compute_site_budget(federation))
    size_range = np.add(_BATCH_SLOT_RANGE, margin)
    size = min(smallest, np.clip(_BATCH_DAY_SHARE * capacities[is_pacing].min(), *size_range))
    size = max(size, smallest / _MAX_DAILY_BATCH_COUNT, margin + _MIN_SLOT_COUNT)
    max_counts = np.minimum(size / smallest * capacities, MAX_SLOT_COUNT)

    def plan_slots(pick_count: int) -> SlotPlan:
        limit = max(_CLASS_SHARE * (size - margin), federation.max_exclusive_share * pick_count)
        limit = min(limit, pick_count)
        directed = _add_margin(limit + _DIRECTED_SHARE * shares * pick_count, _BATCH_MARGIN_STDS)
        counts = margin + np.maximum(limit + shares * pick_count, directed).astype(int)
        excess_count = margin + _add_margin(
            np.array(_CLASS_EXCESS_FACTOR * limit), _BATCH_MARGIN_STDS
        )
        counts = np.maximum(counts, int(min(size, excess_count)))
        loads = _compute_loads(federation, pick_count, limit)
        optional_counts = np.minimum(margin + _add_margin(loads, _OPTIONAL_MARGIN_STDS), max_counts)
        optional_counts = np.maximum(optional_counts, margin + _MIN_OPTIONAL_SLOT_COUNT)
        counts = np.where(is_pacing, counts, optional_counts.astype(int))
        return SlotPlan(pick_count, limit, counts, counts / counts.sum())

    def find_largest_plan(max_total: float) -> SlotPlan:
        def is_too_large(pick_count: int) -> bool:
            counts = plan_slots(pick_count).slot_counts
            return bool(np.any(is_pacing & (counts > max_counts)) or counts.sum() > max_total)

        return plan_slots(max(1, bisect.bisect(range(10**7), False, key=is_too_large) - 1))

    # Only whole batches fit in a day's budget, so a slightly smaller one may give more picks.
    plan = find_largest_plan(size / smallest * budget)
    smaller = find_largest_plan(budget / (budget // plan.slot_counts.sum() + 1))
    return max(
        plan, smaller, key=lambda item: item.pick_count * count_daily_batches(federation, item)
    )


def count_daily_batches(federation: Federation, plan: SlotPlan) -> float:
    """Return how many batches with fillers the budget and the slowest site allow in a day."""
    federation = deduct_quota(federation)
    members, timing = federation.pacing_members, federation.timing
    capacities = [compute_daily_slot_count(site, timing) for site in members]
    count = federation.daily_label_budget / plan.slot_counts.sum()
    slot_counts = plan.slot_counts[mark_pacing_sites(federation)]
    return float(min(math.floor(count) or count, (capacities / slot_counts).min()))


def plan_filled_draw(federation: Federation, draw_index: int) -> SlotPlan:
    """Add to `plan_filled_batch` the slots that the day's draw `draw_index` reserves."""
    plan = plan_filled_batch(federation)
    count = count_reserved_slots(federation, draw_index, count_daily_batches(federation, plan))
    slot_counts = np.minimum(plan.slot_counts + count, MAX_SLOT_COUNT)
    return plan._replace(slot_counts=slot_counts, reserved_count=count)


def count_ordinary_units(federation: Federation, plan: SlotPlan) -> int:
    """Return the size of a sample of all pools that holds a day's fillers for every site."""
    draw_count = math.ceil(count_daily_batches(federation, plan))
    sample_counts = plan.slot_counts / compute_site_shares(federation)
    return int(_FILLER_SAMPLE_FACTOR * draw_count * sample_counts.max())


def compute_group_limits(
    federation: Federation, class_limit: float, group_counts: Sequence[float]
) -> tuple[int, ...]:
    """Allow for one class beside the largest site's usual share of each group's picks."""
    share = compute_site_shares(federation).max()
    return tuple(int(_CLASS_EXCESS_FACTOR * class_limit + share * count) for count in group_counts)


def plan_manual_draw(federation: Federation) -> SlotPlan:
    """Plan one round's share of the budget. Any one site has slots for all of it."""
    share = federation.daily_label_budget * federation.timing.round_seconds / SECONDS_PER_DAY
    count, shares = max(_MIN_MANUAL_PICK_COUNT, share), compute_site_shares(federation)
    slot_count = min(MAX_SLOT_COUNT, _add_margin(np.array(count), _BATCH_MARGIN_STDS).item())
    return SlotPlan(count, math.inf, np.full(len(shares), int(slot_count)), shares)


@functools.lru_cache(maxsize=16)
def plan_on_call_day(federation: Federation, round_count: int) -> SlotPlan:
    """Plan all picks of a day with `round_count` common rounds, for which blanks fill the slots.

    Its `slot_counts` are what each site can take in one round.
    """
    federation = deduct_quota(federation)
    members, timing = federation.staffed_members, federation.timing
    budget = federation.daily_label_budget
    capacities = np.array(list(map(get_daily_capacity, members)))
    seconds = np.array([get_frame_seconds(site, timing) for site in members])
    work_seconds = timing.round_seconds - min(_RESPONSE_SECONDS, 0.3 * timing.round_seconds)
    slacks = np.array([compute_slack_seconds(item, timing, "blanks") for item in seconds])
    turn_counts = (work_seconds - slacks - seconds) / seconds
    max_counts = (turn_counts * list(map(count_on_duty_experts, members))).astype(int)
    noise = get_slot_noise(federation.privacy, has_fillers=False)
    is_pacing = mark_pacing_sites(federation)
    smallest = min(capacities[is_pacing].min(), _compute_site_budget(federation))

    def plan_day(pick_count: int) -> tuple[SlotPlan, bool]:
        draw_count = max(1, min(round_count, pick_count // MIN_PICK_COUNT))
        margin = noise.compute_day_margin(draw_count)
        limit = _DAY_CLASS_SHARE * (smallest - margin)
        limit = min(max(limit, federation.max_exclusive_share * pick_count), pick_count)
        loads = margin + _add_margin(
            _compute_loads(federation, pick_count, limit), _DAY_MARGIN_STDS
        )
        loads = np.where(is_pacing, loads, np.minimum(loads, capacities))
        counts = count_round_slots(federation, pick_count / draw_count, limit / draw_count)
        fits = np.all(((loads <= capacities) & (counts <= max_counts))[is_pacing])
        fits &= loads.sum() <= budget
        return SlotPlan(pick_count, limit, max_counts, loads / loads.sum()), bool(fits)

    count = bisect.bisect(range(budget + 1), False, key=lambda count: not plan_day(count)[1]) - 1
    return plan_day(max(0, count))[0]


def count_round_slots(federation: Federation, pick_count: float, class_limit: float) -> np.ndarray:
    """Return each site's slots in one draw with blanks.

    Those of the pacing sites are equal, so that a class beyond `class_limit` is cut alike at each.
    """
    margin = get_slot_noise(federation.privacy, has_fillers=False).compute_cutoff_margin()
    loads = _add_margin(_compute_loads(federation, pick_count, class_limit), _ROUND_MARGIN_STDS)
    is_pacing = mark_pacing_sites(federation)
    loads[is_pacing] = loads[is_pacing].max()
    return np.asarray(np.minimum(margin + np.ceil(loads).astype(int), MAX_SLOT_COUNT))


def count_withheld_slots(
    federation: Federation, allowances: np.ndarray, draw_count: int, later_count: int
) -> np.ndarray:
    """Return what the day's first `draw_count` draws with blanks leave for `later_count` others.

    A site with too many picks then still draws in every round, and keeps its likeliest defects.
    """
    noise, total = get_slot_noise(federation.privacy, has_fillers=False), draw_count + later_count
    margin = noise.compute_day_margin(total)
    counts = _WITHHELD_SHARE * np.maximum(allowances - margin, 0) * later_count / total
    counts += margin - noise.compute_day_margin(draw_count)
    return np.asarray(np.minimum(counts, allowances), int)
