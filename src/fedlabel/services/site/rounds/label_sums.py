"""Reads the labels of a `LabelQuery`, and passes them to its mechanism."""

import asyncio
import functools
import math
from typing import NamedTuple

import numpy as np
from msgspec.structs import astuple, replace

from fedlabel.core import codec
from fedlabel.core.accounting import FULL_WEIGHT, charge_to_rho
from fedlabel.core.accounts import LabelAccounts
from fedlabel.core.ledger import Contribution
from fedlabel.core.mechanisms.sums import LabelQuery
from fedlabel.core.state import PublicState
from fedlabel.learning.interface import LabelBatch
from fedlabel.learning.settings import get_learner
from fedlabel.services.site.labels.features import NO_CLASS, LabelFeatures, read_features
from fedlabel.services.site.labels.guards import DEPARTURE_KEY
from fedlabel.services.site.labels.log import LogIndex, read_index
from fedlabel.services.site.labels.training import (
    NewLabels,
    advance_cutoff,
    select_new_labels,
)
from fedlabel.services.site.rounds.isolation import Result, sum_isolated_rows
from fedlabel.services.site.rounds.pool_sums import BlockingRunner, ExactSum
from fedlabel.services.site.rounds.records import SiteRecord
from fedlabel.services.site.rounds.state import SiteState
from fedlabel.storage.store.interface import Store
from fedlabel.storage.store.log import HEAD_KEY, ReplicatedLog

_CHUNK_ROW_COUNT = 1024
"""A label that changes after staging voids the sum of this many."""


class LabelSum(NamedTuple):
    vector: np.ndarray
    charges: np.ndarray
    is_failed: np.ndarray
    """Both have a value for each label. The learner has failed for those with `is_failed`."""


class _StagedSum(NamedTuple):
    """The sums over consecutive chunks of `labels`, for the step of one entry."""

    step: tuple[bytes, LabelQuery] | None = None
    labels: LabelAccounts = LabelAccounts()
    chunks: tuple[LabelSum, ...] = ()


def sum_labels(
    public: PublicState, query: LabelQuery, labels: LabelAccounts, features: np.ndarray
) -> LabelSum:
    """`features` has a float32 vector for each of `labels`."""
    federation = public.get_federation()
    learner = get_learner(federation)
    matrix = np.concatenate([np.zeros(0, np.float32), *features])
    remaining = np.maximum(0, labels.limits - labels.charges)
    batch = LabelBatch(
        matrix.reshape(-1, federation.feature_count),
        labels.labels,
        labels.versions,
        remaining * charge_to_rho(1),
        labels.is_drawn,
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
    return LabelSum(vector, charges, is_failed)


def _stage_sum(
    public: PublicState, query: LabelQuery, labels: LabelAccounts, features: np.ndarray
) -> tuple[LabelSum, ...]:
    chunk_indexes = np.arange(len(features)) // _CHUNK_ROW_COUNT
    masks = (chunk_indexes == index for index in np.unique(chunk_indexes))
    return tuple(sum_labels(public, query, labels.select_rows(m), features[m]) for m in masks)


def _complete_sum(
    public: PublicState,
    query: LabelQuery,
    labels: LabelAccounts,
    features: np.ndarray,
    staged: _StagedSum,
) -> LabelSum:
    """Like `sum_labels`, but reuse each staged chunk whose labels are all unchanged."""
    rows, is_same = labels.find_rows(staged.labels.units)
    for column, staged_column in zip(astuple(labels), astuple(staged.labels), strict=True):
        is_same[is_same] = column[rows[is_same]] == staged_column[is_same]
    parts, is_new = [], np.ones(len(features), np.bool_)
    for index, chunk in enumerate(staged.chunks):
        if is_same[span := slice(index * _CHUNK_ROW_COUNT, (index + 1) * _CHUNK_ROW_COUNT)].all():
            parts.append((rows[span], chunk))
            is_new[rows[span]] = False
    rest = sum_labels(public, query, labels.select_rows(is_new), features[is_new])
    vector, charges = np.zeros_like(rest.vector), np.zeros(len(features), np.int64)
    is_failed = np.zeros(len(features), np.bool_)
    for part_rows, part in [*parts, (is_new, rest)]:
        vector += part.vector
        charges[part_rows], is_failed[part_rows] = part.charges, part.is_failed
    return LabelSum(vector, charges, is_failed)


def _create_contribution(
    labels: LabelAccounts, charges: np.ndarray, new_labels: LabelAccounts | None
) -> Contribution:
    return Contribution(labels.units[charges > 0], charges[charges > 0], new_labels)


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
        self._features = self._new_features = LabelFeatures()
        """Of the labels in the ledger, and of the unpublished ones."""
        self._reading_lock = asyncio.Lock()
        self._staged = _StagedSum()

    async def compute_sum(self, state: SiteState, query: LabelQuery) -> ExactSum:
        """The first query of a round takes in the labels that no version includes yet.

        One for which the learner fails stays unpublished, so the next round tries it again.
        """
        public, is_first = state.public, not state.public.get_round().has_label_step
        cutoff_revision = await self._advance_cutoff(state) if is_first else 0
        index = await read_index(self._store)
        new = await self._read_new_labels(state, index, cutoff_revision) if is_first else None
        staged = self._staged if self._staged.step == (public.head_digest, query) else _StagedSum()
        while True:
            labels, features = await self._read_labels(state, index, new)
            arguments = public, query, labels, features, staged
            result = await self._run_blocking(functools.partial(_complete_sum, *arguments))
            if not (
                new and (is_failed := np.isin(new.units, labels.units[result.is_failed])).any()
            ):
                break
            new = new.select_rows(~is_failed)
        vector = query.subtract_thresholds(result.vector, self._site_name)
        return ExactSum(vector, _create_contribution(labels, result.charges, new))

    async def stage_sum(self, state: SiteState, query: LabelQuery) -> Contribution:
        """Sum the labels that `compute_sum` would read now, and return what they would pay."""
        public, index = state.public, await read_index(self._store)
        is_first = not public.get_round().has_label_step
        new = await self._read_new_labels(state, index, math.inf) if is_first else None
        labels, features = await self._read_labels(state, index, new)
        chunks = await self._run_blocking(lambda: _stage_sum(public, query, labels, features))
        self._staged = _StagedSum((public.head_digest, query), labels, chunks)
        charges = np.concatenate([labels.charges[:0], *(chunk.charges for chunk in chunks)])
        return _create_contribution(labels, charges, new)

    async def load_features(self, state: SiteState) -> None:
        """Fill the caches without any write, so that a label step reads only later answers."""
        index = await read_index(self._store)
        await self._read_labels(state, index, None)
        await self._read_new_features(index, select_new_labels(index))

    async def _read_labels(
        self, state: SiteState, index: LogIndex, new: LabelAccounts | None
    ) -> tuple[LabelAccounts, np.ndarray]:
        """Return the ledger's labels with `new`, and their features. Erased ones are omitted."""
        labels = state.ledger.labels.add_labels(new) if new else state.ledger.labels
        async with self._reading_lock:
            caches = self._features, self._new_features
            found = self._features = await read_features(self._store, index, labels, *caches)
        has_features = found.class_ids != NO_CLASS
        return labels.select_rows(has_features), found.rows[has_features]

    async def _read_new_features(self, index: LogIndex, new: NewLabels) -> LabelFeatures:
        async with self._reading_lock:
            self._new_features = await read_features(self._store, index, new, self._new_features)
            return self._new_features

    async def _advance_cutoff(self, state: SiteState) -> int:
        public = state.public
        position = codec.encode(public.next_index)
        # No later round would train on a leaving site's label, so it acknowledges none from here.
        # The site may have resumed since a stale `state`, whose append fails as well.
        is_current = self._log.state.public.next_index == public.next_index
        if self._site_name in public.leaving_sites and is_current:
            await self._store.commit({HEAD_KEY: self._log.revision}, {DEPARTURE_KEY: position})
        return await advance_cutoff(self._store, position)

    async def _read_new_labels(
        self, state: SiteState, index: LogIndex, cutoff_revision: float
    ) -> LabelAccounts:
        public, class_count = state.public, len(state.public.get_federation().classes)
        is_limited = state.import_revision and self._site_name not in public.leaving_sites
        import_revision = state.import_revision if is_limited else math.inf
        new = select_new_labels(index, cutoff_revision, import_revision)
        found = await self._read_new_features(index, new)
        class_ids, positions = np.unique(found.class_ids, return_inverse=True)
        classes = np.array(list(map(index.classes.get_index, class_ids.tolist())), np.int64)
        classes = classes[positions]
        labels = state.ledger.create_labels(public, new.units, classes, new.is_unused, new.weights)
        # A class that was installed during this round is in force from the next one.
        is_valid = (classes != NO_CLASS) & (classes < class_count)
        return replace(labels, event_ids=new.event_ids).select_rows(is_valid)
