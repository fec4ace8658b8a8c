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
from fedlabel.core.entries import Commit, Step, list_queries
from fedlabel.core.mechanisms.reservation import ReservationQuery
from fedlabel.core.mechanisms.sums import HistogramQuery, LabelQuery, SampleQuery
from fedlabel.errors import FedlabelError
from fedlabel.learning.model.scorer import Scorer
from fedlabel.learning.settings import get_learner
from fedlabel.operations.cluster.local import LocalCluster
from fedlabel.services.site import pool_sums
from fedlabel.services.site.records import EntryRecord
from fedlabel.services.site.state import SiteState, finish_action, open_site_log, prepare_action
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


class Reservation(NamedTuple):
    state: SiteState
    query: ReservationQuery
    picks: list[Frame]


class RoundLog(NamedTuple):
    kind: RoundKind
    """The first of the kinds that applies."""
    exchange_count: int
    """The steps, the prepare phase and the commit."""
    has_new_scorer: bool
    reservations: list[Reservation]
    """One for each site, if the round released picks."""

    def list_frame_ids(self) -> list[str]:
        return sorted(frame.frame_id for item in self.reservations for frame in item.picks)


class RoundCheck(msgspec.Struct, frozen=True):
    top_k_recall: float
    """The frames that both the round and the second scan pick, as a fraction of their union."""
    float_recall: float
    """The fraction of the picked units that float32 scores pick too."""
    max_score_error: float


class _SiteCheck(NamedTuple):
    frame_ids: list[str]
    float_pick_count: int
    max_score_error: float


class SiteVerifier:
    """With a `host`, it covers only the shards of which that host has a replica."""

    def __init__(self, cluster: LocalCluster, site: str, store: Store, host: str = "") -> None:
        self.state = SiteState()
        self._store = store
        self._server = cluster.configs[cluster.find_nodes(Role.SITE_SERVER, site)[0]]
        workers = [cluster.configs[name] for name in cluster.find_nodes(Role.WORKER, site)]
        self._directories = {w.name: w.data_directory for w in workers if host in ("", w.host)}
        self._caches = {
            name: EncodedCache(directory / CACHE_DIRECTORY_NAME, is_read_only=True)
            for name, directory in self._directories.items()
        }
        self._segments: dict[str, Segment] = {}

    async def read_round(self) -> tuple[list[Step], list[Reservation]]:
        """Replay the next round. Return its steps, and a released reservation."""
        log, steps, reservations = open_site_log(self._store), list[Step](), list[Reservation]()
        end_index = await log.fetch_record_count()
        async for record in log.read_records(self.state.public.next_index, end_index):
            assert isinstance(record, EntryRecord)
            action, prepared = record.proposal.entry.action, prepare_action(self.state, record)
            self.state = finish_action(prepared, record)
            if not isinstance(action, Step):
                is_released = isinstance(action, Commit) and prepared.public.get_round().released
                return steps, reservations if is_released else []
            steps.append(action)
            if isinstance(action.query, ReservationQuery):
                reservations = [Reservation(prepared, action.query, record.picks)]
        raise FedlabelError(f"round {self.state.public.round_index} has not ended")

    async def check_reservation(self, reservation: Reservation) -> _SiteCheck:
        manifests = ManifestStore(self._store, dict)
        while True:
            manifest = await manifests.read()
            try:
                shards = await asyncio.to_thread(self._open_shards, manifest)
                return await asyncio.to_thread(self._recompute_picks, reservation, shards)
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

    def _recompute_picks(
        self, reservation: Reservation, shards: list[ReferenceShard]
    ) -> _SiteCheck:
        assert self._server.site is not None and self._server.masking_key_file is not None
        state, query, _ = reservation
        secret = read_masking_keys(self._server.masking_key_file)[0].to_bytes()
        request = pool_sums.create_scan_request(state, self._server.site, query)
        for cache in {shard.cache for shard in shards}:
            cache.retain_encoders(request.scorer)
        scan = ReferenceScan(shards, request)
        salt = pool_sums.derive_tail_salt(secret, state.public)
        tail = scan.list_candidates(query.tails, salt)
        is_picked = np.less(*pool_sums.draw_picks(state, secret, tail))
        exact = scan.score_in_float(tail.units[is_picked])
        is_confirmed = np.less(*pool_sums.draw_picks(state, secret, exact))
        return _SiteCheck(
            [frame.frame_id for frame in scan.fetch_frames(exact.units)],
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
        reservations = [item for _, items in results for item in items]
        is_new = codec.encode(previous) != codec.encode(self.scorer)
        log = RoundLog(kinds[0] if kinds else "idle", len(steps) + 2, is_new, reservations)
        if sorted(labeled_ids) != log.list_frame_ids():
            raise FedlabelError(
                f"the {len(labeled_ids)} frames that experts received "
                f"differ from the round's {len(log.list_frame_ids())} picks"
            )
        expected_count = len(self._assigned_units) + len(labeled_ids)
        self._assigned_units.update(frame.unit for item in reservations for frame in item.picks)
        if len(self._assigned_units) != expected_count:
            raise FedlabelError("a unit was assigned twice")
        return log

    async def check_picks(self, log: RoundLog) -> RoundCheck:
        checks = await asyncio.gather(
            *map(SiteVerifier.check_reservation, self._sites, log.reservations)
        )
        actual = set(log.list_frame_ids())
        expected = {frame_id for check in checks for frame_id in check.frame_ids}
        changed_count = len(expected) - sum(check.float_pick_count for check in checks)
        return RoundCheck(
            1 - len(actual ^ expected) / max(1, len(actual | expected)),
            1 - changed_count / max(1, len(expected)),
            max(check.max_score_error for check in checks),
        )
