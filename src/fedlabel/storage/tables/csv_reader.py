"""Streaming of a CSV file in blocks of bounded decoded size."""

import codecs
import csv
from collections.abc import Callable, Collection, Iterator, Sequence

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv

from fedlabel.errors import InvalidInputError
from fedlabel.storage.tables.chunk import MalformedRow, TableChunk, join_short_columns
from fedlabel.storage.tables.csv_headers import HeaderChecker
from fedlabel.storage.tables.csv_layout import CsvLayout, detect_layout
from fedlabel.storage.tables.csv_quotes import QuoteChecker
from fedlabel.storage.tables.numbers import check_grouping, parse_numbers
from fedlabel.storage.tables.texts import TextColumnParser, trim_texts

_SAMPLE_BYTES = 1 << 20
_BLOCK_BYTES = 4 << 20
_MAX_BLOCK_CELL_COUNT = 1 << 24
_MAX_SKIPPED_LINE_COUNT = 100_000
"""Between two chunks. More lines with a wrong field count end the file with an error."""


class _RowCounter:
    """Recovers the line numbers of parsed rows from those of the rows that the parser skipped."""

    def __init__(self, layout: CsvLayout, headers: HeaderChecker) -> None:
        self._headers = headers
        self._blank_characters = f'{layout.delimiter} \t"\x1a'
        self.layout = layout
        self._next_line = layout.header_line + 1
        self._skipped_lines: list[int] = []
        self.malformed_rows: list[MalformedRow] = []
        self._header_error: InvalidInputError | None = None
        """Arrow does not propagate an exception of `skip_row`."""

    def skip_row(self, row: pyarrow.csv.InvalidRow) -> str:
        if len(self._skipped_lines) >= _MAX_SKIPPED_LINE_COUNT:
            return "error"
        self._skipped_lines.append(row.number)
        try:
            is_header = self._headers.check_line(row.text, row.number)
        except InvalidInputError as error:
            is_header, self._header_error = True, self._header_error or error
        if not is_header and row.text.strip(self._blank_characters):
            self.reject_row(row.number, row.actual_columns)
        return "skip"

    def reject_row(self, line_number: int, field_count: int) -> None:
        layout = self.layout
        if layout.field_count in (field_count, layout.header_field_count):
            reason = f"has {field_count} fields, but the header has {layout.header_field_count}"
        else:
            reason = f"has {field_count} fields, but most rows have {layout.field_count}"
        self.malformed_rows.append(MalformedRow(line_number, reason))

    def take_line_numbers(self, row_count: int) -> np.ndarray:
        if self._header_error:
            raise self._header_error
        lines = self._next_line + np.arange(row_count + len(self._skipped_lines) + 1)
        lines = lines[~np.isin(lines, self._skipped_lines)]
        self._next_line = int(lines[row_count])
        self._skipped_lines = [line for line in self._skipped_lines if line > self._next_line]
        return lines[:row_count]

    def take_malformed_rows(self) -> list[MalformedRow]:
        rows, self.malformed_rows = self.malformed_rows, []
        return sorted(rows)


class CsvTable:
    def __init__(
        self, open_stream: Callable[[], pa.NativeFile], text_columns: Collection[str]
    ) -> None:
        self._open_stream = open_stream
        csv.field_size_limit(max(csv.field_size_limit(), _BLOCK_BYTES))
        with open_stream() as stream:
            data = stream.read(_SAMPLE_BYTES)
            if max(map(data.rfind, b"\r\n")) < _SAMPLE_BYTES // 2:  # No row may be complete.
                data += stream.read(_BLOCK_BYTES)
            layout = detect_layout(_decode_sample(data), text_columns)
            if not layout.sample_rows and len(data) == _SAMPLE_BYTES:  # A cell has many lines.
                data += stream.read(_BLOCK_BYTES)
                layout = detect_layout(_decode_sample(data), text_columns)
        self._layout = layout
        self.column_types = (
            dict.fromkeys(layout.column_indices, pa.string())
            | dict.fromkeys(layout.numeric_columns, pa.float64())
            | dict.fromkeys(layout.list_columns, pa.list_(pa.float64()))
        )

    def read_chunks(
        self,
        names: Sequence[str],
        numeric_names: Collection[str],
        max_row_count: int,
        max_list_length: int,
    ) -> Iterator[TableChunk]:
        """An empty last chunk reports the remaining malformed rows, or is the only one."""
        layout, headers = self._layout, HeaderChecker(self._layout, names, numeric_names)
        counter = _RowCounter(layout, headers)
        layout.check_extra_fields(names, numeric_names)
        number_format = layout.detect_number_format(numeric_names)
        mark = number_format.decimal_mark
        notations = layout.detect_notations(numeric_names, mark)
        indices = {name: layout.column_indices[name] for name in names}
        text_indices = {*indices.values(), *range(layout.header_field_count, layout.field_count)}
        schema = pa.schema(
            (str(index), pa.string() if index in text_indices else pa.binary())
            for index in range(layout.field_count)
        )
        parsers = {name: TextColumnParser(name) for name in names}
        quotes = QuoteChecker(layout, _BLOCK_BYTES)

        def convert_batch(batch: pa.RecordBatch) -> TableChunk:
            selected, row_count = batch.select(list(indices.values())), len(batch)
            texts = dict(zip(names, selected.columns, strict=True))
            line_numbers = counter.take_line_numbers(row_count)
            numbers: list[pa.Array] = []
            parts = list(join_short_columns([texts.pop(name) for name in numeric_names]))
            if number_format.allows_grouping:
                check_grouping([joined for joined, _ in parts], notations, mark)
            for joined, count in parts:
                values = parse_numbers(joined, number_format)
                numbers += [values.slice(index * row_count, row_count) for index in range(count)]
            features = dict(zip(map(indices.__getitem__, numeric_names), numbers, strict=True))
            is_header = headers.mask_headers(batch, features, line_numbers)
            columns = {name: parsers[name].parse_texts(column) for name, column in texts.items()}
            columns.update(zip(numeric_names, numbers, strict=True))
            # Arrow has an offset of 4 bytes for each cell and column, and the file a delimiter.
            byte_count = selected.nbytes - (3 * row_count + 4) * len(names)
            trailing_columns = batch.columns[layout.header_field_count :]
            chunk = _create_chunk(columns, trailing_columns, line_numbers, is_header, counter)
            return chunk._replace(text_byte_count=byte_count)

        has_chunk = False
        with self._open_stream() as stream, self._open_stream() as lookahead:
            for _ in range(2):  # Arrow completes a block's last row from the next block.
                _check_next_block(lookahead, layout.field_count, quotes)
            for index, batch in enumerate(_open_reader(stream, layout, schema, counter)):
                first_row = _count_parsed_header_rows(layout) if index == 0 else 0
                for start in range(first_row, len(batch), max_row_count):
                    yield convert_batch(batch.slice(start, max_row_count))
                    has_chunk = True
                _check_next_block(lookahead, layout.field_count, quotes)
        if counter.malformed_rows or not has_chunk:
            yield convert_batch(pa.RecordBatch.from_pylist([], schema))


def _decode_sample(data: bytes) -> str:
    """`data` may end within a character."""
    return codecs.getincrementaldecoder("utf-8-sig")().decode(data)


def _check_next_block(stream: pa.NativeFile, field_count: int, quotes: QuoteChecker) -> None:
    """Arrow expands each empty line of a block to `field_count` cells."""
    data = stream.read(_BLOCK_BYTES)
    quotes.check_block(data, is_last=len(data) < _BLOCK_BYTES)
    block = np.frombuffer(data, np.uint8)
    line_count = max(int(np.count_nonzero(block == ending)) for ending in b"\r\n")
    if line_count * field_count > _MAX_BLOCK_CELL_COUNT:
        raise InvalidInputError(
            f"{len(block):,} bytes of the file have {line_count:,} lines; remove the empty lines"
        )


def _count_parsed_header_rows(layout: CsvLayout) -> int:
    """The header is parsed as a row if it has a row's width: Arrow refuses a file with no rows."""
    return int(layout.header_field_count == layout.field_count)


def _open_reader(
    stream: pa.NativeFile, layout: CsvLayout, schema: pa.Schema, counter: _RowCounter
) -> pyarrow.csv.CSVStreamingReader:
    return pyarrow.csv.open_csv(
        stream,
        pyarrow.csv.ReadOptions(
            use_threads=False,
            block_size=_BLOCK_BYTES,
            skip_rows=layout.header_line - _count_parsed_header_rows(layout),
            column_names=list(map(str, range(layout.field_count))),
        ),
        pyarrow.csv.ParseOptions(
            delimiter=layout.delimiter,
            newlines_in_values=True,
            ignore_empty_lines=False,
            invalid_row_handler=counter.skip_row,
        ),
        pyarrow.csv.ConvertOptions(column_types=schema),
    )


def _create_chunk(
    columns: dict[str, pa.Array],
    trailing_columns: Sequence[pa.Array],
    line_numbers: np.ndarray,
    is_header: np.ndarray,
    counter: _RowCounter,
) -> TableChunk:
    """Drop headers and empty rows, and reject rows with a value in `trailing_columns`."""
    row_count = len(line_numbers)
    is_too_wide = np.zeros(row_count, bool)
    for column in trailing_columns:
        is_too_wide |= np.asarray(pc.not_equal(trim_texts(column), ""))
    for line_number in line_numbers[is_too_wide].tolist():
        counter.reject_row(line_number, counter.layout.field_count)
    has_value = np.full(row_count, any(not column.null_count for column in columns.values()))
    if not has_value.all():
        for column in columns.values():
            has_value |= np.asarray(column.is_valid())
    is_kept = has_value & ~is_too_wide & ~is_header
    if not is_kept.all():
        columns = {name: column.filter(is_kept) for name, column in columns.items()}
    return TableChunk(columns, line_numbers[is_kept], counter.take_malformed_rows())
