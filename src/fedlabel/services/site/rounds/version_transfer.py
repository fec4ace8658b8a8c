"""Exchanges the model versions that a snapshot has skipped.

Versions follow from the opened sums, so the coordinator that relays them learns nothing new.
"""

import contextlib
from collections.abc import Callable
from typing import Any

from msgspec.structs import replace

from fedlabel.core import codec
from fedlabel.core.federation import Federation
from fedlabel.core.lineage import Lineage
from fedlabel.core.masks import MaskingKey
from fedlabel.core.messages import Reply, VersionTransfer
from fedlabel.core.refusals import require
from fedlabel.core.replies import is_signed_by, sign_reply
from fedlabel.errors import NotFoundError
from fedlabel.learning.model.classifier import Classifier
from fedlabel.services.protocol.models import ModelRegistry

_MAX_LISTED_VERSION_COUNT = 256


def _compute_context(version: int, model: bytes) -> bytes:
    return codec.compute_digest(("model", version, model))


class VersionTransferHandler:
    def __init__(
        self, site_name: str, get_key: Callable[[Federation], MaskingKey], models: ModelRegistry
    ) -> None:
        self._site_name = site_name
        self._get_key = get_key
        self._models = models
        self._checked_version = 0
        self._missing_count = 0
        """Includes the versions from before the site joined."""
        self._missing_versions: tuple[int, ...] = ()

    async def list_missing_versions(self, latest_version: int) -> tuple[int, ...]:
        """Return `Reply.missing_versions`. Without a gap, only a new version causes a read."""
        if self._missing_versions or latest_version != self._checked_version:
            missing_count = await self._models.count_missing_versions()
            if missing_count != self._missing_count:
                self._missing_versions = await self._models.list_missing_versions(
                    self._site_name, _MAX_LISTED_VERSION_COUNT
                )
            self._checked_version, self._missing_count = latest_version, missing_count
        return self._missing_versions

    async def handle_transfer(
        self, transfer: VersionTransfer, reply: Reply, local: Federation, latest_version: int
    ) -> Reply:
        """Store the version in `transfer.source`, or else return this site's copy of it."""
        version = transfer.version
        require(self._site_name in local.site_names, "this site has left", "unapproved_federation")
        if version > latest_version:
            return replace(reply, status="behind")
        if (source := transfer.source) is None:
            reply = replace(reply, model=await self._encode_version(version))
            context = _compute_context(version, reply.model)
            return sign_reply(reply, context, self._get_key(local))
        context = _compute_context(version, source.model)
        is_signed = any(is_signed_by(source, context, site) for site in local.members)
        require(is_signed, f"no member has signed the copy of model version {version}")
        if version in await self.list_missing_versions(latest_version):
            model_type: Any = tuple[Lineage, Classifier | None]
            await self._models.backfill_version(*codec.decode(source.model, model_type))
        return replace(reply, missing_versions=await self.list_missing_versions(latest_version))

    async def _encode_version(self, version: int) -> bytes:
        lineage, classifier = None, None
        with contextlib.suppress(NotFoundError):
            lineage = await self._models.get_lineage(version)
            # Weights that only an approval retains would disclose that approval.
            classifier = await self._models.get_classifier(version, uses_approved_arrays=False)
        return codec.encode((lineage, classifier)) if lineage else b""
