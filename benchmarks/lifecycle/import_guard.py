"""Counts how often the import guard refuses correct files, and files with two classes swapped.

Usage: python -m benchmarks.lifecycle.import_guard RUN_DIRECTORY

A file has up to 40 test rows of each defect and 400 normal ones, with 2% random errors. Swaps are
counted for the pairs of defect classes that both have a test AP of at least 0.7.
"""

import itertools
import sys

import numpy as np

from benchmarks.lifecycle.record_runs import load_runs
from fedlabel.learning.model.classifier import predict_probabilities
from fedlabel.learning.model.contradictions import ScoredLabels, find_contradictions
from fedlabel.learning.model.metrics import compute_class_average_precision


def list_outcomes(run, version, generator):
    model, truth = run["classifiers"][version], run["test_labels"]
    probabilities, count = predict_probabilities(model, run["test_features"]), model.class_count
    learned = 1 + np.flatnonzero(compute_class_average_precision(truth, probabilities)[1:] >= 0.7)
    for site in range(run["sites"].max() + 1):
        own = (run["sites"] == site) & (run["versions"] <= version)
        own_probabilities = predict_probabilities(model, run["features"][own])
        known = ScoredLabels(run["labels"][own], own_probabilities)
        rows = np.concatenate(
            [
                generator.permutation(np.flatnonzero(truth == label))[: 40 if label else 400]
                for label in range(count)
            ]
        )
        errors = generator.integers(1, count, len(rows)) * (generator.random(len(rows)) < 0.02)
        labels = (truth[rows] + errors) % count
        for first, second in [(0, 0), *itertools.combinations(learned, 2)]:
            swapped = np.select([labels == first, labels == second], [second, first], labels)
            scored = ScoredLabels(swapped, probabilities[rows])
            yield first != second, bool(find_contradictions(scored, known))


for name, run in load_runs(sys.argv[1]):
    generator, versions = np.random.default_rng(0), range(1, run["last_good_version"] + 1)
    is_swapped, is_refused = np.array(
        [row for key in versions for row in list_outcomes(run, key, generator)]
    ).T
    print(
        f"{name}: refused {is_refused[~is_swapped].sum()} of {(~is_swapped).sum()} correct files "
        f"and {is_refused[is_swapped].sum()} of {is_swapped.sum()} swapped ones"
    )
