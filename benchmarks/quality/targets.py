"""The quality targets, and the groups of scenarios that they apply to.

Unless a target names a staffing, the simulated experts are rationed and have ordinary absences.
Days are working days.
"""

import math
import operator
from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np

from benchmarks.quality.jobs import is_required
from benchmarks.quality.measurement import Job
from benchmarks.quality.results import ScenarioResults
from benchmarks.quality.scenarios.staffing import DAY_COUNT, MAIN_STAFFING, STAFFINGS

Measure = Callable[[ScenarioResults], float]

GROUPS: dict[str, Callable[[ScenarioResults], bool]] = {
    "all": lambda results: True,
    "both tiers": lambda results: results.scenario.tier in ("small", "large"),
    "large": lambda results: results.scenario.tier == "large",
    "small": lambda results: results.scenario.tier == "small",
    "embedding": lambda results: results.scenario.is_embedding,
    "unseen": lambda results: results.scenario.is_unseen,
    "discovery": lambda results: results.scenario.tier == "discovery",
    "new defect": lambda item: GROUPS["discovery"](item) and bool(item.scenario.late_defect),
    "known examples": lambda results: results.scenario.known_examples is not None,
    "cluster": lambda results: is_required(Job(results.name, "cluster", "on-call", 0)),
    **{
        name: lambda results, name=name: results.name == name
        for name in ("clusters_22m", "manifold", "shuttle")
    },
}
_STATISTICS = {"median": np.median, "lowest": np.min, "highest": np.max}
_COMPARISONS = {"≤": operator.le, "≥": operator.ge, ">": operator.gt}


class Target(NamedTuple):
    title: str
    measure: Measure
    group: str
    statistic: str
    comparison: str
    limit: float

    def list_values(self, scenarios: Sequence[ScenarioResults]) -> np.ndarray:
        """Return `measure` for each of the group's scenarios that has it."""
        values = np.array([*map(self.measure, filter(GROUPS[self.group], scenarios))])
        return values[~np.isnan(values)]

    def compute_value(self, scenarios: Sequence[ScenarioResults]) -> float:
        if not len(values := self.list_values(scenarios)):
            return math.nan
        return float(_STATISTICS[self.statistic](values))

    def compute_verdict(self, scenarios: Sequence[ScenarioResults]) -> str:
        if math.isnan(value := self.compute_value(scenarios)):
            return "not measured"
        verdict = "met" if _COMPARISONS[self.comparison](value, self.limit) else "missed"
        count, total = len(self.list_values(scenarios)), sum(map(GROUPS[self.group], scenarios))
        return verdict if count == total else f"incomplete ({verdict} on {count} of {total})"


def create_precision_measure(
    staffing: str = MAIN_STAFFING, method: str = "default", day: int = DAY_COUNT
) -> Measure:
    return lambda results: results.get_runs(staffing, method).compute_precision(day)


def _compute_fall(results: ScenarioResults) -> float:
    return results.get_runs().compute_peak_fall()


def _compute_shared_model_gain(results: ScenarioResults) -> float:
    return results.get_runs().compute_precision(DAY_COUNT) - results.compute_median_alone()


def _compute_max_epsilon(results: ScenarioResults) -> float:
    values = [results.get_runs(name).list_operations("epsilon_spent") for name in STAFFINGS]
    return float(np.fmax.reduce(np.concatenate(values)))


_FULL = "AP ÷ full supervision's after 14 days", ScenarioResults.compute_full_ratio
_FINAL = "AP after 14 days", create_precision_measure()
_CLASS = "The same for each class with 300 units", ScenarioResults.compute_worst_class_ratio
_RANDOM = "Labels for 80% of full ÷ random's", ScenarioResults.compute_random_label_ratio
_SITE = "Site model − site alone + 2 standard errors", lambda item: item.compute_site_model_gain(2)
_SHARED = "Shared model − the median site alone", _compute_shared_model_gain
_CLUSTER = "AP outside the in-process range, on call", ScenarioResults.compute_cluster_distance
_DETECTION = "Days to detect", ScenarioResults.count_days_to_detect
_EXAMPLES = "AP three days after five examples", ScenarioResults.compute_example_precision

TARGETS = (
    Target(*_FULL, "large", "median", "≥", 0.9),
    Target(*_CLASS, "large", "lowest", "≥", 0.5),
    Target(*_RANDOM, "large", "median", "≤", 0.1),
    Target(*_FINAL, "clusters_22m", "median", "≥", 0.8),
    Target(*_FINAL, "discovery", "median", "≥", 0.6),
    Target(*_FINAL, "manifold", "median", "≥", 0.57),
    Target(*_FINAL, "shuttle", "median", "≥", 0.8),
    Target(*_DETECTION, "new defect", "median", "≤", 7),
    Target(*_EXAMPLES, "known examples", "lowest", "≥", 0.5),
    Target("Fall of the daily AP below its peak", _compute_fall, "all", "highest", "≤", 0.03),
    Target(*_SITE, "both tiers", "lowest", "≥", 0),
    Target(*_SHARED, "both tiers", "lowest", ">", 0),
    Target(*_CLUSTER, "cluster", "highest", "≤", 0.05),
    Target("A unit's ε, in any staffing", _compute_max_epsilon, "all", "highest", "≤", 8),
)
