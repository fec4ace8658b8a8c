"""An operator's cancellation of unanswered picks, and the budget of the picks that were answered.

Which picks the experts reached depends on the other units in the queue, so the labels of a
cancelled batch get less budget. docs/privacy.md has the bounds.
"""

from collections.abc import Sequence

import msgspec
import numpy as np
from msgspec.structs import replace

from fedlabel.core import codec
from fedlabel.core.mechanisms.barrier import BarrierQuery
from fedlabel.core.state import PublicState
from fedlabel.services.site.assignments import (
    CLAIM_PREFIX,
    QUEUE_PREFIX,
    Assignment,
    update_assignments,
)
from fedlabel.services.site.progress import WAIT_KEY, delete_wait, list_indexed_ids, read_progress
from fedlabel.services.site.state import open_site_log
from fedlabel.storage.store.interface import ABSENT, Store, iterate_items

_CANCELLATION_PREFIX = "labeling/cancellations/"


class _Cancellation(msgspec.Struct, frozen=True, array_like=True):
    """It covers the picks of one batch's rounds."""

    first_round_index: int
    last_round_index: int
    abandoned_units: list[int] | None = None
    """The open frames, if the experts had emptied the queue and the site had served its wait."""


async def list_unanswered_ids(store: Store) -> list[str]:
    queued_ids = await list_indexed_ids(store, QUEUE_PREFIX)
    return list(dict.fromkeys(queued_ids + await list_indexed_ids(store, CLAIM_PREFIX)))


def _get_last_closed_round(public: PublicState) -> int:
    """An open round is excluded, because it may release the picks of the next batch."""
    return public.round_index - (public.round is not None)


async def has_served_wait(
    store: Store, public: PublicState, site_name: str, time: int, wait_slot_count: float
) -> bool:
    """Return whether the experts have been idle for the barrier's wait at `time`.

    `wait_slot_count` must be that of the release's tests, so that each pick has paid for it. The
    deadline and the attendance do not count: they hide a defect's site, and bound no unit's effect.
    """
    test = BarrierQuery(time, public.batch.is_timed)
    public = replace(public, batch=replace(public.batch, deadline=0))
    progress = await read_progress(store, public, site_name, test, reads_attendance=False)
    return test.is_finished(progress._replace(open_count=0), wait_slot_count)


async def _plan_cancellation(
    store: Store, public: PublicState, is_wait_served: bool
) -> tuple[list[str], _Cancellation | None]:
    """Return the picks to cancel, and the record to store unless the labels keep their budgets."""
    rounds = public.batch.first_round_index, _get_last_closed_round(public)
    is_bounded = is_wait_served and not await store.count_keys(QUEUE_PREFIX)
    assignment_ids = await list_unanswered_ids(store)
    if not (assignment_ids or await store.get(WAIT_KEY)) or public.batch.is_closed:
        return [], None
    if not is_bounded:
        return assignment_ids, _Cancellation(*rounds)
    units = [int(assignment_id, 16) for assignment_id in assignment_ids]
    return assignment_ids, _Cancellation(*rounds, units) if units else None


async def compute_label_weight(store: Store, public: PublicState, is_wait_served: bool) -> float:
    """Return the share of their norm that the batch's labels would keep after a cancellation.

    0 stands for 1/(2n) with n labels.
    """
    _, planned = await _plan_cancellation(store, public, is_wait_served)
    cancellations = await _list_cancellations(store) + ([planned] if planned else [])
    abandoned = _find_abandoned_units(cancellations, public.batch.first_round_index)
    return 0.0 if abandoned is None else 1 / _compute_norm_divisor(len(abandoned))


async def cancel_unanswered_picks(
    store: Store, public: PublicState, is_wait_served: bool = False
) -> int:
    """Cancel the queued and claimed picks for good, and end the wait. Return their number."""
    rounds = public.batch.first_round_index, _get_last_closed_round(public)

    def cancel_assignment(_: str, old: Assignment | None) -> Assignment | None:
        is_covered = old and (old.round_index or 0) <= rounds[1]
        is_open = old and old.state in ("queued", "claimed")
        return replace(old, state="cancelled") if old and is_covered and is_open else None

    if public.batch.is_closed:
        return 0
    assignment_ids, cancellation = await _plan_cancellation(store, public, is_wait_served)
    key = f"{_CANCELLATION_PREFIX}{rounds[0]:012d}"
    if cancellation and cancellation.abandoned_units is None:
        await store.commit({}, {key: codec.encode(cancellation)})
    elif cancellation:
        key += f"-{rounds[1]:012d}"  # A retry finds fewer open frames, and must keep the record.
        await store.commit({key: ABSENT}, {key: codec.encode(cancellation)})
    count = await update_assignments(store, assignment_ids, cancel_assignment)
    await delete_wait(store, public.batch.release_id)
    return count


async def record_failed_import(store: Store, records: Sequence[Assignment]) -> None:
    """A failed import cancels its picks. It counts so even if the experts had answered them all."""
    public = (await open_site_log(store).refresh()).public
    first = public.batch.first_round_index
    rounds = [item.round_index for item in records if item.round_index is not None]
    if max(rounds, default=-1) >= first:
        # The whole batch, so that no pick sets the range.
        last = max(*rounds, _get_last_closed_round(public))
        key = f"{_CANCELLATION_PREFIX}-{first:012d}-{last:012d}"
        await store.commit({}, {key: codec.encode(_Cancellation(first, last))})


async def _list_cancellations(store: Store) -> list[_Cancellation]:
    items = iterate_items(store, _CANCELLATION_PREFIX)
    return [codec.decode(item.value, _Cancellation) async for item in items]


def _find_abandoned_units(
    cancellations: Sequence[_Cancellation], first_round_index: int
) -> np.ndarray | None:
    """Return the batch's cancelled units, or `None` if not all of them were abandoned frames."""
    own = [item for item in cancellations if item.first_round_index == first_round_index]
    if any(item.abandoned_units is None for item in own):
        return None
    return np.array(list({unit for item in own for unit in item.abandoned_units or ()}), np.uint64)


def _compute_norm_divisor(abandoned_count: int) -> int:
    return 3 * abandoned_count + 1


async def find_cancelled_batches(store: Store, labels: Sequence[Assignment]) -> np.ndarray:
    """Return the first round of each label's batch if a cancellation covers it, or else -1."""
    round_indexes = np.array([item.round_index for item in labels], float)
    batches = np.full(len(labels), -1)
    for item in await _list_cancellations(store):
        first, last = item.first_round_index, item.last_round_index
        batches[(first <= round_indexes) & (round_indexes <= last)] = first
    return batches


async def find_norm_divisors(
    store: Store, labels: Sequence[Assignment], batches: np.ndarray
) -> np.ndarray:
    """Return a positive divisor for each label whose batch has lost only abandoned frames, else 0.

    `batches` is from `find_cancelled_batches`. With m such frames, one more pick changes its own
    label and at most 2m others. Each of those has half of the norm in one of the two cases.
    """
    units = np.array([item.frame.unit for item in labels], np.uint64)
    divisors, cancellations = np.zeros(len(labels), np.int64), await _list_cancellations(store)
    for first in np.unique(batches[batches >= 0]).tolist():
        if (abandoned := _find_abandoned_units(cancellations, first)) is not None:
            rows, divisor = batches == first, _compute_norm_divisor(len(abandoned))
            divisors[rows] = divisor * (1 + np.isin(units[rows], abandoned))
    return divisors
