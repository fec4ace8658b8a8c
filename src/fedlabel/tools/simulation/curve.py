"""The learning curve: test-set quality of the exported models against their number of labels."""

from typing import NamedTuple

import numpy as np
from onnx.reference import ReferenceEvaluator

from fedlabel.learning.model.metrics import compute_class_average_precision, summarize_quality
from fedlabel.learning.model.onnx_export import INPUT_NAME
from fedlabel.tools.simulation.result import SimulationResult
from fedlabel.tools.simulation.scenario import LabeledSet

_MAX_POINT_COUNT = 40
_BATCH_ROW_COUNT = 4096


class CurvePoint(NamedTuple):
    version: int
    label_count: int
    class_average_precision: list[float]
    macro_average_precision: float
    worst_average_precision: float


def compute_learning_curve(result: SimulationResult, test_set: LabeledSet) -> list[CurvePoint]:
    """Evaluate the first and the last version and some between them, more densely early on."""
    fractions = np.linspace(0, 1, _MAX_POINT_COUNT) ** 2
    versions = np.unique(1 + np.round(fractions * (result.version_count - 1)).astype(int))
    return [evaluate_version(result, version, test_set) for version in versions.tolist()]


def evaluate_version(result: SimulationResult, version: int, test_set: LabeledSet) -> CurvePoint:
    evaluator = ReferenceEvaluator(result.get_model_path(version).read_bytes())
    batches = np.array_split(test_set.features, len(test_set.features) // _BATCH_ROW_COUNT + 1)
    outputs = [np.asarray(evaluator.run(None, {INPUT_NAME: batch}))[0] for batch in batches]
    precisions = compute_class_average_precision(test_set.labels, np.concatenate(outputs))
    label_count = sum(0 < (row.first_model_version or 0) <= version for row in result.labels)
    return CurvePoint(version, label_count, precisions.tolist(), *summarize_quality(precisions))
