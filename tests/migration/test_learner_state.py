import numpy as np
import pytest

from fedlabel.learning.model.classifier import Classifier, predict_probabilities
from fedlabel.learning.model.embedding import Embedding, embed_features
from fedlabel.learning.model.metrics import compute_class_average_precision
from fedlabel.learning.sections import write_sections
from fedlabel.learning.settings import compute_learner_settings
from fedlabel.operations.migration.learner import convert_learner_state
from tests.support.defect_data import draw_defects, measure_precisions
from tests.support.learner_run import LearnerRun


@pytest.mark.parametrize("feature_count", [64, 300])
def test_first_new_model_is_as_good_as_the_last_old_one(feature_count):
    features, labels = draw_defects(10_000, feature_count, severity=4)
    projection = np.eye(feature_count, dtype=np.float32) / feature_count**0.5
    embedding = Embedding(
        features.mean(axis=0), 4 * features.std(axis=0), 4 * projection, 0 * projection[0]
    )
    embedded, classes = embed_features(embedding, features), np.array([1, 2])
    embedded -= embedded.mean(axis=0)
    weights = np.column_stack([120 * embedded[labels == index].mean(axis=0) for index in classes])
    old = Classifier(embedding, weights, np.full(2, -8, np.float32), classes)
    arrays = {
        name.replace("Embedding", "Encoder.embedding"): array
        for name, array in write_sections(embedding).items()
    }
    arrays |= {
        "Components.classes": classes,
        "Components.weights": weights,
        "Components.biases": old.biases,
        "Components.information": np.full(2, 5000.0),
        "Components.idle_epochs": np.zeros(2, np.int64),
        "Schedule.phase": np.array(0),
        "Survey.unit_count": np.array(200_000.0),
        "Survey.first_round_index": np.array(1),
    }
    run = LearnerRun(features, labels)
    settings = compute_learner_settings(run.federation)
    run.state = convert_learner_state(arrays, settings, version=0)
    assert len(run.run_round(42)) > 0
    expected = compute_class_average_precision(labels, predict_probabilities(old, features))[1:]
    assert 0.7 < expected.min() < 0.98
    assert np.all(measure_precisions(run, labels) > expected - 0.01)
    assert run.learner.create_scorer(run.state).encoder.output_count <= 128
