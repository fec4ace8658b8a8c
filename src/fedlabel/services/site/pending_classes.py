"""Labels of classes that a site has installed, and that no round has put into force yet.

Labels hold class indexes. One record names the classes behind the indexes that labels may use, so
that a leaving site accepts no label that its last round lacks, and the classes can be reordered.
"""

import asyncio
import contextvars

import msgspec
from msgspec.structs import replace

from fedlabel.core import codec
from fedlabel.core.federation import Federation
from fedlabel.core.refusals import require
from fedlabel.core.state import PublicState
from fedlabel.errors import ConflictError, UnavailableError
from fedlabel.services.site.assignments import Assignment, iterate_assignments, update_assignments
from fedlabel.services.site.held_out import read_held_out
from fedlabel.services.site.imports import LabelImporter
from fedlabel.services.web.fencing import get_request_fence
from fedlabel.storage.store.blobs import Blob, delete_chunks, read_blob, write_blob
from fedlabel.storage.store.interface import ABSENT, Store

PENDING_CLASSES_KEY = "labeling/pending_classes/record"
_CHUNK_PREFIX = "labeling/pending_classes/chunks/"
_MISMATCH_MESSAGE = (
    "this site's labels use the classes {}, which differ from those of its federation file; "
    "run `fedlabel federation install --reorder-classes` on each of its hosts"
)

_Plan = dict[str, list[int | None]]
"""By assignment id, the new class index of each answer, oldest first."""


class _PendingClasses(msgspec.Struct, frozen=True):
    names: tuple[str, ...] = ()
    """The classes up to the last one that a label may use."""
    max_count: int | None = None
    """At a leaving site, the number of classes of the last prepared round."""
    is_reordering: bool = False
    plan: Blob | None = None
    """The `_Plan` that converts the labels to the order of `names`."""

    def matches_file(self, federation: Federation) -> bool:
        return not self.is_reordering and federation.starts_with_classes(self.names)


async def _read_record(store: Store) -> tuple[_PendingClasses, int]:
    if item := await store.get(PENDING_CLASSES_KEY):
        return codec.decode(item.value, _PendingClasses), item.revision
    return _PendingClasses(), ABSENT


async def _write_record(store: Store, record: _PendingClasses, revision: int) -> int | None:
    expected = {PENDING_CLASSES_KEY: revision}
    return await store.commit(expected, {PENDING_CLASSES_KEY: codec.encode(record)})


def _count_fixed_classes(public: PublicState) -> int:
    """Before the first round, only the normal class has a fixed index."""
    return len(public.federation.classes) if public.federation else 1


async def register_class(store: Store, federation: Federation, label: int) -> int:
    """Allow the classes of `federation` up to index `label`, and return the record's revision."""
    while True:
        record, revision = await _read_record(store)
        if not record.matches_file(federation):
            raise ConflictError(_MISMATCH_MESSAGE.format(list(record.names)))
        if label < len(record.names):
            return revision
        if record.max_count is not None and label >= record.max_count:
            raise ConflictError(
                f"this site is leaving, and its current round lacks class "
                f"{federation.classes[label]!r}; repeat this request if another round starts"
            )
        await _write_record(store, replace(record, names=federation.classes[: label + 1]), revision)


async def guard_label(
    store: Store, public: PublicState, federation: Federation, label: int | None
) -> None:
    """Let the current request commit only while index `label` has its meaning in `federation`."""
    if label is not None and label >= _count_fixed_classes(public):
        # The empty context keeps the registration from being the request's commit point.
        registration = register_class(store, federation, label)
        revision = await asyncio.create_task(registration, context=contextvars.Context())
        get_request_fence().require_revision(PENDING_CLASSES_KEY, revision)


async def prepare_classes(store: Store, federation: Federation, is_leaving: bool) -> None:
    """Refuse a round with `federation` unless it can train on every label that precedes it."""
    max_count = len(federation.classes) if is_leaving else None
    while True:
        record, revision = await _read_record(store)
        require(
            record.matches_file(federation),
            _MISMATCH_MESSAGE.format(list(record.names)),
            "unapproved_federation",
        )
        new = replace(record, names=federation.classes[: len(record.names)], max_count=max_count)
        if new == record or await _write_record(store, new, revision):
            return


async def reorder_classes(
    store: Store, public: PublicState, previous: Federation, federation: Federation
) -> None:
    """Convert the labels of classes that are not in force to their indexes in `federation`.

    `previous` is the installed file. After an interruption, a repeat completes the conversion.
    """
    fixed_count = _count_fixed_classes(public)
    record, revision = await _read_record(store)

    async def write_record(new: _PendingClasses) -> _PendingClasses:
        nonlocal revision
        if not (revision := await _write_record(store, new, revision) or ABSENT):
            raise UnavailableError("the site's classes were changed concurrently; retry")
        return new

    if record.plan:
        await _apply_plan(store, record.plan, fixed_count, revision)
        record = await write_record(replace(record, is_reordering=False, plan=None))
    names = previous.classes if previous.starts_with_classes(record.names) else record.names
    indexes = [federation.get_class_index(name) for name in names]
    test_labels = set((await read_held_out(store)).labels.tolist())
    if moved_names := [names[label] for label in test_labels if indexes[label] != label]:
        raise ConflictError(f"replace the test file by one without the classes {moved_names} first")
    record = await write_record(replace(record, names=names, is_reordering=True))
    await LabelImporter(store).wait_until_idle()
    plan: _Plan = {}
    async for item in iterate_assignments(store, ""):
        old_labels = _list_labels(item)
        if (labels := [label and indexes[label] for label in old_labels]) != old_labels:
            plan[item.assignment_id] = labels
    blob = await write_blob(store, _CHUNK_PREFIX, codec.encode(plan))
    record = await write_record(replace(record, names=federation.classes, plan=blob))
    await _apply_plan(store, blob, fixed_count, revision)
    await write_record(replace(record, is_reordering=False, plan=None))
    await delete_chunks(store, _CHUNK_PREFIX)


def _list_labels(assignment: Assignment) -> list[int | None]:
    return [*(former.label for former in assignment.history), assignment.label]


async def _apply_plan(store: Store, blob: Blob, fixed_count: int, revision: int) -> None:
    plan = codec.decode(await read_blob(store, blob), _Plan)

    def convert_labels(assignment_id: str, old: Assignment | None) -> Assignment | None:
        if old is None:
            return None
        labels = _list_labels(old)
        for index, planned_label in enumerate(plan[assignment_id][: len(labels)]):
            # An expert may have replaced the answer since, by a class with a fixed index.
            if (labels[index] or 0) >= fixed_count:
                labels[index] = planned_label
        *former_labels, label = labels
        pairs = zip(old.history, former_labels, strict=True)
        history = tuple(replace(former, label=label) for former, label in pairs)
        return replace(old, label=label, history=history)

    if (lock := await store.get(PENDING_CLASSES_KEY)) is None or lock.revision != revision:
        raise UnavailableError("the site's classes were changed concurrently; retry")
    await update_assignments(store, list(plan), convert_labels, lock)
