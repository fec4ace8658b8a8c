"""Opening of a Parquet, CSV or gzip-compressed CSV file, recognized by its first bytes."""

import codecs
import csv
from collections.abc import Collection, Iterator
from pathlib import Path

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from fedlabel.errors import InvalidInputError
from fedlabel.storage.tables.chunk import TableChunk, normalize_name, select_columns
from fedlabel.storage.tables.csv_layout import detect_layout
from fedlabel.storage.tables.csv_reader import read_csv_chunks
from fedlabel.storage.tables.partial_file import PartialFile, PartialFileReader

TableSource = Path | bytes | PartialFile

_SAMPLE_BYTES = 1 << 20
_READ_BUFFER_BYTES = 16 << 20
"""For all columns of a Parquet file together."""
_WORKBOOK_SIGNATURES = (b"PK\x03\x04", b"\xd0\xcf\x11\xe0")


class _PandasMetadata(msgspec.Struct):
    index_columns: list[object] = []


def read_chunks(
    source: TableSource, text_columns: Collection[str], chunk_row_count: int = 32_768
) -> Iterator[TableChunk]:
    """Yield at least one chunk, in bounded memory. `text_columns` of a CSV file stay text."""
    try:
        with _open_stream(source) as stream:
            signature = stream.read(4)
        if signature in _WORKBOOK_SIGNATURES:
            raise InvalidInputError("the file is a workbook or an archive; save it as CSV UTF-8")
        if signature == b"PAR1":
            yield from _read_parquet(source, chunk_row_count)
        elif isinstance(source, PartialFile):
            raise InvalidInputError(
                f"no Parquet file starts after the first {source.footer_bytes} bytes of the body; "
                "omit footer_bytes, or move that many bytes from the end of the file to its start"
            )
        else:
            compression = "gzip" if signature.startswith(b"\x1f\x8b") else None
            yield from _read_csv(source, compression, text_columns)
    except UnicodeDecodeError as error:
        line = error.object.count(b"\n", 0, error.start) + 1
        raise InvalidInputError(
            f"line {line} is not UTF-8 text; save the file as CSV UTF-8 or as Parquet"
        ) from error
    except (pa.ArrowException, OSError, OverflowError, csv.Error, msgspec.DecodeError) as error:
        raise InvalidInputError(f"cannot read the file: {error}") from error


def _open_stream(source: TableSource, compression: str | None = None) -> pa.NativeFile:
    if isinstance(source, PartialFile):
        return pa.PythonFile(PartialFileReader(source), "r")
    return pa.input_stream(
        source if isinstance(source, Path) else pa.py_buffer(source), compression=compression
    )


def _read_csv(
    source: TableSource, compression: str | None, text_columns: Collection[str]
) -> Iterator[TableChunk]:
    with _open_stream(source, compression) as stream:
        sample = codecs.getincrementaldecoder("utf-8-sig")().decode(stream.read(_SAMPLE_BYTES))
    layout = detect_layout(sample, text_columns)
    with _open_stream(source, compression) as stream:
        yield from read_csv_chunks(stream, layout)


def _read_parquet(source: TableSource, chunk_row_count: int) -> Iterator[TableChunk]:
    with _open_stream(source) as stream:
        metadata = pq.ParquetFile(stream).metadata
        buffer_size = _READ_BUFFER_BYTES // max(1, metadata.num_columns)
        file = pq.ParquetFile(stream, metadata=metadata, buffer_size=buffer_size, pre_buffer=False)
        column_indices = select_columns(file.schema_arrow.names)
        batches = (
            file.iter_batches(chunk_row_count)
            if file.metadata.num_rows
            else [pa.RecordBatch.from_pylist([], file.schema_arrow)]
        )
        first_row = 1
        for batch in batches:
            columns = {name: batch.column(index) for name, index in column_indices.items()}
            row_numbers = np.arange(first_row, first_row + len(batch))
            yield TableChunk(_expand_range_index(batch.schema, row_numbers) | columns, row_numbers)
            first_row += len(batch)


def _expand_range_index(schema: pa.Schema, row_numbers: np.ndarray) -> dict[str, pa.Array]:
    """pandas stores an index of evenly spaced frame ids in the metadata, without a column."""
    metadata = (schema.metadata or {}).get(b"pandas", b"{}")
    for index in msgspec.json.decode(metadata, type=_PandasMetadata).index_columns:
        match index:
            case {"name": str(name), "start": int(start), "step": int(step)} if (
                normalize_name(name) == "frame_id"
            ):
                return {"frame_id": pa.array(start + step * (row_numbers - 1))}
    return {}
