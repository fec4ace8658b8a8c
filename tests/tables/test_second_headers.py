"""Concatenated CSV files are read as one table, or refused before any shifted row."""

import pytest

from fedlabel.errors import InvalidInputError
from fedlabel.storage.tables.frames import concatenate_batches, read_frame_batches
from fedlabel.storage.tables.labeled import read_table


def read_frames(text):
    return concatenate_batches(list(read_frame_batches(text.encode(), 2)))


@pytest.mark.parametrize(
    ("first_header", "second_header"),
    [
        ("frame_id,f0,f1,camera", "frame_id,line,f0,f1"),
        ("frame_id,f0,f1,camera", "Frame ID,F1,F0,camera"),
        ("frame_id,f0,f1,camera", "id,width,height,camera"),
        ("frame_id,0,1,camera", "frame_id,camera,0,1"),
        ("frame_id,0,1,camera", "frame_id,1,0,camera"),
        ("frame_id,0,1,camera", "line,0,1,frame_id"),
        ("frame_id,0,1,camera", "ID,camera,0,1"),
        ("frame_id,0,1,camera", "key,1,0,camera"),
        ("frame_id,0,1,camera", "image_id,line,1,0"),
        ("frame_id,0,1,Prüf (a) #1", "key,1,0,Prüf (a) #1"),
    ],
)
@pytest.mark.parametrize("row_end", ["\n", ",\n"])
def test_second_header_with_other_names_is_refused(first_header, second_header, row_end):
    rows = "".join(f"a{index},1,2,north{row_end}" for index in range(60))
    header_end = row_end if second_header.startswith("id") else "\n"
    with pytest.raises(InvalidInputError, match="line 62 is a second header"):
        read_frames(f"{first_header}\n{rows}{second_header}{header_end}b,4,5,south{row_end}")


@pytest.mark.parametrize("header", ["frame_id,f0,f1", "frame_id,0,1"])
@pytest.mark.parametrize("row_end", ["\n", ",\n"])
def test_repeated_header_is_no_row(header, row_end):
    batch = read_frames(f"{header}\na,1,2{row_end}\ufeff{header}\nb,3,4{row_end}")
    assert (batch.frame_ids.to_pylist(), batch.rejected_count) == (["a", "b"], 0)
    assert batch.row_numbers.tolist() == [2, 4]


def test_rows_whose_values_equal_the_numbered_columns_are_no_header():
    batch = read_frames(
        "frame_id,0,1,camera\na,0,1,north\nb,1,0,south\nc,2,1,camera\nd,error,0,1\n"
    )
    assert (batch.frame_ids.to_pylist(), batch.rejected_count) == (["a", "b", "c"], 1)


def test_label_files_without_frame_ids_are_checked_too():
    assert read_table(b"0,1,label\n1,2,hot\n0,1,label\n3,4,cold\n")[1].to_pylist() == [
        "hot",
        "cold",
    ]
    with pytest.raises(InvalidInputError, match="line 3 is a second header"):
        read_table(b"0,1,label\n1,2,hot\nlabel,0,1\n1,4,0\n")


def test_units_and_error_texts_are_only_rejected_rows():
    rows = ["id,celsius,mm", "a,1,2", "b,error,error", "c,NA,null", "d,error,3", "e,3,4", "f,5,6"]
    batch = read_frames("\n".join(["frame_id,f0,f1", *rows]))
    assert [rejection.row for rejection in batch.rejections] == [2, 4, 5, 6]
