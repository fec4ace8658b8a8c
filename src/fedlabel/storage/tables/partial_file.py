"""A Parquet file that is read while another process still receives it, footer first."""

import io
import os
import time
from pathlib import Path
from typing import NamedTuple

from fedlabel.errors import InvalidInputError, UnavailableError

PARQUET_SIGNATURE = b"PAR1"
_POLL_SECONDS = 0.004


class PartialFile(NamedTuple):
    """`path` receives the last `footer_bytes` of `byte_count` bytes, and then the earlier ones.

    A writer that fails must unlink `path`.
    """

    path: Path
    byte_count: int
    footer_bytes: int


def check_parquet_start(start: bytes, footer_bytes: int) -> None:
    if not start.startswith(PARQUET_SIGNATURE):
        raise InvalidInputError(
            f"no Parquet file starts after the first {footer_bytes} bytes of the body; "
            "omit footer_bytes, or move that many bytes from the end of the file to its start"
        )


class PartialFileReader(io.FileIO):
    """Presents the bytes in their original order. A read blocks until they have arrived."""

    def __init__(self, source: PartialFile) -> None:
        super().__init__(source.path)
        self._source = source
        self._position = 0

    def tell(self) -> int:
        return self._position

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        self._position = offset + (0, self._position, self._source.byte_count)[whence]
        return self._position

    def read(self, size: int | None = -1) -> bytes:
        _, byte_count, footer_bytes = self._source
        start, footer_start = self._position, byte_count - footer_bytes
        end = byte_count if size is None or size < 0 else min(start + size, byte_count)
        data = self._read_stored(footer_bytes + start, footer_bytes + min(end, footer_start))
        data += self._read_stored(max(0, start - footer_start), end - footer_start)
        self._position += len(data)
        return data

    def _read_stored(self, start: int, end: int) -> bytes:
        if start >= end:
            return b""
        # One system call for each read, because each one hands over the GIL.
        while len(data := os.pread(self.fileno(), end - start, start)) < end - start:
            while (status := os.fstat(self.fileno())).st_size < end:
                if not status.st_nlink:
                    raise UnavailableError("the upload stopped before its end")
                time.sleep(_POLL_SECONDS)
        return data
