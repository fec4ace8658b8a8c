"""The default learner with many, frequent, wrong and corrected labels, and with common classes."""

import numpy as np
import pytest

from fedlabel.core.federation import PrivacySettings
from fedlabel.learning.model.classifier import predict_probabilities
from tests.support.defect_data import draw_defects, measure_precisions
from tests.support.learner_run import LearnerRun


def measure_curve(pick_count, round_counts, **options):
    """Return the mean precision after each of `round_counts` further rounds."""
    features, labels = draw_defects(30_000, feature_count=48, severity=4)
    run, curve = LearnerRun(features, labels, **options), []
    run.run_round(pick_count)
    for round_count in round_counts:
        run.run_rounds(round_count, pick_count, days=pick_count / 2016)
        curve.append(measure_precisions(run, labels).mean())
    return np.array(curve)


@pytest.fixture(scope="module")
def daily_precisions():
    return measure_curve(672, [3] * 7)


def test_more_labels_do_not_hurt_even_after_the_defects_are_used_up(daily_precisions):
    assert daily_precisions.max() > 0.8
    assert np.all(daily_precisions > np.maximum.accumulate(daily_precisions) - 0.03)


@pytest.mark.parametrize("seed", range(12))
def test_class_with_too_few_units_for_a_confirmed_component_is_not_forgotten(seed):
    features, labels = draw_defects(8000, 48, class_count=2, defect_rate=0.0015, severity=7)
    run, curve = LearnerRun(features, labels, seed, label_error_rate=0), []
    run.save_labels(np.flatnonzero(labels))
    for _ in range(14):
        run.run_round(300)
        curve.append(measure_precisions(run, labels).mean())
    assert curve[-1] > max(*curve, 0.9) - 0.05


def assert_precision_stays_near_peak(defect_rate, seed, **options):
    features, labels = draw_defects(6000, 9, class_count=5, defect_rate=defect_rate, severity=5)
    run, curve = LearnerRun(features, labels, seed, **options), []
    for _ in range(18):
        run.run_round(300)
        curve.append(measure_precisions(run, labels).mean())
        assert curve[-1] > max(curve) - 0.05


@pytest.mark.parametrize("seed", range(6))
def test_precision_of_rare_classes_in_a_small_pool_stays_near_its_peak(seed):
    assert_precision_stays_near_peak(0.004, seed, label_error_rate=0)


def test_precision_of_classes_with_twelve_units_stays_near_its_peak():
    assert_precision_stays_near_peak(0.002, 1)


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="WRONG-9: with classes of about 12 units, some runs still fall below their peak",
)
def test_precision_of_classes_with_twelve_units_stays_near_its_peak_with_other_noise():
    for seed in range(10, 30):
        assert_precision_stays_near_peak(0.002, seed)


def test_first_sum_of_noise_does_not_block_a_class_with_few_features():
    features, labels = draw_defects(6000, 9, class_count=5, defect_rate=0.004, severity=5)
    precisions = []
    for seed in range(6):
        run = LearnerRun(features, labels, seed, label_error_rate=0)
        run.run_rounds(3, 300)
        precisions.append(measure_precisions(run, labels))
    assert np.mean(precisions) > 0.87


def test_48_versions_a_day_are_as_good_as_three(daily_precisions):
    assert np.all(measure_curve(42, [48] * 3) > daily_precisions[:3] - 0.03)


def test_ten_percent_wrong_labels_cost_little(daily_precisions):
    assert measure_curve(672, [12], label_error_rate=0.1)[0] > daily_precisions[3] - 0.05


@pytest.mark.parametrize(("class_count", "defect_rate"), [(2, 0.3), (10, 0.1)])
def test_common_classes_are_ranked_and_predicted(class_count, defect_rate):
    features, labels = draw_defects(20_000, 24, class_count, defect_rate)
    run = LearnerRun(features, labels)
    run.run_rounds(10, 400)
    assert measure_precisions(run, labels).min() > 0.9
    predicted = predict_probabilities(run.get_classifier(), features).argmax(axis=1)
    assert np.mean(predicted == labels) > 0.9


def test_corrections_of_two_swapped_classes_repair_the_model_within_the_budget():
    features, labels = draw_defects(20_000, defect_rate=0.03)
    run, rows = LearnerRun(features, labels, label_error_rate=0), np.flatnonzero(labels[:2000])
    run.labels[rows] = 3 - labels[rows]
    run.save_labels(np.arange(2000))
    run.run_round(0)
    assert measure_precisions(run, labels).max() < 0.5
    old_rho, old_budgets = run.get_label_rho(rows)
    run.labels[rows] = labels[rows]
    run.save_labels(rows)
    run.run_round(200)
    new_rho, new_budgets = run.get_label_rho(rows)
    assert np.all((old_rho < new_rho) & (new_rho <= old_budgets) & (new_budgets == old_budgets))
    run.run_rounds(10, 200)
    assert measure_precisions(run, labels).min() > 0.9


def test_noise_and_state_stay_bounded_over_many_versions():
    """A continuous stream has 2% wrong labels, and no frame of class 2 after its first rows."""
    features, labels = draw_defects(50_000, feature_count=16, severity=5)
    rows = np.flatnonzero((labels != 2) | (np.arange(len(labels)) < 20_000))
    features, labels = features[rows], labels[rows]
    run = LearnerRun(features, labels, privacy=PrivacySettings(unit_lifetime_days=5))
    run.run_rounds(6, 400, pool_size=20_000, days=0.5)
    before = measure_precisions(run, labels)
    assert before.min() > 0.9
    for pool_size in range(22_000, len(labels), 2000):
        run.run_rounds(20, pool_size=pool_size, days=0.1)
        assert np.all(measure_precisions(run, labels) > before - 0.03)
    assert len(run.get_classifier().biases) <= 6
