"""Whether the experts who came to work could have finished any load that the plan allowed.

A reduced team may have capacity for its usual picks, but not for a defect's as well. The site then
stays unfinished whatever its queue holds, so that the barrier shows only its attendance.
"""

import collections
from typing import Any, NamedTuple

import numpy as np
from msgspec.structs import replace

from fedlabel.core import codec
from fedlabel.core.federation import SECONDS_PER_DAY, Member, Shift
from fedlabel.core.state import PublicState
from fedlabel.learning.calendars import (
    UNDECLARED_SHIFT_SECONDS,
    compute_working_days,
    count_due_experts,
    find_day_start,
    get_daily_capacity,
    list_shift_intervals,
)
from fedlabel.learning.capacity import compute_site_shares, subtract_day_margin
from fedlabel.storage.store.interface import Store, iterate_items

_ATTENDANCE_PREFIX = "labeling/attendance/"
"""By UTC day and expert, the time of one claim in each `_CLAIM_INTERVAL_SECONDS`."""
_CLAIM_INTERVAL_SECONDS = 1800
_ClaimTimes: Any = list[float] | float
_LOADS_KEY = "labeling/loads"
_Loads = list[tuple[float, float, float]]
"""For recent releases: the time, and the site's planned picks without and with a defect."""
_MAX_EARLIER_RELEASE_COUNT = 100
_MAX_EARLIER_SECONDS = 7 * SECONDS_PER_DAY
_MAX_LATE_DAYS = 5
"""A batch that is later has had days without a release, on which no page asks for its expert."""
_MIN_LOAD_SHARE = 0.85
_MAX_LATE_LOAD_SHARE = 1.05
"""Both cover the error of a plan. A late batch has few and large releases, so it averages less."""
_UNCOUNTED_DAYS = 0.1
"""A day that has less of the planned working time repeats an earlier day's attendance."""
_OUTLIER_SHARE = 0.1
"""Of the arrivals, at each end of an undeclared shift."""


class _Attendance(NamedTuple):
    """A site's days. They start outside its shifts, so that no shift is split."""

    bounds: np.ndarray
    """The start of each day, and the end of the last."""
    day_indexes: np.ndarray
    offsets: np.ndarray
    """For each expert and day, the index of the day and the seconds until the first claim."""


def format_attendance_key(time: float, expert: str = "") -> str:
    return f"{_ATTENDANCE_PREFIX}{int(time // SECONDS_PER_DAY):08d}/{expert}"


async def create_attendance_writes(store: Store, expert: str, time: float) -> dict[str, bytes]:
    """Record that `expert` asked for a frame at `time`."""
    item = await store.get(key := format_attendance_key(time, expert))
    times = _decode_claim_times(item.value) if item else []
    if any(other // _CLAIM_INTERVAL_SECONDS == time // _CLAIM_INTERVAL_SECONDS for other in times):
        return {}
    return {key: codec.encode([*times, float(time)])}


def _decode_claim_times(value: bytes) -> list[float]:
    """Earlier releases stored a single time."""
    times: list[float] | float = codec.decode(value, _ClaimTimes)
    return times if isinstance(times, list) else [times]


async def create_load_writes(
    store: Store, public: PublicState, member: Member, previous_deadline: int | None
) -> dict[str, bytes]:
    """Add the last release. Batches on call share a daily total, so earlier ones are kept."""
    federation, batch = public.get_federation(), public.batch
    item = None if previous_deadline is None else await store.get(_LOADS_KEY)
    loads, release = codec.decode(item.value, _Loads) if item else [], batch.releases[-1]
    start_time = batch.opened_at - _MAX_EARLIER_SECONDS * bool(member.hourly_label_capacity)
    loads = [load for load in loads if start_time <= load[0] < release.time]
    if loads and previous_deadline and len(batch.releases) == 1:
        late_days = compute_working_days(member, previous_deadline, np.array([batch.opened_at]))
        if late_days > _MAX_LATE_DAYS:  # Its backlog may have taken the closing day's total.
            loads = [(batch.opened_at, 0, get_daily_capacity(member))]
    share = compute_site_shares(federation)[federation.staffed_members.index(member)]
    max_count = release.forecast.compute_loads(share) * _MAX_LATE_LOAD_SHARE**batch.is_late
    loads.append((release.time, float(share * release.forecast.pick_count), float(max_count)))
    loads = loads[-_MAX_EARLIER_RELEASE_COUNT - len(batch.releases) :]
    if not release.forecast.assigned_count:  # Once a day.
        first_time = min(loads[0][0], release.time - 2 * _MAX_EARLIER_SECONDS)
        await store.delete_range(_ATTENDANCE_PREFIX, format_attendance_key(first_time))
    return {_LOADS_KEY: codec.encode(loads)}


async def is_understaffed(
    store: Store, member: Member, time: int, last_count_time: int, wait_label_count: float
) -> bool:
    """Return whether the attending experts' capacity until `time` fits only some planned loads.

    Attendance can follow the backlog. So it is counted only until the day of `last_count_time` on
    call, and otherwise for the planned working days from that time. Later days repeat it.
    The barrier's wait takes the time of `wait_label_count` labels.
    """
    if not (item := await store.get(_LOADS_KEY)):
        return False
    loads = np.array(codec.decode(item.value, _Loads))
    usual_counts, max_counts = loads[::-1, 1:].cumsum(axis=0)[::-1].T
    claim_times = await _read_claim_times(store)
    if len(claim_times) < 2:
        return False  # One account, as of a labeling program, can stand for any number of experts.
    attendance = _group_by_day(member, claim_times, int(min(time, loads[0, 0])), time)
    calendar = member if member.shifts else _infer_calendar(member, attendance)
    spans = _compute_day_spans(calendar, loads[:, 0], time, attendance.bounds)
    shares = _compute_day_shares(calendar, attendance, time, is_inferred=not member.shifts)
    daily_capacity = get_daily_capacity(member)
    # After a closure, the planned picks take several working days from the last release.
    totals = compute_working_days(calendar, loads[0, 0], loads[:, 0])
    planned_days = max(1, (max_counts / daily_capacity + totals - totals[-1]).max())
    is_counted, repeated_share = _find_counted_days(
        shares, calendar, attendance.bounds, last_count_time, planned_days
    )
    attended_days = (spans @ np.where(is_counted, shares, repeated_share))[None]
    if not (member.shifts or member.hourly_label_capacity):
        arrival_days = _count_arrival_days(member, loads[:, 0], attendance)
        arrival_days = np.where(is_counted, arrival_days, spans * repeated_share)
        attended_days = np.vstack([attended_days, arrival_days.sum(axis=1)])
    min_counts = subtract_day_margin(_MIN_LOAD_SHARE * usual_counts)
    if np.any(min_counts > attended_days.max(axis=0) * daily_capacity):
        return False
    capacities = subtract_day_margin(attended_days * daily_capacity - wait_label_count)
    return bool(np.any((max_counts > capacities) & (attended_days < spans.sum(axis=1) - 1e-6)))


async def _read_claim_times(store: Store) -> list[np.ndarray]:
    """Return the sorted times of each expert."""
    times: dict[str, list[float]] = collections.defaultdict(list)
    async for item in iterate_items(store, _ATTENDANCE_PREFIX):
        times[item.key[len(format_attendance_key(0)) :]] += _decode_claim_times(item.value)
    return [np.sort(own) for own in times.values()]


def _group_by_day(
    member: Member, claim_times: list[np.ndarray], start_time: int, end_time: int
) -> _Attendance:
    """Return the days from that of `start_time`. Earlier arrivals have negative `day_indexes`."""
    claim_times = [own[own <= end_time] for own in claim_times]
    intervals = list_shift_intervals(member, start_time)
    if not member.shifts:
        indexes = np.concatenate(claim_times) % SECONDS_PER_DAY // _CLAIM_INTERVAL_SECONDS
        starts = np.unique(indexes) * _CLAIM_INTERVAL_SECONDS
        intervals = [(start, _CLAIM_INTERVAL_SECONDS) for start in starts]
    first_bound = start_time - (start_time - find_day_start(intervals)) % SECONDS_PER_DAY
    arrivals = []
    for own in claim_times:
        _, indexes = np.unique((own - first_bound) // SECONDS_PER_DAY, return_index=True)
        arrivals += own[indexes].tolist()
    bounds = np.arange(first_bound, end_time + SECONDS_PER_DAY + 1, SECONDS_PER_DAY)
    day_indexes, offsets = np.divmod(np.array(arrivals) - first_bound, SECONDS_PER_DAY)
    return _Attendance(bounds, day_indexes.astype(int), offsets)


def _infer_calendar(member: Member, attendance: _Attendance) -> Member:
    """Return `member` with one daily shift, which starts when its experts usually arrive."""
    offsets = attendance.offsets if len(attendance.offsets) else np.zeros(1)
    first, last = np.quantile(offsets, [_OUTLIER_SHARE, 1 - _OUTLIER_SHARE], method="nearest")
    first -= first % _CLAIM_INTERVAL_SECONDS
    seconds = min(max(UNDECLARED_SHIFT_SECONDS, last - first), SECONDS_PER_DAY - first)
    start_hour = float((attendance.bounds[0] + first) % SECONDS_PER_DAY / 3600)
    return replace(member, shifts=(Shift(start_hour, float(seconds / 3600), member.expert_count),))


def _compute_day_shares(
    member: Member, attendance: _Attendance, time: int, is_inferred: bool
) -> np.ndarray:
    """Return for each day the share of the experts who came, of those who were due by `time`."""
    bounds, day_indexes, offsets = attendance
    starts, ends = bounds[:-1].tolist(), bounds[1:].tolist()
    counts = np.bincount(day_indexes[day_indexes >= 0], minlength=len(starts))
    days = zip(starts, ends, strict=True)
    due_counts = np.array(
        [count_due_experts(member, start, min(time, end)) for start, end in days], float
    )
    earlier_offsets = offsets[day_indexes < len(starts) - 1]
    if len(earlier_offsets) and not member.hourly_label_capacity:
        # Experts who work in sittings arrive throughout the shift, as they did on earlier days.
        arrived_share = np.mean(earlier_offsets <= time - starts[-1])
        if is_inferred:
            elapsed_days = compute_working_days(member, starts[-1], np.array([time])).item()
            arrived_share = max(arrived_share, elapsed_days)
        day_count = count_due_experts(member, starts[-1], ends[-1])
        due_counts[-1] = min(due_counts[-1], arrived_share * day_count)
        counts[-1] = max(counts[-1], due_counts[-1] < 1)
    return np.asarray(np.minimum(1, counts / np.maximum(1, due_counts)))


def _find_counted_days(
    shares: np.ndarray,
    member: Member,
    bounds: np.ndarray,
    last_count_time: int,
    planned_days: float,
) -> tuple[np.ndarray, float]:
    """Return which days' attendance cannot follow the backlog, and the share of the other days."""
    if member.hourly_label_capacity:
        is_counted = bounds[:-1] <= last_count_time
        is_working = np.diff(compute_working_days(member, bounds[0], bounds)) > 0
        indexes = np.flatnonzero(is_counted & is_working)[-1:]
    else:
        elapsed_days = compute_working_days(member, last_count_time, bounds)
        is_counted = elapsed_days[:-1] < planned_days - _UNCOUNTED_DAYS
        indexes = np.flatnonzero(is_counted & (np.diff(elapsed_days) > 0))
    if not len(indexes):
        return np.ones_like(is_counted), 0
    due_count = count_due_experts(member, *bounds[indexes[-1] + np.arange(2)].tolist())
    # At least one expert counts, so that every batch ends.
    return is_counted, max(*shares[indexes], 1 / max(1, due_count))


def _compute_day_spans(
    member: Member, start_times: np.ndarray, end_time: int, bounds: np.ndarray
) -> np.ndarray:
    """Return the working days from each start until `end_time`, as `[start, day]`."""
    times = np.concatenate([start_times, [end_time], bounds])
    totals = compute_working_days(member, bounds[0], times)
    starts, end, bounds = np.split(totals, [len(start_times), -len(bounds)])
    spans = np.diff(np.clip(bounds, starts[:, None], end))
    # A team on call can spend its daily total in any part of the day.
    return np.asarray((spans > 0) * np.diff(bounds) if member.hourly_label_capacity else spans)


def _count_arrival_days(
    member: Member, start_times: np.ndarray, attendance: _Attendance
) -> np.ndarray:
    """Like `_compute_day_spans` times the attendance, if experts do a day's work on arrival."""
    bounds, day_indexes, offsets = attendance
    times = bounds[0] + SECONDS_PER_DAY * day_indexes + offsets
    counts = [np.histogram(times[times >= start], bounds)[0] for start in start_times]
    return np.asarray(np.minimum(1, np.array(counts) / member.expert_count))
