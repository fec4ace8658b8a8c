"""Maps the hashes of imported and erased frames to their units, which segments cannot do."""

from collections.abc import Sequence

import msgspec
import numpy as np

from fedlabel.storage.pool.hash_segment import NO_HASHES
from fedlabel.storage.pool.hashing import Domain, hash_text, hash_vectors, match_sorted
from fedlabel.storage.pool.interface import Frame
from fedlabel.storage.pool.segment import Segment
from fedlabel.storage.pool.text import TextColumn

_HASHED_ROW_COUNT = 16_384


class FrameIndex(msgspec.Struct, frozen=True):
    """Sorted, distinct hashes of frame ids and feature vectors, and the unit of each."""

    fingerprints: np.ndarray = NO_HASHES
    units: np.ndarray = NO_HASHES

    def find_units(self, fingerprints: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        """Return the indices of the indexed `fingerprints`, and their units."""
        indices, positions = match_sorted(self.fingerprints, fingerprints)
        return indices, self.units[positions]

    def mask_indexed(self, fingerprints: np.ndarray) -> np.ndarray:
        """Like `np.isin`, which would take seconds to hash an index of millions of frames."""
        mask = np.zeros(len(fingerprints), np.bool_)
        mask[self.find_units(fingerprints)[0]] = True
        return mask

    def select_units(self, units: np.ndarray) -> "FrameIndex":
        rows, _ = match_sorted(np.sort(units), self.units)
        return FrameIndex(self.fingerprints[rows], self.units[rows])


EMPTY_INDEX = FrameIndex()


class FrameHashes(msgspec.Struct, frozen=True):
    """Stands for stored frames without an object for each. The indexes are not sorted."""

    ids: FrameIndex = EMPTY_INDEX
    vectors: FrameIndex = EMPTY_INDEX


def hash_unit_frames(segments: Sequence[Segment], units: np.ndarray) -> FrameHashes:
    """Return the hashes of every stored frame of `units`, including expired ones."""
    row_units, ids, vectors = [NO_HASHES], [NO_HASHES], [NO_HASHES]
    for segment in segments:
        rows, offsets = segment.find_unit_rows(units), segment.run_offsets
        runs = offsets.searchsorted(rows.astype(offsets.dtype), "right") - 1
        row_units.append(segment.run_units[runs])
        ids.append(hash_text(segment.frame_ids.take_rows(rows), Domain.FRAME_ID))
        for start in range(0, len(rows), _HASHED_ROW_COUNT):
            vectors.append(hash_vectors(segment.features[rows[start:][:_HASHED_ROW_COUNT]]))
    joined_units = np.concatenate(row_units)
    return FrameHashes(*(FrameIndex(np.concatenate(part), joined_units) for part in (ids, vectors)))


def hash_frame_ids(frame_ids: Sequence[str]) -> np.ndarray:
    return hash_text(TextColumn.from_strings(frame_ids), Domain.FRAME_ID)


def merge_indexes(parts: Sequence[FrameIndex]) -> FrameIndex:
    """`parts` may be unsorted. The first entry of a fingerprint takes precedence."""
    fingerprints = np.concatenate([NO_HASHES, *(part.fingerprints for part in parts)])
    units = np.concatenate([NO_HASHES, *(part.units for part in parts)])
    fingerprints, indices = np.unique(fingerprints, return_index=True)
    return FrameIndex(fingerprints, units[indices])


def join_hashes(parts: Sequence[FrameHashes]) -> FrameHashes:
    """Drop the repeats that replicas cause. A fingerprint stays once for each of its units."""

    def join_indexes(indexes: Sequence[FrameIndex]) -> FrameIndex:
        fingerprints = np.concatenate([NO_HASHES, *(index.fingerprints for index in indexes)])
        units = np.concatenate([NO_HASHES, *(index.units for index in indexes)])
        order = np.lexsort((units, fingerprints))
        fingerprints, units = fingerprints[order], units[order]
        is_first = np.ones(len(order), bool)
        is_first[1:] = (fingerprints[1:] != fingerprints[:-1]) | (units[1:] != units[:-1])
        return FrameIndex(fingerprints[is_first], units[is_first])

    return FrameHashes(
        join_indexes([part.ids for part in parts]), join_indexes([part.vectors for part in parts])
    )


def hash_frames(frames: Sequence[Frame]) -> FrameHashes:
    """A tombstone has no id and no vector."""
    frames = [frame for frame in frames if frame.frame_id]
    units = np.array([frame.unit for frame in frames], np.uint64)
    vectors = EMPTY_INDEX
    if rows := [row for row, frame in enumerate(frames) if len(frame.features)]:
        features = np.array([frames[row].features for row in rows])
        vectors = FrameIndex(hash_vectors(features), units[rows])
    ids = hash_frame_ids([frame.frame_id for frame in frames])
    return FrameHashes(FrameIndex(ids, units), vectors)


def build_index(frames: Sequence[Frame]) -> FrameIndex:
    """Index the ids and vectors of `frames`."""
    hashes = hash_frames(frames)
    return merge_indexes([hashes.ids, hashes.vectors])
