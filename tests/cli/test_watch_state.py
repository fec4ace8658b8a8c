"""The startup and the state file of `ingest --watch`."""

import os
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
import tifffile
from click.testing import CliRunner

from fedlabel.cli import ingest
from fedlabel.cli.uploaders import TableUploader
from fedlabel.client import Client
from fedlabel.errors import UnavailableError
from tests.support.extractors import write_extractor
from tests.support.thermal_files import render_celsius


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


def test_image_watcher_that_starts_during_an_outage_uploads_afterwards(tmp_path, monkeypatch):
    tifffile.imwrite(tmp_path / "frame.tif", render_celsius())
    sessions = [UnavailableError("the site is down")] * 2 + [{"classes": [], "feature_count": 8}]
    monkeypatch.setattr(Client, "get_session", Mock(side_effect=sessions))
    monkeypatch.setattr(Client, "upload_frames", Mock(return_value={}))
    sleep = Mock(side_effect=[None] * 5 + [KeyboardInterrupt])
    monkeypatch.setattr(ingest, "time", SimpleNamespace(sleep=sleep))
    arguments = [tmp_path, "--watch", "--extractor", write_extractor(tmp_path / "extractor.onnx")]
    arguments += ["--url", "https://site.invalid", "--token", "token"]
    result = CliRunner().invoke(ingest.ingest, list(map(str, arguments)), catch_exceptions=False)
    assert (result.exit_code, Client.upload_frames.call_count) == (0, 1)
