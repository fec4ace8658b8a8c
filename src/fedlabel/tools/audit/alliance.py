"""The small simulated alliance on which the statistical audits run."""

import asyncio
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from fedlabel.core.entries import Query, Step, list_queries, split_vector
from fedlabel.core.federation import Shift
from fedlabel.core.messages import Reply, Request, StepRequest
from fedlabel.core.noise import NoiseSource
from fedlabel.errors import FedlabelError
from fedlabel.services.coordinator.rounds import RoundSummary
from fedlabel.storage.tables.frames import FrameBatch
from fedlabel.tools.audit.replay import remove_masks
from fedlabel.tools.simulation.engine import SimulationOptions
from fedlabel.tools.simulation.in_process import (
    InProcessAlliance,
    InProcessSite,
    derive_masking_key,
)
from fedlabel.tools.simulation.in_process_engine import InProcessSiteHandle, create_federation
from fedlabel.tools.simulation.scenario import Scenario, ScenarioSite
from fedlabel.tools.simulation.seeded_noise import SeededNoise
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


class FaultyNoise(SeededNoise):
    """Deliberate faults of all sites, which an audit must detect."""

    def __init__(self, seed: int, noise_scale: float, has_barrier: bool) -> None:
        super().__init__(seed)
        self._noise_scale = noise_scale
        self._has_barrier = has_barrier

    def draw_gaussian(self, count: int, honest_site_count: int) -> np.ndarray:
        samples = super().draw_gaussian(count, honest_site_count)
        return np.asarray(samples * self._noise_scale, np.int64)

    def draw_uniform(self) -> int:
        return super().draw_uniform() * self._has_barrier


class Observation(NamedTuple):
    """The vectors of one query, with their noise and without their masks."""

    query: Query
    vectors: dict[str, np.ndarray]
    shadow_vectors: dict[InProcessSite, np.ndarray]


class StaffedAlliance(InProcessAlliance):
    """An alliance with simulated experts and shadow sites.

    A shadow is a copy of a site with other data. It follows the same public log with the same
    noise, experts' attendance and sampling hashes, and its replies are only observed.
    """

    def __init__(
        self,
        scenario: Scenario,
        seed: int,
        runner: asyncio.Runner,
        noise_scale: float = 1.0,
        has_barrier: bool = True,
        strategy: str = "default",
    ) -> None:
        """Without `has_barrier`, each round uses the full budget and trains on what is labeled."""
        federation = create_federation(scenario, SimulationOptions(strategy=strategy))
        if not has_barrier:
            unlimited = {"shifts": (Shift(0.0, 24.0, 1),), "daily_label_capacity": 10**6}
            members = tuple(replace(member, **unlimited) for member in federation.members)
            federation = replace(federation, members=members)
        self._faults = noise_scale, has_barrier
        super().__init__(federation, scenario.get_round_time(0), seed)
        self.run = runner.run
        self.round_index = 0
        self._scenario = scenario
        self._runner = runner
        self._shadows: list[InProcessSite] = []
        self._staff = {site: self._create_staff(site) for site in self.sites.values()}
        self._vectors: dict[InProcessSite, np.ndarray] = {}

    def create_noise(self, seed: int) -> NoiseSource:
        return FaultyNoise(seed, *self._faults)

    def add_shadow(self, site_name: str) -> InProcessSite:
        shadow = InProcessSite(site_name, self)
        self._shadows.append(shadow)
        self._staff[shadow] = self._create_staff(shadow)
        return shadow

    async def observe_step(self, observation: Observation) -> None:
        """Called for each query once all sites have answered its step, before its sum is opened."""

    def run_period(self) -> RoundSummary:
        summary = self.run(self.run_round())
        self.work_period(summary)
        return summary

    def work_period(self, summary: RoundSummary) -> None:
        """Let the experts work after a round, and advance to the time of the next one."""
        self.label_counts = [
            len(staff.work_period(handle, self.round_index, summary.releases_picks))
            for handle, staff in self._staff.values()
        ]
        self.round_index += 1
        self.run(self.set_time(self._scenario.get_round_time(self.round_index)))
        for shadow in self._shadows:
            self.run(shadow.participant.follow_log())

    async def call(self, site_name: str, request: Request) -> Reply:
        shadows = [shadow for shadow in self._shadows if shadow.name == site_name]
        for site in *shadows, self.sites[site_name]:
            reply = await site.participant.handle(request)
            if reply.status != "ok":
                raise FedlabelError(f"{site_name} replied with status {reply.status!r}")
            if isinstance(request, StepRequest):
                key, digest = derive_masking_key(site_name), request.proposal.digest
                self._vectors[site] = remove_masks(key, reply.vector, digest, self.federation)
        if len(self._vectors) == len(self._staff):
            vectors, self._vectors, step = self._vectors, {}, request.proposals[0].entry.action
            assert isinstance(step, Step)
            for index, query in enumerate(list_queries(step.query)):
                parts = {site: split_vector(step.query, vectors[site])[index] for site in vectors}
                real = {name: parts.pop(site) for name, site in self.sites.items()}
                await self.observe_step(Observation(query, real, parts))
        return reply

    def _create_staff(self, site: InProcessSite) -> tuple[InProcessSiteHandle, SiteStaff]:
        declared = self._scenario.sites[self.federation.site_names.index(site.name)]
        staff = SiteStaff(self._scenario, declared, parse_label, self.federation.privacy, self.seed)
        return InProcessSiteHandle(site, self.federation, self._runner), staff
