"""The deadline and the size of a batch, from the declared calendars. See journal/cadence.md.

A late batch can suggest which site is busy, so every site must almost always finish in time.
"""

import bisect
import datetime
import functools
import math

import numpy as np
from msgspec.structs import replace

from fedlabel.core.batches import Batch, Budget
from fedlabel.core.federation import EPOCH_DATE, SECONDS_PER_DAY, Federation, Member
from fedlabel.core.mechanisms.barrier import BarrierQuery
from fedlabel.learning import pacing
from fedlabel.learning.calendars import (
    UNDECLARED_SHIFT_SECONDS,
    compute_working_days,
    get_daily_capacity,
    get_time_zone,
)
from fedlabel.learning.capacity import (
    compute_capacities,
    compute_max_count,
    compute_site_days,
    compute_site_shares,
    get_release_delay,
)
from fedlabel.learning.interface import PickLimits

MIN_BATCH_COUNT = 24
LEARNING_SHARE = 0.03
"""A deadline leaves every site time for this share of the batch in one class."""
_MAX_CLASS_LOAD_SHARE = 0.25
"""Of a site's capacity. An absence shows a defect if it leaves time for all picks but these."""
_MAX_BATCH_DAYS = 14
_CLOSURE_BATCH_DAYS = (56, 224)
"""The longer periods in which a deadline is searched while a site is closed."""
_MAX_SHORT_CLOSURE_DAYS = 2
_MAX_CATCH_UP_DAYS = 5
"""The working days after a closure that a site gets for the picks which joined during it."""
_WEEK_SECONDS = 7 * SECONDS_PER_DAY
_MIN_RATE_SHARE = 0.9
"""A batch is shorter than a working day only if it keeps this share of such a batch's pick rate."""
_FIRST_EXCLUSIVE_SHARE = 0.6
"""A defect that filled the pool's outer bands took half of the first batch."""
_MIN_FIRST_COUNT = 150
"""Fewer first labels show no class above the noise, so small teams get up to a day for them."""
_MAX_GRACE_SECONDS = 16_200
"""If nobody works after a deadline, it is this much later, so that the last wait can end."""
_PLANNED_GRACE_SHARE = 0.5
"""The rest is a margin for the error of a plan, which the budget does not bound for slow teams."""
_MAX_LENGTHENED_DAYS = 4
_LATE_PICK_DAYS = 5
_LATE_PICK_SHARE = 0.9
"""Of the usual picks. The rest lets a site with a small backlog catch up."""
_MAX_ALIGNED_SECONDS = 2 * 3600
"""A test this close to midnight counts as aligned with it."""
_MAX_RETEST_DAYS = 4
_MAX_RETEST_CLASS_SHARE = 0.02
"""The chance that one class decides a retest is its share of the work between two tests."""
_MIN_WORKING_TIME_SHARE = 0.95
"""A slow round may take the rest. That is a fifth of the margin against lateness."""
_MIN_ADDITION_SHARE = 0.1
"""Each addition to a batch costs a private count, so smaller ones are skipped."""
_EPSILON = 1e-6


@functools.lru_cache(maxsize=4)
def widen_exclusive_share(federation: Federation) -> Federation:
    """Return the settings for the first batch, most of whose outliers may be one unknown defect."""
    share = max(federation.max_exclusive_share, _FIRST_EXCLUSIVE_SHARE)
    return replace(federation, max_exclusive_share=share)


def _list_round_times(
    federation: Federation, start_time: int, day_count: int = _MAX_BATCH_DAYS
) -> np.ndarray:
    """Return the times of the rounds that could end a batch: the next 48, and then 48 a day."""
    period = federation.timing.round_seconds
    day_round_count = SECONDS_PER_DAY // period
    step = max(1, day_round_count // 48)
    coarse_counts = np.arange(step, day_count * day_round_count, step)
    return start_time + period * np.union1d(np.arange(1, min(48, step + 1)), coarse_counts)


def _compute_progress(site_days: np.ndarray) -> np.ndarray:
    """Return the longest working time of any site, without whole days on which one is closed."""
    longest, shortest = site_days.max(axis=-1), site_days.min(axis=-1)
    return np.asarray(longest - np.floor(longest - shortest + _EPSILON))


def _is_anyone_working(federation: Federation, start_time: int, end_time: int) -> bool:
    date = EPOCH_DATE + datetime.timedelta(start_time // SECONDS_PER_DAY)
    may_work = any(not (site.shifts or site.is_closed(date)) for site in federation.staffed_members)
    return may_work or bool(compute_site_days(federation, start_time, [end_time]).any())


def _get_grace(federation: Federation) -> int:
    return _MAX_GRACE_SECONDS - _MAX_GRACE_SECONDS % federation.timing.round_seconds


def _add_grace(federation: Federation, time: int) -> int:
    later_time = time + _get_grace(federation)
    return time if _is_anyone_working(federation, time, later_time) else later_time


def _remove_closures(federation: Federation) -> Federation:
    members = tuple(replace(site, closed_dates=()) for site in federation.members)
    return replace(federation, members=members)


def _count_missed_days(federation: Federation, start_time: int, end_time: int) -> int:
    """Return the working days that `closed_dates` take from a site while another one works."""
    if not any(site.closed_dates for site in federation.staffed_members):
        return 0
    (site_days,) = compute_site_days(federation, start_time, [end_time])
    (usual_days,) = compute_site_days(_remove_closures(federation), start_time, [end_time])
    return round(float((np.minimum(usual_days, site_days.max()) - site_days).max()))


def _compute_candidate_deadlines(
    federation: Federation, round_time: int
) -> tuple[np.ndarray, np.ndarray]:
    """Return round times that extend beyond any closure, and the sites' working days until each."""
    for day_count in _MAX_BATCH_DAYS, *_CLOSURE_BATCH_DAYS:
        deadlines = _list_round_times(federation, round_time, day_count)
        site_days = compute_site_days(federation, round_time, deadlines)
        has_closure = any(site.closed_dates for site in federation.staffed_members)
        if not has_closure or site_days[-1].min() >= _MAX_CATCH_UP_DAYS:
            break
    return deadlines, site_days


def _find_catch_up_index(federation: Federation, site_days: np.ndarray, missed_days: int) -> int:
    """Return the first row of `site_days` by which a closed site can finish the usual picks."""
    day_counts = np.arange(1, min(missed_days, _MAX_CATCH_UP_DAYS) + 1)
    indexes = site_days.min(axis=1).searchsorted(day_counts - _EPSILON).clip(0, len(site_days) - 1)
    periods = np.vstack([np.ones(site_days.shape[1]), site_days[indexes]])
    counts = compute_max_count(federation, compute_capacities(federation, periods), LEARNING_SHARE)
    usual_counts = min(counts[0], federation.daily_label_budget) * periods[1:].max(axis=1)
    return int(indexes[counts[1:] >= _MIN_RATE_SHARE * usual_counts].min(initial=indexes[-1]))


@functools.lru_cache(maxsize=4)
def plan_deadline(federation: Federation, round_time: int, doubling_count: int = 0) -> int:
    """Return the first round by which the sites finish nearly as much as in daily batches.

    The batch's working time is then doubled `doubling_count` times. A batch that spans a site's
    closure gives that site time to catch up, so that the other sites get picks in the meantime.
    """
    deadlines = _list_round_times(federation, round_time)
    next_day = int(deadlines[deadlines <= round_time + SECONDS_PER_DAY][-1])
    if not federation.staffed_members:
        return next_day
    deadlines, site_days = _compute_candidate_deadlines(federation, round_time)
    days, progress = site_days.min(axis=1), _compute_progress(site_days)
    budgets = federation.daily_label_budget * progress
    capacities = compute_capacities(federation, site_days)
    counts = np.minimum(budgets, compute_max_count(federation, capacities, LEARNING_SHARE))
    is_large = counts >= MIN_BATCH_COUNT
    if not (is_daily := is_large & (days > 1 - _EPSILON)).any():
        return next_day
    if federation.max_exclusive_share >= _FIRST_EXCLUSIVE_SHARE:
        is_large &= counts >= np.minimum(_MIN_FIRST_COUNT, _MIN_RATE_SHARE * budgets)
    rates = counts / np.maximum(progress, _EPSILON)
    is_efficient = rates >= _MIN_RATE_SHARE * rates[is_daily][0]
    # Shorter batches end only in hours when every site works, and the last one ends with them.
    is_working = np.diff(site_days, axis=0, prepend=0) > 0
    is_common = np.all(is_working & [bool(site.shifts) for site in federation.staffed_members], 1)
    changes = np.diff(is_common.astype(int), append=0)
    is_short = (changes > 0) | (is_common & (days < 0.5 + _EPSILON))
    is_allowed = is_large & ((is_short & is_efficient) | (changes < 0))
    indexes = np.flatnonzero(is_allowed | is_daily)
    min_days = min(days[indexes[0]] * 2**doubling_count, _MAX_LENGTHENED_DAYS)
    index = indexes[np.argmax(days[indexes] > min_days - _EPSILON)]
    missed_days = _count_missed_days(federation, round_time, int(deadlines[index]))
    if missed_days > _MAX_SHORT_CLOSURE_DAYS:
        index = max(index, _find_catch_up_index(federation, site_days, missed_days))
    return _add_grace(federation, int(deadlines[index]))


def _add_catch_up_time(federation: Federation, start_time: int, end_time: int) -> int:
    """Postpone `end_time` until a site that closes after `start_time` can have caught up."""
    missed_days = _count_missed_days(federation, start_time, end_time)
    if missed_days <= _MAX_SHORT_CLOSURE_DAYS:
        return end_time
    # Working time before the closure is of no use for the picks that are released during it.
    times = np.append(start_time, _list_round_times(federation, start_time))
    usual_days = compute_site_days(_remove_closures(federation), start_time, times)
    lost_days = usual_days - compute_site_days(federation, start_time, times)
    closure_time = int(times[lost_days.max(axis=1) < _EPSILON][-1])
    deadlines, site_days = _compute_candidate_deadlines(federation, closure_time)
    index = _find_catch_up_index(federation, site_days, missed_days)
    return max(end_time, _add_grace(federation, int(deadlines[index])))


def plan_earlier_test(
    federation: Federation, batch: Batch, round_time: int, has_leaving_site: bool
) -> int:
    """Return a new test time if the closure that `batch` spans is shorter or irrelevant, or 0."""
    if not batch.is_timed or batch.next_test_time - round_time <= _WEEK_SECONDS:
        return 0
    calendars = _remove_closures(federation) if has_leaving_site else federation
    time = plan_deadline(calendars, round_time, batch.doubling_count)
    if federation.staffed_members and not has_leaving_site:
        if batch.is_late:
            time = max(time, _find_retest_time(federation, batch, round_time))
            time = _add_catch_up_time(federation, batch.opened_at, time)
        else:
            time = max(time, plan_deadline(federation, batch.opened_at, batch.doubling_count))
        time = _find_feasible_test_time(federation, batch, round_time, time)
    return time if time < batch.next_test_time else 0


def _find_feasible_test_time(
    federation: Federation, batch: Batch, round_time: int, min_time: int
) -> int:
    """Return the first round from `min_time` on by which every site can finish the released picks.

    The loads are the public forecasts. At an earlier test, only a defect's holder might be late.
    """

    def is_feasible(time: int) -> bool:
        candidate = replace(batch, next_test_time=time)
        return bool(_compute_spare_capacities(federation, candidate, round_time).min() >= 0)

    times = range(min_time, batch.next_test_time, federation.timing.round_seconds)
    index = bisect.bisect_left(times, True, key=is_feasible)
    return times[index] if index < len(times) else batch.next_test_time


def _find_end_time(
    federation: Federation, member: Member, start_time: int, working_days: float
) -> int:
    """Return the first round by which `member` has had `working_days` since `start_time`."""
    for day_count in _MAX_BATCH_DAYS, *_CLOSURE_BATCH_DAYS:
        times = _list_round_times(federation, start_time, day_count)
        days = compute_working_days(member, start_time, times)
        index = int(days.searchsorted(working_days - _EPSILON))
        if index < len(times) or not member.closed_dates:
            break
    return int(times[min(index, len(times) - 1)])


@functools.lru_cache(maxsize=4)
def plan_next_test(
    federation: Federation, batch: Batch, test: BarrierQuery, round_time: int
) -> int:
    """Return the next test's time. Of the tests that an outage missed, only the last runs."""
    if not (test.is_timed and federation.staffed_members):
        return test.test_time + federation.timing.round_seconds
    time = _find_retest_time(federation, batch, test.test_time)
    time += max(0, round_time - time) // _WEEK_SECONDS * _WEEK_SECONDS
    while time < round_time and (later := _find_retest_time(federation, batch, time)) <= round_time:
        time = later
    return time


def _find_retest_time(federation: Federation, batch: Batch, test_time: int) -> int:
    """Return the time by which each site's working time on `batch` doubles, for its first two days.

    Later tests are whole days apart: the more picks of one class the batch holds, the more days.
    With finer tests, the time at which a late batch closes would show who holds that class.
    """
    time, members = test_time + federation.timing.round_seconds, federation.staffed_members
    class_count = sum(release.forecast.exclusive_count for release in batch.releases)
    class_days = class_count / min(map(get_daily_capacity, members))
    retest_days = np.clip(math.ceil(class_days / _MAX_RETEST_CLASS_SHARE), 1, _MAX_RETEST_DAYS)
    (site_days,) = compute_site_days(federation, batch.opened_at, [test_time])
    for member, days in zip(members, site_days.round(6), strict=True):
        interval = min(1, days) if days < 2 else retest_days
        if days < _LATE_PICK_DAYS:
            interval = min(interval, math.ceil(_LATE_PICK_DAYS - days))
        time = max(time, _find_end_time(federation, member, test_time, interval))
    if _count_missed_days(federation, test_time, time) > _MAX_SHORT_CLOSURE_DAYS:
        return _add_catch_up_time(federation, test_time, _add_grace(federation, time))
    if test_time == batch.deadline:
        time = _align_retest_time(federation, batch, time)
    return _add_grace(federation, time)


def _align_retest_time(federation: Federation, batch: Batch, time: int) -> int:
    """Postpone `time` to the local midnight of a site without shifts, or to noon if that failed.

    Later batches keep that time of day. One that opens during a shift holds parts of two shifts,
    in which some experts may have no sitting, so it would be late again and again.
    """
    member = next((site for site in federation.staffed_members if not site.shifts), None)
    if member is None:
        return time
    zone, period = get_time_zone(member), federation.timing.round_seconds
    local_time = datetime.datetime.fromtimestamp(time, zone)
    seconds = local_time.hour * 3600 + local_time.minute * 60
    if not _MAX_ALIGNED_SECONDS < seconds < SECONDS_PER_DAY - _MAX_ALIGNED_SECONDS:
        return time + SECONDS_PER_DAY // 2 // period * period * batch.follows_late_batch
    return time + math.ceil((SECONDS_PER_DAY - seconds) / period) * period % SECONDS_PER_DAY


def find_delayed_deadline(
    federation: Federation, member: Member, batch: Batch, receipt_time: int
) -> int | None:
    """Return when a site that received the last release late has had its planned working time."""
    planned, actual = (
        compute_working_days(member, time, np.array([batch.next_test_time])).item()
        for time in (batch.releases[-1].time + get_release_delay(federation), receipt_time)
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
    if available_count < 1 or not federation.staffed_members:
        return PickLimits()
    if not batch.is_timed:
        return PickLimits(round(count), day_share=count / federation.daily_label_budget)
    if not _accepts_picks(federation, batch, round_time, is_scheduled):
        return PickLimits()
    capacities = _compute_spare_capacities(federation, batch, round_time)
    if is_scheduled:
        count = _split_budget(federation, batch, budget, round_time)
    count = min(count, compute_max_count(federation, capacities).item())
    batch_count = sum(release.forecast.pick_count for release in batch.untested_releases)
    min_count = min(MIN_BATCH_COUNT, available_count)
    if count < max(min_count, _MIN_ADDITION_SHARE * min(batch_count, budget.upper_bound)):
        return PickLimits()
    if is_scheduled and count <= batch_count and _may_miss_arrivals(federation, batch, round_time):
        return PickLimits()
    day_capacities = compute_capacities(federation, np.ones_like(capacities))
    day_count = compute_max_count(federation, day_capacities).item()
    day_share = count / max(count, min(day_count, federation.daily_label_budget))
    class_limit = federation.max_exclusive_share * count
    # No model is trained during a closure, so further picks of a class would only take capacity.
    if not _count_missed_days(federation, batch.opened_at, round_time):
        min_capacity = min(*capacities, *map(get_daily_capacity, federation.staffed_members))
        learning_count = LEARNING_SHARE * federation.daily_label_budget * day_share
        class_limit = max(class_limit, _MAX_CLASS_LOAD_SHARE * min_capacity, learning_count)
    # A late batch gets no more of any class, so the time to clear its backlog shows none.
    capacities = np.append(capacities, 0 if batch.is_late else class_limit)
    shares = np.append(compute_site_shares(federation), 0)
    return PickLimits(int(count), capacities, shares, day_share)


def _accepts_picks(federation: Federation, batch: Batch, time: int, is_scheduled: bool) -> bool:
    """Scheduled picks wait until somebody can label them, and then come from a newer pool."""
    if time >= batch.next_test_time:
        return False
    if batch.is_late:
        days = compute_site_days(federation, batch.opened_at, [time]).min()
        if days > _LATE_PICK_DAYS - _EPSILON:
            return False
    end_time = time + federation.timing.round_seconds // 2 + 1
    return not is_scheduled or _is_anyone_working(federation, time, end_time)


def _may_miss_arrivals(federation: Federation, batch: Batch, time: int) -> bool:
    """Return whether all of a site's experts may arrive between `batch.opened_at` and `time`.

    Without declared shifts, the attendance check counts only arrivals after a release. A further
    release at `time` would then make a full team late, unless another working day follows it.
    """
    end_times = np.array([batch.next_test_time])
    return time - batch.opened_at < UNDECLARED_SHIFT_SECONDS and any(
        compute_working_days(site, time, end_times).item() < 1 - _EPSILON
        for site in federation.staffed_members
        if not (site.shifts or site.hourly_label_capacity)
    )


def _compute_spare_capacities(federation: Federation, batch: Batch, round_time: int) -> np.ndarray:
    """Each site must finish all picks from each release on, between then and the next test."""
    grace_start = batch.next_test_time - _get_grace(federation)
    grace_seconds = _PLANNED_GRACE_SHARE * (_add_grace(federation, grace_start) - grace_start)

    def compute_from(start_time: int) -> np.ndarray:
        (site_days,) = compute_site_days(federation, start_time, [batch.next_test_time])
        # Beyond a working day, a lengthened batch gains time, but no picks.
        stretch = np.clip(site_days.min(), 1, 2**batch.doubling_count)
        share = _LATE_PICK_SHARE if batch.is_late else 1 / stretch
        return np.asarray(share * compute_capacities(federation, site_days, grace_seconds))

    capacities, shares = compute_from(round_time), compute_site_shares(federation)
    loads = np.zeros_like(capacities)
    for release in reversed(batch.untested_releases):
        loads += release.forecast.compute_loads(shares)
        capacities = np.minimum(capacities, compute_from(release.time) - loads)
    return capacities


def _split_budget(federation: Federation, batch: Batch, budget: Budget, round_time: int) -> float:
    """Return what is left for `batch` of its share of today's budget, by working time."""
    day_start = budget.day * SECONDS_PER_DAY
    day_end = day_start + SECONDS_PER_DAY
    today = [release for release in batch.untested_releases if release.time >= day_start]
    released_count = sum(release.forecast.pick_count for release in today)
    end_times = [min(batch.next_test_time, day_end), day_end]
    site_days = compute_site_days(federation, today[0].time if today else round_time, end_times)
    in_batch, in_day = site_days.max(axis=1)
    day_count = pacing.compute_available_count(budget, federation) + released_count
    count = day_count * (in_batch / in_day if in_day else 1)
    count *= _LATE_PICK_SHARE if batch.is_late else 1
    return float(min(day_count, max(count, MIN_BATCH_COUNT)) - released_count)
