"""The deadline and the size of a batch, from the declared calendars. See journal/batches.md.

A late batch can suggest which site is busy, so every site must almost always finish in time.
"""

import functools
import math

import numpy as np
from msgspec.structs import replace

from fedlabel.core.batches import Batch, Budget
from fedlabel.core.federation import SECONDS_PER_DAY, Federation, Member
from fedlabel.core.mechanisms.barrier import BarrierQuery, compute_wait_moments
from fedlabel.learning import pacing
from fedlabel.learning.calendars import compute_working_days, get_daily_capacity
from fedlabel.learning.interface import PickLimits

UNTIMED_CLAIM_SECONDS = 3600
"""With manual rounds, how long an unanswered claim can keep a batch open."""
_LATENESS_STDS = 3.1
"""The site with the least slack is late in at most 0.1% of batches."""
_MAX_BATCH_DAYS = 14
_DELAY_COST = 1.65
"""The logarithm of budget use that a batch of one working day gives up against an instant one.

It grows with the square root of the duration. With it, 8 experts finish 3 batches a day.
"""
_FIRST_EXCLUSIVE_SHARE = 0.6
"""A defect that filled the pool's outer bands took half of the first batch."""
_MIN_EARLY_PICK_COUNT = 150
"""Fewer first labels show no class above the noise, so small teams get up to a day for them."""
_MIN_BUDGET_SHARE = 0.6
_EARLY_SECONDS = 2 * SECONDS_PER_DAY
"""After this time, labels matter more than feedback: a batch that uses less takes a working day."""
_ROUND_DURATION_SHARE = 0.125
"""With its reply delays, a scheduled round releases its picks this far into its period."""
_MIN_WORKING_TIME_SHARE = 0.95
"""A slow round may take the rest. That is a fifth of the margin against lateness."""
_MIN_ADDITION_SHARE = 0.1
"""Each addition to a batch costs a private count, so smaller ones are skipped."""


def list_staffed_members(federation: Federation) -> list[Member]:
    return [member for member in federation.members if member.has_experts]


@functools.lru_cache(maxsize=4)
def widen_exclusive_share(federation: Federation) -> Federation:
    """Return the settings for the first batch, most of whose outliers may be one unknown defect."""
    share = max(federation.max_exclusive_share, _FIRST_EXCLUSIVE_SHARE)
    return replace(federation, max_exclusive_share=share)


def compute_site_shares(federation: Federation) -> np.ndarray:
    """Return each staffed site's usual share of the picks."""
    members = list_staffed_members(federation)
    declared = [site.monthly_frame_count for site in members if site.monthly_frame_count]
    volumes = [site.monthly_frame_count or np.mean(declared or [1]) for site in members]
    if federation.allocation == "site-quota":
        volumes = [site.expert_count for site in members]
    return np.asarray(np.array(volumes, float) / sum(volumes))


def compute_max_shares(federation: Federation) -> np.ndarray:
    """Return the share of a batch for which each staffed site must have time."""
    exclusive_share = federation.max_exclusive_share
    return np.asarray(compute_site_shares(federation) * (1 - exclusive_share) + exclusive_share)


def _get_release_time(federation: Federation, round_time: int) -> float:
    timing = federation.timing
    return round_time + (not timing.manual_rounds) * _ROUND_DURATION_SHARE * timing.round_seconds


def _list_round_times(federation: Federation, start_time: int) -> np.ndarray:
    """Return the times of the rounds that could end a batch: the next 48, and then 48 a day."""
    period = federation.timing.round_seconds
    day_round_count = SECONDS_PER_DAY // period
    step = max(1, day_round_count // 48)
    coarse_counts = np.arange(step, _MAX_BATCH_DAYS * day_round_count, step)
    return start_time + period * np.union1d(np.arange(1, min(48, step + 1)), coarse_counts)


def _compute_capacities(
    federation: Federation, round_time: int, deadlines: np.ndarray
) -> np.ndarray:
    """Return the expected picks that each site can take, as `[deadline_count, site_count]`."""
    start_time = _get_release_time(federation, round_time)
    label_counts = np.column_stack(
        [
            get_daily_capacity(member) * compute_working_days(member, start_time, deadlines)
            for member in list_staffed_members(federation)
        ]
    )
    # Solves picks + wait + _LATENESS_STDS * std = label_counts, with std^2 = picks + wait_std^2.
    wait_mean, wait_std = compute_wait_moments(federation.privacy)
    squares = np.maximum(0, label_counts - wait_mean + wait_std**2 + _LATENESS_STDS**2 / 4)
    stds = np.maximum(wait_std, np.sqrt(squares) - _LATENESS_STDS / 2)
    return np.asarray(stds**2 - wait_std**2)


def _compute_progress(federation: Federation, start_time: int, end_times: np.ndarray) -> np.ndarray:
    """Return each period's length in working days of the site that works most in it."""
    calendar_days = (end_times - start_time) / SECONDS_PER_DAY
    lengths = [
        compute_working_days(member, start_time, end_times) if member.shifts else calendar_days
        for member in list_staffed_members(federation)
    ]
    return np.asarray(np.max(lengths, axis=0))


@functools.lru_cache(maxsize=4)
def plan_deadline(federation: Federation, round_time: int, age_seconds: float = math.inf) -> int:
    """Return the time of the round that best trades use of the budget against fast feedback."""
    period = federation.timing.round_seconds
    day_round_count = SECONDS_PER_DAY // period
    if not list_staffed_members(federation):
        return round_time + day_round_count * period
    deadlines = _list_round_times(federation, round_time)
    capacities = _compute_capacities(federation, round_time, deadlines)
    progress = _compute_progress(federation, round_time, deadlines)
    budgets = federation.daily_label_budget * progress
    counts = np.minimum(budgets, (capacities / compute_max_shares(federation)).min(axis=1))
    utilities = counts / np.maximum(budgets, 1) * np.exp(-_DELAY_COST * np.sqrt(progress))
    utilities *= counts >= pacing.MIN_PICK_COUNT
    min_count = _MIN_EARLY_PICK_COUNT if age_seconds < _EARLY_SECONDS else math.inf
    is_large = counts >= np.minimum(min_count, _MIN_BUDGET_SHARE * budgets)
    utilities *= is_large | (progress > 1 - 1e-6)
    if not utilities.any():
        return round_time + day_round_count * period
    return int(deadlines[np.argmax(utilities >= (1 - 1e-6) * utilities.max())])


def _find_end_time(
    federation: Federation, member: Member, start_time: int, working_days: float
) -> int:
    """Return the first round by which `member` has had `working_days` since `start_time`."""
    times = _list_round_times(federation, start_time)
    index = compute_working_days(member, start_time, times).searchsorted(working_days - 1e-6)
    return int(times[min(int(index), len(times) - 1)])


def plan_next_test(federation: Federation, batch: Batch, test: BarrierQuery) -> int:
    """Return the time by which each site's working time on `batch` doubles, or grows by a day.

    With finer tests, the time at which a late batch closes would show the late site's load.
    """
    times = [test.test_time + federation.timing.round_seconds]
    for member in list_staffed_members(federation) if test.is_timed else ():
        (days,) = compute_working_days(member, batch.opened_at, np.array([test.test_time]))
        times.append(_find_end_time(federation, member, test.test_time, min(1, days)))
    return max(times)


def find_delayed_deadline(
    federation: Federation, member: Member, batch: Batch, receipt_time: int
) -> int | None:
    """Return when a site that received the last release late has had its planned working time."""
    planned_time, deadlines = (
        _get_release_time(federation, batch.releases[-1].time),
        [batch.deadline],
    )
    planned, actual = (
        compute_working_days(member, time, np.array(deadlines)).item()
        for time in (planned_time, receipt_time)
    )
    is_late = actual < _MIN_WORKING_TIME_SHARE * planned
    return _find_end_time(federation, member, receipt_time, planned) if is_late else None


@functools.lru_cache(maxsize=4)
def compute_pick_limits(
    federation: Federation, batch: Batch, budget: Budget, round_time: int, is_scheduled: bool
) -> PickLimits:
    """Return what the round at `round_time` may add to the open `batch`."""
    available_count = pacing.compute_available_count(budget, federation)
    count = min(available_count, pacing.compute_round_share(federation))
    if available_count < 1 or not list_staffed_members(federation):
        return PickLimits()
    if not batch.is_timed:
        return PickLimits(round(count), day_share=count / federation.daily_label_budget)
    if round_time >= batch.deadline or batch.is_late:
        return PickLimits()
    capacities = _compute_spare_capacities(federation, batch, round_time)
    capacity_count = float((capacities / compute_max_shares(federation)).min())
    later_count = capacity_count
    if is_scheduled:
        count, later_count = _split_budget(federation, batch, budget, round_time)
    count = min(count, capacity_count)
    batch_count = sum(release.forecast.pick_count for release in batch.releases)
    min_count = min(pacing.MIN_PICK_COUNT, available_count)
    if count < max(min_count, _MIN_ADDITION_SHARE * min(batch_count, budget.upper_bound)):
        return PickLimits()
    # The picks of the batch's later days need their part of the capacity.
    capacities *= count / min(capacity_count, count + later_count)
    days = _compute_progress(federation, round_time, np.array([batch.deadline])).item()
    day_share = min(1.0, days * count / min(capacity_count, count + later_count))
    return PickLimits(int(count), capacities, compute_site_shares(federation), day_share)


def _compute_spare_capacities(federation: Federation, batch: Batch, round_time: int) -> np.ndarray:
    """Each site must finish all picks from each release on, between then and the deadline."""
    deadlines, shares = np.array([batch.deadline]), compute_site_shares(federation)
    capacities = _compute_capacities(federation, round_time, deadlines)[0]
    loads = np.zeros_like(capacities)
    for release in reversed(batch.releases):
        forecast = release.forecast
        loads += shares * forecast.pick_count + (1 - shares) * forecast.exclusive_count
        earlier = _compute_capacities(federation, release.time, deadlines)[0]
        capacities = np.minimum(capacities, earlier - loads)
    return np.asarray(capacities)


def _split_budget(
    federation: Federation, batch: Batch, budget: Budget, round_time: int
) -> tuple[float, float]:
    """Return the budget that is left for `batch` today, and on later days."""
    day_start = budget.day * SECONDS_PER_DAY
    day_end = day_start + SECONDS_PER_DAY
    today = [release for release in batch.releases if release.time >= day_start]
    released_count = sum(release.forecast.pick_count for release in today)
    end_times = np.array([min(batch.deadline, day_end), day_end, max(batch.deadline, day_end)])
    in_batch, in_day, total = _compute_progress(
        federation, today[0].time if today else round_time, end_times
    )
    day_count = pacing.compute_available_count(budget, federation) + released_count
    count = day_count * (in_batch / in_day if in_day else 1)
    count = min(day_count, max(count, pacing.MIN_PICK_COUNT)) - released_count
    return count, (total - in_day) * federation.daily_label_budget
