"""Baselines without privacy.

They get the same arrivals and rate of wrong labels as fedlabel. They ignore shifts, get each label
at once, and know the mean and covariance of the whole pool.
"""

import math
from collections.abc import Sequence

import numpy as np
from sklearn.preprocessing import StandardScaler

from benchmarks.quality.dataset import Dataset, read_features
from benchmarks.quality.measurement import Measurement, Point, SiteQuality
from benchmarks.quality.scenarios.staffing import DAY_COUNT, ROUNDS_PER_DAY, list_working_days
from fedlabel.tools.simulation.reference import (
    Candidate,
    ReferenceModel,
    compute_whitening,
    fit_large_set,
    sample_normal_rows,
    select_class_maxima,
    split_rows,
)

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
    Candidate(0.001, is_whitened=True),
    Candidate(0.1, is_whitened=True),
    Candidate(0.1, 1, 1024),
    Candidate(3, 2, 1024),
    Candidate(0.1, 0.5, 1024, is_whitened=True),
)
_RANDOM_DAYS = 1, 2, 3, 5, 7, 10, 14, 20, 30, 45, 70, 100, 150, 225
"""The last has 16 times the labels that fedlabel can use in `DAY_COUNT` days."""
_MAX_EXACT_FIT_SIZE = 60_000
_LARGE_FIT_CANDIDATE_COUNT = 3
_SITE_BATCH_ROUNDS = 14, 22
"""The start and the middle of the common shift."""


def measure_full_supervision(dataset: Dataset) -> Measurement:
    """Fit the true labels of the pool, and take each class's AP from the best candidate."""
    rows, weights = sample_normal_rows(dataset.labels)
    features, labels = dataset.read_pool_features(rows), dataset.labels[rows]
    scaler = StandardScaler(copy=False).fit(features[:: len(features) // 50_000 + 1])
    features = scaler.transform(features)
    test_features = scaler.transform(read_features(dataset.directory / "test.parquet"))
    whitening = compute_whitening(features[:: len(features) // 50_000 + 1])
    models = (fit_large_set(c, features, labels, whitening, weights) for c in _FULL_CANDIDATES)
    precisions = select_class_maxima(
        dataset.compute_precisions(model.predict_probabilities(test_features, dataset.class_count))
        for model in models
    )
    return Measurement(dataset.compute_digest(), [Point(len(dataset.labels), 0, precisions)])


class Baselines:
    def __init__(self, dataset: Dataset, seed: int) -> None:
        self._dataset, self._seed = dataset, seed
        self._pool = dataset.load_standardized_features("pool")
        self._test_features = dataset.load_standardized_features("test")
        self._whitening = compute_whitening(self._pool[:: len(self._pool) // 50_000 + 1])
        self._daily_budget = dataset.scenario["daily_label_budget"]
        rng, unit_count = np.random.default_rng([seed, 1]), len(dataset.labels)
        is_wrong = rng.random(unit_count) < dataset.scenario["label_error_rate"]
        errors = is_wrong * rng.integers(1, dataset.class_count, unit_count)
        self._expert_labels = (dataset.labels + errors) % dataset.class_count

    def measure_random(self) -> Measurement:
        """Label a day's budget of random units of all sites each day, until the pool is labeled."""
        rng = np.random.default_rng(self._seed)
        rows, curve, candidates = np.zeros(0, int), [], _RANDOM_CANDIDATES
        for day in sorted({*range(1, DAY_COUNT), *_RANDOM_DAYS}):
            arrived_count = self._dataset.count_arrived_units((day - 0.5) * ROUNDS_PER_DAY)
            free_rows = np.delete(np.arange(arrived_count), rows)
            batch_size = min(day * self._daily_budget - len(rows), len(free_rows))
            rows = np.append(rows, rng.choice(free_rows, batch_size, replace=False))
            if day not in _RANDOM_DAYS or (curve and curve[-1].label_count == len(rows)):
                continue
            points = {
                candidate: self._evaluate_model(self._fit_labeled_rows(candidate, rows), len(rows))
                for candidate in candidates
            }
            candidates = sorted(points, key=lambda candidate: -points[candidate].macro_precision)
            curve.append(points[candidates[0]])
            if len(rows) >= _MAX_EXACT_FIT_SIZE:
                del candidates[_LARGE_FIT_CANDIDATE_COUNT:]
        return Measurement(self._dataset.compute_digest(), curve)

    def measure_sites_alone(self) -> Measurement:
        """Run margin sampling at each site, with its experts' share of the daily budget."""
        dataset, sites = self._dataset, []
        days = np.array(list_working_days("on-call", 2 * DAY_COUNT)[:DAY_COUNT])
        round_indices = np.add.outer(days * ROUNDS_PER_DAY, _SITE_BATCH_ROUNDS).ravel()
        team_sizes = np.array([site["expert_count"] for site in dataset.scenario["sites"]])
        for site, share in enumerate(team_sizes / team_sizes.sum()):
            rows, qualities = np.flatnonzero(dataset.sites == site), []
            batch_size = round(share * self._daily_budget / len(_SITE_BATCH_ROUNDS))
            for candidate in _MARGIN_CANDIDATES:
                model = self._sample_margins(candidate, rows, round_indices, batch_size)
                scores = model.predict_probabilities(self._test_features, dataset.class_count)
                qualities.append(dataset.evaluate_site(scores, site))
            best = max(qualities, key=lambda quality: quality.local_precision or 0)
            precision = max(quality.alliance_precision for quality in qualities)
            sites.append(SiteQuality(precision, best.local_precision))
        return Measurement(dataset.compute_digest(), sites=sites)

    def _sample_margins(
        self,
        candidate: Candidate,
        pool_rows: np.ndarray,
        round_indices: Sequence[int],
        batch_size: int,
    ) -> ReferenceModel:
        """Label a batch in each round. Picks are random until the model has two classes."""
        rng, is_labeled = np.random.default_rng(self._seed), np.zeros(len(pool_rows), bool)
        model = None
        for round_index in round_indices:
            end = np.searchsorted(pool_rows, self._dataset.count_arrived_units(round_index))
            indices = np.flatnonzero(~is_labeled[:end])
            if count := min(batch_size, len(indices)):
                if model is None or len(model.classes) < 2:
                    keys = rng.random(len(indices))
                else:
                    chunks = (self._pool.take(rows, 0) for rows in split_rows(pool_rows[indices]))
                    keys = np.concatenate([*map(model.compute_margins, chunks)])
                is_labeled[indices[np.argpartition(keys, count - 1)[:count]]] = True
                model = self._fit_labeled_rows(candidate, pool_rows[is_labeled])
        return model

    def _fit_labeled_rows(self, candidate: Candidate, rows: np.ndarray) -> ReferenceModel:
        arguments = candidate, self._pool[rows], self._expert_labels[rows], self._whitening
        if len(rows) > _MAX_EXACT_FIT_SIZE:
            return fit_large_set(*arguments, defect_sample_size=math.inf)
        return ReferenceModel(*arguments)

    def _evaluate_model(self, model: ReferenceModel, label_count: int) -> Point:
        probabilities = model.predict_probabilities(self._test_features, self._dataset.class_count)
        return Point(label_count, 0, self._dataset.compute_precisions(probabilities))
