"""One run of one variant: a batch on each working day, and the model's quality after it."""

import time
from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Any

import numpy as np

from benchmarks.quality.dataset import compute_average_precision
from experiments.discovery.harness.alliance import FILLER_WEIGHT, TOTAL_RHO, Alliance, Split
from experiments.discovery.harness.default_driver import PICK_COUNT, DefaultDriver
from experiments.discovery.harness.index_driver import MAX_TEST_PICK_COUNT, IndexDriver
from experiments.discovery.harness.pools import Pool
from fedlabel.learning.model.classifier import Classifier, compute_logits, predict_probabilities
from fedlabel.learning.model.embedding import Embedding
from fedlabel.learning.sections import read_section
from fedlabel.learning.selection.default_strategy import FILLER_LOGIT
from fedlabel.learning.selection.public_model import PoolSummary

FALSE_ALARM_RATE = 0.001


@dataclass(frozen=True)
class Variant:
    split: Split = field(default_factory=Split)
    has_index: bool = False
    has_pseudo_labels: bool = True
    options: Mapping[str, float] = field(default_factory=dict)
    """Hyperparameters of the default learner."""


def _draw_fillers(alliance: Alliance, classifier: Classifier, pool_count: float) -> np.ndarray:
    rows = alliance.get_unit_range(0)
    count = alliance.rng.binomial(rows.stop - rows.start, min(PICK_COUNT / max(pool_count, 1), 1))
    units = rows.start + alliance.rng.choice(rows.stop - rows.start, count, replace=False)
    units = units[alliance.is_pickable[units]]
    logits = compute_logits(classifier, alliance.read_features(units))
    return units[logits.max(axis=1) < FILLER_LOGIT]


def evaluate_probabilities(pool: Pool, probabilities: np.ndarray) -> dict[str, list[float]]:
    """Return each defect class's AP, and its recall at `FALSE_ALARM_RATE`."""
    precisions, recalls = [], []
    for label in range(1, pool.class_count):
        scores, is_positive = probabilities[:, label], pool.test_labels == label
        threshold = np.quantile(scores[pool.test_labels == 0], 1 - FALSE_ALARM_RATE)
        precisions.append(round(compute_average_precision(is_positive, scores), 3))
        recalls.append(round(float(np.mean(scores[is_positive] > threshold)), 3))
    return {"precisions": precisions, "recalls": recalls}


def run_trial(pool: Pool, variant: Variant, seed: int, day_count: int) -> dict[str, Any]:
    """`day_count` is in working days, which start on a Monday."""
    start_time, alliance = time.process_time(), Alliance(pool, variant.split, seed)
    driver = DefaultDriver(alliance, 0.0, variant.options)
    driver.fit_encoder()
    index, days = None, []
    if variant.has_index:
        index = IndexDriver(alliance, read_section(driver.state, Embedding))
    for working_day in range(day_count):
        alliance.day, version = working_day + 2 * (working_day // 5), driver.version + 1
        picks, count = np.zeros(0, int), float(PICK_COUNT)
        if index:
            index.update_index()
            picks = index.draw_tests(driver.export_classifier(), MAX_TEST_PICK_COUNT)
            count -= index.expected_pick_count
        picks = np.union1d(picks, driver.draw_picks(round(count)))
        alliance.add_labels(picks, 1, version)
        pool_count = read_section(driver.state, PoolSummary).unit_count
        fillers = _draw_fillers(alliance, driver.export_classifier(), pool_count)
        alliance.add_labels(fillers, FILLER_WEIGHT, version)
        if index:
            index.name_regions(version, variant.has_pseudo_labels)
        driver.train_model()
        probabilities = predict_probabilities(driver.export_classifier(), pool.test_features)
        days.append(
            {
                "day": alliance.day,
                "pick_counts": np.bincount(pool.labels[picks], minlength=pool.class_count).tolist(),
                "test_count": round(PICK_COUNT - count),
                **evaluate_probabilities(pool, probabilities),
            }
        )
    if (rho := alliance.compute_max_rho()) > TOTAL_RHO + 1e-6:
        raise RuntimeError(f"a unit may have spent rho={rho}, more than TOTAL_RHO={TOTAL_RHO}")
    return {
        "days": days,
        "max_rho": rho,
        "named_regions": index.named_regions if index else [],
        "sum_counts": alliance.aggregator.sum_counts,
        "value_counts": alliance.aggregator.value_counts,
        "max_length": alliance.aggregator.max_length,
        "cpu_seconds": round(time.process_time() - start_time),
    }
