"""Alarm thresholds and the site model, on models whose probabilities are not calibrated."""

from types import SimpleNamespace

import numpy as np
import onnxruntime
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace
from scipy.special import expit
from sklearn.metrics import f1_score, precision_recall_curve

from fedlabel.learning.model import decisions
from fedlabel.learning.model.classifier import Classifier, predict_probabilities
from fedlabel.learning.model.embedding import Embedding
from fedlabel.learning.model.metrics import compute_class_average_precision
from fedlabel.learning.model.monitoring import fit_local_model
from fedlabel.learning.model.onnx_export import export_onnx
from fedlabel.learning.model.site_model import fit_site_model
from fedlabel.learning.model.thresholds import estimate_threshold
from fedlabel.services.site.evaluation import local_fits

FEATURE_COUNT = 8


def create_probabilities(log_odds):
    return np.float32(np.stack([expit(-log_odds), expit(log_odds)], axis=1))


@pytest.mark.parametrize("defect_rate", [0.003, 0.3])
@pytest.mark.parametrize(("slope", "offset"), [(3, -10), (1, -12), (0.3, -5), (2, 1)])
def test_the_default_threshold_from_picked_labels_has_nearly_the_best_f1(
    defect_rate, slope, offset
):
    generator = np.random.default_rng(0)
    truth = generator.random(100_000) < defect_rate
    scores = generator.normal(3 * truth)
    probabilities = create_probabilities(slope * scores + offset)
    picks = np.append(generator.choice(np.argsort(-scores)[:1000], 200), range(200))
    labels = truth[picks] ^ (generator.random(len(picks)) < 0.03)
    threshold = estimate_threshold(probabilities[picks], labels)
    precision, recall, _ = precision_recall_curve(truth, scores)
    best = np.max(2 * precision * recall / (precision + recall))
    assert f1_score(truth, decisions.predict_classes(probabilities, threshold)) > 0.9 * best


def test_a_threshold_for_a_recall_holds_on_other_defects():
    samples = np.random.default_rng(0).random((500, 100))
    recalls = 1 - np.array([decisions.find_recall_threshold(sample, 0.9) for sample in samples])
    assert np.mean(recalls >= 0.9) > 0.8
    assert np.mean(recalls >= 0.85) > 0.98
    assert recalls.mean() < 0.94


@settings(derandomize=True, deadline=None)
@given(st.lists(st.floats(-200, 200), min_size=1), st.floats(0.01, 1))
def test_a_printed_threshold_reaches_its_recall_on_the_same_defects(log_odds, recall):
    probabilities = create_probabilities(np.array(log_odds))
    scores = decisions.compute_defect_probabilities(probabilities)
    threshold = float(str(decisions.find_recall_threshold(scores, recall)))
    assert decisions.predict_classes(probabilities, threshold).mean() >= recall
    assert 0 <= estimate_threshold(probabilities, np.arange(len(scores)) % 2) < 1


def draw_frames(row_count, seed):
    """Class 1 shifts feature 0. Class 2 shifts feature 5 either way, and class 3 feature 6."""
    generator = np.random.default_rng(seed)
    labels = generator.choice(4, row_count, p=[0.985, 0.005, 0.005, 0.005])
    features = generator.standard_normal((row_count, FEATURE_COUNT), np.float32)
    features[:, 0] += 5 * (labels == 1)
    features[:, 5] += 6 * (labels == 2) * generator.choice([-1, 1], row_count)
    features[:, 6] += 6 * (labels == 3)
    return features, labels


def create_shared_model():
    """It sees two features, knows class 1, rules out class 2, and has no output for class 3."""
    zeros, identity = np.zeros(FEATURE_COUNT, np.float32), np.eye(FEATURE_COUNT, dtype=np.float32)
    embedding = Embedding(zeros, zeros + 2, identity[:, :2] / 4, zeros[:2])
    weights = np.float32([[30, 0], [0, 5], [0, 0]])
    return Classifier(embedding, weights, np.float32([-14, -30]), np.array([1, 2]))


def test_the_site_model_learns_missed_classes_and_keeps_one_without_labels():
    shared, (features, labels) = create_shared_model(), draw_frames(20_000, 0)
    rows = np.concatenate([np.flatnonzero(labels == label)[:30] for label in (0, 2, 3)])
    model = fit_site_model(shared, features[rows], labels[rows], features[-3000:])
    features, labels = draw_frames(30_000, 1)
    before, after = (
        compute_class_average_precision(labels, predict_probabilities(classifier, features))
        for classifier in (shared, model)
    )
    assert before[2] < 0.05
    assert after[1] > before[1] - 0.02
    assert after[1:].min() > 0.85
    session = onnxruntime.InferenceSession(export_onnx(model))
    (exported,) = session.run(None, {"features": features})
    np.testing.assert_allclose(exported, predict_probabilities(model, features), atol=2e-3)


def test_unlabeled_frames_of_a_common_missed_class_do_not_outweigh_its_labels():
    features = np.random.default_rng(0).standard_normal((3100, FEATURE_COUNT), np.float32)
    labels = 3 * (np.arange(3100) % np.repeat([10, 20], [100, 3000]) == 0)
    features[:, 2] += 2 * labels
    features[:, 3:] = 0
    model = fit_site_model(create_shared_model(), features[:100], labels[:100], features[100:])
    predictions = predict_probabilities(model, features).argmax(axis=1)
    assert np.mean(predictions[labels == 3] == 3) > 0.6
    assert np.mean(predictions[labels == 0] == 3) < 0.005


@pytest.mark.parametrize(
    ("slope", "bias", "label_count", "wrong_count"),
    [(30, -7, 0, 0), (30, -7, 3, 1), (5, -8, 3, 0), (5, -8, 5, 0)],
)
def test_site_model_with_few_labels_finds_a_clear_defect(slope, bias, label_count, wrong_count):
    """The shared model finds the defect and has false alarms, or else it misses the defect."""
    shared, probabilities = create_shared_model(), []
    shared.weights[0, 0], shared.biases[0] = slope, bias
    labels = np.repeat([1, 0], [label_count, wrong_count + 80])
    truth = np.repeat([1, 0, 1], [label_count + wrong_count, 80 + 2850, 150])
    probes = 6 * np.eye(2, FEATURE_COUNT, -1, np.float32)
    for seed in range(5):
        features = np.random.default_rng(seed).standard_normal((len(truth), FEATURE_COUNT), "f4")
        features[:, 0] += 6 * truth
        features[:, 3:] = 0
        labeled, pool_sample = np.vsplit(features, [len(labels)])
        model = fit_site_model(shared, labeled, labels, pool_sample)
        probabilities.append(predict_probabilities(model, probes))
    assert np.argmax(probabilities, axis=2).tolist() == [[0, 1]] * 5


@pytest.mark.parametrize("normal_count", [0, 30])
def test_class_that_the_features_do_not_separate_causes_no_false_alarms(normal_count):
    labels = np.repeat([3, 0], [30, normal_count])
    features = np.random.default_rng(0).standard_normal((6000, FEATURE_COUNT), np.float32)
    labeled, pool_sample, normal = np.vsplit(features, [len(labels), 3000])
    model = fit_site_model(create_shared_model(), labeled, labels, pool_sample)
    threshold = decisions.FALLBACK_THRESHOLD
    assert (
        np.mean(decisions.predict_classes(predict_probabilities(model, normal), threshold) == 3)
        < 0.01
    )


def test_one_frame_of_fill_values_does_not_affect_the_local_models():
    features, labels = draw_frames(20_000, 0)
    rows = np.concatenate([np.flatnonzero(labels == label)[:30] for label in (0, 3)])
    features[rows[0]] = features[-1] = 9.96921e36
    model = fit_site_model(create_shared_model(), features[rows], labels[rows], features[-3000:])
    local_model = fit_local_model(features[rows], labels[rows])
    features, labels = draw_frames(10_000, 1)
    for scores in predict_probabilities(model, features), local_model.predict_scores(features):
        assert compute_class_average_precision(labels, scores)[3] > 0.85


@pytest.mark.parametrize("normal_count", [0, 3, 30])
def test_import_of_a_missed_class_does_not_turn_normal_frames_into_alarms(normal_count):
    shared, (features, labels) = create_shared_model(), draw_frames(20_000, 0)
    rows = [*np.flatnonzero(labels == 3)[:40], *np.flatnonzero(labels == 0)[:normal_count]]
    items = [
        SimpleNamespace(
            expert=None,
            label=labels[row],
            frame=SimpleNamespace(features=features[row], chance=None),
        )
        for row in rows
    ]
    for model in shared, fit_site_model(shared, features[rows], labels[rows], features[-3000:]):
        threshold = local_fits.fit_thresholds(model, items).expand(model.class_count)
        predictions = decisions.predict_classes(predict_probabilities(model, features), threshold)
        assert np.mean(predictions[labels == 0] > 0) < 0.02
    assert np.mean(predictions[labels == 3] == 3) > 0.8


@pytest.mark.parametrize(("label_count", "pool_count"), [(0, 0), (1, 0), (1, 100), (300, 0)])
@pytest.mark.parametrize("scale", [0, 1e-20, 1e30])
def test_the_site_model_stays_finite_on_degenerate_inputs(label_count, pool_count, scale):
    features, labels = draw_frames(300, 0)
    scaled = features * np.float32(scale)
    model = fit_site_model(
        create_shared_model(), scaled[:label_count], labels[:label_count], scaled[:pool_count]
    )
    assert np.isfinite(predict_probabilities(model, features)).all()


@pytest.mark.parametrize(
    ("transform", "label_count", "defect_count", "min_recall"),
    [
        (np.exp, 12, 150, 0.35),
        (np.positive, 4, 30, 0.2),
        (np.positive, 40, 540, 0.55),
        (np.positive, 3, 30, 0.1),
        (np.positive, 5, 150, 0.1),
    ],
)
def test_site_model_learns_a_distant_class_whose_labels_do_not_cluster(
    transform, label_count, defect_count, min_recall
):
    generator, recalls = np.random.default_rng(0), []
    shared = create_shared_model()
    shared = replace(shared, weights=0 * shared.weights, biases=np.full_like(shared.biases, -8))

    def draw_rows(normal_count, defect_count):
        labels = np.repeat([0, 3], [normal_count, defect_count])
        features = generator.standard_normal((len(labels), FEATURE_COUNT), np.float32)
        features[labels == 3, -1] += 6
        return transform(features), labels

    for _ in range(4):
        features, labels = draw_rows(40, label_count)
        model = fit_site_model(
            shared, features, labels, draw_rows(3000 - defect_count, defect_count)[0]
        )
        threshold = estimate_threshold(predict_probabilities(model, features), labels)
        probabilities = predict_probabilities(model, draw_rows(0, 500)[0])
        recalls.append(np.mean(decisions.predict_classes(probabilities, threshold) == 3))
    assert min(recalls) > min_recall
