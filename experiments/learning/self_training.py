"""Rejected: refining a class's noisy mean with private sums over the units that it ranks first.

Usage: python -m experiments.learning.self_training DATA_DIRECTORY NAME...
"""

import sys
from pathlib import Path

import numpy as np
from fedlabel.learning.training.knowledge import read_knowledge

from experiments.learning.central_run import CentralRun
from experiments.learning.datasets import load_dataset
from experiments.learning.harness import measure_precisions
from fedlabel.learning.model.classifier import Classifier
from fedlabel.learning.training.subspace import normalize_rows

LABEL_COUNTS = (6, 15, 40)
UNIT_COUNT, STEP_COUNT, STEP_SHARE, LABEL_WEIGHT = 100, 4, 0.3, 4


def refine_direction(run: CentralRun, points: np.ndarray, label_sum: np.ndarray) -> np.ndarray:
    remaining_rho, norms = (
        np.full(len(points), run.settings.tail_rho),
        np.linalg.norm(points, axis=1),
    )
    direction, pool_sum = label_sum, 0
    for _ in range(STEP_COUNT):
        scores = points @ (direction / np.linalg.norm(direction)) + norms
        rows = np.argpartition(-scores, UNIT_COUNT)[:UNIT_COUNT]
        total = np.sqrt(2 * STEP_SHARE * remaining_rho[rows]) @ normalize_rows(points[rows])
        remaining_rho[rows] *= 1 - STEP_SHARE
        pool_sum = pool_sum / 2 + run.rng.normal(total, run.settings.noise_std)
        direction = pool_sum + LABEL_WEIGHT * label_sum
    return direction


def compare_directions(directory: Path, name: str) -> None:
    dataset = load_dataset(directory, name, 0)
    run = CentralRun(dataset.features, dataset.labels, strategy="random")
    run.run_round(len(dataset.labels), 0, is_training_round=False)
    knowledge, classes = read_knowledge(run.state), np.arange(1, run.settings.class_count)
    embedding, points = knowledge.embedding, knowledge.analyze_frames(dataset.features).points
    for count in LABEL_COUNTS:
        sums = [normalize_rows(points[dataset.labels == index][:count]).sum(0) for index in classes]
        sums = run.rng.normal(1.1 * np.array(sums), run.settings.noise_std)
        precisions = []
        for directions in (sums, np.array([refine_direction(run, points, row) for row in sums])):
            weights = np.zeros((embedding.output_count, len(classes)))
            weights[: points.shape[1]] = 10 * normalize_rows(directions).T
            classifier = Classifier(embedding, weights, np.full(len(classes), -10.0), classes)
            precisions.append(measure_precisions(classifier, dataset).mean())
        print(
            f"{name}, {count} labels a class: AP {precisions[0]:.2f}, refined {precisions[1]:.2f}"
        )


if __name__ == "__main__":
    for dataset_name in sys.argv[2:]:
        compare_directions(Path(sys.argv[1]), dataset_name)
