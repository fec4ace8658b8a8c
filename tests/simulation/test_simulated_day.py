"""One simulated day at the default privacy cap, checked by a central observer."""

import numpy as np
import pytest

from benchmarks.quality.private import run_recorded_simulation
from benchmarks.quality.recall import CentralPool, compute_round_recalls
from fedlabel.tools.simulation.curve import evaluate_version
from fedlabel.tools.simulation.engine import SimulationOptions
from fedlabel.tools.simulation.scenario import load_scenario, load_test_set
from fedlabel.tools.simulation.scenario_writer import AllianceSettings
from fedlabel.tools.simulation.synthetic import SyntheticSettings, generate_scenario


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("scenario")
    settings = SyntheticSettings(60_000, 30_000, feature_count=32, mean_clip_length=2)
    generate_scenario(directory, settings, AllianceSettings())
    return directory


@pytest.fixture(scope="module")
def pool(directory):
    return CentralPool(directory, load_scenario(directory))


@pytest.fixture(scope="module")
def default_run(directory):
    return run_recorded_simulation(directory, directory / "output", SimulationOptions("in-process"))


def test_day_uses_the_budget_without_repeating_a_frame_group_or_vector(default_run, pool):
    result, _ = default_run
    frame_ids = [row.frame_id for row in result.assignments]
    assert 1700 <= len(frame_ids) <= 2000
    assert pool.count_redundant_frames(frame_ids) == 0
    assert all(0 < site.privacy.epsilon_spent <= 8 for site in result.sites)


def test_picks_are_the_global_top(default_run, pool):
    recalls = compute_round_recalls(pool, *default_run)
    assert len(recalls) >= 30
    assert np.mean(list(recalls.values())) >= 0.9


def test_observer_detects_that_site_quotas_miss_the_global_top(directory, pool, tmp_path):
    options = SimulationOptions("in-process", round_count=10, allocation="site-quota")
    recalls = compute_round_recalls(pool, *run_recorded_simulation(directory, tmp_path, options))
    assert np.mean(list(recalls.values())) < 0.9


def test_default_strategy_beats_random(directory, default_run, tmp_path):
    options = SimulationOptions("in-process", strategy="random")
    test_set = load_test_set(directory, load_scenario(directory))
    default_quality, random_quality = (
        evaluate_version(result, result.version_count, test_set).macro_average_precision
        for result, _ in (default_run, run_recorded_simulation(directory, tmp_path, options))
    )
    assert default_quality > random_quality + 0.1
