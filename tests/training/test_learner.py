"""The default learner on a central pool. `CentralRun` checks the budgets in every query."""

import numpy as np
import pytest

from fedlabel.core import codec
from fedlabel.learning.model.classifier import predict_probabilities
from fedlabel.learning.model.metrics import compute_class_average_precision
from fedlabel.learning.training import survey
from fedlabel.learning.training.components import Components, compute_confidences
from fedlabel.learning.training.epoch import LARGE_STEP_COUNT
from fedlabel.learning.training.interface import LabelBatch, LearnerState
from fedlabel.learning.training.state import read_section
from tests.support.central_run import CentralRun, sum_blocks
from tests.support.defect_data import draw_defects, measure_precisions, run_rounds


def test_cold_start_learns_rare_defects_from_unscaled_features():
    features, labels = draw_defects(30_000)
    run = CentralRun(features, labels)
    run_rounds(run, 15)
    assert measure_precisions(run, labels).min() > 0.9


@pytest.mark.parametrize("feature_count", [8, 64])
def test_small_pool_gives_a_useful_model_in_seven_rounds(feature_count):
    features, labels = draw_defects(3000, feature_count, class_count=2, defect_rate=0.03)
    run = CentralRun(features, labels)
    run_rounds(run, 7)
    assert measure_precisions(run, labels).min() > 0.8


def test_class_with_two_opposite_signatures_is_learned():
    features, labels = draw_defects(30_000, class_count=2, defect_rate=0.02, is_symmetric=True)
    run = CentralRun(features, labels)
    run_rounds(run, 40)
    assert measure_precisions(run, labels).min() > 0.85


@pytest.mark.parametrize("first_pool_size", [0, 20, 400])
def test_scaling_is_learned_again_after_a_small_first_pool(first_pool_size):
    features, labels = draw_defects(30_000)
    run = CentralRun(features, labels)
    for _ in range(5):
        run.run_round(first_pool_size, 42)
    run_rounds(run, 20)
    assert measure_precisions(run, labels).min() > 0.9


def test_model_survives_a_new_embedding():
    features, labels = draw_defects(40_000, defect_rate=0.02)
    run = CentralRun(features, labels)
    for _ in range(15):
        run.run_round(8000, 42)
    before, embedding = measure_precisions(run, labels), run.get_classifier().embedding
    run_rounds(run, 6, pick_count=0)
    assert not np.array_equal(embedding.projection, run.get_classifier().embedding.projection)
    assert before.min() > 0.8
    assert np.all(measure_precisions(run, labels) > before - 0.03)


def test_rounds_without_labels_do_not_erode_the_model():
    features, labels = draw_defects(30_000)
    run = CentralRun(features, labels)
    run_rounds(run, 30)
    before = measure_precisions(run, labels)
    run_rounds(run, 5000, pick_count=0)
    assert np.all(measure_precisions(run, labels) > before - 0.03)
    assert len(run.active_rows) == 0
    assert run.query_count < 1.1 * 5030


def test_class_that_disappears_survives_a_month_of_wrong_labels(monkeypatch):
    monkeypatch.setattr(survey, "REFRESH_ROUNDS", 10)
    monkeypatch.setattr(survey, "_get_sample_limit", lambda _: 20_000)
    features, labels = draw_defects(110_000, feature_count=32, class_count=5, defect_rate=0.004)
    rows = np.flatnonzero((labels != 1) | (np.arange(len(labels)) < 30_000))
    run = CentralRun(features[rows], labels[rows], label_error_rate=0.06, candidate_count=30_000)
    for _ in range(30):
        run.run_round(30_000, 42)
    # Each of these rounds has half a day's labels.
    for round_index in range(70):
        run.run_round(30_000 + 1000 * round_index, 1000)
    probabilities = predict_probabilities(run.get_classifier(), features)
    assert compute_class_average_precision(labels, probabilities)[1] > 0.9
    assert compute_confidences(read_section(run.state, Components), 32)[0] > 0.85


def test_imported_labels_are_learned_in_one_round():
    features, labels = draw_defects(20_000, defect_rate=0.03)
    run = CentralRun(features, labels)
    run.active_rows = np.arange(3000)
    run_rounds(run, 1, pick_count=0)
    assert measure_precisions(run, labels).min() > 0.9


def test_large_epoch_takes_all_of_its_steps():
    features, labels = draw_defects(20_000, defect_rate=0.03)
    run = CentralRun(features, labels)
    run.active_rows = np.arange(3000)
    run_rounds(run, 1, pick_count=0)
    assert [query.name for query in run.round_queries].count("gradient") == LARGE_STEP_COUNT


def test_daily_training_learns_from_the_first_day():
    features, labels = draw_defects(30_000)
    run = CentralRun(features, labels)
    for round_index in range(49):
        run.run_round(len(features), 42, is_training_round=round_index % 48 == 0)
    assert measure_precisions(run, labels).min() > 0.9


def test_new_label_changes_the_model_of_its_first_round():
    features, labels = draw_defects(5000)
    weights = []
    for label in range(3):
        run = CentralRun(features, labels)
        run_rounds(run, 1, pick_count=1)
        run.labels[run.active_rows] = label
        run_rounds(run, 1, pick_count=0)
        weights.append(run.get_classifier().weights.tobytes())
    assert len(set(weights)) == 3


@pytest.mark.parametrize(("feature_count", "class_count"), [(1, 2), (2, 64), (512, 2)])
def test_extreme_sizes_give_valid_probabilities(feature_count, class_count):
    features, labels = draw_defects(3000, feature_count, class_count)
    features[:3] = np.array([[0], [3e38], [-3e38]])
    run = CentralRun(features, labels)
    run_rounds(run, 8)
    probabilities = predict_probabilities(run.get_classifier(), features)
    assert probabilities.shape == (3000, class_count)
    np.testing.assert_allclose(probabilities.sum(axis=1), 1, atol=1e-5)


def test_each_contribution_depends_only_on_its_own_row(monkeypatch):
    features, labels = draw_defects(4000, defect_rate=0.05)
    run, query_names = CentralRun(features, labels), set()

    def check_rows(method_name, select_rows):
        compute_vectors = getattr(run.learner, method_name)

        def compute_checked_vectors(state, query, rows):
            query_names.add(query.name)
            blocks = compute_vectors(state, query, rows)
            parts = [select_rows(rows, part) for part in (slice(7), slice(7, None))]
            totals = [sum_blocks(compute_vectors(state, query, part))[0] for part in parts]
            np.testing.assert_allclose(sum(totals), sum_blocks(blocks)[0], rtol=1e-3, atol=1e-3)
            return blocks

        monkeypatch.setattr(run.learner, method_name, compute_checked_vectors)

    check_rows("compute_pool_vectors", lambda rows, part: rows[part])
    check_rows("compute_label_vectors", lambda rows, part: LabelBatch(*(a[part] for a in rows)))
    run_rounds(run, 8)
    assert {"ranges", "centroids", "novelty_tail", "intake", "yields", "gradient"} <= query_names


def test_decoded_state_continues_identically():
    features, labels = draw_defects(4000, feature_count=6)
    original, restored = CentralRun(features, labels), CentralRun(features, labels)
    run_rounds(original, 8)
    for _ in range(8):
        restored.state = codec.decode(codec.encode(restored.state), LearnerState)
        run_rounds(restored, 1)
    assert codec.encode(restored.state) == codec.encode(original.state)
