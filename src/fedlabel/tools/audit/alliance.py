"""The small simulated alliance on which the statistical audits run."""

import asyncio
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from fedlabel.core.entries import Query, Step, list_queries, split_vector
from fedlabel.core.federation import SECONDS_PER_DAY, Federation
from fedlabel.core.messages import Reply, Request, StepRequest
from fedlabel.core.noise import NoiseSource
from fedlabel.errors import FedlabelError
from fedlabel.learning.batching import is_anyone_working
from fedlabel.services.coordinator.rounds import RoundSummary
from fedlabel.storage.tables.frames import FrameBatch
from fedlabel.tools.audit.noise import AuditNoise
from fedlabel.tools.audit.replay import remove_masks
from fedlabel.tools.simulation.engine import SimulationOptions
from fedlabel.tools.simulation.in_process import (
    InProcessAlliance,
    InProcessSite,
    derive_masking_key,
)
from fedlabel.tools.simulation.in_process_engine import InProcessSiteHandle, create_federation
from fedlabel.tools.simulation.scenario import Scenario, ScenarioSite
from fedlabel.tools.simulation.staff import SiteStaff

CLASSES = ("normal", "common_defect", "rare_defect")
NORMAL, COMMON_DEFECT, RARE_DEFECT = range(len(CLASSES))
FEATURE_COUNT = 8
ROUNDS_PER_DAY = 48


def create_scenario(expert_counts: Sequence[int]) -> Scenario:
    """Return sites that label around the clock. The audits upload the frames themselves."""
    sites = [
        ScenarioSite(index, f"site_{index}", count) for index, count in enumerate(expert_counts)
    ]
    return Scenario(
        classes=CLASSES, feature_count=FEATURE_COUNT, sites=tuple(sites), arrival_schedule=()
    )


def create_on_call_scenario(expert_counts: Sequence[int]) -> Scenario:
    """Return sites that are always on call, so that every round draws slots with blanks."""
    scenario = create_scenario(expert_counts)
    sites = tuple(replace(site, hourly_label_capacity=480) for site in scenario.sites)
    return replace(scenario, sites=sites)


def compute_class_centers(feature_count: int) -> np.ndarray:
    return 6 * np.eye(len(CLASSES), feature_count, k=-1, dtype=np.float32)


def draw_frames(
    labels: np.ndarray, generator: np.random.Generator, feature_count: int = FEATURE_COUNT
) -> FrameBatch:
    """Return one frame for each class index in `labels`. Its id ends with that index."""
    prefix = generator.bytes(8).hex()
    frame_ids = [f"{prefix}-{row}-{label}" for row, label in enumerate(labels.tolist())]
    features = generator.standard_normal((len(labels), feature_count), np.float32)
    features += compute_class_centers(feature_count)[labels]
    return FrameBatch(pa.array(frame_ids, pa.string()), features)


def draw_ordinary_frames(
    count: int, generator: np.random.Generator, feature_count: int = FEATURE_COUNT
) -> FrameBatch:
    """Return frames of which 1% have the common defect."""
    labels = np.where(generator.random(count) < 0.01, COMMON_DEFECT, NORMAL)
    return draw_frames(labels, generator, feature_count)


def parse_label(frame_id: str) -> int:
    return int(frame_id.rpartition("-")[2])


class Observation(NamedTuple):
    """The vectors of one query, with their noise and without their masks."""

    query: Query
    vectors: dict[str, np.ndarray]
    shadow_vectors: dict[InProcessSite, np.ndarray]


class StaffedAlliance(InProcessAlliance):
    """An alliance with simulated experts and shadow sites.

    A shadow is a copy of a site with other data. It follows the same public log with the same
    experts' attendance and sampling hashes, and its replies are only observed.
    """

    def __init__(
        self,
        scenario: Scenario,
        seed: int,
        runner: asyncio.Runner,
        noise_scale: float = 1.0,
        has_barrier: bool = True,
        federation: Federation | None = None,
    ) -> None:
        """Without `has_barrier`, every test passes, and the slots are not shuffled."""
        self._faults = noise_scale, has_barrier
        self._created_noises: list[AuditNoise] = []
        federation = federation or create_federation(scenario, SimulationOptions())
        super().__init__(federation, scenario.get_round_time(0), seed)
        self.run = runner.run
        self.round_index = 0
        self.noises = dict(zip(self.sites.values(), self._created_noises, strict=True))
        self._scenario = scenario
        self._runner = runner
        self._shadows: list[InProcessSite] = []
        self._staff = {site: self._create_staff(site) for site in self.sites.values()}
        self._vectors: dict[InProcessSite, np.ndarray] = {}

    def create_noise(self, seed: int) -> NoiseSource:
        self._created_noises.append(AuditNoise(seed, *self._faults))
        return self._created_noises[-1]

    def add_shadow(self, site_name: str, noise_site_name: str | None = None) -> InProcessSite:
        """The shadow draws the same noise as `noise_site_name`, by default as its own site."""
        shadow = InProcessSite(site_name, self)
        self.noises[shadow] = noise = self._created_noises[-1]
        noise.seed = self.noises[self.sites[noise_site_name or site_name]].seed
        self._shadows.append(shadow)
        self._staff[shadow] = self._create_staff(shadow)
        return shadow

    def couple_shadow(self, shadow: InProcessSite) -> None:
        """Called for each step after the original site has answered it, and before `shadow`."""

    async def observe_step(self, observation: Observation) -> None:
        """Called for each query once all sites have answered its step, before its sum is opened."""

    def run_period(self) -> RoundSummary:
        summary = self.run(self.run_round())
        self.work_period(summary.releases_picks)
        return summary

    def is_round_idle(self) -> bool:
        """Return whether the next round can neither close a batch in any world nor draw one.

        The rounds before and after 00:00 UTC never are, since a gap there is a clock jump.
        """
        times = [int(self._scenario.get_round_time(self.round_index + step)) for step in (-1, 0, 1)]
        public = next(iter(self.sites.values())).participant.log.state.public
        if public.batch.is_closed or times[0] // SECONDS_PER_DAY != times[2] // SECONDS_PER_DAY:
            return False
        if not public.batch.sites:
            return not any(is_anyone_working(self.federation, time) for time in times[:2])
        return any(
            all(
                handle.count_slots()
                for site, (handle, _) in self._staff.items()
                if site.name == name
            )
            for name in self.sites
        )

    def work_period(self, has_new_picks: bool) -> None:
        """Let the experts work after a round, and advance to the time of the next one."""
        self.label_counts = [
            len(staff.work_period(handle, self.round_index, has_new_picks))
            for handle, staff in self._staff.values()
        ]
        self.round_index += 1
        self.run(self.set_time(self._scenario.get_round_time(self.round_index)))
        for shadow in self._shadows:
            self.run(shadow.participant.record_admission())
            self.run(shadow.participant.follow_log())

    async def call(self, site_name: str, request: Request) -> Reply:
        reply = await self._call_copy(self.sites[site_name], request)
        for shadow in self._shadows:
            if shadow.name == site_name:
                await self._call_copy(shadow, request)
        if len(self._vectors) == len(self._staff):
            vectors, self._vectors, step = self._vectors, {}, request.proposals[0].entry.action
            assert isinstance(step, Step)
            for index, query in enumerate(list_queries(step.query)):
                parts = {site: split_vector(step.query, vectors[site])[index] for site in vectors}
                real = {name: parts.pop(site) for name, site in self.sites.items()}
                await self.observe_step(Observation(query, real, parts))
        return reply

    async def _call_copy(self, site: InProcessSite, request: Request) -> Reply:
        if isinstance(request, StepRequest):
            self.noises[site].start_step()
            if site in self._shadows:
                self.couple_shadow(site)
        reply = await site.participant.handle(request)
        if reply.status != "ok":
            raise FedlabelError(f"{site.name} replied with status {reply.status!r}")
        if isinstance(request, StepRequest):
            key, digest = derive_masking_key(site.name), request.proposal.digest
            self._vectors[site] = remove_masks(key, reply.vector, digest, self.federation)
        return reply

    def _create_staff(self, site: InProcessSite) -> tuple[InProcessSiteHandle, SiteStaff]:
        declared = self._scenario.sites[self.federation.site_names.index(site.name)]
        staff = SiteStaff(self._scenario, declared, parse_label, self.seed)
        return InProcessSiteHandle(site, self.federation, self._runner), staff
