"""A record of the site store's latest write, kept outside that store so that a rollback shows."""

import asyncio
import contextlib
import hashlib
import logging
import os
from pathlib import Path

import msgspec

from fedlabel.core import codec
from fedlabel.errors import FormatError
from fedlabel.storage.node.files import PRIVATE_MODE, sync_directory
from fedlabel.storage.pool.container import write_synced

WATERMARK_PATH = "/v1/watermark"
ACCOUNT_TABLE_PATH = "/v1/account-table"
_CONTENT_BYTES = 480
"""The padded watermark. Its SHA-256 fills the rest of a sector."""
_ABSENT_CHECKSUM = bytes(32)
"""Formats up to 3 have padding instead of a checksum."""

_logger = logging.getLogger(__name__)


class Watermark(msgspec.Struct, frozen=True, order=True):
    """`key`, which is never deleted, had `revision`. The default precedes every write."""

    generation: int = -1
    """Increases with each restore, after which revisions start again."""
    revision: int = 0
    key: str = ""


class WatermarkStore:
    """Holds the highest watermark that a site server or a worker has received."""

    def __init__(self, data_directory: Path) -> None:
        self._path = data_directory / "watermark.bin"
        self._lock = asyncio.Lock()
        self._watermark = Watermark()
        try:
            with contextlib.suppress(FileNotFoundError):
                self._watermark = self._read_watermark()
        except (OSError, FormatError) as error:
            _logger.error("ignoring corrupt watermark file %s: %s", self._path, error)
            with contextlib.suppress(OSError):
                self._path.unlink()

    async def exchange_watermark(self, watermark: Watermark) -> Watermark:
        """Store `watermark` if it is higher, and return the previous one."""
        async with self._lock:
            previous = self._watermark
            if watermark > previous:
                self._watermark, data = watermark, codec.encode(watermark)
                with contextlib.suppress(OSError):  # A full disk must not stop labeling.
                    await asyncio.to_thread(self._write_data, data)
            return previous

    def _read_watermark(self) -> Watermark:
        data = self._path.read_bytes()
        content, checksum = data[:_CONTENT_BYTES], data[_CONTENT_BYTES:]
        if checksum not in (hashlib.sha256(content).digest(), _ABSENT_CHECKSUM):
            raise FormatError("the checksum does not match the content")
        return codec.decode(content.rstrip(b"\0"), Watermark)

    def _write_data(self, data: bytes) -> None:
        """Overwrite one sector durably, which a power loss does not tear."""
        content, is_new = data.ljust(_CONTENT_BYTES, b"\0"), not self._path.exists()
        with os.fdopen(os.open(self._path, os.O_WRONLY | os.O_CREAT, PRIVATE_MODE), "wb") as file:
            write_synced(file, [content + hashlib.sha256(content).digest()])
        if is_new:
            sync_directory(self._path.parent)
