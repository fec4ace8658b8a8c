"""The import guard on a model that confuses an unlearned class with a learned one."""

import numpy as np
import pytest

from fedlabel.learning.model.contradictions import ScoredLabels, find_contradictions
from fedlabel.learning.model.metrics import compute_average_precision


def draw_scored_labels(class_counts, seed):
    """The model ranks classes 1 and 2 well, but takes the unlearned class 3 for class 1."""
    labels = np.repeat(np.arange(4), class_counts)
    probabilities = np.random.default_rng(seed).uniform(0, 0.01, (len(labels), 4))
    probabilities[:, 1] += 0.3 * np.isin(labels, (1, 3))
    probabilities[:, 2] += 0.3 * (labels == 2)
    probabilities[:, 0] = 1 - probabilities[:, 1:].sum(axis=1)
    return ScoredLabels(labels, probabilities)


def test_guard_finds_a_swap_of_two_learned_classes_beside_an_unlearned_one():
    known = draw_scored_labels([2000, 50, 50, 5], seed=0)
    for label in 1, 2:
        if compute_average_precision(known.labels == label, known.probabilities[:, label]) < 0.8:
            pytest.fail(f"class {label} is not learned")
    labels, probabilities = draw_scored_labels([400, 40, 40, 40], seed=1)
    assert find_contradictions(ScoredLabels(np.array([0, 2, 1, 3])[labels], probabilities), known)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="WRONG-27: the model agrees with half of the swap"
)
def test_guard_finds_a_swap_of_two_classes_that_the_model_confuses():
    known = draw_scored_labels([2000, 50, 50, 0], seed=0)
    rows = draw_scored_labels([400, 40, 40, 0], seed=1)
    for labels, probabilities in known, rows:
        probabilities[labels == 2, :2] += -0.32, 0.32
    swapped_rows = rows._replace(labels=np.array([0, 2, 1, 3])[rows.labels])
    assert find_contradictions(swapped_rows, known)
