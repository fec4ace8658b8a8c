"""Copies of the label events outside the store: on the workers, and in a continuous backup.

A copy is a set of records, and the union of any copies is one. See journal/event-copies.md.

    batches/ID                    the rows of one transaction, written after their pages
    classes/GENERATION-REVISION   one version of the class table
    versions/GENERATION-VERSION   empty, and written after the publications of earlier versions
    a page's key                  the page, which only an erasure shortens
    a key of `COPIED_PREFIXES`    the store's immutable value
    an epoch's or erasure's key   empty, and written after all that belongs to it
"""

from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple, Protocol

import numpy as np
from msgspec.structs import replace

from fedlabel.core import codec
from fedlabel.errors import UnavailableError
from fedlabel.services.protocol.models import ModelRegistry
from fedlabel.services.site.labels import log
from fedlabel.services.site.labels.classes import ClassTable
from fedlabel.services.site.labels.events import NO_ROWS, Rank
from fedlabel.services.site.labels.guards import read_generation
from fedlabel.services.site.labels.index import NO_PUBLICATIONS, find_last_rows
from fedlabel.services.site.labels.pages import PAGE_SUFFIX, format_page_key
from fedlabel.services.worker.erased_units import DONE_ERASURE_PREFIX
from fedlabel.services.worker.event_copy import Records, merge_copies
from fedlabel.services.worker.frame_registry import REGISTRY_PREFIXES, VERSION_KEY
from fedlabel.storage.store.blobs import Blob, read_blob
from fedlabel.storage.store.interface import (
    ABSENT,
    MAX_TRANSACTION_OPERATIONS,
    Item,
    Store,
    iterate_items,
    split_writes,
)
from fedlabel.storage.store.memory import MemoryStore
from fedlabel.storage.store.security_log import EVENT_PREFIX

COPIED_PREFIXES = *REGISTRY_PREFIXES, EVENT_PREFIX
_BATCH_PREFIX = "batches/"
_CLASSES_PREFIX = "classes/"
_VERSION_PREFIX = "versions/"
_STATE_KEYS = log.HEAD_KEY, log.CLASSES_KEY
_EMPTY_PAGE = codec.encode([])
_MAX_WRITE_BYTES = 512 * 1024
"""An expert's save can wait for one such write."""
_EPOCH_GROUP_SIZE = 16


class CopyTarget(Protocol):
    async def find_missing(self, keys: list[str]) -> list[str]: ...

    async def write_records(self, records: Records) -> None: ...

    async def erase_records(self, records: Records) -> None: ...


class MemoryCopy:
    """A `CopyTarget`."""

    def __init__(self) -> None:
        self.records: Records = {}

    async def find_missing(self, keys: list[str]) -> list[str]:
        return [key for key in keys if key not in self.records]

    async def write_records(self, records: Records) -> None:
        merge_copies(self.records, records)

    erase_records = write_records


def extract_records(writes: log.Writes, generation: int) -> Records:
    """Return the records of a transaction that holds its batch and all pages of that batch."""
    records, pages = {}, {}
    for key, value in writes.items():
        if value and key.startswith(COPIED_PREFIXES):
            records[key] = value
        elif value and key.endswith(PAGE_SUFFIX):
            pages[key] = value
    for key, value in writes.items():
        is_batch = key.startswith(log.OPEN_PREFIX)
        if value and is_batch and (data := codec.decode(value, Blob).inline):
            batch_key = _BATCH_PREFIX + key.removeprefix(log.OPEN_PREFIX)
            records |= pages | {batch_key: codec.encode((generation, data))}
    return records


async def _read_pages(store: Store, keys: Sequence[str]) -> Records:
    records: Records = {}
    for start in range(0, len(keys), MAX_TRANSACTION_OPERATIONS):
        items = await store.get_many(keys[start : start + MAX_TRANSACTION_OPERATIONS])
        records.update((item.key, item.value) for item in items if item)
    return records


async def read_erasure_records(store: Store, units: Sequence[int]) -> Records:
    """Return the pages that held `units`, after `remove_erased_bodies`, and the units' markers."""

    async def list_page_keys() -> list[str]:
        page_ids = (await log.read_index(store)).list_page_ids(np.array(units, np.uint64))
        return list(map(format_page_key, page_ids.tolist()))

    keys = await list_page_keys()
    pages = dict.fromkeys(keys, _EMPTY_PAGE) | await _read_pages(store, keys)
    if keys != await list_page_keys():  # An absent page may then have had other units' labels.
        raise UnavailableError("the store was rolled back during an erasure")
    return pages | {f"{DONE_ERASURE_PREFIX}{unit:016x}": b"" for unit in units}


class EventCopier:
    """`cached_pages` spares it the reading of pages that this process has just written."""

    def __init__(
        self, store: Store, target: CopyTarget, cached_pages: Mapping[str, bytes] = {}
    ) -> None:
        self.generation = 0
        self.revisions: dict[str, int] = {}
        """Those of the log's head and class table in the last pass that succeeded."""
        self._store, self._target, self._cached_pages = store, target, cached_pages
        self._last_keys: dict[str, str] = {}
        """By prefix. A target that lacks one was emptied or rolled back."""
        self._counts: dict[str, int] = {}

    async def copy_records(self) -> None:
        """Copy all that the store held at the call. Calls must not overlap."""
        if self._last_keys and await self._target.find_missing(list(self._last_keys.values())):
            self._last_keys, self._counts, self.revisions = {}, {}, {}
        if not self.revisions:
            self.generation = await read_generation(self._store)
        version = await ModelRegistry(self._store).get_latest_version() or 0
        items = await log.list_log(self._store, self._last_keys.get(log.CLOSED_PREFIX, ""))
        state = {item.key: item for item in items if item.key in _STATE_KEYS}
        classes = state.get(log.CLASSES_KEY)
        if classes and classes.revision != self.revisions.get(log.CLASSES_KEY):
            key = f"{_CLASSES_PREFIX}{self.generation:020d}-{classes.revision:020d}"
            await self._target.write_records({key: classes.value})
            self._last_keys[_CLASSES_PREFIX] = key
        for prefix in DONE_ERASURE_PREFIX, *REGISTRY_PREFIXES:
            await self._copy_prefix(prefix)
        epochs = {item.key: item for item in items if item.key.startswith(log.CLOSED_PREFIX)}
        missing_keys = await self._find_missing(epochs)
        for start in range(0, len(missing_keys), _EPOCH_GROUP_SIZE):
            keys = missing_keys[start : start + _EPOCH_GROUP_SIZE]
            await self._copy_batches(map(epochs.__getitem__, keys), dict.fromkeys(keys, b""))
        if epochs:
            self._last_keys[log.CLOSED_PREFIX] = max(epochs)
        await self._copy_batches(item for item in items if item.key.startswith(log.OPEN_PREFIX))
        await self._copy_security_log()
        key = f"{_VERSION_PREFIX}{self.generation}-{version}"
        if key != self._last_keys.get(_VERSION_PREFIX):
            await self._target.write_records({key: b""})
            self._last_keys[_VERSION_PREFIX] = key
        self.revisions = {
            key: state[key].revision if key in state else ABSENT for key in _STATE_KEYS
        }

    async def _find_missing(self, keys: Iterable[str]) -> list[str]:
        return await self._target.find_missing(queried) if (queried := list(keys)) else []

    async def _write_records(self, records: Records) -> None:
        for part in split_writes(records, _MAX_WRITE_BYTES):
            await self._target.write_records({key: records[key] for key in part})

    async def _copy_prefix(self, prefix: str) -> None:
        if (count := await self._store.count_keys(prefix)) == self._counts.get(prefix, 0):
            return
        items = [item async for item in iterate_items(self._store, prefix, page_size=32)]
        values = {item.key: item.value for item in sorted(items, key=lambda item: item.revision)}
        keys = await self._find_missing(values)
        if prefix != DONE_ERASURE_PREFIX:
            await self._write_records({key: values[key] for key in keys})
        elif units := [int(key.removeprefix(prefix), 16) for key in keys]:
            await self._target.erase_records(await read_erasure_records(self._store, units))
        self._counts[prefix] = count
        self._last_keys.update((prefix, key) for key in values)

    async def _copy_security_log(self) -> None:
        after = self._last_keys.get(EVENT_PREFIX, "")
        while items := await self._store.list_items(EVENT_PREFIX, after=after):
            values = {item.key: item.value for item in items}
            await self._write_records(
                {key: values[key] for key in await self._find_missing(values)}
            )
            after = self._last_keys[EVENT_PREFIX] = items[-1].key

    async def _copy_batches(self, items: Iterable[Item], markers: Records = {}) -> None:  # noqa: B006
        blobs = {
            _BATCH_PREFIX + batch_id: blob
            for item in items
            for batch_id, blob in log.list_batches(item).items()
        }
        batches, page_ids = {}, set()
        for key in await self._find_missing(blobs):
            data = await read_blob(self._store, blobs[key])
            batches[key], rows = codec.encode((self.generation, data)), log.decode_changes(data)[0]
            page_ids.update(np.unique(rows["page_id"][rows["rank"] != Rank.RETIREMENT]).tolist())
        keys = await self._find_missing(map(format_page_key, page_ids))
        for start in range(0, len(keys), MAX_TRANSACTION_OPERATIONS):
            part = keys[start : start + MAX_TRANSACTION_OPERATIONS]
            pages = {key: self._cached_pages[key] for key in part if key in self._cached_pages}
            pages |= await _read_pages(self._store, [key for key in part if key not in pages])
            await self._write_records(pages)
        await self._write_records(batches | markers)


class LoadedCopy(NamedTuple):
    store: Store
    """It has the events and the keys of `COPIED_PREFIXES`."""
    class_tables: list[ClassTable]
    """The last one of each generation, newest first."""
    rows: np.ndarray
    generations: np.ndarray
    """For each of `rows`, that of the store from which it was first copied."""
    versions: dict[int, int]
    """By generation, a model version before which the copy has every publication."""


async def load_copy(records: Records) -> LoadedCopy:
    """Leave out each event whose body is missing, unless the copy has its unit's tombstone."""
    changes, counts, tables, items = [log.Changes(NO_ROWS, NO_PUBLICATIONS)], [(0, 0)], {}, []
    body_ids: list[int] = []
    versions: dict[int, int] = {}
    for key, value in sorted(records.items()):
        if key.startswith(_BATCH_PREFIX):
            generation, data = codec.decode(value, tuple[int, bytes])
            changes.append(log.decode_changes(data))
            counts.append((generation, len(changes[-1].rows)))
        elif key.startswith(_CLASSES_PREFIX):
            table = codec.decode(value, ClassTable)
            tables[key.partition("-")[0]] = replace(table, test_file_plan=None)
        elif key.startswith(_VERSION_PREFIX):
            generation, version = map(int, key.removeprefix(_VERSION_PREFIX).split("-"))
            versions[generation] = max(version, versions.get(generation, 0))
        elif key.endswith(PAGE_SUFFIX):
            body_ids += (pair[0] for pair in codec.decode(value, list[tuple[int, bytes]]))
            items.append(Item(key, value, 1))
        elif key.startswith(COPIED_PREFIXES):
            items.append(Item(key, value, 1))
    rows, publications = map(np.concatenate, zip(*changes, strict=True))
    generations = np.repeat(*np.array(counts, np.int64).T)
    order = np.lexsort([-generations, rows["event_id"]])
    order = order[find_last_rows(rows["event_id"][order])]
    rows, generations = rows.take(order), generations[order]
    is_kept = np.isin(rows["event_id"], np.array(body_ids, np.int64))
    is_tombstone = rows["rank"] == Rank.ERASED
    is_kept |= np.isin(rows["unit"], rows["unit"][is_kept & is_tombstone]) & ~is_tombstone
    is_kept |= rows["rank"] == Rank.RETIREMENT
    if any(item.key.startswith(REGISTRY_PREFIXES) for item in items):
        items.append(Item(VERSION_KEY, b"", 1))
    await log.create_head(store := MemoryStore(items))
    await log.write_epoch(store, "", log.Changes(rows[is_kept], publications), {})
    return LoadedCopy(
        store, [*reversed(tables.values())], rows[is_kept], generations[is_kept], versions
    )
