"""Rejected rows on the terminal, and result rows in CSV or Parquet files."""

from collections.abc import Collection, Iterable, Sequence
from pathlib import Path

import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet

from fedlabel.cli.output import print_progress
from fedlabel.errors import InvalidInputError
from fedlabel.storage.tables.chunk import format_names
from fedlabel.storage.tables.frames import IngestResult
from fedlabel.storage.tables.texts import escape_formulas, quote_ids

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


def write_rows(
    path: Path, schema: pa.Schema, tables: Iterable[pa.Table], exact_columns: Collection[str] = ()
) -> None:
    """Stream `tables` in the format of the suffix of `path`, which is replaced only on success.

    In CSV, the ids in `exact_columns` are quoted so that an import reads them unchanged.
    """
    suffix = path.suffix.lower()
    if suffix not in _WRITERS:
        raise InvalidInputError(f"the output file {path} must end in {' or '.join(_WRITERS)}")
    path.parent.mkdir(parents=True, exist_ok=True)
    temporary_path = path.with_name(f".{path.name}.partial")
    try:
        with _WRITERS[suffix](temporary_path, schema) as writer:
            for table in tables:
                columns = table.columns
                if suffix == ".csv":
                    columns = list(map(escape_formulas, columns))
                    for index in map(schema.get_field_index, exact_columns):
                        columns[index] = quote_ids(columns[index])
                writer.write_table(pa.table(columns, schema=schema))
        temporary_path.replace(path)
    finally:
        temporary_path.unlink(missing_ok=True)
