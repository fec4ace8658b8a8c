"""Recomputes the picks of each round from the sites' logs and segment files.

A second scan of every frame must give the same picks. The float32 reference then scores all frames
of the picked units, to show how many picks the 8-bit arithmetic has changed.
"""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass, field
from typing import Literal, NamedTuple

import numpy as np

from fedlabel.core import codec
from fedlabel.core.entries import Commit, Query, Step, list_queries
from fedlabel.core.mechanisms.reservation import ReservationQuery
from fedlabel.core.mechanisms.sums import HistogramQuery, LabelQuery, SampleQuery
from fedlabel.errors import FedlabelError, UnavailableError
from fedlabel.learning.model.scorer import Scorer
from fedlabel.learning.settings import get_learner
from fedlabel.services.site import pool_sums
from fedlabel.services.site.records import EntryRecord
from fedlabel.services.site.state import SiteState, finish_action, open_site_log, prepare_action
from fedlabel.services.worker.manifest import Manifest, ManifestStore, Shard
from fedlabel.storage.node.config import NodeConfig
from fedlabel.storage.node.masking_keys import read_masking_keys
from fedlabel.storage.pool.cache import EncodedCache
from fedlabel.storage.pool.interface import Frame
from fedlabel.storage.pool.segment import Segment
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
    step_count: int
    reservations: list[Reservation]
    """One for each site, if the round released picks."""

    def list_frame_ids(self) -> list[str]:
        return sorted(frame.frame_id for item in self.reservations for frame in item.picks)


class RoundCheck(NamedTuple):
    top_k_recall: float
    """The frames that both the round and the second scan pick, as a fraction of their union."""
    float_recall: float
    """The fraction of the picked units that float32 scores pick too."""
    max_score_error: float
    frames_per_core_second: float


class _SiteCheck(NamedTuple):
    frame_ids: list[str]
    float_pick_count: int
    max_score_error: float
    frame_count: int
    cpu_seconds: float


@dataclass
class SiteVerifier:
    server: NodeConfig
    store: Store
    read_segment: Callable[[Shard, str], Awaitable[Segment]]
    get_cache: Callable[[Shard], EncodedCache]
    state: SiteState = field(default_factory=SiteState)
    _segments: dict[str, Segment] = field(default_factory=dict)

    async def read_round(self) -> tuple[list[Query], list[Reservation]]:
        """Replay the new log records. Return their queries, and the reservation if released."""
        log, reservations = open_site_log(self.store), []
        queries: list[Query] = []
        end_index = await log.fetch_record_count()
        async for record in log.read_records(self.state.public.next_index, end_index):
            assert isinstance(record, EntryRecord)
            action, prepared = record.proposal.entry.action, prepare_action(self.state, record)
            if isinstance(action, Step):
                queries += list_queries(action.query)
                if isinstance(action.query, ReservationQuery):
                    reservations = [Reservation(prepared, action.query, record.picks)]
            elif not (isinstance(action, Commit) and prepared.public.get_round().released):
                reservations = []
            self.state = finish_action(prepared, record)
        return queries, reservations

    async def check_reservation(self, reservation: Reservation) -> _SiteCheck:
        manifests = ManifestStore(self.store, dict)
        while True:
            manifest = await manifests.read()
            try:
                shards = await self._open_shards(manifest)
                return await asyncio.to_thread(self._recompute_picks, reservation, shards)
            except (FileNotFoundError, UnavailableError):
                # Only a merge or a move since the read explains a missing file.
                if (await manifests.read()).shards == manifest.shards:
                    raise

    async def _open_shards(self, manifest: Manifest) -> list[ReferenceShard]:
        shards = []
        for shard in manifest.shards:
            names = manifest.list_file_names(shard.segments)
            for name in set(names) - self._segments.keys():
                self._segments[name] = await self.read_segment(shard, name)
            segments = [self._segments[name] for name in names]
            shards.append(ReferenceShard(segments, self.get_cache(shard)))
        self._segments = {name: self._segments[name] for name in manifest.locate_files()}
        for cache in {shard.cache for shard in shards}:
            cache.retain({segment.digest for segment in self._segments.values()})
        return shards

    def _recompute_picks(
        self, reservation: Reservation, shards: list[ReferenceShard]
    ) -> _SiteCheck:
        assert self.server.site is not None and self.server.masking_key_file is not None
        state, query, _ = reservation
        secret = read_masking_keys(self.server.masking_key_file)[0].to_bytes()
        request = pool_sums.create_scan_request(state, self.server.site, query)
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
            scan.frame_count,
            scan.cpu_seconds,
        )


class RoundVerifier:
    def __init__(self, sites: Sequence[SiteVerifier]) -> None:
        self._sites = sites
        self._assigned_units: set[int] = set()
        self.scorer: Scorer | None = None
        """After the last round that was read."""

    async def skip_past_rounds(self) -> None:
        for site in self._sites:
            site.state = await open_site_log(site.store).refresh()

    async def read_round(self, labeled_ids: list[str]) -> RoundLog:
        """Return the round since the last call, whose picks must be the frames `labeled_ids`."""
        results = await asyncio.gather(*(site.read_round() for site in self._sites))
        public, queries, previous = self._sites[0].state.public, results[0][0], self.scorer
        self.scorer = get_learner(public.get_federation()).create_scorer(public.learner)
        kinds = [kind for key, kind in _QUERY_KINDS.items() if key in map(type, queries)]
        if previous and codec.encode(previous.encoder) != codec.encode(self.scorer.encoder):
            kinds.insert(0, "encoder_change")
        reservations = [item for _, items in results for item in items]
        log = RoundLog(kinds[0] if kinds else "idle", len(queries), reservations)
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
            sum(check.frame_count for check in checks) / sum(check.cpu_seconds for check in checks),
        )
