"""Recomputes the picks of each round from the sites' logs and segment files.

A second scan of every frame must give the same picks. The float32 reference then scores all frames
of the picked units, to show how many picks the 8-bit arithmetic has changed.
"""

import asyncio
from collections.abc import Sequence
from typing import Literal, NamedTuple

import msgspec
import numpy as np

from fedlabel.core import codec
from fedlabel.core.accounting import FULL_WEIGHT
from fedlabel.core.entries import Commit, Step, list_queries
from fedlabel.core.ledger import Draw
from fedlabel.core.mechanisms.draw import DrawQuery
from fedlabel.core.mechanisms.sums import HistogramQuery, LabelQuery, SampleQuery
from fedlabel.errors import FedlabelError
from fedlabel.learning.model.scorer import Scorer
from fedlabel.learning.settings import get_learner
from fedlabel.operations.cluster.local import LocalCluster
from fedlabel.services.site.rounds import pool_sums
from fedlabel.services.site.rounds.records import EntryRecord
from fedlabel.services.site.rounds.state import (
    SiteState,
    apply_record,
    finish_action,
    open_site_log,
    prepare_action,
)
from fedlabel.services.worker.manifest import Manifest, ManifestStore
from fedlabel.services.worker.segment_log import read_logged_segments
from fedlabel.services.worker.storage import get_segment_path
from fedlabel.storage.node.config import Role
from fedlabel.storage.node.masking_keys import read_masking_keys
from fedlabel.storage.pool.cache import CACHE_DIRECTORY_NAME, EncodedCache
from fedlabel.storage.pool.interface import Frame
from fedlabel.storage.pool.segment import Segment, open_segment
from fedlabel.storage.store.interface import Store
from fedlabel.tools.benchmark.reference import (
    ReferenceScan,
    ReferenceShard,
    mask_tail_units,
    measure_score_error,
)

RoundKind = Literal["encoder_change", "encoder_fit", "training", "selection", "idle"]
_QUERY_KINDS: dict[type, RoundKind] = {
    SampleQuery: "encoder_fit",
    LabelQuery: "training",
    HistogramQuery: "selection",
}


class SiteDraw(NamedTuple):
    state: SiteState
    query: DrawQuery
    picks: list[Frame]
    draw: Draw


class RoundLog(NamedTuple):
    kind: RoundKind
    """The first of the kinds that applies."""
    exchange_count: int
    """The steps, the prepare phase and the commit."""
    has_new_scorer: bool
    site_draws: list[SiteDraw]
    """One for each site, if the round released picks."""

    def list_frame_ids(self) -> list[str]:
        return sorted(frame.frame_id for item in self.site_draws for frame in item.picks)


class RoundCheck(msgspec.Struct, frozen=True):
    top_k_recall: float
    """The units that both the round and the second scan pick, as a fraction of their union."""
    float_recall: float
    """The fraction of the picked units that float32 scores pick too."""
    max_score_error: float


class _SiteCheck(NamedTuple):
    units: set[int]
    actual_units: set[int]
    """The round's picks. A drawn unit without the full weight may be a pick or a filler."""
    float_pick_count: int
    max_score_error: float


class SiteVerifier:
    """With a `host`, it covers only the shards of which that host has a replica."""

    def __init__(self, cluster: LocalCluster, site: str, store: Store, host: str = "") -> None:
        self.state = SiteState()
        self._record_count = 0
        self._store = store
        self._server = cluster.configs[cluster.find_nodes(Role.SITE_SERVER, site)[0]]
        workers = [cluster.configs[name] for name in cluster.find_nodes(Role.WORKER, site)]
        self._directories = {w.name: w.data_directory for w in workers if host in ("", w.host)}
        self._caches = {
            name: EncodedCache(directory / CACHE_DIRECTORY_NAME, is_read_only=True)
            for name, directory in self._directories.items()
        }
        self._segments: dict[str, Segment] = {}

    async def read_round(self) -> tuple[list[Step], list[SiteDraw]]:
        """Replay the next round. Return its steps, and a committed draw."""
        log, steps, site_draws = open_site_log(self._store), list[Step](), list[SiteDraw]()
        end_index = await log.fetch_record_count()
        async for record in log.read_records(self._record_count, end_index):
            self._record_count += 1
            if not isinstance(record, EntryRecord):  # The site has rejoined after an absence.
                self.state = apply_record(self.state, record)
                return [], []
            action, prepared = record.proposal.entry.action, prepare_action(self.state, record)
            self.state = finish_action(prepared, record)
            if not isinstance(action, Step):
                is_queued = isinstance(action, Commit) and prepared.public.get_round().draw
                return steps, site_draws if is_queued else []
            steps.append(action)
            if isinstance(action.query, DrawQuery) and (draw := self.state.ledger.pending_draw):
                site_draws = [SiteDraw(prepared, action.query, record.picks, draw)]
        raise FedlabelError(f"round {self.state.public.round_index} has not ended")

    async def check_site_draw(self, site_draw: SiteDraw) -> _SiteCheck:
        manifests = ManifestStore(self._store, dict)
        while True:
            manifest = await manifests.read()
            try:
                shards = await asyncio.to_thread(self._open_shards, manifest)
                return await asyncio.to_thread(self._recompute_picks, site_draw, shards)
            except FileNotFoundError:
                # Only a merge or a move since the read explains a missing file.
                if (await manifests.read()).shards == manifest.shards:
                    raise

    def _find_complete_replica(self, replicas: Sequence[str], names: list[str]) -> str | None:
        """Any replica may be lost or still being copied, also the first."""
        for worker in filter(self._directories.__contains__, replicas):
            directory = self._directories[worker]
            logged = read_logged_segments(directory)
            if all(name in logged or get_segment_path(directory, name).exists() for name in names):
                self._segments |= logged
                return worker
        if self._directories.keys() >= set(replicas):
            raise FileNotFoundError(f"none of {replicas} has all of its shard's segments")
        return None

    def _open_shards(self, manifest: Manifest) -> list[ReferenceShard]:
        shards, opened = [], {}
        for shard in manifest.shards:
            names = manifest.list_file_names(shard.segments)
            if worker := self._find_complete_replica(shard.replicas, names):
                directory = self._directories[worker]
                for name in names:
                    segment = self._segments.get(name)
                    opened[name] = segment or open_segment(get_segment_path(directory, name))
                shards.append(
                    ReferenceShard([opened[name] for name in names], self._caches[worker])
                )
        self._segments = opened
        for cache in {shard.cache for shard in shards}:
            cache.retain({segment.digest for segment in self._segments.values()})
        return shards

    def _recompute_picks(self, site_draw: SiteDraw, shards: list[ReferenceShard]) -> _SiteCheck:
        assert self._server.site is not None and self._server.masking_key_file is not None
        state, query, _, draw = site_draw
        secret = read_masking_keys(self._server.masking_key_file)[0].to_bytes()
        request = pool_sums.create_scan_request(state, self._server.site, query)
        for cache in {shard.cache for shard in shards}:
            cache.retain_encoders(request.scorer)
        scan = ReferenceScan(shards, request)
        salt = pool_sums.derive_tail_salt(secret, state.public)
        tail = scan.list_candidates(query.tails, salt)
        is_picked = pool_sums.draw_chances(state, secret, tail).is_picked
        exact = scan.score_in_float(tail.units[is_picked])
        is_confirmed = pool_sums.draw_chances(state, secret, exact).is_picked
        return _SiteCheck(
            set(exact.units.tolist()),
            set(
                draw.units[
                    np.isin(draw.units, exact.units) | (draw.weights == FULL_WEIGHT)
                ].tolist()
            ),
            int((is_confirmed & mask_tail_units(exact, query.tails, salt)).sum()),
            measure_score_error(request.scorer, tail),
        )


class RoundVerifier:
    def __init__(self, sites: Sequence[SiteVerifier]) -> None:
        self._sites = sites
        self._assigned_units: set[int] = set()
        self.scorer: Scorer | None = None
        """After the last round that was read."""

    async def read_round(self, labeled_ids: list[str]) -> RoundLog:
        """Return the round since the last call, whose picks must be the frames `labeled_ids`."""
        results = await asyncio.gather(*(site.read_round() for site in self._sites))
        public, steps, previous = self._sites[0].state.public, results[0][0], self.scorer
        queries = [query for step in steps for query in list_queries(step.query)]
        self.scorer = get_learner(public.get_federation()).create_scorer(public.learner)
        kinds = [kind for key, kind in _QUERY_KINDS.items() if key in map(type, queries)]
        if previous and codec.encode(previous.encoder) != codec.encode(self.scorer.encoder):
            kinds.insert(0, "encoder_change")
        site_draws = [item for _, items in results for item in items]
        is_new = codec.encode(previous) != codec.encode(self.scorer)
        log = RoundLog(kinds[0] if kinds else "idle", len(steps) + 2, is_new, site_draws)
        if sorted(labeled_ids) != log.list_frame_ids():
            raise FedlabelError(
                f"the {len(labeled_ids)} frames that experts received "
                f"differ from the round's {len(log.list_frame_ids())} picks"
            )
        expected_count = len(self._assigned_units) + len(labeled_ids)
        self._assigned_units.update(frame.unit for item in site_draws for frame in item.picks)
        if len(self._assigned_units) != expected_count:
            raise FedlabelError("a unit was assigned twice")
        return log

    async def check_picks(self, log: RoundLog) -> RoundCheck:
        checks = await asyncio.gather(
            *map(SiteVerifier.check_site_draw, self._sites, log.site_draws)
        )
        actual = {unit for check in checks for unit in check.actual_units}
        expected = {unit for check in checks for unit in check.units}
        changed_count = len(expected) - sum(check.float_pick_count for check in checks)
        return RoundCheck(
            1 - len(actual ^ expected) / max(1, len(actual | expected)),
            1 - changed_count / max(1, len(expected)),
            max(check.max_score_error for check in checks),
        )
