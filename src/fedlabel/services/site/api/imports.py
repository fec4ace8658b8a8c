"""Imports of existing labels from a file."""

import asyncio
import math
from collections.abc import Sequence
from typing import Annotated

import msgspec

from fedlabel.errors import ConflictError, InvalidInputError
from fedlabel.services.site.api.services import SiteServices
from fedlabel.services.site.assignments import (
    ANSWERED_STATES,
    Assignment,
    format_assignment_id,
    read_assignments,
)
from fedlabel.services.site.corrections import Correction, classify_training, find_by_frame_ids
from fedlabel.services.site.import_guard import check_against_model
from fedlabel.services.site.import_registration import register_import
from fedlabel.services.web.accounts import Account
from fedlabel.services.web.bodies import SpooledBody
from fedlabel.services.web.endpoints import OPERATOR, endpoint
from fedlabel.storage.pool.hashing import hash_unit
from fedlabel.storage.pool.interface import Frame
from fedlabel.storage.tables.frames import FrameBatch
from fedlabel.storage.tables.labeled import TableLimits, read_labeled_frames

MAX_LABEL_FILE_BYTES = 256 * 1024**2
MAX_LABEL_FILE_ROW_COUNT = 50_000


class LabelImportResult(msgspec.Struct, frozen=True, omit_defaults=True):
    """`duplicate_count` counts the rows whose unit already has a label or an assignment.

    The other counts are present if the request had `replace`. `untrainable_count` counts the
    replaced labels whose unit has no privacy budget left.
    """

    imported_count: int
    duplicate_count: int
    replaced_count: int | None = None
    untrainable_count: int | None = None
    ignored_columns: list[str] = []


class ImportApi:
    def __init__(self, services: SiteServices) -> None:
        self._services = services

    @endpoint("POST", "/v1/labels", OPERATOR)
    async def import_labels(
        self,
        account: Account,
        upload: Annotated[SpooledBody, MAX_LABEL_FILE_BYTES],
        replace: bool = False,
        confirm: bool = False,
    ) -> LabelImportResult:
        """Import all labels of a Parquet or CSV file with `frame_id` and `label`, or none.

        A frame that the site holds keeps its features and group. Any other frame needs its
        features in the file. Gives 409 for a label that differs from a stored answer, unless
        `replace` is set, and for a file that contradicts the model, unless `confirm` is set.
        """
        services = self._services
        classes = services.get_federation().classes
        batch, labels = await read_label_file(services, upload, require_features=False)
        labels_by_id = _index_labels(batch, labels)
        frames = await asyncio.to_thread(_match_frames, batch, await self._find_frames(batch))
        assignment_ids = [format_assignment_id(frame.unit) for frame in frames]
        stored = await read_assignments(services.store, assignment_ids)
        changed = [
            (item, labels_by_id[item.frame.frame_id])
            for item in stored
            if item.state in ANSWERED_STATES
            and labels_by_id.get(item.frame.frame_id, item.label) != item.label
        ]
        if changed and not replace:
            raise ConflictError(_describe_conflicts(changed, classes))
        stored_units = {item.frame.unit for item in stored}
        new_rows = [
            (frame, labels_by_id[frame.frame_id])
            for frame in frames
            if frame.unit not in stored_units
        ]
        if not confirm:
            rows = new_rows + [(item.frame, label) for item, label in changed]
            await check_against_model(services.models, services.queue, classes, rows)
        await register_import(services, [frame for frame, _ in new_rows])
        accounts = (await services.participant.log.refresh()).ledger.labels
        now = services.clock()
        corrections = [
            Correction(item.assignment_id, label, account.name, now) for item, label in changed
        ]
        imported_count = await services.queue.import_labels(new_rows, corrections)
        duplicate_count = len(batch) - imported_count - len(changed)
        untrainable_count = sum(classify_training(item, accounts) == "none" for item, _ in changed)
        return LabelImportResult(
            imported_count,
            duplicate_count,
            len(changed) if replace else None,
            untrainable_count if replace else None,
            list(batch.ignored_columns),
        )

    async def _find_frames(self, batch: FrameBatch) -> list[Frame]:
        """Return the frames of `batch` that the pool holds, or else an assignment."""
        frame_ids = batch.frame_ids.to_pylist()
        frames = await self._services.pool.find_frames(frame_ids)
        if batch.group_ids is not None and batch.features.shape[1]:
            return frames
        missing_ids = set(frame_ids) - {frame.frame_id for frame in frames}
        assignments = await find_by_frame_ids(self._services.store, missing_ids)
        return frames + [assignment.frame for assignment in assignments]


async def read_label_file(
    services: SiteServices,
    upload: SpooledBody,
    require_ids: bool = True,
    require_features: bool = True,
) -> tuple[FrameBatch, list[int]]:
    """Return the frames of `upload` in the model's feature order, and their class indexes."""
    federation, order = services.get_federation(), services.get_feature_order()
    # Once a site has frames, optional columns with new names are metadata.
    accepts_new_names = require_features or await services.pool.get_sequence() == 0
    batch, labels = await asyncio.to_thread(
        read_labeled_frames,
        await upload.wait_for_file(),
        federation.feature_count,
        federation.classes,
        former_names=federation.former_class_names,
        require_ids=require_ids,
        require_features=require_features,
        rule=await asyncio.to_thread(order.create_rule, accepts_new_names=accepts_new_names),
        limits=TableLimits(MAX_LABEL_FILE_ROW_COUNT, MAX_LABEL_FILE_BYTES),
    )
    return await asyncio.to_thread(order.align_batch, batch), labels.tolist()


def _index_labels(batch: FrameBatch, labels: list[int]) -> dict[str, int]:
    labels_by_id: dict[str, int] = {}
    for frame_id, label in zip(batch.frame_ids.to_pylist(), labels, strict=True):
        if labels_by_id.setdefault(frame_id, label) != label:
            raise InvalidInputError(f"frame_id {frame_id!r} has two different labels; keep one")
    return labels_by_id


def _describe_conflicts(changed: Sequence[tuple[Assignment, int]], classes: Sequence[str]) -> str:
    first, label = changed[0]
    answer = first.state if first.label is None else repr(classes[first.label])
    return (
        f"nothing was imported, because the file differs from {len(changed):,} stored answers: "
        f"frame_id {first.frame.frame_id!r} is {answer}, not {classes[label]!r}. To correct them, "
        "repeat the import with --replace (replace=true in the API)"
    )


def _convert_row(batch: FrameBatch, row_index: int) -> Frame:
    frame_id = batch.frame_ids[row_index].as_py()
    if batch.features.shape[1] == 0:
        raise InvalidInputError(
            f"frame_id {frame_id!r} is not in the pool; upload the frame first, "
            "or add its features to the label file as a list, numbered or declared columns"
        )
    group_id = None if batch.group_ids is None else batch.group_ids[row_index].as_py()
    time = math.nan if batch.captured_at is None else float(batch.captured_at[row_index])
    unit, captured_at = hash_unit(frame_id, group_id), None if math.isnan(time) else time
    return Frame(unit, frame_id, batch.features[row_index], group_id, captured_at)


def _match_frames(batch: FrameBatch, known_frames: list[Frame]) -> list[Frame]:
    """Return the first frame of each unit and of each feature vector in `batch`."""
    frames_by_id = {frame.frame_id: frame for frame in known_frames}
    units_by_vector: dict[bytes, int] = {}
    frames_by_unit: dict[int, Frame] = {}
    for row_index, frame_id in enumerate(batch.frame_ids.to_pylist()):
        frame = frames_by_id.get(frame_id) or _convert_row(batch, row_index)
        vector = frame.features.tobytes()
        if not vector or units_by_vector.setdefault(vector, frame.unit) == frame.unit:
            frames_by_unit.setdefault(frame.unit, frame)
    return list(frames_by_unit.values())
