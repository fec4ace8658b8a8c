"""Labels of classes that a site has installed, and that no round has put into force yet.

The `ClassTable` names the classes behind the indexes that labels may use, so that a leaving site
accepts no label that its last round lacks. A reordering rewrites that table and the test file.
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
from fedlabel.services.site.evaluation.held_out import (
    HELD_OUT_KEY,
    convert_held_out_labels,
    decode_write_time,
)
from fedlabel.services.site.labels.classes import ClassTable
from fedlabel.services.site.labels.log import CLASSES_KEY
from fedlabel.services.web.fencing import get_request_fence
from fedlabel.storage.store.interface import ABSENT, Store

_RETRY_MESSAGE = "the site's classes were changed concurrently; retry"
_MISMATCH_MESSAGE = (
    "this site's labels use the classes {}, which differ from those of its federation file; "
    "run `fedlabel federation install --reorder-classes` on each of its hosts"
)


def _matches_file(record: ClassTable, federation: Federation) -> bool:
    return not record.test_file_plan and federation.starts_with_classes(record.names)


async def _read_record(store: Store) -> tuple[ClassTable, int]:
    if item := await store.get(CLASSES_KEY):
        return codec.decode(item.value, ClassTable), item.revision
    return ClassTable(), ABSENT


async def _write_record(store: Store, record: ClassTable, revision: int) -> int | None:
    expected = {CLASSES_KEY: revision}
    return await store.commit(expected, {CLASSES_KEY: codec.encode(record)})


def _count_fixed_classes(public: PublicState) -> int:
    """Before the first round, only the normal class has a fixed index."""
    return len(public.federation.classes) if public.federation else 1


async def register_class(store: Store, federation: Federation, label: int) -> int:
    """Allow the classes of `federation` up to index `label`, and return the record's revision."""
    while True:
        record, revision = await _read_record(store)
        if not _matches_file(record, federation):
            raise ConflictError(_MISMATCH_MESSAGE.format(list(record.names)))
        if label < len(record.names):
            return revision
        if record.max_count is not None and label >= record.max_count:
            raise ConflictError(
                f"this site is leaving, and its current round lacks class "
                f"{federation.classes[label]!r}; repeat this request if another round starts"
            )
        await _write_record(store, record.set_names(federation.classes[: label + 1]), revision)


async def guard_label(
    store: Store, public: PublicState, federation: Federation, label: int | None
) -> None:
    """Let the current request commit only while index `label` has its meaning in `federation`."""
    if label is not None and label >= _count_fixed_classes(public):
        # The empty context keeps the registration from being the request's commit point.
        registration = register_class(store, federation, label)
        revision = await asyncio.create_task(registration, context=contextvars.Context())
        get_request_fence().require_revision(CLASSES_KEY, revision)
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
            _matches_file(record, federation),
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
    record, revision = await _read_converted_record(store)
    if not federation.starts_with_classes(record.names[:fixed_count]):
        raise ConflictError(
            f"this site's labels use the classes {list(record.names)}, and a round has fixed the "
            f"first {fixed_count} indexes, so they cannot be converted; restore a backup"
        )
    names = previous.classes if previous.starts_with_classes(record.names) else record.names
    indexes = [federation.get_class_index(name) for name in names]
    await _move_classes(store, record, revision, federation.classes, indexes)


async def adopt_installed_order(store: Store, public: PublicState, installed: Federation) -> None:
    """Repeat a reordering that a restored store has lost, if `installed` has all of its classes."""
    names = (await _read_converted_record(store))[0].names
    is_convertible = {*installed.classes, *installed.former_class_names}.issuperset(names)
    is_convertible &= installed.starts_with_classes(names[: _count_fixed_classes(public)])
    if is_convertible and not installed.starts_with_classes(names):
        await reorder_classes(store, public, installed, installed)


async def adopt_class_order(
    store: Store, public: PublicState, current: PublicState, local: Federation
) -> None:
    """Convert the labels before a snapshot takes the site from `public` to `current`.

    The skipped rounds may have fixed other classes at the indexes that the labels use.
    """
    fixed_count, federation = _count_fixed_classes(public), current.federation
    if federation is None or len(federation.classes) <= fixed_count:
        return
    record, revision = await _read_converted_record(store)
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
        await _move_classes(store, record, revision, names, indexes)


class ClassConversion(msgspec.Struct, frozen=True):
    """Gives the labels of class i in one copy of a store the index `indexes[i]` in `names`."""

    names: tuple[str, ...]
    indexes: tuple[int, ...]

    async def convert_store(self, store: Store) -> None:
        """No server may use `store`. Call it once for each store with the content of that copy."""
        await _move_classes(store, *await _read_converted_record(store), self.names, self.indexes)


async def merge_classes(
    target: Store,
    target_public: PublicState,
    source: Store,
    source_public: PublicState,
    former_names: Mapping[str, str],
) -> ClassConversion | None:
    """Register the classes of `source` in `target`. Return the conversion that `source` needs."""
    fixed_count = min(_count_fixed_classes(target_public), _count_fixed_classes(source_public))
    record, revision = await _read_converted_record(target)
    source_record, _ = await _read_converted_record(source)

    def list_pending_names(record: ClassTable, public: PublicState) -> list[str]:
        return [former_names.get(name, name) for name in _list_names(record, public)[fixed_count:]]

    source_names = list_pending_names(source_record, source_public)
    target_names = list_pending_names(record, target_public)
    merged_names = list(dict.fromkeys([*target_names, *source_names]))
    known_names = _list_names(record, target_public) or _list_names(source_record, source_public)
    names = (*known_names[:fixed_count], *merged_names)
    indexes = (
        *range(fixed_count),
        *(fixed_count + merged_names.index(name) for name in source_names),
    )
    ids = dict(source_record.set_names((), indexes).ids) | dict(record.ids)
    merged = replace(record, ids=tuple(sorted(ids.items())))
    merged = merged.set_names(names) if merged_names != target_names else merged
    if merged != record:
        await _replace_record(target, merged, revision)
    return None if indexes == tuple(range(len(indexes))) else ClassConversion(names, indexes)


def _list_names(record: ClassTable, public: PublicState) -> tuple[str, ...]:
    classes = public.federation.classes if public.federation else ()
    return record.names + classes[len(record.names) :]


async def _replace_record(store: Store, record: ClassTable, revision: int) -> int:
    if not (new_revision := await _write_record(store, record, revision)):
        raise UnavailableError(_RETRY_MESSAGE)
    return new_revision


async def _read_converted_record(store: Store) -> tuple[ClassTable, int]:
    """Complete an interrupted reordering."""
    record, revision = await _read_record(store)
    if record.test_file_plan:
        await convert_held_out_labels(store, *record.test_file_plan)
        record = replace(record, test_file_plan=None)
        revision = await _replace_record(store, record, revision)
    return record, revision


async def _move_classes(
    store: Store, record: ClassTable, revision: int, names: tuple[str, ...], indexes: Sequence[int]
) -> None:
    """Give class i the index `indexes[i]` in `names`."""
    test_file = await store.get(HELD_OUT_KEY)
    plan = tuple(indexes), decode_write_time(test_file)
    record = replace(record.set_names(names, indexes), test_file_plan=plan)
    expected = {CLASSES_KEY: revision, HELD_OUT_KEY: test_file.revision if test_file else ABSENT}
    if not await store.commit(expected, {CLASSES_KEY: codec.encode(record)}):
        raise UnavailableError(_RETRY_MESSAGE)
    await _read_converted_record(store)
