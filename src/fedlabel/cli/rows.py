"""Rejected rows on the terminal, and result rows in CSV or Parquet files."""

from collections.abc import Iterable, Sequence
from pathlib import Path

import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet

from fedlabel.cli.output import print_progress
from fedlabel.errors import InvalidInputError
from fedlabel.storage.tables.chunk import format_names
from fedlabel.storage.tables.frames import IngestResult
from fedlabel.storage.tables.texts import escape_formulas

_PRINTED_REJECTION_COUNT = 10
_WRITERS = {".csv": pyarrow.csv.CSVWriter, ".parquet": pyarrow.parquet.ParquetWriter}


def print_ignored_columns(names: Sequence[str]) -> None:
    if names:
        print_progress(f"  ignored columns: {format_names(names)}")


def print_rejections(result: IngestResult) -> None:
    print_ignored_columns(result.ignored_columns)
    rejections = result.rejections[:_PRINTED_REJECTION_COUNT]
    for rejection in rejections:
        print_progress(f"  row {rejection.row}: {rejection.reason}")
    if result.rejected_count > len(rejections):
        print_progress(f"  and {result.rejected_count - len(rejections):,} more rejected rows")


def write_rows(path: Path, schema: pa.Schema, tables: Iterable[pa.Table]) -> None:
    """Stream `tables` in the format of the suffix of `path`, which is replaced only on success."""
    suffix = path.suffix.lower()
    if suffix not in _WRITERS:
        raise InvalidInputError(f"the output file {path} must end in {' or '.join(_WRITERS)}")
    path.parent.mkdir(parents=True, exist_ok=True)
    temporary_path = path.with_name(f".{path.name}.partial")
    try:
        with _WRITERS[suffix](temporary_path, schema) as writer:
            for table in tables:
                columns = map(escape_formulas, table.columns) if suffix == ".csv" else table.columns
                writer.write_table(pa.table(list(columns), schema=schema))
        temporary_path.replace(path)
    finally:
        temporary_path.unlink(missing_ok=True)
