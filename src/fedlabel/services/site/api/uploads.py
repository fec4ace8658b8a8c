"""Uploads of frames."""

import asyncio
import math
import time
from collections.abc import Awaitable, Callable
from typing import Annotated

from fedlabel.errors import InvalidInputError
from fedlabel.services.site.api.services import SiteServices
from fedlabel.services.site.upload_queue import Sender
from fedlabel.services.web.accounts import Account
from fedlabel.services.web.bodies import SpooledBody
from fedlabel.services.web.endpoints import CAMERA, Index, endpoint
from fedlabel.storage.tables.frames import IngestResult
from fedlabel.storage.tables.partial_file import PartialFile, check_parquet_start

MAX_FRAME_FILE_BYTES = 16 * 1024**3
_VERIFICATION_SECONDS = 0.25
"""A check for a rollback is valid this long, because a store takes longer to restart."""


class UploadApi:
    def __init__(self, services: SiteServices) -> None:
        self._services = services
        self._verified_at = -math.inf

    # An upload overwrites nothing, and the upload process confirms the account in each commit.
    @endpoint(
        "POST",
        "/v1/frames",
        CAMERA,
        admits_small_uploads=True,
        write_policy=None,
        unrecorded_roles=CAMERA,
    )
    async def upload_frames(
        self,
        account: Account,
        upload: Annotated[SpooledBody, MAX_FRAME_FILE_BYTES],
        footer_bytes: Index = 0,
        extractor: str = "",
        omitted_count: Index = 0,
    ) -> IngestResult:
        """Add a Parquet or CSV file of frames to the pool, and respond once they are durable.

        With `footer_bytes`, the body holds that many of the last bytes of a Parquet file, and then
        the earlier ones. If they cover its footer and at least 64 KiB, the file is processed while
        it arrives.

        If the federation pins an image extractor, `extractor` must repeat its settings as JSON.

        The dashboard counts `omitted_count`, the invalid rows that the caller removed, as rejected.
        """
        pin = self._services.get_extractor_pin()
        if extractor or pin.declared:
            await asyncio.to_thread(pin.check_upload, extractor)
        source = (
            _describe_partial_file(upload, footer_bytes)
            if footer_bytes
            else await upload.wait_for_file()
        )
        feature_names = self._services.get_federation().feature_names
        if time.monotonic() - self._verified_at > _VERIFICATION_SECONDS:
            await self._verify_store(self._services.store.verify_watermarks)
        sender = Sender(account, omitted_count)
        result = await self._services.uploads.ingest_file(source, feature_names, sender)
        await self._verify_store(self._services.store.confirm_upload)
        return result

    async def _verify_store(self, verify: Callable[[], Awaitable[None]]) -> None:
        start_time = time.monotonic()
        await verify()
        self._verified_at = max(self._verified_at, start_time)


def _describe_partial_file(upload: SpooledBody, footer_bytes: int) -> PartialFile | bytes:
    if upload.byte_count is None or upload.byte_count < footer_bytes:
        raise InvalidInputError(
            f"footer_bytes {footer_bytes} needs a Content-Length of at least that size, "
            "and no Content-Encoding"
        )
    if isinstance(upload.source, bytes):
        check_parquet_start(upload.source[footer_bytes:], footer_bytes)
        return upload.source[footer_bytes:] + upload.source[:footer_bytes]
    return PartialFile(upload.source, upload.byte_count, footer_bytes)
