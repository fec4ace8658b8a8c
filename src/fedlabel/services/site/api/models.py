"""Published model versions."""

import asyncio
import contextlib
from datetime import datetime

import msgspec

from fedlabel.core.federation import Federation
from fedlabel.errors import NotFoundError, UnavailableError
from fedlabel.learning.model.classifier import Classifier
from fedlabel.services.protocol.models import Approval
from fedlabel.services.site.api.services import SiteServices
from fedlabel.services.site.extractor_pin import ExtractorPin
from fedlabel.services.site.latest_version import confirm_latest_version
from fedlabel.services.web.accounts import Account
from fedlabel.services.web.documents import ModelVersion, convert_time, describe_model
from fedlabel.services.web.endpoints import EXPERT, OPERATOR, Download, Index, endpoint
from fedlabel.storage.tables.feature_order import FeatureOrder

_ONNX_TYPE = "application/octet-stream"
_DELIVERY_POLL_COUNT = 40
_DELIVERY_POLL_SECONDS = 0.05


class ApprovalRequest(msgspec.Struct, frozen=True):
    version: Index


class ApprovedVersion(ModelVersion, frozen=True):
    approved_by: str
    approved_at: datetime | None


def _export_classifier(
    classifier: Classifier,
    version: int,
    federation: Federation,
    feature_order: FeatureOrder,
    pin: ExtractorPin,
) -> bytes:
    # Imported on first use, because most site servers never need the onnx library.
    from fedlabel.learning.model import onnx_inference
    from fedlabel.learning.model.onnx_export import export_onnx

    content, classes = export_onnx(classifier), federation.classes[: classifier.class_count]
    aliases = {old: new for old, new in federation.former_class_names.items() if new in classes}
    for key, value in (
        (onnx_inference.VERSION_KEY, version),
        (onnx_inference.CLASSES_KEY, classes),
        (onnx_inference.FORMER_CLASSES_KEY, aliases),
        (onnx_inference.FEATURE_NAMES_KEY, feature_order.get_names()),
        (onnx_inference.EXTRACTOR_KEY, pin.get_settings()),
    ):
        content = onnx_inference.add_metadata(content, key, value)
    return content


class ModelApi:
    def __init__(self, services: SiteServices) -> None:
        self._get_extractor_pin = services.get_extractor_pin
        self._models = services.models
        self._clock = services.clock
        self._get_federation = services.get_federation
        self._services = services
        self._get_feature_order = services.get_feature_order

    @endpoint("GET", "/v1/models/latest", OPERATOR + EXPERT)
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
        raise UnavailableError(f"model version {version} has not reached this site yet")

    @endpoint("GET", "/v1/models/approved", OPERATOR + EXPERT)
    async def get_approved_model(self) -> ApprovedVersion:
        """Return this site's production version, also while the site is cut off."""
        approval = await self._models.get_approval()
        if approval is None:
            raise NotFoundError("this site has approved no version; run `fedlabel model approve`")
        return await self._describe_approval(approval)

    @endpoint("PUT", "/v1/models/approved", OPERATOR)
    async def approve_model(self, account: Account, body: ApprovalRequest) -> ApprovedVersion:
        """Choose this site's production version. Its weights are never deleted."""
        approval = Approval(body.version, account.name, self._clock())
        await self._models.save_approval(approval)
        return await self._describe_approval(approval)

    @endpoint("GET", "/v1/models/{version}", OPERATOR + EXPERT)
    async def get_model(self, version: Index) -> ModelVersion:
        """Return the rounds and sites that a version includes."""
        return describe_model(await self._models.get_lineage(version))

    @endpoint("GET", "/v1/models/{version}/onnx", OPERATOR + EXPERT, download_type=_ONNX_TYPE)
    async def download_model(self, version: Index) -> Download:
        """Return a version as ONNX: raw float32 features in, class probabilities out."""
        classifier = await self._models.get_classifier(version)
        federation, order = self._get_federation(), self._get_feature_order()
        content = await asyncio.to_thread(
            _export_classifier, classifier, version, federation, order, self._get_extractor_pin()
        )
        return Download(content, _ONNX_TYPE)

    async def _describe_approval(self, approval: Approval) -> ApprovedVersion:
        return ApprovedVersion(
            **msgspec.structs.asdict(await self.get_model(approval.version)),
            approved_by=approval.approved_by,
            approved_at=convert_time(approval.approved_at),
        )
