"""A `captured_at` text has one reading, or its row is rejected."""

from datetime import datetime

import pytest

from fedlabel.storage.tables.frames import read_frame_batches


def read_time(text):
    [batch] = read_frame_batches(f'frame_id,f0,f1,captured_at\na,1,2,"{text}"\n'.encode(), 2)
    return batch


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("2026-12-14 18-17-05", "18:17:05"),
        ("2026-12-14_18-17-05", "18:17:05"),
        ("2026-12-14T18-17-05Z", "18:17:05"),
        ("14.12.2026 18.17.05", "18:17:05"),
        ("2026:12:14 18:17:05", "18:17:05"),
        ("2026-12-14-18:17:05", "18:17:05"),
        ("2026. 12. 14. 18:17:05", "18:17:05"),
        ("14/12/2026 18h17", "18:17"),
        ("20261214T181705Z", "18:17:05"),
        ("2026/12/14 18:17:05.25", "18:17:05.25"),
        ("2026-12-14 18:17-05", "23:17"),
        ("2026-12-14 18:17:05 +0100 CET", "17:17:05"),
        ("2026-12-14T18", "18:00"),
        ("14-Dec-26 6:17 pm", "18:17"),
        ("December 14, 2026 at 6:17\u202fPM", "18:17"),
        ("Mon, 14 Dec 2026 18:17:05 GMT", "18:17:05"),
        ("Mon Dec 14 18:17:05 UTC 2026", "18:17:05"),
        ("Mon Dec 14 2026 18:17:05 GMT+0100 (Central European Standard Time)", "17:17:05"),
    ],
)
def test_unambiguous_notation_is_read(text, expected):
    time = datetime.fromisoformat(f"2026-12-14T{expected}Z")
    assert read_time(text).captured_at.tolist() == [time.timestamp()]


@pytest.mark.parametrize(
    "text",
    [
        "2026-12-14 18-17",
        "2026-12-14 18-05",
        "14.12.2026 18-05",
        "2026-12-14 18.30",
        "2026-12-14 18:00-19:00",
        "2026-12-14 18:17:05-123",
        "2026-12-14 18-17-05-12",
        "2026-12-14-05:00",
        "December 2026",
        "2026-14-12 18:17",
    ],
)
def test_other_notation_rejects_its_row(text):
    [rejection] = read_time(text).rejections
    assert f"{text!r} is not a time" in rejection.reason
