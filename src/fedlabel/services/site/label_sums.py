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
from fedlabel.services.site.assignments import (
    DEPARTURE_KEY,
    LAST_ERASURE_KEY,
    Assignment,
    advance_cutoff,
    format_assignment_id,
    read_assignments,
)
from fedlabel.services.site.isolation import Result, sum_isolated_rows
from fedlabel.services.site.pool_sums import BlockingRunner, ExactSum
from fedlabel.services.site.records import SiteRecord
from fedlabel.services.site.state import SiteState
from fedlabel.storage.store.interface import Item, Store
from fedlabel.storage.store.log import HEAD_KEY, ReplicatedLog

Features = dict[tuple[int, ...], np.ndarray]
"""By unit, class and any corrections, because a correction can bring another frame of the unit."""


def _list_keys(labels: LabelAccounts) -> list[tuple[int, ...]]:
    columns = labels.units.tolist(), labels.labels.tolist(), labels.correction_counts.tolist()
    return [key if key[2] else key[:2] for key in zip(*columns, strict=True)]


def _is_withdrawn(item: Assignment, label: int, correction_count: int) -> bool:
    """Return whether a restore has replaced this answer by one without a class."""
    index = item.find_answer_index(label, correction_count) if item.history else None
    return index is not None and None in (item.label, *(old.label for old in item.history[index:]))


async def read_features(store: Store, labels: LabelAccounts, cached: Features) -> Features:
    keys = _list_keys(labels)
    features = {key: cached[key] for key in keys if key in cached}
    missing_rows = {key[0]: row for row, key in enumerate(keys) if key not in cached}
    for item in await read_assignments(store, list(map(format_assignment_id, missing_rows))):
        row = missing_rows[item.frame.unit]
        label, count = labels.labels.item(row), labels.correction_counts.item(row)
        values = item.find_frame(label, count).features
        features[keys[row]] = values[:0] if _is_withdrawn(item, label, count) else values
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
        """Of the active labels, by unit."""
        self._last_erasure: Item | None = None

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
        await self._drop_erased_features()
        self._features = await read_features(self._store, state.ledger.labels, self._features)

    async def _drop_erased_features(self) -> None:
        if (erasure := await self._store.get(LAST_ERASURE_KEY)) != self._last_erasure:
            self._features, self._last_erasure = {}, erasure

    async def _read_new_labels(self, state: SiteState) -> LabelAccounts:
        public, import_revision = state.public, state.import_revision or math.inf
        position = codec.encode(public.next_index)
        if self._site_name in public.leaving_sites:
            # No later round would train on a label, so the site acknowledges none from here on.
            # The site may have resumed since a stale `state`, whose append fails as well.
            if self._log.state.public.next_index == public.next_index:
                await self._store.commit({HEAD_KEY: self._log.revision}, {DEPARTURE_KEY: position})
            import_revision = math.inf
        await self._drop_erased_features()
        saved = await advance_cutoff(self._store, position, import_revision)
        # A class that was installed during this round is in force from the next one.
        saved = [item for item in saved if (item.label or 0) < len(public.get_federation().classes)]
        saved.sort(key=lambda item: item.frame.unit)
        labels = state.ledger.create_labels(
            public,
            units=np.array([item.frame.unit for item in saved], np.uint64),
            labels=np.array([item.label for item in saved], np.int64),
            is_unused=np.array([not item.was_published for item in saved], np.bool_),
            max_weights=np.array([item.weight for item in saved], np.int64),
        )
        counts = np.array([len(item.history) for item in saved], np.int64)
        labels = replace(labels, correction_counts=counts)
        for key, item in zip(_list_keys(labels), saved, strict=True):
            if len(item.frame.features):  # Only the record has the features of a former frame.
                self._features[key] = item.frame.features
        return labels
