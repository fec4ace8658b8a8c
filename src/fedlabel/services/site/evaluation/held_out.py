"""The site's optional test file. It is only scored, and never trained on."""

import asyncio
import itertools
import math
import time
from collections.abc import Sequence

import msgspec
import numpy as np

from fedlabel.core import codec
from fedlabel.errors import UnavailableError
from fedlabel.services.worker.erased_units import list_erased_units
from fedlabel.services.worker.frame_registry import add_index_part, read_frame_index
from fedlabel.storage.pool.frame_index import (
    EMPTY_INDEX,
    FrameIndex,
    build_index,
    hash_frame_ids,
    merge_indexes,
)
from fedlabel.storage.pool.hashing import hash_vectors
from fedlabel.storage.pool.interface import Frame
from fedlabel.storage.store.blobs import Blob, delete_chunks, read_blob, write_blob
from fedlabel.storage.store.interface import ABSENT, Item, Store, iterate_items

HELD_OUT_KEY = "quality/held_out"
_CHUNK_PREFIX = "quality/held_out_chunks/"


class HeldOutSet(msgspec.Struct, frozen=True):
    units: np.ndarray = np.zeros(0, np.uint64)
    features: np.ndarray = np.zeros((0, 0), np.float32)
    labels: np.ndarray = np.zeros(0, np.int64)
    directory_units: np.ndarray = np.zeros(0, np.uint64)
    """The unit of each image's directory, or else the row's unit. Empty in earlier releases."""
    frame_ids: list[str] = []
    """Empty if the file has no ids, and in earlier releases."""
    former_rows: FrameIndex = EMPTY_INDEX
    """The `index_rows` of replaced files. The store's disks and backups may still hold them."""

    def get_directory_units(self) -> np.ndarray:
        return self.directory_units if len(self.directory_units) else self.units

    def select_rows(self, mask: np.ndarray) -> "HeldOutSet":
        return HeldOutSet(
            self.units[mask],
            self.features[mask],
            self.labels[mask],
            self.get_directory_units()[mask],
            list(itertools.compress(self.frame_ids, mask)),
            self.former_rows,
        )

    def index_ids(self) -> FrameIndex:
        """Map the hash of each row's frame id to its unit."""
        return FrameIndex(hash_frame_ids(self.frame_ids), self.units[: len(self.frame_ids)])

    def index_rows(self) -> FrameIndex:
        """Map the ids of this file and of replaced ones to their units, and each unit to itself."""
        units = np.concatenate([self.units, self.get_directory_units()])
        return merge_indexes([self.index_ids(), self.former_rows, FrameIndex(units, units)])

    def adopt_units(self, index: FrameIndex) -> "HeldOutSet":
        """Give each row without a group the unit that `index` has for its frame id."""
        ids = self.index_ids()
        rows, indexed_units = index.find_units(ids.fingerprints)
        is_ungrouped, units = (ids.fingerprints == ids.units)[rows], self.units.copy()
        units[rows[is_ungrouped]] = indexed_units[is_ungrouped]
        directories = self.get_directory_units()
        directories = np.where(directories == self.units, units, directories)
        return msgspec.structs.replace(self, units=units, directory_units=directories)

    def select_unit(self, unit: int) -> "HeldOutSet":
        return self.select_rows((self.units == unit) | (self.get_directory_units() == unit))

    def mask_units(self, units: np.ndarray, index: FrameIndex) -> np.ndarray:
        """Return which rows belong to `units`, by their group, or by an id or vector in `index`."""
        index = index.select_units(units)
        mask = np.isin(self.units, units) | index.mask_indexed(self.units)
        mask |= np.isin(self.get_directory_units(), units)
        if self.frame_ids:
            mask |= index.mask_indexed(hash_frame_ids(self.frame_ids))
        return np.asarray(mask | index.mask_indexed(hash_vectors(self.features)))


class _StoredFile(Blob, frozen=True):
    written_at: float = 0.0
    """The Unix time at which an operator set the file, or 0 if it is unknown. Erasures keep it."""


def decode_write_time(item: Item | None) -> float:
    return codec.decode(item.value, _StoredFile).written_at if item else 0.0


async def _read_value(store: Store, item: Item | None) -> HeldOutSet:
    if item is None:
        return HeldOutSet()
    return codec.decode(await read_blob(store, codec.decode(item.value, Blob)), HeldOutSet)


async def _replace_value(
    store: Store, item: Item | None, held_out: HeldOutSet, written_at: float
) -> Blob:
    blob = await write_blob(store, _CHUNK_PREFIX, codec.encode(held_out))
    expected = {HELD_OUT_KEY: item.revision if item else ABSENT}
    if blob.chunk_prefix:  # An erasure may delete chunks that nothing refers to yet.
        chunks = await store.list_items(blob.chunk_prefix)
        expected |= {chunk.key: chunk.revision for chunk in chunks}
        await read_blob(store, blob)
    stored = _StoredFile(blob.inline, blob.chunk_prefix, blob.byte_count, written_at)
    if not await store.commit(expected, {HELD_OUT_KEY: codec.encode(stored)}):
        raise UnavailableError("the test file was changed concurrently; retry")
    return blob


async def read_held_out(store: Store) -> HeldOutSet:
    return await _read_value(store, await store.get(HELD_OUT_KEY))


async def write_held_out(
    store: Store, held_out: HeldOutSet, written_at: float | None = None
) -> None:
    """Replace the test file, without the rows of erased units. A restore passes `written_at`."""
    item = await store.get(HELD_OUT_KEY)
    if written_at is None:
        written_at = max(time.time(), math.nextafter(decode_write_time(item), math.inf))
    is_kept = ~held_out.mask_units(await list_erased_units(store), await read_frame_index(store))
    former_rows = [(await _read_value(store, item)).index_rows(), held_out.former_rows]
    new = msgspec.structs.replace(
        held_out.select_rows(is_kept), former_rows=merge_indexes(former_rows)
    )
    await _replace_file(store, item, new, written_at)


async def convert_held_out_labels(store: Store, indexes: Sequence[int], written_at: float) -> None:
    """Replace class i by `indexes[i]`, if the test file is still the one from `written_at`."""
    item = await store.get(HELD_OUT_KEY)
    if item is None or decode_write_time(item) != written_at:
        return
    old = await _read_value(store, item)
    labels = np.where(
        old.labels < len(indexes), np.take(indexes, old.labels, mode="clip"), old.labels
    )
    if not np.array_equal(labels, old.labels):
        new = msgspec.structs.replace(old, labels=labels)
        await _replace_file(store, item, new, math.nextafter(written_at, math.inf))


async def _replace_file(
    store: Store, item: Item | None, held_out: HeldOutSet, written_at: float
) -> None:
    blob = await _replace_value(store, item, held_out, written_at)
    old_prefix = codec.decode(item.value, Blob).chunk_prefix if item else ""
    if old_prefix not in ("", blob.chunk_prefix):
        await _delete_unused_chunks(store, old_prefix)


async def _delete_unused_chunks(store: Store, chunk_prefix: str) -> None:
    """A later request may store the same content again, and so reuse `chunk_prefix`."""
    keys = [chunk.key async for chunk in iterate_items(store, chunk_prefix, page_size=4)]
    item = await store.get(HELD_OUT_KEY)
    if item and codec.decode(item.value, Blob).chunk_prefix != chunk_prefix:
        await store.commit({HELD_OUT_KEY: item.revision}, dict.fromkeys(keys))


async def remove_held_out_rows(
    store: Store, frames: Sequence[Frame], other_frames: FrameIndex = EMPTY_INDEX
) -> None:
    """Remove the rows of the units of `frames`, and unused chunks."""
    parts = [build_index(frames), other_frames, await read_frame_index(store)]
    index = await asyncio.to_thread(merge_indexes, parts)
    item = await store.get(HELD_OUT_KEY)
    held_out = await _read_value(store, item)
    units = np.array([frame.unit for frame in frames], np.uint64)
    is_kept = ~await asyncio.to_thread(held_out.mask_units, units, index)
    blob = codec.decode(item.value, Blob) if item else Blob()
    rows = held_out.index_rows()
    is_unindexed = np.isin(rows.units, units) & ~index.mask_indexed(rows.fingerprints)
    is_unindexed &= rows.fingerprints != rows.units  # The list of erased units has the others.
    await add_index_part(
        store, FrameIndex(rows.fingerprints[is_unindexed], rows.units[is_unindexed])
    )
    if not all(is_kept):
        # After expiry, only these rows link their vectors to `units`.
        vectors = hash_vectors(held_out.features)
        has_unit = np.isin(held_out.units, units)
        row_units = np.where(has_unit, held_out.units, held_out.get_directory_units())
        is_new = np.isin(row_units, units) & ~index.mask_indexed(vectors)
        new_index = merge_indexes([FrameIndex(vectors[is_new], row_units[is_new])])
        await add_index_part(store, new_index)
        kept_rows = held_out.select_rows(is_kept)
        blob = await _replace_value(store, item, kept_rows, decode_write_time(item))
    await delete_chunks(store, _CHUNK_PREFIX, blob.chunk_prefix)
