"""Files with metadata columns, other column types and compact dates give the intended frames."""

import io
import uuid
from datetime import UTC, datetime

import numpy as np
import pyarrow as pa
import pyarrow.feather
import pyarrow.parquet as pq
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedlabel.errors import InvalidInputError
from fedlabel.storage.tables.frames import read_frame_batches
from fedlabel.storage.tables.labeled import read_labeled_frames
from fedlabel.tools.simulation.from_table import load_labeled_table

VALUES = np.arange(6, dtype=np.float32).reshape(2, 3)
CLASSES = ("normal", "hot_spot")


def write_parquet(columns):
    pq.write_table(pa.table(columns), output := io.BytesIO())
    return output.getvalue()


def write_labeled_parquet(**columns):
    return write_parquet({"frame_id": ["a", "b"], "label": CLASSES} | columns)


def write_labeled_csv(header, *rows):
    return f"frame_id,label,{header}\na,normal,{rows[0]}\nb,hot_spot,{rows[1]}\n".encode()


FILES = {
    "ambient": write_labeled_csv("f0,f1,f2,ambient", "0,1,2,21.5", "3,4,5,"),
    "other_series": write_labeled_csv("t1,t2,pc3,pc1,pc2", "9,9,2,0,1", "9,9,5,3,4"),
    "identifier": write_labeled_csv("camera_id,peak,mean,area", "7,0,1,2", "7,3,4,5"),
    "ambiguous_metadata": write_labeled_csv("f0,f1,f2,mass", '0,1,2,"1,250"', "3,4,5,9"),
    "text_embedding": write_labeled_csv("embedding,score", '"[0, 1, 2]",1', '"[3, 4, 5]",1'),
    "half_embedding": write_labeled_parquet(embedding=list(VALUES.astype(np.float16))),
    "only_list": write_labeled_parquet(dino=list(VALUES), ambient=[1.5, 2.5]),
    "two_lists": write_labeled_parquet(box=[[1, 2, 3]] * 2, embedding=list(VALUES)),
    "tensor": write_labeled_parquet(features=pa.FixedShapeTensorArray.from_numpy_ndarray(VALUES)),
}


@pytest.mark.parametrize("name", FILES)
def test_features_are_found_among_other_columns(name):
    (frame_batch,) = read_frame_batches(FILES[name], 3)
    labeled_batch, _ = read_labeled_frames(FILES[name], 3, CLASSES)
    assert frame_batch.features.tolist() == labeled_batch.features.tolist() == VALUES.tolist()


@pytest.mark.parametrize(
    "data", [b"frame_id,f0,f1,ambient\na,1,2,3\n", b"frame_id,f0,f1,f2,ambient\na,1,2,,3\n"]
)
def test_metadata_does_not_replace_a_missing_feature(data):
    (batch,) = read_frame_batches(data, 3)
    assert (len(batch), batch.rejected_count) == (0, 1)


def test_two_possible_feature_sets_are_refused():
    with pytest.raises(InvalidInputError, match="may be in 'a0', 'a1' or in 'b0', 'b1'"):
        list(read_frame_batches(b"frame_id,a0,a1,b0,b1\nx,1,2,3,4\n", 2))


def test_uuid_ids_equal_their_text_form():
    ids = [uuid.UUID(int=0), uuid.UUID(int=2**127 + 255)]
    column = pa.array([value.bytes for value in ids], pa.uuid())
    data = write_parquet({"frame_id": column, "group_id": column, "features": list(VALUES)})
    (batch,) = read_frame_batches(data, 3)
    assert batch.frame_ids.to_pylist() == batch.group_ids.to_pylist() == list(map(str, ids))


@pytest.mark.parametrize(
    ("write_file", "message"),
    [
        (lambda file: np.save(file, VALUES), "NumPy.*send Parquet or CSV"),
        (lambda file: pyarrow.feather.write_feather(pa.table({"a": [1]}), file), "Feather"),
        (lambda file: file.write(b'{"frame_id": 1, "features": [1]}\n'), "JSON"),
        (lambda file: file.write(b"\x89PNG\r\n\x1a\n"), "--extractor"),
    ],
)
def test_unsupported_format_is_named(write_file, message):
    write_file(output := io.BytesIO())
    with pytest.raises(InvalidInputError, match=message):
        list(read_frame_batches(output.getvalue(), 3))


def read_times(digits):
    """Return the times of a CSV file, and of Parquet files with an integer and a text column."""
    files = [f"frame_id,f0,captured_at\na,1,{digits}\n".encode()] + [
        write_parquet({"frame_id": ["a"], "f0": [1], "captured_at": [value]})
        for value in (int(digits), digits)
    ]
    return [next(read_frame_batches(data, 1)).captured_at.tolist() for data in files]


@settings(derandomize=True, deadline=None, max_examples=60)
@given(
    st.datetimes(datetime(1990, 1, 1), datetime(2099, 12, 31), timezones=st.just(UTC)),
    st.sampled_from([(8, 86_400), (10, 3600), (12, 60), (14, 1), (17, 0.001)]),
)
def test_compact_date_is_that_date_in_every_format(time, precision):
    digit_count, unit_seconds = precision
    expected = time.timestamp() // unit_seconds * unit_seconds
    digits = time.strftime("%Y%m%d%H%M%S%f")[:digit_count]
    assert read_times(digits) == [[pytest.approx(expected, abs=0.01)]] * 3


@pytest.mark.parametrize("digits", ["20270230", "20271301083000", "14032027", "270301083000", "-5"])
def test_number_that_is_no_plausible_time_is_rejected(digits):
    assert read_times(digits) == [[]] * 3


@pytest.mark.parametrize(
    ("labels", "options", "expected_classes", "expected_indices"),
    [
        ("normal normal Normal Hot-Spot hot_spot hot_spot", (), "normal hot_spot", "000111"),
        ("crack normal wear crack", (), "normal crack wear", "1021"),
        ("crack normal wear crack", ("Wear",), "wear crack normal", "1201"),
        ("ok us\u00e9 use\u0301 us\u00e9", (), "ok us\u00e9", "0111"),
        ("1 1.0 -1 1", (), "1 -1", "0010"),
    ],
)
def test_table_classes(tmp_path, labels, options, expected_classes, expected_indices):
    rows = [f"{index},{index},1,0.9,{label}" for index, label in enumerate(labels.split())]
    (tmp_path / "table.csv").write_text("\n".join(["id,f0,f1,confidence,label", *rows]))
    table = load_labeled_table(tmp_path / "table.csv", "label", *options)
    assert table.classes == expected_classes.split()
    assert "".join(map(str, table.labels)) == expected_indices
    assert (table.features.shape[1], table.ignored_columns) == (2, ("id", "confidence"))


def read_time_column(values):
    rows = "".join(f"{index},1,{value}\n" for index, value in enumerate(values))
    return next(read_frame_batches(f"frame_id,f0,captured_at\n{rows}".encode(), 1))


def test_invalid_hour_among_compact_hours_is_rejected():
    batch = read_time_column([2027030108, 2027030109, 2027030125])
    assert batch.captured_at[0] == datetime(2027, 3, 1, 8, tzinfo=UTC).timestamp()
    assert [rejection.row for rejection in batch.rejections] == [4]


@pytest.mark.parametrize("start", [2_027_030_100, 270_300, 1_801_011_200])
def test_seconds_that_partly_resemble_dates_stay_seconds(start):
    seconds = list(range(start, start + 100))
    assert read_time_column(seconds).captured_at.tolist() == seconds


@pytest.mark.parametrize("digits", ["270301", "140327", "2703010830"])
def test_compact_date_with_a_short_year_is_refused(digits):
    with pytest.raises(InvalidInputError, match=f"'{digits}' is ambiguous"):
        read_time_column([digits])


def test_nul_padding_does_not_split_a_group():
    (batch,) = read_frame_batches(b"frame_id,group_id,f0\na,pack,1\nb,pack\0\0,2\n", 1)
    assert batch.group_ids.to_pylist() == ["pack", "pack"]
