"""Decodes an image file of bounded size, for the extractor and for the labeling page."""

import contextlib
from collections.abc import Iterator
from typing import BinaryIO, Literal, Protocol

import imagecodecs
import numpy as np
import tifffile
from PIL import ExifTags, Image, JpegImagePlugin, UnidentifiedImageError

from fedlabel.errors import InvalidInputError
from fedlabel.storage.images.radiometric_jpeg import read_temperatures
from fedlabel.storage.images.scaling import compute_display_range, scale_samples
from fedlabel.storage.images.zero_tails import check_webp_tail, has_zero_filled_rows

_PILLOW_FORMATS = ("PNG", "TIFF", "JPEG", "WEBP", "GIF", "BMP")
_TIFF_SIGNATURES = (b"II*\0", b"MM\0*", b"II+\0", b"MM\0+")
_PNG_BIT_DEPTH_OFFSET = 24
_MAX_PIXEL_COUNT = 50_000_000
_MAX_SIDE = 65_535
_CONVERSION_ADVICE = "export each frame's temperatures as a 16-bit or float TIFF file"


class ImageFile(Protocol):
    """A `Path`, or a downloaded object."""

    @property
    def name(self) -> str: ...

    def open(self, mode: Literal["rb"]) -> BinaryIO: ...


def read_content(source: ImageFile) -> bytes:
    with source.open("rb") as stream:
        return stream.read()


@contextlib.contextmanager
def _open_image(source: ImageFile) -> Iterator[Image.Image]:
    with source.open("rb") as stream, Image.open(stream, formats=_PILLOW_FORMATS) as image:
        yield image


def read_pixels(source: ImageFile, *, accepts_palette: bool = False) -> np.ndarray:
    """Return the upright image as uint8 `[H, W]` or `[H, W, 3]`, or as wider `[H, W]` samples.

    Those are uint16, or float32 with NaN for missing pixels. With `accepts_palette`, a radiometric
    JPEG with unreadable temperatures gives the camera's rendering instead of an error.
    """
    try:
        with source.open("rb") as file:
            header = file.read(_PNG_BIT_DEPTH_OFFSET + 1)
        if header.startswith(_TIFF_SIGNATURES):
            pixels, orientation = _read_tiff(source)
            _check_last_rows(source, pixels)
        else:
            pixels, orientation = _read_other_format(source, header, accepts_palette)
            if header.startswith(b"BM"):  # BMP stores the bottom row first.
                _check_last_rows(source, pixels[::-1])
        return _apply_orientation(pixels, orientation)
    except InvalidInputError:
        raise
    except Image.DecompressionBombError as error:
        raise InvalidInputError(
            f"{source.name} has over {_MAX_PIXEL_COUNT:,} pixels, or over {_MAX_SIDE:,} on one side"
        ) from error
    except (FileNotFoundError, PermissionError) as error:
        raise InvalidInputError(f"cannot open {source.name}: {error.strerror}") from error
    except UnidentifiedImageError as error:
        raise InvalidInputError(
            f"{source.name} is corrupt, or none of {', '.join(_PILLOW_FORMATS)}; for a CSV matrix "
            f"or a camera's own format, {_CONVERSION_ADVICE}"
        ) from error
    except Exception as error:  # The decoders' errors have no other common base class.
        raise InvalidInputError(
            f"{source.name} is corrupt or has an unsupported encoding"
        ) from error


def _check_size(source: ImageFile, width: int, height: int, frame_count: int) -> None:
    if width * height > _MAX_PIXEL_COUNT or max(width, height) > _MAX_SIDE:
        raise Image.DecompressionBombError
    if frame_count > 1:
        raise InvalidInputError(
            f"{source.name} is a sequence of {frame_count} frames or bands; save each as a file"
        )


def _check_last_rows(source: ImageFile, pixels: np.ndarray) -> None:
    with source.open("rb") as file:
        if has_zero_filled_rows(pixels, file):
            raise InvalidInputError(
                f"{source.name} is corrupt: it ends in zeros from the middle of a pixel row, as "
                "an interrupted copy does; copy it again"
            )


def _read_tiff(source: ImageFile) -> tuple[np.ndarray, int]:
    """Return the largest image and its orientation. Smaller ones are thumbnails or overviews."""
    with source.open("rb") as stream, tifffile.TiffFile(stream) as file:
        pages = [page.aspage() for page in file.pages]
        pages += [child.aspage() for page in pages for child in page.pages or ()]
        pages = [page for page in pages if not page.is_mask]
        areas = [page.imagewidth * page.imagelength for page in pages]
        page = pages[index := areas.index(max(areas))]
        has_alpha = any(page.extrasamples)
        band_count = page.imagedepth + len(page.extrasamples) - has_alpha
        # One image file directory can precede all frames of an ImageJ or MetaMorph stack.
        stack_sizes = [series.size // page.size for series in file.series if series.is_truncated]
        frame_count = max([areas.count(max(areas)) * band_count, *stack_sizes])
        _check_size(source, page.imagewidth, page.imagelength, frame_count)
        if page.bitspersample <= 8 and page.sampleformat != tifffile.SAMPLEFORMAT.INT:
            with _open_image(source) as image:
                image.seek(index)
                return _convert_to_bytes(image), 1  # Pillow applies a TIFF's orientation.
        samples = page.asarray(squeeze=False, maxworkers=1).reshape(page.shaped)[:, 0]
        samples = np.moveaxis(samples, 0, -1).reshape(page.imagelength, page.imagewidth, -1)
        is_missing = np.isinf(samples)
        if "GDAL_NODATA" in page.tags:
            is_missing |= samples == float(page.tags["GDAL_NODATA"].value)
        if page.photometric == tifffile.PHOTOMETRIC.MINISWHITE:
            samples = 2**page.bitspersample - 1 - samples if samples.dtype.kind == "u" else -samples
        return _merge_channels(samples, is_missing.all(axis=2)), page.tags.valueof("Orientation", 1)


def _read_other_format(
    source: ImageFile, header: bytes, accepts_palette: bool
) -> tuple[np.ndarray, int]:
    with _open_image(source) as image:
        # The further images in a camera's JPEG file are previews.
        _check_size(
            source, *image.size, 1 if image.format == "MPO" else getattr(image, "n_frames", 1)
        )
        if image.format == "PNG":
            with _open_image(source) as copy:
                copy.verify()  # The decoder ignores the checksums of the pixel data.
        if image.format == "WEBP":
            check_webp_tail(image, read_content(source))
        orientation = image.getexif().get(ExifTags.Base.Orientation, 1)
        if isinstance(image, JpegImagePlugin.JpegImageFile):
            try:
                if (temperatures := read_temperatures(image)) is not None:
                    return temperatures, orientation
            except (LookupError, ValueError, ArithmeticError) as error:
                if not accepts_palette:
                    raise InvalidInputError(
                        f"cannot read the temperatures in {source.name}, from the camera "
                        f"{_get_camera_name(image)!r}; in its software, {_CONVERSION_ADVICE}"
                    ) from error
        if image.format == "PNG" and header[-1] == 16 and len(image.getbands()) > 1:
            # Pillow keeps only the high byte of each sample.
            return _merge_channels(imagecodecs.png_decode(read_content(source))), orientation
        if image.mode != "I;16":
            return _convert_to_bytes(image), orientation
        samples = np.asarray(image)
        is_missing = samples == image.info.get("transparency", -1)
        return _merge_channels(np.atleast_3d(samples), is_missing), orientation


def _get_camera_name(image: Image.Image) -> str:
    names = (image.getexif().get(tag, "") for tag in (ExifTags.Base.Make, ExifTags.Base.Model))
    return " ".join(name.strip("\0 ") for name in names)


def _convert_to_bytes(image: Image.Image) -> np.ndarray:
    return np.asarray(image if image.mode == "L" else image.convert("RGB"))


def _merge_channels(samples: np.ndarray, is_missing: np.ndarray | bool = False) -> np.ndarray:
    """Convert `[H, W, C]` gray or RGB samples, with optional alpha, for `read_pixels`."""
    if samples.shape[2] in (2, 4):
        samples, is_missing = samples[..., :-1], is_missing | (samples[..., -1] == 0)
    if samples.dtype != np.uint16 or np.any(is_missing):
        samples = np.where(np.atleast_3d(is_missing), np.nan, samples).astype(np.float32)
    if samples.shape[2] == 1 or not (np.ptp(samples, axis=2) > 0).any():
        return samples[..., 0]
    low, high = compute_display_range(np.hstack(list(np.moveaxis(samples, 2, 0))))
    return np.asarray(np.round(255 * scale_samples(samples, low, high)), np.uint8)


def _apply_orientation(pixels: np.ndarray, orientation: int) -> np.ndarray:
    """`orientation` is the value of the TIFF and Exif tag, from 1 to 8."""
    row_step = -1 if orientation in (3, 4, 6, 7) else 1
    column_step = -1 if orientation in (2, 3, 7, 8) else 1
    pixels = pixels[::row_step, ::column_step]
    return pixels.swapaxes(0, 1) if orientation in (5, 6, 7, 8) else pixels
