"""Published model versions."""

import asyncio
import contextlib
from datetime import datetime
from typing import Annotated

import msgspec

from fedlabel.errors import ForbiddenError, NotFoundError, UnavailableError
from fedlabel.learning.model.classifier import Classifier
from fedlabel.services.protocol.models import VERSION_APPROVAL_PREFIX, Approval
from fedlabel.services.site.api.exports import (
    ONNX_TYPE,
    describe_classifier,
    describe_version,
    export_classifier,
    review_version,
)
from fedlabel.services.site.api.services import SiteServices
from fedlabel.services.site.evaluation import local_fits
from fedlabel.services.site.latest_version import confirm_latest_version
from fedlabel.services.web.accounts import Account
from fedlabel.services.web.documents import ModelVersion, convert_time, describe_model
from fedlabel.services.web.endpoints import EXPERT, OPERATOR, Download, Index, WritePolicy, endpoint
from fedlabel.services.web.fencing import get_request_fence

APPROVAL_LEASE_SECONDS = 1.0
"""A replica predicts by an approval for this long after reading it. A new one waits as long."""
_DELIVERY_POLL_COUNT = 40
_DELIVERY_POLL_SECONDS = 0.05

Threshold = Annotated[float, msgspec.Meta(ge=0, le=1)]


class ApprovalRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Without `threshold`, the site estimates one from its labels."""

    version: Index
    threshold: Threshold | None = None


class ApprovedVersion(ModelVersion, frozen=True):
    """A frame is an alarm if its probability of any defect reaches `threshold`.

    If its likeliest defect is in `class_thresholds`, that value applies instead.
    """

    approved_by: str
    approved_at: datetime | None
    threshold: float
    class_thresholds: dict[str, float]
    warnings: list[str]


async def get_local_version(services: SiteServices) -> int:
    if version := await services.models.get_latest_version():
        return version
    raise NotFoundError("no round has published a model version yet")


async def fit_current_site_model(
    services: SiteServices, version: int
) -> tuple[Classifier, local_fits.ModelReview]:
    pool, store = await services.pool.get_status(), services.store
    if pool.frame_count and pool.unavailable_shard_count == pool.shard_count:
        raise UnavailableError("the site model needs a sample of the pool; start the workers")
    async with services.model_lock:
        classifier, _ = await local_fits.create_site_model(store, services.pool, version)
        classes = await services.list_model_classes()
        return classifier, await local_fits.review_classifier(store, version, classifier, classes)


class ModelApi:
    def __init__(self, services: SiteServices) -> None:
        self._services = services
        self._models = services.models
        self._store = services.store

    @endpoint("GET", "/v1/models/latest", OPERATOR + EXPERT, unrecorded_roles=OPERATOR + EXPERT)
    async def get_latest_model(self) -> ModelVersion:
        """Return the alliance's latest version, never one older than any site has returned.

        Gives 404 before the first version, and 503 while the site is cut off from the alliance.
        """
        version = await confirm_latest_version(self._services)
        if version is None:
            raise NotFoundError("no round has published a model version yet")
        for _ in range(_DELIVERY_POLL_COUNT):
            with contextlib.suppress(NotFoundError):
                return await self.get_model(version)
            await asyncio.sleep(_DELIVERY_POLL_SECONDS)
        if await self._services.has_departed() and (own := await self._models.get_latest_version()):
            raise UnavailableError(
                f"this site is suspended or has left the alliance, so it lacks model version "
                f"{version}; request its last version, as with `model export --version {own}`"
            )
        raise UnavailableError(f"model version {version} has not reached this site yet")

    @endpoint("GET", "/v1/models/approved", OPERATOR + EXPERT, unrecorded_roles=OPERATOR + EXPERT)
    async def get_approved_model(self) -> ApprovedVersion:
        """Return this site's production version, also while the site is cut off."""
        approval = await self._models.get_approval()
        if approval is None:
            raise NotFoundError("this site has approved no version; run `fedlabel model approve`")
        return await self._describe_approval(approval)

    @endpoint(
        "PUT",
        "/v1/models/approved",
        OPERATOR,
        write_policy=WritePolicy(f"{VERSION_APPROVAL_PREFIX}*"),
    )
    async def approve_model(self, account: Account, body: ApprovalRequest) -> ApprovedVersion:
        """Choose this site's production version and threshold. Its weights are never deleted."""
        if get_request_fence().is_repeat:
            await asyncio.sleep(APPROVAL_LEASE_SECONDS)
            return await self.get_approved_model()
        services, classes = self._services, await self._services.list_model_classes()
        classifier = await self._models.get_classifier(body.version)
        sequence = await services.pool.get_sequence()
        profile_revision = await self._models.read_profile_revision()
        review, profile = await asyncio.gather(
            local_fits.review_classifier(
                self._store, body.version, classifier, classes, body.threshold
            ),
            local_fits.measure_pool_profile(services.pool, sequence),
        )
        approval = Approval(
            body.version,
            account.name,
            services.clock(),
            review.thresholds.common,
            review.is_trained,
            review.warnings,
            review.thresholds.by_class,
            sequence,
        )
        await self._models.save_approval(approval, profile, profile_revision)
        await asyncio.sleep(APPROVAL_LEASE_SECONDS)
        return await self._describe_approval(approval)

    @endpoint("GET", "/v1/site-model/onnx", OPERATOR, download_type=ONNX_TYPE)
    async def download_site_model(self, version: Index = 0) -> Download:
        """Return `version`, by default the latest, refitted on this site's current labels.

        It is not private, and must stay at the site.
        """
        services = self._services
        version = version or await get_local_version(services)
        classifier, review = await fit_current_site_model(services, version)
        profile = await local_fits.measure_pool_profile(services.pool)
        metadata = await describe_classifier(services, version, classifier, review, profile)
        return Download(await asyncio.to_thread(export_classifier, classifier, metadata), ONNX_TYPE)

    @endpoint("GET", "/v1/models/{version}", OPERATOR + EXPERT, unrecorded_roles=OPERATOR + EXPERT)
    async def get_model(self, version: Index) -> ModelVersion:
        """Return the rounds and sites that a version includes."""
        return describe_model(await self._models.get_lineage(version))

    @endpoint("GET", "/v1/models/{version}/onnx", OPERATOR + EXPERT, download_type=ONNX_TYPE)
    async def download_model(
        self,
        account: Account,
        version: Index,
        with_threshold: bool = False,
        with_pool_summary: bool = False,
    ) -> Download:
        """Return a version as ONNX: raw float32 features in, class probabilities out.

        The file is the same at all sites, unless `with_threshold` adds this site's alarm threshold
        and its warnings. `with_pool_summary` adds these and a summary that reveals pool frames,
        and needs an operator.
        """
        services, classifier = self._services, await self._models.get_classifier(version)
        if with_pool_summary:
            if account.role != "operator":
                raise ForbiddenError("with_pool_summary needs an operator's token")
            approval = await self._models.get_approval()
            metadata = await describe_version(services, version, classifier, approval)
        elif with_threshold:
            review = await review_version(services, version, await self._models.get_approval())
            metadata = await describe_classifier(services, version, classifier, review)
        else:
            metadata = await describe_classifier(services, version, classifier)
        return Download(await asyncio.to_thread(export_classifier, classifier, metadata), ONNX_TYPE)

    async def _describe_approval(self, approval: Approval) -> ApprovedVersion:
        version, classes = approval.version, await self._services.list_model_classes()
        lineage = await self.get_model(version)
        review = await local_fits.get_version_review(self._store, version, classes, approval)
        return ApprovedVersion(
            **msgspec.structs.asdict(lineage),
            approved_by=approval.approved_by,
            approved_at=convert_time(approval.approved_at),
            threshold=review.thresholds.common,
            class_thresholds=review.thresholds.name_exceptions(classes),
            warnings=review.list_warnings(version),
        )
