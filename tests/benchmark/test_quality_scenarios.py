"""The quality benchmark's scenarios have the properties that docs/quality.md states."""

import sys
from dataclasses import replace
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq
import pytest
from scipy.stats import spearmanr
from sklearn.covariance import EmpiricalCovariance

from benchmarks.quality.dataset import Dataset, compute_average_precision, read_features
from benchmarks.quality.scenarios.catalog import SCENARIOS
from benchmarks.quality.scenarios.embeddings import (
    EmbeddingBase,
    EmbeddingGenerator,
    EncodedUnitGenerator,
)
from benchmarks.quality.scenarios.units import Units
from benchmarks.quality.simulated import measure_simulation
from fedlabel.tools.simulation.baseline import Baselines
from fedlabel.tools.simulation.reference import Candidate, ReferenceModel
from fedlabel.tools.simulation.scenario import load_scenario, load_test_set


def write_dataset(directory, name, **changes):
    scenario = replace(SCENARIOS[name], unit_count=20_000, test_unit_count=2000, **changes)
    scenario.write_directory(directory, directory)
    return Dataset(directory)


@pytest.mark.parametrize("scenario", SCENARIOS.values(), ids=SCENARIOS)
def test_teams_are_unequal_and_do_not_follow_the_pools(scenario):
    site_count = scenario.alliance.site_count if hasattr(scenario, "alliance") else 9
    sites = scenario.staffing.create_sites(site_count, scenario.seed)
    sizes = [site["expert_count"] for site in sites]
    assert sizes == [sum(shift["expert_count"] for shift in site["shifts"]) for site in sites]
    assert sum(sizes) == 120
    assert max(sizes) > max(2 * min(sizes), sizes[0])
    assert abs(spearmanr(sizes, range(site_count)).statistic) < 0.35


@pytest.mark.parametrize("tier", ["small", "large", "discovery"])
def test_a_third_of_a_tier_is_unseen_and_a_third_has_time_zones(tier):
    scenarios = [scenario for scenario in SCENARIOS.values() if scenario.tier == tier]
    assert 3 * sum(item.is_unseen for item in scenarios) >= len(scenarios)
    assert 3 * sum(item.staffing.schedule == "time_zones" for item in scenarios) >= len(scenarios)


@pytest.mark.parametrize("is_test", [False, True])
def test_augmentation_keeps_the_variance_and_uses_no_source_of_the_other_split(is_test):
    rng, indices = np.random.default_rng(0), np.arange(8000)
    views = rng.standard_normal((8000, 2, 3), np.float32)
    base = EmbeddingBase(["normal", "defect"], views, indices % 2, indices % 3, indices < 4000)
    generator = EmbeddingGenerator(base, base.classes, rng)
    views[base.is_test != is_test] = np.nan
    features = generator.draw_features(Units(indices % 2, 0, is_test), rng)
    assert features.std(axis=0) == pytest.approx(1, abs=0.04)


def test_half_of_the_scenarios_of_both_tiers_are_unseen():
    scenarios = [item for item in SCENARIOS.values() if item.tier in ("small", "large")]
    assert np.mean([item.is_unseen for item in scenarios]) == 0.5


def test_an_encoded_unit_is_used_once_and_only_in_its_own_split():
    rng, indices = np.random.default_rng(0), np.arange(80)
    base = EmbeddingBase(["a", "b"], indices[:, None, None], indices % 2, indices, indices >= 40)
    generator, units = (
        EncodedUnitGenerator(base, base.classes, rng),
        Units(indices[:20] % 2, 0, False),
    )
    rows = np.concatenate([generator.draw_features(units, rng)[:, 0] for _ in range(2)])
    assert sorted(rows) == list(range(40))
    assert (rows % 2 == indices[:40] % 2).all()


@pytest.mark.parametrize(("staffing", "day_count"), [("on-call", 18), ("all-day", 14)])
def test_a_staffing_has_14_working_days_and_teams_that_follow_the_pools(
    tmp_path, staffing, day_count
):
    digest, dataset = (
        write_dataset(tmp_path, "clusters").compute_digest(),
        Dataset(tmp_path, staffing),
    )
    sizes = [site["expert_count"] for site in dataset.scenario["sites"]]
    assert spearmanr(sizes, np.bincount(dataset.sites)).statistic > 0.99
    assert (dataset.scenario["round_count"], dataset.compute_digest()) == (48 * day_count, digest)


def test_concentrated_and_late_defects_arrive_where_and_when_declared(tmp_path):
    rates = dict.fromkeys(SCENARIOS["manifold"].defect_rates, 0.004)
    dataset = write_dataset(
        tmp_path, "manifold", defect_rates=rates, is_concentrated=True, day_count=5
    )
    holders = [set(dataset.sites[dataset.labels == label]) for label in range(1, 7)]
    assert [len(sites) for sites in holders] == [2, 2, 2, 2, 2, 1]
    assert len(set.union(*holders[:5])) == 3
    assert dataset.round_indices[dataset.labels == 6].min() >= 144


@pytest.mark.parametrize("name", ["faint", "attributes", "assemblies", "spectra", "gaps"])
def test_harmless_units_outnumber_the_defects_that_are_as_far_out(name):
    scenario, rng = SCENARIOS[name], np.random.default_rng(0)
    generator = scenario.data(np.random.default_rng(scenario.seed))
    labels = np.repeat(range(len(scenario.defect_rates) + 1), 50)
    normal = [generator.draw_features(Units(np.zeros(3000, int), n, False), rng) for n in range(9)]
    covariance = EmpiricalCovariance().fit(normal := np.concatenate(normal))
    distances = covariance.mahalanobis(generator.draw_features(Units(labels, 0, False), rng))
    medians = np.median(distances.reshape(-1, 50), axis=1)[1:]
    shares = np.mean(covariance.mahalanobis(normal)[:, None] > medians, axis=0)
    assert shares.min() > 5 * sum(scenario.defect_rates.values())


def test_the_frames_of_a_clip_are_similar_and_form_one_unit(tmp_path):
    dataset = write_dataset(tmp_path, "attributes", day_count=3)
    assert len(dataset.labels) == pytest.approx(20_000, abs=10)
    assert dataset.frame_count / len(dataset.labels) == pytest.approx(3, abs=0.1)
    path = tmp_path / dataset.scenario["arrival_schedule"][0]["path"]
    is_same_clip = np.diff(pq.read_table(path)["group_id"]) == 0
    steps = np.linalg.norm(np.diff(read_features(path), axis=0), axis=1)
    assert 0 < 2 * steps[is_same_clip].mean() < steps[~is_same_clip].mean()


def test_full_supervision_finds_a_shift_in_a_direction_of_little_variance(tmp_path):
    rates = {"first": 0.01, "second": 0.005}
    dataset = write_dataset(tmp_path, "faint", defect_rates=rates, late_defect=None, day_count=1)
    scenario = load_scenario(tmp_path)
    baselines = Baselines(tmp_path, scenario, load_test_set(tmp_path, scenario), seed=0)
    (point,) = baselines.compute_curves(scenario.round_count)["full"]
    assert point.label_count == len(dataset.labels)
    assert point.worst_average_precision > 0.95


def test_a_gain_change_scales_only_the_later_frames_of_its_site(tmp_path):
    changed = write_dataset(tmp_path / "changed", "heating", day_count=6)
    unchanged = write_dataset(tmp_path / "unchanged", "heating", day_count=6, gain_change=None)
    for arrival in changed.scenario["arrival_schedule"]:
        factor = 1.5 if arrival["site"] == 2 and arrival["round_index"] >= 240 else 1
        expected = factor * read_features(unchanged.directory / arrival["path"])
        assert np.array_equal(read_features(changed.directory / arrival["path"]), expected)


def test_only_the_kernel_reference_learns_a_curved_class():
    features = np.random.default_rng(0).standard_normal((1200, 2), np.float32)
    labels = np.int64(np.linalg.norm(features, axis=1) < 0.5)

    def compute_precision(candidate):
        model = ReferenceModel(candidate, features[:600], labels[:600])
        scores = model.predict_probabilities(features[600:], 2)[:, 1]
        return compute_average_precision(labels[600:] == 1, scores)

    assert compute_precision(Candidate(1)) < 0.3
    assert compute_precision(Candidate(1, 2, landmark_count=32)) > 0.9


def test_a_simulation_is_measured_from_the_outputs_of_the_command(tmp_path):
    write_dataset(tmp_path, "manifold", day_count=1, late_defect=None)
    dataset = Dataset(tmp_path, "on-call")
    executable = Path(sys.executable).with_name("fedlabel")
    measurement = measure_simulation(
        dataset, executable, ["--engine", "in-process", "--rounds", "26"], has_breakdown=True
    )
    constant, *_, last = measurement.curve
    assert 0 < last.label_count <= measurement.operations.label_count <= 2000
    assert 0 < last.round_index < 48
    assert last.precisions != constant.precisions
    assert len(measurement.sites) == 9
    assert measurement.stages["fedlabel"] == pytest.approx(last.macro_precision)
    assert measurement.stages["embedding"] > 2 * constant.macro_precision
