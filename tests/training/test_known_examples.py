"""The search that a few imported examples start. Simulated experts label its picks."""

import numpy as np
import pytest

from fedlabel.core.mechanisms.sums import LabelQuery
from fedlabel.learning.interface import PickLimits
from fedlabel.learning.search_state import Searches
from fedlabel.learning.sections import read_section
from fedlabel.learning.training import search
from tests.support.defect_data import measure_precisions
from tests.support.learner_run import LearnerRun

POOL_SIZE = 200_000
EXAMPLE_COUNT = 10
LIMITS = PickLimits(400, class_limit=25)
FEATURE_COUNT = 48


def create_run(defect_count, seed, class_count=3, **options):
    """The defects are no outliers. Each class's examples follow the pool."""
    rng = np.random.default_rng(seed)
    defects = np.arange(1, class_count)
    labels = np.pad(defects.repeat(defect_count), (POOL_SIZE - len(defects) * defect_count, 0))
    labels = np.append(rng.permutation(labels), defects.repeat(EXAMPLE_COUNT))
    features = rng.normal(size=(len(labels), FEATURE_COUNT))
    features[labels == 0] *= rng.lognormal(0, 0.2, (np.sum(labels == 0), 1))
    features[labels > 0] *= 0.6
    features[labels > 0] += 5.5 * np.eye(FEATURE_COUNT)[labels[labels > 0]]
    options["learner_options"] = {"region_test_share": 0}
    run = LearnerRun(features.astype(np.float32), labels, seed, **options)
    run.labels[POOL_SIZE:] = labels[POOL_SIZE:]
    return run, labels


def run_batches(run, count, limits=LIMITS):
    return run.run_rounds(count, limits, pool_size=POOL_SIZE, days=limits.max_count / 500)


def import_examples(run, labels, classes=(1,)):
    rows = POOL_SIZE + np.flatnonzero(np.isin(labels[POOL_SIZE:], classes))
    run.save_labels(rows)
    return rows


def get_purities(run):
    return read_section(run.state, Searches).columns.purities


@pytest.mark.parametrize("seed", range(3))
def test_examples_lead_to_the_rare_defects_of_their_class(seed):
    run, labels = create_run(40, seed)
    run_batches(run, 2)
    import_examples(run, labels)
    picks = np.concatenate(run_batches(run, 4))
    assert np.sum(labels[picks] == 1) > 20 > 4 * np.sum(labels[picks] == 2)
    assert measure_precisions(run, labels)[0] > 0.7


def test_examples_of_several_classes_in_one_file_each_start_a_search():
    run, labels = create_run(40, seed=0, class_count=5)
    run_batches(run, 2)
    import_examples(run, labels, (1, 2, 3, 4))
    run_batches(run, 5)
    assert measure_precisions(run, labels).min() > 0.6


def test_examples_from_before_the_first_round_start_a_search():
    run, labels = create_run(40, seed=0)
    import_examples(run, labels)
    run_batches(run, 6)
    assert measure_precisions(run, labels)[0] > 0.7


def test_search_with_small_batches_adds_no_label_sum():
    run, labels = create_run(40, seed=0)
    run_batches(run, 2)
    run_batches(run, 1, PickLimits(60, class_limit=4))
    import_examples(run, labels)
    for _ in range(30):
        run_batches(run, 1, PickLimits(60, class_limit=4))
        assert sum(isinstance(query, LabelQuery) for query in sum(run.round_steps, ())) == 1
    assert measure_precisions(run, labels)[0] > 0.7


@pytest.mark.parametrize("seed", range(3))
def test_search_for_a_common_defect_exceeds_the_class_limit_in_one_batch_only(seed):
    run, labels = create_run(2000, seed, class_count=2)
    run_batches(run, 1)
    import_examples(run, labels)
    first_count, *counts = (np.sum(labels[rows] == 1) for rows in run_batches(run, 4))
    assert first_count < 5 * LIMITS.class_limit
    assert max(counts) < 2 * LIMITS.class_limit


def test_examples_spend_most_of_their_budget_in_their_first_version_but_no_more():
    run, labels = create_run(40, seed=0)
    run_batches(run, 6)
    rows = import_examples(run, labels)
    run_batches(run, 1)
    spent_rho, budgets = run.get_label_rho(rows)
    assert get_purities(run)[0] == search.FIRST_PURITY
    assert np.all((0.9 * budgets < spent_rho) & (spent_rho < budgets))


def test_labels_of_another_mode_keep_their_budget_during_a_search():
    run, labels = create_run(0, seed=0, class_count=2, label_error_rate=0)
    run_batches(run, 6)
    import_examples(run, labels)
    (picks,) = run_batches(run, 1)
    rows = picks[run.features[picks, 1] < -0.5][:5]
    run.labels[rows] = 1
    run_batches(run, 2)
    spent_rho, budgets = run.get_label_rho(rows)
    assert len(rows) == 5
    assert get_purities(run)[0] > 0
    assert np.median(spent_rho / budgets) < 0.25


def test_examples_that_are_outliers_start_no_search():
    run, labels = create_run(0, seed=0, class_count=2)
    run.features[POOL_SIZE:] *= 2.5
    run_batches(run, 2)
    import_examples(run, labels)
    run_batches(run, 1)
    assert not get_purities(run).any()


def test_search_for_a_class_without_units_ends_without_a_component():
    run, labels = create_run(0, seed=0, label_error_rate=0)
    run_batches(run, 2)
    import_examples(run, labels)
    run_batches(run, 1)
    assert get_purities(run)[0] > 0
    run_batches(run, search.MAX_PICK_COUNT // LIMITS.max_count + 2)
    assert get_purities(run)[0] == 0
    assert not read_section(run.state, Searches).columns.is_found.any()
