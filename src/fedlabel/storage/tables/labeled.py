"""Files with features and a label in each row. They are read whole, and must have no bad row."""

from collections.abc import Iterable, Mapping, Sequence
from dataclasses import replace
from typing import Any, NamedTuple
from urllib.parse import unquote

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from fedlabel.core.federation import MAX_FEATURE_COUNT
from fedlabel.errors import InvalidInputError, TooLargeError
from fedlabel.storage.tables.chunk import TableChunk, format_names, normalize_name, require_column
from fedlabel.storage.tables.feature_columns import DEFAULT_RULE, FeatureRule
from fedlabel.storage.tables.frames import (
    RESERVED_COLUMNS,
    FrameBatch,
    FrameReader,
    compute_batch_row_count,
    concatenate_batches,
)
from fedlabel.storage.tables.numbers import is_number
from fedlabel.storage.tables.source import TableSource, open_table
from fedlabel.storage.tables.texts import (
    MAX_ID_BYTES,
    MISSING_MARKERS,
    clear_missing_markers,
    convert_to_texts,
)

_LABEL_STUDIO_PREFIX = r"^(?:https?://[^?]+)?/data/local-files/\?d="
_EXPORT_COLUMNS = {"assignment_id", "round_index", "first_model_version", "expert"}
_AMBIGUOUS_MARKERS = ("None", "N/A")
"""People write them to mean "no defect", so their rows are not skipped."""


class TableLimits(NamedTuple):
    """Bounds on the labeled rows of a file. Reading stops at the first chunk that exceeds one."""

    row_count: int = 20_000_000
    byte_count: int = 2 << 30
    """After decompression."""

    def check_size(self, row_count: int, byte_count: int) -> None:
        if row_count > self.row_count or byte_count > self.byte_count:
            raise TooLargeError(
                f"the file is too large; split it into files of at most {self.row_count:,} labels "
                f"and {self.byte_count:,} bytes uncompressed"
            )


_DEFAULT_LIMITS = TableLimits()


def read_table(
    source: TableSource,
    label_column: str = "label",
    feature_count: int | None = None,
    require_ids: bool = False,
    require_features: bool = True,
    rule: FeatureRule = DEFAULT_RULE,
    limits: TableLimits = _DEFAULT_LIMITS,
    class_names: Iterable[str] = (),
) -> tuple[FrameBatch, pa.StringArray]:
    """Return the frames that have a label, and the labels as text.

    A text such as `NA` is no label, unless it is one of `class_names`.
    """
    label_names = set(map(normalize_name, [*class_names, *_AMBIGUOUS_MARKERS]))
    markers = [text for text in MISSING_MARKERS if normalize_name(text) not in label_names]
    label_column = normalize_name(label_column)
    reserved_columns = RESERVED_COLUMNS | _EXPORT_COLUMNS | {label_column}
    batches, labels, row_count, byte_count = [], [], 0, 0
    with open_table(source, reserved_columns) as table:
        require_column(label_column, table.column_types)
        reader = FrameReader(
            table,
            feature_count,
            rule,
            require_ids=require_ids,
            require_features=require_features,
            reserved_columns=reserved_columns,
        )
        if require_features and not reader.feature_columns.names:
            raise InvalidInputError("the file has neither a 'features' column nor numeric columns")
        chunk_row_count = compute_batch_row_count(feature_count or MAX_FEATURE_COUNT)
        for chunk in reader.read_chunks(chunk_row_count, label_column):
            chunk = _drop_unlabeled_rows(chunk, label_column, markers)
            row_count += len(chunk.row_numbers)
            decoded_count = sum(column.nbytes for column in chunk.columns.values())
            byte_count += min(decoded_count, chunk.text_byte_count or decoded_count)
            limits.check_size(row_count, byte_count)
            if len(chunk.row_numbers) or chunk.malformed_rows:
                batches.append(_check_no_rejections(reader.parse_chunk(chunk)))
                labels.append(chunk.columns[label_column])
    if not batches:
        raise InvalidInputError(f"no complete row has a value in column {label_column!r}")
    return _decode_label_studio_ids(concatenate_batches(batches)), pa.concat_arrays(labels)


def read_labeled_frames(
    source: TableSource,
    feature_count: int,
    classes: Sequence[str],
    require_ids: bool = True,
    former_names: Mapping[str, str] | None = None,
    **options: Any,
) -> tuple[FrameBatch, np.ndarray]:
    """Return frames and int64 class indices. Column `label` holds class names or indices.

    `former_names` maps earlier names of classes to current ones. `options` are for `read_table`.
    """
    names = [*classes, *(former_names or {})]
    batch, texts = read_table(
        source, "label", feature_count, require_ids, class_names=names, **options
    )
    return batch, encode_labels(texts, classes, former_names or {})


def encode_labels(
    texts: pa.StringArray, classes: Sequence[str], former_names: Mapping[str, str]
) -> np.ndarray:
    """Return the int64 class index of each of `texts`."""
    encoded = texts.dictionary_encode()
    class_indices = [
        _find_class(text, classes, former_names) for text in encoded.dictionary.to_pylist()
    ]
    return np.array(class_indices, np.int64).take(np.asarray(encoded.indices))


def _decode_label_studio_ids(batch: FrameBatch) -> FrameBatch:
    """Label Studio names a local file by a URL, with its path in the query."""
    if pc.match_substring_regex(batch.frame_ids, _LABEL_STUDIO_PREFIX).false_count:
        return batch
    queries = pc.replace_substring_regex(batch.frame_ids, _LABEL_STUDIO_PREFIX, "").to_pylist()
    # On Windows the path has backslashes, but the id of an image never does.
    paths = [unquote(query).replace("\\", "/") for query in queries]
    return replace(batch, frame_ids=pa.array(paths))


def _check_no_rejections(batch: FrameBatch) -> FrameBatch:
    if batch.rejections:
        first = batch.rejections[0]
        raise InvalidInputError(
            f"row {first.row}: {first.reason} "
            f"(at least {batch.rejected_count} invalid; fix or remove them)"
        )
    return batch


def _drop_unlabeled_rows(
    chunk: TableChunk, label_column: str, markers: Sequence[str]
) -> TableChunk:
    labels = convert_to_texts(chunk.get_column(label_column), label_column)
    labels = clear_missing_markers(labels, markers)
    if pc.greater(pc.binary_length(labels), MAX_ID_BYTES).true_count:
        raise InvalidInputError(f"column {label_column!r} has a value over {MAX_ID_BYTES} bytes")
    has_label = np.asarray(labels.is_valid())
    columns = chunk.columns | {label_column: labels}
    return chunk._replace(
        columns={name: column.filter(has_label) for name, column in columns.items()},
        row_numbers=chunk.row_numbers[has_label],
    )


def _find_class(text: str, classes: Sequence[str], former_names: Mapping[str, str]) -> int:
    names = {**former_names, **{name: name for name in classes}}
    if text in names:
        return classes.index(names[text])
    matches = {names[name] for name in names if normalize_name(name) == normalize_name(text)}
    if not is_number(text) and len(matches) == 1:
        return classes.index(matches.pop())
    # An index is ambiguous if class names are numbers too.
    index_texts = [] if any(map(is_number, names)) else list(map(str, range(len(classes))))
    if text.removesuffix(".0") in index_texts:
        return int(float(text))
    raise InvalidInputError(f"label {text[:60]!r} is not one of {format_names(classes)}")
