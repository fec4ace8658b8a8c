"""The format-independent form in which the CSV and Parquet readers deliver rows."""

import itertools
import re
import unicodedata
from collections import Counter
from collections.abc import Collection, Iterator, Sequence
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from fedlabel.errors import InvalidInputError

OPTIONAL_COLUMNS = ("group_id", "captured_at", "image_uri")
_RESERVED_NAMES = {name.replace("_", ""): name for name in ("frame_id", *OPTIONAL_COLUMNS)}
# The row index that pandas or R adds, after `normalize_name`.
_INDEX_COLUMN = re.compile(r"|index_level_\d+|unnamed:_\d+")
_LABEL_STUDIO_COLUMNS = {"image": "frame_id", "choice": "label"}
_MIN_CALL_VALUE_COUNT = 1 << 14


class MalformedRow(NamedTuple):
    row: int
    reason: str


class TableChunk(NamedTuple):
    """Consecutive non-empty rows. A feature column has a numeric type, also in a CSV file."""

    columns: dict[str, pa.Array]
    """By normalized name."""
    row_numbers: np.ndarray
    malformed_rows: Sequence[MalformedRow] = ()
    text_byte_count: int | None = None
    """The size of the cells in a CSV file, each with its delimiter."""

    def get_column(self, name: str) -> pa.Array:
        require_column(name, self.columns)
        return self.columns[name]


def require_column(name: str, names: Collection[str]) -> None:
    if name not in names:
        raise InvalidInputError(
            f"the file has no column {name!r}; add it, or rename one of {format_names(names)}"
        )


def is_numeric_type(data_type: pa.DataType) -> bool:
    checks = (pa.types.is_integer, pa.types.is_floating, pa.types.is_decimal)
    return any(check(data_type) for check in checks)


def is_numeric_list_type(data_type: pa.DataType) -> bool:
    is_list = isinstance(data_type, pa.ListType | pa.LargeListType | pa.FixedSizeListType)
    return is_list and is_numeric_type(data_type.value_type)


def join_short_columns(columns: Sequence[pa.Array]) -> Iterator[tuple[pa.Array, int]]:
    """Yield concatenations of adjacent columns of one type, each with its number of columns.

    An Arrow call releases the GIL, which costs far more than converting a few values.
    """
    for _, group in itertools.groupby(columns, lambda column: column.type):
        run = list(group)
        step = 1 + _MIN_CALL_VALUE_COUNT // max(1, len(run[0]))
        for start in range(0, len(run), step):
            parts = run[start : start + step]
            yield pa.concat_arrays(parts) if len(parts) > 1 else parts[0], len(parts)


def normalize_name(name: str) -> str:
    """Convert a header such as `Frame ID`, `frameId` or `FRAMEID` to `frame_id`."""
    name = re.sub(r"(?<=[a-z])(?=[A-Z])", "_", unicodedata.normalize("NFC", name))
    name = re.sub(r"[\s_-]+", "_", name).strip("_").lower()
    return _RESERVED_NAMES.get(name, name)


def select_columns(names: Sequence[str]) -> dict[str, int]:
    """Map each normalized name to its index in `names`, omitting row index columns."""
    normalized = [normalize_name(name) for name in names]
    if {"annotation_id", *_LABEL_STUDIO_COLUMNS} <= set(
        normalized
    ) and "frame_id" not in normalized:
        return {name: normalized.index(alias) for alias, name in _LABEL_STUDIO_COLUMNS.items()}
    kept = [name for name in normalized if not _INDEX_COLUMN.fullmatch(name)]
    for name, count in Counter(kept).items():
        if count > 1:
            raise InvalidInputError(f"{count} columns are named {name!r}; rename or remove one")
    return {name: normalized.index(name) for name in kept}


def format_names(names: Collection[str]) -> str:
    """List column names for an error message, eliding the middle of a long list."""
    quoted = [repr(name[:40]) for name in names]
    if len(quoted) > 8:
        quoted = [*quoted[:4], "...", *quoted[-3:]]
    return ", ".join(quoted) or "none"
