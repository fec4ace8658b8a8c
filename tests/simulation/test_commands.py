"""`simulate` and `demo` as users run them."""

import json
import os

import numpy as np
import onnxruntime
import pandas as pd
import psutil
import pytest

from tests.support.cluster import wait_until
from tests.support.commands import run_command, run_json_command, start_command

CLASSES = ["normal", "<b>hot</b>"]
SITE_NUMBERS = (3, 5, 7)
IMPORTED_IDS = [9000, 9001, 9002]


@pytest.fixture
def foreign_scenario(tmp_path):
    """Another program's scenario: integer ids, CSV, free-form names, extra keys, no test set."""
    rng = np.random.default_rng(0)
    truth = pd.DataFrame({"frame_id": np.arange(9000), "label": rng.binomial(1, 0.05, 9000)})
    truth.to_parquet(tmp_path / "truth.parquet")
    frames = pd.DataFrame(rng.normal(size=(9000, 3)), columns=["x", "y", "z"])
    frames = frames.assign(x=frames["x"] + 6 * truth["label"], frame_id=truth["frame_id"])
    for index, site in enumerate(SITE_NUMBERS):
        frames[index::3].to_csv(tmp_path / f"{site}.csv", index=False)
    shift = {"start_hour_utc": 0, "duration_hours": 24, "expert_count": 4, "name": "unknown field"}
    examples = frames.nlargest(3, "x").assign(frame_id=IMPORTED_IDS, y=0.5, label=CLASSES[1])
    examples.to_csv(tmp_path / "examples.csv", index=False)
    team = {"expert_count": 4, "shifts": [shift], "hourly_label_capacity": 240}
    document = {
        "description": "an unknown field",
        "classes": CLASSES,
        "feature_count": 3,
        "start_time": "2027-12-31T23:00:00Z",
        "round_count": 9,
        "max_labels_per_expert_per_day": 400,
        "sites": [{"site": n, "name": f"Plant {n}", **team} for n in SITE_NUMBERS],
        "arrival_schedule": [
            {"round_index": 0, "site": n, "path": f"{n}.csv"} for n in SITE_NUMBERS
        ],
        "label_imports": [{"round_index": 2, "site": 5, "path": "examples.csv"}],
    }
    (tmp_path / "scenario.json").write_text(json.dumps(document))
    return tmp_path


@pytest.mark.parametrize("engine", ["cluster", "in-process"])
def test_simulate_writes_consistent_outputs(foreign_scenario, engine):
    path, output = foreign_scenario / "scenario.json", foreign_scenario / "output"
    # The cluster's noise has no seed, and each site model needs several defect labels.
    path.write_text(json.dumps(json.loads(path.read_text()) | {"round_count": 14}))
    summary = run_json_command("simulate", foreign_scenario, "--output", output, "--engine", engine)

    assignments = pd.read_parquet(output / "assignments.parquet")
    assert list(assignments) == ["frame_id", "site", "round_index", "budget_day"]
    assert len(assignments) == summary["assignment_count"]
    assert (assignments["site"] == np.take(SITE_NUMBERS, assignments["frame_id"] % 3)).all()
    expected_days = np.where(assignments["round_index"] < 2, "2027-12-31", "2028-01-01")
    assert (assignments["budget_day"].astype(str) == expected_days).all()

    labels = pd.read_parquet(output / "labels.parquet")
    assert list(labels) == ["frame_id", "site", "label", "first_model_version", "weight"]
    truth = pd.read_parquet(foreign_scenario / "truth.parquet")
    matched = labels.merge(truth, validate="1:1").merge(assignments, validate="1:1")
    imported = labels[labels["frame_id"].isin(IMPORTED_IDS)].dropna()
    assert imported[["site", "label"]].values.tolist() == [[5, 1]] * 3
    assert len(matched) + len(imported) == len(labels) == summary["label_count"]
    assert (labels["weight"] == 1).sum() == summary["full_weight_label_count"]
    assert summary["budget_share"] == len(assignments) / (2 * 2000)
    versions = pd.read_parquet(output / "versions.parquet").set_index("version")["round_index"]
    trained = matched.dropna()
    next_versions = versions.searchsorted(trained["round_index"], side="right") + 1
    assert len(trained) and (trained["first_model_version"] == next_versions).all()

    assert sorted(int(path.stem) for path in (output / "models").iterdir()) == list(versions.index)
    session = onnxruntime.InferenceSession(output / "models" / f"{len(versions)}.onnx")
    inputs = {session.get_inputs()[0].name: np.zeros((4, 3), np.float32)}
    assert session.run(None, inputs)[0].shape == (4, 2)
    assert 0 < float(session.get_modelmeta().custom_metadata_map["threshold"]) < 1
    for number in SITE_NUMBERS:
        session = onnxruntime.InferenceSession(output / "site_models" / f"Plant {number}.onnx")
        (probabilities,) = session.run(None, {"features": np.float32([[0, 0, 0], [6, 0, 0]])})
        assert probabilities.argmax(axis=1).tolist() == [0, 1]

    events = map(json.loads, (output / "transcript.jsonl").read_text().splitlines())
    assert {event.get("site") for event in events} == {None, "Plant 3", "Plant 5", "Plant 7"}
    report = (output / "report.html").read_text("utf-8")
    assert "&lt;b&gt;hot&lt;/b&gt;" in report
    assert CLASSES[1] not in report


@pytest.mark.parametrize("engine", ["cluster", "in-process"])
def test_outage_delays_all_rounds_and_the_import_of_its_site(foreign_scenario, engine):
    path, output = foreign_scenario / "scenario.json", foreign_scenario / "output"
    document = json.loads(path.read_text()) | {"round_count": 7}
    outages = [{"start_round": 1, "round_count": 3}, {"start_round": 6, "round_count": 9}]
    document["sites"][1]["outages"] = outages
    path.write_text(json.dumps(document))
    run_json_command("simulate", foreign_scenario, "--output", output, "--engine", engine)

    assert set(pd.read_parquet(output / "versions.parquet")["round_index"]) == {0, 4, 5}
    assert set(pd.read_parquet(output / "assignments.parquet")["round_index"]) <= {0, 4, 5}
    labels = pd.read_parquet(output / "labels.parquet").set_index("frame_id")
    assert labels.loc[IMPORTED_IDS, "first_model_version"].tolist() == [2] * 3


@pytest.mark.parametrize("engine", ["cluster", "in-process"])
def test_rounds_go_on_without_an_optional_site_after_its_wait(foreign_scenario, engine):
    path, output = foreign_scenario / "scenario.json", foreign_scenario / "output"
    document = json.loads(path.read_text())
    document |= {"round_count": 8, "label_imports": []}
    # The cluster's noise has no seed, so each draw must be large enough to reach site 3.
    document |= {"daily_label_budget": 12_000, "max_labels_per_expert_per_day": 1500}
    for site in document["sites"]:
        site["hourly_label_capacity"] = 1920
    small = [document["sites"][1] | {"site": n, "name": f"Plant {n}"} for n in (8, 9, 10)]
    document["sites"] += small
    for source, target in (5, 8), (7, 9):  # Picks that concentrate would reduce the draws.
        frames = pd.read_csv(foreign_scenario / f"{source}.csv")
        frames[::2].to_csv(foreign_scenario / f"{source}.csv", index=False)
        frames[1::2].to_csv(foreign_scenario / f"{target}.csv", index=False)
        arrival = {"round_index": 0, "site": target, "path": f"{target}.csv"}
        document["arrival_schedule"].append(arrival)
    outages = [{"start_round": 1, "round_count": 4}, {"start_round": 6, "round_count": 9}]
    document["sites"][0] |= {"max_wait_hours": 1, "outages": outages}
    small[2] |= {"max_wait_hours": 0, "outages": [{"start_round": 0, "round_count": 8}]}
    path.write_text(json.dumps(document))
    summary = run_json_command("simulate", foreign_scenario, "--output", output, "--engine", engine)

    assert summary["waiting_round_count"] == 2
    versions = pd.read_parquet(output / "versions.parquet").set_index("round_index")["version"]
    assert list(versions.index) == [0, 2, 3, 4, 5, 7]
    assignments = pd.read_parquet(output / "assignments.parquet")
    assert set(assignments.query("site == 3")["round_index"]) == {0, 5}
    labels = pd.read_parquet(output / "labels.parquet").merge(assignments).query("site == 3")
    assert set(labels.query("round_index == 0")["first_model_version"]) == {versions[5]}
    assert labels.query("round_index == 5")["first_model_version"].isna().all()
    names = {path.stem for path in (output / "site_models").iterdir()}
    assert names == {f"Plant {n}" for n in (3, 5, 7, 8, 9)}
    assert "2 lost to outages" in (output / "report.html").read_text("utf-8")


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"max_wait_hours": 6}, "must be required"),
        ({"max_wait_hours": -1}, "max_wait_hours must be between 0 and 720"),
        ({"outages": [{"start_round": 1}]}, "`round_count` - at `$.sites[0].outages[0]`"),
    ],
)
def test_invalid_wait_or_outage_is_refused(foreign_scenario, fields, message):
    path, output = foreign_scenario / "scenario.json", foreign_scenario / "output"
    document = json.loads(path.read_text())
    document["sites"][0] |= fields
    path.write_text(json.dumps(document))
    result = run_command("simulate", foreign_scenario, "--output", output, expected_status=1)
    assert message in result.stderr
    assert not output.exists()


def test_generated_scenario_has_optional_sites_and_outages(tmp_path):
    sizes = ("--units", 3000, "--test-units", 1000, "--feature-count", 8, "--rounds", 1440)
    run_command(
        "scenario", "generate", tmp_path, *sizes, "--max-wait-hours", 6, "--monthly-outages", 5
    )
    sites = json.loads((tmp_path / "scenario.json").read_text())["sites"]
    assert [site.get("max_wait_hours") for site in sites] == [None] * 4 + [6] * 5
    durations = [outage["round_count"] for site in sites for outage in site.get("outages", [])]
    assert 25 < len(durations) < 65
    assert 4 <= min(durations) < max(durations) <= 192


@pytest.mark.parametrize("fields", [{}, {"admission_hours": 2}])
def test_morning_upload_is_picked_that_day_only_with_admission_hours(foreign_scenario, fields):
    path, output = foreign_scenario / "scenario.json", foreign_scenario / "output"
    document = json.loads(path.read_text()) | {"start_time": "2027-03-01T08:00:00Z"} | fields
    frames = pd.read_csv(foreign_scenario / "3.csv")
    frames[:1500].to_csv(foreign_scenario / "3.csv", index=False)
    frames[1500:].to_csv(foreign_scenario / "morning.csv", index=False)
    document["arrival_schedule"].append({"round_index": 1, "site": 3, "path": "morning.csv"})
    path.write_text(json.dumps(document))
    run_json_command("simulate", foreign_scenario, "--output", output, "--engine", "in-process")

    assignments = pd.read_parquet(output / "assignments.parquet")
    rounds = assignments["round_index"][assignments["frame_id"].isin(frames["frame_id"][1500:])]
    assert len(rounds) > 0 if fields else len(rounds) == 0
    assert all(rounds >= 4)


@pytest.mark.parametrize(
    ("option", "value", "message"),
    [("--strategy", "best", "'best'"), ("--epsilon", "nan", "epsilon must be between")],
)
def test_invalid_option_is_refused_before_any_output(foreign_scenario, option, value, message):
    output = foreign_scenario / "output"
    arguments = ("simulate", foreign_scenario, "--output", output, option, value)
    assert message in run_command(*arguments, expected_status=1).stderr
    assert not output.exists()


@pytest.mark.parametrize("seed", [8, 56])
def test_site_models_find_a_clear_defect_with_other_noise(foreign_scenario, seed):
    output = foreign_scenario / "output"
    options = "--output", output, "--engine", "in-process", "--seed", seed
    run_command("simulate", foreign_scenario, *options)
    for number in SITE_NUMBERS:
        session = onnxruntime.InferenceSession(output / "site_models" / f"Plant {number}.onnx")
        (probabilities,) = session.run(None, {"features": np.float32([[6, 0, 0]])})
        assert probabilities.argmax() == 1


def test_simulate_reports_the_cadence(foreign_scenario):
    path, output = foreign_scenario / "scenario.json", foreign_scenario / "output"
    document = json.loads(path.read_text()) | {"round_seconds": 8 * 3600, "round_count": 4}
    document["sites"][0]["shifts"][0]["duration_hours"] = 8
    for site in document["sites"]:
        del site["hourly_label_capacity"]
    path.write_text(json.dumps(document))
    result = run_command("simulate", foreign_scenario, "--output", output, "--engine", "in-process")
    assert "1.0 models a working day, at most 24 hours apart" in result.stderr
    assert "model version 2," in result.stdout


def test_run_without_a_trained_model_says_so(foreign_scenario):
    arguments = ("--output", foreign_scenario / "output", "--engine", "in-process", "--rounds", 1)
    assert "needs more --rounds" in run_command("simulate", foreign_scenario, *arguments).stdout


def test_report_gives_the_average_precision_of_each_class(tmp_path):
    sizes = ("--units", 3000, "--test-units", 1000, "--feature-count", 8, "--sites", 3)
    classes = run_json_command("scenario", "generate", tmp_path, *sizes, "--rounds", 3)["classes"]
    arguments = ("--output", tmp_path / "output", "--engine", "in-process")
    summary = run_json_command("simulate", tmp_path, *arguments)
    report = (tmp_path / "output" / "report.html").read_text("utf-8")
    assert report.count("<svg") == 3
    for name in classes:
        row = report.split(f"<td>{name}</td>")[1].split("</tr>")[0]
        assert f"{summary['class_average_precision'][name]:.3f}" in row


def test_interrupted_demo_leaves_no_process_and_no_file(tmp_path):
    scratch, log_file = tmp_path / "scratch", tmp_path / "demo.log"
    scratch.mkdir()
    environment = os.environ | {"TMPDIR": str(scratch)}
    with start_command(
        "demo", "--sites", 3, log_file=log_file, cwd=scratch, env=environment
    ) as demo:
        wait_until(lambda: "Round 4/240" in log_file.read_text(), timeout_seconds=300)
        descendants = psutil.Process(demo.pid).children(recursive=True)
    assert len(descendants) >= 26
    assert demo.returncode != 0
    assert psutil.wait_procs(descendants, timeout=10)[1] == []
    assert "Traceback" not in log_file.read_text()
    assert list(scratch.iterdir()) == []
