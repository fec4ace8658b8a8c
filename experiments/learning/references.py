"""Non-private central references on the tuning data sets, each at its best regularization."""

import sys
from pathlib import Path

import numpy as np
from datasets import BUILDERS, load_dataset
from harness import compute_average_precisions
from sklearn.linear_model import LogisticRegression
from sklearn.preprocessing import StandardScaler

from tests.support.central_run import CentralRun


def run_reference(dataset, uses_margin, inverse_regularization):
    """Return the macro average precision of logistic regression at 6,000 labels."""
    labels = CentralRun(dataset.features, dataset.labels).labels
    scaler = StandardScaler().fit(dataset.features)
    features = scaler.transform(dataset.features)
    rows = np.random.default_rng(0).permutation(len(labels))[: 400 if uses_margin else 6000]
    model = LogisticRegression(C=inverse_regularization, max_iter=100)
    while len(rows) < 6000:
        top = np.sort(model.fit(features[rows], labels[rows]).predict_proba(features), axis=1)
        margins = top[:, -1] - top[:, -2]
        margins[rows] = np.inf
        rows = np.concatenate([rows, np.argpartition(margins, 400)[:400]])
    model.fit(features[rows], labels[rows])
    probabilities = np.zeros((len(dataset.test_labels), labels.max() + 1))
    probabilities[:, model.classes_] = model.predict_proba(scaler.transform(dataset.test_features))
    return compute_average_precisions(dataset, probabilities).mean()


if __name__ == "__main__":
    for name in BUILDERS:
        datasets = [load_dataset(Path(sys.argv[1]), name, seed) for seed in range(3)]
        best = [
            max(
                np.mean([run_reference(data, uses_margin, c) for data in datasets])
                for c in (0.03, 3)
            )
            for uses_margin in (False, True)
        ]
        print(f"{name:12} random {best[0]:.3f} margin {best[1]:.3f}", flush=True)
