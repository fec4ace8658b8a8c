"""Labels of classes that a site has installed, and that no round has put into force yet.

Labels hold class indexes. One record names the classes behind the indexes that labels may use, so
that a leaving site accepts no label that its last round lacks, and the classes can be reordered.
"""

import asyncio
import contextvars
from collections.abc import Mapping, Sequence

import msgspec
from msgspec.structs import replace

from fedlabel.core import codec
from fedlabel.core.federation import Federation
from fedlabel.core.refusals import require
from fedlabel.core.state import PublicState
from fedlabel.errors import ConflictError, UnavailableError
from fedlabel.services.site.assignments import (
    Assignment,
    format_assignment_id,
    iterate_assignments,
    read_assignments,
    update_assignments,
)
from fedlabel.services.site.evaluation.held_out import (
    HELD_OUT_KEY,
    convert_held_out_labels,
    decode_write_time,
)
from fedlabel.services.site.imports import LabelImporter
from fedlabel.services.site.records import SavedLabel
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
    test_file_plan: tuple[tuple[int, ...], float] | None = None
    """With `plan`: the new index of each class, and the write time of the unconverted test file."""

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
    elif label and (current := public.federation):
        names = current.classes[: label + 1]
        is_renamed = current.starts_with_classes(federation.classes[: label + 1])
        if not (is_renamed or federation.starts_with_classes(names)):
            raise ConflictError(_MISMATCH_MESSAGE.format(list(names)))


async def check_class_indexes(store: Store, public: PublicState, federation: Federation) -> None:
    """Raise if `federation` moves a class that labels use. It may lack a new class or name."""
    record, _ = await _read_record(store)
    names = _list_names(record, public)
    for index, name in enumerate(names):
        is_known = name in federation.classes or name in federation.former_class_names
        if is_known and federation.get_class_index(name) != index:
            raise ConflictError(_MISMATCH_MESSAGE.format(list(names)))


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
    record, revision = await _complete_plan(store, fixed_count, *await _read_record(store))
    if not federation.starts_with_classes(record.names[:fixed_count]):
        raise ConflictError(
            f"this site's labels use the classes {list(record.names)}, and a round has fixed the "
            f"first {fixed_count} indexes, so they cannot be converted; restore a backup"
        )
    names = previous.classes if previous.starts_with_classes(record.names) else record.names
    indexes = [federation.get_class_index(name) for name in names]
    record = replace(record, names=names)
    await _convert_labels(store, fixed_count, record, revision, federation.classes, indexes)


async def adopt_class_order(
    store: Store, public: PublicState, current: PublicState, local: Federation
) -> None:
    """Convert the labels before a snapshot takes the site from `public` to `current`.

    The skipped rounds may have fixed other classes at the indexes that the labels use.
    """
    fixed_count, federation = _count_fixed_classes(public), current.federation
    if federation is None or len(federation.classes) <= fixed_count:
        return
    record, revision = await _complete_plan(store, fixed_count, *await _read_record(store))
    if local.starts_with_classes(record.names) and local.starts_with_classes(federation.classes):
        return  # At most the names differ, since `local` may rename a class.
    pending_names = [
        name if name in federation.classes else federation.former_class_names.get(name, name)
        for name in record.names[fixed_count:]
    ]
    ordered_names = list(dict.fromkeys([*federation.classes[fixed_count:], *pending_names]))
    if ordered_names[: len(pending_names)] != pending_names:
        names = (*record.names[:fixed_count], *ordered_names)
        indexes = [fixed_count + ordered_names.index(name) for name in pending_names]
        indexes = [*range(fixed_count), *indexes]
        await _convert_labels(store, fixed_count, record, revision, names, indexes)


class ClassConversion(msgspec.Struct, frozen=True):
    """Gives the labels of class i in one copy of a store the index `indexes[i]` in `names`."""

    fixed_count: int
    names: tuple[str, ...]
    indexes: tuple[int, ...]

    async def convert_store(self, store: Store) -> None:
        """No server may use `store`. Call it once for each store with the content of that copy."""
        record, revision = await _complete_plan(store, self.fixed_count, *await _read_record(store))
        await _run_conversion(store, self.fixed_count, record, revision, self.names, self.indexes)


async def merge_classes(
    target: Store,
    target_public: PublicState,
    source: Store,
    source_public: PublicState,
    former_names: Mapping[str, str],
) -> ClassConversion | None:
    """Register the classes of `source` in `target`. Return the conversion that `source` needs."""
    target_count = _count_fixed_classes(target_public)
    fixed_count = min(target_count, _count_fixed_classes(source_public))
    record, revision = await _complete_plan(target, target_count, *await _read_record(target))
    source_record, _ = await _complete_plan(source, fixed_count, *await _read_record(source))

    def list_pending_names(record: _PendingClasses, public: PublicState) -> list[str]:
        return [former_names.get(name, name) for name in _list_names(record, public)[fixed_count:]]

    source_names = list_pending_names(source_record, source_public)
    target_names = list_pending_names(record, target_public)
    merged_names = list(dict.fromkeys([*target_names, *source_names]))
    known_names = _list_names(record, target_public) or _list_names(source_record, source_public)
    names = (*known_names[:fixed_count], *merged_names)
    if merged_names != target_names:
        await _replace_record(target, replace(record, names=names), revision)
    if merged_names[: len(source_names)] == source_names:
        return None
    indexes = (fixed_count + merged_names.index(name) for name in source_names)
    return ClassConversion(fixed_count, names, (*range(fixed_count), *indexes))


def _list_names(record: _PendingClasses, public: PublicState) -> tuple[str, ...]:
    classes = public.federation.classes if public.federation else ()
    return record.names + classes[len(record.names) :]


async def read_converted_labels(
    store: Store, public: PublicState, labels: Sequence[SavedLabel]
) -> list[SavedLabel]:
    """Return `labels`, which were listed at `public`, with the class indexes that they have now."""
    (record, _), fixed_count = await _read_record(store), _count_fixed_classes(public)
    units = [item.unit for item in labels if fixed_count <= item.label < len(record.names)]
    assignments = await read_assignments(store, list(map(format_assignment_id, units)))
    answers = {
        (item.frame.unit, correction_count): label
        for item in assignments
        for correction_count, label in enumerate(_list_labels(item))
    }
    return [
        replace(item, label=answers.get((item.unit, item.correction_count)) or item.label)
        for item in labels
    ]


async def _replace_record(store: Store, record: _PendingClasses, revision: int) -> int:
    if not (new_revision := await _write_record(store, record, revision)):
        raise UnavailableError("the site's classes were changed concurrently; retry")
    return new_revision


async def _complete_plan(
    store: Store, fixed_count: int, record: _PendingClasses, revision: int
) -> tuple[_PendingClasses, int]:
    if record.plan:
        await _apply_plan(store, record.plan, fixed_count, revision)
        if record.test_file_plan:
            await convert_held_out_labels(store, *record.test_file_plan)
        record = replace(record, is_reordering=False, plan=None, test_file_plan=None)
        revision = await _replace_record(store, record, revision)
    return record, revision


async def _convert_labels(
    store: Store,
    fixed_count: int,
    record: _PendingClasses,
    revision: int,
    names: tuple[str, ...],
    indexes: Sequence[int],
) -> None:
    """Give the labels of class `record.names[i]` the index `indexes[i]` in `names`."""
    record = replace(record, is_reordering=True)
    revision = await _replace_record(store, record, revision)
    await LabelImporter(store).wait_until_idle()
    await _run_conversion(store, fixed_count, record, revision, names, indexes)


async def _run_conversion(
    store: Store,
    fixed_count: int,
    record: _PendingClasses,
    revision: int,
    names: tuple[str, ...],
    indexes: Sequence[int],
) -> None:
    """Store the plan of `_convert_labels`, and apply it. No import may be running."""
    plan: _Plan = {}
    async for item in iterate_assignments(store, ""):
        old_labels = _list_labels(item)
        labels = [
            indexes[label] if label and fixed_count <= label < len(indexes) else label
            for label in old_labels
        ]
        if labels != old_labels:
            plan[item.assignment_id] = labels
    blob = await write_blob(store, _CHUNK_PREFIX, codec.encode(plan))
    test_file_plan = tuple(indexes), decode_write_time(await store.get(HELD_OUT_KEY))
    record = replace(
        record, names=names, is_reordering=True, plan=blob, test_file_plan=test_file_plan
    )
    await _complete_plan(store, fixed_count, record, await _replace_record(store, record, revision))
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
