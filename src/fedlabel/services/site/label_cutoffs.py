"""Which labels belong to the round that is under way."""

import math

from fedlabel.core import codec
from fedlabel.core.mechanisms.barrier import BarrierQuery
from fedlabel.services.site.labels.events import Assignment
from fedlabel.services.site.labels.log import read_index
from fedlabel.services.site.labels.training import CUTOFF_KEY, NewLabels, select_new_labels
from fedlabel.services.site.rounds.preparation import find_preparation_revision
from fedlabel.services.site.rounds.state import SiteState
from fedlabel.storage.store.interface import Store


async def list_round_labels(store: Store, state: SiteState, is_leaving: bool = False) -> NewLabels:
    """Return the unpublished labels that the open round, or else the next one, can train on."""
    public, import_revision = state.public, 0 if is_leaving else state.import_revision
    if public.round is None:
        import_revision = await find_preparation_revision(store, public.next_index)
    cutoff, cutoff_revision = await store.get(CUTOFF_KEY), math.inf
    has_label_step = public.round and public.round.has_label_step
    if cutoff and (has_label_step or cutoff.value == codec.encode(public.next_index)):
        cutoff_revision = cutoff.revision
    return select_new_labels(await read_index(store), cutoff_revision, import_revision or math.inf)


async def is_former_label_pending(
    store: Store, state: SiteState, site_name: str, corrected: Assignment
) -> bool:
    """Return whether a round that is under way can train on a label that `corrected` replaces.

    `state` must have been read after the correction was stored.
    """
    public = state.public
    if public.round and not (
        public.batch.is_closed or isinstance(public.pending_query, BarrierQuery)
    ):
        return False
    labels = await list_round_labels(store, state, site_name in public.leaving_sites)
    return any(former.event_id in labels.event_ids for former in corrected.history)
