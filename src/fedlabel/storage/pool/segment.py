"""Immutable, checksummed segments of frames.

Rows are ordered by unit, then by upload. A *run* is the rows that one upload added to one unit. The
run whose sequence equals its unit's sequence is the unit's *first run*; later ones continue it,
possibly in other segments of the shard.

A segment also holds a sorted index of *fingerprints*, the hashes of accepted frame ids and feature
vectors, and the sequences of units whose rows have expired. Both are kept permanently.
"""

import functools
import math
import mmap
from pathlib import Path
from typing import NamedTuple

import numpy as np
from numba import uint32, uint64

from fedlabel.storage.pool.compiler import compile_kernel, declare_input
from fedlabel.storage.pool.container import map_file, pack_arrays, unpack_arrays, verify_checksum
from fedlabel.storage.pool.interface import Frame, PoolView
from fedlabel.storage.pool.rows import Rows
from fedlabel.storage.pool.text import TextColumn, expand_ranges

_NARROW_DTYPES = (np.uint8, np.int8, np.uint16, np.int16, np.float16)
_PRECHECK_VALUE_COUNT = 256
"""NumPy keeps the GIL for up to 500 values."""
_SEQUENCES = declare_input(uint32).copy(layout="A")


class ExpiredUnits(NamedTuple):
    """Sorted hashes of units that have no rows, and the first upload of each."""

    units: np.ndarray = np.empty(0, np.uint64)
    sequences: np.ndarray = np.empty(0, np.uint32)


class Segment:
    """A read-only view of serialized frames. A corrupt `buffer` raises `FormatError`."""

    def __init__(self, buffer: bytes | memoryview) -> None:
        self.buffer = memoryview(buffer).toreadonly()
        self.digest = self.verify()
        self._arrays = arrays = unpack_arrays(self.buffer)
        self.features = arrays["features"]
        self.run_units = arrays["run_units"]
        self.run_offsets = arrays["run_offsets"]
        self.run_sequences = arrays["run_sequences"]
        self.unit_sequences = arrays["unit_sequences"]
        self.fingerprints = arrays["fingerprints"]
        self.expired = ExpiredUnits(arrays["expired_units"], arrays["expired_sequences"])
        self.continuation_runs = arrays["continuation_runs"]
        self.frame_ids = self._get_text_column("frame_id")
        self.byte_count = len(self.buffer)
        self.row_count = len(self.features)
        self.run_count = len(self.run_units)
        bounds: list[int] = arrays["sequence_bounds"].tolist()
        self.min_unit_sequence, self.max_unit_sequence = bounds[:2]
        self.min_sequence, self.max_sequence = bounds[2:]

    def verify(self) -> str:
        """Read every byte and return the digest. Raise `FormatError` if the content has changed."""
        digest = verify_checksum(self.buffer)
        self.release_pages()
        return digest

    def release_pages(self) -> None:
        """Remove a mapped file from the resident set after a full pass. Scans read little of it."""
        self._advise_kernel(mmap.MADV_DONTNEED)

    def intersects_view(self, view: PoolView) -> bool:
        """Return false if the sequence bounds show that no row is in `view`."""
        return (
            self.row_count > 0
            and self.max_unit_sequence >= view.min_sequence
            and self.min_sequence <= view.max_sequence
        )

    def is_within_view(self, view: PoolView) -> bool:
        return (
            self.min_unit_sequence >= view.min_sequence and self.max_sequence <= view.max_sequence
        )

    def mask_visible_runs(
        self, view: PoolView, runs: np.ndarray | slice = slice(None)
    ) -> np.ndarray:
        """Return whether each of `runs` is in `view`."""
        is_live = self.unit_sequences[runs] >= view.min_sequence
        return is_live & (self.run_sequences[runs] <= view.max_sequence)

    def find_unit_rows(self, units: np.ndarray) -> np.ndarray:
        """Return the rows of each of the uint64 `units` in turn."""
        starts, stops = (self.run_units.searchsorted(units, side) for side in ("left", "right"))
        return expand_ranges(self.run_offsets[starts], self.run_offsets[stops])

    def read_features(self, rows: np.ndarray) -> np.ndarray:
        """Return the float32 features of scattered `rows`, without the kernel's read-ahead."""
        if not len(rows):
            return np.empty((0, self.features.shape[1]), np.float32)
        self._advise_kernel(mmap.MADV_RANDOM)
        features = self.features.take(rows, axis=0)
        self._advise_kernel(mmap.MADV_NORMAL)
        return features.astype(np.float32, copy=False)

    def get_frame(self, row: int) -> Frame:
        return self.list_frames(np.array([row]))[0]

    def list_frames(self, rows: np.ndarray) -> list[Frame]:
        runs = self.run_offsets.searchsorted(rows.astype(np.uint32), "right") - 1
        times = self._arrays["captured_at"][rows].tolist()
        group_ids, uris = map(self._get_text_column, ("group_id", "image_uri"))
        return list(
            map(
                Frame,
                self.run_units[runs].tolist(),
                self.frame_ids.list_texts(rows),
                self.features[rows].astype(np.float32),
                (text or None for text in group_ids.list_texts(runs)),
                (None if math.isnan(time) else time for time in times),
                (text or None for text in uris.list_texts(rows)),
            )
        )

    def get_rows(self) -> Rows:
        runs = np.repeat(np.arange(self.run_count), np.diff(self.run_offsets))
        return Rows(
            units=self.run_units[runs],
            sequences=self.run_sequences[runs],
            unit_sequences=self.unit_sequences[runs],
            features=self.features,
            captured_at=self._arrays["captured_at"],
            frame_ids=self.frame_ids,
            group_ids=self._get_text_column("group_id").take_rows(runs),
            image_uris=self._get_text_column("image_uri"),
        )

    def _advise_kernel(self, option: int) -> None:
        if isinstance(self.buffer.obj, mmap.mmap):
            self.buffer.obj.madvise(option)

    def _get_text_column(self, name: str) -> TextColumn:
        return TextColumn(self._arrays[f"{name}_offsets"], self._arrays[f"{name}_data"])


def open_segment(path: Path) -> Segment:
    """Memory-map and verify a segment file."""
    return Segment(map_file(path))


def _narrow_features(features: np.ndarray) -> np.ndarray:
    """Return `features` in the narrowest type that represents every value exactly."""
    with np.errstate(invalid="ignore", over="ignore"):
        head = features.reshape(-1)[:_PRECHECK_VALUE_COUNT]
        for dtype in _NARROW_DTYPES:
            if np.array_equal(head.astype(dtype), head):
                narrowed = features.astype(dtype, copy=False)
                if narrowed is features or np.array_equal(narrowed, features):
                    return narrowed
    return features.astype(np.float32, copy=False)


def _collapse_constant(values: np.ndarray, dtype: type) -> np.ndarray:
    """Convert `values`, to a broadcast scalar if all of them have the same bits."""
    values = values.astype(dtype, copy=False)
    bits = values.view(f"u{values.itemsize}")
    is_constant = len(values) > 1 and bits[0] == bits[-1]
    if is_constant and any(bits.strides):
        is_constant = (bits == bits[0]).all()
    return np.broadcast_to(values[0], values.shape) if is_constant else values


_compact_integers = functools.partial(_collapse_constant, dtype=np.uint32)


@compile_kernel(declare_input(uint64), _SEQUENCES, _SEQUENCES)
def _find_runs(
    units: np.ndarray, sequences: np.ndarray, unit_sequences: np.ndarray
) -> tuple[np.ndarray, ...]:
    """Return the runs' offsets, units, unit and run sequences, their bounds, and continuations."""
    offsets, run_units = np.empty(len(units) + 1, np.uint32), np.empty(len(units), np.uint64)
    values, bounds = np.empty((2, len(units)), np.uint32), np.zeros(4, np.int64)
    continuations, run, continuation_count = np.empty(len(units), np.int64), 0, 0
    for row in range(len(units)):
        if row and units[row] == units[row - 1] and sequences[row] == sequences[row - 1]:
            continue
        offsets[run], run_units[run] = row, units[row]
        for index, value in enumerate((unit_sequences[row], sequences[row])):
            values[index, run] = value
            bounds[2 * index] = min(bounds[2 * index], value) if run else value
            bounds[2 * index + 1] = max(bounds[2 * index + 1], value)
        continuations[continuation_count] = run
        continuation_count += sequences[row] != unit_sequences[row]
        run += 1
    offsets[run] = len(units)
    continuations = continuations[:continuation_count]
    return offsets[: run + 1], run_units[:run], values[:, :run], bounds, continuations


def build_segment(rows: Rows, fingerprints: np.ndarray, expired: ExpiredUnits) -> Segment:
    """Serialize `rows`, which are ordered by unit and sequence, and sorted `fingerprints`."""
    offsets, units, (unit_sequences, run_sequences), bounds, continuations = _find_runs(
        rows.units, rows.sequences, rows.unit_sequences
    )
    arrays = {
        "sequence_bounds": bounds,
        "continuation_runs": continuations,
        "run_units": units,
        "run_offsets": offsets,
        "run_sequences": _compact_integers(run_sequences),
        "unit_sequences": _compact_integers(unit_sequences),
        "fingerprints": fingerprints,
        "expired_units": expired.units,
        "expired_sequences": _compact_integers(expired.sequences),
        "captured_at": _collapse_constant(rows.captured_at, np.float64),
        "features": _narrow_features(rows.features),
    }
    for name, column in (
        ("frame_id", rows.frame_ids),
        ("group_id", rows.group_ids.take_rows(offsets[:-1])),
        ("image_uri", rows.image_uris),
    ):
        arrays[f"{name}_offsets"] = _compact_integers(column.offsets)
        arrays[f"{name}_data"] = column.data
    return Segment(pack_arrays(arrays))
