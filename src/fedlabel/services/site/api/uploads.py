"""Uploads of frames and of existing labels."""

import asyncio
import math
from typing import Annotated

import msgspec

from fedlabel.errors import InvalidInputError
from fedlabel.services.site.api.services import SiteServices
from fedlabel.services.site.upload_totals import record_upload
from fedlabel.services.web.bodies import SpooledBody
from fedlabel.services.web.endpoints import OPERATOR, Index, endpoint
from fedlabel.services.web.problems import TooLargeError
from fedlabel.storage.pool.hashing import hash_unit
from fedlabel.storage.pool.interface import Frame
from fedlabel.storage.tables.frames import FrameBatch, IngestResult
from fedlabel.storage.tables.labeled import read_labeled_frames
from fedlabel.storage.tables.partial_file import PartialFile

MAX_FRAME_FILE_BYTES = 16 * 1024**3
MAX_LABEL_FILE_BYTES = 256 * 1024**2
MAX_LABEL_FILE_ROW_COUNT = 50_000


class LabelImportResult(msgspec.Struct, frozen=True):
    """`duplicate_count` counts the rows whose unit already has a label or an assignment."""

    imported_count: int
    duplicate_count: int


class UploadApi:
    def __init__(self, services: SiteServices) -> None:
        self._services = services

    @endpoint("POST", "/v1/frames", OPERATOR)
    async def upload_frames(
        self, upload: Annotated[SpooledBody, MAX_FRAME_FILE_BYTES], footer_bytes: Index = 0
    ) -> IngestResult:
        """Add a Parquet or CSV file of frames to the pool, and respond once they are durable.

        With `footer_bytes`, the body holds that many of the last bytes of a Parquet file, and then
        the earlier ones. If they cover its footer and at least 64 KiB, the file is processed while
        it arrives.
        """
        source = (
            _describe_partial_file(upload, footer_bytes)
            if footer_bytes
            else await upload.wait_for_file()
        )
        feature_names = self._services.get_federation().feature_names
        await self._services.store.verify_watermarks()
        result = await self._services.uploads.ingest_file(source, feature_names)
        await record_upload(self._services.store, result, self._services.clock())
        await self._services.store.verify_watermarks()
        return result

    @endpoint("POST", "/v1/labels", OPERATOR)
    async def import_labels(
        self, upload: Annotated[SpooledBody, MAX_LABEL_FILE_BYTES]
    ) -> LabelImportResult:
        """Import existing labels from a Parquet or CSV file with `frame_id` and `label`.

        A frame that is in the pool keeps the pool's features and group. Any other frame needs its
        features in the file. A file with an invalid row imports nothing.
        """
        federation = self._services.get_federation()
        batch, labels = await asyncio.to_thread(
            read_labeled_frames,
            await upload.wait_for_file(),
            federation.feature_count,
            federation.classes,
            require_features=False,
        )
        if len(batch) > MAX_LABEL_FILE_ROW_COUNT:
            raise TooLargeError(
                f"the file has {len(batch):,} labels; split it into files of at most "
                f"{MAX_LABEL_FILE_ROW_COUNT:,}"
            )
        batch = await asyncio.to_thread(self._services.get_feature_order().align_batch, batch)
        pool_frames = await self._services.pool.find_frames(batch.frame_ids.to_pylist())
        labeled_frames = await asyncio.to_thread(_match_frames, batch, labels.tolist(), pool_frames)
        imported_count = await self._services.queue.import_labels(labeled_frames)
        return LabelImportResult(imported_count, len(batch) - imported_count)


def _describe_partial_file(upload: SpooledBody, footer_bytes: int) -> PartialFile:
    if upload.byte_count is None or upload.byte_count < footer_bytes:
        raise InvalidInputError(
            f"footer_bytes {footer_bytes} needs a Content-Length of at least that size, "
            "and no Content-Encoding"
        )
    return PartialFile(upload.path, upload.byte_count, footer_bytes)


def _convert_row(batch: FrameBatch, row_index: int) -> Frame:
    frame_id = batch.frame_ids[row_index].as_py()
    if batch.features.shape[1] == 0:
        raise InvalidInputError(
            f"frame_id {frame_id!r} is not in the pool; upload the frame first, "
            "or add the features to the label file"
        )
    group_id = None if batch.group_ids is None else batch.group_ids[row_index].as_py()
    time = math.nan if batch.captured_at is None else float(batch.captured_at[row_index])
    unit, captured_at = hash_unit(frame_id, group_id), None if math.isnan(time) else time
    return Frame(unit, frame_id, batch.features[row_index], group_id, captured_at)


def _match_frames(
    batch: FrameBatch, labels: list[int], pool_frames: list[Frame]
) -> list[tuple[Frame, int]]:
    """Return the first labeled frame of each unit and of each feature vector in `batch`."""
    frames_by_id = {frame.frame_id: frame for frame in pool_frames}
    labels_by_id: dict[str, int] = {}
    units_by_vector: dict[bytes, int] = {}
    rows_by_unit: dict[int, tuple[Frame, int]] = {}
    for row_index, frame_id in enumerate(batch.frame_ids.to_pylist()):
        label = labels[row_index]
        if labels_by_id.setdefault(frame_id, label) != label:
            raise InvalidInputError(f"frame_id {frame_id!r} has two different labels; keep one")
        frame = frames_by_id.get(frame_id) or _convert_row(batch, row_index)
        if units_by_vector.setdefault(frame.features.tobytes(), frame.unit) == frame.unit:
            rows_by_unit.setdefault(frame.unit, (frame, label))
    return list(rows_by_unit.values())
