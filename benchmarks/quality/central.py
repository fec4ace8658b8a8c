"""Baselines without privacy: scikit-learn on the pooled frames of all sites.

They get the same arrivals and expert errors as fedlabel and label one frame of a group. They ignore
shifts and site capacity, and they know the mean and variance of the whole pool.
"""

import warnings
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow as pa
from sklearn.exceptions import ConvergenceWarning
from sklearn.kernel_approximation import Nystroem
from sklearn.linear_model import LogisticRegression
from sklearn.preprocessing import StandardScaler

from benchmarks.quality.measurement import LABEL_COUNTS, Measurement
from fedlabel.core.federation import SECONDS_PER_DAY
from fedlabel.learning.model.metrics import compute_class_average_precision
from fedlabel.storage.tables.frames import read_frame_batches
from fedlabel.tools.simulation.experts import LabelOracle
from fedlabel.tools.simulation.scenario import Truth, load_scenario, load_test_set

_BATCH_SIZE = 50
_KERNEL_COMPONENT_COUNT = 256
_C_VALUES = (0.01, 0.1, 1.0, 10.0, 1000.0)
_LINEAR_RANDOM_C_VALUES = (0.001, *_C_VALUES, 100_000.0)


class CentralMethod(NamedTuple):
    uses_margin: bool
    uses_kernel: bool
    """Logistic regression on an approximate RBF kernel, instead of on the features."""

    def measure_quality(self, directory: Path, seed: int) -> Measurement:
        learner = _CentralLearner(directory, seed, self)
        c_values = _C_VALUES if self.uses_margin or self.uses_kernel else _LINEAR_RANDOM_C_VALUES
        with warnings.catch_warnings(action="ignore", category=ConvergenceWarning):
            return Measurement({f"C={c:g}": learner.compute_curve(c) for c in c_values})


class _CentralLearner:
    def __init__(self, directory: Path, seed: int, method: CentralMethod) -> None:
        self._scenario = scenario = load_scenario(directory)
        self._seed = seed
        self._method = method
        self._oracle = LabelOracle(scenario, Truth(directory, len(scenario.classes)), seed)
        batches, round_indices = [], []
        for arrival in sorted(scenario.arrival_schedule, key=lambda arrival: arrival.round_index):
            for batch in read_frame_batches(directory / arrival.path, scenario.feature_count):
                batches.append(batch)
                round_indices.append(np.full(len(batch), arrival.round_index))
        self._round_indices = np.concatenate(round_indices)
        self._frame_ids = pa.concat_arrays([batch.frame_ids for batch in batches])
        group_ids = pa.concat_arrays([batch.group_ids for batch in batches])
        self._groups = np.asarray(group_ids.dictionary_encode().indices)
        test_features, self._test_labels = load_test_set(directory, scenario)
        scaler = StandardScaler()
        self._features = scaler.fit_transform(np.concatenate([batch.features for batch in batches]))
        self._test_features = scaler.transform(test_features)
        if method.uses_kernel:
            kernel = Nystroem(n_components=_KERNEL_COMPONENT_COUNT, random_state=seed)
            kernel.set_params(gamma=0.5 / scenario.feature_count).fit(self._features)
            self._features = _append_kernel_features(kernel, self._features)
            self._test_features = _append_kernel_features(kernel, self._test_features)

    def compute_curve(self, inverse_regularization: float) -> list[list[float]]:
        scenario = self._scenario
        labels_per_round = scenario.daily_label_budget * scenario.round_seconds / SECONDS_PER_DAY
        model = LogisticRegression(C=inverse_regularization, max_iter=300, warm_start=True)
        random_keys = np.random.default_rng(self._seed).random(len(self._groups))
        rows, labels, curve = [], [], []
        for label_count in range(_BATCH_SIZE, LABEL_COUNTS[-1] + 1, _BATCH_SIZE):
            arrived_count = np.searchsorted(
                self._round_indices, len(rows) / labels_per_round, "right"
            )
            keys = random_keys[:arrived_count].copy()
            if self._method.uses_margin and hasattr(model, "coef_"):
                keys = _compute_margins(model, self._features[:arrived_count])
            new_rows = self._select_rows(keys, rows)
            rows += new_rows
            labels += [self._oracle.get_label(self._frame_ids[row].as_py()) for row in new_rows]
            if len(set(labels)) > 1 and (self._method.uses_margin or label_count in LABEL_COUNTS):
                model.fit(self._features[rows], labels)
                # A warm start needs the same classes as the previous fit.
                model.warm_start = len(model.classes_) == len(scenario.classes)
            if label_count in LABEL_COUNTS:
                curve.append(self._evaluate_model(model))
        return curve

    def _select_rows(self, keys: np.ndarray, labeled_rows: list[int]) -> list[int]:
        """Return the rows with the lowest `keys`, one for each group that has no label yet."""
        keys[np.isin(self._groups[: len(keys)], self._groups[labeled_rows])] = np.inf
        candidate_count = min(50 * _BATCH_SIZE, len(keys) - 1)
        rows = np.argpartition(keys, candidate_count)[:candidate_count]
        rows = rows[np.argsort(keys[rows])]
        first_indices = np.unique(self._groups[rows], return_index=True)[1]
        return rows[np.sort(first_indices)[:_BATCH_SIZE]].tolist()

    def _evaluate_model(self, model: LogisticRegression) -> list[float]:
        probabilities = np.zeros((len(self._test_labels), len(self._scenario.classes)))
        if hasattr(model, "coef_"):
            probabilities[:, model.classes_] = model.predict_proba(self._test_features)
        return compute_class_average_precision(self._test_labels, probabilities)[1:].tolist()


def _append_kernel_features(kernel: Nystroem, features: np.ndarray) -> np.ndarray:
    """Kernel features have unit norm, so they are scaled to the mean norm of `features`."""
    row_count, feature_count = features.shape
    result = np.pad(features, ((0, 0), (0, kernel.n_components)))
    for start in range(0, row_count, 8192):
        rows = slice(start, start + 8192)
        result[rows, feature_count:] = kernel.transform(features[rows]) * feature_count**0.5
    return result


def _compute_margins(model: LogisticRegression, features: np.ndarray) -> np.ndarray:
    probabilities = np.sort(model.predict_proba(features), axis=1)
    return probabilities[:, -1] - probabilities[:, -2]
