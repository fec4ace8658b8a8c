"""Streaming of a CSV file whose layout is known."""

import functools
from collections.abc import Iterator

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv

from fedlabel.storage.tables.chunk import MalformedRow, TableChunk
from fedlabel.storage.tables.csv_layout import ZERO_FRACTION, CsvLayout
from fedlabel.storage.tables.numbers import parse_numbers

_BLOCK_BYTES = 8 << 20


class _RowCounter:
    """Recovers the line numbers of parsed rows from those of the rows that the parser skipped."""

    def __init__(self, layout: CsvLayout) -> None:
        self._blank_characters = f'{layout.delimiter} \t"\x1a'
        self._next_line = layout.header_line + 1
        self._skipped_lines: list[int] = []
        self._malformed_rows: list[MalformedRow] = []

    def skip_row(self, row: pyarrow.csv.InvalidRow) -> str:
        self._skipped_lines.append(row.number)
        if row.text.strip(self._blank_characters):
            reason = f"has {row.actual_columns} fields, but the header has {row.expected_columns}"
            self._malformed_rows.append(MalformedRow(row.number, reason))
        return "skip"

    def take_line_numbers(self, row_count: int) -> np.ndarray:
        lines = self._next_line + np.arange(row_count + len(self._skipped_lines) + 1)
        lines = lines[~np.isin(lines, self._skipped_lines)]
        self._next_line = int(lines[row_count])
        self._skipped_lines = [line for line in self._skipped_lines if line > self._next_line]
        return lines[:row_count]

    def take_malformed_rows(self) -> list[MalformedRow]:
        rows, self._malformed_rows = self._malformed_rows, []
        return rows


def read_csv_chunks(stream: pa.NativeFile, layout: CsvLayout) -> Iterator[TableChunk]:
    """Yield the rows of `stream`. The last chunk has no rows, so there always is one."""
    counter = _RowCounter(layout)
    schema = pa.schema([(str(index), pa.string()) for index in range(layout.field_count)])
    reader = pyarrow.csv.open_csv(
        stream,
        # The header is parsed as a row, because Arrow refuses a file with no rows.
        pyarrow.csv.ReadOptions(
            use_threads=False,
            block_size=_BLOCK_BYTES,
            skip_rows=layout.header_line - 1,
            column_names=schema.names,
        ),
        pyarrow.csv.ParseOptions(
            delimiter=layout.delimiter,
            newlines_in_values=True,
            ignore_empty_lines=False,
            invalid_row_handler=counter.skip_row,
        ),
        pyarrow.csv.ConvertOptions(column_types=schema),
    )
    for batch_index, batch in enumerate(reader):
        yield _convert_batch(batch.slice(1) if batch_index == 0 else batch, layout, counter)
    yield _convert_batch(pa.RecordBatch.from_pylist([], schema), layout, counter)


def _convert_batch(batch: pa.RecordBatch, layout: CsvLayout, counter: _RowCounter) -> TableChunk:
    columns = {
        name: parse_numbers(batch.column(index), layout.number_format)
        if name in layout.numeric_columns
        else _trim_texts(batch.column(index))
        for name, index in layout.column_indices.items()
    }
    for name in layout.integer_columns:
        columns[name] = pc.replace_substring_regex(columns[name], ZERO_FRACTION, "")
    has_value = functools.reduce(
        np.logical_or,
        (np.asarray(column.is_valid()) for column in columns.values()),
        np.zeros(len(batch), bool),
    )
    if not has_value.all():
        columns = {name: column.filter(has_value) for name, column in columns.items()}
    line_numbers = counter.take_line_numbers(len(batch))[has_value]
    return TableChunk(columns, line_numbers, counter.take_malformed_rows())


def _trim_texts(texts: pa.Array) -> pa.Array:
    texts = pc.utf8_trim_whitespace(texts)
    return pc.if_else(pc.equal(texts, ""), None, texts)
