"""An operator's cancellation of unanswered picks, and the budget of the picks that were answered.

Which picks the experts reached depends on the other units in the queue. So the labels of a
cancelled batch share one budget, which covers any change of their set.
"""

from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from fedlabel.core import codec
from fedlabel.core.state import PublicState
from fedlabel.services.site.assignments import (
    CLAIM_PREFIX,
    QUEUE_PREFIX,
    Assignment,
    update_assignments,
)
from fedlabel.services.site.progress import WAIT_KEY, list_indexed_ids
from fedlabel.services.site.state import open_site_log
from fedlabel.storage.store.interface import Store, iterate_items

_CANCELLATION_PREFIX = "labeling/cancellations/"
"""For each batch with a cancellation, the first and the last round that it covers."""


async def list_unanswered_ids(store: Store) -> list[str]:
    queued_ids = await list_indexed_ids(store, QUEUE_PREFIX)
    return list(dict.fromkeys(queued_ids + await list_indexed_ids(store, CLAIM_PREFIX)))


def _get_last_closed_round(public: PublicState) -> int:
    """An open round is excluded, because it may release the picks of the next batch."""
    return public.round_index - (public.round is not None)


async def cancel_unanswered_picks(store: Store, public: PublicState) -> int:
    """Cancel the queued and claimed picks for good, and end the wait. Return their number."""
    rounds = public.batch.first_round_index, _get_last_closed_round(public)

    def cancel_assignment(_: str, old: Assignment | None) -> Assignment | None:
        is_covered = old and (old.round_index or 0) <= rounds[1]
        is_open = old and old.state in ("queued", "claimed")
        return replace(old, state="cancelled") if old and is_covered and is_open else None

    assignment_ids = await list_unanswered_ids(store)
    if not (assignment_ids or await store.get(WAIT_KEY)) or public.batch.is_closed:
        return 0
    await store.commit({}, {f"{_CANCELLATION_PREFIX}{rounds[0]:012d}": codec.encode(rounds)})
    count = await update_assignments(store, assignment_ids, cancel_assignment)
    await store.commit({}, {WAIT_KEY: None})
    return count


async def record_failed_import(store: Store, records: Sequence[Assignment]) -> None:
    """A failed import cancels its picks. It counts so even if the experts had answered them all."""
    public = (await open_site_log(store).refresh()).public
    first = public.batch.first_round_index
    rounds = [item.round_index for item in records if item.round_index is not None]
    if max(rounds, default=-1) >= first:
        # The whole batch, so that no pick sets the range.
        last = max(*rounds, _get_last_closed_round(public))
        # This key precedes an operator's, which covers the whole batch and so must prevail.
        key = f"{_CANCELLATION_PREFIX}-{first:012d}-{last:012d}"
        await store.commit({}, {key: codec.encode((first, last))})


async def find_cancelled_batches(store: Store, labels: Sequence[Assignment]) -> np.ndarray:
    """Return the first round of each label's batch if a cancellation covers it, or else -1."""
    round_indexes = np.array([item.round_index for item in labels], float)
    batches = np.full(len(labels), -1)
    async for item in iterate_items(store, _CANCELLATION_PREFIX):
        first, last = codec.decode(item.value, tuple[int, int])
        batches[(first <= round_indexes) & (round_indexes <= last)] = first
    return batches
