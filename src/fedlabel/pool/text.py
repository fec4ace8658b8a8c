"""String columns as NumPy arrays, so that workers need not import Arrow."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np


def compute_offsets(lengths: np.ndarray) -> np.ndarray:
    """Return the int64 start of each item of `lengths`, followed by the total."""
    offsets = np.zeros(len(lengths) + 1, np.int64)
    np.cumsum(lengths, out=offsets[1:])
    return offsets


def expand_ranges(starts: np.ndarray, lengths: np.ndarray) -> np.ndarray:
    """Return the concatenation of `range(start, start + length)` for int64 inputs."""
    offsets = compute_offsets(lengths)
    indices = np.repeat(starts - offsets[:-1], lengths)
    indices += np.arange(len(indices))
    return indices


@dataclass(frozen=True)
class TextColumn:
    """Row i is the UTF-8 text `data[offsets[i]:offsets[i + 1]]`. An empty row has no value."""

    offsets: np.ndarray
    data: np.ndarray

    @classmethod
    def from_strings(cls, values: Sequence[str]) -> "TextColumn":
        encoded = [value.encode() for value in values]
        lengths = np.array([len(value) for value in encoded], np.int64)
        return cls(compute_offsets(lengths), np.frombuffer(b"".join(encoded), np.uint8))

    @classmethod
    def create_empty(cls, row_count: int) -> "TextColumn":
        return cls(np.broadcast_to(np.uint8(0), row_count + 1), np.empty(0, np.uint8))

    @classmethod
    def concatenate(cls, columns: Sequence["TextColumn"]) -> "TextColumn":
        lengths = np.concatenate([column.get_lengths() for column in columns])
        parts = [column.data[column.offsets[0] : column.offsets[-1]] for column in columns]
        return cls(compute_offsets(lengths), np.concatenate(parts))

    def get_lengths(self) -> np.ndarray:
        return np.diff(self.offsets.astype(np.int64, copy=False))

    def get_text(self, row: int) -> str:
        return self.data[self.offsets[row] : self.offsets[row + 1]].tobytes().decode()

    def take_rows(self, rows: np.ndarray) -> "TextColumn":
        if not len(self.data):
            return self.create_empty(len(rows))
        starts = self.offsets[rows].astype(np.int64)
        lengths = self.offsets[rows + 1].astype(np.int64) - starts
        return TextColumn(compute_offsets(lengths), self.data[expand_ranges(starts, lengths)])
