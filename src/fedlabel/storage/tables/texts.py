"""Conversion of id, label and URI columns to strings."""

from collections.abc import Sequence

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from fedlabel.errors import InvalidInputError
from fedlabel.storage.tables.validation import RowErrors

ID_COLUMNS = ("frame_id", "group_id")
MAX_ID_BYTES = 256
MAX_URI_BYTES = 2048

MISSING_MARKERS = ("NA", "N/A", "#N/A", "<NA>", "NaN", "nan", "NaT", "None", "NULL", "null", r"\N")
"""What R, spreadsheets, pandas and databases write for a missing value."""
_FORMULA_START = r"'*(?:\s*[=+\-@]|[\t\r\n])"
_DECIMAL_NUMBER = r"^-?\d+[.,]\d+$"
_EXACT_FLOAT_INTEGER = r"^(-?[1-8]?\d{1,15})[.,]0+$"  # Below 9e15, so below 2**53.
_ROUNDED_NUMBER = r"^-?(\d([.,]\d+)?[eE]\+\d+|(9|\d{2,})\d{15}[.,]0+)$"
_MAX_DECIMAL_DIGIT_COUNT = 76
_MIN_FLOAT_ID_COUNT = 10
"""Beside this many ids such as `7.0`, a single one such as `7.1` may be a corrupt cell."""


class TextColumnParser:
    """Converts the chunks of one CSV column to the texts that the file's writer had."""

    def __init__(self, name: str) -> None:
        self._name = name
        self._holds_integers: bool | None = None
        """Whether `7.0` means 7, as pandas writes it, or is an id beside `7.1` and `7.2`."""
        self._first_fraction: str | None = None
        self._has_integer = False

    def parse_texts(self, cells: pa.Array) -> pa.Array:
        """Return null for an empty cell."""
        texts = trim_texts(pc.utf8_rtrim(cells, "\0"))
        if self._holds_integers is not False or self._name == "group_id":
            self._inspect_numbers(texts.filter(pc.match_substring_regex(texts, _DECIMAL_NUMBER)))
        if self._holds_integers:
            texts = pc.replace_substring_regex(texts, _EXACT_FLOAT_INTEGER, r"\1")
        texts = _unescape_formulas(_unquote_ids(texts) if self._name in ID_COLUMNS else texts)
        return pc.if_else(pc.equal(texts, ""), None, texts)

    def _inspect_numbers(self, numbers: pa.Array) -> None:
        fractions = numbers.filter(pc.invert(pc.match_substring_regex(numbers, r"[.,]0+$")))
        is_outlier = len(fractions) == 1 and len(numbers) > _MIN_FLOAT_ID_COUNT
        self._has_integer |= len(numbers) > len(fractions)
        if len(fractions) and not self._first_fraction:
            self._first_fraction = fractions[0].as_py()
        # A file with only `7.0` would name another group, with its own privacy budget.
        is_split = self._name == "group_id" and self._has_integer
        is_ambiguous = self._name in ID_COLUMNS and (self._holds_integers or is_outlier)
        if self._first_fraction and (is_split or is_ambiguous):
            raise InvalidInputError(
                f"{self._name} {self._first_fraction!r} makes ids such as 17.0 ambiguous, because "
                "they otherwise mean 17; correct that cell, write '17.0' with the apostrophes in "
                "every file, or save the ids as strings in Parquet"
            )
        if len(numbers) and self._holds_integers is None:
            self._holds_integers = is_outlier or not len(fractions)


def trim_texts(cells: pa.Array) -> pa.Array:
    """Remove surrounding whitespace, and the quotes that Arrow keeps if a space precedes them."""
    texts = pc.utf8_trim_whitespace(cells)
    if pc.starts_with(texts, '"').true_count:
        unquoted = pc.replace_substring(pc.utf8_slice_codeunits(texts, 1, -1), '""', '"')
        is_quoted = pc.match_substring_regex(cells, r'^\s+".*"\s*$')
        return pc.if_else(is_quoted, pc.utf8_trim_whitespace(unquoted), texts)
    return texts


def escape_formulas(column: pa.ChunkedArray) -> pa.ChunkedArray:
    """Prefix an apostrophe to text that a spreadsheet would evaluate. Integers are harmless."""
    if not pa.types.is_string(column.type):
        return column
    escaped = pc.replace_substring_regex(column, f"^({_FORMULA_START})", r"'\1")
    return pc.if_else(pc.match_substring_regex(column, r"^-\d+$"), column, escaped)


def _unescape_formulas(texts: pa.Array) -> pa.Array:
    if not pc.starts_with(texts, "'").true_count:
        return texts
    return pc.replace_substring_regex(texts, f"^'({_FORMULA_START})", r"\1")


def quote_ids(ids: pa.ChunkedArray) -> pa.ChunkedArray:
    """Enclose in apostrophes the `ids` that `TextColumnParser` would otherwise change."""
    quoted = pc.binary_join_element_wise("'", ids, "'", "")
    return pc.if_else(pc.or_(_mask_normalizable(ids), _mask_quoted(ids)), quoted, ids)


def _unquote_ids(ids: pa.Array) -> pa.Array:
    if not pc.starts_with(ids, "'").true_count:
        return ids
    return pc.if_else(_mask_quoted(ids), pc.utf8_slice_codeunits(ids, 1, -1), ids)


def _mask_normalizable(ids: pa.Array) -> pa.Array:
    is_padded = pc.not_equal(pc.utf8_trim_whitespace(pc.utf8_rtrim(ids, "\0")), ids)
    return pc.or_(is_padded, pc.match_substring_regex(ids, _EXACT_FLOAT_INTEGER))


def _mask_quoted(ids: pa.Array) -> pa.Array:
    is_enclosed = pc.and_(pc.starts_with(ids, "'"), pc.ends_with(ids, "'"))
    return pc.and_(is_enclosed, _mask_normalizable(pc.utf8_trim(ids, "'")))


def clear_missing_markers(
    texts: pa.StringArray, markers: Sequence[str] = MISSING_MARKERS
) -> pa.StringArray:
    """Replace texts such as `NA` by null."""
    is_missing = pc.is_in(texts, pa.array(markers, pa.string()))
    return pc.if_else(is_missing, None, texts) if is_missing.true_count else texts


def convert_to_texts(column: pa.Array, name: str) -> pa.StringArray:
    """Return `column` as strings, with null for an empty value."""
    try:
        if pa.types.is_floating(column.type):
            # pandas stores integers as floats if one is missing.
            column = pc.if_else(pc.is_nan(column), None, column).cast(pa.int64())
        elif pa.types.is_decimal(column.type):
            # Databases export integers with a scale, which the text would keep.
            column = column.cast(pa.decimal256(_MAX_DECIMAL_DIGIT_COUNT, 0))
        texts = column.cast(pa.string())
    except pa.ArrowException as error:
        raise InvalidInputError(
            f"column {name!r} must hold strings or integers, not {column.type}"
        ) from error
    is_empty = pc.equal(pc.binary_length(texts), 0)
    return pc.if_else(is_empty, None, texts) if is_empty.true_count else texts


def extract_texts(column: pa.Array, name: str, max_bytes: int, errors: RowErrors) -> pa.StringArray:
    texts = clear_missing_markers(convert_to_texts(column, name))
    is_too_long = pc.greater(pc.binary_length(texts), max_bytes)
    errors.reject_rows(is_too_long, f"{name} is longer than {max_bytes} bytes")
    return texts


def extract_ids(column: pa.Array, name: str, errors: RowErrors) -> pa.StringArray:
    """Also reject ids such as 1.23E+15: distinct frames would be dropped as their duplicates."""
    ids = extract_texts(column, name, MAX_ID_BYTES, errors)
    if name == "group_id" and (is_blank := pc.utf8_is_space(ids)).true_count:
        ids = pc.if_else(is_blank, None, ids)
    errors.reject_rows(
        pc.match_substring_regex(ids, _ROUNDED_NUMBER),
        lambda row: (
            f"{name} {ids[row].as_py()!r} is a number that a spreadsheet has rounded; "
            "format the column as text"
        ),
    )
    if pa.types.is_floating(column.type):
        values = np.asarray(column)
        errors.reject_rows(
            np.abs(values) >= 2 ** (np.finfo(values.dtype).nmant + 1),
            lambda row: (
                f"{name} {ids[row].as_py()} may be rounded, because the column's type is "
                f"{values.dtype}; write the column as strings or integers"
            ),
        )
    return ids
