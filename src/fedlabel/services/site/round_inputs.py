"""What a round reads from the labeling queue: the new labels and the noisy backlog."""

import numpy as np

from fedlabel.core import codec
from fedlabel.core.accounting import Purpose, compute_budgets
from fedlabel.core.noise import NoiseSource
from fedlabel.learning.selection.capacity import (
    CapacityState,
    compute_backlog_weight,
    update_capacity,
)
from fedlabel.services.protocol.state import PublicState
from fedlabel.services.site.assignments import (
    QUEUE_PREFIX,
    advance_cutoff,
    format_queue_prefix,
    parse_queue_round_index,
)
from fedlabel.services.site.ledger import LabelLedger
from fedlabel.services.site.state import SiteState
from fedlabel.storage.store.interface import Store, iterate_items


async def read_new_labels(
    store: Store, state: SiteState
) -> tuple[LabelLedger | None, np.ndarray | None]:
    """Advance the label cutoff. Return the unused labels before it, and which were imported."""
    saved = await advance_cutoff(store, codec.encode(state.public.next_index))
    used_units = set(state.unpublished_units.tolist())
    new = [item for item in saved if item.frame.unit not in used_units and not item.was_published]
    if not new:
        return None, None
    labels = LabelLedger(
        units=np.array([assignment.frame.unit for assignment in new], np.uint64),
        features=np.array([assignment.frame.features for assignment in new], np.float32),
        labels=np.array([assignment.label for assignment in new], np.int64),
        ages=np.zeros(len(new), np.int64),
        charges=np.zeros(len(new), np.int64),
    )
    imported_units = labels.units[[assignment.round_index is None for assignment in new]]
    return labels, imported_units if len(imported_units) else None


async def estimate_capacity(
    store: Store, public: PublicState, previous: CapacityState, site_name: str, noise: NoiseSource
) -> tuple[CapacityState, int]:
    """Update the keep probability from a count of the queue with the full noise of a private sum.

    An assignment is counted in a fixed number of rounds, which its capacity share pays for. The
    second result is the most that a counted assignment has paid so far.
    """
    federation, round_index = public.get_federation(), public.get_round().context.round_index
    daily_label_capacity = federation.get_member(site_name).daily_label_capacity
    if daily_label_capacity is None:
        return CapacityState(), 0
    weight = compute_backlog_weight(federation)
    paid_round_count = compute_budgets(federation.privacy)[Purpose.CAPACITY] // weight**2
    # Assignments from an earlier schedule were counted with another weight, so they are left out.
    after = format_queue_prefix(max(public.schedule_start_round, round_index - paid_round_count))
    ages = [
        round_index - parse_queue_round_index(item.key)
        async for item in iterate_items(store, QUEUE_PREFIX, after=after)
    ]
    noisy_backlog = len(ages) + int(noise.draw_gaussian(1, 1)[0]) / weight
    capacity = update_capacity(previous, noisy_backlog, daily_label_capacity, federation)
    return capacity, max(ages, default=0) * weight**2
