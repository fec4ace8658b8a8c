"""The features and classes of the labels that train, as columns that a label step can reuse."""

from typing import NamedTuple

import numpy as np

from fedlabel.core.accounts import LabelAccounts
from fedlabel.services.site.labels.log import LogIndex
from fedlabel.services.site.labels.training import NewLabels, read_trained_bodies
from fedlabel.storage.store.interface import Store

NO_CLASS = -1


class LabelFeatures(NamedTuple):
    """One row for each of some labels, sorted by unit."""

    units: np.ndarray = np.zeros(0, np.uint64)
    event_ids: np.ndarray = np.zeros(0, np.int64)
    class_ids: np.ndarray = np.zeros(0, np.int64)
    """`NO_CLASS` for a label that was erased or withdrawn, whose row is `None`."""
    rows: np.ndarray = np.zeros(0, object)
    """Each is a float32 vector, so that a copy of the table copies no features."""


async def read_features(
    store: Store, index: LogIndex, labels: LabelAccounts | NewLabels, *caches: LabelFeatures
) -> LabelFeatures:
    """Return a row for each of `labels`. Only those that none of `caches` holds are read."""
    units, event_ids = labels.units, labels.event_ids
    class_ids, rows = np.full(len(units), NO_CLASS), np.full(len(units), None)
    is_missing = ~np.isin(units, index.table.list_units("erased"))
    for cache in caches:
        positions = cache.units.searchsorted(units)
        found = np.flatnonzero(is_missing & (positions < len(cache.units)))
        positions = positions[found]
        is_same = cache.units[positions] == units[found]
        is_same &= cache.event_ids[positions] == event_ids[found]
        found, positions = found[is_same], positions[is_same]
        class_ids[found], rows[found] = cache.class_ids[positions], cache.rows[positions]
        is_missing[found] = False
    if len(missing := np.flatnonzero(is_missing)):
        bodies = await read_trained_bodies(store, index, units[missing], event_ids[missing])
        for position, unit in zip(missing.tolist(), units[missing].tolist(), strict=True):
            if (body := bodies.get(unit)) and body.frame and body.class_id is not None:
                class_ids[position], rows[position] = body.class_id, body.frame.features
    return LabelFeatures(units, event_ids, class_ids, rows)
