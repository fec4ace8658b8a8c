"""The assignment record and its keys in the site store.

An assignment's id is its unit's hash, and its key is created at most once and never deleted. That
is why no unit reaches an expert twice. The other keys are indexes, written in the same transaction.
"""

import asyncio
from collections.abc import AsyncIterator, Callable, Sequence
from typing import Literal

import msgspec

from fedlabel.core import codec
from fedlabel.storage.pool.interface import Frame
from fedlabel.storage.store.interface import ABSENT, Store, iterate_items

ASSIGNMENT_PREFIX = "labeling/assignments/"
QUEUE_PREFIX = "labeling/queue/"
CLAIM_PREFIX = "labeling/claims/"
UNPUBLISHED_PREFIX = "labeling/unpublished/"
"""Copies of the labeled assignments that no model version includes yet."""
DISCARDED_PREFIX = "labeling/discarded/"
CUTOFF_KEY = "labeling/cutoff"
"""Labels written before this key's revision belong to a round and cannot be replaced."""
REGRESSION_KEY = "labeling/regression"
"""Exists if the store has lost writes, so that its queue may hold frames that were delivered."""
REGRESSION_MESSAGE = (
    "this site's store was erased or rolled back; "
    "the operator must run `fedlabel restore` before labeling, uploads and rounds can continue"
)
GENERATION_KEY = "labeling/generation"
"""The system time of the last restore in ns. It supersedes the watermarks of the replaced store."""
RESTORE_TIME_KEY = "labeling/restore_time"
"""The Unix time of the last restore. An older frame may have been trained on after the backup."""

# An update writes at most 3 keys for each assignment, and a transaction holds 128.
_BATCH_SIZE = 40
_CONCURRENT_BATCH_COUNT = 8
_MAX_RANGE_KEY_COUNT = 10_000
MAX_EXACT_COUNT = 200_000
"""Counting visits every key. An extrapolation from this many has a standard error of 0.2%."""

AssignmentState = Literal["queued", "claimed", "labeled", "unlabelable", "cancelled"]


class Assignment(msgspec.Struct, frozen=True, omit_defaults=True):
    """A frame for an expert. An imported label has no round, budget day or expert.

    `frame.features` is emptied once a model version includes the label.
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


def format_assignment_id(unit: int) -> str:
    return f"{unit:016x}"


def format_queue_prefix(round_index: int) -> str:
    return f"{QUEUE_PREFIX}{round_index:012d}/"


def parse_queue_round_index(queue_key: str) -> int:
    return int(queue_key.removeprefix(QUEUE_PREFIX).partition("/")[0])


def create_writes(old: Assignment | None, new: Assignment) -> dict[str, bytes | None]:
    """Return the writes that replace `old` by `new` and keep the indexes consistent."""
    deletions: dict[str, bytes | None] = dict.fromkeys(_create_index_entries(old) if old else ())
    record = {ASSIGNMENT_PREFIX + new.assignment_id: codec.encode(new)}
    return {**deletions, **_create_index_entries(new), **record}


def _create_index_entries(assignment: Assignment) -> dict[str, bytes]:
    assignment_id = assignment.assignment_id
    if assignment.state == "queued":
        queue_prefix = format_queue_prefix(assignment.round_index or 0)
        return {queue_prefix + assignment_id: codec.encode(assignment_id)}
    if assignment.state == "claimed":
        return {f"{CLAIM_PREFIX}{assignment.expert}": codec.encode(assignment_id)}
    if assignment.state != "labeled":
        return {DISCARDED_PREFIX + assignment_id: codec.encode(assignment_id)}
    if assignment.first_model_version is None and not assignment.is_retired:
        return {UNPUBLISHED_PREFIX + assignment_id: codec.encode(assignment)}
    return {}


async def update_assignments(
    store: Store,
    assignment_ids: Sequence[str],
    transform: Callable[[str, Assignment | None], Assignment | None],
) -> int:
    """Apply the idempotent `transform` to each assignment, and return how many it changed.

    `transform` receives the id and the stored record, and returns `None` for no change.
    """
    semaphore = asyncio.Semaphore(_CONCURRENT_BATCH_COUNT)

    async def update_batch(batch: Sequence[str]) -> int:
        keys = [ASSIGNMENT_PREFIX + assignment_id for assignment_id in batch]
        async with semaphore:
            while True:
                expected: dict[str, int] = {}
                writes: dict[str, bytes | None] = {}
                items = await store.get_many(keys)
                for assignment_id, key, item in zip(batch, keys, items, strict=True):
                    old = codec.decode(item.value, Assignment) if item else None
                    if new := transform(assignment_id, old):
                        expected[key] = item.revision if item else ABSENT
                        writes |= create_writes(old, new)
                if not writes or await store.commit(expected, writes):
                    return len(expected)

    starts = range(0, len(assignment_ids), _BATCH_SIZE)
    batches = [assignment_ids[start : start + _BATCH_SIZE] for start in starts]
    return sum(await asyncio.gather(*map(update_batch, batches)))


async def create_assignments(store: Store, assignments: Sequence[Assignment]) -> int:
    """Store those of `assignments` whose unit has none, and return their number."""
    by_id = {assignment.assignment_id: assignment for assignment in reversed(assignments)}
    return await update_assignments(
        store, list(by_id), lambda assignment_id, old: None if old else by_id[assignment_id]
    )


async def _split_key_range(store: Store) -> list[str]:
    """Return prefixes that cover all assignments, based on a sample of their uniform ids.

    etcd 3.4 visits every key of a range whatever the limit, and blocks writes meanwhile.
    """
    estimate = 256 * await store.count_keys(f"{ASSIGNMENT_PREFIX}00")
    prefixes = [ASSIGNMENT_PREFIX]
    while estimate > _MAX_RANGE_KEY_COUNT * len(prefixes) and len(prefixes) < 256:
        prefixes = [f"{prefix}{digit:x}" for prefix in prefixes for digit in range(16)]
    return prefixes


async def count_assignments(store: Store) -> int:
    """Above `MAX_EXACT_COUNT`, extrapolate from the first ranges of ids, which are uniform."""
    prefixes, count = await _split_key_range(store), 0
    for range_count, prefix in enumerate(prefixes, start=1):
        count += await store.count_keys(prefix)
        if count > MAX_EXACT_COUNT:
            return count * len(prefixes) // range_count
    return count


async def iterate_assignments(store: Store, after_id: str) -> AsyncIterator[Assignment]:
    """Yield the assignments whose id is greater than `after_id`, in order."""
    after = ASSIGNMENT_PREFIX + after_id
    for prefix in await _split_key_range(store):
        if prefix >= after[: len(prefix)]:
            async for item in iterate_items(store, prefix, after=after):
                yield codec.decode(item.value, Assignment)
