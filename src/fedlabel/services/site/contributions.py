"""Computes a site's unmasked, noise-free vector for each kind of query.

A unit's contribution depends only on that unit and on published values, and never exceeds what the
unit can still pay.
"""

import functools
import math
from collections.abc import Awaitable, Callable
from typing import Protocol, TypeVar

import numpy as np

from fedlabel.core import codec
from fedlabel.core.accounting import (
    MAX_STEP_CHARGE,
    Purpose,
    charge_to_rho,
    compute_budgets,
    rho_to_charge,
)
from fedlabel.core.contribution import sum_contributions
from fedlabel.core.federation import Federation
from fedlabel.core.one_sided_noise import compute_pad_charge
from fedlabel.learning.selection.threshold import HistogramQuery
from fedlabel.learning.training.interface import CountQuery, LabelBatch, LabelQuery, PoolQuery
from fedlabel.services.protocol.entries import Query, ReservationQuery
from fedlabel.services.protocol.plugins import create_scorer, get_learner
from fedlabel.services.protocol.state import find_first_statistics_round
from fedlabel.services.site.ledger import LabelLedger, UnitCharges
from fedlabel.services.site.records import Contribution
from fedlabel.services.site.round_inputs import read_new_labels
from fedlabel.services.site.state import SiteState, get_budget_day
from fedlabel.storage.pool.interface import Pool, Scan, ScanRequest
from fedlabel.storage.store.interface import Store

_CHUNK_ROW_COUNT = 2048
"""Bounds the memory of a sum over a pool sample."""

T = TypeVar("T")
Result = tuple[np.ndarray, Contribution]


class BlockingRunner(Protocol):
    """Runs CPU-bound work. Servers use `asyncio.to_thread`, so that labeling stays responsive."""

    def __call__(self, function: Callable[[], T], /) -> Awaitable[T]: ...


async def run_inline(function: Callable[[], T], /) -> T:
    """The `BlockingRunner` of deterministic simulations."""
    return function()


def compute_salt(purpose: str, index: int) -> int:
    """Return a public uint64. All sites use the same, so a unit ranks equally at any of them."""
    return int.from_bytes(codec.compute_digest((purpose, index))[:8], "little")


def create_scan_request(state: SiteState) -> ScanRequest:
    """Return the scan of the open round, once its learner queries have finished."""
    current = state.public.get_round()
    budgets = compute_budgets(state.public.get_federation().privacy)
    # Only a refused pick can overdraw this budget, and then it cannot prepay another reservation.
    excluded_units = state.search.list_excluded_units(budgets[Purpose.NARROW_SEARCH])
    if len(state.imported_units):
        excluded_units = np.union1d(excluded_units, state.imported_units)
    return ScanRequest(
        view=state.get_pool_view(current.first_candidate_round),
        scorer=create_scorer(state.public),
        salt=compute_salt("scan", current.context.round_index),
        excluded_units=excluded_units,
        keep_probability=state.capacity.keep_probability,
        deadline_seconds=state.public.get_federation().timing.scoring_deadline_seconds,
    )


class Contributor:
    def __init__(
        self, site_name: str, store: Store, pool: Pool, run_blocking: BlockingRunner
    ) -> None:
        self._site_name = site_name
        self._store = store
        self._pool = pool
        self._run_blocking = run_blocking
        self._scans: dict[tuple[int, int, float], Scan] = {}

    async def compute_vector(self, state: SiteState, query: Query) -> Result:
        """Return the int64 vector and its charges. `state` has not been charged for `query`."""
        if isinstance(query, LabelQuery):
            return await self._sum_labels(state, query)
        if isinstance(query, HistogramQuery):
            return await self._count_bins(state, query)
        if isinstance(query, ReservationQuery):
            return await self._reserve_picks(state, query)
        return await self._sum_pool(state, query), Contribution()

    async def _sum_pool(self, state: SiteState, query: CountQuery | PoolQuery) -> np.ndarray:
        view = state.get_pool_view(find_first_statistics_round(state.public, query))
        charge = rho_to_charge(query.rho)
        if isinstance(query, CountQuery):
            return np.array([await self._pool.count_units(view) * math.isqrt(charge)], np.int64)
        salt = compute_salt("sample", state.public.next_index)
        features = await self._pool.sample_features(view, query.sample_rate, salt)

        def sum_chunk(chunk: np.ndarray) -> np.ndarray:
            learner = get_learner(state.public.get_federation())
            blocks = learner.compute_pool_vectors(state.public.learner, query, chunk)
            return sum_contributions(blocks, np.full(len(chunk), charge, np.int64))[0]

        chunks = np.array_split(features, 1 + len(features) // _CHUNK_ROW_COUNT)
        return await self._run_blocking(lambda: functools.reduce(np.add, map(sum_chunk, chunks)))

    async def _sum_labels(self, state: SiteState, query: LabelQuery) -> Result:
        new_labels, imported_units = None, None
        if not state.public.get_round().has_label_step:
            new_labels, imported_units = await read_new_labels(self._store, state)
        vector, charges = await self._run_blocking(lambda: sum_labels(state, query, new_labels))
        rows = np.flatnonzero(charges).astype(np.uint32)
        return vector, Contribution(new_labels, imported_units, rows, charges[rows])

    async def _count_bins(self, state: SiteState, query: HistogramQuery) -> Result:
        scan = await self._get_scan(state)
        if query.is_broad:
            counts = await scan.count_bins(query.edges)
            return counts * query.weight, Contribution(coverage=scan.coverage)
        candidates = await scan.list_candidates(int(query.edges[0]))
        # An exhausted unit is not counted here, but a reservation can still pick it.
        exhausted_units = state.search.units[
            state.search.charges > state.compute_max_search_charge()
        ]
        can_pay = ~np.isin(candidates.units, exhausted_units, assume_unique=True)
        bins = np.searchsorted(query.edges, candidates.keys[can_pay], side="right") - 1
        vector = np.bincount(bins, minlength=len(query.edges)) * query.weight
        charges = UnitCharges(candidates.units[can_pay], query.weight**2)
        return vector, Contribution(search_charges=charges, coverage=scan.coverage)

    async def _reserve_picks(self, state: SiteState, query: ReservationQuery) -> Result:
        federation = state.public.get_federation()
        scan = await self._get_scan(state)
        limit = None
        if federation.allocation == "site-quota":
            offset = compute_salt("quota", state.public.next_index) / 2**64
            limit = _compute_quota(federation, self._site_name, query.target_count, offset)
        units, picks = (await scan.list_candidates(query.min_key, limit)).units, []
        # More picks than the whole budget are certain to be refused, so their frames are not read.
        if len(units) <= federation.daily_label_budget:
            picks = await scan.fetch_frames(units)
            units = np.array([frame.unit for frame in picks], np.uint64)
        charge = compute_pad_charge(
            query.pad_level, federation.honest_site_count, federation.privacy
        )
        total = get_budget_day(state, query.budget_day).assigned_count + len(units)
        return np.array([total], np.int64), Contribution(
            search_charges=UnitCharges(units, charge), picks=picks, coverage=scan.coverage
        )

    async def _get_scan(self, state: SiteState) -> Scan:
        round_index = state.public.get_round().context.round_index
        # The key includes the pin, because another replica's pin may have been stored instead.
        key = round_index, state.pins.get_last_sequence(), state.capacity.keep_probability
        if key not in self._scans:
            self._scans = {key: await self._pool.scan(create_scan_request(state))}
        return self._scans[key]


def sum_labels(
    state: SiteState, query: LabelQuery, new_labels: LabelLedger | None
) -> tuple[np.ndarray, np.ndarray]:
    """Return the sum over the active and the new labels, and the charge of each."""
    federation = state.public.get_federation()
    labels = state.labels.add_labels(new_labels or LabelLedger())
    remaining = compute_budgets(federation.privacy)[Purpose.TRAINING] - labels.charges
    features = labels.features.reshape(len(labels.units), federation.feature_count)
    batch = LabelBatch(features, labels.labels, labels.ages, remaining * charge_to_rho(1))
    blocks = get_learner(federation).compute_label_vectors(state.public.learner, query, batch)
    return sum_contributions(blocks, np.minimum(remaining, MAX_STEP_CHARGE))


def _compute_quota(federation: Federation, site_name: str, target_count: int, offset: float) -> int:
    """Split `target_count` by expert count. The shared `offset` in [0, 1) rounds without bias."""
    cumulative = np.cumsum([0, *(member.expert_count for member in federation.members)])
    quotas = np.diff(np.floor(cumulative * target_count / max(1, cumulative[-1]) + offset))
    return int(quotas[federation.site_names.index(site_name)])
