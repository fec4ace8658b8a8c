"""The benchmark's measures, computed from stored measurements. A missing one gives NaN."""

import math
from collections import defaultdict
from collections.abc import Callable, Iterable
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.quality.measurement import Measurement, Point
from benchmarks.quality.scenarios.catalog import SCENARIOS
from benchmarks.quality.scenarios.staffing import ROUNDS_PER_DAY


def compute_median(values: Iterable[float]) -> float:
    return float(np.median(list(values) or [math.nan]))


class ScenarioResults:
    """`runs` has the measurement of each seed, by method."""

    def __init__(self, name: str, runs: dict[str, list[Measurement]]) -> None:
        self.name, self.scenario, self.runs = name, SCENARIOS[name], defaultdict(list, runs)
        if len({run.scenario_digest for items in runs.values() for run in items}) > 1:
            raise ValueError(
                f"the results of {name!r} differ in scenario_digest; measure them again"
            )

    def compute_class_precisions(
        self, method: str, label_count: float = math.inf, day: float = math.inf
    ) -> np.ndarray:
        """Return the best candidate's mean over seeds, for the last model within both limits."""

        def find_precisions(curve: list[Point]) -> list[float]:
            return next(
                point.precisions
                for point in reversed(curve)
                if point.label_count <= label_count and point.round_index <= day * ROUNDS_PER_DAY
            )

        if not (runs := self.runs[method]):
            return np.array([math.nan])
        candidates = [[find_precisions(run.curves[key]) for run in runs] for key in runs[0].curves]
        return max(np.mean(candidates, axis=1), key=np.mean)

    def compute_precision(
        self, method: str, label_count: float = math.inf, day: float = math.inf
    ) -> float:
        return float(self.compute_class_precisions(method, label_count, day).mean())

    def count_labels_to_reach(self, method: str, precision: float) -> float:
        return self._measure_first_version(method, precision, lambda point: point.label_count)

    def count_labels_to_match_random(self, method: str, label_count: int) -> float:
        return self.count_labels_to_reach(method, self.compute_precision("random", label_count))

    def count_days_to_match_random(self, method: str) -> float:
        precision = self.compute_precision("random", 6000)
        round_index = self._measure_first_version(
            method, precision, lambda point: point.round_index
        )
        return round_index / ROUNDS_PER_DAY

    def compute_quota_ratio(self, method: str) -> float:
        """Return the labels of `method` divided by those of site quotas, for equal quality."""
        precision = 0.9 * self.compute_precision("quota", 6000)
        label_count = self.count_labels_to_reach(method, precision)
        return label_count / max(self.count_labels_to_reach("quota", precision), 1)

    def compute_site_gains(self, method: str, field: str) -> np.ndarray:
        """Return each site's `field` of `SiteQuality` minus its value alone, largest site first."""

        def compute_values(runs: list[Measurement]) -> np.ndarray:
            values = [
                [[getattr(site, field) for site in sites] for sites in run.sites.values()]
                for run in runs
            ]
            return np.array(values or [[[None]]], float).mean(axis=0).max(axis=0)

        return compute_values(self.runs[method]) - compute_values(self.runs["alone"])

    def compute_late_precision(self, method: str) -> float:
        """Return the late defect's best AP within two batches of the arrival of its 300th unit."""

        def compute_value(run: Measurement) -> float:
            curve, round_index = run.curves[""], run.operations.late_defect_round
            known_count = max(
                point.label_count for point in curve if point.round_index <= round_index
            )
            counts = sorted(
                {point.label_count for point in curve if point.label_count >= known_count}
            )
            points = [point for point in curve if point.label_count <= counts[:3][-1]]
            return max(point.precisions[self.scenario.late_defect.label - 1] for point in points)

        return compute_median(map(compute_value, self.runs[method]))

    def compute_changed_site_shares(self, method: str) -> tuple[float, float]:
        """Return the site's share of assignments before its gain change, and its highest after."""
        change, before, after = self.scenario.gain_change, [], []
        day = change.round_index // ROUNDS_PER_DAY
        for run in self.runs[method]:
            counts = np.array(run.operations.assignment_counts)[day - 2 : day + 3]
            before.append(counts[:2, change.site].sum() / counts[:2].sum())
            after.append(np.max(counts[2:, change.site] / np.maximum(counts[2:].sum(axis=1), 1)))
        return compute_median(before), compute_median(after)

    def compute_period_precisions(self, method: str) -> np.ndarray:
        """Return the mean of the daily AP for each period of 10 days."""
        days = range(1, self.scenario.day_count + 1)
        precisions = [self.compute_precision(method, day=day) for day in days]
        return np.reshape(precisions, (-1, 10)).mean(axis=1)

    def compute_decay(self, method: str) -> float:
        precisions = self.compute_period_precisions(method)
        return float(np.max(np.maximum.accumulate(precisions) - precisions))

    def compute_cluster_distance(self, method: str) -> float:
        """Return how far the cluster engine's AP after day 3 is outside the range of the seeds."""
        seeds = [ScenarioResults(self.name, {method: [run]}) for run in self.runs[method]]
        precisions = [seed.compute_precision(method, day=3) for seed in seeds] or [math.nan]
        precision = self.compute_precision("cluster", day=3)
        return float(abs(precision - np.clip(precision, min(precisions), max(precisions))))

    def compute_max_epsilon(self, method: str) -> float:
        return max((run.operations.epsilon_spent for run in self.runs[method]), default=math.nan)

    def count_daily_assignments(self, method: str) -> float:
        totals = (np.sum(run.operations.assignment_counts) for run in self.runs[method])
        return compute_median(totals) / self.scenario.day_count

    def _measure_first_version(
        self, method: str, precision: float, get_value: Callable[[Point], int]
    ) -> float:
        if math.isnan(precision):
            return math.nan
        return compute_median(
            next(
                (
                    get_value(point)
                    for point in run.curves[""]
                    if np.mean(point.precisions) >= precision
                ),
                math.inf,
            )
            for run in self.runs[method]
        )


def load_results(directory: Path) -> list[ScenarioResults]:
    runs = {name: defaultdict(list) for name in SCENARIOS}
    for path in sorted(directory.glob("*.json")):
        name, method, _ = path.stem.split(".")
        runs[name][method].append(msgspec.json.decode(path.read_bytes(), type=Measurement))
    return [ScenarioResults(name, methods) for name, methods in runs.items()]
