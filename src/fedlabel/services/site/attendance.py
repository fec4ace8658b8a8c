"""Whether the experts who came to work could have finished any load that the plan allowed.

A reduced team may have capacity for its usual picks, but not for a defect's as well. The site then
stays unfinished whatever its queue holds, so that the barrier shows only its attendance.
"""

import numpy as np

from fedlabel.core import codec
from fedlabel.core.federation import SECONDS_PER_DAY, Member
from fedlabel.core.state import PublicState
from fedlabel.learning.calendars import compute_working_days, count_due_experts, get_daily_capacity
from fedlabel.learning.capacity import compute_site_shares, subtract_day_margin
from fedlabel.storage.store.interface import Store, iterate_items

_ATTENDANCE_PREFIX = "labeling/attendance/"
"""By UTC day and expert, the time of a claim."""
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


def format_attendance_key(time: float, expert: str = "") -> str:
    return f"{_ATTENDANCE_PREFIX}{int(time // SECONDS_PER_DAY):08d}/{expert}"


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

    Days after that of `last_count_time` repeat its attendance, since theirs can follow the backlog.
    The barrier's wait takes the time of `wait_label_count` labels.
    """
    if not (item := await store.get(_LOADS_KEY)):
        return False
    loads = np.array(codec.decode(item.value, _Loads))
    usual_counts, max_counts = loads[::-1, 1:].cumsum(axis=0)[::-1].T
    days = np.arange(min(time, loads[0, 0]) // SECONDS_PER_DAY, time // SECONDS_PER_DAY + 2)
    midnights = SECONDS_PER_DAY * days
    items = [item async for item in iterate_items(store, _ATTENDANCE_PREFIX)]
    if len({item.key[len(format_attendance_key(0)) :] for item in items}) < 2:
        return False  # One account, as of a labeling program, can stand for any number of experts.
    claim_times = np.array([codec.decode(item.value, float) for item in items])
    expert_counts, _ = np.histogram(claim_times[claim_times <= time], midnights)
    due_counts = [
        max(1, count_due_experts(member, start, min(time, start + SECONDS_PER_DAY)))
        for start in midnights[:-1]
    ]
    daily_capacity = get_daily_capacity(member)
    shares = np.minimum(1, expert_counts / due_counts)
    spans = _compute_day_spans(member, loads[:, 0], time, midnights)
    is_counted = midnights[:-1] <= last_count_time
    # The last counted day is a working day. At least one expert counts, so that every batch ends.
    for index in np.flatnonzero(is_counted & spans.any(axis=0))[-1:]:
        shares[~is_counted] = max(shares[index], 1 / due_counts[index])
    attended_days = spans @ shares
    if np.any(subtract_day_margin(_MIN_LOAD_SHARE * usual_counts) > attended_days * daily_capacity):
        return False
    capacities = subtract_day_margin(attended_days * daily_capacity - wait_label_count)
    return bool(np.any((max_counts > capacities) & ~np.isclose(attended_days, spans.sum(axis=1))))


def _compute_day_spans(
    member: Member, start_times: np.ndarray, end_time: int, midnights: np.ndarray
) -> np.ndarray:
    """Return the working days from each start until `end_time`, as `[start, UTC day]`."""
    times = np.concatenate([start_times, [end_time], midnights])
    totals = compute_working_days(member, midnights[0], times)
    starts, end, bounds = np.split(totals, [len(start_times), -len(midnights)])
    spans = np.diff(np.clip(bounds, starts[:, None], end))
    # A team on call can spend its daily total in any part of the day.
    return np.asarray((spans > 0) * np.diff(bounds) if member.hourly_label_capacity else spans)
