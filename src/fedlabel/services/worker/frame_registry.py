"""The site's `FrameIndex` in its store, and the groups that later files named for imported frames.

A frame stays in the unit in which the site first received it. Only hashes are stored.
"""

import asyncio

import numpy as np

from fedlabel.core import codec
from fedlabel.storage.pool.frame_index import EMPTY_INDEX, FrameIndex, merge_indexes
from fedlabel.storage.store.blobs import Blob, delete_chunks, read_blob, write_blob
from fedlabel.storage.store.interface import ABSENT, Item, Store, iterate_items

PENDING_INDEX_KEY = "frame_registry/pending"
"""The part of the open import. Its commit moves it to `format_part_key`."""
VERSION_KEY = "frame_registry/version"
"""Its revision changes with each part. An upload's commit compares it."""
_PAUSE_KEY = "frame_registry/pause_request"
"""An upload sets it if imports keep preempting its commit. Safety does not depend on it."""
_PAUSE_SECONDS = 0.5
_PART_PREFIX = "frame_registry/parts/"
_CHUNK_PREFIX = "frame_registry/chunks/"
_LINK_PREFIX = "frame_registry/links/"
REGISTRY_PREFIXES = _CHUNK_PREFIX, _PART_PREFIX, _LINK_PREFIX
"""Of immutable records, so the union of two copies is valid. Chunks precede their parts."""
_MAX_LINK_COUNT = 16_384
_PAGE_SIZE = 32


def format_part_key(name: str) -> str:
    return _PART_PREFIX + name


async def read_index_revision(store: Store) -> int:
    item = await store.get(VERSION_KEY)
    return item.revision if item else ABSENT


async def request_import_pause(store: Store) -> None:
    await store.commit({}, {_PAUSE_KEY: b""})


async def pause_for_uploads(store: Store) -> None:
    """Call it before an import changes `VERSION_KEY`."""
    if await store.get(_PAUSE_KEY):
        await asyncio.sleep(_PAUSE_SECONDS)
        await store.commit({}, {_PAUSE_KEY: None})


async def write_part_chunks(store: Store, name: str, index: FrameIndex) -> bytes:
    """Return the value that refers to `index`."""
    return codec.encode(await write_blob(store, f"{_CHUNK_PREFIX}{name}/", codec.encode(index)))


async def delete_part_chunks(store: Store, name: str) -> None:
    await delete_chunks(store, f"{_CHUNK_PREFIX}{name}/")


async def add_index_part(store: Store, index: FrameIndex) -> None:
    """A repeat with the same `index` writes nothing."""
    name = (await asyncio.to_thread(codec.compute_digest, index)).hex()
    if len(index.units) and not await store.get(key := format_part_key(name)):
        await store.commit({}, {key: await write_part_chunks(store, name, index), VERSION_KEY: b""})


async def _read_part(store: Store, item: Item) -> FrameIndex:
    return codec.decode(await read_blob(store, codec.decode(item.value, Blob)), FrameIndex)


async def read_pending_index(store: Store) -> FrameIndex:
    item = await store.get(PENDING_INDEX_KEY)
    return await _read_part(store, item) if item else EMPTY_INDEX


async def read_frame_index(store: Store, after_revision: int = ABSENT) -> FrameIndex:
    """Return the union of the parts that were committed after `after_revision`."""
    items = iterate_items(store, _PART_PREFIX, page_size=_PAGE_SIZE)
    parts = [
        await _read_part(store, item) async for item in items if item.revision > after_revision
    ]
    return await asyncio.to_thread(merge_indexes, parts) if parts else EMPTY_INDEX


async def add_group_links(store: Store, links: np.ndarray) -> None:
    """Each row of `links` has a group's hash and the unit of an imported frame of that group."""
    links = np.unique(links, axis=0)
    for start in range(0, len(links), _MAX_LINK_COUNT):
        part = links[start : start + _MAX_LINK_COUNT]
        key = _LINK_PREFIX + codec.compute_digest(part).hex()
        await store.commit({key: ABSENT}, {key: codec.encode(part)})


async def read_group_links(store: Store) -> np.ndarray:
    items = iterate_items(store, _LINK_PREFIX, page_size=_PAGE_SIZE)
    parts = [codec.decode(item.value, np.ndarray) async for item in items]
    return np.concatenate([np.empty((0, 2), np.uint64), *parts])
