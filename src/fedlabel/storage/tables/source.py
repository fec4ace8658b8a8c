"""Opening of a Parquet, CSV or gzip-compressed CSV file, recognized by its first bytes."""

import contextlib
import csv
import functools
from collections.abc import Collection, Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Protocol
from urllib.parse import unquote

import msgspec
import pyarrow as pa

from fedlabel.core.federation import MAX_FEATURE_COUNT
from fedlabel.errors import InvalidInputError
from fedlabel.storage.tables.chunk import TableChunk, normalize_name
from fedlabel.storage.tables.csv_reader import CsvTable
from fedlabel.storage.tables.parquet_reader import ParquetTable
from fedlabel.storage.tables.partial_file import (
    PARQUET_SIGNATURE,
    PartialFile,
    PartialFileReader,
    check_parquet_start,
)

TableSource = Path | bytes | PartialFile

_SIGNATURE_BYTES = 8
_SEND_TABLE = "send Parquet or CSV with the columns frame_id and features"
_UNSUPPORTED_FORMATS = {
    (b"PK\x03\x04", b"\xd0\xcf\x11\xe0"): (
        "a workbook or an archive (.xlsx, .zip, .npz, .pt); save it as CSV UTF-8 or as Parquet"
    ),
    (b"\x93NUMPY",): f"a NumPy array (.npy); {_SEND_TABLE}",
    (b"\x89HDF",): f"an HDF5 file; {_SEND_TABLE}",
    (b"ARROW1\0",): f"an Arrow IPC (Feather) file; {_SEND_TABLE}",
    (b"\x80\x04", b"\x80\x05"): f"a Python pickle; {_SEND_TABLE}",
    (b'{"', b"[{", b"[\n", b"{\n"): f"JSON; {_SEND_TABLE}",
    (b"\x28\xb5\x2f\xfd", b"\xfd7zXZ", b"BZh9"): "compressed with zstd, xz or bzip2; use gzip",
    (b"\x89PNG", b"\xff\xd8\xff", b"II*\0", b"MM\0*"): (
        "an image; compute its features with `fedlabel ingest --extractor`"
    ),
}


class Table(Protocol):
    column_types: dict[str, pa.DataType]
    """By normalized name, in file order."""

    def read_chunks(
        self,
        names: Sequence[str],
        numeric_names: Collection[str],
        max_row_count: int,
        max_list_length: int,
    ) -> Iterator[TableChunk]:
        """Yield at least one chunk of the columns `names`, and decode no other column.

        A format without types parses `numeric_names` as numbers. Lists that exceed
        `max_list_length` may refuse the file, if decoding them could exhaust memory.
        """


@contextlib.contextmanager
def open_table(source: TableSource, text_columns: Collection[str]) -> Iterator[Table]:
    """Read errors in the block become `InvalidInputError`. `text_columns` mark a CSV header."""
    with translate_read_errors(), _open_stream(source) as stream:
        signature = stream.read(_SIGNATURE_BYTES)
        for signatures, description in _UNSUPPORTED_FORMATS.items():
            if signature.startswith(signatures):
                raise InvalidInputError(f"the file is {description}")
        if isinstance(source, PartialFile):
            check_parquet_start(signature, source.footer_bytes)
        if signature.startswith(PARQUET_SIGNATURE):
            table: Table = ParquetTable(stream)
        else:
            compression = "gzip" if signature.startswith(b"\x1f\x8b") else None
            table = CsvTable(functools.partial(_open_stream, source, compression), text_columns)
        if "group_id" not in table.column_types and (name := _find_group_partition(source)):
            raise InvalidInputError(
                f"group_id is only in the directory name {name!r}, so the frames would lose "
                "their group; write the data set without partitioning it by group_id"
            )
        yield table


@contextlib.contextmanager
def translate_read_errors() -> Iterator[None]:
    try:
        yield
    except UnicodeDecodeError as error:
        line = error.object.count(b"\n", 0, error.start) + 1
        raise InvalidInputError(
            f"line {line} is not UTF-8 text; save the file as CSV UTF-8 or as Parquet"
        ) from error
    except (pa.ArrowException, OSError, OverflowError, csv.Error, msgspec.DecodeError) as error:
        raise InvalidInputError(f"cannot read the file: {error}") from error


def _find_group_partition(source: TableSource) -> str | None:
    """Return a directory name such as `group_id=17`, to which a writer moves that column."""
    for name in source.absolute().parent.parts if isinstance(source, Path) else ():
        if "=" in name and normalize_name(unquote(name.partition("=")[0])) == "group_id":
            return name
    return None


def check_group_partition(path: Path) -> None:
    """Raise if only `path` names the group of its rows. A site receives the file without it."""
    if _find_group_partition(path):
        with open_table(path, ("frame_id", "group_id")):
            pass


def read_chunks(source: TableSource, names: Sequence[str]) -> Iterator[TableChunk]:
    """Yield the columns `names`, or all columns if it is empty. Those of a CSV file stay text."""
    with open_table(source, names) as table:
        yield from table.read_chunks(
            names or list(table.column_types), (), 32_768, MAX_FEATURE_COUNT
        )


def _open_stream(source: TableSource, compression: str | None = None) -> pa.NativeFile:
    if isinstance(source, PartialFile):
        return pa.PythonFile(PartialFileReader(source), "r")
    return pa.input_stream(
        source if isinstance(source, Path) else pa.py_buffer(source), compression=compression
    )


@contextmanager
def name_file_in_errors(path: Path) -> Iterator[Path]:
    """Prefix the message of an input error with `path`."""
    try:
        yield path
    except (InvalidInputError, msgspec.DecodeError, UnicodeDecodeError, pa.ArrowInvalid) as error:
        raise InvalidInputError(f"{path}: {error}") from error
