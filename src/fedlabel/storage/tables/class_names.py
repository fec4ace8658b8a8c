"""Class names that a Parquet writer keeps in the file's metadata, beside a column of indices."""

from collections.abc import Mapping
from typing import Any

import msgspec
import pyarrow as pa
import pyarrow.compute as pc

from fedlabel.errors import InvalidInputError

_UNLABELED_INDEX = -1


def _decode_document(metadata: Mapping[bytes, bytes], key: bytes) -> Any:
    return msgspec.json.decode(metadata.get(key, b"null"))


def read_class_names(schema: pa.Schema) -> dict[str, list[object]]:
    """Return the names of each `ClassLabel` of Hugging Face and nominal attribute of Spark ML."""
    metadata, class_names = schema.metadata or {}, {}
    match _decode_document(metadata, b"huggingface"):
        case {"info": {"features": dict(features)}}:
            for column_name, feature in features.items():
                match feature:
                    case {"_type": "ClassLabel", "names": list(names)}:
                        class_names[column_name] = names
    match _decode_document(metadata, b"org.apache.spark.sql.parquet.row.metadata"):
        case {"fields": list(fields)}:
            for field in fields:
                match field:
                    case {"name": str(column_name), "metadata": {"ml_attr": {"vals": list(names)}}}:
                        class_names[column_name] = names
    return class_names


def decode_class_indices(column: pa.Array, column_name: str, names: list[object]) -> pa.Array:
    """Return the name of each index in `column`, or null for an unlabeled row."""
    indices = column.cast(pa.int64())
    indices = pc.if_else(pc.equal(indices, _UNLABELED_INDEX), None, indices)
    try:
        return pa.array(map(str, names), pa.string()).take(indices)
    except pa.ArrowIndexError as error:
        raise InvalidInputError(
            f"the file's metadata has {len(names)} class names for column {column_name!r}, which "
            f"do not match its values ({error}); write the names into the column"
        ) from error
