"""Withholds the last line of a CSV file whose writer may have paused within a value.

Like the site, this module recognizes a format by the first bytes, and never by the suffix.
"""

import gzip
import io
import zlib
from typing import BinaryIO

from fedlabel.errors import InvalidInputError
from fedlabel.storage.tables.partial_file import PARQUET_SIGNATURE

_GZIP_SIGNATURE = b"\x1f\x8b"
_CHUNK_BYTES = 1 << 20


def _open_content(file: BinaryIO) -> BinaryIO | gzip.GzipFile:
    file.seek(0)
    is_compressed = file.read(len(_GZIP_SIGNATURE)) == _GZIP_SIGNATURE
    file.seek(0)
    return gzip.GzipFile(fileobj=file, mode="rb") if is_compressed else file


def has_unfinished_line(file: BinaryIO) -> bool:
    content = _open_content(file)
    try:
        tail = content.read(len(PARQUET_SIGNATURE))
        if tail == PARQUET_SIGNATURE:
            return False
        if tail and content is file:
            file.seek(-1, io.SEEK_END)
        while chunk := content.read(_CHUNK_BYTES):
            tail = chunk
    except (EOFError, zlib.error) as error:
        raise InvalidInputError(f"cannot read the file: {error}") from error
    return tail[-1:] not in b"\r\n\x1a"


def copy_finished_lines(file: BinaryIO, output_file: BinaryIO) -> None:
    """Write the decompressed content of `file` up to its last line ending."""
    content, byte_count = _open_content(file), 0
    while chunk := content.read(_CHUNK_BYTES):
        if line_end := 1 + max(chunk.rfind(b"\n"), chunk.rfind(b"\r")):
            byte_count = output_file.tell() + line_end
        output_file.write(chunk)
    output_file.truncate(byte_count)
    output_file.flush()
