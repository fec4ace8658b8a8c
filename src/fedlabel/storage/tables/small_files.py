"""Validates the rows of many small files at once, because each Arrow call has a fixed cost."""

import contextlib
from collections import defaultdict
from collections.abc import Hashable, Iterator, Sequence
from dataclasses import replace
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from fedlabel.storage.tables.chunk import TableChunk
from fedlabel.storage.tables.feature_columns import FeatureRule
from fedlabel.storage.tables.frames import RESERVED_COLUMNS, FrameBatch, FrameReader
from fedlabel.storage.tables.source import open_table, translate_read_errors
from fedlabel.storage.tables.times import TimeParser
from fedlabel.storage.tables.validation import RowErrors

_TIME_COLUMN = "captured_at"
"""The only column in which the meaning of a value depends on the other rows of its file."""


class DecodedFile(NamedTuple):
    reader: FrameReader
    chunk: TableChunk
    layout: Hashable
    """Equal for files whose chunks can be concatenated."""

    def parse_rows(self) -> FrameBatch:
        with translate_read_errors():
            return self.reader.parse_chunk(self.chunk)


def decode_file(
    content: bytes, feature_count: int, rule: FeatureRule, max_row_count: int
) -> DecodedFile | None:
    """Return `None` unless the file is one chunk of 1 to `max_row_count` rows."""
    with open_table(content, RESERVED_COLUMNS) as table:
        reader = FrameReader(table, feature_count, rule, require_ids=True)
        chunks = reader.read_chunks(max_row_count)
        chunk = next(chunks)
        if not len(chunk.row_numbers) or next(chunks, None) is not None:
            return None
    types = tuple((name, column.type) for name, column in chunk.columns.items())
    return DecodedFile(reader, chunk, (tuple(table.column_types), reader.feature_columns, types))


def parse_joined_files(files: Sequence[DecodedFile]) -> dict[int, FrameBatch]:
    """Return the result of `parse_rows` by index, for those of `files` without any invalid row."""
    indices_by_layout = defaultdict(list)
    for index, file in enumerate(files):
        if not file.chunk.malformed_rows:
            indices_by_layout[file.layout].append(index)
    batches: dict[int, FrameBatch] = {}
    for indices in indices_by_layout.values():
        if len(indices) > 1:
            with contextlib.suppress(Exception):  # `parse_rows` raises it for the right file.
                for position, batch in _parse_chunks([files[index] for index in indices]):
                    batches[indices[position]] = batch
    return batches


def _parse_chunks(files: Sequence[DecodedFile]) -> Iterator[tuple[int, FrameBatch]]:
    chunks = [file.chunk for file in files]
    columns = {
        name: pa.concat_arrays([chunk.columns[name] for chunk in chunks])
        for name in chunks[0].columns
        if name != _TIME_COLUMN
    }
    offsets = np.cumsum([0, *(len(chunk.row_numbers) for chunk in chunks)])
    joined = files[0].reader.parse_chunk(TableChunk(columns, np.arange(offsets[-1])))
    assert joined.row_numbers is not None
    starts = joined.row_numbers.searchsorted(offsets).tolist()
    for position, chunk in enumerate(chunks):
        rows, errors = slice(*starts[position : position + 2]), RowErrors(len(chunk.row_numbers))
        times = None
        if (column := chunk.columns.get(_TIME_COLUMN)) is not None:
            times = TimeParser().extract_times(column, chunk.row_numbers, errors)
        if rows.stop - rows.start < len(chunk.row_numbers) or errors.is_invalid.any():
            continue
        yield (
            position,
            replace(
                joined,
                frame_ids=joined.frame_ids[rows],
                features=joined.features[rows],
                group_ids=None if joined.group_ids is None else joined.group_ids[rows],
                captured_at=times,
                image_uris=None if joined.image_uris is None else joined.image_uris[rows],
                rejected_count=0,
                rejections=(),
                row_numbers=chunk.row_numbers,
            ),
        )
