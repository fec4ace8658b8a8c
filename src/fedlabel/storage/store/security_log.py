"""The security log of one organization, in its store.

A writer puts an event under its own pending key, so that writers never conflict. Any server then
gives it the next sequence number by a compare-and-swap on the head. A reader that continues after
a sequence number therefore misses no event. See journal/security-log.md.
"""

import logging
import math
import secrets
import time
from collections.abc import Mapping
from datetime import UTC, datetime, timedelta
from typing import Annotated, Literal

import msgspec
from msgspec.structs import replace

from fedlabel.storage.store.interface import ABSENT, Item, Store, iterate_items

SECURITY_LOG_PREFIX = "security_log/"
"""A restore takes the union of both copies of these keys."""
RETENTION = timedelta(days=400)
EVENT_PREFIX = f"{SECURITY_LOG_PREFIX}events/"
_PENDING_PREFIX = f"{SECURITY_LOG_PREFIX}pending/"
_IMPORTED_PREFIX = f"{SECURITY_LOG_PREFIX}imported/"
_HEAD_KEY = f"{SECURITY_LOG_PREFIX}head"
_BATCH_SIZE = 60
"""Each event takes two of a transaction's 128 operations."""
_START_DELAY_SECONDS = 5.0
"""The outcome of a shorter action replaces its `started` event."""
_MAX_DELETED_SPAN = timedelta(hours=2)
_MAX_DELETED_COUNT = 10_000

Outcome = Literal["started", "succeeded", "failed", "denied"]
Details = dict[str, str | bool | int | float]

logger = logging.getLogger("fedlabel.security")


class Event(msgspec.Struct, frozen=True, kw_only=True):
    """Who did what, and when. A `started` event without a later one of its `id` may have applied.

    `count` is the number of equal occurrences since `time`. `forwarded_for` is the caller's
    `X-Forwarded-For` header, which is not verified.
    """

    sequence: int = 0
    id: str = msgspec.field(default_factory=lambda: secrets.token_hex(12))
    time: Annotated[datetime, msgspec.Meta(tz=True)]
    actor: str | None
    role: str | None = None
    action: str
    outcome: Outcome
    status: int | None = None
    count: int = 1
    details: Details = {}
    node: str
    address: str | None = None
    forwarded_for: str | None = None


def _format_key(sequence: int) -> str:
    return f"{EVENT_PREFIX}{sequence:019d}"


def _decode_event(item: Item) -> Event:
    return msgspec.json.decode(item.value, type=Event)


def _create_pending_writes(*events: Event) -> dict[str, bytes]:
    return {_PENDING_PREFIX + event.id: msgspec.json.encode(event) for event in events}


def _format_import_key(event: Event) -> str:
    return f"{_IMPORTED_PREFIX}{event.time.astimezone(UTC):%Y-%m-%d}/{event.id}/{event.outcome}"


class SecurityLog:
    def __init__(self, store: Store) -> None:
        self._store = store
        self._first_read_times: dict[str, float] = {}
        """Monotonic, for each pending key that holds a `started` event."""

    async def add_events(self, *events: Event) -> None:
        """Durably store `events`. One with the `id` of a pending event replaces it."""
        for start in range(0, len(events), _BATCH_SIZE):
            writes = _create_pending_writes(*events[start : start + _BATCH_SIZE])
            await self._store.commit({}, writes)

    async def import_events(self, events: list[Event], now: datetime) -> None:
        """Add those of `events` that no server has imported before, and that have not expired."""
        keys = {_format_import_key(item): item for item in events if item.time > now - RETENTION}
        after = min(keys, default="").rpartition("/")[0]
        if keys:
            async for item in iterate_items(self._store, _IMPORTED_PREFIX, after=after):
                keys.pop(item.key, None)
        for key, event in keys.items():
            await self._store.commit({key: ABSENT}, {key: b"", **_create_pending_writes(event)})

    async def sequence_events(self) -> None:
        """Move the pending events into the log, and write each to this node's own log."""
        while pending := await self._list_due_events():
            head = await self._store.get(_HEAD_KEY)
            # The system time keeps the numbers ascending after a loss or a restore of the store.
            first = max(int(head.value) + 1 if head else 0, time.time_ns() // 1000)
            events = [
                replace(event, sequence=first + index)
                for index, event in enumerate(pending.values())
            ]
            expected = {item.key: item.revision for item in pending}
            writes: dict[str, bytes | None] = dict.fromkeys(expected)
            writes |= {_format_key(event.sequence): msgspec.json.encode(event) for event in events}
            writes[_HEAD_KEY] = b"%d" % events[-1].sequence
            expected[_HEAD_KEY] = head.revision if head else ABSENT
            if await self._store.commit(expected, writes):
                for event in events:
                    logger.info(event.action, extra={"event": msgspec.to_builtins(event)})

    async def _list_due_events(self) -> Mapping[Item, Event]:
        """Return the next batch of pending events, in the order in which they were stored."""
        items = [item async for item in iterate_items(self._store, _PENDING_PREFIX)]
        events = {item: _decode_event(item) for item in items}
        now = time.monotonic()
        self._first_read_times = times = {
            item.key: self._first_read_times.get(item.key, now)
            for item, event in events.items()
            if event.outcome == "started"
        }
        due = [
            item for item in items if now - times.get(item.key, -math.inf) >= _START_DELAY_SECONDS
        ]
        due.sort(key=lambda item: (item.revision, events[item].time))
        return {item: events[item] for item in due[:_BATCH_SIZE]}

    async def list_events(self, after: int, limit: int) -> list[Event]:
        """Return the first `limit` events whose sequence number exceeds `after`."""
        items = await self._store.list_items(EVENT_PREFIX, after=_format_key(after), limit=limit)
        return list(map(_decode_event, items))

    async def delete_expired(self, now: datetime) -> None:
        """Call it hourly. It deletes at most two hours of events, in case `now` is wrong."""
        events = await self.list_events(0, _MAX_DELETED_COUNT)
        if not events:
            return
        end_time = min(now - RETENTION, min(event.time for event in events) + _MAX_DELETED_SPAN)
        keys = [_format_key(event.sequence) for event in events if event.time < end_time]
        for start in range(0, len(keys), _BATCH_SIZE):
            await self._store.commit({}, dict.fromkeys(keys[start : start + _BATCH_SIZE]))
        if keys:
            await self._store.delete_range(
                _IMPORTED_PREFIX, f"{_IMPORTED_PREFIX}{end_time.astimezone(UTC):%Y-%m-%d}"
            )
