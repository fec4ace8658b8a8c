"""What the round protocol requires of the default learner."""

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedlabel.core import codec
from fedlabel.errors import InvalidInputError
from fedlabel.learning.interface import LearnerSettings, LearnerState
from fedlabel.learning.learner import create_learner
from fedlabel.learning.model.classifier import predict_probabilities
from tests.support.defect_data import draw_defects, measure_precisions
from tests.support.learner_run import LearnerRun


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
    strategy=st.sampled_from(["default", "margin", "random"]),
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
    assert sum(map(len, run.round_steps)) <= 10
    scorer = codec.encode(run.learner.create_scorer(run.state))
    run.run_round(0, is_training_round=False)
    assert run.round_steps == []
    assert codec.encode(run.learner.create_scorer(run.state)) == scorer


def sum_blocks(blocks):
    return np.concatenate([(left.T @ right).ravel() for left, right in blocks])


def test_each_contribution_depends_only_on_its_own_row(monkeypatch):
    features, labels = draw_defects(4000, defect_rate=0.05)
    run, query_names = LearnerRun(features, labels), set()

    def check_rows(method_name):
        compute_vectors = getattr(run.learner, method_name)

        def compute_checked_vectors(state, query, batch):
            query_names.add(query.name)
            blocks = compute_vectors(state, query, batch)
            parts = [type(batch)(*(a[part] for a in batch)) for part in (slice(7), slice(7, None))]
            totals = [sum_blocks(compute_vectors(state, query, part)) for part in parts]
            np.testing.assert_allclose(sum(totals), sum_blocks(blocks), rtol=1e-3, atol=1e-3)
            return blocks

        monkeypatch.setattr(run.learner, method_name, compute_checked_vectors)

    check_rows("compute_pool_vectors")
    check_rows("compute_label_vectors")
    run.run_rounds(4)
    assert {"ranges", "cells", "labels", "calibration"} <= query_names


def test_decoded_state_continues_identically():
    features, labels = draw_defects(4000, feature_count=6)
    original, restored = LearnerRun(features, labels), LearnerRun(features, labels)
    original.run_rounds(8)
    for _ in range(8):
        restored.state = codec.decode(codec.encode(restored.state), LearnerState)
        restored.run_round(42)
    assert codec.encode(restored.state) == codec.encode(original.state)
