from types import SimpleNamespace

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from examples.likely_defect_strategy.likely_defect import LikelyDefectStrategy
from fedlabel.learning.interface import PickLimits
from fedlabel.learning.selection import strategies
from fedlabel.learning.selection.default_strategy import limit_by_class
from tests.support.defect_data import draw_defects
from tests.support.learner_run import LearnerRun

LIMITS = PickLimits(400, 51)
SMALL_LIMITS = PickLimits(200, 25)


@pytest.mark.parametrize("strategy", ["default", "margin", "random"])
def test_batches_have_the_expected_size_and_fill_the_limit(monkeypatch, strategy):
    features, labels = draw_defects(60_000, defect_rate=0.04)
    run, expected_counts, errors = LearnerRun(features, labels, strategy=strategy), [], []
    fetched_counts, compute_probabilities = [], run.learner.compute_pick_probabilities

    def count_fetched_units(state, batch):
        fetched_counts[-1] += len(batch.features)
        return compute_probabilities(state, batch)

    monkeypatch.setattr(run.learner, "compute_pick_probabilities", count_fetched_units)
    for _ in range(22):
        fetched_counts.append(0)
        rows = run.run_round(LIMITS, days=1 / 3)
        expected_counts.append(run.draw.pick_count)
        errors.append(len(rows) - run.draw.pick_count)
        assert 0 < fetched_counts[-1] < 50_000
    assert expected_counts == pytest.approx([LIMITS.max_count] * 22)
    assert np.abs(errors).max() < 3.5 * np.hypot(14, LIMITS.max_count**0.5)
    assert abs(sum(errors)) < 0.05 * sum(expected_counts)


@pytest.mark.parametrize("strategy", ["default", "margin", "random"])
def test_every_batch_fills_the_limit_without_a_class_limit(strategy):
    features, labels = draw_defects(20_000, defect_rate=0.04)
    run = LearnerRun(features, labels, strategy=strategy)
    for _ in range(8):
        rows = run.run_round(PickLimits(600), days=1 / 3)
        assert run.draw.pick_count == pytest.approx(600)
        assert abs(len(rows) - 600) < 3.5 * np.hypot(10, 600**0.5)


def count_class_picks(run, labels, round_count, limits, **options):
    """Return each round's picks of each defect class, and the round's class limit."""
    counts, class_limits = [], []
    for _ in range(round_count):
        rows = run.run_round(limits, days=1 / 3, **options)
        counts.append(np.bincount(labels[rows], minlength=labels.max() + 1)[1:])
        class_limits.append([limits.compute_exclusive_limit(run.draw.pick_count)])
    return np.array(counts), np.array(class_limits)


def compute_spare_count(limits):
    """One of nine sites has slots for three standard deviations of its load."""
    return 3 * (limits.class_limit + (limits.max_count - limits.class_limit) / 9) ** 0.5


@pytest.mark.parametrize("strategy", ["default", "margin"])
@pytest.mark.parametrize("severity", [4, 8])
def test_picks_of_one_class_stay_within_the_limit_from_its_first_label(strategy, severity):
    features, labels = draw_defects(60_000, feature_count=48, severity=severity)
    run = LearnerRun(features, labels, strategy=strategy)
    counts, class_limits = count_class_picks(run, labels, 12, LIMITS)
    assert np.all((counts.mean(axis=0) > 0.01 * 600) & (counts.mean(axis=0) < class_limits.mean()))
    assert np.max(counts - class_limits) < compute_spare_count(LIMITS), counts.T


@pytest.mark.parametrize("strategy", ["default", "margin"])
def test_unknown_defect_that_arrives_suddenly_stays_within_the_limit(strategy):
    features, labels = draw_defects(50_000, feature_count=48, defect_rate=0.02, severity=8)
    order = np.argsort(labels == 2, kind="stable")
    run, labels = LearnerRun(features[order], labels[order], strategy=strategy), labels[order]
    run.run_rounds(5, LIMITS, pool_size=np.sum(labels < 2), days=1 / 3)
    counts, class_limits = count_class_picks(run, labels, 8, LIMITS)
    # Once a separable class has been found, the frames at its boundary are normal.
    found_count = counts[:, 1].max() / 2 if strategy == "margin" else counts[:, 1].mean()
    assert found_count > 0.3 * class_limits.mean(), counts.T
    assert counts[:, 1].mean() < class_limits.mean(), counts.T
    assert np.max(counts - class_limits) < compute_spare_count(LIMITS), counts.T


@pytest.mark.parametrize("strategy", ["default", "margin"])
@pytest.mark.parametrize("round_count", [0, 2, 5])
def test_class_limit_of_zero_gives_no_class_more_than_its_share_of_the_pool(strategy, round_count):
    features, labels = draw_defects(20_000, feature_count=48, defect_rate=0.02, severity=8)
    run = LearnerRun(features, labels, strategy=strategy)
    run.run_rounds(round_count, LIMITS)
    limits = PickLimits(600, 0)
    rows = run.run_round(limits, is_training_round=False)
    assert run.draw.pick_count == pytest.approx(600)
    assert np.bincount(labels[rows], minlength=3)[1:].max() < 12 + 3 * 12**0.5


@pytest.mark.parametrize("feature_count", [8, 64])
def test_unknown_defect_that_fills_the_outer_bands_stays_within_the_limit(feature_count):
    features, labels = draw_defects(40_000, feature_count, class_count=2, severity=12)
    counts, limits = [], []
    for seed in range(4):
        run = LearnerRun(features, labels, seed)
        counts.append(labels[run.run_round(SMALL_LIMITS)].sum())
        limits.append(SMALL_LIMITS.class_limit)
    assert 0.3 * np.mean(limits) < np.mean(counts) < 1.3 * np.mean(limits)


@pytest.mark.parametrize("pool_size", [150, 600])
def test_tiny_pool_gets_picks_in_its_first_round(pool_size):
    features, labels = draw_defects(pool_size, defect_rate=0.05)
    counts = [len(LearnerRun(features, labels, seed).run_round(42)) for seed in range(12)]
    assert min(counts) > 0
    assert 30 < np.mean(counts) < 55


@given(st.integers(0, 2**32), st.floats(0, 3000), st.floats(0, 200))
def test_picks_that_one_class_may_not_take_go_to_the_others(seed, count, class_limit):
    rng = np.random.default_rng(seed)
    classes, purities = rng.integers(1, 5, 12), rng.uniform(0.1, 1.25, 12)
    weights = rng.uniform(0.1, 3, 12) * (rng.random(12) < 0.8)
    model = SimpleNamespace(components=SimpleNamespace(classes=classes))
    counts = limit_by_class(model, weights, purities, count, class_limit)
    class_counts = np.bincount(classes, counts * purities)[classes[weights > 0]]
    assert counts.sum() < count + 1e-6
    assert np.all(class_counts < class_limit + 1e-6)
    assert counts.sum() > count - 1e-6 or np.all(class_counts > class_limit - 1e-6)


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


def test_new_strategy_does_not_pick_from_the_tails_of_the_old_one():
    features, labels = draw_defects(12_000, feature_count=8, defect_rate=0.05)
    run = LearnerRun(features, labels, learner_options={"max_fetched_count": 2000})
    run.run_rounds(4, 150)
    run.federation = replace(run.federation, strategy="random")
    rows = run.run_round(200, is_training_round=False)
    assert np.mean(labels[rows] > 0) < 0.15
