"""The assignment record and its keys in the site store.

An assignment's id is its unit's hash, and its key is created at most once and never deleted. That
is why no unit reaches an expert twice. The other keys are indexes, written in the same transaction.

An import spans many transactions. Its records take effect together when its commit key is written,
so every reader passes records through `resolve_imports`. Only uncommitted records are deleted.
"""

import asyncio
import math
from collections.abc import AsyncIterator, Callable, Mapping, Sequence
from typing import Literal

import msgspec
from msgspec.structs import replace

from fedlabel.core import codec
from fedlabel.core.accounting import FULL_WEIGHT
from fedlabel.errors import ConflictError, NotFoundError, UnavailableError
from fedlabel.storage.pool.interface import Frame
from fedlabel.storage.store.archive import ARCHIVED_PREFIX
from fedlabel.storage.store.interface import (
    ABSENT,
    MAX_TRANSACTION_BYTES,
    MAX_TRANSACTION_OPERATIONS,
    Item,
    Store,
    format_descending_key,
    iterate_items,
)

ASSIGNMENT_PREFIX = ARCHIVED_PREFIX
QUEUE_PREFIX = "labeling/queue/"
CLAIM_PREFIX = "labeling/claims/"
UNPUBLISHED_PREFIX = "labeling/unpublished/"
"""Copies of the labeled assignments that no model version includes yet."""
_PUBLISHED_PREFIX = "labeling/published/"
"""For each model version, newest first, the units whose label entered it, also newest first."""
_MAX_PUBLISHED_SAMPLE_COUNT = 10_000
"""The highest `limit` of `list_recent_labels`."""
_LEGACY_SAMPLE_COUNT = 2000
"""Earlier releases listed at most this many units for a version."""
DISCARDED_PREFIX = "labeling/discarded/"
REVIEW_PREFIX = "labeling/reviews/"
IMPORT_COMMIT_PREFIX = "labeling/imports/"
LAST_ERASURE_KEY = "labeling/last_erasure"
"""Its revision changes after each erasure, which invalidates features that a server has cached."""
CUTOFF_KEY = "labeling/cutoff"
"""Labels written before this key's revision belong to a round and cannot be replaced."""
REGRESSION_KEY = "labeling/regression"
"""Exists if the store has lost writes, so that its queue may hold frames that were delivered."""
REGRESSION_MESSAGE = (
    "this site's store was erased or rolled back; "
    "the operator must run `fedlabel restore` before labeling, uploads and rounds can continue"
)
DEPARTURE_KEY = "labeling/departure"
"""Exists from a leaving site's last label cutoff, since no version would include a later label."""
WRITE_GUARDS = dict.fromkeys([REGRESSION_KEY, DEPARTURE_KEY], ABSENT)
"""Every write that is acknowledged to a client compares these keys."""
MISSING_MESSAGE = "the assignment does not exist at this site"
GENERATION_KEY = "labeling/generation"
"""The system time of the last restore in ns. It supersedes the watermarks of the replaced store."""

# An update writes at most 4 keys for each assignment, and a transaction holds 128.
_BATCH_SIZE = 31
_MAX_BATCH_VALUE_BYTES = MAX_TRANSACTION_BYTES - 100_000
"""The margin covers the keys and the comparisons."""
_PAGE_SIZE = 1000
_CONCURRENT_BATCH_COUNT = 8

AssignmentState = Literal[
    "queued", "claimed", "labeled", "unlabelable", "other_defect", "cancelled", "erased"
]
ANSWERED_STATES = ("labeled", "unlabelable", "other_defect")
UNANSWERED_STATES = ("queued", "claimed", "cancelled")


class FormerAnswer(msgspec.Struct, frozen=True):
    """An answer that the operator `replaced_by` corrected at the Unix time `replaced_at`."""

    state: AssignmentState
    label: int | None
    note: str | None
    first_model_version: int | None
    replaced_by: str
    replaced_at: float
    frame: Frame | None = None
    """Set if the correction also replaced the frame by another one of its group."""
    import_id: int | None = None
    saved_revision: int = 0
    """The store revision of the answer, unless the import `import_id` saved it."""
    replaced_revision: int = 0
    """The store revision of the correction, if a publication has rewritten the record since."""


class Assignment(msgspec.Struct, frozen=True, omit_defaults=True):
    """A frame for an expert. An imported label has a round only if its unit was picked.

    `frame.features` is empty if the unit was erased, or if release 0.1.0 published its label.
    """

    assignment_id: str
    frame: Frame
    state: AssignmentState
    round_index: int | None = None
    budget_day: int | None = None
    """Days since 1970-01-01 UTC."""
    expert: str | None = None
    label: int | None = None
    first_model_version: int | None = None
    is_retired: bool = False
    """After a restore, the label's spend and first version are unknown, so no step may use it."""
    claimed_at: float | None = None
    note: str | None = None
    """The expert's description of an unlisted defect."""
    history: tuple[FormerAnswer, ...] = ()
    """Oldest first."""
    import_id: int | None = None
    """The import that last changed the record, or 0 if that import was rolled back."""
    replaced_at: float = 0.0
    """The Unix time of the expert's last replacement. A restore keeps the later copy."""
    weight: int = FULL_WEIGHT
    """In the shared model. A filler has less."""

    @property
    def was_published(self) -> bool:
        """Whether a model version includes this label or a former one."""
        return self.get_earliest_version() is not None

    def find_answer_index(self, label: int, correction_count: int) -> int | None:
        """Return the index of the last answer with `label` up to `correction_count` corrections.

        The current answer follows `history`. The fallback is the first answer with `label`.
        """
        labels = [*(former.label for former in self.history), self.label]
        indexes = [index for index, other in enumerate(labels) if other == label]
        earlier_indexes = (index for index in indexes if index <= correction_count)
        return max(earlier_indexes, default=min(indexes, default=None))

    def find_frame(self, label: int, correction_count: int) -> Frame:
        """Return the frame of `find_answer_index`. No later correction changes the result."""
        index = self.find_answer_index(label, correction_count)
        later_answers = () if index is None else self.history[index:]
        return next((former.frame for former in later_answers if former.frame), self.frame)

    def get_answer_revision(self, record_revision: int) -> int:
        """Return the store revision of the current answer, which is at most `record_revision`."""
        revision = self.history[-1].replaced_revision if self.history else 0
        return min(revision or record_revision, record_revision)  # A restore resets revisions.

    def get_earliest_version(self) -> int | None:
        versions = [answer.first_model_version for answer in self.history]
        return next(filter(None, versions), self.first_model_version)


class LabelingCounts(msgspec.Struct, frozen=True):
    assignment_count: int
    queued_count: int
    claimed_count: int
    labeled_count: int
    unpublished_count: int
    """Labels that no model version includes yet."""
    discarded_count: int
    """Assignments that could not be labeled, or that were cancelled or erased."""
    review_count: int = 0
    """Answers of "other defect" that no operator has reviewed yet."""


Transform = Callable[[str, Assignment | None], Assignment | Literal["delete"] | None]
"""Receives an id and the stored record, and returns `None` for no change."""


def format_assignment_id(unit: int) -> str:
    return f"{unit:016x}"


def check_guards(regression: Item | None, departure: Item | None) -> None:
    if regression:
        raise ConflictError(REGRESSION_MESSAGE)
    if departure:
        raise ConflictError("this site has left the alliance or is suspended, and saves no labels")


def create_writes(old: Assignment | None, new: Assignment) -> dict[str, bytes | None]:
    """Return the writes that replace `old` by `new` and keep the indexes consistent."""
    deletions: dict[str, bytes | None] = dict.fromkeys(_create_index_entries(old) if old else ())
    record = {ASSIGNMENT_PREFIX + new.assignment_id: codec.encode(new)}
    return {**deletions, **_create_index_entries(new), **record}


def _create_index_entries(assignment: Assignment) -> dict[str, bytes]:
    assignment_id = assignment.assignment_id
    if assignment.state == "queued":
        queue_prefix = f"{QUEUE_PREFIX}{assignment.round_index or 0:012d}/"
        return {queue_prefix + assignment_id: codec.encode(assignment_id)}
    if assignment.state == "claimed":
        return {f"{CLAIM_PREFIX}{assignment.expert}": codec.encode(assignment_id)}
    if assignment.state == "other_defect":
        return {REVIEW_PREFIX + assignment_id: codec.encode(assignment_id)}
    if assignment.state != "labeled":
        return {DISCARDED_PREFIX + assignment_id: codec.encode(assignment_id)}
    is_trainable = len(assignment.frame.features) > 0 and not assignment.is_retired
    if assignment.first_model_version is None and is_trainable:
        return {UNPUBLISHED_PREFIX + assignment_id: encode_unpublished_copy(assignment)}
    return {}


def encode_unpublished_copy(assignment: Assignment) -> bytes:
    """Omit the features of former frames, so that a record and its copy fit in one transaction."""
    history = tuple(
        replace(former, frame=replace(former.frame, features=former.frame.features[:0]))
        if former.frame
        else former
        for former in assignment.history
    )
    return codec.encode(replace(assignment, history=history))


def record_former_revision(old: Assignment, revision: int, new: Assignment) -> Assignment:
    """Keep the `revision` of `old` if `new` corrects it, or publishes one of its former answers."""
    revision = old.get_answer_revision(revision)
    old_versions, new_versions = (
        [former.first_model_version for former in record.history] for record in (old, new)
    )
    if len(new_versions) == len(old_versions) + 1:
        saved_revision = revision if old.import_id is None else 0
        former = replace(new.history[-1], import_id=old.import_id, saved_revision=saved_revision)
    elif len(new_versions) == len(old_versions) and new_versions != old_versions:
        former = replace(new.history[-1], replaced_revision=revision)
    else:
        return new
    return replace(new, history=(*new.history[:-1], former))


async def read_items(store: Store, keys: Sequence[str]) -> list[Item | None]:
    """Read any number of keys, not necessarily at one revision."""
    items = []
    for start in range(0, len(keys), MAX_TRANSACTION_OPERATIONS):
        items += await store.get_many(keys[start : start + MAX_TRANSACTION_OPERATIONS])
    return items


def format_import_key(import_id: int) -> str:
    return f"{IMPORT_COMMIT_PREFIX}{import_id:016x}"


def revert_import(assignment: Assignment) -> Assignment | None:
    """Return the record as it was before its import, or `None` if that import created it.

    An unanswered pick stays cancelled, because the barrier may have seen the queue without it.
    """
    if not assignment.history:
        cancelled = replace(assignment, state="cancelled", label=None, import_id=0)
        return None if assignment.round_index is None else cancelled
    former = assignment.history[-1]
    return replace(
        assignment,
        frame=former.frame or assignment.frame,
        state=former.state,
        label=former.label,
        note=former.note,
        first_model_version=former.first_model_version,
        history=assignment.history[:-1],
        import_id=0,
    )


async def _read_commit_revisions(store: Store, import_ids: set[int | None]) -> dict[int, int]:
    """Return the revision at which each of `import_ids` has committed, if it has."""
    ids = list(filter(None, import_ids))
    commits = await read_items(store, list(map(format_import_key, ids)))
    return {import_id: item.revision for import_id, item in zip(ids, commits, strict=True) if item}


async def resolve_imports(
    store: Store, records: Sequence[Assignment], before_revision: float = math.inf
) -> list[Assignment]:
    """Return `records` without the changes of imports that did not commit `before_revision`."""
    revisions = await _read_commit_revisions(store, {record.import_id for record in records})
    resolved = (
        revert_import(record)
        if record.import_id and revisions.get(record.import_id, math.inf) >= before_revision
        else record
        for record in records
    )
    return list(filter(None, resolved))


async def read_assignments(store: Store, assignment_ids: Sequence[str]) -> list[Assignment]:
    """Return those of the assignments that exist, in the order of `assignment_ids`."""
    keys = [ASSIGNMENT_PREFIX + assignment_id for assignment_id in assignment_ids]
    items = filter(None, await read_items(store, keys))
    return await resolve_imports(store, [codec.decode(item.value, Assignment) for item in items])


async def get_assignment(store: Store, assignment_id: str) -> Assignment:
    for assignment in await read_assignments(store, [assignment_id]):
        return assignment
    raise NotFoundError(MISSING_MESSAGE)


async def _update_batch(
    store: Store, assignment_ids: Sequence[str], transform: Transform, lock: Item | None
) -> int:
    keys = [ASSIGNMENT_PREFIX + assignment_id for assignment_id in assignment_ids]
    fence = {lock.key: lock.revision} if lock else {}
    while True:
        expected: dict[str, int] = {}
        writes: dict[str, bytes | None] = {}
        items = await store.get_many(keys)
        for assignment_id, key, item in zip(assignment_ids, keys, items, strict=True):
            old = codec.decode(item.value, Assignment) if item else None
            new = transform(assignment_id, old)
            if isinstance(new, Assignment):
                new = record_former_revision(old, item.revision, new) if old and item else new
                writes |= create_writes(old, new)
            elif new and old:
                writes |= dict.fromkeys([key, *_create_index_entries(old)])
            if key in writes:
                expected[key] = item.revision if item else ABSENT
        if len(keys) > 1 and sum(map(len, filter(None, writes.values()))) > _MAX_BATCH_VALUE_BYTES:
            halves = assignment_ids[: len(keys) // 2], assignment_ids[len(keys) // 2 :]
            return sum([await _update_batch(store, half, transform, lock) for half in halves])
        if not writes or await store.commit(expected | fence, writes):
            return len(expected)
        if lock and await store.get(lock.key) != lock:
            raise UnavailableError(f"another site server has taken over {lock.key}; retry")


async def update_assignments(
    store: Store, assignment_ids: Sequence[str], transform: Transform, lock: Item | None = None
) -> int:
    """Apply the idempotent `transform` to each stored record, and return how many it changed.

    Nothing is written once the key of `lock` has changed.
    """
    starts = iter(range(0, len(assignment_ids), _BATCH_SIZE))

    async def update_batches() -> int:
        batches = (assignment_ids[start : start + _BATCH_SIZE] for start in starts)
        return sum([await _update_batch(store, batch, transform, lock) for batch in batches])

    task_count = min(_CONCURRENT_BATCH_COUNT, math.ceil(len(assignment_ids) / _BATCH_SIZE))
    tasks = [asyncio.create_task(update_batches()) for _ in range(task_count)]
    try:
        return sum(await asyncio.gather(*tasks))
    finally:
        for task in tasks:
            task.cancel()


async def advance_cutoff(
    store: Store, value: bytes, import_revision: float = math.inf
) -> list[Assignment]:
    """Write `value` to `CUTOFF_KEY`, and return the unpublished labels that precede that write.

    Imports and corrections that were committed from `import_revision` on are left out.
    """
    cutoff_revision = await store.commit({}, {CUTOFF_KEY: value})
    assert cutoff_revision is not None
    labels, after = [], ""
    while items := await store.list_items(UNPUBLISHED_PREFIX, after=after, limit=_PAGE_SIZE // 2):
        labels += await select_cutoff_labels(store, items, cutoff_revision, import_revision)
        after = items[-1].key
    return labels


async def select_cutoff_labels(
    store: Store, items: Sequence[Item], cutoff_revision: float, import_revision: float
) -> list[Assignment]:
    """Return the unpublished labels that the copies in `items` had at the given revisions.

    A correction or a rollback after the cutoff must not hide a label that precedes it.
    """
    records = [codec.decode(item.value, Assignment) for item in items]
    limit = min(cutoff_revision, import_revision)
    import_ids = {record.import_id for record in records}
    import_ids |= {former.import_id for record in records for former in record.history}
    commit_revisions = await _read_commit_revisions(store, import_ids)

    def is_revision_late(revision: int, record: Assignment) -> bool:
        """An expert's answer counts until `cutoff_revision`, and a correction until `limit`."""
        return revision >= (limit if record.history else cutoff_revision)

    def select_answer(record: Assignment, revision: int) -> Assignment | None:
        if record.import_id is not None:
            is_late = record.import_id and commit_revisions.get(record.import_id, math.inf) >= limit
        else:
            is_late = is_revision_late(record.get_answer_revision(revision), record)
        while is_late and record.history:
            former, record = record.history[-1], revert_import(record) or record
            if former.import_id in commit_revisions:
                is_late = commit_revisions[former.import_id] >= limit
            else:
                is_late = is_revision_late(former.saved_revision, record)
        return None if is_late else record

    answers = map(select_answer, records, (item.revision for item in items))
    return [
        record
        for record in answers
        if record and record.state == "labeled" and record.first_model_version is None
    ]


async def mark_labels_published(
    store: Store,
    labels: Mapping[int, int],
    version: int,
    correction_counts: Mapping[int, int] | None = None,
) -> None:
    """Record that `version` was trained on the class `labels[unit]` of each unit.

    `correction_counts` identifies each answer, and the default is the last one with that class. A
    label that was corrected after the cutoff stays unpublished.
    """

    def set_version(_: str, old: Assignment | None) -> Assignment | None:
        if old is None or old.is_retired or old.first_model_version is not None:
            return None
        unit, history = old.frame.unit, list(old.history)
        count = correction_counts[unit] if correction_counts else len(history)
        index = old.find_answer_index(labels[unit], count)
        if index == len(history) or old.state == "erased":  # The erasure followed the sum.
            return replace(old, first_model_version=version)
        if index is None or history[index].first_model_version is not None:
            return None
        history[index] = replace(history[index], first_model_version=version)
        return replace(old, history=tuple(history))

    if labels:
        await _record_published_units(store, labels, version)
    await update_assignments(store, list(map(format_assignment_id, labels)), set_version)


async def _list_unpublished_units(store: Store) -> list[int]:
    """Return the units with an unpublished label, newest first."""
    items = iterate_items(store, UNPUBLISHED_PREFIX)
    keys = sorted([(-item.revision, item.key) async for item in items])
    return [int(key.removeprefix(UNPUBLISHED_PREFIX), 16) for _, key in keys]


async def _record_published_units(store: Store, labels: Mapping[int, int], version: int) -> None:
    """Call it before marking `labels`, which deletes the keys that give their order."""
    units = [unit for unit in await _list_unpublished_units(store) if unit in labels]
    item = await store.get(key := format_descending_key(_PUBLISHED_PREFIX, version))
    stored = codec.decode(item.value, list[int]) if item else []
    merged = list(dict.fromkeys([*stored, *units, *labels]))[:_MAX_PUBLISHED_SAMPLE_COUNT]
    if merged != stored:
        await store.commit({}, {key: codec.encode(merged)})


async def _iterate_recent_assignments(store: Store) -> AsyncIterator[Assignment]:
    """Yield assignments from the newest label back in time. A unit can occur more than once."""

    async def iterate_units() -> AsyncIterator[list[int]]:
        yield await _list_unpublished_units(store)
        async for item in iterate_items(store, _PUBLISHED_PREFIX):
            yield codec.decode(item.value, list[int])

    has_unlisted_labels = False
    async for units in iterate_units():
        has_unlisted_labels |= len(units) == _LEGACY_SAMPLE_COUNT
        for start in range(0, len(units), _PAGE_SIZE):  # Decoding blocks the event loop.
            assignment_ids = list(map(format_assignment_id, units[start : start + _PAGE_SIZE]))
            for assignment in await read_assignments(store, assignment_ids):
                yield assignment
    if has_unlisted_labels:
        async for assignment in iterate_assignments(store, ""):
            yield assignment


async def list_recent_labels(store: Store, limit: int) -> list[Assignment]:
    """Return up to `limit` labels with features, from the unpublished ones back in time."""
    found: dict[str, Assignment] = {}
    async for item in _iterate_recent_assignments(store):
        if item.state == "labeled" and len(item.frame.features):
            found[item.assignment_id] = item
        if len(found) >= limit:
            break
    return list(found.values())


async def create_assignments(store: Store, assignments: Sequence[Assignment]) -> int:
    """Store those of `assignments` whose unit has none, and return their number."""
    by_id = {assignment.assignment_id: assignment for assignment in reversed(assignments)}
    return await update_assignments(
        store, list(by_id), lambda assignment_id, old: None if old else by_id[assignment_id]
    )


async def list_indexed_ids(store: Store, prefix: str) -> list[str]:
    return [codec.decode(item.value, str) async for item in iterate_items(store, prefix)]


async def list_unanswered_ids(store: Store) -> list[str]:
    """A claim moves a pick from the first index to the second, so this order misses none."""
    queued_ids = await list_indexed_ids(store, QUEUE_PREFIX)
    return list(dict.fromkeys(queued_ids + await list_indexed_ids(store, CLAIM_PREFIX)))


async def cancel_unanswered_picks(store: Store, last_round_index: float = math.inf) -> int:
    """Cancel the queued and claimed picks up to a round for good, and return their number."""

    def cancel_assignment(_: str, old: Assignment | None) -> Assignment | None:
        if (
            old
            and old.state in ("queued", "claimed")
            and (old.round_index or 0) <= last_round_index
        ):
            return replace(old, state="cancelled")
        return None

    return await update_assignments(store, await list_unanswered_ids(store), cancel_assignment)


async def count_states(store: Store) -> LabelingCounts:
    """Count the stored records, including those of an uncommitted import."""
    prefixes = QUEUE_PREFIX, CLAIM_PREFIX, UNPUBLISHED_PREFIX, DISCARDED_PREFIX, REVIEW_PREFIX
    total, queued, claimed, unpublished, discarded, reviews = await asyncio.gather(
        *map(store.count_keys, (ASSIGNMENT_PREFIX, *prefixes))
    )
    labeled = max(0, total - queued - claimed - discarded - reviews)
    return LabelingCounts(total, queued, claimed, labeled, unpublished, discarded, reviews)


async def iterate_assignments(store: Store, after_id: str) -> AsyncIterator[Assignment]:
    """Yield the assignments whose id is greater than `after_id`, in order."""
    after = ASSIGNMENT_PREFIX + after_id
    while items := await store.list_items(ASSIGNMENT_PREFIX, after=after, limit=_PAGE_SIZE):
        records = [codec.decode(item.value, Assignment) for item in items]
        for assignment in await resolve_imports(store, records):
            yield assignment
        after = items[-1].key
