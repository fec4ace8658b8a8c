"""Reads the units of a query over the pool, and passes them to the query's mechanism."""

import functools
import hmac
from collections.abc import Awaitable, Callable
from typing import Any, NamedTuple, Protocol, TypeVar

import numpy as np
import xxhash
from msgspec.structs import astuple, replace

from fedlabel.core import codec
from fedlabel.core.accounting import charge_to_rho
from fedlabel.core.entries import Query
from fedlabel.core.ledger import Contribution
from fedlabel.core.mechanisms.draw import DrawQuery
from fedlabel.core.mechanisms.sums import (
    CohortQuery,
    CountQuery,
    HistogramQuery,
    SampleQuery,
    TailQuery,
    Tails,
)
from fedlabel.core.noise import NoiseSource
from fedlabel.core.state import PublicState
from fedlabel.learning.interface import UnitBatch
from fedlabel.learning.model.region_map import compute_listing_rates
from fedlabel.learning.model.scorer import Scorer
from fedlabel.learning.settings import get_learner
from fedlabel.services.site.labels.guards import LAST_ERASURE_KEY
from fedlabel.services.site.labels.log import read_index
from fedlabel.services.site.rounds import quota
from fedlabel.services.site.rounds.draw_chances import attach_chances
from fedlabel.services.site.rounds.draws import UnitChances, compute_chances, draw_slots
from fedlabel.services.site.rounds.isolation import Result, sum_isolated_rows
from fedlabel.services.site.rounds.reserved_slots import reserve_slots
from fedlabel.services.site.rounds.state import SiteState
from fedlabel.storage.pool.interface import Candidates, Frame, Pool, PoolView, Scan, ScanRequest
from fedlabel.storage.store.interface import Item, Store

_CACHED_RESULT_COUNT = 8
"""Those of an ordinary round: a scan, a histogram, a sample, and two tails with their sums."""

T = TypeVar("T")
PoolQuery = CohortQuery | TailQuery


class ExactSum(NamedTuple):
    """A site's int64 vector before noise and masks."""

    vector: np.ndarray
    contribution: Contribution = Contribution()
    coverage: float | None = None
    picks: tuple[Frame, ...] = ()


class BlockingRunner(Protocol):
    """Runs CPU-bound work. Servers use `asyncio.to_thread`, so that labeling stays responsive."""

    def __call__(self, function: Callable[[], T], /) -> Awaitable[T]: ...


def _create_batch(state: SiteState, candidates: Candidates) -> UnitBatch:
    assert candidates.features is not None
    remaining = state.ledger.compute_remaining_tail_charges(state.public, candidates.units)
    remaining_rho = remaining * charge_to_rho(1)
    return UnitBatch(candidates.features, candidates.strata, candidates.scores, remaining_rho)


def derive_salt(secret: bytes, purpose: str, index: int) -> int:
    """Return a secret uint64, so that a unit's id says nothing about whether it is sampled."""
    digest = hmac.digest(secret, codec.encode((purpose, index)), "sha256")
    return int.from_bytes(digest[:8], "little")


def derive_tail_salt(secret: bytes, public: PublicState) -> int:
    """It changes only with an admission, so that few distinct units pay and enter the ledger."""
    return derive_salt(secret, "tails", int(public.cohorts.round_indexes[-1]))


def draw_chances(state: SiteState, secret: bytes, found: Candidates) -> UnitChances:
    index = state.public.round_index
    salts = derive_salt(secret, "pick", index), derive_salt(secret, "filler", index)
    return compute_chances(state, found.units, _create_batch(state, found), salts)


def _create_scorer(state: SiteState) -> Scorer:
    return get_learner(state.public.get_federation()).create_scorer(state.public.learner)


def _compute_listing_rates(state: SiteState, tails: Tails, found: Candidates) -> np.ndarray:
    assert found.features is not None
    region_map = _create_scorer(state).region_map
    return compute_listing_rates(region_map, tails, found.strata, found.scores, found.features)


def create_scan_request(state: SiteState, site_name: str, query: Query) -> ScanRequest:
    return ScanRequest(
        PoolView(*state.ledger.get_sequence_range(state.public, site_name, query)),
        _create_scorer(state),
        state.ledger.list_excluded_units(state.public),
        state.public.get_federation().timing.scoring_deadline_seconds,
    )


def _sum_units(
    state: SiteState, query: SampleQuery | TailQuery, batch: UnitBatch, max_charges: np.ndarray
) -> tuple[np.ndarray, np.ndarray]:
    public, learner = state.public, get_learner(state.public.get_federation())

    def sum_rows(chunk: UnitBatch, limits: np.ndarray) -> Result:
        blocks = learner.compute_pool_vectors(public.learner, query, chunk)
        return query.compute_vector(blocks, limits)

    return sum_isolated_rows(public, sum_rows, batch, max_charges, query.length)[:2]


def _compute_key(*inputs: object) -> bytes:
    return xxhash.xxh3_128_digest(codec.encode(inputs))


def _identify_scan(state: SiteState, query: Query) -> bytes:
    """Return a key that depends only on public values."""
    public, scorer = state.public, replace(_create_scorer(state), next_encoder=None)
    first_round = public.first_scan_round
    if isinstance(query, CohortQuery):
        first_round = public.find_first_cohort(query)
    return _compute_key(public.round_index, first_round, scorer)


def _identify_tails(state: SiteState, query: TailQuery | DrawQuery) -> bytes:
    return _compute_key(_identify_scan(state, query), query.tails)


class PoolReader:
    """Caches results by all of their inputs. `get_secret` returns the key of sampling hashes."""

    def __init__(
        self,
        site_name: str,
        store: Store,
        pool: Pool,
        get_secret: Callable[[SiteState], bytes],
        run_blocking: BlockingRunner,
    ) -> None:
        self._site_name = site_name
        self._store = store
        self._pool = pool
        self._get_secret = get_secret
        self._run_blocking = run_blocking
        self._results: dict[object, Any] = {}
        """The most recently used last."""
        self._last_erasure: Item | None = None
        self._last_scan: tuple[bytes, Scan] | None = None
        self._last_tails: tuple[bytes, Scan, Candidates] | None = None
        """Both are of this round's steps. Later ones omit the units erased or imported since."""

    def release_caches(self) -> None:
        self._results, self._last_scan, self._last_tails = {}, None, None

    def adopt_results(self, prefetcher: "PoolReader") -> None:
        self._results, self._last_erasure = prefetcher._results, prefetcher._last_erasure

    def is_cached(self, state: SiteState, query: Query) -> bool:
        """Return whether an earlier step of this round has left `query` nothing to scan.

        The result depends only on public values, and on which steps this server has answered.
        """
        if isinstance(query, DrawQuery):
            return bool(self._last_tails and self._last_tails[0] == _identify_tails(state, query))
        if isinstance(query, TailQuery):
            return bool(self._last_scan and self._last_scan[0] == _identify_scan(state, query))
        return not isinstance(query, CohortQuery)

    async def compute_sum(self, state: SiteState, query: PoolQuery) -> ExactSum:
        """`state` has not been charged for `query`."""
        if self._last_scan and self.is_cached(state, query):
            assert isinstance(query, TailQuery)
            return await self._sum_tails(state, query, self._last_scan[1])
        await self._drop_erased_results()
        if isinstance(query, CountQuery):
            count = await self._pool.count_units(self._get_view(state, query))
            return ExactSum(query.compute_vector(np.array(count)))
        if isinstance(query, SampleQuery):
            return ExactSum(await self._sum_sample(state, query))
        scan = await self._get_scan(state, query)
        self._last_scan = _identify_scan(state, query), scan
        if isinstance(query, HistogramQuery):
            key = scan, _compute_key(query.edges)
            counts = await self._memoize_call(key, lambda: scan.count_bins(query.edges))
            return ExactSum(query.compute_vector(counts), coverage=scan.coverage)
        return await self._sum_tails(state, query, scan)

    async def _sum_tails(self, state: SiteState, query: TailQuery, scan: Scan) -> ExactSum:
        found = await self._list_candidates(state, scan, query.tails)
        erased_units = (await read_index(self._store)).table.list_units("erased")
        is_omitted = np.isin(found.units, erased_units)
        if (is_omitted := is_omitted | np.isin(found.units, state.ledger.imported_units)).any():
            found = Candidates(*(column[~is_omitted] for column in astuple(found)))
        self._last_tails = _identify_tails(state, query), scan, found
        remaining = state.ledger.compute_remaining_tail_charges(state.public, found.units)
        vector, charges = await self._memoize_call(
            (scan, _compute_key(query, state.public.learner, found.units, remaining)),
            lambda: self._run_blocking(
                lambda: _sum_units(state, query, _create_batch(state, found), remaining)
            ),
        )
        is_charged = charges > 0
        paid = Contribution(found.units[is_charged], charges[is_charged])
        return ExactSum(vector, paid, scan.coverage)

    async def draw_slots(self, state: SiteState, query: DrawQuery, source: NoiseSource) -> ExactSum:
        public, name, tails = state.public, self._site_name, query.tails
        if name not in query.sites:
            return ExactSum(np.zeros(0, np.int64))
        federation = public.get_federation()
        has_quota = federation.allocation == "site-quota"
        # Without padding, a unit that is omitted here would still take another one's slot.
        is_reusable = query.padding != "none" and not has_quota
        if self._last_tails and is_reusable and self.is_cached(state, query):
            _, scan, found = self._last_tails
        else:
            await self._drop_erased_results()
            scan = await self._get_scan(state, query)
            if has_quota:
                tails = await quota.find_local_tails(federation, name, scan, query)
            found = await self._list_candidates(state, scan, tails)
        secret = self._get_secret(state)
        chances = await self._run_blocking(lambda: draw_chances(state, secret, found))
        rows = np.flatnonzero(chances.is_picked)
        if has_quota:
            rows = quota.select_rows(public, name, query, chances.uniforms, chances.probabilities)

        reserved = await reserve_slots(self._store, scan, state, name, query)
        query = reserved.query

        async def read_frames(units: np.ndarray) -> list[Frame]:
            units = units[~np.isin(units, reserved.requested_units)]
            return await scan.fetch_frames(await self._drop_stored_units(units))

        draw, frames = await draw_slots(state, name, query, chances, rows, read_frames, source)
        rates = await self._run_blocking(lambda: _compute_listing_rates(state, tails, found))
        frames = frames[: len(frames) - reserved.count_displaced(len(frames))]
        picks = attach_chances(public, chances, rates, rows, draw, frames)
        draw, requested_frames = reserved.add_requests(draw, source)
        picks = *requested_frames, *picks
        return ExactSum(np.zeros(0, np.int64), Contribution(draw=draw), scan.coverage, picks)

    async def _drop_erased_results(self) -> None:
        if (erasure := await self._store.get(LAST_ERASURE_KEY)) != self._last_erasure:
            self._results, self._last_erasure = {}, erasure

    async def _memoize_call(self, key: object, compute: Callable[[], Awaitable[T]]) -> T:
        result: T = self._results.pop(key) if key in self._results else await compute()
        self._results = dict([*self._results.items(), (key, result)][-_CACHED_RESULT_COUNT:])
        return result

    def _get_view(self, state: SiteState, query: Query) -> PoolView:
        return PoolView(*state.ledger.get_sequence_range(state.public, self._site_name, query))

    async def _sum_sample(self, state: SiteState, query: SampleQuery) -> np.ndarray:
        public, view = state.public, self._get_view(state, query)
        salt = derive_salt(self._get_secret(state), "sample", public.next_index)

        async def compute_vector() -> np.ndarray:
            features = await self._pool.sample_features(view, query.sample_rate, salt)
            zeros = np.zeros(len(features), np.int64)
            batch = UnitBatch(features, zeros, zeros, zeros)
            sum_units = functools.partial(_sum_units, state, query, batch, zeros + query.charge)
            return (await self._run_blocking(sum_units))[0]

        key = _compute_key(query, public.learner, public.federation, view, salt)
        return await self._memoize_call(key, compute_vector)

    async def _drop_stored_units(self, units: np.ndarray) -> np.ndarray:
        """The ledger excludes an import only from its first label sum on.

        The scan keeps these units, because a rescan would delay only the importing site's reply.
        """
        return np.asarray(units[~(await read_index(self._store)).table.find_rows(units)[1]])

    async def _list_candidates(self, state: SiteState, scan: Scan, tails: Tails) -> Candidates:
        salt = derive_tail_salt(self._get_secret(state), state.public)
        key = scan, _compute_key(tails, salt)
        return await self._memoize_call(key, lambda: scan.list_candidates(tails, salt, True))

    async def _get_scan(self, state: SiteState, query: Query) -> Scan:
        request, public = create_scan_request(state, self._site_name, query), state.public
        scored = replace(request, scorer=replace(request.scorer, next_encoder=None))
        key = _compute_key(scored, public.lineage, public.federation)
        return await self._memoize_call(key, lambda: self._pool.scan(request))
