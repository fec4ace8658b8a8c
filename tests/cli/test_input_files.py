"""`ingest` reads every file below its paths or names it, and none that is being written."""

from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest

from fedlabel.cli import backup, ingest
from fedlabel.cli.input_files import TABLE_SUFFIXES, find_files
from fedlabel.cli.uploaders import ImageUploader, TableUploader
from fedlabel.errors import InvalidInputError
from fedlabel.services.web.transport import create_file_body
from fedlabel.storage.images.frames import ImageReader


def test_linked_directory_is_read_once(tmp_path):
    for name in ("input", "volume"):
        (tmp_path / name).mkdir()
    (tmp_path / "volume/a.csv").touch()
    (tmp_path / "input/link").symlink_to(tmp_path / "volume")
    (tmp_path / "volume/cycle").symlink_to(tmp_path / "input")
    assert find_files([tmp_path / "input"], TABLE_SUFFIXES) == [tmp_path / "input/link/a.csv"]


def test_dangling_link_is_an_error(tmp_path):
    (tmp_path / "share").symlink_to(tmp_path / "unmounted")
    with pytest.raises(InvalidInputError, match="share: cannot be read"):
        find_files([tmp_path], TABLE_SUFFIXES)


def test_watch_sends_no_file_that_changed_during_an_earlier_upload(tmp_path, monkeypatch):
    for name in "ab":
        (tmp_path / f"{name}.csv").write_text(f"{name}\n")
    bodies, intervals = [], []

    def upload_frames(path, on_progress):
        bodies.append(b"".join(create_file_body(path, on_progress).open_content()))
        if Path(path).name == "a.csv":
            (tmp_path / "b.csv").write_text("b,8\n")
        return {}

    def finish_writing(seconds):
        intervals.append(seconds)
        if len(intervals) == 2:
            (tmp_path / "b.csv").write_text("b,87.25\n")
        if len(intervals) == 5:
            raise KeyboardInterrupt

    monkeypatch.setattr(ingest, "time", SimpleNamespace(sleep=finish_writing))
    uploader = TableUploader(SimpleNamespace(upload_frames=upload_frames))
    with pytest.raises(KeyboardInterrupt):
        ingest._watch_paths(uploader, [tmp_path], 5, None)
    assert bodies == [b"a\n", b"b,87.25\n"]


def watch_directory(directory, monkeypatch, upload_frames, interval_count):
    intervals = iter(range(interval_count))
    monkeypatch.setattr(ingest, "time", SimpleNamespace(sleep=lambda _: next(intervals)))
    uploader = TableUploader(SimpleNamespace(upload_frames=upload_frames))
    with pytest.raises(StopIteration):
        ingest._watch_paths(uploader, [directory], 5, None)
    return uploader


def test_watch_retries_a_file_that_was_unreadable(tmp_path, monkeypatch):
    (tmp_path / "a.csv").write_text("a\n")
    paths = []

    def upload_frames(path, _):
        paths.append(path)
        if len(paths) < 3:
            raise OSError("Input/output error")
        return {"accepted_count": 1}

    uploader = watch_directory(tmp_path, monkeypatch, upload_frames, 50)
    assert (len(paths), uploader.total.accepted_count, uploader.failed_files) == (3, 1, {})


def test_watch_sends_no_unfinished_line(tmp_path, monkeypatch):
    (tmp_path / "a.csv").write_text("frame_id,f0\n1,54.3\n2,5")
    bodies = set()

    def upload_frames(path, _):
        bodies.add(path.read_text())
        return {}

    uploader = watch_directory(tmp_path, monkeypatch, upload_frames, 3)
    assert bodies == {"frame_id,f0\n1,54.3\n"}
    assert "no line ending" in uploader.failed_files[tmp_path / "a.csv"]


def test_linked_image_directory_outside_the_root_is_named(tmp_path, capsys):
    root, volume = tmp_path / "images", tmp_path / "volume"
    for directory in (root, volume):
        directory.mkdir()
    (root / "pack").symlink_to(volume)
    extractor = SimpleNamespace(feature_count=2, compute_features=lambda _: np.ones(2), settings=0)
    options = SimpleNamespace(
        create_site_reader=lambda *_: ImageReader(extractor, 1, root, root),
        group_by=None,
        image_root=None,
    )
    client = SimpleNamespace(
        get_session=lambda: {"classes": [], "image_directory": str(root)},
        upload_frames=lambda *_, **__: {},
    )
    list(ImageUploader(client, [root], options).upload_files([root / "pack/1.png"]))
    assert f"links to {volume}" in capsys.readouterr().err


def test_image_behind_a_link_has_the_id_of_its_path_in_the_root(tmp_path):
    root, volume = tmp_path / "images", tmp_path / "volume"
    for directory in (root, volume):
        directory.mkdir()
    (root / "pack").symlink_to(volume)
    extractor = SimpleNamespace(feature_count=2, compute_features=lambda _: np.ones(2))
    batch, _ = ImageReader(extractor, 1, root, root).read_images([root / "pack/1.png"])
    assert batch.frame_ids.to_pylist() == ["pack/1.png"]


def test_links_never_change_the_group_of_an_image(tmp_path):
    root, volume = tmp_path / "images", tmp_path / "volume"
    for directory in (root / "pack-1", volume / "pack-2"):
        directory.mkdir(parents=True)
    (root / "latest").symlink_to(root / "pack-1")
    (root / "disk").symlink_to(volume)
    (tmp_path / "mount").symlink_to(root)
    extractor = SimpleNamespace(feature_count=2, compute_features=lambda _: np.ones(2))
    names = ["images/latest", "mount/disk/pack-2", "images/../volume/pack-2"]
    paths = [tmp_path / name / "1.png" for name in names]
    batch, _ = ImageReader(extractor, 1, root, root).read_images(paths)
    expected = ["pack-1/1.png", "disk/pack-2/1.png", f"{volume}/pack-2/1.png"]
    assert batch.frame_ids.to_pylist() == expected
    assert batch.group_ids.to_pylist() == ["pack-1", f"{volume}/pack-2", f"{volume}/pack-2"]


def test_resumed_images_retire_their_directory_and_themselves(stopped_cluster, tmp_path):
    extractor = SimpleNamespace(feature_count=2, compute_features=lambda path: np.ones(2))
    reader = ImageReader(extractor, 1, tmp_path / "pack-2", tmp_path)
    options = SimpleNamespace(create_reader=lambda *arguments: reader)
    config, files = stopped_cluster.configs["site_0-server-0"], [tmp_path / "pack-2/a.png"]
    batches = backup._read_images(config, files, files, options)
    assert {batch.group_ids and batch.group_ids[0].as_py() for batch in batches} == {"pack-2", None}
