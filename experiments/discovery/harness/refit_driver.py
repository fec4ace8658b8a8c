"""Fits the feature map, and runs the refit's gradient steps."""

import numpy as np

from experiments.discovery.harness.alliance import Alliance
from experiments.discovery.harness.cell_driver import CellDriver
from experiments.discovery.harness.sums import NOISE_STD
from experiments.discovery.parts import kernel_features, refit
from experiments.discovery.parts.kernel_features import FeatureMap, Step
from fedlabel.learning.model.classifier import Classifier, compute_softmax
from fedlabel.learning.model.embedding import Embedding, embed_features, normalize_rows

MAX_SAMPLE_COUNT = 200_000


def fit_feature_map(alliance: Alliance, index: CellDriver, has_kernel: bool) -> FeatureMap:
    """Fit on the units that have paid for the cells."""
    count = index.unit_count
    landmark_count = has_kernel * kernel_features.choose_landmark_count(count)
    features = kernel_features.create_feature_map(index.embedding, index.cells, landmark_count)
    units = alliance.sample_units(0, MAX_SAMPLE_COUNT / count)
    for step, share in kernel_features.STEPS:
        if step == Step.LANDMARKS and not has_kernel:
            continue
        rho = share * index.feature_rho

        def compute_vectors(units, features=features, step=step, rho=rho):
            raw = alliance.read_features(units)
            return kernel_features.compute_fit_vectors(features, step, rho, raw)

        total = index.open_cohort_sum("feature_map", rho, units, compute_vectors, 0)
        features = kernel_features.apply_fit_sum(features, step, total)
    return features


class RefitDriver:
    """Without `features`, it refits the columns of `embedding` as they are."""

    def __init__(
        self, alliance: Alliance, embedding: Embedding, features: FeatureMap | None
    ) -> None:
        self._alliance, self._embedding, self._features = alliance, embedding, features
        self._test_columns = self._map_features(alliance.pool.test_features)
        self._correction: refit.Correction | None = None

    def _map_features(self, raw: np.ndarray) -> np.ndarray:
        parts = np.array_split(raw, len(raw) // 8192 + 1)
        if self._features:
            rows = [kernel_features.map_features(self._features, part) for part in parts]
        else:
            rows = [normalize_rows(embed_features(self._embedding, part)) for part in parts]
            rows = [np.pad(part, ((0, 0), (0, 1)), constant_values=0.3) / 1.044 for part in rows]
        return np.concatenate(rows, dtype=np.float32)

    def refit_model(self, classifier: Classifier, spent_share: float) -> None:
        alliance, labels = self._alliance, self._alliance.labels
        columns = self._map_features(labels.features)
        base_logits = refit.compute_class_logits(classifier, labels.features)
        correction = self._correction or refit.create_correction(
            columns.shape[1], alliance.pool.class_count
        )
        for _ in range(refit.STEP_COUNT):
            logits = refit.correct_logits(correction, base_logits, columns)
            max_rho = refit.compute_step_share(spent_share) * labels.remaining_rho
            total = alliance.open_label_sum(
                "refit",
                lambda rows, logits=logits, max_rho=max_rho: refit.compute_gradient_vectors(
                    logits[rows], columns[rows], labels.labels[rows], max_rho[rows]
                ),
                np.arange(len(columns)),
                max_rho,
            )
            correction = refit.apply_gradient_sum(correction, total / NOISE_STD)
        self._correction = correction

    def predict_test_probabilities(self, classifier: Classifier) -> np.ndarray:
        logits = refit.compute_class_logits(classifier, self._alliance.pool.test_features)
        if self._correction:
            logits = refit.correct_logits(self._correction, logits, self._test_columns)
        return compute_softmax(logits.astype(np.float64))
