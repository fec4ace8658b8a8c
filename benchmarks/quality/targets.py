"""The quality targets, and the groups of scenarios that they apply to.

Unless a target names a staffing, the simulated experts are on call. Days are working days.
"""

import math
import operator
from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np

from benchmarks.quality.jobs import is_required
from benchmarks.quality.measurement import Job
from benchmarks.quality.results import ScenarioResults, compute_mean
from benchmarks.quality.scenarios.staffing import DAY_COUNT, STAFFINGS

Measure = Callable[[ScenarioResults], float]

GROUPS: dict[str, Callable[[ScenarioResults], bool]] = {
    "all": lambda results: True,
    "both tiers": lambda results: results.scenario.tier in ("small", "large"),
    "large": lambda results: results.scenario.tier == "large",
    "small": lambda results: results.scenario.tier == "small",
    "60 days": lambda results: results.scenario.tier == "long",
    "embedding": lambda results: results.scenario.is_embedding,
    "large or embedding": lambda results: GROUPS["large"](results) or GROUPS["embedding"](results),
    "unseen": lambda results: results.scenario.is_unseen,
    "concentrated": lambda results: results.scenario.is_concentrated,
    "late defect": lambda results: GROUPS["large"](results) and bool(results.scenario.late_defect),
    "discovery": lambda results: results.scenario.tier == "discovery",
    "clusters_22m": lambda results: results.name == "clusters_22m",
    "new defect": lambda item: GROUPS["discovery"](item) and bool(item.scenario.late_defect),
    "known examples": lambda results: results.scenario.known_examples is not None,
    "all-day": lambda results: is_required(Job(results.name, "default", "all-day", 0)),
    "cluster": lambda results: is_required(Job(results.name, "cluster", "on-call", 0)),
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
    reference: Measure = lambda results: 0
    """Its statistic is subtracted from that of `measure`."""

    def list_values(self, scenarios: Sequence[ScenarioResults]) -> np.ndarray:
        """Return `measure` and `reference` for each of the group's scenarios that has both."""
        members = filter(GROUPS[self.group], scenarios)
        values = np.reshape(
            [(self.measure(item), self.reference(item)) for item in members], (-1, 2)
        )
        return values[~np.isnan(values).any(axis=1)]

    def compute_value(self, scenarios: Sequence[ScenarioResults]) -> float:
        if not len(values := self.list_values(scenarios)):
            return math.nan
        return float(operator.sub(*_STATISTICS[self.statistic](values, axis=0)))

    def compute_verdict(self, scenarios: Sequence[ScenarioResults]) -> str:
        if math.isnan(value := self.compute_value(scenarios)):
            return "not measured"
        verdict = "met" if _COMPARISONS[self.comparison](value, self.limit) else "missed"
        count, total = len(self.list_values(scenarios)), sum(map(GROUPS[self.group], scenarios))
        return verdict if count == total else f"incomplete ({verdict} on {count} of {total})"


def create_precision_measure(
    staffing: str, method: str = "default", day: int = DAY_COUNT
) -> Measure:
    return lambda results: results.get_runs(staffing, method).compute_precision(day)


def _create_release_targets(staffing: str) -> list[Target]:
    ours, release = (
        create_precision_measure(staffing, method) for method in ("default", "release")
    )
    title = f"3. AP − that of 0.2.0 after 14 days, {staffing}"
    return [
        Target(title, ours, "large", "median", "≥", 0.1, release),
        Target(title, lambda item: ours(item) - release(item), "both tiers", "lowest", "≥", -0.03),
    ]


def _create_fall_target(staffing: str, group: str) -> Target:
    def compute_fall(results: ScenarioResults) -> float:
        return results.get_runs(staffing).compute_peak_fall()

    return Target(
        "4. Fall of the daily AP below its peak", compute_fall, group, "highest", "≤", 0.03
    )


def _compute_shared_model_gain(results: ScenarioResults) -> float:
    return results.get_runs().compute_precision(DAY_COUNT) - results.compute_median_alone()


def _compute_late_precision(results: ScenarioResults) -> float:
    return float(compute_mean(run.late_precision for run in results.get_runs().measurements))


def _compute_max_epsilon(results: ScenarioResults) -> float:
    values = [results.get_runs(name).list_operations("epsilon_spent") for name in STAFFINGS]
    return float(np.fmax.reduce(np.concatenate(values)))


_FULL_7 = "1. AP ÷ full supervision's after 7 days", lambda item: item.compute_full_ratio(7)
_FULL_14 = "1. AP ÷ full supervision's after 14 days", ScenarioResults.compute_full_ratio
_CLASS = "1. The same for each class with 300 units", ScenarioResults.compute_worst_class_ratio
_RANDOM = "2. Labels for 80% of full ÷ random's", ScenarioResults.compute_random_label_ratio
_SITE = (
    "5. Site model − site alone + 2 standard errors",
    lambda item: item.compute_site_model_gain(2),
)
_SHARED = "5. Shared model − the median site alone", _compute_shared_model_gain
_LATE = "6. AP a working day after 300 units", _compute_late_precision
_QUOTA = "6. Labels ÷ those of site quotas", ScenarioResults.compute_quota_ratio
_CLUSTER = "7. AP outside the in-process range", ScenarioResults.compute_cluster_distance
_DISCOVERY = "8. AP after 14 days, sittings", create_precision_measure("sittings")
_DETECTION = (
    "8. Days to detect, rationed with absences",
    lambda item: item.count_days_to_detect("rationed+absences"),
)
_EXAMPLES = (
    "8. AP three days after five examples, sittings",
    lambda item: item.compute_example_precision("sittings"),
)

TARGETS = (
    Target(*_FULL_7, "large", "median", "≥", 0.55),
    Target(*_FULL_7, "embedding", "median", "≥", 0.55),
    Target(*_FULL_14, "large", "median", "≥", 0.8),
    Target(*_FULL_14, "embedding", "median", "≥", 0.8),
    Target(*_CLASS, "large or embedding", "lowest", "≥", 0.5),
    Target(*_RANDOM, "large", "median", "≤", 0.1),
    *_create_release_targets("uneven"),
    *_create_release_targets("rationed"),
    _create_fall_target("on-call", "both tiers"),
    _create_fall_target("all-day", "all-day"),
    _create_fall_target("on-call", "60 days"),
    Target(*_SITE, "both tiers", "lowest", "≥", 0),
    Target(*_SHARED, "both tiers", "lowest", ">", 0),
    Target(*_LATE, "late defect", "lowest", "≥", 0.5),
    Target(*_QUOTA, "concentrated", "median", "≤", 0.5),
    Target(*_CLUSTER, "cluster", "highest", "≤", 0.05),
    Target(*_DISCOVERY, "clusters_22m", "median", "≥", 0.8),
    Target(*_DISCOVERY, "discovery", "median", "≥", 0.6),
    Target(*_DETECTION, "new defect", "median", "≤", 7),
    Target(*_EXAMPLES, "known examples", "lowest", "≥", 0.5),
    Target("A unit's ε, in any staffing", _compute_max_epsilon, "all", "highest", "≤", 8),
)
