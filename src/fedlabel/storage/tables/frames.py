"""Frame files as validated columnar batches."""

import io
from collections.abc import Collection, Iterable, Iterator, Sequence
from dataclasses import dataclass, replace

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from fedlabel.core.federation import MAX_FEATURE_COUNT
from fedlabel.storage.tables.chunk import OPTIONAL_COLUMNS, TableChunk, require_column
from fedlabel.storage.tables.feature_columns import (
    DEFAULT_RULE,
    FeatureColumns,
    FeatureRule,
    select_features,
)
from fedlabel.storage.tables.features import count_features, extract_features
from fedlabel.storage.tables.prefetch import prefetch_items
from fedlabel.storage.tables.source import Table, TableSource, open_table
from fedlabel.storage.tables.texts import MAX_ID_BYTES, MAX_URI_BYTES, extract_ids, extract_texts
from fedlabel.storage.tables.times import TimeParser
from fedlabel.storage.tables.validation import RowErrors

MAX_REPORTED_REJECTIONS = 100
_MAX_REPORTED_COLUMNS = 100
_FRAME_COLUMNS = ("frame_id", *OPTIONAL_COLUMNS)
RESERVED_COLUMNS = frozenset({*_FRAME_COLUMNS, "features", "label"})
_SUMMARY_ROW_NAMES = ("Total", "TOTAL", "Grand Total", "Sum", "Average")
_NO_INDICES = np.zeros(0, np.int64)
_BATCH_VALUE_COUNT = 1 << 23


class RejectedRow(msgspec.Struct, frozen=True):
    """`row` is the line number of a CSV file, or the row number from 1 of a Parquet file."""

    row: int
    frame_id: str | None
    reason: str


class IngestResult(msgspec.Struct, frozen=True):
    """The outcome of an upload. `rejections` lists the first rejected rows. Add results with +.

    `ungrouped_count` counts the valid rows without a `group_id`. Each is a privacy unit of its own.
    """

    accepted_count: int = 0
    duplicate_count: int = 0
    rejected_count: int = 0
    rejections: tuple[RejectedRow, ...] = ()
    ignored_columns: tuple[str, ...] = ()
    ungrouped_count: int = 0

    def __add__(self, other: "IngestResult") -> "IngestResult":
        ignored_columns = tuple(dict.fromkeys(self.ignored_columns + other.ignored_columns))
        return IngestResult(
            self.accepted_count + other.accepted_count,
            self.duplicate_count + other.duplicate_count,
            self.rejected_count + other.rejected_count,
            (self.rejections + other.rejections)[:MAX_REPORTED_REJECTIONS],
            ignored_columns[:_MAX_REPORTED_COLUMNS],
            self.ungrouped_count + other.ungrouped_count,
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
    ignored_columns: tuple[str, ...] = ()
    has_ids: bool = True
    """False if the file has no `frame_id`, so that `frame_ids` are row numbers."""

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

    def encode_parquet(self, **extra_columns: pa.Array) -> bytes:
        """Return a file with the ids, features and image URIs, as a client uploads it."""
        features = pa.FixedSizeListArray.from_arrays(self.features.ravel(), self.features.shape[1])
        columns = {"frame_id": self.frame_ids, "features": features, **extra_columns}
        optional = {"group_id": self.group_ids, "image_uri": self.image_uris}
        columns |= {name: column for name, column in optional.items() if column is not None}
        file = io.BytesIO()
        pq.write_table(pa.table(columns), file, use_dictionary=False, write_page_checksum=True)
        return file.getvalue()

    def create_result(
        self, accepted_count: int, conflict_indices: np.ndarray = _NO_INDICES
    ) -> IngestResult:
        """Return the outcome of ingesting this batch. Any other valid row is a duplicate."""
        numbers = self.row_numbers
        conflicts = (
            RejectedRow(
                index + 1 if numbers is None else int(numbers[index]),
                self.frame_ids[index].as_py(),
                "another frame, with other features, already has this frame_id",
            )
            for index in conflict_indices[:MAX_REPORTED_REJECTIONS].tolist()
        )
        rejections = sorted([*self.rejections, *conflicts], key=lambda item: item.row)
        return IngestResult(
            accepted_count,
            len(self) - accepted_count - len(conflict_indices),
            self.rejected_count + len(conflict_indices),
            tuple(rejections[:MAX_REPORTED_REJECTIONS]),
            self.ignored_columns,
            len(self) if self.group_ids is None else self.group_ids.null_count,
        )


def concatenate_batches(batches: Sequence[FrameBatch]) -> FrameBatch:
    """Join batches with equal feature orders. A column that one of them lacks is empty there."""
    if len(batches) == 1:
        return batches[0]

    def join_column(name: str, data_type: pa.DataType) -> pa.Array | None:
        parts = [getattr(batch, name) for batch in batches]
        if all(part is None for part in parts):
            return None
        return pa.concat_arrays(
            pa.nulls(len(batch), data_type) if part is None else pa.array(part, data_type)
            for batch, part in zip(batches, parts, strict=True)
        )

    times, rows = join_column("captured_at", pa.float64()), join_column("row_numbers", pa.int64())
    rejections = [rejection for batch in batches for rejection in batch.rejections]
    return replace(
        batches[0],
        frame_ids=join_column("frame_ids", pa.string()),
        features=np.concatenate([batch.features for batch in batches]),
        group_ids=join_column("group_ids", pa.string()),
        captured_at=None if times is None else np.asarray(times),
        image_uris=join_column("image_uris", pa.string()),
        rejected_count=sum(batch.rejected_count for batch in batches),
        rejections=tuple(rejections[:MAX_REPORTED_REJECTIONS]),
        row_numbers=None if rows is None or rows.null_count else np.asarray(rows),
    )


class FrameReader:
    """Reads and validates the columns of one file that describe frames.

    `reserved_columns` are never features. Without `feature_count`, the first row defines it.
    Unless `require_features` is set, a file without feature columns has a feature count of 0.
    """

    def __init__(
        self,
        table: Table,
        feature_count: int | None,
        rule: FeatureRule,
        *,
        require_ids: bool,
        require_features: bool = True,
        reserved_columns: Collection[str] = RESERVED_COLUMNS,
    ) -> None:
        if require_ids:
            require_column("frame_id", table.column_types)
        candidates = {
            name: data_type
            for name, data_type in table.column_types.items()
            if name == "features" or name not in reserved_columns
        }
        columns, is_identified = select_features(candidates, feature_count, rule)
        is_complete = not columns.is_list and len(columns.names) == feature_count
        if not (require_features or is_identified or is_complete):
            columns, feature_count = FeatureColumns(), 0
        used_names = set(columns.names)
        ignored_names = [name[:MAX_ID_BYTES] for name in candidates if name not in used_names]
        self.feature_columns = columns
        self._ignored_columns = tuple(ignored_names[:_MAX_REPORTED_COLUMNS])
        self._table = table
        self._feature_count = feature_count
        self._time_parser = TimeParser()

    def read_chunks(self, max_row_count: int, *extra_names: str) -> Iterator[TableChunk]:
        feature_names, is_list = self.feature_columns
        names = [name for name in _FRAME_COLUMNS if name in self._table.column_types]
        names = list(dict.fromkeys([*names, *feature_names, *extra_names]))
        if not names:
            require_column("features", self._table.column_types)
        numeric_names = () if is_list else feature_names
        max_list_length = self._feature_count or MAX_FEATURE_COUNT
        return self._table.read_chunks(names, numeric_names, max_row_count, max_list_length)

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
            feature_names=() if self.feature_columns.is_list else self.feature_columns.names,
            ignored_columns=self._ignored_columns,
            has_ids="frame_id" in chunk.columns,
        )

    def _extract_columns(self, chunk: TableChunk, errors: RowErrors) -> FrameBatch:
        columns = chunk.columns
        id_column = columns["frame_id"] if "frame_id" in columns else pa.array(chunk.row_numbers)
        frame_ids = extract_ids(id_column, "frame_id", errors)
        errors.reject_rows(frame_ids.is_null(), "frame_id is empty")
        is_summary = pc.is_in(frame_ids, pa.array(_SUMMARY_ROW_NAMES))
        errors.reject_rows(is_summary, "is a spreadsheet's summary row, not a frame")
        if self._feature_count is None:
            self._feature_count = count_features(chunk, self.feature_columns)
        features = extract_features(chunk, self._feature_count, self.feature_columns, errors)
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


def compute_batch_row_count(feature_count: int) -> int:
    return _BATCH_VALUE_COUNT // max(feature_count, 64)


def _join_small_batches(batches: Iterable[FrameBatch], min_row_count: int) -> Iterator[FrameBatch]:
    """Each batch costs a commit and a segment for each shard, whatever its size."""
    pending, row_count = [], 0
    for batch in batches:
        if len(batch) or batch.rejected_count:
            pending.append(batch)
            row_count += len(batch) + batch.rejected_count
        if row_count >= min_row_count:
            yield concatenate_batches(pending)
            pending, row_count = [], 0
    if pending:
        yield concatenate_batches(pending)


def read_frame_batches(
    source: TableSource,
    feature_count: int,
    require_ids: bool = True,
    rule: FeatureRule = DEFAULT_RULE,
) -> Iterator[FrameBatch]:
    """Stream a frame file. Without `require_ids`, row numbers replace a missing id column.

    Invalid rows are reported in the batches. An unreadable file raises `InvalidInputError`.
    """
    row_count = compute_batch_row_count(feature_count)
    with open_table(source, RESERVED_COLUMNS) as table:
        reader = FrameReader(table, feature_count, rule, require_ids=require_ids)
        chunks = reader.read_chunks(row_count)
        if not isinstance(source, bytes):
            chunks = prefetch_items(chunks)
        yield from _join_small_batches(map(reader.parse_chunk, chunks), row_count // 2)
