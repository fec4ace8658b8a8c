"""Published model versions."""

import asyncio
import contextlib

from fedlabel.errors import NotFoundError, UnavailableError
from fedlabel.learning.model.classifier import Classifier
from fedlabel.services.site.api.services import SiteServices
from fedlabel.services.web.documents import ModelVersion, describe_model
from fedlabel.services.web.endpoints import EXPERT, OPERATOR, Download, Index, endpoint
from fedlabel.storage.tables.feature_order import FeatureOrder

_ONNX_TYPE = "application/octet-stream"
_DELIVERY_POLL_COUNT = 40
_DELIVERY_POLL_SECONDS = 0.05


def _export_classifier(classifier: Classifier, feature_order: FeatureOrder) -> bytes:
    # Imported on first use, because most site servers never need the onnx library.
    from fedlabel.learning.model.onnx_export import export_onnx
    from fedlabel.learning.model.onnx_inference import FEATURE_NAMES_KEY, add_metadata

    return add_metadata(export_onnx(classifier), FEATURE_NAMES_KEY, feature_order.get_names())


class ModelApi:
    def __init__(self, services: SiteServices) -> None:
        self._models = services.models
        self._uplink = services.uplink
        self._get_feature_order = services.get_feature_order

    @endpoint("GET", "/v1/models/latest", OPERATOR + EXPERT)
    async def get_latest_model(self) -> ModelVersion:
        """Return the alliance's latest version, never one older than any site has returned.

        Gives 404 before the first version, and 503 while the site is cut off from the alliance.
        """
        version = await self._confirm_version()
        if version is None:
            raise NotFoundError("no round has published a model version yet")
        for _ in range(_DELIVERY_POLL_COUNT):
            with contextlib.suppress(NotFoundError):
                return await self.get_model(version)
            await asyncio.sleep(_DELIVERY_POLL_SECONDS)
        raise UnavailableError(f"model version {version} has not reached this site yet")

    @endpoint("GET", "/v1/models/{version}", OPERATOR + EXPERT)
    async def get_model(self, version: Index) -> ModelVersion:
        """Return the rounds and sites that a version includes."""
        return describe_model(await self._models.get_lineage(version))

    @endpoint("GET", "/v1/models/{version}/onnx", OPERATOR + EXPERT, download_type=_ONNX_TYPE)
    async def download_model(self, version: Index) -> Download:
        """Return a version as ONNX: raw float32 features in, class probabilities out."""
        classifier = await self._models.get_classifier(version)
        content = await asyncio.to_thread(_export_classifier, classifier, self._get_feature_order())
        return Download(content, _ONNX_TYPE)

    async def _confirm_version(self) -> int | None:
        """Return the alliance's latest version, unless its store lacks one that this site has."""
        version = await self._uplink.confirm_latest_version()
        next_version = (version or 0) + 1
        with contextlib.suppress(NotFoundError):
            await self._models.get_lineage(next_version)
            version = await self._uplink.confirm_latest_version()
            if (version or 0) < next_version:
                raise UnavailableError(
                    f"the alliance store has regressed: it lacks model version {next_version}"
                )
        return version
