"""Atomic writes of a node's files."""

import errno
import os

import pyarrow as pa
import pytest

from fedlabel.cli.rows import write_rows
from fedlabel.errors import InvalidInputError
from fedlabel.storage.node.files import PRIVATE_MODE, write_file


def test_failed_write_keeps_the_old_content_and_leaves_no_temporary_file(tmp_path, monkeypatch):
    def report_full_disk(_):
        raise OSError(errno.ENOSPC, "No space left on device")

    write_file(path := tmp_path / "accounts.bin", b"old")
    monkeypatch.setattr(os, "fsync", report_full_disk)
    with pytest.raises(OSError, match="No space"):
        write_file(path, b"new")
    assert list(tmp_path.iterdir()) == [path]
    assert path.read_bytes() == b"old"


@pytest.fixture
def set_umask():
    former_umask = os.umask(0o022)
    yield os.umask
    os.umask(former_umask)


def write_bytes(path):
    write_file(path, b"new")


def write_table(path):
    table = pa.table({"frame_id": ["a"]})
    write_rows(path, table.schema, [table])


def get_mode(path):
    return path.stat().st_mode & 0o777


@pytest.mark.parametrize("write_output", [write_bytes, write_table])
def test_new_file_obeys_the_umask_and_a_replaced_one_keeps_its_mode(
    tmp_path, set_umask, write_output
):
    for umask, name, expected in (0o077, "a.csv", 0o600), (0o022, "b.parquet", 0o644):
        set_umask(umask)
        write_output(tmp_path / name)
        assert get_mode(tmp_path / name) == expected
    (path := tmp_path / "old.csv").touch(0o640)
    (link := tmp_path / "link.csv").symlink_to(path)
    write_output(link)
    assert link.is_symlink() and path.read_bytes() and get_mode(path) == 0o640


def test_private_file_is_private_whatever_it_replaces(tmp_path, set_umask):
    (path := tmp_path / "key").touch(0o644)
    write_file(path, b"secret", PRIVATE_MODE)
    assert get_mode(path) == 0o600


def test_group_gets_no_access_if_the_former_group_cannot_be_kept(tmp_path, set_umask, monkeypatch):
    def refuse_group(*_):
        raise PermissionError

    (path := tmp_path / "model.onnx").touch(0o640)
    monkeypatch.setattr(os, "chown", refuse_group)
    write_bytes(path)
    assert get_mode(path) == 0o600


def test_special_file_is_not_replaced(tmp_path):
    os.mkfifo(path := tmp_path / "pipe")
    with pytest.raises(InvalidInputError, match="not a regular file"):
        write_bytes(path)
