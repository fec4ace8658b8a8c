"""Resolves each row of a label file to its unit, and chooses the row that stands for the unit."""

import math
import posixpath
from collections import defaultdict
from collections.abc import Sequence

import msgspec
import numpy as np

from fedlabel.errors import ConflictError, InvalidInputError
from fedlabel.services.site.frame_lookup import FrameLookup
from fedlabel.storage.pool.frame_index import FrameIndex, build_index, merge_indexes
from fedlabel.storage.pool.hashing import hash_unit
from fedlabel.storage.pool.interface import Frame
from fedlabel.storage.tables.frames import FrameBatch


class _Row(msgspec.Struct, gc=False):
    frame_id: str
    label: int
    unit: int | None
    frame: Frame | None = None
    """`None` if neither the site nor the file has its features, or if `is_copy`."""
    is_copy: bool = False
    """Its features are those of a frame of another unit."""
    original_unit: int | None = None


class _RowResolver:
    def __init__(self, batch: FrameBatch, lookup: FrameLookup) -> None:
        self._batch = batch
        self._lookup = lookup
        self._group_ids = batch.group_ids.to_pylist() if batch.group_ids else [None] * len(batch)
        self._frames_by_id = {frame.frame_id: frame for frame in lookup.frames}
        self._frames_by_unit = {frame.unit: frame for frame in lookup.frames}
        # An image behind a link has the link's path as its id, and the target as its group.
        targets: dict[str, set[str]] = defaultdict(set)
        for frame in lookup.frames:
            if frame.group_id and "/" in frame.frame_id:
                targets[posixpath.dirname(frame.frame_id)].add(frame.group_id)
        self._linked_groups = {
            directory: target
            for directory, (target, *other_targets) in targets.items()
            if posixpath.isabs(target) and not other_targets  # A repointed link has several.
        }
        index = build_index(lookup.frames)
        self._units = dict(zip(index.fingerprints.tolist(), index.units.tolist(), strict=True))
        self._units |= lookup.indexed_units

    def resolve_row(self, index: int, frame_id: str, label: int) -> _Row:
        if frame := self._frames_by_id.get(frame_id):
            return _Row(frame_id, label, frame.unit, frame)
        lookup, group_id = self._lookup, self._group_ids[index]
        id_hash, file_unit = lookup.hashes.frame_ids.item(index), lookup.hashes.units.item(index)
        unit, is_indexed = self._units.get(id_hash, file_unit), id_hash in self._units
        if not len(lookup.hashes.vectors):
            if is_indexed or unit in lookup.erased_units:
                return _Row(frame_id, label, unit)
            return _Row(frame_id, label, self._find_group(group_id or posixpath.dirname(frame_id)))
        vector_hash = lookup.hashes.vectors.item(index)
        original_unit = self._units.get(vector_hash)
        is_uploaded = id_hash in lookup.uploaded_fingerprints
        is_known_unit = unit in lookup.stored_units or unit in lookup.erased_units
        if is_uploaded and not (is_indexed or is_known_unit):
            raise ConflictError(
                f"nothing was imported, because frame_id {frame_id!r} was uploaded, and the site "
                "no longer holds it. Give it the group_id of its upload, or remove its row"
            )
        is_repeated = vector_hash in lookup.uploaded_fingerprints and not is_uploaded
        is_repeated &= unit not in lookup.expired_units  # Its original cannot be looked up.
        is_repeated |= vector_hash in lookup.erased_fingerprints
        if original_unit == unit or (original_unit is None and not is_repeated):
            if unit != file_unit:
                sibling = self._frames_by_unit.get(unit)
                group_id = sibling.group_id if sibling else None
            times = self._batch.captured_at
            time = None if times is None or math.isnan(times[index]) else float(times[index])
            uri = None if self._batch.image_uris is None else self._batch.image_uris[index].as_py()
            frame = Frame(unit, frame_id, self._batch.features[index], group_id, time, uri)
            self._frames_by_id[frame_id] = self._frames_by_unit[unit] = frame
            self._units[vector_hash] = unit
            return _Row(frame_id, label, unit, frame)
        if group_id or is_indexed:
            return _Row(frame_id, label, unit, None, True, original_unit)
        return self._resolve_ungrouped_copy(frame_id, label, original_unit)

    def _resolve_ungrouped_copy(self, frame_id: str, label: int, original_unit: int | None) -> _Row:
        """A copy, such as a shutter frame, says nothing about the group of its original."""
        original = None if original_unit is None else self._frames_by_unit.get(original_unit)
        if original and not original.group_id:
            return _Row(frame_id, label, original_unit, original)
        unit = self._find_group(posixpath.dirname(frame_id))
        return _Row(frame_id, label, unit, None, True, original_unit)

    def _find_group(self, group_id: str) -> int | None:
        """Ingestion drops a repeated frame, but another row of the file may identify its group."""
        unit = hash_unit("", self._linked_groups.get(group_id, group_id)) if group_id else None
        return unit if unit in self._frames_by_unit or unit in self._lookup.erased_units else None


def select_unit_labels(
    batch: FrameBatch, labels: Sequence[int], lookup: FrameLookup, classes: Sequence[str]
) -> tuple[list[tuple[Frame, int]], FrameIndex]:
    """Return one frame of each unit with its label: the first with a defect, or else the first.

    Erased units are omitted. The index has the rows whose unit the site has not recorded yet.
    """
    resolver = _RowResolver(batch, lookup)
    labels_by_id: dict[str, int] = {}
    rows_by_unit: dict[int | None, list[_Row]] = defaultdict(list)
    new_rows: dict[int, _Row] = {}
    id_hashes = lookup.hashes.frame_ids.tolist()
    for index, frame_id in enumerate(batch.frame_ids.to_pylist()):
        if labels_by_id.setdefault(frame_id, labels[index]) != labels[index]:
            raise InvalidInputError(f"frame_id {frame_id!r} has two different labels; keep one")
        if (id_hash := id_hashes[index]) in lookup.erased_fingerprints:
            continue
        row = resolver.resolve_row(index, frame_id, labels[index])
        if row.unit not in lookup.erased_units:
            rows_by_unit[row.unit].append(row)
        if row.unit is not None and id_hash not in lookup.indexed_units:
            new_rows[id_hash] = row
    frameless_rows, selected = rows_by_unit.pop(None, []), {}
    for unit, rows in rows_by_unit.items():
        candidates = _list_candidates(rows, classes) if len(rows) > 1 else rows
        if frame := candidates[0].frame or next(
            (row.frame for row in candidates if row.frame), None
        ):
            selected[unit] = frame, candidates[0].label
        else:
            frameless_rows += candidates
    if unknown_rows := [row for row in frameless_rows if not row.is_copy]:
        raise _create_unknown_error(unknown_rows)
    for row in frameless_rows:
        _, original_label = selected.get(row.original_unit, (None, 0))
        if row.label not in (0, original_label) and row.original_unit not in lookup.erased_units:
            raise InvalidInputError(
                f"frame_id {row.frame_id!r} is {classes[row.label]!r}, but it has the features of "
                "an earlier frame with another id. Label that frame instead, or remove the row"
            )
    units = np.array([row.unit for row in new_rows.values()], np.uint64)
    id_index = FrameIndex(np.array(list(new_rows), np.uint64), units)
    vector_index = build_index([row.frame for row in new_rows.values() if row.frame])
    return list(selected.values()), merge_indexes([id_index, vector_index])


def _list_candidates(rows: list[_Row], classes: Sequence[str]) -> list[_Row]:
    rows = [row for row in rows if row.label] or rows
    if other := next((row for row in rows if row.label != rows[0].label), None):
        group_id = next((row.frame.group_id for row in rows if row.frame), None)
        raise InvalidInputError(
            f"frame_id {rows[0].frame_id!r} is {classes[rows[0].label]!r} and {other.frame_id!r} "
            f"is {classes[other.label]!r}, but they get one label, because they "
            f"{f'are in group {group_id!r}' if group_id else 'are identical'}; keep one defect"
        )
    return rows


def _create_unknown_error(rows: list[_Row]) -> InvalidInputError:
    others = f", like {len(rows) - 1:,} more" if len(rows) > 1 else ""
    return InvalidInputError(
        f"frame_id {rows[0].frame_id!r} is not in the pool{others}. If its upload was counted as a "
        "duplicate, label the earlier, identical frame instead. Otherwise upload the frame, or "
        "add its features to the label file as a list, numbered or declared columns"
    )
