"""The state file of `ingest --watch`."""

import os
from types import SimpleNamespace

import pytest

from fedlabel.cli import ingest
from fedlabel.cli.uploaders import TableUploader


def test_file_name_that_is_not_utf_8_is_uploaded_once_across_restarts(tmp_path, monkeypatch):
    paths, uploaded = [tmp_path / os.fsdecode(b"Pr\xfcfung.csv"), tmp_path / "Prüfung.csv"], []
    for path in paths:
        path.write_text("frame_id,f0\n1,2\n")
    client = SimpleNamespace(upload_frames=lambda path, _: uploaded.append(path) or {})
    for intervals in iter(range(3)), iter(range(3)):
        clock = SimpleNamespace(sleep=lambda _, intervals=intervals: next(intervals))
        monkeypatch.setattr(ingest, "time", clock)
        with pytest.raises(StopIteration):
            ingest._watch_paths(TableUploader(client), [tmp_path], 5, tmp_path / "state.json")
    assert sorted(uploaded) == sorted(paths)
