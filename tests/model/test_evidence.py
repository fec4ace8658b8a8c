"""No figure, warning or default threshold rests on too few labels without saying so."""

import numpy as np
import pytest

from fedlabel.learning.model import decisions
from fedlabel.learning.model.classifier import Classifier, predict_probabilities
from fedlabel.learning.model.embedding import Embedding
from fedlabel.learning.model.novelty import MIN_SAMPLE_COUNT, fit_pool_profile
from fedlabel.learning.model.thresholds import estimate_threshold
from fedlabel.services.site.evaluation import local_fits
from fedlabel.services.site.evaluation.held_out import HeldOutSet
from fedlabel.services.site.evaluation.version_scores import VersionScorer
from fedlabel.services.site.labels.events import Assignment
from fedlabel.storage.pool.interface import Frame
from fedlabel.storage.store.memory import MemoryStore

CLASSES = ("normal", "hot_spot", "cold_cell")
FEATURE_COUNT = 4


def create_classifier(slopes, biases, rotation=0.0):
    """Class `i` is feature `i`, and `rotation` mixes in the uninformative feature 0."""
    zeros, identity = np.zeros(FEATURE_COUNT, np.float32), np.eye(FEATURE_COUNT, dtype=np.float32)
    weights = np.zeros((FEATURE_COUNT + 1, 2), np.float32)
    weights[[1, 2], [0, 1]], weights[0] = slopes, rotation * np.array(slopes)
    embedding = Embedding(zeros, zeros + 10, identity, zeros)
    return Classifier(embedding, weights, np.float32(biases), np.array([1, 2]))


def draw_rows(counts, seed=0, shift=5):
    labels = np.repeat(range(len(counts)), counts)
    features = np.random.default_rng(seed).standard_normal((len(labels), FEATURE_COUNT), np.float32)
    features[np.arange(len(labels)), labels] += shift * (labels > 0)
    return features, labels


def create_assignments(features, labels):
    return [
        Assignment("", Frame(row, "", features[row]), "labeled", label=int(label), expert="a")
        for row, label in enumerate(labels)
    ]


def create_test_file_scorer(features, labels):
    units = np.arange(len(labels), dtype=np.uint64)
    return VersionScorer([], HeldOutSet(units, features, labels), FEATURE_COUNT)


@pytest.fixture
def review_classifier(monkeypatch):
    async def review(classifier, features, labels, threshold=None):
        async def list_labels(*_):
            return create_assignments(features, labels)

        monkeypatch.setattr(local_fits, "read_labels", list_labels)
        return await local_fits.review_classifier(MemoryStore(), 2, classifier, CLASSES, threshold)

    return review


def compute_alarm_rates(classifier, threshold):
    features, labels = draw_rows([2000, 200, 200], seed=9)
    is_alarm = decisions.predict_classes(predict_probabilities(classifier, features), threshold) > 0
    return np.bincount(labels, is_alarm) / np.bincount(labels)


@pytest.mark.parametrize("seed", range(4))
async def test_weak_model_with_two_defect_labels_finds_defects_and_warns(review_classifier, seed):
    classifier = create_classifier([6, 6], [-7, -7])
    review = await review_classifier(classifier, *draw_rows([40, 1, 1], seed))
    false_rate, *recalls = compute_alarm_rates(classifier, review.thresholds.expand(3))
    assert min(recalls) > 0.5 and false_rate < 0.05
    assert "too little evidence" in review.warnings[0] and "2 defects" in review.warnings[0]


@pytest.mark.parametrize("cold_cell_count", [0, 2, 20])
async def test_false_alarms_of_a_new_camera_hide_no_other_class(review_classifier, cold_cell_count):
    classifier, (features, labels) = (
        create_classifier([50, 25], [-14, -9]),
        draw_rows([500, 15, cold_cell_count]),
    )
    features[:400, 1] += 7
    probabilities = predict_probabilities(classifier, features)
    assert compute_alarm_rates(classifier, estimate_threshold(probabilities, labels))[2] < 0.1
    review = await review_classifier(classifier, features, labels)
    assert compute_alarm_rates(classifier, review.thresholds.expand(3))[2] > 0.9
    assert "are false" in review.warnings[-1]


async def test_a_new_camera_raises_only_the_threshold_of_the_class_that_it_mimics(
    review_classifier,
):
    classifier, (features, labels) = (
        create_classifier([50, 25], [-5, -8], 0),
        draw_rows([500, 30, 30], shift=7),
    )
    features[:300, 1] += 3
    thresholds = (await review_classifier(classifier, features, labels)).thresholds
    assert thresholds.name_exceptions(CLASSES)["hot_spot"] > 0.99
    features, labels = draw_rows([2000, 200, 200], seed=9, shift=7)
    features[:2000, 1] += 3
    probabilities = predict_probabilities(classifier, features)
    single, separate = (
        np.bincount(labels, decisions.predict_classes(probabilities, limits) > 0) / [2000, 200, 200]
        for limits in (thresholds.common, thresholds.expand(3))
    )
    assert single[0] > 0.5 and separate[0] < 0.05 and min(separate[1:]) > 0.9


async def test_only_a_bad_threshold_gets_a_warning_with_enough_labels(review_classifier):
    classifier, rows = create_classifier([50, 25], [-14, -9]), draw_rows([200, 20, 20])
    assert (await review_classifier(classifier, *rows)).warnings == ()
    (warning,) = (await review_classifier(classifier, *rows, threshold=0.999)).warnings
    assert "of 20 frames of 'cold_cell'" in warning and "hot_spot" not in warning
    scorer = VersionScorer(create_assignments(*rows), HeldOutSet(), FEATURE_COUNT)
    assert "'cold_cell'" in scorer.describe_threshold(
        classifier, decisions.Thresholds(0.999), CLASSES
    )
    assert scorer.describe_threshold(classifier, decisions.Thresholds(0.2), CLASSES) is None


@pytest.mark.parametrize(
    ("counts", "has_figure", "expected_note"),
    [
        ([80, 1, 1], False, "2 defects and 80 normal frames are too few"),
        ([3, 40, 40], False, "80 defects and 3 normal frames are too few"),
        ([80, 30, 1], True, "fewer than 5 frames of 'cold_cell'"),
    ],
)
def test_a_figure_needs_enough_rows_in_the_test_file(counts, has_figure, expected_note):
    scorer = create_test_file_scorer(*draw_rows(counts))
    first, second = (scorer.score_version(v, create_classifier([9, 9], [-5, -5])) for v in (1, 2))
    assert (first.is_trained, second.is_trained) == (False, True)
    assert (second.test_average_precision is not None) == has_figure
    assert expected_note in next(scorer.list_notes(CLASSES))


def test_equally_good_versions_rarely_cause_a_drop_warning():
    classifiers = {
        2: create_classifier([9, 9], [-5, -5], 1),
        3: create_classifier([9, 9], [-5, -5], -1),
    }
    drop_count = warning_count = 0
    for seed in range(40):
        scorer = create_test_file_scorer(*draw_rows([80, 6, 6], seed, 2.5))
        scores = [scorer.score_version(*item) for item in classifiers.items()]
        drop_count += scores[0].test_average_precision - scores[1].test_average_precision > 0.08
        warning_count += bool(scorer.describe_drop(scores, classifiers))
    assert drop_count >= 8 and warning_count <= 2


@pytest.mark.parametrize("feature_count", [1, 8, 384])
@pytest.mark.parametrize("scale", [1e-20, 1, 1e20])
def test_profile_flags_another_camera_and_few_frames_of_the_pool(feature_count, scale):
    generator = np.random.default_rng(0)
    mixing = generator.standard_normal((5, feature_count))
    latent, noise = (generator.standard_normal((4000, size)) for size in (5, feature_count))
    rows = np.float32(scale * (latent @ mixing + noise + 30))
    rows[:30] *= 100
    profile, pool_rows = fit_pool_profile(rows[:3000]), rows[3000:]
    assert profile.mask_unfamiliar(pool_rows).mean() < 0.01
    assert profile.mask_unfamiliar(3 * pool_rows).mean() > 0.9 or feature_count == 1
    assert fit_pool_profile(rows[: MIN_SAMPLE_COUNT - 1]) is None


def test_profile_of_a_constant_pool_flags_only_other_values():
    profile = fit_pool_profile(np.ones((MIN_SAMPLE_COUNT, 2), np.float32))
    assert profile.mask_unfamiliar(np.float32([[1, 1], [1, 2]])).tolist() == [False, True]
