"""Detects labels that systematically contradict a model, such as two swapped classes.

See journal/import-guard.md for the thresholds.
"""

import numpy as np

MIN_ROW_COUNT = 3
MIN_PROBABILITY = 0.5
MIN_LEARNED_RECALL = 0.7
MIN_LEARNED_ROW_COUNT = 10


def count_confusion(labels: np.ndarray, probabilities: np.ndarray, class_count: int) -> np.ndarray:
    """Return the `[label, prediction]` counts. The extra last column counts uncertain rows."""
    is_confident = probabilities.max(axis=1) >= MIN_PROBABILITY
    predictions = np.where(is_confident, probabilities.argmax(axis=1), class_count)
    confusion = np.zeros((class_count, class_count + 1), np.int64)
    np.add.at(confusion, (labels, predictions), 1)
    return confusion


def find_contradictions(confusion: np.ndarray, known: np.ndarray) -> list[tuple[int, int]]:
    """Return each `(label, prediction)` where most rows of a well-learned class get another class.

    `known` is the confusion on labels that the site already has. A class is well learned if the
    model recognizes it there, or if it confidently finds that class under another label in
    `confusion`, and so on in a cycle. A class that the model has yet to learn is neither.
    """
    counts = confusion[:, :-1]
    is_majority = (2 * counts > confusion.sum(axis=1, keepdims=True)) & (counts >= MIN_ROW_COUNT)
    np.fill_diagonal(is_majority, False)
    predictions = {int(label): int(prediction) for label, prediction in np.argwhere(is_majority)}
    min_correct_counts = np.maximum(MIN_LEARNED_ROW_COUNT, MIN_LEARNED_RECALL * known.sum(axis=1))

    def is_in_cycle(label: int) -> bool:
        current = label
        return any((current := predictions.get(current, -1)) == label for _ in predictions)

    return [
        (label, prediction)
        for label, prediction in predictions.items()
        if known[label, label] >= min_correct_counts[label] or is_in_cycle(label)
    ]
