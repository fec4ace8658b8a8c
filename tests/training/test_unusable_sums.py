"""The learner keeps its state if a sum holds no signal, and bounds the effect of a large one."""

from unittest.mock import patch

import numpy as np
import pytest

from fedlabel.core.accounting import Purpose, compute_budgets
from fedlabel.core.mechanisms.sums import CohortQuery, SampleQuery
from fedlabel.learning.model.classifier import predict_probabilities
from fedlabel.learning.sections import read_section
from fedlabel.learning.training.encoder_fitting import EncoderFit
from fedlabel.services.site.rounds.pool_sums import ExactSum, PoolReader
from tests.support.defect_data import measure_precisions
from tests.support.learner_run import LearnerRun

IMPORTED_ROWS = np.arange(-1000, 0)


def create_run(pool_size, feature_count, normal_count=0, seed=0, mean=298):
    """The rows are the pool, `normal_count` normal frames, and `IMPORTED_ROWS`."""
    rng = np.random.default_rng(seed)
    defect_rates = np.repeat([0.03, 0, 0.3], [pool_size, normal_count, len(IMPORTED_ROWS)])
    row_count = len(defect_rates)
    labels = rng.integers(1, 3, row_count) * (rng.random(row_count) < defect_rates)
    features = rng.normal(size=(row_count, feature_count))
    features[:, :2] += 6 * np.eye(3)[labels, 1:]
    return LearnerRun((mean + 2 * features).astype(np.float32), labels, seed, label_error_rate=0)


def measure_min_precision(run):
    return measure_precisions(run, run.labels).min()


def list_fit_steps(run):
    return [item.name for step in run.round_steps for item in step if isinstance(item, SampleQuery)]


def simulate_outage(first_query_name):
    """From the first query of that name on, no shard answers."""
    compute_sum, is_down = PoolReader.compute_sum, False

    async def compute_partial_sum(reader, state, query):
        nonlocal is_down
        is_down |= getattr(query, "name", None) == first_query_name
        if is_down:
            return ExactSum(np.zeros(query.get_length(), np.int64))
        return await compute_sum(reader, state, query)

    return patch.object(PoolReader, "compute_sum", compute_partial_sum)


def test_labels_imported_before_the_first_fit_train_the_first_version():
    run = create_run(12_000, 64)
    run.save_labels(IMPORTED_ROWS)
    run.run_rounds(3, pool_size=0)
    run.run_round(42, 12_000)
    assert measure_min_precision(run) > 0.9
    assert run.site.public.published_lineage.version == 1
    assert run.site.public.published_lineage.rounds == [0, 1, 2, 3]


def test_pool_that_is_too_small_for_a_fit_gets_picks_and_a_model():
    run = create_run(120, 32, mean=0)
    run.save_labels(IMPORTED_ROWS)
    assert len(run.run_round(42, 120))
    assert read_section(run.state, EncoderFit).is_first
    assert run.site.public.published_lineage.version == 1
    assert measure_min_precision(run) > 0.9


@pytest.mark.parametrize(
    ("pool_size", "feature_count", "mean"),
    [
        (350, 8, 0),
        (700, 32, 0),
        (1500, 128, 0),
        (400, 32, 70),
        (1000, 32, 298),
        (1500, 128, 298),
    ],
)
def test_first_fit_on_a_small_pool_gives_a_usable_model(pool_size, feature_count, mean):
    run = create_run(4000, feature_count, mean=mean)
    run.save_labels(IMPORTED_ROWS)
    run.run_round(42, pool_size)
    assert measure_min_precision(run) > 0.9


def test_first_fit_on_a_small_pool_tolerates_sparse_binary_and_constant_features():
    run, rng = create_run(4000, 32), np.random.default_rng(1)
    run.features[:, -4:] = rng.random((len(run.labels), 4)) < [0, 0.05, 0.3, 0.5]
    run.save_labels(IMPORTED_ROWS)
    run.run_round(42, 1000)
    assert read_section(run.state, EncoderFit).unlocated_features
    assert measure_min_precision(run) > 0.9


@pytest.mark.parametrize("mean", [0, 298])
def test_labels_that_trained_before_the_first_fit_train_again_after_it(mean):
    run = create_run(12_000, 64, mean=mean)
    run.save_labels(IMPORTED_ROWS)
    run.run_rounds(60, 1, pool_size=120)
    assert read_section(run.state, EncoderFit).is_first
    for _ in range(3):
        run.run_round(42, 12_000)
        assert measure_min_precision(run) > 0.9


def test_pool_is_counted_again_after_an_outage_during_its_first_count():
    run = create_run(12_000, 32)
    run.save_labels(IMPORTED_ROWS)
    with simulate_outage("new_units"):
        run.run_round(42, 12_000)
    run.run_round(42, 12_000)
    assert measure_min_precision(run) > 0.9


@pytest.mark.parametrize(
    ("query_name", "round_days"), [("ranges", 1 / 48), ("ranges", 1), ("variance", 1 / 48)]
)
def test_fit_resumes_after_an_outage_of_all_shards(query_name, round_days):
    run = create_run(35_000, 32)
    with simulate_outage(query_name):
        run.run_rounds(3, pool_size=35_000, days=round_days)
    run.save_labels(IMPORTED_ROWS)
    run.run_round(42, 35_000)
    assert measure_min_precision(run) > 0.9
    assert list_fit_steps(run)[:1] == [query_name]


def test_retry_of_an_aborted_fit_plans_only_sums_that_its_units_can_pay():
    run = create_run(12_000, 32)
    run.run_round(42, 12_000)
    step_count = 1 + list_fit_steps(run).index("final_covariance")
    run = create_run(12_000, 32)
    run.run_round(42, 12_000, max_step_count=step_count)
    earlier_charge = run.site.public.cohorts.charges[0]
    run.run_round(200, 12_000)
    charges = [
        item.charge for step in run.round_steps for item in step if isinstance(item, CohortQuery)
    ]
    assert run.site.public.cohorts.charges[0] == earlier_charge + sum(charges)
    budget = compute_budgets(run.federation.privacy)[Purpose.STATISTICS]
    assert run.site.public.cohorts.charges.max() < 0.9 * budget


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="WRONG-7: an abort that cannot wait, as for an eviction, repeats sums of the fit",
)
def test_retry_of_an_aborted_fit_repeats_no_opened_sum():
    run = create_run(3000, 32)
    run.run_round(42, 3000)
    expected_steps = list_fit_steps(run)
    run = create_run(3000, 32)
    run.run_round(42, 3000, max_step_count=1 + expected_steps.index("final_covariance"))
    opened_steps = list_fit_steps(run)
    run.run_round(42, 3000)
    assert opened_steps + list_fit_steps(run) == expected_steps


def test_state_without_the_newer_fit_fields_continues_its_fit():
    run = create_run(12_000, 32)
    run.run_round(42, 12_000, max_step_count=6)
    new_names = {"EncoderFit.start_round_index", "EncoderFit.suspension_age_days"}
    new_names |= {"EncoderFit.unlocated_features"}
    run.state = {name: array for name, array in run.state.items() if name not in new_names}
    run.save_labels(IMPORTED_ROWS)
    run.run_round(42, 12_000)
    assert measure_min_precision(run) > 0.9


@pytest.mark.parametrize("fill_value", [1.8e18, 9.96921e36, -3.4028235e38])
def test_constant_feature_of_any_magnitude_is_harmless(fill_value):
    run = create_run(18_000, 16)
    run.features[:, -1] = fill_value
    run.save_labels(IMPORTED_ROWS)
    for _ in range(4):
        run.run_round(42, 18_000)
        assert measure_min_precision(run) > 0.9


@pytest.mark.parametrize("seed", [0, 1])
def test_large_import_of_normal_labels_keeps_precision_and_recall(seed):
    run = create_run(18_000, 16, normal_count=20_000, seed=seed)
    run.save_labels(IMPORTED_ROWS[:200])
    run.run_rounds(12, pool_size=18_000)
    run.save_labels(np.arange(18_000, 38_000))
    for _ in range(3):
        run.run_round(42, 18_000)
        probabilities = predict_probabilities(run.get_classifier(), run.features[run.labels > 0])
        assert measure_min_precision(run) > 0.9
        assert np.mean(probabilities[:, 0] < 0.8) > 0.9


def test_state_without_averaged_weights_keeps_its_model_and_trains_on():
    run = create_run(12_000, 32)
    run.save_labels(IMPORTED_ROWS)
    run.run_round(42, 12_000)
    old_state = {name: array for name, array in run.state.items() if "Average." not in name}
    assert len(old_state) < len(run.state)
    run.state = old_state
    assert measure_min_precision(run) > 0.9
    run.run_round(42, 12_000)
    assert measure_min_precision(run) > 0.9
