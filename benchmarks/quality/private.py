"""Runs of the product."""

import asyncio
from pathlib import Path
from typing import NamedTuple
from unittest import mock

import numpy as np

from benchmarks.quality.measurement import LABEL_COUNTS, Measurement, Operations
from benchmarks.quality.recall import CentralPool, ScanRecorder, compute_round_recalls
from fedlabel.core.federation import SECONDS_PER_DAY, Allocation, PrivacySettings
from fedlabel.learning.training import epoch
from fedlabel.tools.simulation.cluster_engine import open_cluster_engine
from fedlabel.tools.simulation.curve import evaluate_version
from fedlabel.tools.simulation.driver import Simulation
from fedlabel.tools.simulation.engine import DEFAULT_PRIVACY, SimulationOptions
from fedlabel.tools.simulation.in_process_engine import InProcessEngine
from fedlabel.tools.simulation.result import SimulationResult
from fedlabel.tools.simulation.scenario import load_test_set

RECALL_ROUND_INTERVAL = 7


class PrivateMethod(NamedTuple):
    """A configuration on the in-process engine."""

    strategy: str = "default"
    allocation: Allocation = "global"
    epsilon: float = DEFAULT_PRIVACY.epsilon
    measures_operations: bool = False

    def measure_quality(self, directory: Path, seed: int) -> Measurement:
        privacy = PrivacySettings(epsilon=self.epsilon)
        options = SimulationOptions(
            "in-process", None, seed, self.strategy, self.allocation, privacy
        )
        result, recorder = run_recorded_simulation(directory, directory / "output", options)
        curves = {"default": _compute_curve(directory, result)}
        if not self.measures_operations:
            return Measurement(curves)
        pool = CentralPool(directory, result.scenario)
        recalls = compute_round_recalls(pool, result, recorder, RECALL_ROUND_INTERVAL)
        operations = Operations(
            compute_daily_budget_fractions(result),
            compute_labeled_within_day_fraction(result),
            pool.count_redundant_frames([row.frame_id for row in result.assignments]),
            float(np.mean(list(recalls.values()) or [0])),
            max(site.privacy.epsilon_spent for site in result.sites),
            [_find_training_round(result, label_count) for label_count in LABEL_COUNTS],
        )
        return Measurement(curves, operations)


class TunedBaseline(NamedTuple):
    """A private baseline at several learning rates, which are the learner's regularization."""

    method: PrivateMethod

    def measure_quality(self, directory: Path, seed: int) -> Measurement:
        curves = {}
        for rate in [factor * epoch.LEARNING_RATE for factor in (0.5, 1, 2)]:
            with mock.patch.object(epoch, "LEARNING_RATE", rate):
                measurement = self.method.measure_quality(directory, seed)
            curves[f"learning_rate={rate:g}"] = measurement.curves["default"]
        return Measurement(curves)


class ClusterMethod:
    """The default configuration on real processes, with exact noise that no seed controls."""

    def measure_quality(self, directory: Path, seed: int) -> Measurement:
        simulation = Simulation(directory, SimulationOptions(seed=seed))
        transcript_path = directory / "transcript.jsonl"
        with open_cluster_engine(
            simulation.scenario, simulation.options, transcript_path
        ) as engine:
            simulation.run_rounds(engine)
            result = simulation.save_result(engine, directory / "output")
        return Measurement({"default": _compute_curve(directory, result)})


def run_recorded_simulation(
    directory: Path, output_directory: Path, options: SimulationOptions
) -> tuple[SimulationResult, ScanRecorder]:
    simulation, recorder = Simulation(directory, options), ScanRecorder()
    with asyncio.Runner() as runner:
        engine = InProcessEngine(simulation.scenario, options, runner, recorder.wrappers)
        simulation.run_rounds(engine)
        return simulation.save_result(engine, output_directory), recorder


def compute_daily_budget_fractions(result: SimulationResult) -> list[float]:
    """Return the assigned fraction of each complete day, for a scenario that starts at midnight."""
    rounds_per_day = SECONDS_PER_DAY // result.scenario.round_seconds
    day_count = len(result.round_seconds) // rounds_per_day
    days = [row.round_index // rounds_per_day for row in result.assignments]
    counts = np.bincount(days, minlength=day_count)[:day_count]
    return (counts / result.scenario.daily_label_budget).tolist()


def compute_labeled_within_day_fraction(result: SimulationResult) -> float:
    """Consider the assignments that were made at least 24 hours before the run's end."""
    rounds_per_day = SECONDS_PER_DAY // result.scenario.round_seconds
    delays = [
        result.labeling_rounds.get(row.frame_id, np.inf) - row.round_index
        for row in result.assignments
        if row.round_index + rounds_per_day <= len(result.round_seconds)
    ]
    return float(np.mean(np.array(delays) < rounds_per_day))


def _compute_curve(directory: Path, result: SimulationResult) -> list[list[float]]:
    test_set = load_test_set(directory, result.scenario)
    versions = [_find_version(result, label_count) for label_count in LABEL_COUNTS]
    points = {version: evaluate_version(result, version, test_set) for version in set(versions)}
    return [points[version].class_average_precision[1:] for version in versions]


def _find_training_round(result: SimulationResult, max_label_count: int) -> int:
    """Return the round after the last label that the evaluated version includes."""
    version = _find_version(result, max_label_count)
    rows = [row for row in result.labels if 0 < (row.first_model_version or 0) <= version]
    return max((result.labeling_rounds[row.frame_id] + 1 for row in rows), default=0)


def _find_version(result: SimulationResult, max_label_count: int) -> int:
    """Return the last version that includes at most `max_label_count` labels."""
    versions = sorted(row.first_model_version for row in result.labels if row.first_model_version)
    return (
        versions[max_label_count] - 1 if len(versions) > max_label_count else result.version_count
    )
