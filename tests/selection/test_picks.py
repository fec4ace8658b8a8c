import numpy as np
import pytest

from examples.likely_defect_strategy.likely_defect import LikelyDefectStrategy
from fedlabel.learning.interface import PickLimits
from fedlabel.learning.selection import strategies
from tests.support.defect_data import draw_defects
from tests.support.learner_run import LearnerRun

LIMITS = PickLimits(600, np.array([90.0]), np.array([1 / 9]))
SMALL_LIMITS = PickLimits(300, np.array([45.0]), np.array([1 / 9]))


@pytest.mark.parametrize("strategy", ["default", "margin", "random"])
def test_late_batches_fill_the_limit_and_have_the_expected_size(strategy):
    features, labels = draw_defects(60_000)
    run, errors = LearnerRun(features, labels, strategy=strategy), []
    for _ in range(8):
        rows = run.run_round(LIMITS, days=1 / 3)
        assert run.forecast.pick_count == LIMITS.max_count
        errors.append(len(rows) - run.forecast.pick_count)
    assert np.abs(errors).max() < 3.5 * np.hypot(10, 600**0.5)


@pytest.mark.parametrize("strategy", ["default", "margin"])
def test_picks_of_one_class_stay_within_the_exclusive_limit(strategy):
    features, labels = draw_defects(60_000, feature_count=48, defect_rate=0.01, severity=4)
    run = LearnerRun(features, labels, strategy=strategy)
    batches = run.run_rounds(12, LIMITS, days=1)
    counts = np.array([np.bincount(labels[rows], minlength=3)[1:] for rows in batches[1:]])
    limit = LIMITS.compute_exclusive_limit(600)
    assert np.all((counts.mean(axis=0) > 0.01 * 600) & (counts.mean(axis=0) < limit))
    if strategy == "default":  # docs/learning.md states the higher peak of `margin`.
        # A site's capacity leaves three standard deviations of its load unused.
        assert counts.max() < limit + 3 * LIMITS.site_capacities[0] ** 0.5


@pytest.mark.parametrize("feature_count", [8, 64])
def test_unknown_defect_that_fills_the_outer_bands_stays_within_the_limit(feature_count):
    features, labels = draw_defects(40_000, feature_count, class_count=2, severity=12)
    counts, limits = [], []
    for seed in range(4):
        run = LearnerRun(features, labels, seed)
        counts.append(labels[run.run_round(SMALL_LIMITS)].sum())
        limits.append(run.forecast.exclusive_count)
    assert 0.3 * np.mean(limits) < np.mean(counts) < 1.3 * np.mean(limits)


@pytest.mark.parametrize("pool_size", [150, 600])
def test_tiny_pool_gets_picks_in_its_first_round(pool_size):
    features, labels = draw_defects(pool_size, defect_rate=0.05)
    counts = [len(LearnerRun(features, labels, seed).run_round(42)) for seed in range(12)]
    assert min(counts) > 0
    assert 30 < np.mean(counts) < 55


def test_random_strategy_ignores_the_model():
    features, labels = draw_defects(30_000, defect_rate=0.05)
    run = LearnerRun(features, labels, strategy="random")
    run.run_rounds(5, 1000)
    assert run.is_labeled.sum() == pytest.approx(5000, abs=300)
    assert np.mean(labels[run.is_labeled] > 0) == pytest.approx(0.1, abs=0.015)


def test_example_strategy_picks_mostly_defects(monkeypatch):
    monkeypatch.setitem(strategies._STRATEGIES, "likely-defect", LikelyDefectStrategy)
    features, labels = draw_defects(20_000, defect_rate=0.03)
    run = LearnerRun(features, labels, strategy="likely-defect")
    run.save_labels(np.arange(2000))
    rows = np.concatenate([run.run_round(200) for _ in range(3)])
    assert 0.5 < np.mean(labels[rows] > 0) < 0.85
