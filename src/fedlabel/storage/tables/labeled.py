"""Files with features and a label in each row. They are read whole, and must have no bad row."""

from collections.abc import Sequence

import numpy as np
import pyarrow as pa

from fedlabel.errors import InvalidInputError
from fedlabel.storage.tables.chunk import TableChunk, format_names, normalize_name
from fedlabel.storage.tables.features import count_features
from fedlabel.storage.tables.frames import RESERVED_COLUMNS, FrameBatch, FrameParser
from fedlabel.storage.tables.numbers import is_number
from fedlabel.storage.tables.source import TableSource, read_chunks
from fedlabel.storage.tables.texts import convert_to_texts

MAX_TABLE_BYTES = 2 << 30
_EXPORT_COLUMNS = {"assignment_id", "round_index", "first_model_version", "expert"}


def read_table(
    source: TableSource,
    label_column: str = "label",
    feature_count: int | None = None,
    require_ids: bool = False,
    require_features: bool = True,
) -> tuple[FrameBatch, pa.StringArray]:
    """Return the frames that have a label, and the labels as text."""
    label_column = normalize_name(label_column)
    reserved_columns = RESERVED_COLUMNS | _EXPORT_COLUMNS | {label_column}
    chunks, byte_count = [], 0
    for chunk in read_chunks(source, reserved_columns):
        chunks.append(_drop_unlabeled_rows(chunk, label_column))
        byte_count += sum(column.nbytes for column in chunk.columns.values())
        if byte_count > MAX_TABLE_BYTES:
            raise InvalidInputError(
                f"a labeled file may hold {MAX_TABLE_BYTES:,} bytes uncompressed; split it"
            )
    first_chunk = next((chunk for chunk in chunks if len(chunk.row_numbers)), None)
    if first_chunk is None:
        raise InvalidInputError(f"no complete row has a value in column {label_column!r}")
    found_count = count_features(first_chunk, reserved_columns)
    if found_count == 0 and require_features:
        raise InvalidInputError("the file has neither a 'features' column nor numeric columns")
    expected_count = feature_count if feature_count and found_count else found_count
    parser = FrameParser(expected_count, require_ids, reserved_columns)
    batches = [parser.parse_chunk(chunk) for chunk in chunks]
    check_no_rejections(batches)
    labels = pa.concat_arrays([chunk.columns[label_column] for chunk in chunks])
    return _concatenate_batches(batches), labels


def read_labeled_frames(
    source: TableSource,
    feature_count: int,
    classes: Sequence[str],
    require_ids: bool = True,
    require_features: bool = True,
) -> tuple[FrameBatch, np.ndarray]:
    """Return frames and int64 class indices. Column `label` holds class names or indices.

    Unless `require_features` is set, a file without features gives a matrix with no columns.
    """
    batch, texts = read_table(source, "label", feature_count, require_ids, require_features)
    encoded = texts.dictionary_encode()
    class_indices = [_find_class(text, classes) for text in encoded.dictionary.to_pylist()]
    return batch, np.array(class_indices, np.int64)[np.asarray(encoded.indices)]


def check_no_rejections(batches: Sequence[FrameBatch]) -> None:
    """Raise `InvalidInputError` for the first rejected row of `batches`."""
    rejected_count = sum(batch.rejected_count for batch in batches)
    if rejected_count:
        first = next(batch.rejections[0] for batch in batches if batch.rejections)
        raise InvalidInputError(
            f"row {first.row}: {first.reason} ({rejected_count} invalid in all; fix or remove them)"
        )


def _drop_unlabeled_rows(chunk: TableChunk, label_column: str) -> TableChunk:
    labels = convert_to_texts(chunk.get_column(label_column), label_column)
    has_label = np.asarray(labels.is_valid())
    columns = chunk.columns | {label_column: labels}
    return chunk._replace(
        columns={name: column.filter(has_label) for name, column in columns.items()},
        row_numbers=chunk.row_numbers[has_label],
    )


def _find_class(text: str, classes: Sequence[str]) -> int:
    if text in classes:
        return classes.index(text)
    names = [normalize_name(name) for name in classes]
    if not is_number(text) and names.count(normalize_name(text)) == 1:
        return names.index(normalize_name(text))
    # An index is ambiguous if class names are numbers too.
    index_texts = [] if any(map(is_number, classes)) else list(map(str, range(len(classes))))
    if text.removesuffix(".0") in index_texts:
        return int(float(text))
    raise InvalidInputError(f"label {text[:60]!r} is not one of {format_names(classes)}")


def _concatenate_batches(batches: Sequence[FrameBatch]) -> FrameBatch:
    def concatenate_texts(columns: list[pa.Array | None]) -> pa.Array | None:
        return None if columns[0] is None else pa.concat_arrays(columns)

    times = [batch.captured_at for batch in batches if batch.captured_at is not None]
    return FrameBatch(
        concatenate_texts([batch.frame_ids for batch in batches]),
        np.concatenate([batch.features for batch in batches]),
        concatenate_texts([batch.group_ids for batch in batches]),
        np.concatenate(times) if times else None,
        concatenate_texts([batch.image_uris for batch in batches]),
        feature_names=batches[0].feature_names,
    )
