import numpy as np
import onnx
import onnxruntime
import pytest

from fedlabel.learning.model.classifier import predict_probabilities
from fedlabel.learning.model.onnx_export import INPUT_NAME, export_onnx
from tests.support.defect_data import draw_defects
from tests.support.learner_run import LearnerRun


@pytest.mark.parametrize("feature_count", [1, 9, 64])
@pytest.mark.parametrize("round_count", [0, 10])
def test_onnx_runtime_matches_the_classifier(feature_count, round_count):
    features, labels = draw_defects(8000, feature_count, defect_rate=0.05)
    features[:2] = np.array([[3e38], [-3e38]])
    run = LearnerRun(features, labels)
    run.run_rounds(round_count)
    model = export_onnx(run.get_classifier())
    onnx.checker.check_model(model, full_check=True)
    [actual] = onnxruntime.InferenceSession(model).run(None, {INPUT_NAME: features})
    expected = predict_probabilities(run.get_classifier(), features)
    np.testing.assert_allclose(actual, expected, atol=1e-4, equal_nan=False)
