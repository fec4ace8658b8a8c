"""Extraction of the feature matrix from a list column or from numeric columns."""

import re
from collections.abc import Collection

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from fedlabel.errors import InvalidInputError
from fedlabel.storage.tables.chunk import TableChunk, format_names
from fedlabel.storage.tables.numbers import NumberFormat, parse_numbers
from fedlabel.storage.tables.validation import RowErrors

_TRANSPOSE_ROW_COUNT = 2000


def is_numeric_type(data_type: pa.DataType) -> bool:
    checks = (pa.types.is_integer, pa.types.is_floating, pa.types.is_decimal)
    return any(check(data_type) for check in checks)


def count_features(chunk: TableChunk, reserved_columns: Collection[str]) -> int:
    """Return the feature count of the first row of `chunk`."""
    if "features" in chunk.columns:
        return len(_convert_to_lists(chunk.columns["features"].slice(0, 1)).flatten())
    return len(_list_feature_columns(chunk, reserved_columns))


def list_feature_names(chunk: TableChunk, reserved_columns: Collection[str]) -> tuple[str, ...]:
    """Return the feature columns in the order of their use, or nothing for a list column."""
    is_list = "features" in chunk.columns
    return () if is_list else tuple(_list_feature_columns(chunk, reserved_columns))


def extract_features(
    chunk: TableChunk, feature_count: int, reserved_columns: Collection[str], errors: RowErrors
) -> np.ndarray:
    """Return a float32 row for each row of `chunk`, and record the invalid ones in `errors`."""
    if "features" in chunk.columns:
        names = [f"features[{index}]" for index in range(feature_count)]
        features = _stack_lists(_convert_to_lists(chunk.columns["features"]), feature_count, errors)
    else:
        names = _list_feature_columns(chunk, reserved_columns)
        features = _stack_columns(chunk, names, feature_count, errors)
    is_finite = np.isfinite(features)
    if not is_finite.all():
        errors.reject_rows(
            ~is_finite.all(axis=1),
            lambda row: f"{names[is_finite[row].argmin()]} is missing or not a finite float32",
        )
    return features


def _list_feature_columns(chunk: TableChunk, reserved_columns: Collection[str]) -> list[str]:
    """Use file order, unless the names are one prefix with numbers, such as f0, f1, f10, f2."""
    names = [
        name
        for name, column in chunk.columns.items()
        if name not in reserved_columns and is_numeric_type(column.type)
    ]
    return sort_numbered_names(names) or names


def sort_numbered_names(names: Collection[str]) -> list[str] | None:
    """Return `names` by number, or `None` unless they are one prefix with distinct numbers."""
    matches = [match for name in names if (match := re.fullmatch(r"(\D*)(\d{1,9})", name))]
    names_by_number = {int(match[2]): match[0] for match in matches}
    if len(names_by_number) == len(names) and len({match[1] for match in matches}) == 1:
        return [name for _, name in sorted(names_by_number.items())]
    return None


def _convert_to_float32(values: pa.Array) -> np.ndarray:
    if pa.types.is_decimal(values.type):
        values = values.cast(pa.float64())
    return np.asarray(values.cast(pa.float32(), safe=False))


def _convert_to_lists(column: pa.Array) -> pa.Array:
    """Accept lists of numbers, or their text form such as `[1, 2]` or `1 2`."""
    if column.type in (pa.string(), pa.large_string()):
        texts = pc.split_pattern_regex(pc.utf8_trim(column, "[](){} "), r"\s*[,;]\s*|\s+")
        return pa.ListArray.from_arrays(texts.offsets, parse_numbers(texts.values, NumberFormat()))
    if pa.types.is_null(column.type):
        # pandas writes this type for the list column of an empty DataFrame.
        return column.cast(pa.list_(pa.float32()))
    is_list = isinstance(column, pa.ListArray | pa.LargeListArray | pa.FixedSizeListArray)
    if not (is_list and is_numeric_type(column.type.value_type)):
        raise InvalidInputError(f"column 'features' must hold lists of numbers, not {column.type}")
    return column


def _stack_lists(lists: pa.Array, feature_count: int, errors: RowErrors) -> np.ndarray:
    lengths = np.asarray(pc.list_value_length(lists).fill_null(0))
    is_complete = lengths == feature_count
    if is_complete.all():
        return _convert_to_float32(lists.flatten()).reshape(-1, feature_count)
    errors.reject_rows(
        ~is_complete, lambda row: f"has {lengths[row]} features; expected {feature_count}"
    )
    features = np.zeros((len(lists), feature_count), np.float32)
    values = _convert_to_float32(lists.filter(is_complete).flatten())
    features[is_complete] = values.reshape(-1, feature_count)
    return features


def _stack_columns(
    chunk: TableChunk, names: list[str], feature_count: int, errors: RowErrors
) -> np.ndarray:
    features = np.zeros((len(chunk.row_numbers), feature_count), np.float32)
    if len(names) != feature_count:
        errors.reject_rows(
            np.ones(len(features), bool),
            f"has {len(names)} features (numeric columns: {format_names(names)}); "
            f"expected {feature_count}",
        )
        return features
    columns = [_convert_to_float32(chunk.columns[name]) for name in names]
    # Blocks that fit the CPU cache transpose several times faster than the whole matrix.
    for start in range(0, len(features), _TRANSPOSE_ROW_COUNT):
        block = slice(start, start + _TRANSPOSE_ROW_COUNT)
        features[block] = np.array([column[block] for column in columns]).T
    return features
