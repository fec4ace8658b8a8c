"""The benchmark's measures, computed from stored measurements. A missing one gives NaN."""

import math
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.quality.measurement import Measurement
from benchmarks.quality.scenarios.catalog import SCENARIOS
from benchmarks.quality.scenarios.staffing import (
    DAY_COUNT,
    MAIN_STAFFING,
    ROUNDS_PER_DAY,
    list_working_days,
)

USEFUL_SHARE = 0.8
MIN_CLASS_UNIT_COUNT = 300
CLUSTER_DAY_COUNT = 3
DETECTION_RECALL = 0.5
EXAMPLE_DAY_COUNT = 3


def compute_median(values: Iterable[float]) -> float:
    return float(np.median(list(values) or [math.nan]))


def compute_mean(values: Iterable) -> np.ndarray:
    return np.mean(list(values) or [math.nan], axis=0)


class Runs:
    """The measurement of each seed, for one method and staffing. `day` counts working days."""

    def __init__(self, measurements: list[Measurement], staffing: str) -> None:
        self.measurements, self._working_days = measurements, list_working_days(staffing, 100)

    def compute_class_precisions(
        self, day: int | None = None, label_count: float = math.inf
    ) -> np.ndarray:
        """Return the mean over seeds, for the last model within both limits."""
        end_round = (self._working_days[day - 1] + 1) * ROUNDS_PER_DAY if day else math.inf
        return compute_mean(
            next(
                point.precisions
                for point in reversed(run.curve)
                if point.label_count <= label_count and point.round_index < end_round
            )
            for run in self.measurements
        )

    def compute_precision(self, day: int | None = None, label_count: float = math.inf) -> float:
        return float(self.compute_class_precisions(day, label_count).mean())

    def count_labels_to_reach(self, precision: float) -> float:
        if math.isnan(precision):
            return math.nan
        return compute_median(
            next(
                (item.label_count for item in run.curve if item.macro_precision >= precision),
                math.inf,
            )
            for run in self.measurements
        )

    def count_days_to_detect(self, label: int, first_round: int) -> float:
        """Return the median working days from `first_round` to a version that detects `label`."""

        def count_working_days(round_index: int) -> float:
            elapsed_days = round_index / ROUNDS_PER_DAY - np.array(self._working_days)
            return float(elapsed_days.clip(0, 1).sum())

        return compute_median(
            next(
                (
                    count_working_days(point.round_index) - count_working_days(first_round)
                    for point in run.curve
                    if point.round_index >= first_round
                    and point.recalls
                    and point.recalls[label - 1] >= DETECTION_RECALL
                ),
                math.inf,
            )
            for run in self.measurements
        )

    def compute_peak_fall(self) -> float:
        """Return the largest fall of the daily mean over seeds below its earlier peak."""
        days = range(1, len(self._working_days) + 1)
        precisions = np.array([self.compute_precision(day) for day in days])
        return float(np.max(np.maximum.accumulate(precisions) - precisions))

    def list_operations(self, field: str) -> list[float]:
        return [getattr(run.operations, field) for run in self.measurements] or [math.nan]

    def list_site_precisions(self, field: str) -> np.ndarray:
        """Return a `field` of `SiteQuality` by seed and site."""
        rows = [[getattr(site, field) for site in run.sites] or [None] for run in self.measurements]
        return np.array(rows or [[None]], float)

    def get_stage(self, name: str) -> float:
        return float(compute_mean(run.stages[name] for run in self.measurements if run.stages))


class ScenarioResults:
    """`runs` has the measurements by method and staffing."""

    def __init__(self, name: str, runs: dict[tuple[str, str], list[Measurement]]) -> None:
        self.name, self.scenario, self.runs = name, SCENARIOS[name], runs
        if len({run.scenario_digest for items in runs.values() for run in items}) > 1:
            raise ValueError(
                f"the results of {name!r} differ in scenario_digest; measure them again"
            )

    def get_runs(self, staffing: str = MAIN_STAFFING, method: str = "default") -> Runs:
        return Runs(self.runs.get((method, staffing), []), staffing)

    def get_baseline(self, method: str) -> Runs:
        return self.get_runs("on-call" if method == "alone" else "any", method)

    def compute_full_ratio(self, day: int = DAY_COUNT, staffing: str = MAIN_STAFFING) -> float:
        full_precision = self.get_baseline("full").compute_precision()
        return self.get_runs(staffing).compute_precision(day) / full_precision

    def count_days_to_detect(self, staffing: str = MAIN_STAFFING) -> float:
        if not (late := self.scenario.late_defect):
            return math.nan
        return self.get_runs(staffing).count_days_to_detect(late.label, late.round_index)

    def compute_example_precision(self, staffing: str = MAIN_STAFFING) -> float:
        """Return the AP of the class with known examples, three working days after their import."""
        known, runs = self.scenario.known_examples, self.get_runs(staffing)
        if not (known and runs.measurements):
            return math.nan
        earlier_days = list_working_days(staffing, known.round_index // ROUNDS_PER_DAY)
        precisions = runs.compute_class_precisions(len(earlier_days) + EXAMPLE_DAY_COUNT)
        return float(precisions[known.label - 1])

    def compute_worst_class_ratio(self) -> float:
        """Return the lowest share of full supervision's AP among the classes with 300 units."""
        runs, full = self.get_runs(), self.get_baseline("full")
        if not (runs.measurements and full.measurements):
            return math.nan
        is_large = np.array(runs.measurements[0].pool_defect_counts) >= MIN_CLASS_UNIT_COUNT
        ratios = runs.compute_class_precisions(DAY_COUNT) / full.compute_class_precisions()
        return float(ratios[is_large].min(initial=math.inf))

    def count_useful_labels(self, runs: Runs) -> float:
        """Return the labels that `runs` need for 80% of full supervision's AP."""
        full_precision = self.get_baseline("full").compute_precision()
        return runs.count_labels_to_reach(USEFUL_SHARE * full_precision)

    def compute_random_label_ratio(self) -> float:
        """If random sampling never gets there, its last label count gives an upper bound."""
        random = self.get_baseline("random")
        limit = compute_median(run.curve[-1].label_count for run in random.measurements)
        random_count = np.minimum(self.count_useful_labels(random), limit)
        return float(self.count_useful_labels(self.get_runs()) / random_count)

    def compute_quota_gain(self) -> float:
        """Return the final AP with global selection, minus that with site quotas."""
        ours, quota = (self.get_runs(method=method) for method in ("default", "quota"))
        return ours.compute_precision(DAY_COUNT) - quota.compute_precision(DAY_COUNT)

    def compute_median_alone(self) -> float:
        values = self.get_baseline("alone").list_site_precisions("alliance_precision")
        return compute_median(values.mean(axis=0))

    def compute_site_model_gain(self, standard_error_count: float = 0) -> float:
        """Return the lowest of the sites' gains over working alone, on their own rows."""
        ours, alone = (
            runs.list_site_precisions("local_precision")
            for runs in (self.get_runs(), self.get_baseline("alone"))
        )
        variance = sum(values.var(axis=0) / max(len(values) - 1, 1) for values in (ours, alone))
        gains = ours.mean(axis=0) - alone.mean(axis=0) + standard_error_count * np.sqrt(variance)
        return float(np.fmin.reduce(gains))

    def compute_cluster_distance(self) -> float:
        """Return how far the cluster engine's AP is outside the range of the in-process seeds."""
        seeds = [Runs([run], "on-call") for run in self.get_runs("on-call").measurements]
        precisions = [seed.compute_precision(CLUSTER_DAY_COUNT) for seed in seeds] or [math.nan]
        precision = self.get_runs("on-call", "cluster").compute_precision(CLUSTER_DAY_COUNT)
        return float(abs(precision - np.clip(precision, min(precisions), max(precisions))))


def load_results(directory: Path) -> list[ScenarioResults]:
    runs = {name: defaultdict(list) for name in SCENARIOS}
    for path in sorted(directory.glob("*.json")):
        name, *key, _ = path.stem.split(".")
        runs[name][tuple(key)].append(msgspec.json.decode(path.read_bytes(), type=Measurement))
    return [ScenarioResults(name, items) for name, items in runs.items()]
