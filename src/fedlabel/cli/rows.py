"""Rejected rows on the terminal, and result rows in CSV or Parquet files."""

import functools
from collections.abc import Collection, Iterable, Sequence
from pathlib import Path

import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet

from fedlabel.cli.output import print_progress
from fedlabel.errors import InvalidInputError
from fedlabel.storage.node.files import replace_file
from fedlabel.storage.tables.chunk import format_names
from fedlabel.storage.tables.frames import IngestResult
from fedlabel.storage.tables.texts import escape_formulas, quote_ids

_PRINTED_REJECTION_COUNT = 10
_OUTPUT_MODE = 0o666
_WRITERS = {
    ".csv": pyarrow.csv.CSVWriter,
    ".parquet": functools.partial(pyarrow.parquet.ParquetWriter, write_page_checksum=True),
}


def print_ignored_columns(names: Sequence[str]) -> None:
    if names:
        print_progress(f"  ignored columns: {format_names(names)}")


def warn_about_ungrouped_rows(row_count: int) -> None:
    if row_count:
        print_progress(
            f"  Warning: {row_count:,} rows have no group_id, so each is picked and protected as a "
            "pack of its own. Frames of one pack or clip need one group_id in their first upload, "
            "or they use many labels and multiply that pack's epsilon."
        )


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
    with replace_file(path, _OUTPUT_MODE) as file, _WRITERS[suffix](file, schema) as writer:
        for table in tables:
            columns = table.columns
            if suffix == ".csv":
                columns = list(map(escape_formulas, columns))
                for index in map(schema.get_field_index, exact_columns):
                    columns[index] = quote_ids(columns[index])
            writer.write_table(pa.table(columns, schema=schema))
