"""Decodes a frame's image for display: radiometric samples keep their values, at a bounded size."""

import functools
import io
import math
from typing import Literal, cast

import msgspec
import numpy as np
from PIL import Image

from fedlabel.storage.images.decoding import ImageFile, read_pixels
from fedlabel.storage.images.scaling import compute_display_range, find_extremes, mask_dead_samples

_JPEG_QUALITY = 92


class PreviewMetadata(msgspec.Struct, frozen=True):
    """Describes a JPEG file, or little-endian samples of one channel in row-major order."""

    encoding: Literal["jpeg", "uint8", "uint16", "float32"]
    width: int
    height: int
    is_reduced: bool
    display_range: tuple[float, float] = (0, 255)
    sample_range: tuple[float, float] = (0, 255)
    """It also covers single pixels, unless they are dead."""


def create_preview(source: ImageFile, max_side: int) -> tuple[PreviewMetadata, bytes]:
    """Return the image in `source`, with at most `max_side` pixels on each side."""
    pixels = read_pixels(source, accepts_palette=True)
    if pixels.ndim == 2:
        return _encode_samples(pixels, max_side)
    return _encode_colors(Image.fromarray(pixels), max_side)


def reduce_samples(samples: np.ndarray, factor: int) -> np.ndarray:
    """Keep the sample of each block that is farthest from its mean. The mean dilutes hot spots."""

    def reduce_blocks(combine: np.ufunc, values: np.ndarray) -> np.ndarray:
        rows = functools.reduce(combine, (values[start::factor] for start in range(factor)))
        return functools.reduce(combine, (rows[:, start::factor] for start in range(factor)))

    padded = np.pad(samples, [(0, -size % factor) for size in samples.shape], "reflect")
    minima, maxima = reduce_blocks(np.fmin, padded), reduce_blocks(np.fmax, padded)
    counts = reduce_blocks(np.add, np.isfinite(padded).astype(np.float32)).clip(1)
    means = reduce_blocks(np.add, np.nan_to_num(padded / np.float32(factor**2)))
    means *= factor**2 / counts
    # The two distances are about equal if a hot spot fills half of a block.
    return np.where((means - minima) / 1.5 > maxima - means, minima, maxima)


def _encode_samples(samples: np.ndarray, max_side: int) -> tuple[PreviewMetadata, bytes]:
    encoding = cast(Literal["uint8", "uint16", "float32"], samples.dtype.name)
    display_range = compute_display_range(samples)
    valid_samples = mask_dead_samples(samples)
    sample_range = find_extremes(np.append(valid_samples, np.float32(display_range[0])))
    factor = math.ceil(max(samples.shape) / max_side)
    if factor > 1:
        is_hot = np.isfinite(samples) & (samples > display_range[1])  # It may only seem dead.
        reduced = reduce_samples(np.where(is_hot, np.float32(samples), valid_samples), factor)
        samples = np.where(np.isnan(reduced), samples[::factor, ::factor], reduced)
    height, width = samples.shape
    content = samples.astype(np.dtype(encoding).newbyteorder("<")).tobytes()
    metadata = PreviewMetadata(encoding, width, height, factor > 1, display_range, sample_range)
    return metadata, content


def _encode_colors(image: Image.Image, max_side: int) -> tuple[PreviewMetadata, bytes]:
    is_reduced, file = max(image.size) > max_side, io.BytesIO()
    image.thumbnail((max_side, max_side))
    image.save(file, "JPEG", quality=_JPEG_QUALITY, subsampling="4:4:4")
    return PreviewMetadata("jpeg", image.width, image.height, is_reduced), file.getvalue()
