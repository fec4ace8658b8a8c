"""Decodes image files of bounded size, and finds the range of radiometric samples."""

import contextlib
import math
from collections.abc import Iterator
from pathlib import Path

import numpy as np
from PIL import Image, ImageOps

from fedlabel.errors import InvalidInputError

IMAGE_FORMATS = ("PNG", "TIFF", "JPEG", "WEBP", "GIF", "BMP")
MAX_PIXEL_COUNT = 50_000_000
MAX_SIDE = 65_535


@contextlib.contextmanager
def open_image(path: Path) -> Iterator[Image.Image]:
    """Yield the first image in `path`, upright. Decoding errors become `InvalidInputError`."""
    try:
        with Image.open(path, formats=IMAGE_FORMATS) as image:
            if image.width * image.height > MAX_PIXEL_COUNT or max(image.size) > MAX_SIDE:
                raise Image.DecompressionBombError
            ImageOps.exif_transpose(image, in_place=True)
            yield image
    except Image.DecompressionBombError as error:
        raise InvalidInputError(
            f"{path.name} has over {MAX_PIXEL_COUNT:,} pixels, or over {MAX_SIDE:,} on one side"
        ) from error
    except (FileNotFoundError, PermissionError) as error:
        raise InvalidInputError(f"cannot open {path.name}: {error.strerror}") from error
    except (OSError, ValueError, SyntaxError) as error:
        raise InvalidInputError(f"{path.name} is corrupt or has an unsupported encoding") from error


def has_one_channel(image: Image.Image) -> bool:
    return image.getbands() in (("L",), ("I",), ("F",))


def compute_display_range(samples: np.ndarray) -> tuple[float, float]:
    """Return the range of the values that fill a 2×2 block. NaN samples are ignored.

    One dead pixel or line would stretch the full range until the scene is a single color. A hot
    spot of one pixel lies above this range, and is drawn in the palette's last color. The
    extractor scales by this range too, so a change of it would change users' features.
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
