"""Model families that lost to the default, on the 1,200 labels that the default strategy chose.

Each alternative gets every label's whole training budget in a single epoch, which favors it: the
default has to publish models on the way in order to choose those labels.

    PYTHONPATH=. python experiments/learning/rejected_designs.py DATA_DIRECTORY
"""

import sys
from pathlib import Path

import numpy as np
from datasets import load_dataset
from harness import compute_average_precisions

from fedlabel.learning.model.classifier import compute_softmax, predict_probabilities
from fedlabel.learning.model.embedding import embed_features
from tests.support.central_run import CentralRun
from tests.support.defect_data import run_rounds

DATASET_NAMES = ("gaussian", "product", "opposite", "letter", "letter-rare", "fashion")
LEARNING_RATES = (30, 90, 270)
STEP_COUNT = 16
POOL_RHO = 0.06


def normalize_rows(*blocks):
    rows = np.hstack(blocks).astype(np.float32)
    return rows / np.linalg.norm(rows, axis=1, keepdims=True)


def sum_by_group(run, rows, groups, group_count, rho):
    """Return the noisy sum of the unit-norm `rows` of each group."""
    total = np.sqrt(2 * rho) * np.eye(group_count)[groups].T @ rows
    return run.rng.normal(total, run.settings.noise_std)


def create_fourier_basis(run, pool):
    """Random Fourier features of a Gaussian kernel."""
    frequencies = run.rng.normal(0, 2**0.5, (pool.shape[1], 128)).astype(np.float32)
    return lambda rows: normalize_rows(np.cos(rows @ frequencies), np.sin(rows @ frequencies))


def create_tail_cluster_basis(run, pool):
    """Linear features, and soft membership in private k-means clusters of the outermost 3%."""
    tail = pool[pool[:, -1] > np.quantile(pool[:, -1], 0.97)]
    centroids = normalize_rows(run.rng.normal(size=(32, pool.shape[1])))
    for _ in range(6):
        cells = (tail @ centroids.T).argmax(axis=1)
        centroids = normalize_rows(sum_by_group(run, tail, cells, 32, POOL_RHO / 6))
    sharpness = pool.shape[1] ** 0.5
    return lambda rows: normalize_rows(rows, normalize_rows(np.exp(sharpness * rows @ centroids.T)))


def train_softmax(run, rows, labels, learning_rate):
    """Private gradient descent. The biases are fitted without noise, which is optimistic."""
    targets = np.eye(run.settings.class_count)[labels][:, 1:]
    step_norm = np.sqrt(2 * run.settings.training_rho / STEP_COUNT)
    rates = learning_rate / (targets.sum(axis=0) + 30) / step_norm / STEP_COUNT
    weights, biases = np.zeros((rows.shape[1], len(rates))), np.full(len(rates), -3.0)
    for _ in range(STEP_COUNT):
        residuals = targets - compute_softmax(rows @ weights + biases)[:, 1:]
        residuals *= step_norm / np.maximum(np.linalg.norm(residuals, axis=1, keepdims=True), 0.5)
        weights += rates * run.rng.normal(rows.T @ residuals, run.settings.noise_std)
        for _ in range(4):
            predictions = compute_softmax(rows @ weights + biases)[:, 1:]
            curvatures = np.sum(predictions * (1 - predictions), axis=0) + 1
            biases += 0.8 * np.clip(np.sum(targets - predictions, axis=0) / curvatures, -2, 2)
    return weights, biases


def compare_designs(dataset):
    """Return each design's macro average precision, at each learning rate if it has one."""
    run = CentralRun(dataset.features, dataset.labels)
    run_rounds(run, 28)
    classifier, labels = run.get_classifier(), run.labels[run.is_assigned]
    pool = normalize_rows(embed_features(classifier.embedding, dataset.features))
    test = normalize_rows(embed_features(classifier.embedding, dataset.test_features))
    labeled, class_count = pool[run.is_assigned], classifier.class_count
    label_sums = sum_by_group(run, labeled, labels, class_count, run.settings.training_rho)
    pseudo_labels = predict_probabilities(classifier, dataset.features).argmax(axis=1)
    pool_sums = sum_by_group(run, pool, pseudo_labels, class_count, POOL_RHO)
    scores = {
        "default": [predict_probabilities(classifier, dataset.test_features)],
        "class sums": [test @ label_sums.T],
        "with self-training": [test @ (label_sums + pool_sums).T],
    }
    bases = {
        "linear": normalize_rows,
        "Fourier features": create_fourier_basis(run, pool),
        "tail clusters": create_tail_cluster_basis(run, pool),
    }
    for name, expand in bases.items():
        models = [train_softmax(run, expand(labeled), labels, rate) for rate in LEARNING_RATES]
        expanded = expand(test)
        scores[name] = [compute_softmax(expanded @ weights + biases) for weights, biases in models]
    return {
        name: [compute_average_precisions(dataset, matrix).mean() for matrix in matrices]
        for name, matrices in scores.items()
    }


if __name__ == "__main__":
    for name in DATASET_NAMES:
        results = [
            compare_designs(load_dataset(Path(sys.argv[1]), name, seed)) for seed in range(3)
        ]
        for design in results[0]:
            best = np.mean([result[design] for result in results], axis=0).max()
            print(f"{name:12} {design:20} {best:.2f}", flush=True)
