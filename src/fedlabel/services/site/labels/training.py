"""Which labels a round trains on, and which version each has entered."""

import math
from typing import NamedTuple

import numpy as np

from fedlabel.core.accounts import LabelAccounts
from fedlabel.errors import UnavailableError
from fedlabel.services.site.labels.events import LABELED, ROW_TYPE, EventBody, Rank
from fedlabel.services.site.labels.index import PUBLICATION_TYPE, EventIndex, find_last_rows
from fedlabel.services.site.labels.log import Changes, LogIndex, append_changes, read_index
from fedlabel.services.site.labels.pages import read_bodies
from fedlabel.storage.store.interface import Store

CUTOFF_KEY = "labeling/cutoff"
"""Labels written before this key's revision belong to a round and cannot be replaced."""


class NewLabels(NamedTuple):
    """Labels that no version includes, sorted by unit."""

    units: np.ndarray
    event_ids: np.ndarray
    weights: np.ndarray
    is_unused: np.ndarray
    """No version includes a former label of the unit either."""


async def advance_cutoff(store: Store, value: bytes) -> int:
    """Write `value` to `CUTOFF_KEY`, and return the revision of that write."""
    revision = await store.commit({}, {CUTOFF_KEY: value})
    assert revision is not None
    return revision


def select_new_labels(
    index: EventIndex, cutoff_revision: float = math.inf, import_revision: float = math.inf
) -> NewLabels:
    """Return the unpublished labels as they were at the given revisions.

    An expert's answer counts until `cutoff_revision`, and an operator's until the lower of both.
    """
    rows = index.find_events(index.table.units[index.table.is_unpublished])
    versions = index.get_versions(rows["event_id"])
    published_units = rows["unit"][versions > 0]
    limits = cutoff_revision, min(cutoff_revision, import_revision)
    is_operator = rows["rank"] == Rank.OPERATOR_ANSWER
    early = np.flatnonzero(rows["revision"] < np.where(is_operator, limits[1], limits[0]))
    last = early[find_last_rows(rows["unit"][early])]
    is_new = (rows["state"] == LABELED) & rows["has_features"] & (versions == 0)
    rows = rows.take(last[is_new[last]])
    units, event_ids, weights = (rows[name].copy() for name in ("unit", "event_id", "weight"))
    return NewLabels(units, event_ids, weights, ~np.isin(units, published_units))


def _find_trained_rows(index: EventIndex, units: np.ndarray, event_ids: np.ndarray) -> np.ndarray:
    rows = index.find_events(units)
    ends, known = find_last_rows(rows["unit"]), np.flatnonzero(np.isin(rows["event_id"], event_ids))
    targets = ends.copy()
    targets[ends.searchsorted(known)] = known
    classless_counts = np.cumsum(rows["state"] != LABELED)
    is_withdrawn = classless_counts[ends] > classless_counts[targets]
    return np.asarray(rows.take(targets[~is_withdrawn & rows["has_features"][targets]]))


async def read_trained_bodies(
    store: Store, index: LogIndex, units: np.ndarray, event_ids: np.ndarray
) -> dict[int, EventBody]:
    """Return the bodies of the labels `event_ids` by unit, unless an event without a class follows.

    A restored ledger can name an event that the store has lost. The unit's last one replaces it.
    """
    for is_retry in False, True:  # An erasure may remove a body after the index was read.
        rows = _find_trained_rows(await read_index(store) if is_retry else index, units, event_ids)
        bodies, keys = await read_bodies(store, rows), rows["event_id"].tolist()
        if len(bodies) == len(keys):
            return dict(zip(rows["unit"].tolist(), map(bodies.__getitem__, keys), strict=True))
    raise UnavailableError("a page of the site's labels is missing from its store")


def create_publications(event_ids: np.ndarray, versions: np.ndarray) -> np.ndarray:
    order = event_ids.argsort()
    event_ids, versions = event_ids[order], versions[order]
    is_start = (np.diff(event_ids, prepend=-2) != 1) | (np.diff(versions, prepend=0) != 0)
    publications = np.zeros(np.count_nonzero(is_start), PUBLICATION_TYPE)
    publications["event_id"], publications["version"] = event_ids[is_start], versions[is_start]
    publications["count"] = np.diff(np.flatnonzero(is_start), append=len(event_ids))
    return publications


async def publish_labels(store: Store, labels: LabelAccounts, version: int) -> None:
    """Record in one write that `version` was trained on those of `labels` that entered it."""
    if len((new := labels.select_rows(labels.versions == version)).units):
        table = (await read_index(store)).table
        event_ids = new.event_ids[~table.get_values(table.is_retired, new.units)]
        publications = create_publications(event_ids, np.full(len(event_ids), version))
        await append_changes(store, Changes(publications=publications))


def create_retirements(units: np.ndarray) -> np.ndarray:
    rows = np.zeros(len(units), ROW_TYPE)
    rows["unit"], rows["event_id"] = units, ~(units >> np.uint64(1)).astype(np.int64)
    return rows


async def retire_units(store: Store, units: np.ndarray) -> None:
    """Keep all present and future labels of `units` out of training, if the store has `units`."""
    table = (await read_index(store)).table
    units = table.units[np.isin(table.units, units) & ~table.is_retired]
    if len(units):
        await append_changes(store, Changes(create_retirements(units)))
