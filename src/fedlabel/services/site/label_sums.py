"""Reads the labels of a `LabelQuery`, and passes them to its mechanism."""

import functools
import math

import numpy as np
from msgspec.structs import replace

from fedlabel.core import codec
from fedlabel.core.accounting import FULL_WEIGHT, charge_to_rho
from fedlabel.core.accounts import LabelAccounts
from fedlabel.core.ledger import Contribution
from fedlabel.core.mechanisms.sums import LabelQuery
from fedlabel.core.state import PublicState
from fedlabel.learning.interface import LabelBatch
from fedlabel.learning.settings import get_learner
from fedlabel.services.site.isolation import Result, sum_isolated_rows
from fedlabel.services.site.labels.events import EventBody
from fedlabel.services.site.labels.guards import DEPARTURE_KEY
from fedlabel.services.site.labels.log import LogIndex, read_index
from fedlabel.services.site.labels.training import (
    NewLabels,
    advance_cutoff,
    read_trained_bodies,
    select_new_labels,
)
from fedlabel.services.site.pool_sums import BlockingRunner, ExactSum
from fedlabel.services.site.records import SiteRecord
from fedlabel.services.site.state import SiteState
from fedlabel.storage.store.interface import Store
from fedlabel.storage.store.log import HEAD_KEY, ReplicatedLog

_Key = tuple[int, int]
"""A unit and the id of an immutable event."""
Features = dict[_Key, np.ndarray]
_NO_FEATURES = np.zeros(0, np.float32)


def _list_keys(labels: LabelAccounts | NewLabels) -> list[_Key]:
    return list(zip(labels.units.tolist(), labels.event_ids.tolist(), strict=True))


async def _read_bodies(store: Store, keys: list[_Key], index: LogIndex) -> dict[_Key, EventBody]:
    if not keys:
        return {}
    units, event_ids = zip(*keys, strict=True)
    bodies = await read_trained_bodies(
        store, index, np.array(units, np.uint64), np.array(event_ids)
    )
    return {key: bodies[key[0]] for key in keys if key[0] in bodies}


async def read_features(store: Store, labels: LabelAccounts, cached: Features) -> Features:
    """Return the features of `labels`. Those of an erased or withdrawn label are empty."""
    keys = _list_keys(labels)
    features = {key: cached.get(key, _NO_FEATURES) for key in keys}
    if missing_keys := [key for key in keys if key not in cached]:
        bodies = await _read_bodies(store, missing_keys, await read_index(store))
        features |= {key: body.frame.features for key, body in bodies.items() if body.frame}
    return features


def sum_labels(
    public: PublicState, query: LabelQuery, labels: LabelAccounts, features: Features
) -> tuple[np.ndarray, Contribution, np.ndarray]:
    """Sum over those of `labels` that have `features`. An erased or withdrawn label has none.

    Also return the units for which the learner failed.
    """
    federation = public.get_federation()
    learner = get_learner(federation)
    rows = [features.get(key, ()) for key in _list_keys(labels)]
    labels = labels.select_rows(np.array([len(row) > 0 for row in rows], np.bool_))
    matrix = np.concatenate([np.zeros(0, np.float32), *filter(len, rows)])
    remaining = np.maximum(0, labels.limits - labels.charges)
    batch = LabelBatch(
        matrix.reshape(-1, federation.feature_count),
        labels.labels,
        labels.versions,
        remaining * charge_to_rho(1),
    )

    def sum_rows(weight: int, chunk: LabelBatch, limits: np.ndarray) -> Result:
        blocks = learner.compute_label_vectors(public.learner, query, chunk)
        return query.compute_vector(blocks, limits, weight)

    vector, charges = np.zeros(query.length, np.int64), np.zeros_like(remaining)
    is_failed = np.zeros(len(remaining), np.bool_)
    for weight in np.union1d(labels.weights, [FULL_WEIGHT]).tolist():
        rows = labels.weights == weight
        subset = LabelBatch._make(column[rows] for column in batch)
        total, charges[rows], is_failed[rows] = sum_isolated_rows(
            public, functools.partial(sum_rows, weight), subset, remaining[rows], query.length
        )
        vector += total
    paid = Contribution(labels.units[charges > 0], charges[charges > 0])
    return vector, paid, labels.units[is_failed]


class LabelReader:
    def __init__(
        self,
        site_name: str,
        store: Store,
        log: ReplicatedLog[SiteState, SiteRecord],
        run_blocking: BlockingRunner,
    ) -> None:
        self._site_name = site_name
        self._store = store
        self._log = log
        self._run_blocking = run_blocking
        self._features: Features = {}
        """Of the active labels."""
        self._new_bodies: dict[_Key, EventBody] = {}
        """Of the unpublished labels."""

    async def compute_sum(self, state: SiteState, query: LabelQuery) -> ExactSum:
        """The first query of a round takes in the labels that no version includes yet.

        One for which the learner fails stays unpublished, so the next round tries it again.
        """
        is_first = not state.public.get_round().has_label_step
        new_labels = await self._read_new_labels(state) if is_first else None
        return await self._sum_valid_labels(state, query, new_labels)

    async def _sum_valid_labels(
        self, state: SiteState, query: LabelQuery, new_labels: LabelAccounts | None
    ) -> ExactSum:
        labels = state.ledger.labels.add_labels(new_labels) if new_labels else state.ledger.labels
        features = await read_features(self._store, labels, self._features)
        self._features = features
        vector, paid, failed_units = await self._run_blocking(
            lambda: sum_labels(state.public, query, labels, features)
        )
        if new_labels and (is_failed := np.isin(new_labels.units, failed_units)).any():
            return await self._sum_valid_labels(state, query, new_labels.select_rows(~is_failed))
        return ExactSum(vector, Contribution(paid.units, paid.charges, new_labels))

    async def stage_sum(self, state: SiteState, query: LabelQuery) -> None:
        await self.load_features(state)

    async def load_features(self, state: SiteState) -> None:
        """Fill the caches without any write, so that a label step reads only later answers."""
        index = await read_index(self._store)
        await self._load_new_bodies(index, select_new_labels(index))
        self._features = await read_features(self._store, state.ledger.labels, self._features)

    async def _load_new_bodies(self, index: LogIndex, new: NewLabels) -> dict[_Key, EventBody]:
        if erased_units := set(index.table.list_units("erased").tolist()):
            cached = self._features.items()
            self._features = {key: values for key, values in cached if key[0] not in erased_units}
        keys = _list_keys(new)
        bodies = {key: self._new_bodies[key] for key in keys if key in self._new_bodies}
        bodies |= await _read_bodies(self._store, [key for key in keys if key not in bodies], index)
        self._new_bodies = bodies
        return bodies

    async def _read_new_labels(self, state: SiteState) -> LabelAccounts:
        public, import_revision = state.public, state.import_revision or math.inf
        position = codec.encode(public.next_index)
        if self._site_name in public.leaving_sites:
            # No later round would train on a label, so the site acknowledges none from here on.
            # The site may have resumed since a stale `state`, whose append fails as well.
            if self._log.state.public.next_index == public.next_index:
                await self._store.commit({HEAD_KEY: self._log.revision}, {DEPARTURE_KEY: position})
            import_revision = math.inf
        cutoff_revision = await advance_cutoff(self._store, position)
        index = await read_index(self._store)
        new = select_new_labels(index, cutoff_revision, import_revision)
        bodies, class_count = (
            await self._load_new_bodies(index, new),
            len(public.get_federation().classes),
        )
        self._features = self._features | {
            key: body.frame.features for key, body in bodies.items() if body.frame
        }
        class_ids = [bodies[key].class_id if key in bodies else None for key in _list_keys(new)]
        indexes = {key: index.classes.get_index(key) for key in set(class_ids)} | {
            None: class_count
        }
        classes = np.array([indexes[class_id] for class_id in class_ids], np.int64)
        labels = state.ledger.create_labels(public, new.units, classes, new.is_unused, new.weights)
        # A class that was installed during this round is in force from the next one.
        return replace(labels, event_ids=new.event_ids).select_rows(classes < class_count)
