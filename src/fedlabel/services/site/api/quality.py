"""The site's quality report and its test file."""

import posixpath
from typing import Annotated

import numpy as np

from fedlabel.errors import TooLargeError
from fedlabel.services.site.api.imports import MAX_LABEL_FILE_BYTES, read_label_file
from fedlabel.services.site.api.models import Threshold, get_local_version
from fedlabel.services.site.api.services import SiteApi
from fedlabel.services.site.evaluation.estimates import VersionEstimate
from fedlabel.services.site.evaluation.held_out import HELD_OUT_KEY, HeldOutSet, write_held_out
from fedlabel.services.site.evaluation.quality import QualityReport
from fedlabel.services.site.frame_lookup import hash_batch, mask_erased_uploads
from fedlabel.services.web.bodies import SpooledBody
from fedlabel.services.web.endpoints import OBSERVER, OPERATOR, Index, WritePolicy, endpoint
from fedlabel.services.worker.erased_units import list_erased_units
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
        units = await self._resolve_units(batch)
        features, directories = batch.features.astype(np.float32), _hash_directories(batch, units)
        frame_ids = batch.frame_ids.to_pylist() if batch.has_ids else []
        held_out = HeldOutSet(units, features, np.array(labels, np.int64), directories, frame_ids)
        if len(await list_erased_units(self._services.store)):
            hashes, pool = hash_batch(batch), self._services.pool
            is_erased = await mask_erased_uploads(pool, hashes.vectors)
            if batch.has_ids:
                is_erased |= await mask_erased_uploads(pool, hashes.frame_ids)
            held_out = held_out.select_rows(~is_erased)
        await write_held_out(self._services.store, held_out)
        return await self._services.monitor.refresh_report()

    @endpoint("DELETE", "/v1/quality/test-file", OPERATOR)
    async def remove_test_file(self) -> None:
        """Remove the test file, if there is one."""
        await write_held_out(self._services.store, HeldOutSet())

    async def _resolve_units(self, batch: FrameBatch) -> np.ndarray:
        """A row without `group_id` gets its pool frame's unit, which is unknown after expiry."""
        hashes, frame_ids = hash_batch(batch), batch.frame_ids.to_pylist()
        units, rows = hashes.units.copy(), np.flatnonzero(hashes.units == hashes.frame_ids)
        if not batch.has_ids:
            units[rows] = mix_bits(units[rows])  # Matches no id.
        elif len(rows):
            frames = await self._services.pool.find_frames([frame_ids[row] for row in rows])
            pool_units = {frame.frame_id: frame.unit for frame in frames}
            for row in rows:
                units[row] = pool_units.get(frame_ids[row], units[row])
        return units
