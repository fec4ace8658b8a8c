"""A node rejects a corrupt or unreadable local file by name, and continues."""

import errno
import io
from pathlib import Path

import pytest

from fedlabel.core import codec
from fedlabel.errors import NotFoundError
from fedlabel.operations.backup.archive import Archive
from fedlabel.operations.backup.encryption import Cipher
from fedlabel.services.worker.storage import SegmentStorage, get_segment_path
from fedlabel.services.worker.watermarks import Watermark, WatermarkStore

WATERMARK = Watermark(3, 1000, "watermarks/server-1/0")


class UnreadableFile(io.FileIO):
    def read(self, size=-1):
        raise OSError(errno.EIO, "Input/output error")


def inject_read_errors(patch):
    patch.setattr(Path, "open", lambda path, *_, **__: UnreadableFile(path))


async def read_watermark(directory):
    return await WatermarkStore(directory).exchange_watermark(Watermark())


async def test_a_corrupt_watermark_is_ignored_and_rewritten(tmp_path, caplog):
    await WatermarkStore(tmp_path).exchange_watermark(WATERMARK)
    path = tmp_path / "watermark.bin"
    data = path.read_bytes()
    for index, byte in enumerate(data):
        for content in (data[:index] + bytes([byte ^ 1]) + data[index + 1 :], data[:index]):
            path.write_bytes(content)
            assert await read_watermark(tmp_path) == Watermark()
    assert str(path) in caplog.text
    await WatermarkStore(tmp_path).exchange_watermark(WATERMARK)
    assert await read_watermark(tmp_path) == WATERMARK


async def test_an_unreadable_watermark_is_ignored(tmp_path, monkeypatch):
    await WatermarkStore(tmp_path).exchange_watermark(WATERMARK)
    with monkeypatch.context() as patch:
        inject_read_errors(patch)
        assert await read_watermark(tmp_path) == Watermark()


async def test_a_watermark_of_format_3_is_read(tmp_path):
    (tmp_path / "watermark.bin").write_bytes(codec.encode(WATERMARK).ljust(512, b"\0"))
    assert await read_watermark(tmp_path) == WATERMARK


def test_an_unreadable_segment_is_kept_but_not_mapped(tmp_path, monkeypatch, caplog):
    name = "ab-0-cd"
    path = get_segment_path(tmp_path, name)
    path.parent.mkdir()
    path.write_bytes(bytes(4096))
    with monkeypatch.context() as patch:
        inject_read_errors(patch)
        patch.setattr("mmap.mmap", lambda *_, **__: pytest.fail("the mapping would raise SIGBUS"))
        with pytest.raises(NotFoundError):
            SegmentStorage(tmp_path).open(name)
    assert path.exists()
    assert f"cannot read {path}" in caplog.text


def test_a_corrupt_segment_of_a_backup_is_kept(tmp_path):
    path = tmp_path / "segments/ab-0-cd.enc"
    path.parent.mkdir()
    path.write_bytes(bytes(4096))
    with pytest.raises(NotFoundError, match="corrupt"):
        Archive(tmp_path, Cipher(b"key")).read_segment("ab-0-cd")
    assert path.exists()


async def test_watermark_is_synced_before_it_is_acknowledged(tmp_path, monkeypatch):
    synced_descriptors = []
    for name in "fsync", "fdatasync":
        monkeypatch.setattr(f"os.{name}", synced_descriptors.append)
    await WatermarkStore(tmp_path).exchange_watermark(Watermark(0, 5, "key"))
    assert synced_descriptors
