"""Frame files as validated columnar batches."""

from collections.abc import Collection, Iterator
from dataclasses import dataclass, replace

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from fedlabel.storage.tables.chunk import TableChunk
from fedlabel.storage.tables.features import extract_features, list_feature_names
from fedlabel.storage.tables.prefetch import prefetch_items
from fedlabel.storage.tables.source import TableSource, read_chunks
from fedlabel.storage.tables.texts import MAX_ID_BYTES, MAX_URI_BYTES, extract_ids, extract_texts
from fedlabel.storage.tables.times import TimeParser
from fedlabel.storage.tables.validation import RowErrors

MAX_REPORTED_REJECTIONS = 100
RESERVED_COLUMNS = frozenset(
    {"frame_id", "group_id", "captured_at", "image_uri", "features", "label"}
)
_SUMMARY_ROW_NAMES = ("Total", "TOTAL", "Grand Total", "Sum", "Average")
_BATCH_VALUE_COUNT = 1 << 23


class RejectedRow(msgspec.Struct, frozen=True):
    """`row` is the line number of a CSV file, or the row number from 1 of a Parquet file."""

    row: int
    frame_id: str | None
    reason: str


class IngestResult(msgspec.Struct, frozen=True):
    """The outcome of an upload. `rejections` lists the first rejected rows. Add results with +."""

    accepted_count: int = 0
    duplicate_count: int = 0
    rejected_count: int = 0
    rejections: tuple[RejectedRow, ...] = ()

    def __add__(self, other: "IngestResult") -> "IngestResult":
        return IngestResult(
            self.accepted_count + other.accepted_count,
            self.duplicate_count + other.duplicate_count,
            self.rejected_count + other.rejected_count,
            (self.rejections + other.rejections)[:MAX_REPORTED_REJECTIONS],
        )


@dataclass(frozen=True)
class FrameBatch:
    """The valid rows of a part of a file. An optional column is `None` if the file lacks it."""

    frame_ids: pa.StringArray
    """No nulls and no empty strings."""
    features: np.ndarray
    """Finite, C-contiguous float32, `[row_count, feature_count]`. It may be read-only."""
    group_ids: pa.StringArray | None = None
    """Null for a frame without a group."""
    captured_at: np.ndarray | None = None
    """Unix time in float64 seconds, NaN if unknown."""
    image_uris: pa.StringArray | None = None
    rejected_count: int = 0
    rejections: tuple[RejectedRow, ...] = ()
    row_numbers: np.ndarray | None = None
    """As in `RejectedRow`, or `None` if the batch is not from a file."""
    feature_names: tuple[str, ...] = ()
    """Empty unless each feature has its own column."""

    def __len__(self) -> int:
        return len(self.features)

    def take_rows(self, indices: np.ndarray) -> "FrameBatch":
        """Return the rows at the integer `indices`, without the rejections."""
        return FrameBatch(
            self.frame_ids.take(indices),
            self.features[indices],
            None if self.group_ids is None else self.group_ids.take(indices),
            None if self.captured_at is None else self.captured_at[indices],
            None if self.image_uris is None else self.image_uris.take(indices),
            row_numbers=None if self.row_numbers is None else self.row_numbers[indices],
        )

    def create_result(self, accepted_count: int) -> IngestResult:
        """Return the outcome of ingesting this batch. Valid rows not accepted are duplicates."""
        return IngestResult(
            accepted_count, len(self) - accepted_count, self.rejected_count, self.rejections
        )


class FrameParser:
    """Validates the chunks of one file. `reserved_columns` are not features."""

    def __init__(
        self,
        feature_count: int,
        require_ids: bool = True,
        reserved_columns: Collection[str] = RESERVED_COLUMNS,
    ) -> None:
        self._feature_count = feature_count
        self._require_ids = require_ids
        self._reserved_columns = reserved_columns
        self._time_parser = TimeParser()

    def parse_chunk(self, chunk: TableChunk) -> FrameBatch:
        errors = RowErrors(len(chunk.row_numbers))
        batch = self._extract_columns(chunk, errors)
        invalid_indices = np.flatnonzero(errors.is_invalid)
        rejections = [
            RejectedRow(row, None, reason)
            for row, reason in chunk.malformed_rows[:MAX_REPORTED_REJECTIONS]
        ]
        for index in invalid_indices[:MAX_REPORTED_REJECTIONS].tolist():
            frame_id = batch.frame_ids[index].as_py()
            row = int(chunk.row_numbers[index])
            reason = errors.get_reason(index)
            rejections.append(RejectedRow(row, frame_id and frame_id[:MAX_ID_BYTES], reason))
        rejections.sort(key=lambda rejection: rejection.row)
        return replace(
            batch.take_rows(np.flatnonzero(~errors.is_invalid)) if len(invalid_indices) else batch,
            rejected_count=len(invalid_indices) + len(chunk.malformed_rows),
            rejections=tuple(rejections[:MAX_REPORTED_REJECTIONS]),
            feature_names=list_feature_names(chunk, self._reserved_columns),
        )

    def _extract_columns(self, chunk: TableChunk, errors: RowErrors) -> FrameBatch:
        columns = chunk.columns
        has_ids = self._require_ids or "frame_id" in columns
        id_column = chunk.get_column("frame_id") if has_ids else pa.array(chunk.row_numbers)
        frame_ids = extract_ids(id_column, "frame_id", errors)
        errors.reject_rows(frame_ids.is_null(), "frame_id is empty")
        is_summary = pc.is_in(frame_ids, pa.array(_SUMMARY_ROW_NAMES))
        errors.reject_rows(is_summary, "is a spreadsheet's summary row, not a frame")
        features = extract_features(chunk, self._feature_count, self._reserved_columns, errors)
        group_ids = times = image_uris = None
        if "group_id" in columns:
            group_ids = extract_ids(columns["group_id"], "group_id", errors)
        if (time_column := columns.get("captured_at")) is not None:
            times = self._time_parser.extract_times(time_column, chunk.row_numbers, errors)
        if "image_uri" in columns:
            image_uris = extract_texts(columns["image_uri"], "image_uri", MAX_URI_BYTES, errors)
        return FrameBatch(
            frame_ids, features, group_ids, times, image_uris, row_numbers=chunk.row_numbers
        )


def read_frame_batches(
    source: TableSource, feature_count: int, require_ids: bool = True
) -> Iterator[FrameBatch]:
    """Stream a frame file. Without `require_ids`, row numbers replace a missing id column.

    Invalid rows are reported in the batches. An unreadable file raises `InvalidInputError`.
    """
    parser = FrameParser(feature_count, require_ids)
    chunk_row_count = _BATCH_VALUE_COUNT // max(feature_count, 64)
    for chunk in prefetch_items(read_chunks(source, RESERVED_COLUMNS, chunk_row_count)):
        batch = parser.parse_chunk(chunk)
        if len(batch) or batch.rejected_count:
            yield batch
