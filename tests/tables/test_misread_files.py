"""A file is read as its writer meant it, or refused with the cause. No row vanishes."""

import csv
import io
from datetime import UTC, datetime
from unittest import mock

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import tifffile

from fedlabel.cli.rows import write_rows
from fedlabel.errors import InvalidInputError
from fedlabel.storage.images.decoding import read_pixels
from fedlabel.storage.tables import csv_reader
from fedlabel.storage.tables.frames import concatenate_batches, read_frame_batches
from fedlabel.storage.tables.labeled import read_labeled_frames, read_table
from fedlabel.storage.tables.texts import ID_COLUMNS


def read_frames(source):
    return concatenate_batches(list(read_frame_batches(source, 2)))


def format_csv(rows, delimiter=",", extra_column="note"):
    rows = [["frame_id", "f0", "f1", extra_column], *rows]
    return "".join(delimiter.join(map(str, row)) + "\n" for row in rows).encode()


def encode_parquet(table):
    pq.write_table(table, output := io.BytesIO())
    return output.getvalue()


def read_groups(cells):
    rows = [[index, 1, 2, cell] for index, cell in enumerate(cells)]
    return read_frames(format_csv(rows, extra_column="group_id")).group_ids.to_pylist()


@pytest.mark.parametrize("note", ["10.0.0.5", "14.03.2027", "192.168.100.200", "1,5"])
def test_ignored_column_does_not_decide_the_decimal_mark(note):
    rows = [[index, "35.198", "23.456", note] for index in range(100)]
    with pytest.raises(InvalidInputError, match=r"'35\.198' is ambiguous"):
        read_frames(format_csv(rows, ";"))


@pytest.mark.parametrize("cell", ["23.45623.457", "1.234.567", '"1,5"'])
def test_corrupt_cell_does_not_decide_the_decimal_mark(cell):
    rows = [[index, "35.198", cell if index == 5 else "23.456", ""] for index in range(10)]
    batch = read_frames(format_csv(rows))
    assert [rejection.row for rejection in batch.rejections] == [7]
    np.testing.assert_array_equal(batch.features, np.float32([[35.198, 23.456]] * 9))
    with pytest.raises(InvalidInputError, match="is ambiguous"):
        read_frames(format_csv(rows, ";"))


@pytest.mark.parametrize("block_bytes", [1024, 4 << 20])
@pytest.mark.parametrize(
    "notes",
    [{9: '"dent'}, {290: '"dent'}, {9: '"dent', 20: '"crack'}, {250: '"dent', 251: 'width 5"'}],
)
def test_stray_quote_refuses_the_file(monkeypatch, block_bytes, notes):
    monkeypatch.setattr(csv_reader, "_BLOCK_BYTES", block_bytes)
    data = format_csv([[index, 1, 2, notes.get(index, "ok")] for index in range(300)], "\t")
    with pytest.raises(InvalidInputError, match=f"line {min(notes) + 2}: .* quote"):
        read_frames(data)


@pytest.mark.parametrize("block_bytes", range(200, 216))
def test_quoted_line_endings_are_read_across_blocks(monkeypatch, block_bytes):
    monkeypatch.setattr(csv_reader, "_BLOCK_BYTES", block_bytes)
    notes = ["a\nb", '5" wide,\r\n"deep"', "", '"', "\n"]
    writer = csv.writer(output := io.StringIO())
    writer.writerow(["frame_id", "note", "remark", "f0", "f1"])
    writer.writerows([index, notes[index % 5], notes[index % 3], 1, 2] for index in range(100))
    batch = read_frames(output.getvalue().encode())
    assert (len(batch), batch.rejected_count) == (100, 0)


def test_first_row_may_start_with_a_multiline_cell_that_exceeds_the_sample():
    def encode_file(line_count):
        return b'note,frame_id,f0,f1\n"' + b"some text\n" * line_count + b'",a,1.5,2\nok,b,3,4\n'

    assert read_frames(encode_file(150_000)).features.tolist() == [[1.5, 2], [3, 4]]
    with pytest.raises(InvalidInputError, match="line 2: field larger than field limit"):
        read_frames(encode_file(600_000))


def test_stray_quote_before_a_delimiter_refuses_the_file():
    notes = {9: '"loose, see photo', 90: 'crack 3"'}
    with pytest.raises(InvalidInputError, match=r"line 11: .* quote"):
        read_frames(format_csv([[index, 1, 2, notes.get(index, "ok")] for index in range(100)]))


def test_column_with_another_decimal_mark_refuses_the_file():
    rows = [[index, "0,25", "35.198" if index % 8 else "35.19", ""] for index in range(100)]
    with pytest.raises(InvalidInputError, match="column 'f1' has the decimal mark"):
        read_frames(format_csv(rows, ";"))


def read_frame_ids(cells):
    return read_frames(format_csv([[cell, 1, 2, ""] for cell in cells])).frame_ids.to_pylist()


def test_rare_revisions_keep_the_text_of_other_ids():
    cells = [f"{index}.0" for index in range(100)] + ["3.1", "4.1"]
    assert read_frame_ids(cells) == cells


@pytest.mark.parametrize("block_bytes", [300, 1 << 20])
def test_group_id_that_another_file_would_read_as_an_integer_is_refused(monkeypatch, block_bytes):
    monkeypatch.setattr(csv_reader, "_BLOCK_BYTES", block_bytes)
    cells = [f"{index}.1" for index in range(100)]
    with pytest.raises(InvalidInputError, match=r"group_id '0\.1' makes .* ambiguous"):
        read_groups([*cells, "17.0"])
    assert read_groups([*cells, "'17.0'", "17.10"]) == [*cells, "17.0", "17.10"]
    assert read_groups(["'17.0'"]) == ["17.0"]


@pytest.mark.parametrize("block_bytes", [300, 1 << 20])
def test_single_fraction_among_float_ids_refuses_the_file(monkeypatch, block_bytes):
    monkeypatch.setattr(csv_reader, "_BLOCK_BYTES", block_bytes)
    with pytest.raises(InvalidInputError, match=r"group_id '3\.1' makes .* ambiguous"):
        read_groups([f"{index}.0" for index in range(100)] + ["3.1"])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="WRONG-37: 17.0 depends on its file")
def test_id_is_the_same_in_files_with_and_without_revisions():
    assert read_frame_ids(["17.0", "18.0"])[0] == read_frame_ids(["17.0", "17.1", "17.2"])[0]


def test_quotes_after_a_space_are_removed():
    rows = [['"a"', '"0.5"', 2, '"pack ""17"""'], ['"b"', 1, 2, '""']]
    batch = read_frames(format_csv(rows, ", ", "group_id"))
    assert batch.group_ids.to_pylist() == ['pack "17"', None]
    assert batch.features.tolist() == [[0.5, 2], [1, 2]]


@pytest.mark.parametrize("marker", ["NA", "nan", "None", "<NA>", "NULL", "#N/A"])
def test_missing_value_marker_is_no_group(marker):
    assert read_groups(["NA-1", marker, marker]) == ["NA-1", None, None]
    table = pa.table({"frame_id": [1], "f0": [1], "f1": [2], "group_id": [marker]})
    assert read_frames(encode_parquet(table)).group_ids.to_pylist() == [None]


@pytest.mark.parametrize("earlier_cell", ["", "17", "NA", "pack-3"])
def test_float_id_is_an_integer_after_any_rows(earlier_cell):
    assert read_groups([earlier_cell] * 250 + ["17.0"])[-1] == "17"
    assert read_frame_ids([earlier_cell, "17.0", "17.1", "17.10"])[-3:] == ["17.0", "17.1", "17.10"]


@pytest.mark.parametrize(("data_type", "limit"), [(np.float32, 2**24), (np.float64, 2**53)])
def test_rounded_float_id_is_rejected(data_type, limit):
    groups = np.array([limit - 1, limit + 1, np.nan], data_type)
    table = pa.table({"frame_id": range(3), "f0": range(3), "f1": range(3), "group_id": groups})
    batch = read_frames(encode_parquet(table))
    assert batch.group_ids.to_pylist() == [str(limit - 1), None]
    assert "may be rounded" in batch.rejections[0].reason


def test_exported_ids_are_read_back_exactly(tmp_path):
    ids = ["-dHi6", "=1+2", "@a", "+b", "-12", "'-12", "'=x", "''@y", "'plain"]
    ids += [
        "a ",
        " a",
        "'a '",
        "'a'",
        "'a ",
        "=a ",
        "\t=a",
        "a\0",
        "7.0",
        "-7.0",
        "'7.0'",
        "'",
        "''",
    ]
    table = pa.table({"frame_id": ids, "group_id": ids, "label": ["normal"] * len(ids)})
    write_rows(path := tmp_path / "labels.csv", table.schema, [table], ID_COLUMNS)
    batch, _ = read_table(path, require_ids=True, require_features=False)
    assert batch.frame_ids.to_pylist() == batch.group_ids.to_pylist() == ids


def create_indexed_labels():
    index = pd.RangeIndex(4, name="frame_id")
    return pa.Table.from_pandas(pd.DataFrame({"label": list("dcba")}, index))


def test_part_of_a_file_with_a_range_index_is_refused():
    data = encode_parquet(create_indexed_labels().slice(2))
    with pytest.raises(InvalidInputError, match="does not match the file's 2 rows"):
        read_table(data, require_ids=True, require_features=False)


def test_partition_without_its_group_column_is_refused(tmp_path):
    table = pa.table({"frame_id": [1], "f0": [1], "f1": [2], "group_id": ["pack-3"]})
    pq.write_to_dataset(table, tmp_path, partition_cols=["group_id"])
    (path,) = tmp_path.rglob("*.parquet")
    with pytest.raises(InvalidInputError, match="directory name 'group_id=pack-3'"):
        read_frames(path)
    pq.write_table(table, path)
    assert read_frames(path).group_ids.to_pylist() == ["pack-3"]


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("2027-03-14 18:30:00 UTC+01:00", "2027-03-14T17:30Z"),
        ("Sun Mar 14 2027 18:30:00 GMT+0900", "2027-03-14T09:30Z"),
        ("3/14/2027 6:30 PM GMT-5", "2027-03-14T23:30Z"),
        ("18:30 01.02.2027", "2027-02-01T18:30Z"),
        ("1. 2. 2027 18:30", "2027-02-01T18:30Z"),
    ],
)
def test_time_keeps_its_offset_and_day(text, expected):
    batch = read_frames(format_csv([[1, 1, 2, text]], extra_column="captured_at"))
    assert batch.captured_at.tolist() == [datetime.fromisoformat(expected).timestamp()]


def test_ambiguous_date_after_a_weekday_is_refused():
    with pytest.raises(InvalidInputError, match="is ambiguous"):
        read_frames(format_csv([[1, 1, 2, "Mon 01/02/2027 18:30"]], extra_column="captured_at"))


@pytest.mark.parametrize("data_type", [np.uint8, np.float32])
def test_stack_in_one_tiff_directory_is_refused(tmp_path, data_type):
    frames, path = np.zeros((12, 48, 64), data_type), tmp_path / "clip.tif"
    tifffile.imwrite(path, frames, imagej=True, truncate=True, metadata={"axes": "TYX"})
    with pytest.raises(InvalidInputError, match="sequence of 12 frames"):
        read_pixels(path)


def read_capture_dates(cells):
    rows = [[index, 1, 2, cell] for index, cell in enumerate(cells)]
    with mock.patch("fedlabel.storage.tables.times.datetime") as clock:
        clock.now.return_value = datetime(2027, 3, 29, tzinfo=UTC)
        seconds = read_frames(format_csv(rows, extra_column="captured_at")).captured_at
    return np.datetime_as_string(seconds.astype("datetime64[s]"), "D").tolist()


@pytest.mark.parametrize("cell", ["27-03-14", "27-03-25 18:30", "14-03-27", "27/03/14 18:30:00"])
def test_date_that_may_start_with_a_two_digit_year_is_refused(cell):
    with pytest.raises(InvalidInputError, match=r"row 3: .* the day or the year may come first"):
        read_capture_dates(["2027-03-14", cell])


@pytest.mark.parametrize(
    "cell", ["28.03.27", "28/03/27 18:30", "3/28/27", "03-28-27", "28-03-2027"]
)
def test_conventional_date_ends_with_its_year(cell):
    assert read_capture_dates([cell]) == ["2027-03-28"]


def test_dates_of_the_current_year_end_with_it():
    days = np.arange("2027-01-01", "2027-03-30", dtype="datetime64[D]").tolist()
    assert read_capture_dates([f"{day:%d.%m.%y}" for day in days]) == list(map(str, days))


@pytest.mark.parametrize(
    "cell",
    [
        "27/03/25",
        "27.03.28 18:30",
        "26/12/31",
        pytest.param(
            "25/03/26",
            marks=pytest.mark.xfail(
                strict=True,
                raises=pytest.fail.Exception,
                reason="WRONG-53: 2026 is the more recent year",
            ),
        ),
    ],
)
def test_date_that_starts_with_a_recent_year_is_refused(cell):
    with pytest.raises(InvalidInputError, match="the day or the year may come first"):
        read_capture_dates([cell])


@pytest.mark.parametrize(
    ("header_end", "row_end"), [("", ","), ("", ", ,"), (",", ""), (",,", ",")]
)
def test_trailing_delimiters_may_differ_between_header_and_rows(header_end, row_end):
    text = f"Title\nframe_id,f0,f1,group_id{header_end}\na,1,2,g{row_end}\n\nb,3,4,{row_end}\n"
    batch = read_frames(text.encode())
    assert batch.features.tolist() == [[1, 2], [3, 4]]
    assert batch.group_ids.to_pylist() == ["g", None]
    assert not batch.rejections


def test_shifted_row_among_trailing_delimiters_is_rejected():
    batch = read_frames(b"frame_id,f0,f1\na,1,2,\nb,1,5,2\nc,1,\nd,3,4,\n,,,\ne,x,6,\nf,7,8,\n")
    assert batch.frame_ids.to_pylist() == ["a", "d", "f"]
    assert [rejection.row for rejection in batch.rejections] == [3, 4, 7]
    assert batch.rejections[0].reason == "has 4 fields, but the header has 3"
    assert batch.rejections[1].reason == "has 3 fields, but most rows have 4"


def test_unnamed_first_column_is_not_read_as_a_trailing_delimiter():
    rows = [[index, 100 + index, 1, 2, "hot" if index < 2 else ""] for index in range(50)]
    assert read_frames(format_csv(rows)).rejected_count == 50


@pytest.mark.parametrize(
    "url",
    [
        "/data/local-files/?d=pack%201%5C1.tif",
        "https://studio.example:8080/data/local-files/?d=pack%201/1.tif",
    ],
)
def test_label_studio_url_may_have_a_host_or_a_windows_path(url):
    text = f"annotation_id,choice,image\n1,normal,{url}\n"
    batch, _ = read_table(text.encode(), require_ids=True, require_features=False)
    assert batch.frame_ids.to_pylist() == ["pack 1/1.tif"]


@pytest.mark.parametrize(
    ("header", "row"),
    [
        ("frame_id,f0,f1,label", "1,9001,0.5,0.25,"),
        ("frame_id,f0,f1,group_id,note", "1,9001,0.5,0.25,,"),
        ("frame_id,f0,f1,", "1,9001,0.5,0.25,"),
        ("f0,f1,frame_id,note", "1,0.5,0.25,a,"),
        ("frame_id,f0,f1,captured_at,group_id", "a,1,2,2027-03-14 08:30:00,123,"),
    ],
)
def test_extra_field_before_an_empty_last_column_is_refused(header, row):
    with pytest.raises(InvalidInputError, match=r"line 2 has .* a column may have no name"):
        read_frames(f"{header}\n{row}\n".encode())


def test_label_column_may_precede_a_trailing_delimiter():
    _, labels = read_table(b"frame_id,label\n7,1,\n", require_ids=True, require_features=False)
    assert labels.to_pylist() == ["1"]


@pytest.mark.parametrize(
    "first_file",
    ["frame_id,f0,f1\na,1,2\n", "frame_id;f0;f1\n\na;1;2;\n", "frame_id,x,y\na,1,2\n"],
)
def test_rows_above_a_second_header_refuse_the_file(first_file):
    with pytest.raises(InvalidInputError, match=r"lines 2 and \d are both headers"):
        read_frames(f"Title\n{first_file}".encode() + format_csv([["b", 3, 4, "x"]]))


def test_title_lines_may_contain_column_names():
    titles = b"group_id,pack-7,,\nnote,night shift,,\n,features,,label\n,,,\n"
    assert len(read_frames(titles + b"frame_id,f0,f1,label\na,1,2,normal\n")) == 1


@pytest.mark.parametrize("row_count", [120, 300])
@pytest.mark.parametrize(("cell", "appended_cell"), [("35,19", "42.503"), ("35.19", "42,503")])
def test_rows_with_another_decimal_mark_refuse_the_file(row_count, cell, appended_cell):
    cells = [cell] * row_count + [appended_cell] * 40
    data = format_csv([[index, 1, text, ""] for index, text in enumerate(cells)], ";")
    with pytest.raises(InvalidInputError, match=f"'{appended_cell}' is ambiguous.* column 'f1'"):
        read_frames(data)


@pytest.mark.parametrize(
    ("cell", "last_cell"), [("950", "1.234"), ("1.000,5", "1.234"), ("950,5", "1.234,0")]
)
def test_thousands_separator_is_read_after_the_sample(cell, last_cell):
    rows = [[index, "0,5", text, ""] for index, text in enumerate([cell] * 300 + [last_cell])]
    assert read_frames(format_csv(rows, ";")).features[300].tolist() == [0.5, 1234]


def test_group_id_is_read_from_a_range_index():
    columns = {"frame_id": list("abc"), "f0": range(3), "f1": range(3)}
    table = pa.Table.from_pandas(pd.DataFrame(columns, pd.RangeIndex(10, 16, 2, name="Group ID")))
    assert read_frames(encode_parquet(table)).group_ids.to_pylist() == ["10", "12", "14"]
    with pytest.raises(InvalidInputError, match="group_id is stored only as a pandas index"):
        read_frames(encode_parquet(table.slice(1)))


def test_blank_group_id_in_parquet_is_no_group():
    table = pa.table({"frame_id": [1, 2], "f0": [1, 2], "f1": [1, 2], "group_id": ["  ", "a "]})
    assert read_frames(encode_parquet(table)).group_ids.to_pylist() == [None, "a "]


@pytest.mark.parametrize("header", ["frame_id,f1,f0", "f0,f1,frame_id", "\ufeffframe_id,f1,f0"])
def test_second_header_with_another_order_refuses_the_file(header):
    with pytest.raises(InvalidInputError, match="second header"):
        read_frames(f"frame_id,f0,f1\n7,1,2\n{header}\n8,4,3\n".encode())


@pytest.mark.parametrize("cell", ["1", "2.048", "7.412,5"])
def test_appended_decimal_points_below_grouped_numbers_refuse_the_file(cell):
    rows = [[index, cell, "1.035,19", ""] for index in range(300)]
    grouped_rows = [["a", "0,5", "42.503", ""], ["b", "2.048", "0,5", ""]]
    batch = read_frames(format_csv(rows + grouped_rows, ";"))
    assert batch.features[-2:].tolist() == [[0.5, 42503], [2048, 0.5]]
    with pytest.raises(InvalidInputError, match=r"'42\.503' is ambiguous"):
        read_frames(format_csv([*rows, ["a", "42.503", "42.503", ""]], ";"))


def test_grouped_integers_need_no_decimal_mark_in_their_row():
    rows = [[index, "2.048", "0,5" if index % 2 else 1, ""] for index in range(20)]
    assert read_frames(format_csv(rows, ";")).features[:2].tolist() == [[2048, 1], [2048, 0.5]]


@pytest.mark.parametrize("convert_case", [str.lower, str.upper])
def test_reserved_names_need_no_separator(convert_case):
    header = convert_case("frameId,groupId,capturedAt,imageUri,f0,f1")
    batch = read_frames(f"{header}\na,pack,1805049000,a.png,1,2\n".encode())
    assert (batch.group_ids.to_pylist(), batch.image_uris.to_pylist()) == (["pack"], ["a.png"])
    assert batch.captured_at.tolist() == [1805049000]


@pytest.mark.parametrize("marker", ["NA", "<NA>", "#N/A", "nan", "NULL", r"\N"])
def test_missing_value_marker_is_no_label_unless_it_names_a_class(marker):
    content = format_csv([["a", 1, 2, "hot"], ["b", 3, 4, marker]], extra_column="label")
    batch, labels = read_labeled_frames(content, 2, ["normal", "hot"])
    assert (batch.frame_ids.to_pylist(), labels.tolist()) == (["a"], [1])
    assert read_labeled_frames(content, 2, [marker.lower(), "hot"])[1].tolist() == [1, 0]


@pytest.mark.parametrize("text", ["None", "N/A"])
def test_label_that_may_mean_no_defect_is_not_skipped(text):
    content = format_csv([["a", 1, 2, "hot"], ["b", 3, 4, text]], extra_column="label")
    with pytest.raises(InvalidInputError, match=f"label '{text}' is not one of"):
        read_labeled_frames(content, 2, ["normal", "hot"])


def test_ignored_cell_may_be_as_long_as_a_row():
    rows = [[index, 1, 2, "x" * 300_000] for index in range(5)]
    assert read_frames(format_csv(rows)).features.tolist() == [[1, 2]] * 5
    content = f"frame_id,thumbnail,f0,f1\na,{'x' * 3_000_000},1,2\n".encode()
    assert read_frames(content).features.tolist() == [[1, 2]]


def test_numbers_in_a_title_are_not_the_names_of_numbered_columns():
    assert len(read_frames(b"Camera,0,Line,1\nDate,today\nframe_id,0,1\na,1.5,2.5\n")) == 1


def test_rows_above_a_second_header_with_numbered_columns_refuse_the_file():
    with pytest.raises(InvalidInputError, match="lines 1 and 3 are both headers"):
        read_table(b"0,1,label\n1.5,2.5,hot\n0,1,label,comment\n3.5,4.5,hot,a\n")
