import json

import numpy as np
import pandas as pd
import pytest

from fedlabel.errors import InvalidInputError
from fedlabel.tools.simulation.experts import LabelOracle
from fedlabel.tools.simulation.from_table import load_labeled_table, split_table
from fedlabel.tools.simulation.scenario import (
    Truth,
    load_scenario,
    load_test_set,
)
from fedlabel.tools.simulation.scenario_writer import AllianceSettings
from fedlabel.tools.simulation.synthetic import SyntheticSettings, generate_scenario


def read_all_frames(directory):
    tables = [
        pd.read_parquet(directory / item.path).assign(site=item.site, round_index=item.round_index)
        for item in load_scenario(directory).arrival_schedule
    ]
    return pd.concat(tables).merge(pd.read_parquet(directory / "truth.parquet"), validate="1:1")


@pytest.fixture
def directory(tmp_path):
    settings = SyntheticSettings(10_000, 1000, feature_count=4, late_defect_round=20)
    generate_scenario(tmp_path, settings, AllianceSettings(label_error_rate=0.1))
    return tmp_path


def test_generated_scenario_has_uneven_sites_clips_and_a_late_exclusive_defect(directory):
    frames = read_all_frames(directory)
    site_sizes = frames["site"].value_counts()
    assert site_sizes[0] > 15 * site_sizes[8]
    assert 2 < len(frames) / frames["group_id"].nunique() < 3
    assert frames.groupby("group_id")[["site", "label"]].nunique().max(axis=None) == 1
    assert 0.005 < (frames["label"] > 0).mean() < 0.02
    rarest = frames[frames["label"] == 5]
    assert set(rarest["site"]) == {8}
    assert rarest["round_index"].min() >= 20
    assert sum(site.expert_count for site in load_scenario(directory).sites) == 120


@pytest.mark.parametrize(
    ("change", "message"),
    [
        ({"round_count": 0}, r"\$.round_count"),
        ({"arrival_schedule": [{"round_index": 0, "site": 99, "path": "x"}]}, "unknown site 99"),
        ({"arrival_schedule": [{"round_index": 0, "site": 0, "path": "x"}]}, "missing file 'x'"),
    ],
)
def test_invalid_scenario_names_the_field(directory, change, message):
    path = directory / "scenario.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | change))
    with pytest.raises(InvalidInputError, match=message):
        load_scenario(directory)


def test_table_is_split_by_class_and_keeps_groups_whole(tmp_path):
    labels = ["crack"] * 4 + ["good"] * 400 + ["dent"] * 40
    table = pd.DataFrame({"x": range(444), "group_id": np.arange(444) // 2, "Defect Type": labels})
    table.to_csv(tmp_path / "table.csv.gz")
    loaded = load_labeled_table(tmp_path / "table.csv.gz", "Defect Type")
    scenario = split_table(tmp_path / "scenario", loaded, AllianceSettings())
    test_set = load_test_set(tmp_path / "scenario", scenario)
    pool_rows = np.concatenate(read_all_frames(tmp_path / "scenario")["features"])
    assert scenario.classes == ("good", "dent", "crack")
    assert np.bincount(test_set.labels).tolist() == [120, 12, 2]
    assert sorted([*pool_rows, *test_set.features[:, 0]]) == list(range(444))
    assert set(pool_rows // 2).isdisjoint(test_set.features[:, 0] // 2)
    with pytest.raises(InvalidInputError, match="contains other files"):
        split_table(tmp_path, loaded, AllianceSettings())


def test_table_without_rows_for_a_test_set_is_refused(tmp_path):
    (tmp_path / "table.csv").write_text("x,label\n1,good\n2,dent\n")
    table = load_labeled_table(tmp_path / "table.csv", "label")
    with pytest.raises(InvalidInputError, match="at least 2 rows"):
        split_table(tmp_path / "scenario", table, AllianceSettings())


@pytest.mark.parametrize("label", ["normal", [1, 0]])
def test_truth_label_must_be_an_integer(tmp_path, label):
    pd.DataFrame({"frame_id": [1], "label": [label]}).to_parquet(tmp_path / "truth.parquet")
    with pytest.raises(InvalidInputError, match="integer indices into classes"):
        Truth(tmp_path, class_count=2)


def test_experts_err_at_the_scenario_rate(directory):
    truth = Truth(directory, class_count=6)
    oracle = LabelOracle(load_scenario(directory), truth, seed=0)
    frame_ids = pd.read_parquet(directory / "truth.parquet")["frame_id"][:5000]
    errors = [oracle.get_label(frame_id) != truth.get_label(frame_id) for frame_id in frame_ids]
    assert np.mean(errors) == pytest.approx(0.1, abs=0.015)
