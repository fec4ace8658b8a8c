"""The index in the default learner, on a pool whose defect is a small cluster among larger ones."""

from unittest.mock import patch

import numpy as np
import pytest
from msgspec.structs import replace

from fedlabel.learning.index import fitting
from fedlabel.learning.index.fitting import QUERY_PREFIX, IndexFit
from fedlabel.learning.index.regions import RegionTable
from fedlabel.learning.index.testing import RegionTests
from fedlabel.learning.interface import PickLimits
from fedlabel.learning.sections import has_section, read_section
from fedlabel.services.site.rounds.pool_sums import ExactSum, PoolReader
from tests.support.defect_data import measure_precisions
from tests.support.learner_contract import PerturbedRun, check_row_independence
from tests.support.learner_run import LearnerRun

UNIT_COUNT = 50_000
LIMITS = PickLimits(200, 25)
DISABLED = {"region_test_share": 0}
FIT_ROUND_COUNT = 28


@pytest.fixture(autouse=True)
def lower_min_fit_count(monkeypatch):
    monkeypatch.setattr(fitting, "MIN_FIT_COUNT", 0.8 * UNIT_COUNT)


def draw_pool(unit_count=UNIT_COUNT, first_defect_row=0, defect_rate=0.003):
    """The defect is the cluster nearest to the mean. 5% of the units are harmless outliers."""
    rng = np.random.default_rng(0)
    centers = rng.normal(0, 1.5, (13, 26)) * np.append(0.6, np.ones(12))[:, None]
    labels = (rng.random(unit_count) < defect_rate) & (np.arange(unit_count) >= first_defect_row)
    scales = np.where(labels, 0.5, np.where(rng.random(unit_count) < 0.05, 3, 1))
    features = centers[np.where(labels, 0, rng.integers(1, 13, unit_count))]
    features += scales[:, None] * rng.normal(size=features.shape)
    return features.astype(np.float32), labels.astype(int)


def list_index_queries(run):
    queries = [query for step in run.round_steps for query in step]
    return [query for query in queries if query.name.startswith(QUERY_PREFIX)]


def run_idle_rounds(run, round_count=FIT_ROUND_COUNT, **options):
    """Return the names of the index's queries."""
    names = []
    for _ in range(round_count):
        run.run_round(0, is_training_round=False, **options)
        names += [query.name for query in list_index_queries(run)]
    return names


def start_run(run_type=LearnerRun, **settings):
    run = run_type(*draw_pool(), **settings)
    run.run_round(LIMITS)
    return run


@pytest.mark.parametrize(("options", "is_found"), [({}, True), (DISABLED, False)])
def test_only_the_index_finds_a_defect_that_is_no_outlier(options, is_found):
    run = start_run(learner_options=options)
    run_idle_rounds(run)
    batches = run.run_rounds(6, LIMITS)
    _, labels = draw_pool()
    (precision,) = measure_precisions(run, labels)
    assert precision > 0.9 if is_found else precision < 0.3
    assert np.mean(list(map(len, batches))) == pytest.approx(LIMITS.max_count, rel=0.15)
    # A threshold's noise and the sampling give one batch's count a deviation of about 8.
    largest_counts = np.sort([labels[rows].sum() for rows in batches])[-2:]
    assert largest_counts.mean() < 1.25 * LIMITS.class_limit


def test_index_keeps_the_contract_of_a_learner(monkeypatch):
    run = start_run(PerturbedRun)
    names = check_row_independence(monkeypatch, run)
    run_idle_rounds(run)
    for _ in range(6):
        run.run_round(LIMITS)
        assert all(query in run.round_steps[0] for query in list_index_queries(run))
    assert {"index_cells", "index_leaves", "index_survey", "tested_labels", "picks"} <= names
    assert read_section(run.state, RegionTests).named_count


def test_later_fit_reads_only_new_units_and_finds_their_defect():
    features, labels = draw_pool(2 * UNIT_COUNT, UNIT_COUNT, defect_rate=0.008)
    run = LearnerRun(features, labels)
    run.run_round(LIMITS, UNIT_COUNT)
    run_idle_rounds(run, pool_size=UNIT_COUNT)
    run.run_rounds(9, 0, pool_size=UNIT_COUNT, is_training_round=False, days=1)
    run_idle_rounds(run, 3, pool_size=UNIT_COUNT)
    first_charge = run.site.public.cohorts.charges[0]
    assert run_idle_rounds(run, 1) == []  # This round admits the new units.
    assert set(run_idle_rounds(run, 12)) == {"index_count", "index_leaves"}
    assert run.site.public.cohorts.charges[0] == first_charge
    assert run_idle_rounds(run, 2) == ["index_pool", "index_survey"]
    run.run_rounds(6, LIMITS)
    assert measure_precisions(run, labels).min() > 0.9


@pytest.mark.parametrize("query_name", ["index_cells", "index_leaves", "index_survey"])
def test_outage_of_all_workers_only_delays_the_index(query_name):
    compute_sum, failures = PoolReader.compute_sum, []

    async def fail_once(reader, state, query):
        if query.name != query_name or failures:
            return await compute_sum(reader, state, query)
        failures.append(query)
        return ExactSum(np.zeros(query.get_length(), np.int64))

    run = start_run()
    with patch.object(PoolReader, "compute_sum", fail_once):
        run_idle_rounds(run)
    assert failures
    run.run_round(0, is_training_round=False, days=1)
    run_idle_rounds(run)
    run.run_rounds(6, LIMITS)
    assert measure_precisions(run, draw_pool()[1]).min() > 0.9


def test_aborted_rounds_leave_the_histograms_their_budget():
    run = start_run()
    for _ in range(FIT_ROUND_COUNT):
        run.run_round(0, is_training_round=False, max_step_count=1)
        run.run_round(0, is_training_round=False)
    assert has_section(run.state, RegionTable)
    assert len(run.run_round(LIMITS)) == pytest.approx(LIMITS.max_count, rel=0.3)


def test_tests_continue_with_a_new_class_and_end_with_the_option():
    run = start_run()
    run_idle_rounds(run)
    run.run_round(LIMITS)
    assert run.draw.tails.regions == run.round_steps[-1][0].tails.regions != ()
    run.federation = replace(run.federation, classes=(*run.federation.classes, "added"))
    run.run_rounds(2, LIMITS)
    assert read_section(run.state, RegionTests).rows.log_likelihoods.shape[1] == 2
    assert run.draw.tails.regions
    run.federation = replace(run.federation, learner_options=DISABLED)
    run.run_round(LIMITS)
    assert run.draw.pick_count == pytest.approx(LIMITS.max_count)
    assert not run.draw.tails.regions


@pytest.mark.parametrize(("unit_count", "strategy"), [(8000, "default"), (UNIT_COUNT, "random")])
def test_small_pool_and_other_strategies_get_no_index(unit_count, strategy):
    run = LearnerRun(*draw_pool(unit_count), strategy=strategy)
    run.run_round(LIMITS)
    assert run_idle_rounds(run, 3) == []
    assert not has_section(run.state, IndexFit)
