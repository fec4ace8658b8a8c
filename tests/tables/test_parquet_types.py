"""What a Parquet file's types, metadata and checksums prove about its values."""

import io
import json
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fedlabel.errors import InvalidInputError
from fedlabel.storage.tables.frames import FrameBatch, read_frame_batches
from fedlabel.storage.tables.labeled import read_labeled_frames

CLASSES = ["normal", "hot_spot", "cold_cell"]


def encode_table(metadata=None, **columns):
    row_count = len(next(iter(columns.values())))
    columns = {"frame_id": range(row_count), "features": [[1.0, 2.0]] * row_count} | columns
    pq.write_table(pa.table(columns, metadata=metadata), output := io.BytesIO())
    return output.getvalue()


def create_hugging_face_metadata(names, column_name="label"):
    features = {
        "features": [{"dtype": "float64", "_type": "Value"}],
        column_name: {"names": names, "_type": "ClassLabel"},
    }
    return {"huggingface": json.dumps({"info": {"features": features}})}


def create_spark_metadata(names):
    field = {"name": "label", "metadata": {"ml_attr": {"type": "nominal", "vals": names}}}
    return {"org.apache.spark.sql.parquet.row.metadata": json.dumps({"fields": [field]})}


@pytest.mark.parametrize(
    ("create_metadata", "dtype"),
    [(create_hugging_face_metadata, int), (create_spark_metadata, float)],
)
def test_label_indices_refer_to_the_class_names_of_the_file(create_metadata, dtype):
    content = encode_table(create_metadata(sorted(CLASSES)), label=np.array([2, -1, 0, 1], dtype))
    batch, labels = read_labeled_frames(content, 2, CLASSES)
    assert [CLASSES[label] for label in labels] == ["normal", "cold_cell", "hot_spot"]
    assert batch.frame_ids.to_pylist() == ["0", "2", "3"]


@pytest.mark.parametrize(
    ("names", "message"),
    [(["bad", "good"], "label 'bad' is not one of"), (["normal"], "has 1 class names")],
)
def test_class_names_that_do_not_fit_refuse_the_file(names, message):
    content = encode_table(create_hugging_face_metadata(names), label=[0, 1])
    with pytest.raises(InvalidInputError, match=message):
        read_labeled_frames(content, 2, CLASSES)


def test_encoded_group_ids_are_their_names():
    metadata = create_hugging_face_metadata(["pack-7", "pack-9"], "group_id")
    [batch] = read_frame_batches(encode_table(metadata, group_id=[1, 0]), 2)
    assert batch.group_ids.to_pylist() == ["pack-9", "pack-7"]


@pytest.mark.parametrize(
    "data_type", [pa.decimal64(18, 1), pa.decimal128(38, 10), pa.decimal256(76, 38)]
)
def test_decimal_id_equals_its_integer(data_type):
    ids = pa.array([Decimal(17), Decimal(0), Decimal(10**16 + 1)], data_type)
    [batch] = read_frame_batches(encode_table(frame_id=ids, group_id=ids), 2)
    expected = ["17", "0", "10000000000000001"]
    assert batch.frame_ids.to_pylist() == batch.group_ids.to_pylist() == expected
    with pytest.raises(InvalidInputError, match="'group_id' must hold strings or integers"):
        list(read_frame_batches(encode_table(group_id=pa.array([Decimal("1.5")], data_type)), 2))


def test_wrong_page_checksum_refuses_the_file():
    features = np.random.default_rng(0).standard_normal((100, 2), np.float32)
    content = bytearray(FrameBatch(pa.array(map(str, range(100))), features).encode_parquet())
    assert len(next(read_frame_batches(bytes(content), 2))) == 100
    content[content.index(features[50].tobytes())] ^= 1
    with pytest.raises(InvalidInputError, match="checksum"):
        list(read_frame_batches(bytes(content), 2))
