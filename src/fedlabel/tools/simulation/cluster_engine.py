"""The real engine: a temporary local cluster, driven through its HTTP APIs."""

import shutil
import tempfile
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

import msgspec

from fedlabel.operations.cluster.local import ClusterSpec, LocalCluster, SiteSpec
from fedlabel.operations.cluster.readiness import wait_for_servers
from fedlabel.services.site.rounds.reports import PrivacyReport
from fedlabel.storage.node.clock import ClockSetting, write_clock_file
from fedlabel.storage.node.config import Role
from fedlabel.storage.tables.frames import IngestResult
from fedlabel.tools.simulation.engine import (
    AssignmentRow,
    Claim,
    LabelRow,
    RoundRow,
    SimulationOptions,
    T,
)
from fedlabel.tools.simulation.scenario import Scenario, ScenarioSite


class _SiteHandle:
    def __init__(
        self, cluster: LocalCluster, site: ScenarioSite, classes: tuple[str, ...], stack: ExitStack
    ) -> None:
        self._classes = classes
        self._clock_files = [
            config.clock_file
            for config in cluster.configs.values()
            if config.clock_file and (config.site, config.role) == (site.name, Role.SITE_SERVER)
        ]
        self._operator = stack.enter_context(cluster.create_site_client(site.name))
        self._experts = [
            stack.enter_context(cluster.create_site_client(site.name, expert_index))
            for expert_index in range(site.expert_count)
        ]

    def upload_frames(self, path: Path) -> IngestResult:
        return msgspec.convert(self._operator.upload_frames(path), IngestResult)

    def import_labels(self, path: Path) -> None:
        self._operator.import_labels(path, confirm=True)

    def claim_frame(self, expert_index: int, time: float) -> Claim | None:
        self._set_time(time)
        item = self._experts[expert_index].claim_assignment(wait=False)
        return Claim(item["assignment_id"], str(item["frame_id"])) if item else None

    def save_label(self, expert_index: int, assignment_id: str, label: int, time: float) -> None:
        self._set_time(time)
        self._experts[expert_index].save_label(assignment_id, self._classes[label])

    def _set_time(self, time: float) -> None:
        for path in self._clock_files:
            write_clock_file(path, ClockSetting(fixed_time=time))

    def count_slots(self) -> int:
        return int(self._operator.get_queue()["slot_count"])

    def list_assignments(self) -> list[AssignmentRow]:
        return msgspec.convert(self._operator.list_assignments(), list[AssignmentRow])

    def list_labels(self) -> list[LabelRow]:
        return [
            msgspec.convert(item | {"label": self._classes.index(item["label"])}, LabelRow)
            for item in self._operator.list_labels()
        ]

    def get_privacy(self) -> PrivacyReport:
        return msgspec.convert(self._operator.get_privacy(), PrivacyReport)

    def download_model(self, version: int, with_threshold: bool = False) -> bytes:
        return self._operator.download_model(version, with_threshold=with_threshold)

    def download_site_model(self) -> bytes:
        return self._operator.download_site_model()


class ClusterEngine:
    def __init__(self, cluster: LocalCluster, scenario: Scenario, stack: ExitStack) -> None:
        self._cluster, self._site_names = cluster, [site.name for site in scenario.sites]
        self._coordinator = stack.enter_context(cluster.create_coordinator_client())
        self.sites = [
            _SiteHandle(cluster, site, scenario.classes, stack) for site in scenario.sites
        ]
        self._executor = stack.enter_context(ThreadPoolExecutor(len(self.sites)))

    def set_time(self, time: float) -> None:
        self._cluster.set_clock(ClockSetting(fixed_time=time))

    def set_reachable(self, site_index: int, is_reachable: bool) -> None:
        names = self._cluster.find_nodes(Role.SITE_SERVER, self._site_names[site_index])
        if is_reachable:
            self._cluster.start(names)
            # The next round would omit an optional site that has not connected yet.
            wait_for_servers([self._cluster.configs[name] for name in names])
        else:
            self._cluster.stop(names)

    def run_round(self) -> RoundRow:
        return msgspec.convert(self._coordinator.run_round(scheduled=True), RoundRow)

    def map_sites(self, function: Callable[[int], T]) -> list[T]:
        return list(self._executor.map(function, range(len(self.sites))))


@contextmanager
def open_cluster_engine(
    scenario: Scenario, options: SimulationOptions, transcript_path: Path
) -> Iterator[ClusterEngine]:
    """Start a cluster under `TMPDIR`. On any exit, stop its processes and delete its data."""
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="fedlabel-")))
        cluster = LocalCluster.create(directory, _create_spec(scenario, options))
        cluster.set_clock(ClockSetting(fixed_time=scenario.get_round_time(0)))
        stack.callback(_copy_transcripts, cluster, transcript_path)
        yield ClusterEngine(stack.enter_context(cluster), scenario, stack)


def _create_spec(scenario: Scenario, options: SimulationOptions) -> ClusterSpec:
    sites = [
        SiteSpec(site.name, expert_count=site.expert_count, calendar=scenario.declare_member(site))
        for site in scenario.sites
    ]
    fields = options.create_federation_fields(scenario)
    return ClusterSpec(
        scenario.classes, scenario.feature_count, sites, fields, record_transcript=True
    )


def _copy_transcripts(cluster: LocalCluster, transcript_path: Path) -> None:
    with transcript_path.open("wb") as output:
        for config in cluster.configs.values():
            if config.transcript_file and config.transcript_file.exists():
                with config.transcript_file.open("rb") as transcript:
                    shutil.copyfileobj(transcript, output)
