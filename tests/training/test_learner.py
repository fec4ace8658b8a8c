"""What the default learner learns. `CentralRun` checks each unit's budgets in every query."""

import numpy as np
import pytest
from fedlabel.learning.training.knowledge import read_knowledge

from experiments.learning.central_run import CentralRun
from fedlabel.learning.training import clustering
from tests.support.defect_data import draw_defects, measure_precisions, run_rounds


@pytest.mark.parametrize(("round_count", "pick_count"), [(15, 42), (4, 450)])
def test_cold_start_learns_rare_defects_from_unscaled_features(round_count, pick_count):
    features, labels = draw_defects(20_000)
    run = CentralRun(features, labels)
    run_rounds(run, round_count, pick_count)
    assert len(run.active_rows) < 1000
    assert measure_precisions(run, labels).min() > 0.9


@pytest.mark.parametrize("feature_count", [8, 64])
def test_small_pool_gives_a_useful_model_in_seven_rounds(feature_count):
    features, labels = draw_defects(3000, feature_count, class_count=2, defect_rate=0.03)
    run = CentralRun(features, labels)
    run_rounds(run, 7)
    assert measure_precisions(run, labels).min() > 0.8


def test_class_with_two_opposite_signatures_is_learned():
    features, labels = draw_defects(20_000, class_count=2, defect_rate=0.02, is_symmetric=True)
    run = CentralRun(features, labels)
    run_rounds(run, 9, 200)
    assert measure_precisions(run, labels).min() > 0.85


def test_wide_features_are_reduced_to_their_principal_subspace():
    latent, labels = draw_defects(8000, defect_rate=0.02)
    rng = np.random.default_rng(0)
    features = (latent - latent.mean(axis=0)) / latent.std(axis=0) @ rng.normal(size=(24, 1024))
    run = CentralRun(np.float32(features + rng.normal(50, 5, features.shape)), labels)
    run_rounds(run, 5, 200)
    assert run.learner.create_scorer(run.state).encoder.projection.shape == (1024, 127)
    assert measure_precisions(run, labels).min() > 0.8


def test_search_finds_a_cluster_without_labels(monkeypatch):
    monkeypatch.setattr(clustering, "MIN_POOL_COUNT", 0)
    features, labels = draw_defects(40_000, feature_count=48, class_count=2)
    run = CentralRun(features, labels)
    run.run_round(len(labels), 0, is_training_round=False)
    knowledge = read_knowledge(run.state)
    mean = knowledge.analyze_frames(features[labels == 1]).points.mean(axis=0)
    assert np.max(mean @ knowledge.candidates.centroids) > 0.8 * np.linalg.norm(mean)


@pytest.mark.parametrize("first_pool_size", [0, 20, 400])
def test_scaling_is_learned_again_after_a_small_first_pool(first_pool_size):
    features, labels = draw_defects(20_000)
    run = CentralRun(features, labels)
    for _ in range(5):
        run.run_round(first_pool_size, 42)
    run_rounds(run, 24)
    assert measure_precisions(run, labels).min() > 0.9


def test_model_survives_a_new_encoder_which_is_announced_first():
    features, labels = draw_defects(30_000, defect_rate=0.02)
    run = CentralRun(features, labels)
    for _ in range(5):
        run.run_round(8000, 200)
    before, old = measure_precisions(run, labels), run.learner.create_scorer(run.state).encoder
    run_rounds(run, 2, pick_count=1)
    scorer = run.learner.create_scorer(run.state)
    assert np.array_equal(scorer.encoder.projection, old.projection)
    run_rounds(run, 3, pick_count=1)
    assert np.array_equal(scorer.next_encoder.projection, run.get_classifier().embedding.projection)
    assert before.min() > 0.8
    assert np.all(measure_precisions(run, labels) > before - 0.03)


def test_empty_batches_do_not_erode_the_model_and_labels_retire():
    features, labels = draw_defects(20_000)
    run = CentralRun(features, labels)
    run_rounds(run, 6, 200)
    before = measure_precisions(run, labels)
    run_rounds(run, 500, pick_count=0)
    assert np.all(measure_precisions(run, labels) > before - 0.02)
    assert len(run.active_rows) == 0


def test_class_that_disappears_survives_two_weeks_of_wrong_labels():
    features, labels = draw_defects(60_000, feature_count=32, class_count=5)
    rows = np.flatnonzero((labels != 1) | (np.arange(len(labels)) < 10_000))
    run = CentralRun(features[rows], labels[rows], label_error_rate=0.06)
    for index in range(36):
        run.first_row = 1400 * max(index - 6, 0)
        run.run_round(run.first_row + 10_000, 1000, age_days=index / 2)
    assert measure_precisions(run, labels[rows])[0] > 0.9
    assert len(run.active_rows) < 30_000


def test_imported_labels_are_learned_in_one_round():
    features, labels = draw_defects(20_000, defect_rate=0.03)
    run = CentralRun(features, labels)
    run.add_labels(np.arange(3000))
    run_rounds(run, 1, pick_count=0)
    assert measure_precisions(run, labels).min() > 0.9


def test_appended_class_is_learned_from_its_first_batch():
    features, labels = draw_defects(20_000, class_count=4)
    run = CentralRun(features, labels * (labels < 3))
    run.is_assigned[labels == 3] = True
    run_rounds(run, 6, 200)
    before = measure_precisions(run, labels)
    run.change_settings(run.settings._replace(class_count=4))
    run.labels[labels == 3] = 3
    run.add_labels(np.flatnonzero(labels == 3)[:30])
    run_rounds(run, 1)
    after = measure_precisions(run, labels)
    assert after[2] > 0.8
    assert np.all(after[:2] > before - 0.02)


def test_misclassified_label_spends_half_of_its_budget_in_its_first_version():
    features, labels = draw_defects(5000)
    run = CentralRun(features, labels, label_error_rate=0)
    run.add_labels(rows := np.flatnonzero(labels)[:3])
    budgets = run.label_rho[rows]
    run_rounds(run, 1, pick_count=0)
    assert np.all(run.label_rho[rows] < 0.5 * budgets)
