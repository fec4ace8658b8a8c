"""The site's quality report and its test file."""

import asyncio
import posixpath
from typing import Annotated

import numpy as np

from fedlabel.errors import ConflictError, TooLargeError
from fedlabel.services.site.api.imports import MAX_LABEL_FILE_BYTES, read_label_file
from fedlabel.services.site.api.models import Threshold, get_local_version
from fedlabel.services.site.api.services import SiteApi
from fedlabel.services.site.evaluation.estimates import VersionEstimate
from fedlabel.services.site.evaluation.held_out import HELD_OUT_KEY, HeldOutSet, write_held_out
from fedlabel.services.site.evaluation.quality import QualityReport
from fedlabel.services.site.frame_lookup import hash_batch
from fedlabel.services.site.held_out_identity import register_test_rows
from fedlabel.services.web.bodies import SpooledBody
from fedlabel.services.web.endpoints import OBSERVER, OPERATOR, Index, WritePolicy, endpoint
from fedlabel.storage.pool.hashing import hash_units, mix_bits
from fedlabel.storage.pool.text import TextColumn
from fedlabel.storage.tables.frames import FrameBatch

MAX_TEST_VALUE_COUNT = 8_000_000


def _hash_directories(batch: FrameBatch, units: np.ndarray) -> np.ndarray:
    """Ingestion groups images by directory, whatever `group_id` the test file gives them."""
    if batch.image_uris is None:
        return units
    rows = zip(batch.frame_ids.to_pylist(), batch.image_uris.to_pylist(), strict=True)
    directories = [posixpath.dirname(uri) if uri == frame_id else "" for frame_id, uri in rows]
    return hash_units(units, TextColumn.from_strings(directories))


def _create_rows(batch: FrameBatch, labels: list[int]) -> HeldOutSet:
    hashes = hash_batch(batch)
    units, is_ungrouped = hashes.units.copy(), hashes.units == hashes.frame_ids
    if not batch.has_ids:
        units[is_ungrouped] = mix_bits(units[is_ungrouped])  # A row number must match no id.
    features, directories = batch.features.astype(np.float32), _hash_directories(batch, units)
    frame_ids = batch.frame_ids.to_pylist() if batch.has_ids else []
    return HeldOutSet(units, features, np.array(labels, np.int64), directories, frame_ids)


def _describe_unresolved(batch: FrameBatch, is_unresolved: np.ndarray) -> str:
    name = batch.frame_ids[int(is_unresolved.argmax())].as_py()
    row = f"frame_id {name!r}" if batch.has_ids else f"row {name}"
    return (
        f"the test file was not set, because {is_unresolved.sum():,} rows, such as {row}, were "
        "uploaded, and the site cannot find their groups any more, so an erasure would miss them. "
        "Give them the frame_id and group_id of their upload, or remove them"
    )


class QualityApi(SiteApi):
    @endpoint("GET", "/v1/quality", OBSERVER)
    async def get_quality(self) -> QualityReport:
        """Return estimates for the latest and the approved version, test figures and drift."""
        return await self._services.monitor.refresh_report()

    @endpoint("GET", "/v1/quality/estimate", OPERATOR)
    async def estimate_quality(
        self, version: Index = 0, threshold: Threshold | None = None
    ) -> VersionEstimate:
        """Estimate recall and false alarms on the pool, for `version` or else the latest.

        Without `threshold`, those approved with the version apply, or else the site's defaults.
        """
        version = version or await get_local_version(self._services)
        async with self._services.model_lock:
            return await self._services.monitor.estimate_version(version, threshold)

    @endpoint("PUT", "/v1/quality/test-file", OPERATOR, write_policy=WritePolicy(HELD_OUT_KEY))
    async def set_test_file(
        self, upload: Annotated[SpooledBody, MAX_LABEL_FILE_BYTES]
    ) -> QualityReport:
        """Replace the test file: Parquet or CSV with features and `label`. It is not trained on."""
        batch, labels = await read_label_file(self._services, upload, require_ids=False)
        if batch.features.size > MAX_TEST_VALUE_COUNT:
            max_row_count = MAX_TEST_VALUE_COUNT // batch.features.shape[1]
            raise TooLargeError(f"a test file may have {max_row_count:,} rows, not {len(batch):,}")
        store, held_out = self._services.store, await asyncio.to_thread(_create_rows, batch, labels)
        await self._services.participant.wait_for_punctual_round()  # Its load would show.
        identities = await register_test_rows(store, self._services.pool, held_out)
        if identities.is_unresolved.any():
            raise ConflictError(_describe_unresolved(batch, identities.is_unresolved))
        held_out = held_out.adopt_units(identities.registry).select_rows(~identities.is_erased)
        await write_held_out(store, held_out)
        return await self._services.monitor.refresh_report()

    @endpoint("DELETE", "/v1/quality/test-file", OPERATOR)
    async def remove_test_file(self) -> None:
        """Remove the test file, if there is one."""
        await write_held_out(self._services.store, HeldOutSet())
