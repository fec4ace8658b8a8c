"""The simulation loop: uploads, a round, and then labeling until the next round."""

import functools
import time
from collections import defaultdict
from collections.abc import Callable, Iterable
from pathlib import Path

from msgspec.structs import replace

from fedlabel.core.federation import SECONDS_PER_DAY
from fedlabel.errors import InvalidInputError
from fedlabel.learning.batching import is_anyone_working
from fedlabel.learning.model.metadata import FEATURE_NAMES_KEY
from fedlabel.learning.model.onnx_export import add_metadata
from fedlabel.storage.tables.frames import IngestResult
from fedlabel.storage.tables.source import name_file_in_errors
from fedlabel.tools.simulation.engine import Engine, RoundRow, SimulationOptions
from fedlabel.tools.simulation.experts import LabelOracle
from fedlabel.tools.simulation.in_process_engine import create_federation
from fedlabel.tools.simulation.outages import OutageWait
from fedlabel.tools.simulation.result import (
    MODEL_DIRECTORY_NAME,
    SimulationResult,
    SiteResult,
    write_tables,
)
from fedlabel.tools.simulation.scenario import Arrival, Truth, load_scenario
from fedlabel.tools.simulation.staff import SiteStaff


def _index_arrivals(arrivals: Iterable[Arrival]) -> defaultdict[int, list[Arrival]]:
    by_site = defaultdict(list)
    for arrival in arrivals:
        by_site[arrival.site].append(arrival)
    return by_site


class Simulation:
    """One run of the scenario in `scenario_directory`."""

    def __init__(self, scenario_directory: Path, options: SimulationOptions) -> None:
        self.scenario = scenario = load_scenario(scenario_directory)
        self.options = options
        self.round_count = options.round_count or scenario.round_count
        self._directory = scenario_directory
        self._truth = Truth(scenario_directory, len(scenario.classes))
        get_label = LabelOracle(scenario, self._truth, options.seed).get_label
        self._staff = [
            SiteStaff(scenario, site, get_label, options.seed) for site in scenario.sites
        ]
        self._version_rounds: dict[int, int] = {}
        self._ingestion = [IngestResult()] * len(scenario.sites)
        self._round_seconds: list[float] = []
        self._round_indexes: list[int] = []
        """The scenario's index of each round that the engine has run."""
        self._federation = create_federation(scenario, options)
        self._has_open_batch = False
        self._is_reachable = [True] * len(scenario.sites)
        self._wait = OutageWait(scenario)
        self._waiting_round_count = 0
        self._outage_start_rounds = {
            outage.start_round for site in scenario.sites for outage in site.outages
        }
        self._required_indexes = [
            index for index, site in enumerate(scenario.sites) if site.max_wait_hours is None
        ]
        self._arrivals = _index_arrivals(scenario.arrival_schedule)
        self._imports = _index_arrivals(scenario.label_imports)
        self._next_arrival_rounds = [0] * len(scenario.sites)
        self.label_count = 0

    def run_rounds(self, engine: Engine, on_round: Callable[[int], None] = lambda _: None) -> None:
        """Run all rounds. `on_round` gets each round's index after its labeling period."""
        for round_index in range(self.round_count):
            engine.set_time(round_time := self.scenario.get_round_time(round_index))
            is_reachable = [site.is_reachable(round_index) for site in self.scenario.sites]
            self._set_reachable_sites(engine, is_reachable)
            engine.map_sites(functools.partial(self._upload_arrivals, engine, round_index))
            summary = RoundRow(model_version=None, releases_picks=False)
            if self._wait.is_waiting(is_reachable, round_time):
                self._waiting_round_count += 1
            elif not self._is_round_skipped(engine, round_index):
                summary = self._run_round(engine, round_index)
                self._wait.record_round(is_reachable, round_time)
            label_frames = functools.partial(self._label_frames, engine, round_index, summary)
            self.label_count += sum(engine.map_sites(label_frames))
            on_round(round_index)
        self._set_reachable_sites(engine, [True] * len(self.scenario.sites))

    def _set_reachable_sites(self, engine: Engine, is_reachable: list[bool]) -> None:
        for site_index, value in enumerate(is_reachable):
            if value != self._is_reachable[site_index]:
                engine.set_reachable(site_index, value)
        self._is_reachable = is_reachable

    def _run_round(self, engine: Engine, round_index: int) -> RoundRow:
        start_time = time.perf_counter()
        summary = engine.run_round()
        self._round_seconds.append(time.perf_counter() - start_time)
        self._round_indexes.append(round_index)
        if summary.model_version:
            self._version_rounds[summary.model_version] = round_index
        if summary.model_version or summary.releases_picks:
            self._has_open_batch = summary.releases_picks
        return summary

    def _is_round_skipped(self, engine: Engine, round_index: int) -> bool:
        """The rounds before and after 00:00 UTC always run, since a gap there is a clock jump.

        So does the one before an outage, because the wait for the site counts from it.
        """
        if not self.options.skips_idle_rounds or round_index + 1 in self._outage_start_rounds:
            return False
        times = [int(self.scenario.get_round_time(round_index + step)) for step in (-1, 0, 1)]
        if not self._version_rounds or times[0] // SECONDS_PER_DAY != times[2] // SECONDS_PER_DAY:
            return False
        if self._has_open_batch:
            return any(engine.sites[index].count_slots() for index in self._required_indexes[::-1])
        return not any(is_anyone_working(self._federation, item) for item in times[:2])

    def save_result(self, engine: Engine, output_directory: Path) -> SimulationResult:
        """Write the assignments, the labels and every model version to `output_directory`."""
        result = SimulationResult(
            self.scenario,
            self.options,
            output_directory,
            engine.map_sites(functools.partial(self._collect_site, engine)),
            self.round_count,
            self._round_seconds,
            self._waiting_round_count,
            max(self._version_rounds, default=0),
            self._version_rounds,
        )
        busiest = max(self._required_indexes, key=lambda index: len(result.sites[index].labels))
        download_model, last = engine.sites[busiest].download_model, result.version_count
        for stale_path in output_directory.glob(f"{MODEL_DIRECTORY_NAME}/*.onnx"):
            if stale_path.stem.isdigit():
                stale_path.unlink()
        for version in range(1, last + 1):
            content = download_model(version, with_threshold=version == last)
            self._write_model(result.get_model_path(version), content)
        if last:
            engine.map_sites(functools.partial(self._write_site_model, engine, output_directory))
        write_tables(result, self._truth.id_type)
        return result

    def _write_site_model(self, engine: Engine, output_directory: Path, site_index: int) -> None:
        """An optional site that took part in no round since the first version has no model."""
        site, first_round = self.scenario.sites[site_index], self._version_rounds[1]
        if any(site.is_reachable(index) for index in self._round_indexes if index >= first_round):
            name = f"{site.name}.onnx".replace("/", "%2F")
            content = engine.sites[site_index].download_site_model()
            self._write_model(output_directory / "site_models" / name, content)

    def _write_model(self, path: Path, content: bytes) -> None:
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(add_metadata(content, FEATURE_NAMES_KEY, self.scenario.feature_names))

    def _upload_arrivals(self, engine: Engine, round_index: int, site_index: int) -> None:
        """Files that were due during an outage follow its end."""
        if not self._is_reachable[site_index]:
            return
        due_rounds = range(self._next_arrival_rounds[site_index], round_index + 1)
        self._next_arrival_rounds[site_index] = due_rounds.stop
        site_number = self.scenario.sites[site_index].site
        for arrival in self._arrivals[site_number]:
            if arrival.round_index in due_rounds:
                with name_file_in_errors(self._directory / arrival.path) as path:
                    result = engine.sites[site_index].upload_frames(path)
                    if result.rejections and not result.accepted_count + result.duplicate_count:
                        reason = result.rejections[0].reason
                        raise InvalidInputError(f"every row is invalid; the first: {reason}")
                self._ingestion[site_index] += result
        for arrival in self._imports[site_number]:
            if arrival.round_index in due_rounds:
                with name_file_in_errors(self._directory / arrival.path) as path:
                    engine.sites[site_index].import_labels(path)

    def _label_frames(
        self, engine: Engine, round_index: int, summary: RoundRow, site_index: int
    ) -> int:
        staff, site = self._staff[site_index], engine.sites[site_index]
        return len(staff.work_period(site, round_index, summary.releases_picks))

    def _collect_site(self, engine: Engine, site_index: int) -> SiteResult:
        site = engine.sites[site_index]
        assignments = [
            replace(row, round_index=self._round_indexes[row.round_index])
            for row in site.list_assignments()
        ]
        return SiteResult(
            self.scenario.sites[site_index],
            self._ingestion[site_index],
            sorted(assignments, key=lambda row: row.round_index),
            site.list_labels(),
            site.get_privacy(),
        )
