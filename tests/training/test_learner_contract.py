"""What the round protocol requires of the default learner."""

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from experiments.learning.central_run import CentralRun, create_settings, sum_blocks
from fedlabel.core import codec
from fedlabel.errors import InvalidInputError
from fedlabel.learning.interface import LearnerState
from fedlabel.learning.learner import create_learner
from fedlabel.learning.model.classifier import predict_probabilities
from fedlabel.learning.training import clustering
from tests.support.defect_data import draw_defects, measure_precisions, run_rounds


@pytest.fixture
def small_search(monkeypatch):
    monkeypatch.setattr(clustering, "MIN_POOL_COUNT", 0)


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
        create_learner(name, create_settings(4, 2, **fields))


@pytest.mark.parametrize(("feature_count", "class_count"), [(1, 2), (2, 64), (4096, 2)])
def test_extreme_sizes_give_valid_probabilities(feature_count, class_count):
    features, labels = draw_defects(1000, feature_count, class_count)
    features[:3] = np.array([[0], [3e38], [-3e38]])
    run = CentralRun(features, labels)
    run_rounds(run, 3, 200)
    probabilities = predict_probabilities(run.get_classifier(), features)
    assert probabilities.shape == (1000, class_count)
    np.testing.assert_allclose(probabilities.sum(axis=1), 1, atol=1e-5)


@settings(max_examples=40, deadline=None, derandomize=True)
@given(
    strategy=st.sampled_from(["default", "margin", "random"]),
    rho=st.sampled_from([0.02, 1.038, 60]),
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
def test_any_sequence_of_rounds_keeps_the_state_valid(strategy, rho, rounds):
    features, labels = draw_defects(15_000, feature_count=5, defect_rate=0.05)
    run, pool_size = CentralRun(features, labels, strategy=strategy, rho=rho), 0
    for added_count, pick_count, is_training_round, max_query_count in rounds:
        pool_size += added_count
        run.run_round(pool_size, pick_count, is_training_round, max_query_count=max_query_count)
        assert all(np.isfinite(array).all() for array in run.state.values())
        assert 1 <= len(run.learner.create_scorer(run.state).biases) <= 32


def test_learning_continues_after_an_abort_at_any_query(small_search):
    features, labels = draw_defects(8000, defect_rate=0.02)
    run = CentralRun(features, labels)
    for max_query_count in (5, 7, 4, 1, 2, 3, 5, 6, 7):
        run.run_round(len(labels), 200, max_query_count=max_query_count)
        run.run_round(len(labels), 200, max_query_count=2 * max_query_count + 2)
        run_rounds(run, 1, 200)
    assert measure_precisions(run, labels).min() > 0.9


def test_round_without_picks_or_labels_has_no_queries_and_keeps_the_scorer():
    features, labels = draw_defects(5000)
    run = CentralRun(features, labels)
    run_rounds(run, 2, 200)
    assert len(run.round_queries) <= 10
    scorer = codec.encode(run.learner.create_scorer(run.state))
    run.run_round(len(labels), 0, is_training_round=False)
    assert run.round_queries == []
    assert codec.encode(run.learner.create_scorer(run.state)) == scorer


def test_each_contribution_depends_only_on_its_own_row(monkeypatch, small_search):
    features, labels = draw_defects(4000, defect_rate=0.05)
    run, query_names = CentralRun(features, labels), set()

    def check_rows(method_name):
        compute_vectors = getattr(run.learner, method_name)

        def compute_checked_vectors(state, query, batch):
            query_names.add(query.name.split(".")[1])
            blocks = compute_vectors(state, query, batch)
            parts = [type(batch)(*(a[part] for a in batch)) for part in (slice(7), slice(7, None))]
            totals = [sum_blocks(compute_vectors(state, query, part))[0] for part in parts]
            np.testing.assert_allclose(sum(totals), sum_blocks(blocks)[0], rtol=1e-3, atol=1e-3)
            return blocks

        monkeypatch.setattr(run.learner, method_name, compute_checked_vectors)

    check_rows("compute_pool_vectors")
    check_rows("compute_label_vectors")
    run_rounds(run, 4)
    assert {"ranges", "clusters", "counts", "gradient", "pick_totals"} <= query_names


def test_decoded_state_continues_identically(small_search):
    features, labels = draw_defects(4000, feature_count=6)
    original, restored = CentralRun(features, labels), CentralRun(features, labels)
    run_rounds(original, 8)
    for _ in range(8):
        restored.state = codec.decode(codec.encode(restored.state), LearnerState)
        run_rounds(restored, 1)
    assert codec.encode(restored.state) == codec.encode(original.state)
