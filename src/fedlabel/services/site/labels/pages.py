"""Pages hold the bodies of events, and are the only label data that an erasure rewrites."""

import asyncio
import hashlib
from collections.abc import AsyncIterator, Container, Sequence
from typing import NamedTuple

import numpy as np

from fedlabel.core import codec
from fedlabel.services.site.labels.classes import ClassTable
from fedlabel.services.site.labels.events import ROW_TYPE, STATES, Assignment, EventBody
from fedlabel.storage.pool.frame_index import hash_frame_ids
from fedlabel.storage.store.archive import ARCHIVED_PREFIX
from fedlabel.storage.store.interface import MAX_TRANSACTION_OPERATIONS, Item, Store

PAGE_SUFFIX = "/events"
_PAGE_BYTES = 32 * 1024
_SLICE_SIZE = 128
"""The events that are encoded or decoded before other requests get the event loop."""

_Page = list[tuple[int, bytes]]
"""Pairs of an event id and its encoded body."""


class EncodedEvents(NamedTuple):
    rows: np.ndarray
    pages: dict[str, bytes]
    """By store key."""


def format_page_key(page_id: int) -> str:
    """The ids are uniform, so the keys spread over the archive's buckets."""
    return f"{ARCHIVED_PREFIX}{page_id % 2**64:016x}{PAGE_SUFFIX}"


def _encode_body(item: Assignment, classes: ClassTable) -> bytes:
    body = EventBody(
        None if item.state == "claimed" else item.frame,
        classes.get_id(item.label),
        item.note,
        item.round_index,
        item.budget_day,
        item.expert,
        item.claimed_at,
        item.operator,
        item.is_imported,
    )
    return codec.encode(body)


def _create_rows(events: Sequence[Assignment]) -> np.ndarray:
    hashes = hash_frame_ids([item.frame.frame_id for item in events]).tolist()
    rows = [
        (
            *(item.frame.unit, 0, 0, frame_hash, item.changed_at, 0, item.weight),
            *(STATES.index(item.state), item.get_rank()),
            item.state != "claimed" and len(item.frame.features) > 0,
            item.round_index is not None,
        )
        for item, frame_hash in zip(events, hashes, strict=True)
    ]
    return np.array(rows, ROW_TYPE)


async def encode_events(
    events: Sequence[Assignment], event_ids: np.ndarray, classes: ClassTable
) -> EncodedEvents:
    """Encode an event for the state that each of `events` describes."""
    rows, pages = np.zeros(len(events), ROW_TYPE), {}
    for offset in range(0, len(events), _SLICE_SIZE):
        if offset:
            await asyncio.sleep(0)
        part = slice(offset, offset + _SLICE_SIZE)
        rows[part] = _create_rows(events[part])
        bodies = [_encode_body(item, classes) for item in events[part]]
        page_indexes = np.cumsum(list(map(len, bodies))) // _PAGE_BYTES
        for indexes in np.split(np.arange(len(bodies)), np.flatnonzero(np.diff(page_indexes)) + 1):
            ids = event_ids[offset + indexes]
            page_id = int.from_bytes(hashlib.sha256(ids.tobytes()).digest()[:8], signed=True)
            rows["page_id"][offset + indexes] = page_id
            page = list(zip(ids.tolist(), bodies[indexes[0] : indexes[-1] + 1], strict=True))
            pages[format_page_key(page_id)] = codec.encode(page)
    rows["event_id"] = event_ids
    return EncodedEvents(rows, pages)


async def iterate_pages(store: Store, page_ids: np.ndarray) -> AsyncIterator[Item]:
    """An erasure deletes a page whose events it has all removed."""
    keys = list(map(format_page_key, np.unique(page_ids).tolist()))
    for start in range(0, len(keys), MAX_TRANSACTION_OPERATIONS):
        for item in await store.get_many(keys[start : start + MAX_TRANSACTION_OPERATIONS]):
            if item:
                yield item


def decode_page(item: Item, event_ids: Container[int]) -> dict[int, EventBody]:
    page = codec.decode(item.value, _Page)
    return {key: codec.decode(body, EventBody) for key, body in page if key in event_ids}


async def read_bodies(store: Store, rows: np.ndarray) -> dict[int, EventBody]:
    """Return the bodies of `rows` by event id, except those that an erasure has removed."""
    event_ids, bodies, pause_count = set(rows["event_id"].tolist()), {}, _SLICE_SIZE
    async for item in iterate_pages(store, rows["page_id"]):
        bodies.update(decode_page(item, event_ids))
        if len(bodies) >= pause_count:
            pause_count = len(bodies) + _SLICE_SIZE
            await asyncio.sleep(0)
    return bodies


async def remove_bodies(store: Store, page_ids: np.ndarray, event_ids: Container[int]) -> None:
    async for found in iterate_pages(store, page_ids):
        item: Item | None = found
        while item:
            page = codec.decode(item.value, _Page)
            kept = [pair for pair in page if pair[0] not in event_ids]
            writes = {item.key: codec.encode(kept) if kept else None}
            if kept == page or await store.commit({item.key: item.revision}, writes):
                break
            item = await store.get(item.key)
