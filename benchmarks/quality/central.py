"""Baselines without privacy.

They get the same arrivals and rate of wrong labels as fedlabel. They ignore shifts, get each label
at once, and know the mean and covariance of the whole pool.
"""

from collections.abc import Iterable, Iterator

import numpy as np

from benchmarks.quality.dataset import Dataset, split_rows
from benchmarks.quality.measurement import (
    LABEL_COUNTS,
    RANDOM_LABEL_COUNTS,
    Measurement,
    Point,
    SiteQuality,
)
from benchmarks.quality.reference_models import Candidate, ReferenceModel, compute_whitening
from benchmarks.quality.scenarios.staffing import DAY_COUNT, ROUNDS_PER_DAY

_MARGIN_CANDIDATES = (
    Candidate(1),
    Candidate(0.1, 0.5),
    Candidate(1, 0.5),
    Candidate(1, 2),
    Candidate(0.1, is_whitened=True),
    Candidate(0.1, 0.5, is_whitened=True),
)
_RANDOM_CANDIDATES = (
    *_MARGIN_CANDIDATES,
    Candidate(0.1),
    Candidate(0.01, 0.5),
    Candidate(10, 0.5),
    Candidate(0.01, is_whitened=True),
    Candidate(0.01, 0.5, is_whitened=True),
)
_FULL_CANDIDATES = (
    Candidate(0.01),
    Candidate(0.1, is_whitened=True),
    Candidate(0.1, 1, 1024),
    Candidate(3, 2, 1024),
    Candidate(0.1, 0.5, 1024, is_whitened=True),
)
_MARGIN_LABEL_COUNTS = (*range(50, 1000, 50), *range(1000, 3000, 100), *range(3000, 6001, 200))
_SITE_BATCHES_PER_DAY = 2
_FULL_NORMAL_SAMPLE_SIZE = 10_000
_FULL_DEFECT_SAMPLE_SIZE = 1000
_FULL_HARD_SAMPLE_SIZE = 20_000
_FULL_FIT_COUNT = 3


class Baselines:
    def __init__(self, dataset: Dataset, seed: int) -> None:
        self._dataset, self._seed = dataset, seed
        self._pool = dataset.load_standardized_features("pool")
        self._test_features = dataset.load_standardized_features("test")
        self._whitening = compute_whitening(self._pool[:: len(self._pool) // 50_000 + 1])
        self._labels_per_round = dataset.scenario["daily_label_budget"] / ROUNDS_PER_DAY
        rng, unit_count = np.random.default_rng([seed, 1]), len(dataset.labels)
        is_wrong = rng.random(unit_count) < dataset.scenario["label_error_rate"]
        errors = is_wrong * rng.integers(1, dataset.class_count, unit_count)
        self._expert_labels = (dataset.labels + errors) % dataset.class_count

    def measure_random(self) -> Measurement:
        """Label random units of all sites. A pool that is too small is labeled completely."""
        rng, rows = np.random.default_rng(self._seed), np.zeros(0, int)
        curves = {str(candidate): [] for candidate in _RANDOM_CANDIDATES}
        for label_count in range(200, RANDOM_LABEL_COUNTS[-1] + 1, 200):
            round_index = (label_count - 200) / self._labels_per_round
            free_rows = np.delete(np.arange(self._dataset.count_arrived_units(round_index)), rows)
            batch_size = min(label_count - len(rows), len(free_rows))
            rows = np.append(rows, rng.choice(free_rows, batch_size, replace=False))
            for candidate in _RANDOM_CANDIDATES if label_count in RANDOM_LABEL_COUNTS else ():
                model = self._fit_labeled_rows(candidate, rows)
                curves[str(candidate)].append(self._evaluate_model(model, label_count))
        return Measurement(self._dataset.compute_digest(), curves)

    def measure_margin(self) -> Measurement:
        """Label the units of all sites with the smallest margin. Each candidate picks its own."""
        rows, curves = np.arange(len(self._pool)), {}
        for candidate in _MARGIN_CANDIDATES:
            models = self._sample_margins(
                candidate, rows, _MARGIN_LABEL_COUNTS, self._labels_per_round
            )
            curves[str(candidate)] = [
                self._evaluate_model(model, label_count)
                for label_count, model in zip(_MARGIN_LABEL_COUNTS, models, strict=True)
                if label_count in LABEL_COUNTS
            ]
        return Measurement(self._dataset.compute_digest(), curves)

    def measure_sites_alone(self) -> Measurement:
        """Run margin sampling at each site for 14 days, with its experts' share of the budget."""
        dataset, sites = self._dataset, {str(candidate): [] for candidate in _MARGIN_CANDIDATES}
        team_sizes = np.array([site["expert_count"] for site in dataset.scenario["sites"]])
        rounds = np.linspace(0, DAY_COUNT * ROUNDS_PER_DAY, DAY_COUNT * _SITE_BATCHES_PER_DAY + 1)
        for site, rate in enumerate(self._labels_per_round * team_sizes / team_sizes.sum()):
            rows, label_counts = np.flatnonzero(dataset.sites == site), np.int64(rate * rounds[1:])
            for candidate in _MARGIN_CANDIDATES:
                *_, model = self._sample_margins(candidate, rows, label_counts, rate)
                probabilities = model.predict_probabilities(
                    self._test_features, dataset.class_count
                )
                precision = float(np.mean(dataset.compute_precisions(probabilities)))
                local_precision = dataset.compute_local_precision(probabilities, site)
                sites[str(candidate)].append(SiteQuality(precision, local_precision))
        return Measurement(dataset.compute_digest(), sites=sites)

    def measure_full_supervision(self) -> Measurement:
        """Fit the true labels of the whole pool."""
        curves = {
            str(candidate): [self._evaluate_model(self._fit_pool(candidate), len(self._pool))]
            for candidate in _FULL_CANDIDATES
        }
        return Measurement(self._dataset.compute_digest(), curves)

    def _sample_margins(
        self,
        candidate: Candidate,
        pool_rows: np.ndarray,
        label_counts: Iterable[int],
        labels_per_round: float,
    ) -> Iterator[ReferenceModel]:
        """Yield the model at each of `label_counts`. Picks are random until it has two classes."""
        rng, is_labeled = np.random.default_rng(self._seed), np.zeros(len(pool_rows), bool)
        model, round_index = None, 0.0
        for label_count in label_counts:
            end = np.searchsorted(pool_rows, self._dataset.count_arrived_units(round_index))
            indices = np.flatnonzero(~is_labeled[:end])
            if batch_size := min(label_count - np.count_nonzero(is_labeled), len(indices)):
                if model is None or len(model.classes) < 2:
                    keys = rng.random(len(indices))
                else:
                    chunks = (self._pool.take(rows, 0) for rows in split_rows(pool_rows[indices]))
                    keys = np.concatenate([*map(model.compute_margins, chunks)])
                is_labeled[indices[np.argpartition(keys, batch_size - 1)[:batch_size]]] = True
                rows = pool_rows[is_labeled]
                model = self._fit_labeled_rows(candidate, rows)
            round_index = label_count / labels_per_round
            yield model

    def _fit_labeled_rows(self, candidate: Candidate, rows: np.ndarray) -> ReferenceModel:
        labels = self._expert_labels[rows]
        return ReferenceModel(candidate, self._pool[rows], labels, self._whitening)

    def _fit_pool(self, candidate: Candidate) -> ReferenceModel:
        """Minimize an importance-sampled estimate of the pool's loss.

        Each fit samples every class, and also the units on which an earlier fit was in error.
        """
        labels, rng = self._dataset.labels, np.random.default_rng(self._seed)
        sizes = np.where(labels == 0, _FULL_NORMAL_SAMPLE_SIZE, _FULL_DEFECT_SAMPLE_SIZE)
        rates, model = np.minimum(sizes / np.bincount(labels)[labels], 1), None
        for _ in range(_FULL_FIT_COUNT):
            if model:
                probabilities = model.predict_probabilities(self._pool, self._dataset.class_count)
                errors = np.sqrt(1 - probabilities[np.arange(len(labels)), labels])
                rates = np.clip(errors * _FULL_HARD_SAMPLE_SIZE / max(errors.sum(), 1), rates, 1)
            rows = np.flatnonzero(rng.random(len(labels)) < rates)
            model = ReferenceModel(
                candidate, self._pool[rows], labels[rows], self._whitening, 1 / rates[rows]
            )
        return model

    def _evaluate_model(self, model: ReferenceModel, label_count: int) -> Point:
        probabilities = model.predict_probabilities(self._test_features, self._dataset.class_count)
        round_index = round(label_count / self._labels_per_round)
        return Point(label_count, round_index, self._dataset.compute_precisions(probabilities))
