"""What the barrier reads of the labeling queue. See `fedlabel.core.mechanisms.barrier`."""

import itertools
import math
from statistics import median_low

import msgspec
import numpy as np
from msgspec.structs import replace

from fedlabel.core import codec
from fedlabel.core.federation import Member, PrivacySettings
from fedlabel.core.mechanisms.barrier import (
    UNCOUNTED_SLOT_COUNT,
    BarrierQuery,
    QueueProgress,
    compute_wait_moments,
    count_idle_slots,
    count_unused_allowance,
    scale_slot,
)
from fedlabel.core.state import PublicState
from fedlabel.core.validation import MAX_CLOCK_SKEW_SECONDS
from fedlabel.learning.batching import find_delayed_deadline
from fedlabel.learning.calendars import (
    compute_paced_slot_seconds,
    compute_slot_seconds,
    compute_staffed_seconds,
    compute_working_days,
    count_present_experts,
    get_overrun_allowance,
)
from fedlabel.learning.capacity import compute_site_shares
from fedlabel.services.site.assignments import (
    CLAIM_PREFIX,
    QUEUE_PREFIX,
    Assignment,
    read_assignments,
)
from fedlabel.services.site.attendance import (
    create_attendance_writes,
    create_load_writes,
    is_understaffed,
)
from fedlabel.storage.store.interface import Store, format_descending_key, iterate_items

WAIT_KEY = "labeling/idle_slots"
"""Without it, the site has no wait to serve."""
PICK_IMPORT_KEY = "labeling/last_pick_import"
"""Its revision is the commit of the last import that answered an open pick."""
_DURATION_PREFIX = "labeling/answer_times/"
"""The `_AnswerTime` of recent picks, latest first."""
_RECENT_ANSWER_COUNT = 63
_MAX_WAIT_STDS = 8
_MAX_PAUSE_SLOTS = 4
_MIN_ON_CALL_ANSWER_COUNT = 31
"""With fewer answers, the missing ones count as having met the declared speed."""
_DEFECT_TIME_FACTOR = 2
_MAX_RESPONSE_SECONDS = 660
_RESPONSE_WEIGHT = 0.25
_MIN_RESPONSE_RATE = 0.5
_MIN_OFF_CALL_DAYS = 0.95


class _AnswerTime(msgspec.Struct, frozen=True, order=True):
    expert: str
    round_index: int
    claimed_at: float
    seconds: float
    is_defect: bool = False


class _Wait(msgspec.Struct, frozen=True):
    """The progress since the last release."""

    slot_seconds: float
    max_count: int
    received_at: int
    delay_seconds: int
    """If picks arrived late, the site is unfinished until this long after the deadline.

    Otherwise the coordinator could measure a queue by shortening the time for it.
    """
    allowance: float = 0
    pick_allowance: float = 0
    paced_slot_seconds: float = 1
    reserved_count: float = 0
    """On call, the slots that the planned picks of a defect's only holder would take."""
    response_rate: float = 0.4
    """A moving average over earlier releases of whether the experts on call responded in time."""
    deadline: int = 0
    release_revision: int = 0
    """The first empty claim sets it, and scales `slot_seconds`."""
    intervals: dict[str, list[tuple[float, float]]] = {}
    """By expert, the times that lie within a slot after one of their empty claims."""
    times: tuple[float, ...] = ()
    """One for each idle slot that release 0.2.0 counted before the upgrade."""
    release_id: int = -1


class _ClockBound(msgspec.Struct, frozen=True):
    """All clocks of a round agreed in its prepare phase, which has the store revision `revision`.

    So an earlier write with a time after `latest_time` is from a server whose clock was ahead. Its
    interval keeps its duration and moves before `test_time`, as under a clock that is behind.
    """

    revision: int
    latest_time: int
    test_time: int

    def correct_answer(self, answer: _AnswerTime, revision: int) -> _AnswerTime:
        if revision >= self.revision or answer.claimed_at + answer.seconds <= self.latest_time:
            return answer
        # The duration is unknown if only the answer has the wrong time.
        seconds = answer.seconds if answer.claimed_at > self.latest_time else 0
        return replace(answer, claimed_at=self.test_time - math.ceil(seconds), seconds=seconds)

    def correct_wait(self, wait: _Wait, revision: int) -> _Wait:
        if revision >= self.revision:
            return wait
        intervals = {expert: list(own) for expert, own in wait.intervals.items()}
        for own in intervals.values():
            for index, (start, end) in enumerate(own):
                if start > self.latest_time:
                    # The slot after the expert's last claim may not have elapsed.
                    seconds = end - start - wait.slot_seconds * (index == len(own) - 1)
                    own[index] = self.test_time - seconds, self.test_time
        return replace(wait, intervals=intervals)


def compute_max_idle_count(settings: PrivacySettings, allowance: float = 32) -> int:
    """Return the number of idle slots after which any wait has ended."""
    mean, std = compute_wait_moments(settings)
    return math.ceil(allowance + mean + _MAX_WAIT_STDS * std)


async def create_release_writes(
    store: Store, public: PublicState, site_name: str, time: int
) -> dict[str, bytes | None]:
    """Restart the wait. Every release does that, also if this site has none of its picks."""
    federation, batch = public.get_federation(), public.batch
    member = federation.get_member(site_name)
    previous, answers = await _read_wait(store)
    recent = await store.list_items(_DURATION_PREFIX, limit=_RECENT_ANSWER_COUNT + 1)
    if len(recent) > _RECENT_ANSWER_COUNT:
        await store.delete_range(recent[-1].key, _DURATION_PREFIX + "~")
    if not (member.has_experts and batch.is_timed):
        return {WAIT_KEY: None}
    deadline = find_delayed_deadline(federation, member, batch, time)
    delay_seconds = deadline - batch.deadline if deadline else 0
    latest_time = max(time, public.time) + MAX_CLOCK_SKEW_SECONDS
    # The delay of a receipt after `latest_time` is the error of a clock.
    if previous and len(batch.releases) > 1 and previous.received_at <= latest_time:
        delay_seconds = max(delay_seconds, previous.delay_seconds)
    loads = batch.releases[-1].forecast.compute_loads(compute_site_shares(federation))
    allowance, pick_allowance = get_overrun_allowance(member)
    load = loads.item(federation.staffed_members.index(member))
    allowance += pick_allowance * load
    slot_seconds, paced_seconds = compute_slot_seconds(member), compute_paced_slot_seconds(member)
    reserved_count = load * paced_seconds / slot_seconds if member.hourly_label_capacity else 0
    max_count = compute_max_idle_count(federation.privacy, allowance + reserved_count)
    wait = _Wait(
        slot_seconds,
        max_count,
        time,
        delay_seconds,
        allowance,
        pick_allowance,
        paced_seconds,
        reserved_count,
        deadline=batch.deadline,
        release_id=batch.release_id,
    )
    if previous:
        wait = replace(wait, response_rate=_update_response_rate(member, previous, answers))
    load_writes = await create_load_writes(
        store, public, member, previous.deadline if previous else None
    )
    return {WAIT_KEY: codec.encode(wait), **load_writes}


async def delete_wait(store: Store, release_id: int) -> None:
    """End the wait, unless it belongs to a release after `release_id`."""
    while item := await store.get(WAIT_KEY):
        is_later = codec.decode(item.value, _Wait).release_id > release_id
        if is_later or await store.commit({WAIT_KEY: item.revision}, {WAIT_KEY: None}):
            return


async def create_answer_writes(
    store: Store, claimed: Assignment, label: int | None, time: float | None
) -> dict[str, bytes]:
    """Note how long the expert took for the first answer to an assignment."""
    if claimed.state != "claimed" or time is None or claimed.claimed_at is None:
        return {}
    round_index, start = claimed.round_index or 0, float(claimed.claimed_at)
    key = format_descending_key(format_descending_key(_DURATION_PREFIX, round_index), int(time))
    answer = _AnswerTime(claimed.expert or "", round_index, start, float(time - start), bool(label))
    attendance_writes = await create_attendance_writes(store, answer.expert, start)
    return {key + claimed.assignment_id: codec.encode(answer), **attendance_writes}


async def _measure_slot(store: Store, wait: _Wait) -> float:
    """Fit the slot to the median answer, and to the median time between an expert's claims.

    On call, a slot is short enough for slower defects to lengthen it at their holder alone.
    """
    items = await store.list_items(_DURATION_PREFIX, limit=_RECENT_ANSWER_COUNT)
    answers = sorted(codec.decode(item.value, _AnswerTime) for item in items)
    factor = _DEFECT_TIME_FACTOR if wait.reserved_count else 1
    gaps = [
        (later.claimed_at - earlier.claimed_at) / factor**earlier.is_defect
        for earlier, later in itertools.pairwise(answers)
        if (earlier.expert, earlier.round_index) == (later.expert, later.round_index)
    ]
    durations = [item.seconds / factor**item.is_defect for item in answers]
    min_count = _MIN_ON_CALL_ANSWER_COUNT if wait.reserved_count else 1
    seconds = max(median_low(part + [0] * (min_count - len(part))) for part in (durations, gaps))
    scaled_seconds = scale_slot(wait.paced_slot_seconds, seconds / (1 + wait.pick_allowance))
    return max(wait.slot_seconds, scaled_seconds)


async def record_idle_claim(
    store: Store, expert: str, time: float, is_unattended: bool = False
) -> None:
    """Note that `expert` found the queue empty."""
    while item := await store.get(WAIT_KEY):
        wait = codec.decode(item.value, _Wait)
        if not is_unattended and (writes := await create_attendance_writes(store, expert, time)):
            await store.commit({}, writes)
        if not wait.release_revision:
            seconds = await _measure_slot(store, wait)
            wait = replace(wait, slot_seconds=seconds, release_revision=item.revision)
        slot_seconds, latest_time = wait.slot_seconds, time + MAX_CLOCK_SKEW_SECONDS
        own = [pair for pair in wait.intervals.get(expert, ()) if pair[0] <= latest_time]
        is_recent = own and own[-1][1] > time + slot_seconds / 2
        if is_recent or _count_slots(wait, time) >= wait.max_count:
            return
        start_time = own.pop()[0] if own and own[-1][1] >= time else time
        intervals = wait.intervals | {expert: [*own, (start_time, time + slot_seconds)]}
        value = codec.encode(replace(wait, intervals=intervals))
        if await store.commit({WAIT_KEY: item.revision}, {WAIT_KEY: value}):
            return


def _count_slots(wait: _Wait, time: float) -> float:
    counts = [count_idle_slots(own, time, wait.slot_seconds) for own in wait.intervals.values()]
    return sum(counts) + sum(slot_time <= time for slot_time in wait.times)


def _list_pick_seconds(wait: _Wait, answers: list[_AnswerTime]) -> list[float]:
    """Return the time from each claim to the expert's next one, or to the answer before a break."""
    next_claims, seconds = {expert: own[0][0] for expert, own in wait.intervals.items()}, []
    for answer in sorted(answers, reverse=True):
        pause = next_claims.get(answer.expert, math.inf) - answer.claimed_at - answer.seconds
        is_pause = 0 < pause <= _MAX_PAUSE_SLOTS * wait.slot_seconds
        seconds.append(answer.seconds + (pause if is_pause else 0))
        next_claims[answer.expert] = answer.claimed_at
    return seconds


async def _read_wait(
    store: Store, bound: _ClockBound | None = None
) -> tuple[_Wait | None, list[_AnswerTime]]:
    """Return the progress and the answers since the last release, as corrected by `bound`."""
    if not (item := await store.get(WAIT_KEY)):
        return None, []
    wait = codec.decode(item.value, _Wait)
    answers = [
        (codec.decode(answer.value, _AnswerTime), answer.revision)
        async for answer in iterate_items(store, _DURATION_PREFIX)
        if answer.revision > (wait.release_revision or item.revision)
    ]
    if bound is None:
        return wait, [answer for answer, _ in answers]
    return bound.correct_wait(wait, item.revision), [bound.correct_answer(*row) for row in answers]


def _update_response_rate(member: Member, wait: _Wait, answers: list[_AnswerTime]) -> float:
    """Return `wait.response_rate` with the experts' response to the last release."""
    # A late team may have stopped at its daily total, at a time that depends on its picks.
    if wait.received_at >= wait.deadline and wait.response_rate >= _MIN_RESPONSE_RATE:
        return wait.response_rate
    claims = [(own[0][0], expert) for expert, own in wait.intervals.items()]
    claims += [(item.claimed_at, item.expert) for item in answers]
    first_times = {expert: time for time, expert in sorted(claims, reverse=True)}
    max_days = _MAX_RESPONSE_SECONDS / compute_staffed_seconds(member)
    count = sum(_count_days(member, wait, time) <= max_days for time in first_times.values())
    has_responded = count >= count_present_experts(member)
    return wait.response_rate + _RESPONSE_WEIGHT * (has_responded - wait.response_rate)


def _count_days(member: Member, wait: _Wait, time: float) -> float:
    return float(compute_working_days(member, wait.received_at, np.array([time])).item())


async def _lacks_attendance(
    store: Store,
    public: PublicState,
    site_name: str,
    wait: _Wait,
    answers: list[_AnswerTime],
    time: int,
) -> bool:
    members = {site.name: site for site in public.get_federation().staffed_members}
    if not (member := members.get(site_name)):
        return False
    if not member.hourly_label_capacity:
        # The measured slot follows the number of picks, so each slot counts as one label.
        wait_label_count = wait.max_count + UNCOUNTED_SLOT_COUNT * count_present_experts(member)
        return await is_understaffed(store, member, time, wait.received_at, wait_label_count)
    # Experts who do not respond to releases reach their capacity only in a whole working day.
    is_on_call = _update_response_rate(member, wait, answers) >= _MIN_RESPONSE_RATE
    is_too_early = not is_on_call and _count_days(member, wait, time) < _MIN_OFF_CALL_DAYS
    # After the deadline, experts may stay away because the site has reached its daily total.
    count_times = {wait.deadline, max(wait.deadline, wait.received_at)}
    return is_too_early or any(
        [await is_understaffed(store, member, time, item, 0) for item in count_times]
    )


async def is_waiting_for_attendance(
    store: Store, public: PublicState, site_name: str, time: int
) -> bool:
    """Return whether attendance so far would fail a test at `time`, whatever the queue holds."""
    wait, answers = await _read_wait(store)
    return bool(wait and await _lacks_attendance(store, public, site_name, wait, answers, time))


async def read_progress(
    store: Store,
    public: PublicState,
    site_name: str,
    test: BarrierQuery,
    reads_attendance: bool = True,
    import_revision: int = 0,
) -> QueueProgress:
    """A pick counts as open if its import committed at or after a positive `import_revision`."""
    batch = public.batch
    # A claim moves a pick from the first prefix to the second, so this order misses none.
    open_count = await store.count_keys(QUEUE_PREFIX)
    claims = await read_assignments(store, await list_indexed_ids(store, CLAIM_PREFIX))
    # Release 0.2.0 closed batches with open claims.
    open_count += sum((claim.round_index or 0) >= batch.first_round_index for claim in claims)
    # An import removes picks after its commit, so this read must follow those of the queue.
    if import_revision and (pick_import := await store.get(PICK_IMPORT_KEY)):
        open_count += pick_import.revision >= import_revision
    bound = _ClockBound(import_revision, public.time + MAX_CLOCK_SKEW_SECONDS, test.test_time)
    wait, answers = await _read_wait(store, bound)
    if wait is None:
        return QueueProgress(open_count, math.inf)
    # A receipt after the test has no idle slots before it, unless a clock was wrong.
    if wait.received_at <= test.test_time < batch.deadline + wait.delay_seconds:
        return QueueProgress(open_count, -math.inf)
    if wait.received_at <= test.test_time:
        open_count += sum(item.claimed_at + item.seconds > test.test_time for item in answers)
    if reads_attendance and await _lacks_attendance(
        store, public, site_name, wait, answers, test.test_time
    ):
        return QueueProgress(open_count, -math.inf)
    if (count := _count_slots(wait, test.test_time)) >= wait.max_count:
        return QueueProgress(open_count, math.inf)
    answer_slots = [seconds / wait.slot_seconds for seconds in _list_pick_seconds(wait, answers)]
    unused_count = count_unused_allowance(wait.allowance, wait.reserved_count, answer_slots)
    return QueueProgress(open_count, max(0, count - unused_count))


async def list_indexed_ids(store: Store, prefix: str) -> list[str]:
    return [codec.decode(item.value, str) async for item in iterate_items(store, prefix)]
