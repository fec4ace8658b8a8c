"""String columns as NumPy arrays, so that workers need not import Arrow."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from numba import int64, uint8

from fedlabel.storage.pool.compiler import compile_kernel, declare_input


def compute_offsets(lengths: np.ndarray) -> np.ndarray:
    """Return the int64 start of each item of `lengths`, followed by the total."""
    offsets = np.zeros(len(lengths) + 1, np.int64)
    np.cumsum(lengths, out=offsets[1:])
    return offsets


def expand_ranges(starts: np.ndarray, ends: np.ndarray) -> np.ndarray:
    """Return the concatenation of each `range(start, end)`."""
    lengths = ends.astype(np.int64) - starts
    return np.asarray(np.repeat(ends - lengths.cumsum(), lengths) + np.arange(lengths.sum()))


@compile_kernel(declare_input(int64), declare_input(uint8), declare_input(int64))
def _take_strings(
    offsets: np.ndarray, data: np.ndarray, rows: np.ndarray
) -> tuple[np.ndarray, np.ndarray]:
    new_offsets = np.empty(len(rows) + 1, np.int64)
    new_offsets[0] = 0
    for index, row in enumerate(rows):
        new_offsets[index + 1] = new_offsets[index] + offsets[row + 1] - offsets[row]
    new_data = np.empty(new_offsets[-1], np.uint8)
    for index, row in enumerate(rows):
        shift = new_offsets[index] - offsets[row]
        for position in range(offsets[row], offsets[row + 1]):
            new_data[np.uint64(position + shift)] = data[np.uint64(position)]
    return new_offsets, new_data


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

    def get_wide_offsets(self) -> np.ndarray:
        return np.ascontiguousarray(self.offsets, np.int64)

    def get_lengths(self) -> np.ndarray:
        return np.diff(self.get_wide_offsets())

    def list_texts(self, rows: np.ndarray) -> list[str]:
        data, starts, ends = self.data.data, self.offsets[rows], self.offsets[rows + 1]
        pairs = zip(starts.tolist(), ends.tolist(), strict=True)
        return [str(data[start:end], "utf-8") for start, end in pairs]

    def take_rows(self, rows: np.ndarray) -> "TextColumn":
        if not len(self.data):
            return self.create_empty(len(rows))
        indices = np.ascontiguousarray(rows, np.int64)
        return TextColumn(*_take_strings(self.get_wide_offsets(), self.data, indices))
