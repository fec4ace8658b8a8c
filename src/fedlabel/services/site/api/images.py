"""Frame images, which are served only from the configured directory and buckets."""

import asyncio
import contextlib
import functools
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Annotated, TypeVar

import msgspec
from urllib3 import encode_multipart_formdata

from fedlabel.errors import FedlabelError, ForbiddenError, UnavailableError
from fedlabel.services.site.api.services import SiteServices
from fedlabel.services.site.image_sources import StoredImage, resolve_image
from fedlabel.services.site.labels.assignments import read_assignments
from fedlabel.services.site.previews import create_preview
from fedlabel.services.site.slot_queue import list_next_assignment_ids
from fedlabel.services.web.accounts import Account
from fedlabel.services.web.concurrency import CoalescedRead
from fedlabel.services.web.endpoints import EXPERT, OPERATOR, AssignmentId, Download, endpoint
from fedlabel.services.web.metrics import IMAGE_OUTAGES
from fedlabel.storage.images.decoding import read_content

_DECODER_THREAD_COUNT = 4
_READ_TIMEOUT_SECONDS = 30.0
_PREVIEW_SIDE = 1024
_PREFETCH_COUNT = 36
"""A claim takes one of the 32 oldest queued frames."""
_PREFETCH_DELAY_SECONDS = 0.1

PixelCount = Annotated[int, msgspec.Meta(ge=256, le=8192)]
T = TypeVar("T")


class ImageExecutor:
    """Threads that only access the images, whose calls block while their storage is down."""

    def __init__(self, thread_count: int, timeout_seconds: float) -> None:
        self._executor = ThreadPoolExecutor(thread_count, "images")
        self._timeout_seconds = timeout_seconds

    async def run_call(self, function: Callable[..., T], *arguments: object) -> T:
        """Raise `UnavailableError` after the timeout, which includes the wait for a thread."""
        try:
            async with asyncio.timeout(self._timeout_seconds):
                return await asyncio.wrap_future(self._executor.submit(function, *arguments))
        except UnavailableError:
            IMAGE_OUTAGES.inc()
            raise
        except TimeoutError as error:
            IMAGE_OUTAGES.inc()
            raise UnavailableError(
                "the site's image directory or bucket did not respond within "
                f"{self._timeout_seconds:g} s"
            ) from error


def _encode_preview(image: StoredImage, max_side: int) -> Download:
    metadata, pixels = create_preview(image.fetch_file(), max_side)
    fields = {"metadata": msgspec.json.encode(metadata)}
    return Download(*encode_multipart_formdata({**fields, "pixels": ("pixels", pixels)}))


@functools.lru_cache(_PREFETCH_COUNT + 12)
def _get_cached_preview(image: StoredImage) -> Download:
    return _encode_preview(image, _PREVIEW_SIDE)


class ImageApi:
    def __init__(self, services: SiteServices) -> None:
        self._queue = services.queue
        self._config = services.config
        # A separate pool bounds the memory of decoded images, and cannot delay a round's threads.
        self._executor = ImageExecutor(_DECODER_THREAD_COUNT, _READ_TIMEOUT_SECONDS)
        self._store = services.store
        self._prefetch = CoalescedRead(self._prefetch_previews)

    @endpoint(
        "GET",
        "/v1/assignments/{assignment_id}/image",
        EXPERT + OPERATOR,
        "image/*",
        unrecorded_roles=EXPERT,
    )
    async def get_image(self, account: Account, assignment_id: AssignmentId) -> Download:
        """Return the image file of an assignment. An expert must have claimed it."""
        image_uri = await self._get_image_uri(account, assignment_id)
        return await self._executor.run_call(self._read_file, image_uri)

    @endpoint(
        "GET",
        "/v1/assignments/{assignment_id}/preview",
        EXPERT + OPERATOR,
        "multipart/form-data",
        unrecorded_roles=EXPERT,
    )
    async def get_preview(
        self, account: Account, assignment_id: AssignmentId, max_side: PixelCount = _PREVIEW_SIDE
    ) -> Download | None:
        """Return the decoded image as `metadata` and `pixels`, or 204 without an `image_uri`."""
        image_uri = await self._get_image_uri(account, assignment_id)
        if image_uri is None:
            return None
        self._prefetch.start_read()
        return await self._executor.run_call(self._read_preview, image_uri, max_side)

    async def _prefetch_previews(self) -> None:
        """Decode the next frames here. Before its claim, no frame may be sent to an expert."""
        await asyncio.sleep(_PREFETCH_DELAY_SECONDS)
        assignment_ids = await list_next_assignment_ids(self._store, _PREFETCH_COUNT)
        assignments = await read_assignments(self._store, assignment_ids)
        for item in (item for item in assignments if item.state == "queued"):
            with contextlib.suppress(FedlabelError):
                image_uri = item.frame.image_uri
                await self._executor.run_call(self._read_preview, image_uri, _PREVIEW_SIDE)

    async def _get_image_uri(self, account: Account, assignment_id: str) -> str | None:
        assignment = await self._queue.get_assignment(assignment_id)
        if account.role == "expert" and assignment.expert != account.name:
            raise ForbiddenError(f"assignment {assignment_id} is not claimed by this expert")
        return assignment.frame.image_uri

    def _resolve_image(self, image_uri: str | None) -> StoredImage:
        return resolve_image(self._config.image_directory, self._config.image_buckets, image_uri)

    def _read_file(self, image_uri: str | None) -> Download:
        image = self._resolve_image(image_uri)
        return Download(read_content(image.fetch_file()), image.media_type)

    def _read_preview(self, image_uri: str | None, max_side: int) -> Download:
        image = self._resolve_image(image_uri)
        if max_side == _PREVIEW_SIDE:
            return _get_cached_preview(image)
        return _encode_preview(image, max_side)
