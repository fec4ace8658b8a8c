"""Gives the label accounts of releases up to 0.3.0 the ids of their events."""

import numpy as np
from msgspec.structs import replace

from fedlabel.core.accounts import LabelAccounts
from fedlabel.services.site.labels.assignments import read_units
from fedlabel.services.site.labels.training import publish_labels
from fedlabel.services.site.rounds.state import SiteState
from fedlabel.storage.store.interface import Store

_MAX_COMMIT_LABEL_COUNT = 500
"""Revision d5d9c2a recorded a version in more labels than this only after the round's commit."""


async def _find_event_ids(
    store: Store, units: list[int], labels: list[int], correction_counts: list[int]
) -> list[int]:
    """Choose the last answer with the label up to its correction count, or else the first."""
    found = await read_units(store, np.array(units, np.uint64))
    answers = {item.frame.unit: item.list_answers() for item in found}
    event_ids = []
    for unit, label, count in zip(units, labels, correction_counts, strict=True):
        matches = [pair for pair in enumerate(answers.get(unit, ())) if pair[1].label == label]
        matches = [pair for pair in matches if pair[0] <= count] or matches[:1]
        event_ids.append(matches[-1][1].event_id if matches else 0)
    return event_ids


async def _link_table(store: Store, table: LabelAccounts) -> LabelAccounts:
    columns = table.units.tolist(), table.labels.tolist(), table.event_ids.tolist()
    return replace(table, event_ids=np.array(await _find_event_ids(store, *columns), np.int64))


async def link_accounts(store: Store, state: SiteState) -> SiteState:
    """In `state`, each event id still holds a correction count."""
    labels = await _link_table(store, state.ledger.labels)
    version = labels.versions[labels.versions <= state.public.lineage.version].max(initial=0)
    if not state.restore and np.count_nonzero(labels.versions == version) > _MAX_COMMIT_LABEL_COUNT:
        await publish_labels(store, labels, version)
    if restore := state.restore:
        columns = (
            [getattr(item, name) for item in restore.labels]
            for name in ("unit", "label", "event_id")
        )
        pairs = zip(restore.labels, await _find_event_ids(store, *columns), strict=True)
        restore = replace(restore, labels=[replace(item, event_id=key) for item, key in pairs])
    return replace(state, ledger=replace(state.ledger, labels=labels), restore=restore)
