"""`ingest` reads every file below its paths, or names it."""

from types import SimpleNamespace

import numpy as np
import pytest

from fedlabel.cli import backup
from fedlabel.cli.ingestion.images import ImageUploader
from fedlabel.cli.input_files import IMAGE_SUFFIXES, TABLE_SUFFIXES, find_files
from fedlabel.errors import InvalidInputError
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


@pytest.mark.parametrize("name", ["@eaDir", "#recycle", "$RECYCLE.BIN", "~snapshot", "lost+found"])
def test_copies_of_a_file_server_are_skipped(tmp_path, name):
    (tmp_path / "pack" / name / "1.png").mkdir(parents=True)
    (tmp_path / "pack" / name / "1.png/THUMB.jpg").touch()
    (tmp_path / "pack/1.png").touch()
    assert find_files([tmp_path], IMAGE_SUFFIXES) == [tmp_path / "pack/1.png"]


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
