"""Learning curves: the test-set quality of models, by time and by their number of labels."""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from fedlabel.learning.model.metrics import compute_class_average_precision, summarize_quality
from fedlabel.learning.model.onnx_inference import OnnxModel
from fedlabel.tools.simulation.result import SimulationResult
from fedlabel.tools.simulation.scenario import LabeledSet

Predictor = Callable[[np.ndarray], np.ndarray]
_MAX_POINT_COUNT = 30
_BATCH_ROW_COUNT = 4096


class CurvePoint(NamedTuple):
    round_index: int
    label_count: int
    class_average_precision: list[float]
    macro_average_precision: float
    worst_average_precision: float


def predict_in_batches(predict: Predictor, features: np.ndarray) -> np.ndarray:
    batches = np.array_split(features, len(features) // _BATCH_ROW_COUNT + 1)
    return np.concatenate([*map(predict, batches)])


def evaluate_model(
    predict: Predictor, test_set: LabeledSet, round_index: int, label_count: int
) -> CurvePoint:
    probabilities = predict_in_batches(predict, test_set.features)
    precisions = compute_class_average_precision(test_set.labels, probabilities)
    return CurvePoint(round_index, label_count, precisions.tolist(), *summarize_quality(precisions))


def compute_learning_curve(result: SimulationResult, test_set: LabeledSet) -> list[CurvePoint]:
    """Evaluate the first and the last version and some between them, more densely early on."""
    fractions = np.linspace(0, 1, _MAX_POINT_COUNT) ** 2
    versions = np.unique(1 + np.round(fractions * (result.version_count - 1)).astype(int))
    return [evaluate_version(result, version, test_set) for version in versions.tolist()]


def evaluate_version(result: SimulationResult, version: int, test_set: LabeledSet) -> CurvePoint:
    predict = OnnxModel(result.get_model_path(version).read_bytes()).predict_probabilities
    label_count = sum(0 < (row.first_model_version or 0) <= version for row in result.labels)
    return evaluate_model(predict, test_set, result.version_rounds[version], label_count)
