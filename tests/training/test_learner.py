"""What the default learner learns."""

import numpy as np
import pytest
from msgspec.structs import replace

from fedlabel.core import codec
from fedlabel.core.federation import PrivacySettings
from fedlabel.learning.hyperparameters import Hyperparameters
from fedlabel.learning.rates import MAX_RATE
from fedlabel.learning.sections import read_section
from fedlabel.learning.training.label_vectors import SURGE_SHARE
from fedlabel.learning.training.optimizer import Schedule
from tests.support.defect_data import draw_defects, measure_precisions
from tests.support.learner_run import LearnerRun


@pytest.mark.parametrize(("round_count", "pick_count"), [(15, 42), (4, 225)])
def test_cold_start_learns_rare_defects_from_unscaled_features(round_count, pick_count):
    features, labels = draw_defects(20_000)
    run = LearnerRun(features, labels)
    run.run_rounds(round_count, pick_count)
    assert run.is_labeled.sum() < 1000
    assert measure_precisions(run, labels).min() > 0.9


@pytest.mark.parametrize("feature_count", [8, 64])
def test_small_pool_gives_a_useful_model_in_seven_rounds(feature_count):
    features, labels = draw_defects(3000, feature_count, class_count=2, defect_rate=0.03)
    run = LearnerRun(features, labels)
    run.run_rounds(7)
    assert measure_precisions(run, labels).min() > 0.8


def test_class_with_two_opposite_signatures_is_learned():
    features, labels = draw_defects(20_000, class_count=2, defect_rate=0.02, is_symmetric=True)
    run = LearnerRun(features, labels)
    run.run_rounds(9, 200)
    assert measure_precisions(run, labels).min() > 0.85


def test_wide_features_are_reduced_to_their_principal_subspace():
    latent, labels = draw_defects(8000, defect_rate=0.02)
    rng = np.random.default_rng(0)
    features = (latent - latent.mean(axis=0)) / latent.std(axis=0) @ rng.normal(size=(24, 1024))
    run = LearnerRun(np.float32(features + rng.normal(50, 5, features.shape)), labels)
    run.run_rounds(5, 200)
    assert run.learner.create_scorer(run.state).encoder.projection.shape == (1024, 127)
    assert measure_precisions(run, labels).min() > 0.8


@pytest.mark.parametrize("first_pool_size", [0, 20, 400])
def test_scaling_is_learned_again_after_a_small_first_pool(first_pool_size):
    features, labels = draw_defects(20_000)
    run = LearnerRun(features, labels)
    run.run_rounds(5, pool_size=first_pool_size)
    run.run_rounds(24)
    assert measure_precisions(run, labels).min() > 0.9


def test_model_survives_a_new_encoder_which_is_announced_first():
    features, labels = draw_defects(30_000, defect_rate=0.02)
    run = LearnerRun(features, labels)
    run.run_rounds(5, 200, pool_size=8000)
    before, old = measure_precisions(run, labels), run.learner.create_scorer(run.state).encoder
    scorers = []
    for _ in range(25):
        run.run_round(1)
        scorers.append(run.learner.create_scorer(run.state))
    is_new = [not np.array_equal(item.encoder.projection, old.projection) for item in scorers]
    for scorer in scorers[is_new.index(True) - 2 : is_new.index(True)]:
        projection = run.get_classifier().embedding.projection
        assert np.array_equal(scorer.next_encoder.projection, projection)
    assert before.min() > 0.8
    assert np.all(measure_precisions(run, labels) > before - 0.03)


def test_empty_batches_do_not_erode_the_model_and_labels_retire():
    features, labels = draw_defects(20_000)
    run = LearnerRun(features, labels)
    run.run_rounds(6, 200)
    before = measure_precisions(run, labels)
    run.run_rounds(500, limits=0)
    assert np.all(measure_precisions(run, labels) > before - 0.02)
    assert len(run.site.ledger.labels.units) == 0


def test_class_that_disappears_survives_two_weeks_of_wrong_labels():
    features, labels = draw_defects(60_000, feature_count=32, class_count=5)
    rows = np.flatnonzero((labels != 1) | (np.arange(len(labels)) < 10_000))
    privacy = PrivacySettings(unit_lifetime_days=3.6)
    run = LearnerRun(features[rows], labels[rows], label_error_rate=0.06, privacy=privacy)
    for index in range(36):
        run.run_round(1000, pool_size=10_000 + 1400 * max(index - 1, 0), days=0.5)
    assert measure_precisions(run, labels[rows])[0] > 0.9
    assert len(run.site.ledger.labels.units) < 30_000


def test_imported_labels_are_learned_in_one_round():
    features, labels = draw_defects(20_000, defect_rate=0.03)
    run = LearnerRun(features, labels)
    run.save_labels(np.arange(3000))
    run.run_rounds(1, limits=0)
    assert measure_precisions(run, labels).min() > 0.9


def test_appended_class_is_learned_from_its_first_batch():
    features, labels = draw_defects(20_000, class_count=4)
    order = np.argsort(labels == 3, kind="stable")
    features, labels, pool_size = features[order], labels[order], np.sum(labels < 3)
    run = LearnerRun(features, labels * (labels < 3))
    run.run_rounds(6, 200, pool_size=pool_size)
    before = measure_precisions(run, labels)
    run.federation = replace(run.federation, classes=(*run.federation.classes, "appended"))
    run.labels[labels == 3] = 3
    run.save_labels(np.flatnonzero(labels == 3)[:30])
    run.run_round(42, pool_size)
    after = measure_precisions(run, labels)
    assert after[2] > 0.8
    assert np.all(after[:2] > before - 0.02)


@pytest.mark.parametrize("round_count", [0, 6])
def test_new_label_is_charged_in_and_changes_its_first_version(round_count):
    features, labels = draw_defects(5000, defect_rate=0.03)
    runs = [LearnerRun(features, labels, label_error_rate=0) for _ in range(2)]
    rows = 4000 + np.flatnonzero(labels[4000:])[:3]
    for run, imported_rows in zip(runs, (rows, rows[:0]), strict=True):
        run.run_rounds(round_count, 200, pool_size=4000)
        run.save_labels(imported_rows)
        run.run_round(0, pool_size=4000)
    spent_rho, budgets = runs[0].get_label_rho(rows)
    parameters, age = Hyperparameters(), read_section(runs[0].state, Schedule).ages[-1]
    min_share = parameters.count_share * -np.expm1(-MAX_RATE * age)
    if not round_count:
        # An untrained candidate gives a positive at least a quarter of its full squared weight.
        min_share += SURGE_SHARE - np.expm1(-parameters.candidate_rate * age) / 4
    max_share = 1 - (1 - SURGE_SHARE) * np.exp(-MAX_RATE * age)
    assert np.all((min_share * budgets < spent_rho) & (spent_rho < max_share * budgets))
    assert codec.encode(runs[0].get_classifier()) != codec.encode(runs[1].get_classifier())
