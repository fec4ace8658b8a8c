"""The format-independent form in which the CSV and Parquet readers deliver rows."""

import re
from collections import Counter
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from fedlabel.errors import InvalidInputError

# The row index that pandas or R adds, after `normalize_name`.
_INDEX_COLUMN = re.compile(r"|index_level_\d+|unnamed:_\d+")


class MalformedRow(NamedTuple):
    row: int
    reason: str


class TableChunk(NamedTuple):
    """Consecutive non-empty rows. A numeric column has a numeric type, also in a CSV file."""

    columns: dict[str, pa.Array]
    """By normalized name, in file order."""
    row_numbers: np.ndarray
    malformed_rows: Sequence[MalformedRow] = ()

    def get_column(self, name: str) -> pa.Array:
        if name not in self.columns:
            raise InvalidInputError(
                f"the file has no column {name!r}; its columns are {format_names(self.columns)}"
            )
        return self.columns[name]


def normalize_name(name: str) -> str:
    """Convert a header such as `Frame ID` or `frameId` to `frame_id`."""
    name = re.sub(r"(?<=[a-z])(?=[A-Z])", "_", name)
    return re.sub(r"[\s_-]+", "_", name).strip("_").lower()


def select_columns(names: Sequence[str]) -> dict[str, int]:
    """Map each normalized name to its index in `names`, omitting row index columns."""
    normalized = [normalize_name(name) for name in names]
    kept = [name for name in normalized if not _INDEX_COLUMN.fullmatch(name)]
    for name, count in Counter(kept).items():
        if count > 1:
            raise InvalidInputError(f"{count} columns are named {name!r}; rename or remove one")
    return {name: normalized.index(name) for name in kept}


def format_names(names: Sequence[str] | dict[str, pa.Array]) -> str:
    """List column names for an error message, eliding the middle of a long list."""
    quoted = [repr(name[:40]) for name in names]
    if len(quoted) > 8:
        quoted = [*quoted[:4], "...", *quoted[-3:]]
    return ", ".join(quoted) or "none"
