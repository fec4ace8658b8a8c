"""The quality targets, and the groups of scenarios that they apply to."""

import math
import operator
from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np

from benchmarks.quality.results import ScenarioResults

Measure = Callable[[ScenarioResults, str], float]
"""Computes a value from a scenario's results and the name of a method."""

GROUPS: dict[str, Callable[[ScenarioResults], bool]] = {
    "large": lambda results: results.scenario.tier == "large",
    "small": lambda results: results.scenario.tier == "small",
    "embedding": lambda results: results.scenario.is_embedding,
    "unseen": lambda results: results.scenario.is_unseen,
    "both tiers": lambda results: results.scenario.tier != "long",
    "all": lambda results: True,
    "concentrated": lambda results: results.scenario.is_concentrated,
    "late defect": lambda results: results.scenario.late_defect is not None,
    "gain change": lambda results: results.scenario.gain_change is not None,
    "60 days": lambda results: results.scenario.tier == "long",
    "cluster": lambda results: results.scenario.tier == "large" and bool(results.runs["cluster"]),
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

    def compute_value(self, scenarios: Sequence[ScenarioResults], method: str) -> float:
        """Return the statistic over the group's scenarios that `method` ran on."""
        members = filter(GROUPS[self.group], scenarios)
        values = [self.measure(results, method) for results in members if results.runs[method]]
        return float(_STATISTICS[self.statistic](values or [math.nan]))

    def compute_verdict(self, scenarios: Sequence[ScenarioResults], method: str) -> str:
        value = self.compute_value(scenarios, method)
        if math.isnan(value):
            return "not measured"
        verdict = "met" if _COMPARISONS[self.comparison](value, self.limit) else "missed"
        has_runs = [bool(results.runs[method]) for results in filter(GROUPS[self.group], scenarios)]
        if all(has_runs):
            return verdict
        return f"incomplete ({verdict} on {sum(has_runs)} of {len(has_runs)} scenarios)"


def create_label_measure(random_label_count: int) -> Measure:
    return lambda results, method: results.count_labels_to_match_random(method, random_label_count)


def create_ratio_measure(baseline: str, label_count: float = math.inf) -> Measure:
    return lambda results, method: (
        results.compute_precision(method, label_count)
        / results.compute_precision(baseline, label_count)
    )


def create_release_measure(day: int) -> Measure:
    return lambda results, method: (
        results.compute_precision(method, day=day) - results.compute_precision("release", day=day)
    )


def create_site_measure(field: str) -> Measure:
    return lambda results, method: np.fmin.reduce(results.compute_site_gains(method, field))


def compute_worst_class_ratio(results: ScenarioResults, method: str) -> float:
    return (
        results.compute_class_precisions(method).min()
        / results.compute_class_precisions("full").min()
    )


def compute_capture_ratio(results: ScenarioResults, method: str) -> float:
    before, after = results.compute_changed_site_shares(method)
    return np.divide(after, before)


_MATCH_6000 = "1. Labels for random's AP at 6,000", create_label_measure(6000)
_MATCH_60000 = "1. Labels for random's AP at 60,000", create_label_measure(60_000)
_MATCH_DAYS = "1. Days for random's AP at 6,000", ScenarioResults.count_days_to_match_random
_MARGIN_2000 = "2. AP ÷ margin's at 2,000 labels", create_ratio_measure("margin", 2000)
_MARGIN_6000 = "2. AP ÷ margin's at 6,000 labels", create_ratio_measure("margin", 6000)
_RANDOM_6000 = "2. AP ÷ random's at 6,000 labels", create_ratio_measure("random", 6000)
_RELEASE_DAY_3 = "3. AP − the release's after day 3", create_release_measure(3)
_RELEASE_DAY_14 = "3. AP − the release's after day 14", create_release_measure(14)
_FULL = "3. AP ÷ full supervision's after day 14", create_ratio_measure("full")
_FULL_WORST = "3. The same for the worst class", compute_worst_class_ratio
_ALONE = "4. AP − a site's alone, whole test set", create_site_measure("alliance_precision")
_ALONE_LOCAL = "4. The same on its own rows and classes", create_site_measure("local_precision")
_QUOTA = "4. Labels ÷ those of site quotas", ScenarioResults.compute_quota_ratio
_LATE = "5. AP two batches after 300 units", ScenarioResults.compute_late_precision
_DECAY = "6. Largest fall of the 10-day mean AP", ScenarioResults.compute_decay
_EPSILON = "6. A unit's ε", ScenarioResults.compute_max_epsilon
_CLUSTER = "6. AP outside the in-process range", ScenarioResults.compute_cluster_distance
_CAPTURE = "7. The site's share of assignments, after ÷ before", compute_capture_ratio

TARGETS = (
    Target(*_MATCH_6000, "large", "median", "≤", 600),
    Target(*_MATCH_60000, "large", "median", "≤", 3000),
    Target(*_MATCH_6000, "small", "median", "≤", 1200),
    Target(*_MATCH_6000, "embedding", "median", "≤", 1500),
    Target(*_MATCH_DAYS, "large", "median", "≤", 3),
    Target(*_MATCH_DAYS, "small", "median", "≤", 3),
    Target(*_MARGIN_2000, "large", "median", "≥", 1),
    Target(*_MARGIN_6000, "large", "median", "≥", 1),
    Target(*_MARGIN_6000, "small", "median", "≥", 0.95),
    Target(*_RANDOM_6000, "both tiers", "lowest", "≥", 1),
    Target(*_RELEASE_DAY_3, "both tiers", "median", ">", 0),
    Target(*_RELEASE_DAY_14, "both tiers", "lowest", "≥", -0.03),
    Target(*_FULL, "large", "median", "≥", 0.95),
    Target(*_FULL_WORST, "large", "median", "≥", 0.8),
    Target(*_ALONE, "both tiers", "lowest", ">", 0),
    Target(*_ALONE_LOCAL, "both tiers", "lowest", ">", 0),
    Target(*_QUOTA, "concentrated", "median", "≤", 0.5),
    Target(*_LATE, "late defect", "median", "≥", 0.5),
    Target(*_DECAY, "60 days", "highest", "≤", 0.02),
    Target(*_EPSILON, "all", "highest", "≤", 8),
    Target(*_CLUSTER, "cluster", "highest", "≤", 0.05),
    Target(*_CAPTURE, "gain change", "highest", "≤", 2),
)
