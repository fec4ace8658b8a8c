"""Decodes a frame's image for display: radiometric samples keep their values, at a bounded size."""

import functools
import io
import math
from pathlib import Path
from typing import Literal

import msgspec
import numpy as np
from PIL import Image

from fedlabel.storage.images.decoding import compute_display_range, has_one_channel, open_image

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
    with open_image(path) as image:
        if has_one_channel(image):
            return _encode_samples(np.asarray(image), max_side)
        return _encode_colors(image.convert("RGB"), max_side)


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
