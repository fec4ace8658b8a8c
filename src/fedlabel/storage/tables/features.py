"""Extraction of the feature matrix from a list column or from numeric columns."""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from fedlabel.errors import InvalidInputError
from fedlabel.storage.tables.chunk import (
    TableChunk,
    format_names,
    is_numeric_list_type,
    join_short_columns,
)
from fedlabel.storage.tables.feature_columns import FeatureColumns
from fedlabel.storage.tables.numbers import NumberFormat, parse_numbers
from fedlabel.storage.tables.validation import RowErrors

_TRANSPOSE_ROW_COUNT = 2000


def count_features(chunk: TableChunk, columns: FeatureColumns) -> int:
    """Return the feature count of the first row of `chunk`."""
    if columns.is_list:
        return len(_convert_to_lists(chunk.columns[columns.names[0]].slice(0, 1)).flatten())
    return len(columns.names)


def extract_features(
    chunk: TableChunk, feature_count: int, columns: FeatureColumns, errors: RowErrors
) -> np.ndarray:
    """Return a float32 row for each row of `chunk`, and record the invalid ones in `errors`."""
    names = list(columns.names)
    if columns.is_list:
        features = _stack_lists(_convert_to_lists(chunk.columns[names[0]]), feature_count, errors)
        names = [f"{names[0]}[{index}]" for index in range(feature_count)]
    else:
        features = _stack_columns(chunk, names, feature_count, errors)
    is_finite = np.isfinite(features)
    if not is_finite.all():
        errors.reject_rows(
            ~is_finite.all(axis=1),
            lambda row: f"{names[is_finite[row].argmin()]} is missing or not a finite float32",
        )
    return features


def _convert_to_float32(values: pa.Array) -> np.ndarray:
    if pa.types.is_decimal(values.type):
        values = values.cast(pa.float64())
    return np.asarray(values.cast(pa.float32(), safe=False))


def _convert_to_lists(column: pa.Array) -> pa.Array:
    """Accept lists of numbers, or their text form such as `[1, 2]` or `1 2`."""
    if column.type in (pa.string(), pa.large_string(), pa.string_view()):
        column = column.cast(pa.string())
        texts = pc.split_pattern_regex(pc.utf8_trim(column, "[](){} "), r"\s*[,;]\s*|\s+")
        return pa.ListArray.from_arrays(texts.offsets, parse_numbers(texts.values, NumberFormat()))
    if pa.types.is_null(column.type):
        # pandas writes this type for the list column of an empty DataFrame.
        return column.cast(pa.list_(pa.float32()))
    if not is_numeric_list_type(column.type):
        raise InvalidInputError(f"column 'features' must hold lists of numbers, not {column.type}")
    return column


def _stack_lists(lists: pa.Array, feature_count: int, errors: RowErrors) -> np.ndarray:
    lengths = np.asarray(pc.list_value_length(lists).fill_null(0))
    is_complete = lengths == feature_count
    if is_complete.all():
        return _convert_to_float32(lists.flatten()).reshape(len(lists), feature_count)
    errors.reject_rows(
        ~is_complete, lambda row: f"has {lengths[row]} features; expected {feature_count}"
    )
    features = np.zeros((len(lists), feature_count), np.float32)
    values = _convert_to_float32(lists.filter(is_complete).flatten())
    features[is_complete] = values.reshape(is_complete.sum(), feature_count)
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
    parts = [
        _convert_to_float32(values).reshape(column_count, len(features))
        for values, column_count in join_short_columns([chunk.columns[name] for name in names])
    ]
    # Blocks that fit the CPU cache transpose several times faster than the whole matrix.
    for start in range(0, len(features) if parts else 0, _TRANSPOSE_ROW_COUNT):
        block = slice(start, start + _TRANSPOSE_ROW_COUNT)
        features[block] = np.concatenate([part[:, block] for part in parts]).T
    return features
