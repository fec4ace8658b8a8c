"""The quality benchmark's measures, on measurements with known answers."""

import math
from concurrent.futures import Future

import msgspec
import numpy as np
import pytest
from hypothesis import given, settings, strategies
from sklearn.metrics import average_precision_score

from benchmarks.absences import measure_cadence
from benchmarks.quality.dataset import compute_average_precision
from benchmarks.quality.measurement import Job, Measurement, Point, SiteQuality
from benchmarks.quality.results import Runs, ScenarioResults
from benchmarks.quality.run import schedule_jobs
from benchmarks.quality.scenarios.staffing import MAIN_STAFFING
from benchmarks.quality.simulated import select_versions
from benchmarks.quality.targets import TARGETS

MAIN, FULL = ("default", MAIN_STAFFING), ("full", "any")


def create_run(*points):
    """Each of `points` is (label_count, round_index, precision)."""
    points = [(0, 0, 0.0), *points]
    return Measurement("digest", [Point(count, index, [value]) for count, index, value in points])


@settings(derandomize=True, deadline=None, max_examples=50)
@given(strategies.lists(strategies.tuples(strategies.booleans(), strategies.integers(0, 5))))
def test_average_precision_equals_that_of_scikit_learn_with_ties(rows):
    is_positive, scores = map(np.array, zip((True, 3), *rows, strict=True))
    expected = average_precision_score(is_positive, scores)
    assert compute_average_precision(is_positive, scores) == pytest.approx(expected)


def test_only_published_versions_are_credited():
    runs = Runs([create_run((500, 48, 0.3), (2001, 144, 0.9))], "uneven")
    assert runs.compute_precision(label_count=499) == 0
    assert runs.compute_precision(label_count=2000) == 0.3
    assert runs.compute_precision(day=3) == 0.3
    assert runs.count_labels_to_reach(0.31) == 2001
    assert runs.count_labels_to_reach(0.91) == math.inf


def test_closed_weekends_are_not_counted():
    run = create_run((1, 8 * 48 + 20, 0.5), (2, 9 * 48, 0.9))
    assert [Runs([run], name).compute_precision(7) for name in ("on-call", "uneven")] == [0.5, 0]


def test_a_defect_is_detected_by_the_first_later_version_with_half_of_its_recall():
    friday_noon = 4 * 48 + 24
    recalls = {0: 0.9, friday_noon + 6: 0.49, 8 * 48: 0.5, 9 * 48: 0.9}
    run = Measurement("digest", [Point(0, index, [0], [value]) for index, value in recalls.items()])
    assert Runs([run], "rationed+absences").count_days_to_detect(1, friday_noon) == 1.5
    assert Runs([run], "uneven").count_days_to_detect(1, friday_noon) == 3.5
    assert Runs([run], "uneven").count_days_to_detect(1, 10 * 48) == math.inf


def test_gaps_between_models_omit_weekends_and_include_the_end_of_the_run():
    # Saturday's version counts for Friday. Wednesday and the second week have none.
    versions = np.array([0, 48 + 14, 3 * 48 + 14, 5 * 48])
    measures = measure_cadence(versions, np.array([48 + 14, 48 + 15]), round_count=10 * 48)
    assert list(measures.values()) == pytest.approx([3 / 7, 3, 5, 1 / (7 * 16)])


def test_the_last_version_of_each_day_is_evaluated():
    round_indices = np.array([0, 20, 47, 48, 60, 70, 200, 201])
    assert select_versions(round_indices, np.zeros(8)) == [2, 5, 7]


def test_a_target_is_not_met_while_a_scenario_or_a_baseline_is_missing():
    def create_results(precision):
        runs = {MAIN: [create_run((1, 9, precision))], FULL: [create_run((9, 0, 1))]}
        return ScenarioResults("thermal", runs)

    compute_verdict = TARGETS[0].compute_verdict
    assert compute_verdict([create_results(0.9)]) == "met"
    assert compute_verdict([create_results(0.89)]) == "missed"
    for runs in {}, {MAIN: [create_run()]}:
        missing = ScenarioResults("garments", runs)
        assert compute_verdict([create_results(0.9), missing]).startswith("incomplete")
        assert compute_verdict([missing]) == "not measured"


def test_no_target_is_met_without_results():
    scenarios = [ScenarioResults(name, {}) for name in ("thermal", "manifold", "wardrobe")]
    assert {target.compute_verdict(scenarios) for target in TARGETS} == {"not measured"}


@pytest.mark.parametrize(
    ("ours", "random", "expected"), [(0.8, 0.8, 0.2), (0.8, 0.7, 0.1), (0.7, 0.7, math.inf)]
)
def test_random_sampling_that_never_gets_there_counts_with_its_last_labels(ours, random, expected):
    runs = {
        MAIN: [create_run((100, 9, ours))],
        ("random", "any"): [create_run((500, 0, random), (1000, 0, random))],
        FULL: [create_run((9, 0, 1))],
    }
    assert ScenarioResults("thermal", runs).compute_random_label_ratio() == expected


def test_results_of_different_data_are_refused():
    other_run = msgspec.structs.replace(create_run(), scenario_digest="other")
    with pytest.raises(ValueError, match="scenario_digest"):
        ScenarioResults("rare", {MAIN: [create_run()], FULL: [other_run]})


def test_the_fall_is_that_of_the_mean_over_seeds_from_its_earlier_peak():
    falling, flat = (
        create_run((2, 480, 0.8), (3, 2400, 0.6), (4, 2448, 0.9)),
        create_run((1, 0, 0.2)),
    )
    assert Runs([falling, flat], "on-call").compute_peak_fall() == pytest.approx(0.1)


def test_the_site_model_gain_is_that_of_the_worst_site_with_defects():
    def create_sites(*precisions):
        return Measurement("digest", sites=[SiteQuality(0, precision) for precision in precisions])

    runs = {
        MAIN: [create_sites(0.45, 0.9, None), create_sites(0.55, 0.9, None)],
        ("alone", "on-call"): [create_sites(0.7, 0.4, None)],
    }
    results = ScenarioResults("rare", runs)
    assert [results.compute_site_model_gain(count) for count in (0, 2)] == pytest.approx(
        [-0.2, -0.1]
    )


def test_jobs_run_within_the_memory_limit_and_an_oversized_job_runs_alone():
    sizes = {Job("rare", "full", "any", seed): size for seed, size in enumerate([3, 9, 3, 1, 1, 1])}
    running, finished = set(), []

    def submit_job(job):
        running.add(job)
        assert len(running) == 1 or (len(running) == 2 and sum(map(sizes.get, running)) <= 4)
        future = Future()
        future.set_result(None)
        return future

    for job, _ in schedule_jobs(sizes, submit_job, process_count=2, max_gigabytes=4):
        running.remove(job)
        finished.append(job)
    assert sorted(finished) == sorted(sizes)
