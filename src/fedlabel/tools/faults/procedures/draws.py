"""Imports, erasures and restores that hit a site while it draws, and the units of that draw."""

import contextlib
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor, wait
from functools import partial

from fedlabel.client import Client
from fedlabel.core.ledger import Draw
from fedlabel.errors import ConflictError, NotFoundError
from fedlabel.services.site.labels.events import format_assignment_id
from fedlabel.storage.node.config import STORE_ROLES, Role
from fedlabel.storage.pool.hashing import Domain, hash_text
from fedlabel.storage.pool.interface import Frame
from fedlabel.storage.pool.text import TextColumn
from fedlabel.tools.faults.frames import (
    CLASSES,
    FEATURE_COUNT,
    create_batch,
    parse_site_index,
    parse_true_label,
)
from fedlabel.tools.faults.history import Erasure, LabelSave, SkippedImport
from fedlabel.tools.faults.injection import Target, pause_nodes
from fedlabel.tools.faults.procedures import recovery
from fedlabel.tools.faults.procedures.commands import Operator
from fedlabel.tools.faults.testbed import Testbed

_RACING_ROW_COUNT = 60
_REFUSAL_SECONDS = 12.0
"""By then, the site has refused the first attempt of an import that waits for a draw."""
_REQUEST_SECONDS = 0.05
"""From the entry of a draw until the coordinator has sent it."""


def change_drawn_units(operator: Operator) -> str:
    """Import during the draw. Before its commit, import and erase units with and without a slot.

    The site refuses an import while its draw is pending, so the imports retry until the commit.
    """
    testbed = operator.testbed
    with operator.reserve_site() as name, contextlib.ExitStack() as stack:
        site, frames = testbed.workload.sites[name], _index_uploaded_frames(testbed, name)
        testbed.wait_for_draw()
        time.sleep(_REQUEST_SECONDS)
        erased_frames = []
        coordinators = Target(testbed, testbed.list_nodes(None, Role.COORDINATOR))
        with ThreadPoolExecutor() as executor, pause_nodes(coordinators):
            units = testbed.random.sample(sorted(frames), _RACING_ROW_COUNT)
            imports = [executor.submit(_import_frames, testbed, name, list(map(frames.pop, units)))]
            wait(imports, _REFUSAL_SECONDS)
            sample = _sample_drawn_units(testbed, _read_draws(testbed, name)[-1:], frames)
            imports.append(executor.submit(_import_frames, testbed, name, sample[::2]))
            stack.enter_context(testbed.allow_refusals(name))
            for frame in sample[1::2]:
                site.label_changes.changed_ids.add(format_assignment_id(frame.unit))
                group_id = str(frame.group_id)
                start_time, *_ = site.clients.call(partial(Client.start_erasure, group_id=group_id))
                erased_frames.append((start_time, format_assignment_id(frame.unit), group_id))
        for task in imports:
            task.result()
        for start_time, *ids in erased_frames:
            operator.run_command(name, "frames erase", "--group-id", ids[1])
            testbed.history.append_event(Erasure(start_time, time.time(), name, *ids))
    return name


def restore_site(operator: Operator) -> str:
    """Afterwards, import labels for units of the last draws, which the backup may lack."""
    testbed = operator.testbed
    name = recovery.restore_site(operator, STORE_ROLES, is_in_draw=True)
    with operator.reserve(name):
        if name in testbed.workload.sites:
            draws, frames = _read_draws(testbed, name)[-2:], _index_uploaded_frames(testbed, name)
            for frame in _sample_drawn_units(testbed, draws, frames):
                _import_frames(testbed, name, [frame])
    return name


def _index_uploaded_frames(testbed: Testbed, name: str) -> dict[int, Frame]:
    frames: dict[int, Frame] = {}
    for batch_id in list(testbed.workload.sites[name].upload_end_times):
        batch = create_batch(parse_site_index(name), abs(batch_id))
        assert batch.group_ids is not None
        group_ids = batch.group_ids.to_pylist()
        units = hash_text(TextColumn.from_strings(group_ids), Domain.GROUP_ID).tolist()
        rows = zip(units, batch.frame_ids.to_pylist(), batch.features, group_ids, strict=True)
        frames |= {row[0]: Frame(*row[:3], group_id=row[3]) for row in rows}
    return frames


def _read_draws(testbed: Testbed, name: str) -> list[Draw]:
    testbed.collector.read_site_log(name)
    return testbed.collector.get_site(name).list_stored_draws()


def _sample_drawn_units(
    testbed: Testbed, draws: Sequence[Draw], frames: dict[int, Frame]
) -> list[Frame]:
    """Return up to two units of each weight in each draw."""
    sample = []
    for draw in draws:
        for weight in set(draw.weights.tolist()):
            units = sorted(frames.keys() & draw.units[draw.weights == weight].tolist())
            sample += testbed.random.sample(units, min(2, len(units)))
    return [frames[unit] for unit in dict.fromkeys(sample)]


def _is_unclaimed(assignment_id: str, client: Client) -> bool:
    try:
        return client.get_assignment(assignment_id)["state"] in ("queued", "cancelled")
    except NotFoundError:
        return True


def _import_frames(testbed: Testbed, name: str, frames: Sequence[Frame]) -> None:
    """Import the true labels in one file, except for units that are claimed or answered."""
    site = testbed.workload.sites[name]
    rows = {
        key: frame
        for frame in frames
        if (key := format_assignment_id(frame.unit)) not in site.label_changes.changed_ids
        and site.clients.call(partial(_is_unclaimed, key))[2]
    }
    if not rows:
        return
    site.label_changes.changed_ids.update(rows)
    lines = ["frame_id,group_id,label," + ",".join(f"feature_{i}" for i in range(FEATURE_COUNT))]
    for frame in rows.values():
        fields = frame.frame_id, frame.group_id, CLASSES[parse_true_label(frame.frame_id)]
        lines.append(",".join(map(str, [*fields, *frame.features.tolist()])))
    content = "\n".join(lines).encode()
    try:
        start_time, end_time, result = site.clients.call(
            lambda client: client.import_labels(content, replace=True, confirm=True)
        )
    except ConflictError as error:
        if "privacy budget" in str(error) or "has left" in str(error):
            return
        raise
    for key, frame in rows.items():
        if frame.frame_id in result.get("skipped_frame_ids", ()):
            testbed.history.append_event(SkippedImport(start_time, end_time, name, key))
            continue
        # The pool has quantized the features.
        stored = site.clients.call(partial(Client.get_assignment, assignment_id=key))[2]
        label, features = parse_true_label(frame.frame_id), tuple(stored["features"])
        testbed.history.append_event(
            LabelSave(start_time, end_time, name, key, label, True, features)
        )
