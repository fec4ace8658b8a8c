"""Operators' requests for a label. A request holds only hashes, and binds nothing until a draw."""

import math
from collections.abc import Collection, Sequence
from typing import NamedTuple

import msgspec

from fedlabel.core import codec
from fedlabel.core.federation import SECONDS_PER_DAY
from fedlabel.services.site.labels.events import format_assignment_id
from fedlabel.services.site.labels.guards import WRITE_GUARDS, check_guards
from fedlabel.storage.store.interface import ABSENT, Store

_PREFIX = "labeling/requests/"
DAY_COUNT_KEY = "labeling/request_count"
"""The UTC day of the last request, and that day's number. Every addition compares it."""


class LabelRequest(msgspec.Struct, frozen=True):
    unit: int
    frame_hash: int
    """Of the frame to show, or 0 for the one that the round's scorer ranks first."""
    sequence: int
    """That of the unit's first upload."""
    requested_by: str
    requested_at: float
    position: int
    """Among the requests of one call."""


class Addition(NamedTuple):
    waiting_units: set[int]
    """All that are requested now, also by earlier calls."""
    remaining_count: int


def _format_key(unit: int) -> str:
    return _PREFIX + format_assignment_id(unit)


async def list_requests(store: Store, max_revision: float = math.inf) -> list[LabelRequest]:
    """Return those stored before `max_revision`, oldest first. A unit may have been drawn since."""
    items = [item for item in await store.list_items(_PREFIX) if item.revision < max_revision]
    requests = [codec.decode(item.value, LabelRequest) for item in items]
    return sorted(requests, key=lambda item: (item.requested_at, item.position))


async def delete_requests(store: Store, units: Collection[int]) -> None:
    keys = {item.key for item in await store.list_items(_PREFIX)} if units else set()
    if keys := keys.intersection(map(_format_key, units)):
        await store.commit({}, dict.fromkeys(keys))


async def add_requests(
    store: Store, requests: Sequence[LabelRequest], quota: int, now: float
) -> Addition:
    """Store the first `requests`, so that at most `quota` are added in a day, and as many wait."""
    today = int(now // SECONDS_PER_DAY)
    while True:
        counter, *guards = await store.get_many([DAY_COUNT_KEY, *WRITE_GUARDS])
        check_guards(*guards)
        day, count = codec.decode(counter.value, tuple[int, int]) if counter else (today, 0)
        count *= day == today
        waiting_units = {item.unit for item in await list_requests(store)}
        remaining_count = max(0, quota - max(count, len(waiting_units)))
        first_items = {item.unit: item for item in reversed(requests)}
        new = [item for item in requests if item is first_items[item.unit]]
        new = [item for item in new if item.unit not in waiting_units][:remaining_count]
        writes = {_format_key(item.unit): codec.encode(item) for item in new}
        writes[DAY_COUNT_KEY] = codec.encode((today, count + len(new)))
        expected = {DAY_COUNT_KEY: counter.revision if counter else ABSENT, **WRITE_GUARDS}
        if await store.commit(expected, writes):
            return Addition(waiting_units | {item.unit for item in new}, remaining_count - len(new))
