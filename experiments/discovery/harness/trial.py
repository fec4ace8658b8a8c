"""One run of one variant: a batch on each working day, and the model's quality after it."""

import time
from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Any, Literal

import numpy as np

from benchmarks.quality.dataset import compute_average_precision
from experiments.discovery.harness.alliance import FILLER_WEIGHT, TOTAL_RHO, Alliance, Split
from experiments.discovery.harness.cell_driver import CellDriver
from experiments.discovery.harness.default_driver import PICK_COUNT, DefaultDriver
from experiments.discovery.harness.pools import Pool
from experiments.discovery.harness.refit_driver import RefitDriver, fit_feature_map
from experiments.discovery.harness.search_driver import SearchDriver
from fedlabel.learning.model.classifier import Classifier, compute_logits, predict_probabilities
from fedlabel.learning.model.embedding import Embedding
from fedlabel.learning.sections import read_section
from fedlabel.learning.selection.default_strategy import FILLER_LOGIT
from fedlabel.learning.selection.public_model import PoolSummary

FALSE_ALARM_RATE = 0.001


@dataclass(frozen=True)
class Variant:
    split: Split = field(default_factory=Split)
    refit_columns: Literal["plain", "whitened", "kernel"] | None = None
    refit_interval: int = 6
    refit_share: float = 0.8
    """Every `refit_interval` batches, a label spends up to this share of what it has left."""
    example_label: int = 0
    """If positive, `example_count` units of this class are imported before `example_day`'s draw."""
    example_count: int = 5
    example_day: int = 1
    has_search: bool = True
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


class _Trial:
    def __init__(self, pool: Pool, variant: Variant, seed: int) -> None:
        self.alliance, self._variant = Alliance(pool, variant.split, seed), variant
        count = variant.example_count * (variant.example_label > 0)
        self._examples = self.alliance.withhold_examples(variant.example_label, count)
        self._driver = DefaultDriver(self.alliance, variant.options)
        self._driver.fit_encoder()
        self._embedding = read_section(self._driver.state, Embedding)
        has_index = variant.split.index_rho > 0
        self.index = CellDriver(self.alliance, self._embedding) if has_index else None
        self.searcher: SearchDriver | None = None
        self._refitter: RefitDriver | None = None

    def run_day(self, working_day: int) -> dict[str, Any]:
        alliance, variant, pool = self.alliance, self._variant, self.alliance.pool
        alliance.day = working_day + 2 * (working_day // 5)
        if variant.refit_columns and not working_day:
            columns = variant.refit_columns
            features = None
            if columns != "plain":
                features = fit_feature_map(alliance, self.index, columns == "kernel")
            self._refitter = RefitDriver(alliance, self._embedding, features)
        if variant.example_label and working_day == variant.example_day:
            self._import_examples()
        picks, default_count = self._label_batch()
        self._driver.train_model()
        classifier = self._driver.export_classifier()
        if not self._refitter:
            probabilities = predict_probabilities(classifier, pool.test_features)
        else:
            if (working_day + 1) % variant.refit_interval == 0:
                self._refitter.refit_model(classifier, variant.refit_share)
            probabilities = self._refitter.predict_test_probabilities(classifier)
        return {
            "day": alliance.day,
            "pick_counts": np.bincount(pool.labels[picks], minlength=pool.class_count).tolist(),
            "test_count": PICK_COUNT - default_count,
            "search_precision": self.searcher and self.searcher.compute_test_precision(),
            **evaluate_probabilities(pool, probabilities),
        }

    def _import_examples(self) -> None:
        variant, version = self._variant, self._driver.version + 1
        self.alliance.import_examples(self._examples, version)
        if variant.has_search:
            label, count = variant.example_label, variant.example_count
            self.searcher = SearchDriver(self.alliance, self.index, label, count, version)
        self._driver.train_model(has_batch=False)

    def _label_batch(self) -> tuple[np.ndarray, int]:
        """Return the full-weight picks, and how many of them the default learner was to draw."""
        alliance, driver = self.alliance, self._driver
        picks, count, version = np.zeros(0, int), float(PICK_COUNT), driver.version + 1
        is_searching = self.searcher and self.searcher.is_running
        if is_searching:
            self.index.encode_units()
            picks = self.searcher.draw_picks()
            count -= self.searcher.expected_pick_count
        picks = np.union1d(picks, driver.draw_picks(round(count)))
        alliance.add_labels(picks, 1, version)
        pool_count = read_section(driver.state, PoolSummary).unit_count
        fillers = _draw_fillers(alliance, driver.export_classifier(), pool_count)
        alliance.add_labels(fillers, FILLER_WEIGHT, version)
        if is_searching:
            self.searcher.apply_labels(version)
        return picks, round(count)


def run_trial(pool: Pool, variant: Variant, seed: int, day_count: int) -> dict[str, Any]:
    """`day_count` is in working days, which start on a Monday."""
    start_time, trial = time.process_time(), _Trial(pool, variant, seed)
    days = list(map(trial.run_day, range(day_count)))
    if (rho := trial.alliance.compute_max_rho()) > TOTAL_RHO + 1e-6:
        raise RuntimeError(f"a unit may have spent rho={rho}, more than TOTAL_RHO={TOTAL_RHO}")
    aggregator = trial.alliance.aggregator
    return {
        "days": days,
        "max_rho": rho,
        "search_purity": trial.searcher and trial.searcher.pseudo_label_purity,
        "sum_counts": aggregator.sum_counts,
        "value_counts": aggregator.value_counts,
        "max_length": aggregator.max_length,
        "cpu_seconds": round(time.process_time() - start_time),
    }
