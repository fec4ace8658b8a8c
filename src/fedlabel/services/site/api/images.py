"""Frame images, which are served only from the configured directory."""

import asyncio
import contextlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Annotated
from urllib.parse import unquote

import msgspec
from urllib3 import encode_multipart_formdata

from fedlabel.errors import ForbiddenError, NotFoundError
from fedlabel.services.site.api.services import SiteServices
from fedlabel.services.site.previews import create_preview
from fedlabel.services.web.accounts import Account
from fedlabel.services.web.endpoints import EXPERT, OPERATOR, AssignmentId, Download, endpoint

MAX_IMAGE_BYTES = 128 * 1024**2
_DECODER_THREAD_COUNT = 4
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

PixelCount = Annotated[int, msgspec.Meta(ge=256, le=8192)]


def resolve_image(image_directory: Path | None, image_uri: str | None) -> Path:
    """Return the file that a path or `file://` URI names, or raise `NotFoundError` with a cause."""
    if image_uri is None:
        raise NotFoundError("the frame has no image_uri")
    if image_directory is None:
        raise NotFoundError("this site has no image directory")
    if image_uri.startswith("file://"):
        image_uri = unquote(image_uri.removeprefix("file://"))
    with contextlib.suppress(OSError, ValueError, RuntimeError):
        path = (image_directory / image_uri).resolve(strict=True)
        if path.is_relative_to(image_directory.resolve()) and path.is_file():
            if path.suffix.lower() not in _IMAGE_TYPES:
                raise NotFoundError(f"{image_uri} is not one of {', '.join(_IMAGE_TYPES)}")
            if path.stat().st_size > MAX_IMAGE_BYTES:
                raise NotFoundError(f"{image_uri} is larger than {MAX_IMAGE_BYTES >> 20} MiB")
            return path
    raise NotFoundError(f"{image_uri} is not in the site's image directory")


class ImageApi:
    def __init__(self, services: SiteServices) -> None:
        self._queue = services.queue
        self._directory = services.config.image_directory
        # A separate pool bounds the memory of decoded images, and cannot delay a round's threads.
        self._executor = ThreadPoolExecutor(_DECODER_THREAD_COUNT, "images")

    @endpoint("GET", "/v1/assignments/{assignment_id}/image", EXPERT + OPERATOR, "image/*")
    async def get_image(self, account: Account, assignment_id: AssignmentId) -> Download:
        """Return the image file of an assignment. An expert must have claimed it."""
        image_uri = await self._get_image_uri(account, assignment_id)
        return await asyncio.wrap_future(self._executor.submit(self._read_file, image_uri))

    @endpoint(
        "GET", "/v1/assignments/{assignment_id}/preview", EXPERT + OPERATOR, "multipart/form-data"
    )
    async def get_preview(
        self, account: Account, assignment_id: AssignmentId, max_side: PixelCount = 1024
    ) -> Download | None:
        """Return the decoded image as `metadata` and `pixels`, or 204 without an `image_uri`."""
        image_uri = await self._get_image_uri(account, assignment_id)
        if image_uri is None:
            return None
        future = self._executor.submit(self._read_preview, image_uri, max_side)
        return await asyncio.wrap_future(future)

    async def _get_image_uri(self, account: Account, assignment_id: str) -> str | None:
        assignment = await self._queue.get_assignment(assignment_id)
        if account.role == "expert" and assignment.expert != account.name:
            raise ForbiddenError(f"assignment {assignment_id} is not claimed by this expert")
        return assignment.frame.image_uri

    def _read_file(self, image_uri: str | None) -> Download:
        path = resolve_image(self._directory, image_uri)
        return Download(path.read_bytes(), _IMAGE_TYPES[path.suffix.lower()])

    def _read_preview(self, image_uri: str, max_side: int) -> Download:
        metadata, pixels = create_preview(resolve_image(self._directory, image_uri), max_side)
        return Download(
            *encode_multipart_formdata(
                {"metadata": msgspec.json.encode(metadata), "pixels": ("pixels", pixels)}
            )
        )
