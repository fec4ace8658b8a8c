"""Frames in columnar form: the input of a new segment."""

from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np

from fedlabel.storage.pool.text import TextColumn


class Rows(NamedTuple):
    """One element of each column for each frame."""

    units: np.ndarray
    sequences: np.ndarray
    """The upload that added the frame."""
    unit_sequences: np.ndarray
    """The first upload of the frame's unit."""
    features: np.ndarray
    captured_at: np.ndarray
    """NaN if unknown."""
    frame_ids: TextColumn
    group_ids: TextColumn
    image_uris: TextColumn

    def take_rows(self, indices: np.ndarray) -> "Rows":
        return Rows._make(_take_column(column, indices) for column in self)


def _take_column(column: np.ndarray | TextColumn, indices: np.ndarray) -> np.ndarray | TextColumn:
    if isinstance(column, TextColumn):
        return column.take_rows(indices)
    # `take` copies whole rows faster than indexing, but would materialize a broadcast column.
    return column.take(indices, axis=0) if column.ndim > 1 else column[indices]


def _concatenate_columns(columns: Sequence[Any]) -> np.ndarray | TextColumn:
    if isinstance(columns[0], TextColumn):
        return TextColumn.concatenate(columns)
    return np.concatenate(columns)


def concatenate_rows(parts: Sequence[Rows]) -> Rows:
    return Rows._make(_concatenate_columns(columns) for columns in zip(*parts, strict=True))
