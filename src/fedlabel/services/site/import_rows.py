"""Chooses the row of a label file that stands for each unit, because a unit has one label."""

import math
import posixpath
from collections import defaultdict
from collections.abc import Sequence
from typing import NamedTuple

from fedlabel.errors import InvalidInputError
from fedlabel.storage.pool.hashing import hash_unit
from fedlabel.storage.pool.interface import Frame
from fedlabel.storage.tables.frames import FrameBatch


class _Row(NamedTuple):
    frame_id: str
    label: int
    frame: Frame | None
    """`None` if neither the site nor the file has its features."""


def select_unit_labels(
    batch: FrameBatch, labels: Sequence[int], known_frames: Sequence[Frame], classes: Sequence[str]
) -> list[tuple[Frame, int]]:
    """Return one frame of each unit with its label: the first with a defect, or else the first.

    A frame with the features of an earlier row belongs to that row's unit.
    """
    frames_by_id = {frame.frame_id: frame for frame in known_frames}
    units_by_group = {frame.group_id: frame.unit for frame in known_frames}
    group_ids = batch.group_ids.to_pylist() if batch.group_ids else [None] * len(batch)
    labels_by_id: dict[str, int] = {}
    frames_by_vector: dict[bytes | str, Frame] = {}
    rows_by_unit: dict[int | None, list[_Row]] = defaultdict(list)
    for index, frame_id in enumerate(batch.frame_ids.to_pylist()):
        label, group_id = labels[index], group_ids[index]
        if labels_by_id.setdefault(frame_id, label) != label:
            raise InvalidInputError(f"frame_id {frame_id!r} has two different labels; keep one")
        if frame := frames_by_id.get(frame_id) or _create_frame(batch, index, frame_id, group_id):
            frame = frames_by_vector.setdefault(frame.features.tobytes() or frame_id, frame)
        # Ingestion drops a repeated frame, but another row of the file may identify its group.
        unit = frame.unit if frame else units_by_group.get(group_id or posixpath.dirname(frame_id))
        rows_by_unit[unit].append(_Row(frame_id, label, frame))
    if unknown_rows := rows_by_unit.get(None):
        raise _create_unknown_error(unknown_rows)
    return [_select_row(rows, classes) for rows in rows_by_unit.values()]


def _create_frame(batch: FrameBatch, row: int, frame_id: str, group_id: str | None) -> Frame | None:
    if batch.features.shape[1] == 0:
        return None
    time = math.nan if batch.captured_at is None else float(batch.captured_at[row])
    unit, captured_at = hash_unit(frame_id, group_id), None if math.isnan(time) else time
    return Frame(unit, frame_id, batch.features[row], group_id, captured_at)


def _select_row(rows: list[_Row], classes: Sequence[str]) -> tuple[Frame, int]:
    rows = [row for row in rows if row.label] or rows
    if other := next((row for row in rows if row.label != rows[0].label), None):
        group_id = next((row.frame.group_id for row in rows if row.frame), None)
        raise InvalidInputError(
            f"frame_id {rows[0].frame_id!r} is {classes[rows[0].label]!r} and {other.frame_id!r} "
            f"is {classes[other.label]!r}, but they get one label, because they "
            f"{f'are in group {group_id!r}' if group_id else 'are identical'}; keep one defect"
        )
    for row in rows:
        if row.frame:
            return row.frame, row.label
    raise _create_unknown_error(rows)


def _create_unknown_error(rows: list[_Row]) -> InvalidInputError:
    others = f", like {len(rows) - 1:,} more" if len(rows) > 1 else ""
    return InvalidInputError(
        f"frame_id {rows[0].frame_id!r} is not in the pool{others}. If its upload was counted as a "
        "duplicate, label the earlier, identical frame instead. Otherwise upload the frame, or "
        "add its features to the label file as a list, numbered or declared columns"
    )
