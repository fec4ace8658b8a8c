"""Detection of a zero-filled tail in an image format without a checksum."""

import io
import struct
from typing import BinaryIO

import numpy as np
from PIL import Image

_RIFF_HEADER_BYTES = 12
_CHUNK_HEADER = struct.Struct("<4sI")
_TAIL_BYTES = 32
_MIN_PARTIAL_ROW_PIXEL_COUNT = 8


def has_zero_filled_rows(pixels: np.ndarray, file: BinaryIO) -> bool:
    """Return whether zeros replace the uncompressed `pixels`, in file order, from within a row on.

    A valid image can end in zeros too, but a border has whole rows, and a mask also covers pixels
    of the row before.
    """
    file.seek(max(file.seek(0, io.SEEK_END) - _TAIL_BYTES, 0))
    if any(file.read()):
        return False
    is_zero = np.asarray(np.atleast_3d(pixels == pixels[-1, -1]).all(axis=2))
    row, column = divmod(is_zero.size - int(is_zero.ravel()[::-1].argmin()), is_zero.shape[1])
    is_partial = 0 < column <= is_zero.shape[1] - _MIN_PARTIAL_ROW_PIXEL_COUNT
    return bool(is_partial and 0 < row < len(pixels) - 1 and not is_zero[row - 1, column:].any())


def check_webp_tail(image: Image.Image, content: bytes) -> None:
    """Raise `ValueError` if the bitstream in `content` ends in zeros that `image` does not use.

    A valid bitstream can end in many zeros too, but its pixels depend on them.
    """
    end = _find_bitstream_end(content)
    if not content.endswith(bytes(_TAIL_BYTES), 0, end):
        return
    modified = content[: end - _TAIL_BYTES] + b"\xff" * _TAIL_BYTES + content[end:]
    try:
        with Image.open(io.BytesIO(modified), formats=["WEBP"]) as modified_image:
            modified_pixels = modified_image.tobytes()
    except OSError:  # The decoder has read the tail.
        return
    if modified_pixels == image.tobytes():
        raise ValueError(f"the bitstream ends in at least {_TAIL_BYTES} unused zero bytes")


def _find_bitstream_end(content: bytes) -> int:
    """Return the offset after the first lossy or lossless bitstream, or 0 if there is none."""
    offset = _RIFF_HEADER_BYTES
    while offset + _CHUNK_HEADER.size <= len(content):
        name, byte_count = _CHUNK_HEADER.unpack_from(content, offset)
        offset += _CHUNK_HEADER.size + byte_count
        if name in (b"VP8 ", b"VP8L"):
            return int(offset)
        offset += byte_count % 2
    return 0
