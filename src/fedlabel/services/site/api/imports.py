"""Imports of existing labels from a file."""

import asyncio
import contextlib
import functools
from collections.abc import Sequence
from typing import Annotated, NamedTuple

import msgspec
import numpy as np

from fedlabel.errors import ConflictError
from fedlabel.services.site.api.services import SiteApi, SiteServices
from fedlabel.services.site.frame_lookup import (
    BatchHashes,
    FrameLookup,
    is_lookup_current,
    list_group_links,
    list_matching_frames,
    look_up_frames,
)
from fedlabel.services.site.import_guard import check_against_model, check_extractor_features
from fedlabel.services.site.import_registration import list_blocked_units, register_import
from fedlabel.services.site.import_rows import select_unit_labels
from fedlabel.services.site.labels.assignments import read_units
from fedlabel.services.site.labels.corrections import Correction, classify_training
from fedlabel.services.site.labels.events import (
    ANSWERED_STATES,
    UNANSWERED_STATES,
    Assignment,
)
from fedlabel.services.site.labels.guards import WRITE_GUARDS, check_guards
from fedlabel.services.site.labels.imports import (
    IMPORT_WRITE_POLICY,
    ImportSource,
    StaleLookupError,
    is_contradicted,
)
from fedlabel.services.web.accounts import Account
from fedlabel.services.web.bodies import SpooledBody
from fedlabel.services.web.endpoints import OPERATOR, endpoint
from fedlabel.services.web.fencing import ALL_RESOURCES, get_request_fence
from fedlabel.services.worker.frame_registry import add_group_links
from fedlabel.storage.pool.interface import Frame
from fedlabel.storage.tables.frames import FrameBatch
from fedlabel.storage.tables.labeled import TableLimits, read_labeled_frames

MAX_LABEL_FILE_BYTES = 256 * 1024**2
MAX_LABEL_FILE_ROW_COUNT = 50_000
_MAX_RETRY_COUNT = 8
_MAX_NAMED_ROW_COUNT = 100


class LabelImportResult(msgspec.Struct, frozen=True, omit_defaults=True):
    """`duplicate_count` counts the rows whose unit already has an answer, or was erased.

    The other counts are present if the request had `replace`. `untrainable_count` counts the
    stored labels whose unit has no privacy budget left. `ungrouped_count` counts the frames that
    the file has added without a `group_id`. `skipped_count` counts the groups that got no label,
    because a round has drawn them and no expert has claimed them. The first are named.
    """

    imported_count: int
    duplicate_count: int
    replaced_count: int | None = None
    untrainable_count: int | None = None
    ignored_columns: list[str] = []
    ungrouped_count: int = 0
    skipped_count: int = 0
    skipped_frame_ids: list[str] = []


class _Comparison(NamedTuple):
    new_rows: list[tuple[Frame, int]]
    """Those whose unit has no answer."""
    changed: list[tuple[Assignment, Frame, int]]
    duplicate_rows: dict[str, tuple[Frame, int]]
    normal_frame_ids: set[str]
    known_frames: list[Frame]
    ungrouped_count: int


def _compare_rows(
    batch: FrameBatch,
    labels: list[int],
    lookup: FrameLookup,
    rows: list[tuple[Frame, int]],
    stored: list[Assignment],
) -> _Comparison:
    """Compare `rows`, which have one label for each unit of the file, with the `stored` answers."""
    known_frames = [*lookup.frames, *(item.frame for item in stored)]
    is_normal = np.equal(labels, 0)
    hashes = BatchHashes(*(item[is_normal] if len(item) else item for item in lookup.hashes))
    frame_ids = set(batch.frame_ids.filter(is_normal).to_pylist())
    frame_ids |= {frame.frame_id for frame in list_matching_frames(hashes, known_frames)}
    # A stored row may have had another id, and a file without features names its original.
    vectors = {item.features.tobytes() for item in lookup.frames if item.frame_id in frame_ids}
    frame_ids |= {item.frame_id for item in known_frames if item.features.tobytes() in vectors}
    stored_by_unit, known_units = {x.frame.unit: x for x in stored}, {x.unit for x in known_frames}
    new_rows, changed, duplicate_rows = [], [], {}
    for row in rows:
        frame, label = row
        if (item := stored_by_unit.get(frame.unit)) is None or item.state in UNANSWERED_STATES:
            new_rows.append(row)
        elif is_contradicted(item, label, frame_ids, frame):
            changed.append((item, frame, label))
        elif item.state in ANSWERED_STATES:
            duplicate_rows[item.assignment_id] = row
    count = sum(not frame.group_id and frame.unit not in known_units for frame, _ in new_rows)
    return _Comparison(new_rows, changed, duplicate_rows, frame_ids, known_frames, count)


class ImportApi(SiteApi):
    @endpoint("POST", "/v1/labels", OPERATOR, write_policy=IMPORT_WRITE_POLICY)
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
        await self._services.participant.wait_for_punctual_round()  # Its load would show.
        batch, labels = await read_label_file(self._services, upload, require_features=False)
        for _ in range(_MAX_RETRY_COUNT):
            with contextlib.suppress(StaleLookupError):
                return await self._import_batch(account, batch, labels, replace, confirm)
        return await self._import_batch(account, batch, labels, replace, confirm)

    async def _import_batch(
        self, account: Account, batch: FrameBatch, labels: list[int], replace: bool, confirm: bool
    ) -> LabelImportResult:
        services = self._services
        classes = services.get_federation().classes
        check_guards(*await services.store.get_many(list(WRITE_GUARDS)))
        lookup = await look_up_frames(services.store, services.pool, batch)
        rows, index = await asyncio.to_thread(select_unit_labels, batch, labels, lookup, classes)
        units = await asyncio.to_thread(np.fromiter, (frame.unit for frame, _ in rows), np.uint64)
        stored = await read_units(services.store, units)
        comparison = await asyncio.to_thread(_compare_rows, batch, labels, lookup, rows, stored)
        new_rows, changed, duplicate_rows, frame_ids, known_frames, ungrouped_count = comparison
        is_current = functools.partial(is_lookup_current, services.store, services.pool, lookup)
        fence = get_request_fence()
        fence.include_scope("labels", ALL_RESOURCES)
        if fence.is_repeat:
            # An answer that differs is newer than the attempt that imported the file.
            changed, duplicate_rows = [], {}
        if changed and not replace:
            raise ConflictError(_describe_conflicts(changed, classes))
        overwritten = [row[0] for row in changed]
        overwritten += [item for item in stored if replace and item.state in UNANSWERED_STATES]
        fence.limit_conflicts([item.assignment_id for item in overwritten], duplicate_rows)
        list_blocked = functools.partial(list_blocked_units, services.store, services.participant)
        source = ImportSource(frame_ids, index, is_current, duplicate_rows, list_blocked)
        rows = new_rows + [(frame, label) for _, frame, label in changed]
        if await asyncio.to_thread(services.get_extractor_pin().get_settings):
            frames = [frame for frame, _ in rows]
            await asyncio.to_thread(check_extractor_features, batch, known_frames, frames)
        if not confirm:
            await check_against_model(services.models, services.queue, classes, rows)
        await services.participant.wait_for_punctual_round()
        expired_units = await register_import(services, [frame for frame, _ in new_rows])
        ledger = (await services.participant.log.refresh()).ledger
        accounts, now = ledger.labels, services.clock()
        weights = ledger.get_import_weights(expired_units)
        source = source._replace(reduced_weights=weights, time=now)
        corrections = [
            Correction(item.assignment_id, label, account.name, now, frame)
            for item, frame, label in changed
        ]
        imported_count, skipped_ids = await services.queue.importer.import_labels(
            new_rows, corrections, source
        )
        await add_group_links(
            services.store, await asyncio.to_thread(list_group_links, lookup, index)
        )
        duplicate_count = len(batch) - imported_count - len(changed) - len(skipped_ids)
        labeled = [row[0] for row in changed] + [
            item for item in stored if item.state == "cancelled"
        ]
        untrainable_count = sum(classify_training(item, accounts) == "none" for item in labeled)
        return LabelImportResult(
            imported_count,
            duplicate_count,
            len(changed) if replace else None,
            untrainable_count if replace or untrainable_count else None,
            list(batch.ignored_columns),
            ungrouped_count,
            len(skipped_ids),
            skipped_ids[:_MAX_NAMED_ROW_COUNT],
        )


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
    await services.guard_label(federation, int(labels.max(initial=0)))
    return await asyncio.to_thread(order.align_batch, batch), labels.tolist()


def _describe_conflicts(
    changed: Sequence[tuple[Assignment, Frame, int]], classes: Sequence[str]
) -> str:
    first, _, label = changed[0]
    label = 0 if label == first.label else label  # The file moves the defect to another frame.
    answer = first.state if first.label is None else repr(classes[first.label])
    group = f" of group {first.frame.group_id!r}" if first.frame.group_id else ""
    return (
        f"nothing was imported, because the file differs from {len(changed):,} stored answers: "
        f"frame_id {first.frame.frame_id!r}{group} is {answer}, not {classes[label]!r}. To correct "
        "them, repeat the import with --replace (replace=true in the API)"
    )
