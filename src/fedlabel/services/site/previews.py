"""Decodes a frame's image for display: radiometric samples keep their values, at a bounded size."""

import functools
import io
import math
from pathlib import Path
from typing import Literal

import msgspec
import numpy as np
from PIL import Image, ImageOps

from fedlabel.errors import InvalidInputError

IMAGE_FORMATS = ("PNG", "TIFF", "JPEG", "WEBP", "GIF", "BMP")
MAX_PIXEL_COUNT = 50_000_000
MAX_SIDE = 65_535
_JPEG_QUALITY = 92


class PreviewMetadata(msgspec.Struct, frozen=True):
    """Describes a JPEG file, or little-endian samples of one channel in row-major order."""

    encoding: Literal["jpeg", "uint8", "uint16", "float32"]
    width: int
    height: int
    is_reduced: bool
    display_range: tuple[float, float] = (0, 255)


def create_preview(path: Path, max_side: int) -> tuple[PreviewMetadata, bytes]:
    """Return the first image in `path`, with at most `max_side` pixels on each side."""
    try:
        with Image.open(path, formats=IMAGE_FORMATS) as image:
            if image.width * image.height > MAX_PIXEL_COUNT or max(image.size) > MAX_SIDE:
                raise Image.DecompressionBombError
            ImageOps.exif_transpose(image, in_place=True)
            if image.getbands() in (("L",), ("I",), ("F",)):
                return _encode_samples(np.asarray(image), max_side)
            return _encode_colors(image.convert("RGB"), max_side)
    except Image.DecompressionBombError as error:
        raise InvalidInputError(
            f"{path.name} has over {MAX_PIXEL_COUNT:,} pixels, or over {MAX_SIDE:,} on one side"
        ) from error
    except (OSError, ValueError, SyntaxError) as error:
        raise InvalidInputError(f"{path.name} is corrupt or has an unsupported encoding") from error


def compute_display_range(samples: np.ndarray) -> tuple[float, float]:
    """Return the range of the values that fill a 2×2 block. NaN samples are ignored.

    One dead pixel or line would stretch the full range until the scene is a single color. A hot
    spot of one pixel lies above this range, and is drawn in the palette's last color.
    """

    def reduce_blocks(combine: np.ufunc) -> np.ndarray:
        rows = combine(samples[1:], samples[:-1])
        return np.asarray(combine(rows[:, 1:], rows[:, :-1]))

    candidates = [(samples, samples)]
    if min(samples.shape) > 1:
        candidates.insert(0, (reduce_blocks(np.maximum), reduce_blocks(np.minimum)))
    for maxima, minima in candidates:
        low, high = float(np.fmin.reduce(maxima, None)), float(np.fmax.reduce(minima, None))
        if low < high:
            return low, high
    return (0, 0) if math.isnan(low) else (low, high)


def reduce_samples(samples: np.ndarray, factor: int) -> np.ndarray:
    """Keep the sample of each block that is farthest from its mean. The mean dilutes hot spots."""

    def reduce_blocks(combine: np.ufunc, values: np.ndarray) -> np.ndarray:
        rows = functools.reduce(combine, (values[start::factor] for start in range(factor)))
        return functools.reduce(combine, (rows[:, start::factor] for start in range(factor)))

    padded = np.pad(samples, [(0, -size % factor) for size in samples.shape], "reflect")
    minima, maxima = reduce_blocks(np.fmin, padded), reduce_blocks(np.fmax, padded)
    means = reduce_blocks(np.add, padded / np.float32(factor**2))
    return np.where(means - minima > maxima - means, minima, maxima)


def _encode_samples(samples: np.ndarray, max_side: int) -> tuple[PreviewMetadata, bytes]:
    encoding: Literal["uint8", "uint16", "float32"] = "uint8" if samples.itemsize == 1 else "uint16"
    if samples.dtype.kind != "u":
        encoding, samples = "float32", np.where(np.isfinite(samples), samples, np.nan)
    display_range = compute_display_range(samples)
    factor = math.ceil(max(samples.shape) / max_side)
    if factor > 1:
        samples = reduce_samples(samples, factor)
    height, width = samples.shape
    content = samples.astype(np.dtype(encoding).newbyteorder("<")).tobytes()
    return PreviewMetadata(encoding, width, height, factor > 1, display_range), content


def _encode_colors(image: Image.Image, max_side: int) -> tuple[PreviewMetadata, bytes]:
    is_reduced, file = max(image.size) > max_side, io.BytesIO()
    image.thumbnail((max_side, max_side))
    image.save(file, "JPEG", quality=_JPEG_QUALITY, subsampling="4:4:4")
    return PreviewMetadata("jpeg", image.width, image.height, is_reduced), file.getvalue()
