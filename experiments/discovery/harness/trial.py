"""One run of one variant: a batch on each working day, and the model's quality after it."""

import time
from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Any, Literal

import numpy as np

from benchmarks.quality.dataset import compute_average_precision
from experiments.discovery.harness.alliance import FILLER_WEIGHT, TOTAL_RHO, Alliance, Split
from experiments.discovery.harness.default_driver import PICK_COUNT, DefaultDriver
from experiments.discovery.harness.index_driver import IndexDriver
from experiments.discovery.harness.pools import Pool
from experiments.discovery.harness.refit_driver import RefitDriver, fit_feature_map
from experiments.discovery.harness.search_driver import SearchDriver
from experiments.discovery.parts.regions import limit_test_count
from fedlabel.learning.model.classifier import Classifier, compute_logits, predict_probabilities
from fedlabel.learning.model.components import Components
from fedlabel.learning.model.embedding import Embedding
from fedlabel.learning.sections import read_section
from fedlabel.learning.selection.default_strategy import FILLER_LOGIT
from fedlabel.learning.selection.public_model import PoolSummary

FALSE_ALARM_RATE = 0.001


@dataclass(frozen=True)
class Variant:
    split: Split = field(default_factory=Split)
    max_test_count: float = 0
    """The most picks of a batch that test regions. With 0, no leaves are fitted."""
    refit_columns: Literal["plain", "whitened", "kernel"] | None = None
    refit_interval: int = 3
    refit_share: float = 0.5
    """Every `refit_interval` batches, a label spends up to this share of what it has left."""
    example_label: int = 0
    """If positive, `example_count` units of this class are imported before `example_day`'s draw."""
    example_count: int = 5
    example_day: int = 1
    has_search: bool = True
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
    label = variant.example_label
    examples = alliance.withhold_examples(label, variant.example_count * (label > 0))
    driver = DefaultDriver(alliance, variant.options)
    driver.fit_encoder()
    embedding = read_section(driver.state, Embedding)
    index = IndexDriver(alliance, embedding) if variant.split.index_rho else None
    refitter, searcher, days, unnamed_classes = None, None, [], np.zeros(0, int)
    for working_day in range(day_count):
        alliance.day = working_day + 2 * (working_day // 5)
        picks, count = np.zeros(0, int), float(PICK_COUNT)
        if index and (variant.max_test_count or not working_day):
            index.update_index(variant.max_test_count > 0)
        if variant.refit_columns and not refitter:
            has_map, has_kernel = (
                variant.refit_columns != "plain",
                variant.refit_columns == "kernel",
            )
            features = fit_feature_map(alliance, index, has_kernel) if has_map else None
            refitter = RefitDriver(alliance, embedding, features)
        if variant.example_label and working_day == variant.example_day:
            version = driver.version + 1
            alliance.import_examples(examples, version)
            if variant.has_search:
                searcher = SearchDriver(alliance, index, label, variant.example_count, version)
            driver.train_model(has_batch=False)
        version, is_searching = driver.version + 1, searcher and searcher.is_running
        if is_searching:
            index.encode_units()
            picks = searcher.draw_picks()
            count -= searcher.expected_pick_count
        if variant.max_test_count:
            components = read_section(driver.state, Components)
            named_classes = np.append(index.named_classes, label)
            classes = components.classes[components.is_confirmed]
            is_named = np.isin(classes, named_classes)
            unnamed_classes = np.union1d(unnamed_classes, classes[~is_named])
            max_count = limit_test_count(variant.max_test_count, len(unnamed_classes))
            max_count = min(max_count, count / 2)
            picks = np.union1d(picks, index.draw_tests(driver.export_classifier(), max_count))
            count -= index.expected_pick_count
        picks = np.union1d(picks, driver.draw_picks(round(count)))
        alliance.add_labels(picks, 1, version)
        pool_count = read_section(driver.state, PoolSummary).unit_count
        fillers = _draw_fillers(alliance, driver.export_classifier(), pool_count)
        alliance.add_labels(fillers, FILLER_WEIGHT, version)
        if is_searching:
            searcher.apply_labels(version)
        if variant.max_test_count:
            index.name_regions(version, variant.has_pseudo_labels)
        driver.train_model()
        classifier = driver.export_classifier()
        if refitter and (working_day + 1) % variant.refit_interval == 0:
            refitter.refit_model(classifier, variant.refit_share)
        probabilities = (
            refitter.predict_test_probabilities(classifier)
            if refitter
            else predict_probabilities(classifier, pool.test_features)
        )
        days.append(
            {
                "day": alliance.day,
                "pick_counts": np.bincount(pool.labels[picks], minlength=pool.class_count).tolist(),
                "test_count": round(PICK_COUNT - count),
                "search_precision": searcher and searcher.compute_test_precision(),
                **evaluate_probabilities(pool, probabilities),
            }
        )
    if (rho := alliance.compute_max_rho()) > TOTAL_RHO + 1e-6:
        raise RuntimeError(f"a unit may have spent rho={rho}, more than TOTAL_RHO={TOTAL_RHO}")
    return {
        "days": days,
        "max_rho": rho,
        "named_regions": index.named_regions if index else [],
        "search_purity": searcher and searcher.pseudo_label_purity,
        "sum_counts": alliance.aggregator.sum_counts,
        "value_counts": alliance.aggregator.value_counts,
        "max_length": alliance.aggregator.max_length,
        "cpu_seconds": round(time.process_time() - start_time),
    }
