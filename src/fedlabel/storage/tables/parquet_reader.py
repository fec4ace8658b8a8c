"""Streaming of selected columns of a Parquet file, in chunks of bounded decoded size."""

import uuid
from collections.abc import Collection, Iterator, Sequence

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from fedlabel.errors import InvalidInputError
from fedlabel.storage.tables.chunk import (
    TableChunk,
    is_numeric_type,
    normalize_name,
    select_columns,
)
from fedlabel.storage.tables.class_names import decode_class_indices, read_class_names

_INDEX_NAMES = {"frame_id", "group_id", "captured_at"}
_READ_BUFFER_BYTES = 16 << 20
"""For all columns together."""
_MAX_CHUNK_BYTES = 48 << 20
_MAX_SMALL_BYTES = 1 << 20
_MAX_NUMBER_BYTES = 8
_MAX_EXCESS_VALUE_COUNT = 1 << 24
"""Of one column in one row group, beyond the values of valid lists."""


class _PandasMetadata(msgspec.Struct):
    index_columns: list[object] = []


class ParquetTable:
    def __init__(self, stream: pa.NativeFile) -> None:
        self._stream = stream
        file = pq.ParquetFile(stream, pre_buffer=False, page_checksum_verification=True)
        self._small_file = file if stream.size() <= _MAX_SMALL_BYTES else None
        """It needs no read buffers."""
        self._metadata = file.metadata
        schema = file.schema_arrow
        self._fields = {
            name: schema.field(index) for name, index in select_columns(schema.names).items()
        }
        self._class_names = read_class_names(schema)
        self._leaf_owners = [path[0] for path in file.reader.column_paths]
        missing_names = _INDEX_NAMES - self._fields.keys()
        self._ranges = _find_index_ranges(schema, missing_names, file.metadata.num_rows)
        self.column_types = dict.fromkeys(self._ranges, pa.int64())
        for name, field in self._fields.items():
            self.column_types[name] = getattr(field.type, "storage_type", field.type)

    def read_chunks(
        self,
        names: Sequence[str],
        numeric_names: Collection[str],
        max_row_count: int,
        max_list_length: int,
    ) -> Iterator[TableChunk]:
        fields = {name: self._fields[name] for name in names if name in self._fields}
        self._check_list_lengths({field.name for field in fields.values()}, max_list_length)
        class_names = {
            name: self._class_names[field.name]
            for name, field in fields.items()
            if field.name in self._class_names
            and is_numeric_type(field.type)
            and name not in numeric_names
        }
        first_row = 1
        for batch in self._read_batches(pa.schema(fields.values()), max_row_count):
            row_numbers = np.arange(first_row, first_row + len(batch))
            columns = {name: _unwrap_extension(batch[field.name]) for name, field in fields.items()}
            for name, texts in class_names.items():
                columns[name] = decode_class_indices(columns[name], name, texts)
            for name, values in self._ranges.items():
                columns[name] = pa.array(values.start + values.step * (row_numbers - 1))
            yield TableChunk(columns, row_numbers)
            first_row += len(batch)

    def _check_list_lengths(self, names: Collection[str], max_list_length: int) -> None:
        """Arrow decodes whole rows, and one row may hold all excess values of its row group."""
        for leaf, name in enumerate(self._leaf_owners):
            if name not in names or not self._metadata.schema.column(leaf).max_repetition_level:
                continue
            end_row = 0
            for group in map(self._metadata.row_group, range(self._metadata.num_row_groups)):
                first_row, end_row = end_row + 1, end_row + group.num_rows
                value_count = group.column(leaf).num_values
                if value_count - group.num_rows * max_list_length > _MAX_EXCESS_VALUE_COUNT:
                    raise InvalidInputError(
                        f"rows {first_row} to {end_row} have {value_count / group.num_rows:,.1f} "
                        f"values in column {name[:60]!r} on average; expected at most "
                        f"{max_list_length} in each row"
                    )

    def _open_file(self, leaf_count: int, read_dictionary: list[int] | None) -> pq.ParquetFile:
        return pq.ParquetFile(
            self._stream,
            metadata=self._metadata,
            read_dictionary=read_dictionary,
            buffer_size=_READ_BUFFER_BYTES // max(4, leaf_count),
            pre_buffer=False,
            page_checksum_verification=True,
        )

    def _read_batches(self, schema: pa.Schema, max_row_count: int) -> Iterator[pa.RecordBatch]:
        if not self._metadata.num_rows:
            yield pa.record_batch([pa.nulls(0, field.type) for field in schema], schema=schema)
        owners = set(schema.names)
        leaves = [index for index, owner in enumerate(self._leaf_owners) if owner in owners]
        file = self._small_file or self._open_file(len(leaves), None)
        for index in range(self._metadata.num_row_groups):
            if group_row_count := self._metadata.row_group(index).num_rows:
                row_bytes = sum(self._estimate_row_bytes(index, leaf) for leaf in leaves)
                row_count = 1 + _MAX_CHUNK_BYTES // max(1, row_bytes)
                row_count = min(row_count, max_row_count, group_row_count)
                use_threads = row_bytes * group_row_count > _MAX_SMALL_BYTES
                yield from file.iter_batches(row_count, [index], schema.names, use_threads)

    def _estimate_row_bytes(self, group_index: int, leaf: int) -> int:
        """Return a column's decoded size for each row. Its stored size can be far lower."""
        group = self._metadata.row_group(group_index)
        column = group.column(leaf)
        if column.physical_type != "BYTE_ARRAY":
            value_bytes = max(_MAX_NUMBER_BYTES, self._metadata.schema.column(leaf).length)
        elif column.total_uncompressed_size * column.num_values <= _MAX_CHUNK_BYTES:
            value_bytes = column.total_uncompressed_size
        else:
            value_bytes = max(
                column.total_uncompressed_size // column.num_values,
                self._measure_text_bytes(group_index, leaf, column.has_dictionary_page),
            )
        return int(value_bytes * column.num_values // group.num_rows)

    def _measure_text_bytes(self, group_index: int, leaf: int, has_dictionary: bool) -> int:
        """Return the size of the longest dictionary entry, or else of the first value."""
        file = self._open_file(1, [leaf] if has_dictionary else None)
        batch = next(file.iter_batches(1, [group_index], [self._leaf_owners[leaf]]))
        if not pa.types.is_dictionary(batch[0].type):
            return int(batch.nbytes)
        return pc.max(pc.binary_length(batch[0].dictionary)).as_py() or 0


def _unwrap_extension(column: pa.Array) -> pa.Array:
    """Convert UUIDs to their canonical text, and any other extension type to its storage."""
    if not isinstance(column, pa.ExtensionArray):
        return column
    if column.type == pa.uuid():
        values = column.storage.to_pylist()
        return pa.array([value and str(uuid.UUID(bytes=value)) for value in values], pa.string())
    return column.storage


def _find_index_ranges(
    schema: pa.Schema, names: Collection[str], row_count: int
) -> dict[str, range]:
    """pandas stores an index of evenly spaced integers as a start and step, without a column."""
    metadata = (schema.metadata or {}).get(b"pandas", b"{}")
    for index in msgspec.json.decode(metadata, type=_PandasMetadata).index_columns:
        match index:
            case {"name": str(name), "start": int(start), "stop": int(stop), "step": int(step)} if (
                name := normalize_name(name)
            ) in names:
                if not step or len(range(start, stop, step)) != row_count:
                    raise InvalidInputError(
                        f"{name} is stored only as a pandas index from {start} to {stop}, which "
                        f"does not match the file's {row_count:,} rows, as after splitting or "
                        "filtering it; call reset_index() before you write the original table"
                    )
                return {name: range(start, stop, step)}
    return {}
