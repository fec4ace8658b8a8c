"""Maps the hashes of imported and erased frames to their units, which segments cannot do."""

from collections.abc import Sequence

import msgspec
import numpy as np

from fedlabel.storage.pool.hash_segment import NO_HASHES
from fedlabel.storage.pool.hashing import Domain, hash_text, hash_vectors, match_sorted
from fedlabel.storage.pool.interface import Frame
from fedlabel.storage.pool.text import TextColumn


class FrameIndex(msgspec.Struct, frozen=True):
    """Sorted, distinct hashes of frame ids and feature vectors, and the unit of each."""

    fingerprints: np.ndarray = NO_HASHES
    units: np.ndarray = NO_HASHES

    def find_units(self, fingerprints: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        """Return the indices of the indexed `fingerprints`, and their units."""
        indices, positions = match_sorted(self.fingerprints, fingerprints)
        return indices, self.units[positions]


EMPTY_INDEX = FrameIndex()


def hash_frame_ids(frame_ids: Sequence[str]) -> np.ndarray:
    return hash_text(TextColumn.from_strings(frame_ids), Domain.FRAME_ID)


def merge_indexes(parts: Sequence[FrameIndex]) -> FrameIndex:
    """`parts` may be unsorted. The first entry of a fingerprint takes precedence."""
    fingerprints = np.concatenate([NO_HASHES, *(part.fingerprints for part in parts)])
    units = np.concatenate([NO_HASHES, *(part.units for part in parts)])
    fingerprints, indices = np.unique(fingerprints, return_index=True)
    return FrameIndex(fingerprints, units[indices])


def build_index(frames: Sequence[Frame]) -> FrameIndex:
    """Index the ids and vectors of `frames`. A tombstone has neither."""
    frames = [frame for frame in frames if frame.frame_id]
    units = np.array([frame.unit for frame in frames], np.uint64)
    parts = [FrameIndex(hash_frame_ids([frame.frame_id for frame in frames]), units)]
    if rows := [row for row, frame in enumerate(frames) if len(frame.features)]:
        vectors = hash_vectors(np.stack([frames[row].features for row in rows]))
        parts.append(FrameIndex(vectors, units[rows]))
    return merge_indexes(parts)
