"""Finds a frame's image, only in the directory and the buckets that the site's operator chose."""

import contextlib
import functools
import re
from collections.abc import Sequence
from pathlib import Path, PurePosixPath
from typing import NamedTuple
from urllib.parse import unquote

from fedlabel.errors import ForbiddenError, InvalidInputError, NotFoundError
from fedlabel.storage.images.buckets import MAX_IMAGE_BYTES, BucketImage, open_image_bucket
from fedlabel.storage.images.decoding import ImageFile

# SVG is absent because it can hold scripts.
_IMAGE_TYPES = {
    ".png": "image/png",
    ".tif": "image/tiff",
    ".tiff": "image/tiff",
    ".jpg": "image/jpeg",
    ".jpeg": "image/jpeg",
    ".rjpg": "image/jpeg",
    ".webp": "image/webp",
    ".gif": "image/gif",
    ".bmp": "image/bmp",
}
_URL_SCHEME = re.compile(r"[A-Za-z][A-Za-z0-9+.-]*://")

_open_bucket = functools.cache(open_image_bucket)


class StoredImage(NamedTuple):
    """Equal for two lookups only if the image has not changed between them."""

    source: Path | BucketImage
    media_type: str
    change_time_ns: int = 0

    def fetch_file(self) -> ImageFile:
        if isinstance(self.source, Path):
            return self.source
        try:
            return self.source.download()
        except ForbiddenError as error:  # Status 403 would blame the caller's token.
            raise NotFoundError(str(error)) from error


def _check_image(image_uri: str, name: str, byte_count: int) -> str:
    """Return the media type."""
    if (media_type := _IMAGE_TYPES.get(PurePosixPath(name).suffix.lower())) is None:
        raise NotFoundError(f"{image_uri} is not one of {', '.join(_IMAGE_TYPES)}")
    if byte_count > MAX_IMAGE_BYTES:
        raise NotFoundError(f"{image_uri} is larger than {MAX_IMAGE_BYTES >> 20} MiB")
    return media_type


def _resolve_file(directory: Path | None, image_uri: str) -> StoredImage:
    if directory is None:
        raise NotFoundError("this site has no image directory")
    with contextlib.suppress(OSError, ValueError, RuntimeError):
        path = (directory / image_uri).resolve(strict=True)
        if path.is_relative_to(directory.resolve()) and path.is_file():
            status = path.stat()
            media_type = _check_image(image_uri, path.name, status.st_size)
            return StoredImage(path, media_type, status.st_ctime_ns)
    raise NotFoundError(f"{image_uri} is not in the site's image directory")


def _resolve_object(bucket_urls: Sequence[str], image_uri: str) -> StoredImage:
    """As in the AWS command line, the key in an s3:// URL is not percent-encoded."""
    for url in (url.rstrip("/") for url in bucket_urls):
        if image_uri.startswith(f"{url}/"):
            try:
                store = _open_bucket(url)
                info = store.describe_object(image_uri.removeprefix(f"{url}/"))
            except (InvalidInputError, ForbiddenError, OSError) as error:
                raise NotFoundError(str(error)) from error
            media_type = _check_image(image_uri, info.name, info.size)
            return StoredImage(BucketImage(store, info), media_type)
    raise NotFoundError(f"{image_uri} is not in one of the site's image buckets")


def resolve_image(
    directory: Path | None, bucket_urls: Sequence[str], image_uri: str | None
) -> StoredImage:
    """Return what a path or a file:// or s3:// URL names, or raise `NotFoundError` with a cause."""
    if image_uri is None:
        raise NotFoundError("the frame has no image_uri")
    if image_uri.startswith("s3://"):
        return _resolve_object(bucket_urls, image_uri)
    if image_uri.startswith("file://"):
        return _resolve_file(directory, unquote(image_uri.removeprefix("file://")))
    if scheme := _URL_SCHEME.match(image_uri):
        raise NotFoundError(f"{scheme[0]} URLs are not supported; use a path or an s3:// URL")
    return _resolve_file(directory, image_uri)
