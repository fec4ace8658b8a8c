"""Atomic writes of a node's files."""

import errno
import os

import pytest

from fedlabel.storage.node.files import write_file


def test_failed_write_keeps_the_old_content_and_leaves_no_temporary_file(tmp_path, monkeypatch):
    def report_full_disk(_):
        raise OSError(errno.ENOSPC, "No space left on device")

    write_file(path := tmp_path / "accounts.bin", b"old")
    monkeypatch.setattr(os, "fsync", report_full_disk)
    with pytest.raises(OSError, match="No space"):
        write_file(path, b"new")
    assert list(tmp_path.iterdir()) == [path]
    assert path.read_bytes() == b"old"
