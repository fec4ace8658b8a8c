"""Two simulated days at the default privacy cap, checked against the scenario's files."""

import pandas as pd
import pytest

from fedlabel.tools.simulation.curve import evaluate_version
from fedlabel.tools.simulation.driver import Simulation
from fedlabel.tools.simulation.engine import SimulationOptions
from fedlabel.tools.simulation.in_process_engine import open_in_process_engine
from fedlabel.tools.simulation.scenario import load_test_set
from fedlabel.tools.simulation.scenario_writer import AllianceSettings
from fedlabel.tools.simulation.synthetic import SyntheticSettings, generate_scenario


def run_day(directory, name, **options):
    simulation = Simulation(directory, SimulationOptions("in-process", **options))
    transcript = directory / "transcript.jsonl"
    with open_in_process_engine(simulation.scenario, simulation.options, transcript) as engine:
        simulation.run_rounds(engine)
        return simulation.save_result(engine, directory / name)


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("scenario")
    settings = SyntheticSettings(60_000, 30_000, feature_count=32, mean_clip_length=2)
    generate_scenario(directory, settings, AllianceSettings(round_count=116, profile="sittings"))
    return directory


@pytest.fixture(scope="module")
def default_run(directory):
    return run_day(directory, "default")


def test_day_stays_in_the_budget_without_repeating_a_group_or_a_vector(directory, default_run):
    paths = [directory / arrival.path for arrival in default_run.scenario.arrival_schedule]
    frames = pd.concat(map(pd.read_parquet, paths)).astype({"frame_id": str})
    picks = frames.set_index("frame_id").loc[[row.frame_id for row in default_run.assignments]]
    daily_counts = default_run.count_daily_assignments()
    assert max(daily_counts.values()) <= 2000
    assert sorted(daily_counts.values())[-2] >= 1700
    assert picks["group_id"].is_unique
    assert picks["features"].map(bytes).is_unique
    assert all(0 < site.privacy.epsilon_spent <= 8 for site in default_run.sites)


def test_site_quotas_follow_the_expert_counts(directory):
    result = run_day(directory, "quota", round_count=24, allocation="site-quota")
    expert_count = sum(site.expert_count for site in result.scenario.sites)
    pick_counts = [
        sum(row.weight == 1 and row.first_model_version == 2 for row in site.labels)
        for site in result.sites
    ]
    assert sum(pick_counts) > 50
    expected = [sum(pick_counts) * site.site.expert_count / expert_count for site in result.sites]
    assert pick_counts == pytest.approx(expected, abs=1.5)


def find_first_day_version(result):
    return max(version for version, index in result.version_rounds.items() if index < 48)


def test_default_strategy_beats_random(directory, default_run):
    test_set = load_test_set(directory, default_run.scenario)
    default_first_day_quality, default_quality, random_first_day_quality, random_quality = (
        evaluate_version(result, version, test_set).macro_average_precision
        for result in (default_run, run_day(directory, "random", strategy="random"))
        for version in (find_first_day_version(result), result.version_count)
    )
    assert find_first_day_version(default_run) >= 2
    assert default_first_day_quality > 1.5 * random_first_day_quality
    assert default_quality > random_quality + 0.3


def test_default_strategy_beats_random_after_two_days_with_experts_on_call(tmp_path):
    settings = SyntheticSettings(60_000, 30_000, feature_count=32, mean_clip_length=2)
    generate_scenario(tmp_path, settings, AllianceSettings(round_count=80, profile="on-call"))
    # Whether one more class is found moves a single run by about 0.15.
    results = [run_day(tmp_path, f"default_{seed}", seed=seed) for seed in range(3)]
    results.append(run_day(tmp_path, "random", strategy="random"))
    test_set = load_test_set(tmp_path, results[0].scenario)
    *default_qualities, random_quality = (
        evaluate_version(result, result.version_count, test_set).macro_average_precision
        for result in results
    )
    assert sum(default_qualities) / len(default_qualities) > random_quality + 0.1
    *default_qualities, random_quality = (
        evaluate_version(result, find_first_day_version(result), test_set).macro_average_precision
        for result in results
    )
    assert sum(default_qualities) / len(default_qualities) > random_quality + 0.03
