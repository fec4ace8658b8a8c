"""The simulated clients of a schedule: rounds, uploads, experts and a model reader."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable

import numpy as np
import pyarrow as pa

from fedlabel.core.federation import SECONDS_PER_DAY
from fedlabel.core.lineage import Lineage
from fedlabel.errors import (
    ConflictError,
    EarlyClaimError,
    FedlabelError,
    NotFoundError,
)
from fedlabel.services.coordinator.rounds import RoundRegistry, RoundSummary
from fedlabel.services.protocol.models import ModelRegistry
from fedlabel.services.site.labels.assignments import list_ids
from fedlabel.services.site.labels.events import Assignment
from fedlabel.services.site.queue.labeling import LabelingQueue
from fedlabel.services.site.slot_queue import read_slot_progress
from fedlabel.storage.tables.frames import FrameBatch
from fedlabel.tools.faults.history import (
    Claim,
    LabelSave,
    ModelRead,
    RefusalPeriod,
    RoundRead,
    select_events,
)
from fedlabel.tools.faults.schedules.injection import Incarnation
from fedlabel.tools.faults.schedules.nodes import SimulatedNodes
from fedlabel.tools.faults.schedules.variants import Variant
from fedlabel.tools.simulation.in_process import COORDINATOR_NAME

_POLL_SECONDS = 0.15
_UPLOAD_INTERVAL_SECONDS = 2.0
_WORK_PERIOD_HOURS = 12


class Workload:
    def __init__(self, nodes: SimulatedNodes, seed: int, variant: Variant) -> None:
        self._variant = variant
        self._nodes = nodes
        self._generator = np.random.default_rng(seed)
        self._frame_count = 0
        self._departed_sites: set[str] = set()

    def upload_frames(self, site_name: str, row_count: int) -> None:
        alliance = self._nodes.alliance
        frame_ids = pa.array([f"frame-{self._frame_count + row}" for row in range(row_count)])
        self._frame_count += row_count
        shape = row_count, alliance.federation.feature_count
        features = self._generator.standard_normal(shape, np.float32)
        alliance.sites[site_name].pool.ingest(FrameBatch(frame_ids, features))

    async def run_uploader(self) -> None:
        while True:
            await asyncio.sleep(_UPLOAD_INTERVAL_SECONDS)
            self.upload_frames(
                self._nodes.injector.random.choice(list(self._nodes.alliance.sites)), 20
            )

    async def run_round(self) -> None:
        """A rebuilt alliance store lacks a round that no site had seen, so it is started again."""
        if "rebuild" in self._variant.operations:
            with contextlib.suppress(NotFoundError):
                await self._start_and_await_round()
                return
        await self._start_and_await_round()

    async def _start_and_await_round(self) -> None:
        """Tick twice at once, as two coordinators do, and wait until the round is delivered."""
        alliance = self._nodes.alliance
        tick = int(alliance.time // alliance.federation.timing.round_seconds)

        async def start_round(node: Incarnation) -> RoundSummary:
            summary = await RoundRegistry(node).start_round(tick)
            if self._nodes.injector.random.random() < 0.75:
                self._nodes.drivers[node].wake()
            return summary

        summary, _ = await asyncio.gather(
            self._read_round(start_round), self._read_round(start_round)
        )
        round_index = summary.round_index
        while not summary.is_delivered:
            await asyncio.sleep(_POLL_SECONDS)
            summary = await self._read_round(
                lambda node: RoundRegistry(node).get_round(round_index)
            )

    async def wait_for_next_round(self, must_finish: bool) -> None:
        """Let the calendar pass. Usually the experts take all slots that the day allows."""
        alliance, variant = self._nodes.alliance, self._variant
        start_time = alliance.time - alliance.time % variant.round_seconds
        is_finished = must_finish or self._generator.random() < 0.8
        for hour in range(0, variant.round_seconds // 3600, _WORK_PERIOD_HOURS):
            alliance.time = max(alliance.time, start_time + 3600 * hour)
            for name in list(alliance.sites):
                while is_finished and await self._is_labeling(name):
                    await asyncio.sleep(_POLL_SECONDS)
        alliance.time = max(alliance.time, start_time + variant.round_seconds)

    async def _is_labeling(self, site_name: str) -> bool:
        site, now = self._nodes.alliance.sites[site_name], self._nodes.alliance.time
        if site_name in self._departed_sites or not self._is_staffed(site_name):
            return False
        progress = await read_slot_progress(site.store, now + site.clock_offset_seconds)
        return bool(progress.today_count or await list_ids(site.store, "claimed"))

    def _is_staffed(self, site_name: str) -> bool:
        now, return_time = self._nodes.alliance.time, self._nodes.return_times.get(site_name, 0)
        return now >= return_time and self._variant.is_staffed(site_name, now)

    async def run_expert(self, site_name: str, expert: str, stop_event: asyncio.Event) -> None:
        while not stop_event.is_set():
            if self._is_staffed(site_name):
                try:
                    await self._label_frame(site_name, expert)
                except ConflictError:
                    if site_name in self._nodes.alliance.federation.site_names:
                        raise
                    self._departed_sites.add(site_name)
                    return
            await asyncio.sleep(self._nodes.injector.random.uniform(0, 2 * _POLL_SECONDS))

    async def run_model_reader(self) -> None:
        while True:
            await asyncio.sleep(_POLL_SECONDS)
            times, lineages = await self._nodes.call_until_answered(
                COORDINATOR_NAME, lambda node: ModelRegistry(node).list_lineages(limit=1)
            )
            self._nodes.history += [
                ModelRead(*times, COORDINATOR_NAME, item.version, tuple(item.rounds), item.sites)
                for item in lineages or [Lineage()]
                if "rebuild" not in self._variant.operations or await self._is_served(item.version)
            ]

    async def _is_served(self, version: int) -> bool:
        """Clients get models from sites. A version that no site has is lost with its store."""
        sites = self._nodes.alliance.sites.values()
        return max([await site.models.get_latest_version() or 0 for site in sites]) >= version

    async def _claim_frame(self, node: Incarnation, expert: str) -> Assignment | None:
        """The calendar advances while an expert waits for a turn."""
        alliance = self._nodes.alliance
        while True:
            now, offset = alliance.time, alliance.sites[node.organization].clock_offset_seconds
            try:
                return await LabelingQueue(node).claim(expert, now + offset)
            except EarlyClaimError as error:
                alliance.time = max(alliance.time, now + error.turn_seconds)

    def _get_day(self) -> int:
        return int(self._nodes.alliance.time // SECONDS_PER_DAY)

    async def _label_frame(self, site_name: str, expert: str) -> None:
        start_day = self._get_day()
        times, assignment = await self._nodes.call_until_answered(
            site_name, lambda node: self._claim_frame(node, expert)
        )
        if assignment is None:
            return
        assignment_id, frame = assignment.assignment_id, assignment.frame
        features, label = tuple(frame.features.tolist()), int(frame.features[0] > 1)
        self._nodes.history.append(
            Claim(
                *times,
                site_name,
                expert,
                assignment_id,
                frame.frame_id,
                features,
                start_day,
                self._get_day(),
            )
        )
        try:
            times, _ = await self._nodes.call_until_answered(
                site_name, lambda node: LabelingQueue(node).save_label(assignment_id, expert, label)
            )
        except FedlabelError:
            periods = select_events(self._nodes.history, RefusalPeriod)
            if not any(item.site == site_name and item.end_time >= times[0] for item in periods):
                raise
        else:
            self._nodes.history.append(LabelSave(*times, site_name, assignment_id, label))

    async def _read_round(
        self, call: Callable[[Incarnation], Awaitable[RoundSummary]]
    ) -> RoundSummary:
        times, summary = await self._nodes.call_until_answered(COORDINATOR_NAME, call)
        self._nodes.history.append(RoundRead(*times, summary.round_index, summary.state))
        return summary
