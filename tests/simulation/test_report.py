"""The report's comparison with methods that have no privacy, on data with a known answer."""

import json

import numpy as np
import pandas as pd
import pytest

from fedlabel.tools.simulation.baseline import Baselines
from fedlabel.tools.simulation.scenario import load_scenario, load_test_set
from tests.support.commands import run_command


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    """`hot` is far from the normal rows, and nothing distinguishes `hidden` from them."""
    directory, rng = tmp_path_factory.mktemp("report"), np.random.default_rng(0)
    table = pd.DataFrame(rng.normal(size=(12_000, 4)), columns=list("abcd"))
    table["label"] = rng.choice(["normal", "hot", "hidden"], len(table), p=[0.96, 0.03, 0.01])
    table["a"] += 8 * (table["label"] == "hot")
    table.to_csv(directory / "table.csv", index=False)
    options = "--sites", 3, "--profile", "on-call", "--daily-label-budget", 1000
    run_command("scenario", "from-table", directory / "table.csv", directory / "scenario", *options)
    return directory / "scenario"


def test_report_compares_with_non_private_methods_and_names_unlearned_classes(directory, tmp_path):
    arguments = "--output", tmp_path, "--engine", "in-process", "--rounds", 21, "--json"
    summary = json.loads(run_command("simulate", directory, *arguments).stdout)
    expected = dict.fromkeys(["random", "alone", "full"], 0.5)
    assert summary["baseline_average_precision"] == pytest.approx(expected, abs=0.03)
    assert summary["unlearned_classes"] == ["hidden"]
    trained_count = pd.read_parquet(tmp_path / "labels.parquet")["first_model_version"].count()
    assert summary["trained_label_count"] == trained_count < summary["label_count"]
    report = (tmp_path / "report.html").read_text("utf-8")
    assert f"Labels in this model</dt><dd>{trained_count:,} " in report
    assert "Classes not learned: hidden" in report
    for title in "Random sampling", "Largest site alone", "Full supervision":
        assert f"<title>{title}</title>" in report


def test_baselines_label_their_share_of_the_budget_during_the_shift(directory):
    scenario = load_scenario(directory)
    baselines = Baselines(directory, scenario, load_test_set(directory, scenario), seed=0)
    assert list(baselines.compute_curves(round_count=15)) == ["full"]
    curves, share = baselines.compute_curves(48), scenario.sites[0].expert_count / 120
    assert curves["random"][-1][:2] == pytest.approx((30, 1000), abs=1)
    assert curves["alone"][-1].label_count == pytest.approx(1000 * share, abs=1)
