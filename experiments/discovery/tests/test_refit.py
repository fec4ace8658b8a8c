import numpy as np

from benchmarks.quality.dataset import compute_average_precision
from experiments.discovery.parts import kernel_features, refit


def fit_feature_map(cells, points, open_sum):
    features = kernel_features.create_feature_map(cells.embedding, cells, 16)
    for step, share in kernel_features.STEPS:

        def compute_vectors(rows, features=features, step=step, rho=0.03 * share):
            return kernel_features.compute_fit_vectors(features, step, rho, points[rows])

        total = open_sum(compute_vectors, len(points), 0.03 * share)
        features = kernel_features.apply_fit_sum(features, step, total)
    return features


def test_refit_learns_a_class_that_the_base_model_misses(cells, points, is_defect, open_sum):
    columns = kernel_features.map_features(fit_feature_map(cells, points, open_sum), points)
    norms = np.linalg.norm(columns, axis=1)
    assert norms.max() <= 1.0001
    assert norms[is_defect].mean() > norms[~is_defect].mean()
    rows, base_logits = slice(200, 2000), np.full((len(points), 1), -5.0)
    correction = refit.create_correction(columns.shape[1], 2)
    max_rho = np.full(1800, 0.4 * refit.compute_step_share(0.8))
    for _ in range(refit.STEP_COUNT):
        logits = refit.correct_logits(correction, base_logits[rows], columns[rows])
        vectors = refit.compute_gradient_vectors(
            logits, columns[rows], 1 * is_defect[rows], max_rho
        )
        total = open_sum(lambda _, vectors=vectors: vectors, 1800, max_rho[0])
        correction = refit.apply_gradient_sum(correction, total)
    scores = refit.correct_logits(correction, base_logits, columns)[:, 0]
    assert compute_average_precision(is_defect, scores) > 0.7


def test_large_import_does_not_lengthen_a_step():
    total = 1e5 * np.array([1, 0, 0.3])
    correction = refit.apply_gradient_sum(refit.create_correction(2, 2), total)
    assert np.linalg.norm(correction.weights) <= 1.01 * refit.STEP_SIZE
