"""The append-only log of event rows and publications, and each process's index of it.

    labels/log/closed/NUMBER/ID   a closed epoch: an immutable list of batches
    labels/log/open/ID            a batch of the open epoch: the changes of one transaction
    labels/log/state/             the keys that writers compare

One listing from the last known epoch on returns all that is new, at one revision. Experts append
without excluding each other, because a claim belongs to one of them. Any other append is
*exclusive*: it rewrites `HEAD_KEY`, which every append compares.
"""

import asyncio
import secrets
import weakref
from collections.abc import Mapping, Sequence
from typing import NamedTuple

import msgspec
import numpy as np

from fedlabel.core import codec
from fedlabel.errors import UnavailableError
from fedlabel.services.site.labels.classes import ClassTable
from fedlabel.services.site.labels.events import NO_ROWS, ROW_TYPE, STATES, Assignment
from fedlabel.services.site.labels.index import NO_PUBLICATIONS, PUBLICATION_TYPE, EventIndex
from fedlabel.services.site.labels.pages import encode_events
from fedlabel.storage.store.archive import ARCHIVED_PREFIX
from fedlabel.storage.store.blobs import Blob, read_blob, write_blob
from fedlabel.storage.store.interface import ABSENT, NEVER_WRITTEN, Item, Store

LOG_PREFIX = "labels/log/"
CLOSED_PREFIX = f"{LOG_PREFIX}closed/"
OPEN_PREFIX = f"{LOG_PREFIX}open/"
HEAD_KEY = f"{LOG_PREFIX}state/head"
"""Its value is the *timeline*, which a restore replaces, because it resets the revisions."""
CLASSES_KEY = f"{LOG_PREFIX}state/classes"
_TAIL_KEY = f"{LOG_PREFIX}state/tail"
"""Every append of events rewrites it."""
_CLOSURE_KEY = f"{LOG_PREFIX}state/closure"
CHUNK_PREFIX = "labels/rows/"
_MAX_INLINE_BYTES = 8 * 1024
_MIN_EPOCH_SIZE = 32
_MAX_EPOCH_SIZE = 120
"""In batches. One transaction moves them all."""
_LISTING_SIZE = 1000
_OPEN_STATES = [STATES.index("queued"), STATES.index("claimed")]

Writes = Mapping[str, bytes | None]


class Changes(NamedTuple):
    rows: np.ndarray = NO_ROWS
    publications: np.ndarray = NO_PUBLICATIONS


class _Batch(msgspec.Struct, frozen=True, array_like=True, gc=False):
    batch_id: str
    revision: int
    changes: Blob


class _Epoch(msgspec.Struct, frozen=True, array_like=True):
    timeline: bytes
    """The revisions in the epoch are void in any other."""
    batches: list[_Batch]


def create_event_ids(count: int) -> np.ndarray:
    """They are consecutive, so that a publication needs one range for a whole import."""
    return np.arange(count) + 2**62 + secrets.randbits(61)


async def write_changes(store: Store, batch_id: str, changes: Changes) -> Blob:
    data = codec.encode([array.tobytes() for array in changes])
    return await write_blob(store, f"{CHUNK_PREFIX}{batch_id}/", data, _MAX_INLINE_BYTES)


def _decode_epoch(item: Item, timeline: bytes) -> _Epoch:
    if item.key.startswith(CLOSED_PREFIX):
        return codec.decode(item.value, _Epoch)
    batch = _Batch(
        item.key.removeprefix(OPEN_PREFIX), item.revision, codec.decode(item.value, Blob)
    )
    return _Epoch(timeline, [batch])


def list_batches(item: Item) -> dict[str, Blob]:
    """Return the encoded changes of one closed epoch or open batch, by batch id."""
    return {batch.batch_id: batch.changes for batch in _decode_epoch(item, b"").batches}


def decode_changes(data: bytes) -> Changes:
    rows, publications = codec.decode(data, tuple[bytes, bytes])
    return Changes(np.frombuffer(rows, ROW_TYPE), np.frombuffer(publications, PUBLICATION_TYPE))


async def _read_changes(store: Store, epochs: Sequence[_Epoch], timeline: bytes) -> Changes:
    parts = [
        codec.decode(await read_blob(store, batch.changes), tuple[bytes, bytes])
        for epoch in epochs
        for batch in epoch.batches
    ]
    rows = np.frombuffer(bytearray().join(part[0] for part in parts), ROW_TYPE)
    counts = np.array([len(part[0]) // ROW_TYPE.itemsize for part in parts], np.int64)
    revisions = [batch.revision for epoch in epochs for batch in epoch.batches]
    is_valid = [epoch.timeline == timeline for epoch in epochs for _ in epoch.batches]
    rows["revision"] += np.repeat(np.array(revisions, np.int64), counts)
    rows["revision"] *= np.repeat(np.array(is_valid, np.bool_), counts)
    return Changes(rows, np.frombuffer(b"".join(part[1] for part in parts), PUBLICATION_TYPE))


async def read_stored_changes(store: Store, item: Item) -> Changes:
    """Return the content of one closed epoch or open batch, without revisions."""
    return await _read_changes(store, [_decode_epoch(item, b"")], b"void")


class LogIndex(EventIndex):
    """The log at one revision. `read_index` advances it in place."""

    def __init__(self) -> None:
        super().__init__()
        self.classes = ClassTable()
        self.state_items: dict[str, Item] = {}
        self.open_items: dict[str, Item] = {}
        self.last_epoch_key = ""

    @property
    def timeline(self) -> bytes:
        return self.state_items[HEAD_KEY].value if HEAD_KEY in self.state_items else b""

    def get_revision(self, key: str) -> int:
        return self.state_items[key].revision if key in self.state_items else ABSENT

    def get_guards(self, units: np.ndarray | None = None) -> dict[str, int]:
        """Return the comparisons of an append. Get them before reading what it depends on.

        They also exclude the experts' appends if one of `units` is an open pick.
        """
        keys = [HEAD_KEY, CLASSES_KEY]
        if units is not None:
            rows, is_found = self.table.find_rows(units)
            keys += [_TAIL_KEY] * bool(
                np.isin(self.table.states[rows[is_found]], _OPEN_STATES).any()
            )
        return {key: self.get_revision(key) for key in keys}

    def create_writes(self, batch_id: str, changes: Blob, is_exclusive: bool) -> dict[str, bytes]:
        writes = {OPEN_PREFIX + batch_id: codec.encode(changes), _TAIL_KEY: b""}
        return writes | ({HEAD_KEY: self.timeline} if is_exclusive else {})

    async def apply_listing(self, store: Store, items: Sequence[Item]) -> bool:
        """Return False, and change nothing, if `items` do not continue this index."""
        closed = [item for item in items if item.key.startswith(CLOSED_PREFIX)]
        open_items = {item.key: item for item in items if item.key.startswith(OPEN_PREFIX)}
        state_items = {item.key: item for item in items[len(closed) + len(open_items) :]}
        timeline = state_items[HEAD_KEY].value if HEAD_KEY in state_items else b""
        epochs = [_decode_epoch(item, timeline) for item in closed]
        moved_keys = {OPEN_PREFIX + batch.batch_id for item in epochs for batch in item.batches}
        is_rolled_back = bool(self.open_items.keys() - open_items.keys() - moved_keys) or any(
            key not in state_items or state_items[key].revision < item.revision
            for key, item in self.state_items.items()
        )
        if is_rolled_back or (self.state_items and timeline != self.timeline):
            return False
        for epoch in epochs:
            epoch.batches[:] = (
                item for item in epoch.batches if OPEN_PREFIX + item.batch_id not in self.open_items
            )
        new_keys = sorted(open_items.keys() - self.open_items.keys())
        epochs += (_decode_epoch(open_items[key], timeline) for key in new_keys)
        classes_item = state_items.get(CLASSES_KEY)
        classes = codec.decode(classes_item.value, ClassTable) if classes_item else ClassTable()
        if epochs:
            self.add_changes(*await _read_changes(store, epochs, timeline))
        self.classes, self.state_items, self.open_items = classes, state_items, open_items
        self.last_epoch_key = closed[-1].key if closed else self.last_epoch_key
        return True


async def list_log(store: Store, after: str) -> list[Item]:
    """Closed epochs never change, so only the rest must come from one read."""
    closed: list[Item] = []
    limit = _LISTING_SIZE
    while len(items := await store.list_items(LOG_PREFIX, after=after, limit=limit)) == limit:
        closed += (item for item in items if item.key.startswith(CLOSED_PREFIX))
        after = closed[-1].key if closed else after
        limit *= 1 if items[-1].key == after else 4
    return closed + items


class _IndexCache:
    def __init__(self) -> None:
        self._index = LogIndex()
        self._lock = asyncio.Lock()
        self._started_count = self._finished_count = 0

    async def read_index(self, store: Store) -> LogIndex:
        """Concurrent callers share a read that has started after their calls."""
        min_count = self._started_count + 1
        async with self._lock:
            if self._finished_count < min_count:
                self._started_count += 1
                index = self._index
                while not await index.apply_listing(
                    store, await list_log(store, index.last_epoch_key)
                ):
                    index = LogIndex()
                if HEAD_KEY not in index.state_items and await _has_headless_content(store):
                    raise UnavailableError(
                        "the labels have another release's format, until a server migrates them"
                    )
                self._index, self._finished_count = index, self._started_count
            return self._index


async def _has_headless_content(store: Store) -> bool:
    """No page precedes `HEAD_KEY`."""
    return bool(await store.count_keys(ARCHIVED_PREFIX)) and not await store.get(HEAD_KEY)


_caches = weakref.WeakKeyDictionary[Store, _IndexCache]()


async def read_index(store: Store) -> LogIndex:
    """Return an index that includes every earlier commit. It takes one read, and writes nothing."""
    cache = _caches.get(store) or _caches.setdefault(store, _IndexCache())
    return await cache.read_index(store)


async def create_head(store: Store) -> None:
    """Call it before writing pages outside `append_events`."""
    if not await store.get(HEAD_KEY):
        await store.commit({HEAD_KEY: ABSENT}, {HEAD_KEY: b""})


async def append_events(
    store: Store,
    index: LogIndex,
    events: Sequence[Assignment],
    expected: Mapping[str, int],
    writes: Mapping[str, bytes | None] = {},
    is_exclusive: bool = True,
) -> int | None:
    """Commit `events` and `writes` in one transaction. `expected` includes `index.get_guards()`."""
    rows, pages = await encode_events(events, create_event_ids(len(events)), index.classes)
    batch_id = secrets.token_hex(8)
    blob = Blob(codec.encode([rows.tobytes(), b""]))
    return await store.commit(
        {**expected, **dict.fromkeys(pages, NEVER_WRITTEN)},
        {**writes, **pages, **index.create_writes(batch_id, blob, is_exclusive)},
    )


async def append_changes(store: Store, changes: Changes) -> None:
    """Append publications or retirements, which depend on no other event."""
    batch_id = secrets.token_hex(8)
    blob = await write_changes(store, batch_id, changes)
    await store.commit({}, {OPEN_PREFIX + batch_id: codec.encode(blob)})


def _format_epoch_key(last_key: str, epoch_id: str) -> str:
    """Two stores that have diverged use the same numbers, but not the same keys."""
    number = int(last_key.removeprefix(CLOSED_PREFIX).partition("/")[0] or 0) + 1
    return f"{CLOSED_PREFIX}{number:012d}/{epoch_id}"


async def write_epoch(
    store: Store, last_key: str, changes: Changes, expected: Mapping[str, int]
) -> str:
    """Add a closed epoch after `last_key`, while no server uses the log. Return its key."""
    epoch_id = codec.compute_digest([array.tobytes() for array in changes]).hex()[:16]
    epoch = _Epoch(b"", [_Batch(epoch_id, 0, await write_changes(store, epoch_id, changes))])
    key = _format_epoch_key(last_key, epoch_id)
    await store.commit(expected, {key: codec.encode(epoch)})
    return key


async def close_epochs(store: Store) -> None:
    """Move the open batches into closed epochs, once there are enough. It copies no page."""
    while len((index := await read_index(store)).open_items) >= _MIN_EPOCH_SIZE:
        items = sorted(index.open_items.values(), key=lambda item: item.revision)[:_MAX_EPOCH_SIZE]
        batches = [_decode_epoch(item, b"").batches[0] for item in items]
        key = _format_epoch_key(index.last_epoch_key, secrets.token_hex(8))
        writes: dict[str, bytes | None] = dict.fromkeys(item.key for item in items)
        writes |= {key: codec.encode(_Epoch(index.timeline, batches)), _CLOSURE_KEY: b""}
        expected = {item.key: item.revision for item in items}
        if not await store.commit(
            expected | {_CLOSURE_KEY: index.get_revision(_CLOSURE_KEY)}, writes
        ):
            return
