"""What the round protocol requires of the default learner."""

import itertools

import msgspec
import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from fedlabel.core import codec
from fedlabel.core.accounting import charge_to_rho
from fedlabel.core.contribution import sum_contributions
from fedlabel.core.mechanisms.sums import SampleQuery
from fedlabel.errors import InvalidInputError
from fedlabel.learning.hyperparameters import Hyperparameters
from fedlabel.learning.interface import LearnerSettings, LearnerState, PickLimits
from fedlabel.learning.learner import create_learner
from fedlabel.learning.model.classifier import predict_probabilities
from tests.support.defect_data import draw_defects, measure_precisions
from tests.support.learner_contract import PerturbedRun, check_row_independence
from tests.support.learner_run import LearnerRun

STRATEGIES = ["default", "margin", "random"]


@pytest.mark.parametrize(
    ("name", "fields", "message"),
    [
        ("other", {}, "installed learners"),
        ("default", {"strategy": "other"}, "installed strategies"),
        ("default", {"options": {"speed": 1.0}}, "speed.*learning_rate"),
        ("default", {"options": {"learning_rate": -1.0}}, "learning_rate"),
    ],
)
def test_invalid_configuration_is_refused(name, fields, message):
    with pytest.raises(InvalidInputError, match=message):
        create_learner(name, LearnerSettings(4, 2, 0.1, 0.2, 0.6, 1.1, **fields))


@pytest.mark.parametrize(("feature_count", "class_count"), [(1, 2), (2, 64), (4096, 2)])
def test_extreme_sizes_give_valid_probabilities(feature_count, class_count):
    features, labels = draw_defects(1000, feature_count, class_count)
    features[:3] = np.array([[0], [3e38], [-3e38]])
    run = LearnerRun(features, labels)
    run.run_rounds(3, 200)
    probabilities = predict_probabilities(run.get_classifier(), features)
    assert probabilities.shape == (1000, class_count)
    np.testing.assert_allclose(probabilities.sum(axis=1), 1, atol=1e-5)


@settings(max_examples=40, deadline=None, derandomize=True)
@given(
    strategy=st.sampled_from(STRATEGIES),
    epsilon=st.sampled_from([0.1, 1, 8, 120]),
    rounds=st.lists(
        st.tuples(
            st.sampled_from([0, 1, 30, 400, 1500]),
            st.sampled_from([0, 1, 42, 2000]),
            st.booleans(),
            st.none() | st.integers(0, 20),
        ),
        min_size=4,
        max_size=10,
    ),
)
def test_any_sequence_of_rounds_keeps_the_state_valid(strategy, epsilon, rounds):
    features, labels = draw_defects(15_000, feature_count=5, defect_rate=0.05)
    run, pool_size = LearnerRun(features, labels, strategy=strategy, epsilon=epsilon), 0
    for added_count, pick_count, is_training_round, max_step_count in rounds:
        pool_size += added_count
        run.run_round(pick_count, pool_size, is_training_round, max_step_count=max_step_count)
        assert all(np.isfinite(array).all() for array in run.state.values())
        assert 1 <= len(run.learner.create_scorer(run.state).biases) <= 32


def test_learning_continues_after_an_abort_at_any_query():
    features, labels = draw_defects(8000, defect_rate=0.02)
    run = LearnerRun(features, labels)
    for max_step_count in (5, 7, 4, 1, 2, 3, 5, 6, 7):
        run.run_round(200, max_step_count=max_step_count)
        run.run_round(200, max_step_count=2 * max_step_count + 2)
        run.run_rounds(1, 200)
    assert measure_precisions(run, labels).min() > 0.9


def test_round_without_picks_or_labels_has_no_queries_and_keeps_the_scorer():
    features, labels = draw_defects(5000)
    run = LearnerRun(features, labels)
    run.run_rounds(2, 200)
    assert len(run.round_steps) <= 10
    scorer = codec.encode(run.learner.create_scorer(run.state))
    run.run_round(0, is_training_round=False)
    assert run.round_steps == []
    assert codec.encode(run.learner.create_scorer(run.state)) == scorer


@pytest.mark.parametrize(("feature_count", "pick_count"), [(12, 500), (48, 42), (48, 500)])
def test_sites_clip_little_of_what_the_learner_contributes(monkeypatch, feature_count, pick_count):
    requested_rho, charged_rho = [], []

    def record_charges(blocks, limits):
        vector, charges = sum_contributions(blocks, limits)
        requested_rho.extend((left**2).sum(1) @ (right**2).sum(1) / 2 for left, right in blocks)
        charged_rho.append(charge_to_rho(charges.sum(dtype=float)))
        return vector, charges

    monkeypatch.setattr("fedlabel.core.mechanisms.sums.sum_contributions", record_charges)
    run = LearnerRun(*draw_defects(12_000, feature_count, defect_rate=0.03, severity=4))
    run.run_round(pick_count)
    del requested_rho[:], charged_rho[:]  # The encoder fit would outweigh all later sums.
    run.run_rounds(8, pick_count)
    assert 0.95 < sum(charged_rho) / sum(requested_rho) < 1.001


def test_ordinary_round_has_one_learner_step():
    features, labels = draw_defects(30_000, defect_rate=0.05)
    run, step_counts = LearnerRun(features, labels), []
    run.run_rounds(3, 700)
    run.run_rounds(2)
    for _ in range(30):
        assert len(run.run_round(42))
        step_counts.append(len(run.round_steps))
    assert np.mean(np.equal(step_counts, 1)) >= 0.75
    assert np.mean(step_counts) < 1.5


def test_later_encoder_fit_adds_no_step_and_delays_no_picks():
    features, labels = draw_defects(30_000, defect_rate=0.02)
    run, fit_query_count = LearnerRun(features, labels), 0
    run.run_rounds(3, 200, pool_size=8000)
    old = run.get_classifier().embedding
    for _ in range(25):
        assert len(run.run_round(60)) > 20
        for step in run.round_steps:
            is_fit_query = [isinstance(query, SampleQuery) for query in step]
            assert not all(is_fit_query)
            fit_query_count += sum(is_fit_query)
    assert fit_query_count > 10
    assert not np.array_equal(run.get_classifier().embedding.projection, old.projection)


@pytest.mark.parametrize(("strategy", "feature_count"), [("default", 24), ("margin", 5)])
def test_each_contribution_depends_only_on_its_own_row(monkeypatch, strategy, feature_count):
    features, labels = draw_defects(4000, feature_count, defect_rate=0.05)
    run = LearnerRun(features, labels, strategy=strategy)
    names = check_row_independence(monkeypatch, run)
    run.run_rounds(4, PickLimits(200, 25))
    assert {"ranges", "cells", "cluster", "labels", "calibration", "picks"} <= names


@pytest.mark.parametrize("feature_count", [3, 48, 200])
def test_planned_steps_survive_floating_point_differences_between_machines(feature_count):
    features, labels = draw_defects(9000, feature_count, defect_rate=0.05)
    run = PerturbedRun(features, labels)
    run.run_rounds(3, PickLimits(400, 51), pool_size=2500)
    old = run.get_classifier().embedding
    run.run_rounds(32)
    assert not np.array_equal(run.get_classifier().embedding.projection, old.projection)


@pytest.mark.parametrize("strategies", list(itertools.permutations(STRATEGIES, 2)))
@pytest.mark.parametrize("is_training_round", [False, True])
def test_round_after_a_strategy_change_has_the_expected_picks(strategies, is_training_round):
    features, labels = draw_defects(8000, feature_count=8, defect_rate=0.05)
    run = LearnerRun(features, labels, strategy=strategies[0])
    run.run_rounds(4, 200)
    run.federation = replace(run.federation, strategy=strategies[1])
    rows = run.run_round(200, is_training_round=is_training_round)
    assert len(rows) == pytest.approx(200, abs=80)


def list_option_bounds():
    fields = msgspec.inspect.type_info(Hyperparameters).fields
    return {field.name: st.sampled_from([field.type.ge, field.type.le]) for field in fields}


@pytest.mark.filterwarnings("error::RuntimeWarning")
@settings(max_examples=25, deadline=None, derandomize=True)
@given(options=st.fixed_dictionaries({}, optional=list_option_bounds()))
def test_extreme_hyperparameters_keep_the_state_valid(options):
    features, labels = draw_defects(2000, feature_count=5, defect_rate=0.1)
    run = LearnerRun(features, labels, learner_options=options)
    for pick_count in 200, 200, 1, 200, 42, 42:
        run.run_round(pick_count)
        assert all(np.isfinite(array).all() for array in run.state.values())


def test_decoded_state_continues_identically():
    features, labels = draw_defects(4000, feature_count=6)
    original, restored = LearnerRun(features, labels), LearnerRun(features, labels)
    original.run_rounds(8)
    for _ in range(8):
        restored.state = codec.decode(codec.encode(restored.state), LearnerState)
        restored.run_round(42)
    assert codec.encode(restored.state) == codec.encode(original.state)
