"""Conversion of id, label and URI columns to strings."""

import pyarrow as pa
import pyarrow.compute as pc

from fedlabel.errors import InvalidInputError
from fedlabel.storage.tables.validation import RowErrors

MAX_ID_BYTES = 256
MAX_URI_BYTES = 2048


def convert_to_texts(column: pa.Array, name: str) -> pa.StringArray:
    """Return `column` as strings, with null for an empty value."""
    try:
        if pa.types.is_floating(column.type):
            # pandas stores integers as floats if one is missing.
            column = pc.if_else(pc.is_nan(column), None, column).cast(pa.int64())
        texts = column.cast(pa.string())
    except pa.ArrowException as error:
        raise InvalidInputError(
            f"column {name!r} must hold strings or integers, not {column.type}"
        ) from error
    is_empty = pc.equal(pc.binary_length(texts), 0)
    return pc.if_else(is_empty, None, texts) if is_empty.true_count else texts


def extract_texts(column: pa.Array, name: str, max_bytes: int, errors: RowErrors) -> pa.StringArray:
    texts = convert_to_texts(column, name)
    is_too_long = pc.greater(pc.binary_length(texts), max_bytes)
    errors.reject_rows(is_too_long, f"{name} is longer than {max_bytes} bytes")
    return texts


def extract_ids(column: pa.Array, name: str, errors: RowErrors) -> pa.StringArray:
    """Also reject ids such as 1.23E+15: distinct frames would be dropped as their duplicates."""
    ids = extract_texts(column, name, MAX_ID_BYTES, errors)
    if pc.match_substring(ids, "+").true_count:
        errors.reject_rows(
            pc.match_substring_regex(ids, r"^\d([.,]\d+)?[eE]\+\d+$"),
            lambda row: (
                f"{name} {ids[row].as_py()!r} is a number that a spreadsheet has rounded; "
                "format the column as text"
            ),
        )
    return ids
