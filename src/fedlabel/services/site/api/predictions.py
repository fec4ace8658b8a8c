"""Verdicts by the site's approved version. They need neither the alliance nor the workers."""

import asyncio
import functools
import hashlib
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from typing import Annotated

from msgspec.structs import replace

from fedlabel.errors import ConflictError, TooLargeError
from fedlabel.learning.model.classifier import Classifier, predict_probabilities
from fedlabel.services.predictions import ProductionModel, VerdictList
from fedlabel.services.site.api.exports import (
    ONNX_TYPE,
    check_extractor,
    describe_version,
    export_classifier,
    get_public_metadata,
)
from fedlabel.services.site.api.models import APPROVAL_LEASE_SECONDS
from fedlabel.services.site.api.services import SiteApi, SiteServices
from fedlabel.services.web.accounts import Account
from fedlabel.services.web.bodies import MAX_SMALL_CONTENT_BYTES
from fedlabel.services.web.concurrency import CoalescedRead
from fedlabel.services.web.endpoints import CAMERA, EXPERT, Download, endpoint
from fedlabel.storage.tables.frames import FrameBatch

MAX_FILE_BYTES = 128 * 1024**2
MAX_FRAME_COUNT = 100_000


@dataclass
class _ApprovedModel:
    inputs: object
    """The model is loaded again when this changes."""
    classifier: Classifier
    model: ProductionModel
    _exports: dict[bool, tuple[bytes, str]] = field(default_factory=dict)

    def export_model(self, has_pool_profile: bool) -> tuple[bytes, str]:
        """Return the ONNX file and its digest. The first call blocks."""
        if has_pool_profile not in self._exports:
            metadata = self.model.metadata
            metadata = metadata if has_pool_profile else replace(metadata, pool_profile=b"")
            content = export_classifier(self.classifier, metadata)
            self._exports[has_pool_profile] = content, hashlib.sha256(content).hexdigest()
        return self._exports[has_pool_profile]


def _read_batches(model: ProductionModel, content: bytes) -> Iterator[FrameBatch]:
    frame_count = 0
    for batch in model.read_table(content):
        frame_count += len(batch)
        if frame_count > MAX_FRAME_COUNT:
            raise TooLargeError(
                f"a request may have {MAX_FRAME_COUNT:,} frames; use `fedlabel predict` for more"
            )
        yield batch


class PredictionApi(SiteApi):
    def __init__(self, services: SiteServices) -> None:
        super().__init__(services)
        self._approved: _ApprovedModel | None = None
        self._expiry_time = 0.0
        self._refresh = CoalescedRead(self._refresh_model)
        # A pack must not queue behind a large file, or behind the threads of a round.
        self._small_executor = ThreadPoolExecutor(1, "predict")
        self._large_executor = ThreadPoolExecutor(1, "predict-large")

    @endpoint("POST", "/v1/predictions", CAMERA, write_policy=None, unrecorded_roles=CAMERA)
    async def predict_groups(
        self, content: Annotated[bytes, MAX_FILE_BYTES], extractor: str = ""
    ) -> VerdictList:
        """Return a verdict on each group of a Parquet or CSV file, and store nothing.

        Gives 409 unless a trained version is approved, and 400 if any row is invalid. `extractor`
        is that of an upload.
        """
        model = (await self._get_approved()).model
        check_extractor(self._services, model.metadata, extractor)
        is_small = len(content) <= MAX_SMALL_CONTENT_BYTES
        executor = self._small_executor if is_small else self._large_executor
        batches = _read_batches(model, content)
        return await asyncio.wrap_future(executor.submit(model.predict_groups, batches))

    @endpoint("GET", "/v1/predictions/model", CAMERA + EXPERT, download_type=ONNX_TYPE)
    async def download_production_model(
        self, account: Account, known_digest: str = ""
    ) -> Download | None:
        """Return the approved version as ONNX, or 204 if its SHA-256 in hex is `known_digest`.

        Only an operator's file has the pool summary, which reveals pool frames.
        """
        approved = await self._get_approved()
        content, digest = await asyncio.to_thread(approved.export_model, account.role == "operator")
        return None if digest == known_digest else Download(content, ONNX_TYPE)

    async def _get_approved(self) -> _ApprovedModel:
        """Under steady traffic the lease never expires, so no request waits for the store."""
        remaining_seconds = self._expiry_time - time.monotonic()
        if self._approved is None or remaining_seconds <= 0:
            return await self._refresh.read()
        if remaining_seconds < APPROVAL_LEASE_SECONDS / 2:
            self._refresh.start_read()
        return self._approved

    async def _refresh_model(self) -> _ApprovedModel:
        services, start_time = self._services, time.monotonic()
        approval, revision = await services.models.read_approval()
        if approval is None:
            raise ConflictError("this site has approved no version; run `fedlabel model approve`")
        inputs = (
            revision,
            approval,
            services.get_federation().classes,
            get_public_metadata(services),
        )
        if self._approved is None or self._approved.inputs != inputs:
            classifier = await services.models.get_classifier(approval.version)
            metadata = await describe_version(services, approval.version, classifier, approval)
            predict = functools.partial(predict_probabilities, classifier)
            model = ProductionModel(predict, classifier.feature_count, metadata)
            self._approved = _ApprovedModel(inputs, classifier, model)
        self._expiry_time = start_time + APPROVAL_LEASE_SECONDS
        return self._approved
