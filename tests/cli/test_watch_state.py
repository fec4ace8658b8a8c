"""The startup and the state file of `ingest --watch`."""

import contextlib
import json
import os
import sqlite3
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
import tifffile
from click.testing import CliRunner

from fedlabel.cli import ingest
from fedlabel.cli.ingestion import watcher
from fedlabel.cli.ingestion.index import FileIndex, FileRecord, wrap_version
from fedlabel.client import Client
from fedlabel.errors import InvalidInputError, UnavailableError
from fedlabel.storage.node.files import get_file_version
from tests.support.extractors import write_extractor
from tests.support.thermal_files import render_celsius
from tests.support.watching import RecordingSite, watch_paths, write_rows


def run_watcher(paths, state_file):
    """Return the ids of the rows that one run sends."""
    site = RecordingSite()
    with watch_paths(site, paths, state_file) as watch:
        watch.run_polls(4)
    return sorted(site.sent_ids)


def test_file_name_that_is_not_utf_8_is_uploaded_once_across_restarts(tmp_path):
    directory = tmp_path / os.fsdecode(b"Pr\xfcfung")
    write_rows(directory / os.fsdecode(b"Pr\xfcfung.csv"), "a")
    write_rows(directory / "Prüfung.csv", "b")
    assert run_watcher([tmp_path], tmp_path / "state.db") == ["a", "b"]
    assert run_watcher([tmp_path], tmp_path / "state.db") == []


def test_restart_finds_what_changed_while_the_watcher_was_stopped(tmp_path):
    paths, state_file = [tmp_path / "in", write_rows(tmp_path / "log.txt", "n")], tmp_path / "s.db"
    for name in "abc":
        write_rows(tmp_path / f"in/{name}/1.csv", name)
    assert run_watcher(paths, state_file) == ["a", "b", "c", "n"]
    write_rows(tmp_path / "in/a/1.csv", "a", "a2")
    write_rows(tmp_path / "in/b/2.csv", "b2")
    write_rows(tmp_path / "in/d/e/1.csv", "d")
    assert run_watcher(paths, state_file) == ["a", "a2", "b2", "d"]
    write_rows(tmp_path / "in/a/1.csv", "unwatched")
    write_rows(tmp_path / "log.txt", "unwatched")
    assert run_watcher([tmp_path / "in/b"], state_file) == []


def test_restart_uploads_the_files_of_an_outage(tmp_path):
    write_rows(tmp_path / "in/1.csv", "a")
    site = RecordingSite(errors=[UnavailableError("the site is down")] * 9)
    with watch_paths(site, [tmp_path / "in"], tmp_path / "state.db") as watch:
        watch.run_polls(3)
    assert run_watcher([tmp_path / "in"], tmp_path / "state.db") == ["a"]


def test_json_state_is_taken_over(tmp_path):
    names = {"in/a/old.csv": "old", os.fsdecode(b"in/\xfc.csv"): "latin", "named.txt": "named"}
    names |= {"in/a/edited.csv": "edited", "in/@eaDir/1.csv": "copy", "other/1.csv": "other"}
    files = [write_rows(tmp_path / name, frame_id) for name, frame_id in names.items()]
    versions = {str(path): get_file_version(path) for path in files}
    state_file = tmp_path / "ingested.json"
    state_file.write_text(json.dumps({"files": versions, "format_version": 1}))
    write_rows(tmp_path / "in/a/edited.csv", "edited", "appended")
    write_rows(tmp_path / "in/a/new.csv", "new")
    write_rows(tmp_path / "in/@eaDir/2.csv", "second-copy")
    paths = [tmp_path / "in", tmp_path / "named.txt"]
    assert run_watcher(paths, state_file) == ["appended", "edited", "new"]
    assert run_watcher(paths, state_file) == []


@pytest.mark.parametrize("content", [b'{"files": 3}', b"frame_id,f0\n" * 20, None])
def test_foreign_state_file_is_refused_and_kept(tmp_path, content):
    state_file = tmp_path / "state"
    if content:
        state_file.write_bytes(content)
    else:
        with contextlib.closing(sqlite3.connect(state_file)) as connection:
            connection.execute("CREATE TABLE packs (name)")
    original = state_file.read_bytes()
    with pytest.raises(InvalidInputError, match="--state-file"):
        run_watcher([tmp_path], state_file)
    assert state_file.read_bytes() == original


def test_second_watcher_cannot_share_a_state_file(tmp_path):
    with (
        watch_paths(RecordingSite(), [tmp_path], tmp_path / "state.db"),
        pytest.raises(InvalidInputError, match="another watcher"),
    ):
        run_watcher([tmp_path], tmp_path / "state.db")


def test_index_holds_the_inode_numbers_and_times_of_a_windows_share():
    version = wrap_version((2**64 - 3, -11_644_473_600 * 10**9, 7))
    with contextlib.closing(FileIndex(None)) as index:
        index.record_file(FileRecord(0, b"/a.csv", "/a.csv", version, 0), None)
        assert index.get_file_versions(0, [b"/a.csv"]) == {b"/a.csv": version}


def test_image_watcher_that_starts_during_an_outage_uploads_afterwards(tmp_path, monkeypatch):
    tifffile.imwrite(tmp_path / "frame.tif", render_celsius())
    sessions = [UnavailableError("the site is down")] * 2 + [{"classes": [], "feature_count": 8}]
    monkeypatch.setattr(Client, "get_session", Mock(side_effect=sessions))
    monkeypatch.setattr(Client, "upload_frames", Mock(return_value={}))

    def sleep(_):
        if Client.upload_frames.called:
            raise KeyboardInterrupt

    for module in (ingest, watcher):
        monkeypatch.setattr(module, "time", SimpleNamespace(sleep=sleep))
    arguments = [tmp_path, "--watch", "--extractor", write_extractor(tmp_path / "extractor.onnx")]
    arguments += ["--url", "https://site.invalid", "--token", "token", "--interval-seconds", 0.1]
    result = CliRunner().invoke(ingest.ingest, list(map(str, arguments)), catch_exceptions=False)
    assert (result.exit_code, Client.upload_frames.call_count) == (0, 1)
