"""Reads of a shard that need no scorer."""

from collections.abc import Callable, Sequence

import msgspec
import numpy as np

from fedlabel.storage.pool.hashing import (
    Domain,
    hash_text,
    hash_vectors,
    hash_with_salt,
    match_sorted,
    sample_units,
)
from fedlabel.storage.pool.interface import Frame, PoolView
from fedlabel.storage.pool.segment import Segment
from fedlabel.storage.pool.text import TextColumn

_HASHED_ROW_COUNT = 16_384


class Probe(msgspec.Struct, frozen=True):
    """The sorted, distinct hashes of an upload that belong to one shard."""

    fingerprints: np.ndarray
    units: np.ndarray


class ProbeResult(msgspec.Struct, frozen=True):
    """Whether each fingerprint is stored, and the sequence of each unit, or 0 for a new unit."""

    is_known: np.ndarray
    unit_sequences: np.ndarray


def _mask_first_runs(segment: Segment, view: PoolView) -> np.ndarray:
    mask = segment.mask_visible_runs(view)
    mask[segment.continuation_runs] = False
    return mask


def count_units(segments: Sequence[Segment], view: PoolView) -> int:
    return sum(
        segment.run_count - len(segment.continuation_runs)
        if segment.is_within_view(view)
        else int(np.count_nonzero(_mask_first_runs(segment, view)))
        for segment in segments
        if segment.intersects_view(view)
    )


def sample_features(
    segments: Sequence[Segment], view: PoolView, sample_rate: float, salt: int, feature_count: int
) -> np.ndarray:
    """Return one pseudorandom frame of the first run of each sampled unit, ordered by unit."""
    sampled_units = [np.empty(0, np.uint64)]
    features = [np.empty((0, feature_count), np.float32)]
    for segment in segments:
        if not segment.intersects_view(view):
            continue
        is_sampled = sample_units(segment.run_units, Domain.SAMPLE, salt, sample_rate)
        runs = np.flatnonzero(is_sampled & _mask_first_runs(segment, view))
        units, starts = segment.run_units[runs], segment.run_offsets[runs]
        lengths = segment.run_offsets[runs + 1] - starts
        rows = starts + hash_with_salt(units, Domain.SAMPLED_ROW, salt) % lengths
        sampled_units.append(units)
        features.append(segment.read_features(rows.astype(np.int64)))
        segment.release_pages()
    return np.concatenate(features)[np.argsort(np.concatenate(sampled_units))]


def find_frames(segments: Sequence[Segment], frame_ids: Sequence[str]) -> list[Frame]:
    """Return the stored frames that have one of `frame_ids`. This reads every id of the shard."""
    queries = np.unique(hash_text(TextColumn.from_strings(frame_ids), Domain.FRAME_ID))
    frames = []
    for segment in segments:
        rows, _ = match_sorted(queries, hash_text(segment.frame_ids, Domain.FRAME_ID))
        frames += segment.list_frames(rows)
    return frames


def find_frames_by_vector(
    segments: Sequence[Segment], vectors: np.ndarray, on_chunk: Callable[[], None]
) -> list[Frame]:
    """Return the stored frames whose features have one of the sorted hashes `vectors`."""
    frames = []
    for segment in segments:
        for start in range(0, segment.row_count, _HASHED_ROW_COUNT):
            on_chunk()
            hashes = hash_vectors(segment.features[start : start + _HASHED_ROW_COUNT])
            if len(rows := match_sorted(vectors, hashes)[0]):
                frames += segment.list_frames(start + rows)
        segment.release_pages()
    return frames


def list_unit_frames(segments: Sequence[Segment], units: np.ndarray) -> list[Frame]:
    """Return every stored frame of `units`, including expired ones."""
    return [frame for item in segments for frame in item.list_frames(item.find_unit_rows(units))]


def find_unit_frame(segments: Sequence[Segment], unit: int, frame_hash: int) -> list[Frame]:
    """Return the frame of `unit` whose id has `frame_hash`, if one is stored."""
    frames = []
    for segment in segments:
        if len(rows := segment.find_unit_rows(np.array([unit], np.uint64))):
            hashes = hash_text(segment.frame_ids.take_rows(rows), Domain.FRAME_ID)
            frames += segment.list_frames(rows[hashes == frame_hash])
    return frames
