"""Inference of a CSV file's header line, delimiter and numeric columns from its first lines."""

import csv
import io
import itertools
import re
from collections import Counter
from collections.abc import Collection
from typing import NamedTuple

from fedlabel.errors import InvalidInputError
from fedlabel.storage.tables.chunk import OPTIONAL_COLUMNS, normalize_name, select_columns
from fedlabel.storage.tables.numbers import (
    Notation,
    NumberFormat,
    check_decimal_mark,
    detect_notation,
    detect_number_format,
    is_number,
)

_DELIMITERS = ",;\t|"
_MAX_TITLE_LINE_COUNT = 50
_SAMPLE_ROW_COUNT = 200
_NUMBER_LIST = re.compile(r"\s*\[\s*[-+.\d]")
_MISSING_VALUES = {"", "na", "n/a", "#n/a", "null", "none", "-"}


class CsvLayout(NamedTuple):
    delimiter: str
    header_line: int
    header_field_count: int
    field_count: int
    """Of a data row. Trailing delimiters can make it differ from `header_field_count`."""
    column_indices: dict[str, int]
    numeric_columns: frozenset[str]
    list_columns: frozenset[str]
    sample_rows: dict[int, list[str]]
    """By line number."""
    header: list[str]

    def detect_number_format(self, names: Collection[str]) -> NumberFormat:
        """Use only the columns `names`: an ignored column may hold dates or addresses."""
        indices = sorted(self.column_indices[name] for name in names)
        cells = ((line, row[index]) for line, row in self.sample_rows.items() for index in indices)
        number_format = detect_number_format(cells, self.delimiter)
        for name in names if number_format.allows_grouping else ():
            column = (row[self.column_indices[name]] for row in self.sample_rows.values())
            check_decimal_mark(name, column, number_format)
        return number_format

    def detect_notations(self, names: Collection[str], mark: str) -> dict[str, Notation]:
        rows = self.sample_rows.values()
        return {
            name: detect_notation((row[self.column_indices[name]] for row in rows), mark)
            for name in names
        }

    def check_extra_fields(self, names: Collection[str], numeric_names: Collection[str]) -> None:
        """Raise if a trailing delimiter may be the empty last column of a shifted row."""
        if self.field_count <= self.header_field_count or not self.column_indices:
            return
        name, index = max(self.column_indices.items(), key=lambda item: item[1])
        is_required = name in names and name not in OPTIONAL_COLUMNS
        follows_feature = index - 1 in map(self.column_indices.get, numeric_names)
        for line, row in self.sample_rows.items():
            is_aligned = is_required or (follows_feature and not is_number(row[index]))
            has_unnamed_value = "".join(row[index + 1 : self.header_field_count]).strip()
            if has_unnamed_value or not is_aligned:
                raise InvalidInputError(
                    f"line {line} has {self.field_count} fields, but the header has "
                    f"{self.header_field_count}, so a column may have no name; name each column, "
                    "quote values that contain the delimiter, or remove the trailing delimiters"
                )


def detect_layout(sample: str, text_columns: Collection[str]) -> CsvLayout:
    """Analyze the start of a file. The `text_columns` are never numeric, and mark the header."""
    lines = io.StringIO(sample, newline=None).readlines()
    header_index, delimiter = _find_header(lines[:_MAX_TITLE_LINE_COUNT], text_columns)
    header = split_line(lines[header_index], delimiter)
    _check_title_lines(lines[:header_index], header)
    column_indices = select_columns(header)
    reader = csv.reader(lines[header_index + 1 :], delimiter=delimiter, skipinitialspace=True)
    rows, line = {}, header_index + 1
    try:
        for line, row in enumerate(itertools.islice(reader, _SAMPLE_ROW_COUNT), header_index + 2):
            rows[line] = row
    except csv.Error as error:
        raise InvalidInputError(
            f"line {line + 1}: {error}; look for a quote that is not closed"
        ) from error
    field_count = _detect_field_count(header, rows.values())
    rows = {line: row for line, row in rows.items() if len(row) == field_count}
    numeric_indices = {
        name: index
        for name, index in column_indices.items()
        if name not in text_columns and _is_numeric([row[index] for row in rows.values()])
    }
    list_columns = [
        name
        for name, index in column_indices.items()
        if 2 * sum(bool(_NUMBER_LIST.match(row[index])) for row in rows.values()) > len(rows)
    ]
    return CsvLayout(
        delimiter,
        header_index + 1,
        len(header),
        field_count,
        column_indices,
        frozenset(numeric_indices),
        frozenset(list_columns),
        rows,
        header,
    )


def _detect_field_count(header: list[str], rows: Collection[list[str]]) -> int:
    """Return the most common width of the `rows` that differ from `header` only by empty fields."""
    rows = [row for row in rows if "".join(row).strip()]
    mismatch_counts = Counter(
        len(row) for row in rows if "".join(row[len(header) :] + header[len(row) :]).strip()
    )
    row_counts = Counter(map(len, rows)) - mismatch_counts
    # Several values beyond the header show a column without a name, which may be the first one.
    candidates = [field_count for field_count in row_counts if mismatch_counts[field_count] <= 1]
    return max([len(header), *candidates], key=lambda field_count: row_counts[field_count])


def split_line(line: str, delimiter: str) -> list[str]:
    return next(csv.reader([line], delimiter=delimiter, skipinitialspace=True), [])


def _find_header(lines: list[str], text_columns: Collection[str]) -> tuple[int, str]:
    """Return the line index and delimiter that give the most known names, then the most names."""

    def rank_candidate(candidate: tuple[int, str]) -> tuple[int, int]:
        fields = split_line(lines[candidate[0]], candidate[1])
        names = {normalize_name(field) for field in fields if not is_number(field)} - {""}
        return len(names.intersection(text_columns)), len(names)

    candidates = [
        (index, delimiter)
        for index, line in enumerate(lines)
        for delimiter in _DELIMITERS
        if delimiter in line or delimiter == _DELIMITERS[0]
    ]
    header = max(candidates, key=rank_candidate, default=None)
    if header is None or not lines[header[0]].strip():
        raise InvalidInputError("the file is empty; expected Parquet, or CSV with a header line")
    return header


def _check_title_lines(lines: list[str], header: list[str]) -> None:
    """Raise if the `lines` above `header` include another header and a row, which would be lost."""
    header_names = {normalize_name(field.lstrip("\ufeff")) for field in header}
    indices = [index for index, line in enumerate(lines) if line.strip(f'{_DELIMITERS} "\n')]
    for index, delimiter in itertools.product(indices[:-1], _DELIMITERS):
        names = set(map(normalize_name, split_line(lines[index], delimiter))) - {""}
        shared_names = names & header_names
        is_header = len(shared_names) > 1 and not all(map(is_number, shared_names))
        if is_header or ("frame_id" in names and len(names) > 2):
            raise InvalidInputError(
                f"lines {index + 1} and {len(lines) + 1} are both headers, as in concatenated "
                "files; save each table as a separate file"
            )


def _is_numeric(cells: list[str]) -> bool:
    present = [cell for cell in cells if cell.strip().lower() not in _MISSING_VALUES]
    return bool(present) and 3 * sum(map(is_number, present)) >= len(present)
