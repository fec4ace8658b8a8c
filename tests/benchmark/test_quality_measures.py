"""The quality benchmark's measures, on measurements with known answers."""

import math
from concurrent.futures import Future

import msgspec
import numpy as np
import pytest
from hypothesis import given, settings, strategies
from sklearn.metrics import average_precision_score

from benchmarks.quality.dataset import compute_average_precision
from benchmarks.quality.measurement import Job, Measurement, Operations, Point, SiteQuality
from benchmarks.quality.results import ScenarioResults
from benchmarks.quality.run import schedule_jobs
from benchmarks.quality.targets import TARGETS


def create_run(*points, class_count=1, operations=None):
    """Each of `points` is (label_count, round_index, precision)."""
    points = [(0, 0, 0.0), *points]
    curve = [Point(count, index, [value] * class_count) for count, index, value in points]
    return Measurement("digest", {"": curve}, operations=operations)


@settings(derandomize=True, deadline=None, max_examples=50)
@given(strategies.lists(strategies.tuples(strategies.booleans(), strategies.integers(0, 5))))
def test_average_precision_equals_that_of_scikit_learn_with_ties(rows):
    is_positive, scores = map(np.array, zip((True, 3), *rows, strict=True))
    expected = average_precision_score(is_positive, scores)
    assert compute_average_precision(is_positive, scores) == pytest.approx(expected)


def test_only_published_versions_are_credited():
    results = ScenarioResults("rare", {"default": [create_run((500, 48, 0.3), (2001, 145, 0.9))]})
    assert results.compute_precision("default", 499) == 0
    assert results.compute_precision("default", 2000) == 0.3
    assert results.compute_precision("default", day=3) == 0.3
    assert results.count_labels_to_reach("default", 0.31) == 2001
    assert results.count_labels_to_reach("default", 0.91) == math.inf


def test_a_baseline_uses_the_candidate_with_the_best_mean_over_seeds():
    runs = [
        Measurement("digest", {"linear": [Point(1, 0, [linear])], "kernel": [Point(1, 0, [0.6])]})
        for linear in (0.9, 0.1)
    ]
    assert ScenarioResults("rare", {"random": runs}).compute_precision("random") == 0.6


def test_a_target_is_not_met_while_a_scenario_or_a_baseline_is_missing():
    def create_results(label_count):
        runs = {"default": create_run((label_count, 9, 0.5)), "random": create_run((6000, 9, 0.5))}
        return ScenarioResults("thermal", {method: [run] for method, run in runs.items()})

    def compute_verdict(*scenarios):
        return TARGETS[0].compute_verdict(scenarios, "default")

    assert compute_verdict(create_results(600)) == "met"
    assert compute_verdict(create_results(601)) == "missed"
    without_runs = ScenarioResults("garments", {})
    assert compute_verdict(create_results(600), without_runs).startswith("incomplete")
    without_baseline = ScenarioResults("garments", {"default": [create_run()]})
    assert compute_verdict(create_results(600), without_baseline) == "not measured"


def test_results_of_different_data_are_refused():
    other_run = msgspec.structs.replace(create_run(), scenario_digest="other")
    with pytest.raises(ValueError, match="scenario_digest"):
        ScenarioResults("rare", {"default": [create_run()], "random": [other_run]})


def test_a_late_defect_gets_two_versions_with_new_labels():
    points = (10, 100, 0.1), (20, 101, 0.2), (20, 102, 0.2), (30, 103, 0.4), (40, 104, 0.9)
    run = create_run(*points, class_count=6, operations=Operations([], [], 8, 100))
    assert ScenarioResults("manifold", {"default": [run]}).compute_late_precision("default") == 0.4


def test_decay_is_the_fall_from_the_best_earlier_period():
    run = create_run((1, 0, 0.2), (2, 10 * 48 + 1, 0.8), (3, 50 * 48 + 1, 0.7))
    results = ScenarioResults("sixty_days", {"default": [run]})
    assert results.compute_decay("default") == pytest.approx(0.1)


def test_each_site_alone_gets_its_own_best_candidate():
    def create_sites(*precisions):
        return [SiteQuality(precision, None) for precision in precisions]

    candidates = {"linear": create_sites(0.7, 0.1), "kernel": create_sites(0.2, 0.4)}
    runs = {
        "default": [Measurement("digest", sites={"": create_sites(0.5, 0.5)})],
        "alone": [Measurement("digest", sites=candidates)],
    }
    gains = ScenarioResults("rare", runs).compute_site_gains("default", "alliance_precision")
    assert gains == pytest.approx([-0.2, 0.1])


def test_jobs_run_within_the_memory_limit_and_an_oversized_job_runs_alone():
    sizes = {Job("rare", "default", seed): size for seed, size in enumerate([3, 9, 3, 1, 1, 1])}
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
