"""What the barrier reads of the labeling queue. See `fedlabel.core.mechanisms.barrier`."""

import math

import msgspec
from msgspec.structs import replace

from fedlabel.core import codec
from fedlabel.core.batches import Batch
from fedlabel.core.federation import PrivacySettings
from fedlabel.core.mechanisms.barrier import BarrierQuery, QueueProgress, compute_wait_moments
from fedlabel.core.state import PublicState
from fedlabel.core.validation import MAX_CLOCK_SKEW_SECONDS
from fedlabel.learning.batching import find_delayed_deadline
from fedlabel.learning.calendars import compute_slot_seconds
from fedlabel.services.site.assignments import (
    CLAIM_PREFIX,
    QUEUE_PREFIX,
    Assignment,
    read_assignments,
    update_assignments,
)
from fedlabel.storage.store.interface import Store, iterate_items

_IDLE_KEY = "labeling/idle_slots"
"""Without it, the site has no wait to serve."""
_MAX_WAIT_STDS = 8


class _IdleSlots(msgspec.Struct, frozen=True):
    slot_seconds: float
    max_count: int
    received_at: int
    delay_seconds: int
    """If picks arrived late, the site is unfinished until this long after the deadline.

    Otherwise the coordinator could measure a queue by shortening the time for it.
    """
    times: tuple[float, ...] = ()
    """Of the first claim of each slot that found the queue empty, since the last release."""


def compute_max_idle_count(settings: PrivacySettings) -> int:
    """Return the number of idle slots after which any wait has ended."""
    mean, std = compute_wait_moments(settings)
    return math.ceil(mean + _MAX_WAIT_STDS * std)


async def create_release_writes(
    store: Store, public: PublicState, site_name: str, time: int
) -> dict[str, bytes | None]:
    """Restart the wait. Every release does that, also if this site has none of its picks."""
    federation = public.get_federation()
    member = federation.get_member(site_name)
    if not member.has_experts:
        return {_IDLE_KEY: None}
    deadline = public.batch.is_timed and find_delayed_deadline(
        federation, member, public.batch, time
    )
    delay_seconds = deadline - public.batch.deadline if deadline else 0
    if len(public.batch.releases) > 1 and (item := await store.get(_IDLE_KEY)):
        delay_seconds = max(delay_seconds, codec.decode(item.value, _IdleSlots).delay_seconds)
    max_count = compute_max_idle_count(federation.privacy)
    slots = _IdleSlots(compute_slot_seconds(member), max_count, time, delay_seconds)
    return {_IDLE_KEY: codec.encode(slots)}


async def record_idle_claim(store: Store, time: float) -> None:
    """Note that an expert found the queue empty."""
    if item := await store.get(_IDLE_KEY):
        slots = codec.decode(item.value, _IdleSlots)
        times = tuple(past for past in slots.times if past <= time + MAX_CLOCK_SKEW_SECONDS)
        is_new = not times or time // slots.slot_seconds > times[-1] // slots.slot_seconds
        if is_new and len(times) < slots.max_count:
            value = codec.encode(replace(slots, times=(*times, time)))
            await store.commit({_IDLE_KEY: item.revision}, {_IDLE_KEY: value})


async def read_progress(store: Store, batch: Batch, test: BarrierQuery) -> QueueProgress:
    open_count = await store.count_keys(QUEUE_PREFIX)
    if test.test_time < batch.deadline:
        claims = await read_assignments(store, await list_indexed_ids(store, CLAIM_PREFIX))
        open_count += sum((claim.round_index or 0) >= batch.first_round_index for claim in claims)
    item = await store.get(_IDLE_KEY)
    if item is None:
        return QueueProgress(open_count, math.inf)
    slots = codec.decode(item.value, _IdleSlots)
    # A receipt after the test has no idle slots before it, unless a clock was wrong.
    if slots.received_at <= test.test_time < batch.deadline + slots.delay_seconds:
        return QueueProgress(open_count, -math.inf)
    count = sum(time <= test.test_time for time in slots.times)
    return QueueProgress(open_count, count if count < slots.max_count else math.inf)


async def list_indexed_ids(store: Store, prefix: str) -> list[str]:
    return [codec.decode(item.value, str) async for item in iterate_items(store, prefix)]


async def cancel_unclaimed_picks(store: Store) -> int:
    """Cancel the queued assignments for good, and end the wait. Return their number."""

    def cancel_assignment(_: str, old: Assignment | None) -> Assignment | None:
        return replace(old, state="cancelled") if old and old.state == "queued" else None

    assignment_ids = await list_indexed_ids(store, QUEUE_PREFIX)
    count = await update_assignments(store, assignment_ids, cancel_assignment)
    await store.commit({}, {_IDLE_KEY: None})
    return count
