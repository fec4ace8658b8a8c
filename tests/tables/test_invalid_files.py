"""Bad rows are rejected with a reason, and ambiguous files are refused with the fix."""

import contextlib
import io

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedlabel.errors import InvalidInputError
from fedlabel.storage.tables import csv_reader, labeled
from fedlabel.storage.tables.frames import MAX_REPORTED_REJECTIONS, IngestResult, read_frame_batches
from fedlabel.storage.tables.labeled import read_labeled_frames
from fedlabel.storage.tables.source import read_chunks


def read_result(data):
    batches = read_frame_batches(data, 2)
    return sum((batch.create_result(len(batch)) for batch in batches), IngestResult())


def write_parquet(**columns):
    output = io.BytesIO()
    pq.write_table(pa.table(columns), output)
    return output.getvalue()


@pytest.mark.parametrize(
    ("line", "reason"),
    [
        (b"x,nan,1,", "a is missing or not a finite float32"),
        (b"x,1,1e39,", "b is missing or not a finite float32"),
        (b"x,1,#DIV/0!,", "b is missing"),
        (b'x,1,"1,5",', "b is missing"),
        (b"x,1", "has 2 fields, but the header has 4"),
        (b",1,2,", "frame_id is empty"),
        (b"x" * 300 + b",1,2,", "longer than 256 bytes"),
        (b"1.23E+15,1,2,", "format the column as text"),
        (b"Total,1,2,", "summary row"),
        (b"x,1,2,soon", "'soon' is not a time"),
        (b"x,1,2,03/25/2027", "'03/25/2027' is not a time"),
        (b"x,1,2,1 March 2027 10:00 IST", "is not a time"),
    ],
)
def test_bad_csv_row_is_rejected_alone(line, reason):
    result = read_result(b"frame_id,a,b,captured_at\nv,0.5,0.5,25/03/2027\n\n%s\nw,3,4,\n" % line)
    assert (result.accepted_count, result.rejected_count) == (2, 1)
    assert result.rejections[0].row == 4
    assert reason in result.rejections[0].reason


def test_bad_feature_lists_are_rejected_by_row():
    features = [[1.0, 2.0], [1.0], None, [None, 1.0], [3.0, np.inf], [5.0, 6.0]]
    (batch,) = read_frame_batches(write_parquet(frame_id=range(6), features=features), 2)
    assert batch.frame_ids.to_pylist() == ["0", "5"]
    assert batch.features.tolist() == [[1, 2], [5, 6]]
    assert [rejection.row for rejection in batch.rejections] == [2, 3, 4, 5]
    assert batch.rejections[0].reason == "has 1 features; expected 2"


def test_line_numbers_and_counts_hold_across_blocks(monkeypatch):
    monkeypatch.setattr(csv_reader, "_BLOCK_BYTES", 256)
    endings = [",1", ",1,2", ",1,nan", ",1,2", ",1,2"]
    lines = [f"{line}{endings[line % 5]}\n" for line in range(2, 502)]
    result = read_result("".join(["frame_id,a,b\n", *lines]).encode())
    assert (result.accepted_count, result.rejected_count) == (300, 200)
    assert len(result.rejections) == MAX_REPORTED_REJECTIONS
    for rejection in result.rejections:
        assert rejection.frame_id == {0: None, 2: str(rejection.row)}[rejection.row % 5]


@pytest.mark.parametrize(
    ("data", "message"),
    [
        (b"", "the file is empty"),
        (b"id,a,b\n1,2,3\n", "no column 'frame_id'"),
        (b"frame_id,a,A\n1,2,3\n", "2 columns are named 'a'"),
        (b"frame_id;a;b\n1;1.234;3\n", "line 2: '1.234' is ambiguous"),
        (b"frame_id,a,b,captured_at\n1,2,3,01/02/2027\n", "'01/02/2027' is ambiguous"),
        ("frame_id,a,b\nZürich,1,2\n".encode("cp1252"), "line 2 is not UTF-8"),
        (b"PK\x03\x04", "save it as CSV"),
        (write_parquet(frame_id=[1], a=[1], b=[2])[:-9], "cannot read the file"),
        (write_parquet(frame_id=[1.5], a=[1], b=[2]), "must hold strings or integers"),
        (write_parquet(frame_id=[1], features=[1.0]), "must hold lists of numbers"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_bad_file_is_refused_with_its_cause(data, message):
    with pytest.raises(InvalidInputError, match=message):
        read_result(data)


@pytest.mark.parametrize(("label", "classes"), [("hot", ["normal", "hot_spot"]), ("0", ["1", "2"])])
def test_unknown_label_is_refused(label, classes):
    with pytest.raises(InvalidInputError, match=f"label '{label}' is not one of"):
        read_labeled_frames(f"frame_id,a,label\nx,1,{label}\n".encode(), 1, classes)


def test_a_labeled_file_of_short_numbers_may_reach_the_byte_limit():
    content = b"a,b,c,label\n" + b"1,2,3,normal\n" * 200
    _, labels = labeled.read_table(content, limits=labeled.TableLimits(byte_count=len(content)))
    assert len(labels) == 200


def test_oversized_labeled_file_is_refused():
    with pytest.raises(InvalidInputError, match="and 1,000 bytes"):
        labeled.read_table(
            b"a,label\n" + b"1,normal\n" * 200, limits=labeled.TableLimits(byte_count=1000)
        )


@settings(derandomize=True, deadline=None, max_examples=200)
@given(
    st.sampled_from(["frame_id,a,b\n", "frame_id,features,captured_at\n", "a,b,frame_id\n", ""]),
    st.lists(st.lists(st.text('0139,;.-+/: eT"[]\r\n\0٣', max_size=9), min_size=3, max_size=3)),
)
def test_arbitrary_text_gives_valid_frames_or_an_input_error(header, rows):
    data = (header + "\n".join(map(",".join, rows))).encode()
    with contextlib.suppress(InvalidInputError):
        for batch in read_frame_batches(data, 2):
            assert batch.features.shape == (len(batch.frame_ids), 2)
            assert np.isfinite(batch.features).all()
            assert all(batch.frame_ids.to_pylist())


@pytest.mark.parametrize("row_count", [0, 2])
def test_features_column_of_null_type_is_rejected_by_row(row_count):
    result = read_result(write_parquet(frame_id=np.arange(row_count), features=pa.nulls(row_count)))
    assert (result.accepted_count, result.rejected_count) == (0, row_count)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="STALL-17: one huge Parquet list is decoded whole"
)
def test_huge_list_among_short_ones_is_not_decoded(monkeypatch):
    max_chunk_bytes = 1 << 20
    monkeypatch.setattr("fedlabel.storage.tables.parquet_reader._MAX_CHUNK_BYTES", max_chunk_bytes)
    offsets = np.append(np.arange(0, 2000, 2), 2 * max_chunk_bytes).astype(np.int32)
    lists, file = pa.ListArray.from_arrays(offsets, np.zeros(offsets[-1], np.float32)), io.BytesIO()
    pq.write_table(pa.table({"frame_id": range(len(lists)), "features": lists}), file)
    with contextlib.suppress(InvalidInputError):
        for chunk in read_chunks(file.getvalue(), ["features"]):
            assert chunk.columns["features"].nbytes <= 2 * max_chunk_bytes


def test_huge_feature_list_refuses_the_file_before_it_is_decoded(monkeypatch):
    offsets = np.append(np.arange(0, 2000, 2), 20_000_000).astype(np.int32)
    lists = pa.ListArray.from_arrays(offsets, np.zeros(offsets[-1], np.int8))
    content = write_parquet(frame_id=range(len(lists)), features=lists)
    monkeypatch.setattr(pq.ParquetFile, "iter_batches", lambda *_: pytest.fail("rows were decoded"))
    with pytest.raises(InvalidInputError, match=r"rows 1 to 1000 have 20,000\.0 values .* most 2 "):
        read_result(content)
