"""What the barrier reads of the labeling queue. See `fedlabel.core.mechanisms.barrier`."""

import itertools
import math
from statistics import median_low

import msgspec
from msgspec.structs import replace

from fedlabel.core import codec
from fedlabel.core.batches import Batch
from fedlabel.core.federation import PrivacySettings
from fedlabel.core.mechanisms.barrier import (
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
    get_overrun_allowance,
)
from fedlabel.learning.capacity import compute_site_shares
from fedlabel.services.site.assignments import (
    CLAIM_PREFIX,
    QUEUE_PREFIX,
    Assignment,
    read_assignments,
)
from fedlabel.storage.store.interface import Store, format_descending_key, iterate_items

WAIT_KEY = "labeling/idle_slots"
"""Without it, the site has no wait to serve."""
_DURATION_PREFIX = "labeling/answer_times/"
"""The `_AnswerTime` of recent picks, latest first."""
_RECENT_ANSWER_COUNT = 63
_MAX_WAIT_STDS = 8
_MAX_PAUSE_SLOTS = 4


class _AnswerTime(msgspec.Struct, frozen=True, order=True):
    expert: str
    round_index: int
    claimed_at: float
    seconds: float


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
    release_revision: int = 0
    """The first empty claim sets it, and scales `slot_seconds`."""
    intervals: dict[str, list[tuple[float, float]]] = {}
    """By expert, the times that lie within a slot after one of their empty claims."""
    times: tuple[float, ...] = ()
    """One for each idle slot that release 0.2.0 counted before the upgrade."""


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
    recent = await store.list_items(_DURATION_PREFIX, limit=_RECENT_ANSWER_COUNT + 1)
    if len(recent) > _RECENT_ANSWER_COUNT:
        await store.delete_range(recent[-1].key, _DURATION_PREFIX + "~")
    if not (member.has_experts and batch.is_timed):
        return {WAIT_KEY: None}
    deadline = find_delayed_deadline(federation, member, batch, time)
    delay_seconds = deadline - batch.deadline if deadline else 0
    if len(batch.releases) > 1 and (item := await store.get(WAIT_KEY)):
        delay_seconds = max(delay_seconds, codec.decode(item.value, _Wait).delay_seconds)
    loads = batch.releases[-1].forecast.compute_loads(compute_site_shares(federation))
    allowance, pick_allowance = get_overrun_allowance(member)
    allowance += pick_allowance * loads.item(federation.staffed_members.index(member))
    max_count = compute_max_idle_count(federation.privacy, allowance)
    wait = _Wait(
        compute_slot_seconds(member),
        max_count,
        time,
        delay_seconds,
        allowance,
        pick_allowance,
        compute_paced_slot_seconds(member),
    )
    return {WAIT_KEY: codec.encode(wait)}


def create_answer_writes(claimed: Assignment, time: float | None) -> dict[str, bytes]:
    """Note how long the expert took for the first answer to an assignment."""
    if claimed.state != "claimed" or time is None or claimed.claimed_at is None:
        return {}
    round_index, start = claimed.round_index or 0, claimed.claimed_at
    key = format_descending_key(format_descending_key(_DURATION_PREFIX, round_index), int(time))
    answer = _AnswerTime(claimed.expert or "", round_index, float(start), float(time - start))
    return {key + claimed.assignment_id: codec.encode(answer)}


async def _measure_slot(store: Store, wait: _Wait) -> float:
    """Fit the slot to the median answer, and to the median time between an expert's claims."""
    items = await store.list_items(_DURATION_PREFIX, limit=_RECENT_ANSWER_COUNT)
    answers = sorted(codec.decode(item.value, _AnswerTime) for item in items)
    gaps = [
        later.claimed_at - earlier.claimed_at
        for earlier, later in itertools.pairwise(answers)
        if (earlier.expert, earlier.round_index) == (later.expert, later.round_index)
    ]
    seconds = max(median_low([item.seconds for item in answers] or [0]), median_low(gaps or [0]))
    scaled_seconds = scale_slot(wait.paced_slot_seconds, seconds / (1 + wait.pick_allowance))
    return max(wait.slot_seconds, scaled_seconds)


async def record_idle_claim(store: Store, expert: str, time: float) -> None:
    """Note that `expert` found the queue empty."""
    while item := await store.get(WAIT_KEY):
        wait = codec.decode(item.value, _Wait)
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


async def read_progress(store: Store, batch: Batch, test: BarrierQuery) -> QueueProgress:
    # A claim moves a pick from the first prefix to the second, so this order misses none.
    open_count = await store.count_keys(QUEUE_PREFIX)
    claims = await read_assignments(store, await list_indexed_ids(store, CLAIM_PREFIX))
    # Release 0.2.0 closed batches with open claims.
    open_count += sum((claim.round_index or 0) >= batch.first_round_index for claim in claims)
    item = await store.get(WAIT_KEY)
    if item is None:
        return QueueProgress(open_count, math.inf)
    wait = codec.decode(item.value, _Wait)
    # A receipt after the test has no idle slots before it, unless a clock was wrong.
    if wait.received_at <= test.test_time < batch.deadline + wait.delay_seconds:
        return QueueProgress(open_count, -math.inf)
    answers = [
        codec.decode(answer.value, _AnswerTime)
        async for answer in iterate_items(store, _DURATION_PREFIX)
        if answer.revision > (wait.release_revision or item.revision)
    ]
    if wait.received_at <= test.test_time:
        open_count += sum(item.claimed_at + item.seconds > test.test_time for item in answers)
    if (count := _count_slots(wait, test.test_time)) >= wait.max_count:
        return QueueProgress(open_count, math.inf)
    pick_seconds = _list_pick_seconds(wait, answers)
    unused_count = count_unused_allowance(wait.allowance, pick_seconds, wait.slot_seconds)
    return QueueProgress(open_count, max(0, count - unused_count))


async def list_indexed_ids(store: Store, prefix: str) -> list[str]:
    return [codec.decode(item.value, str) async for item in iterate_items(store, prefix)]
