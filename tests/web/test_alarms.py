"""Thresholds, the site model and the suspect list, by command and in Chromium."""

from pathlib import Path

import numpy as np
import pyarrow.parquet
import pytest
from playwright.sync_api import expect
from sklearn.metrics import f1_score, precision_recall_curve, precision_score, recall_score

from fedlabel.errors import ForbiddenError, InvalidInputError
from fedlabel.learning.model.onnx_inference import OnnxModel
from fedlabel.storage.node.config import Role
from fedlabel.storage.tables.frames import FrameBatch
from tests.support.api import upload_sample_frames
from tests.support.cluster import FEATURE_COUNT
from tests.support.commands import create_labeled_table, run_command, run_json_command
from tests.support.pages import check_layout, open_site_dashboard

ROW_COUNT = 1500
TRUTH = {row["frame_id"]: row["label"] for row in create_labeled_table(ROW_COUNT, 0).to_pylist()}
LABELS = dict(list(TRUTH.items())[:300])
SITE = ("--directory", ".", "--site", "site_0")


@pytest.fixture(scope="module")
def cluster(running_cluster):
    directory = running_cluster.directory
    upload_sample_frames(running_cluster, directory, ROW_COUNT)
    for name, table in (
        ("labels", create_labeled_table(ROW_COUNT, 0)[: len(LABELS)]),
        ("test", create_labeled_table(2000, 99)),
    ):
        pyarrow.parquet.write_table(table, directory / f"{name}.parquet")
    running_cluster.create_site_client("site_0").import_labels(directory / "labels.parquet")
    running_cluster.create_coordinator_client().run_round()
    return running_cluster


@pytest.fixture(autouse=True)
def working_directory(cluster, monkeypatch):
    monkeypatch.chdir(cluster.directory)


def predict_alarms(model_name, *options):
    """Return whether each test frame has a defect and an alarm, and its score."""
    run_command("predict", "test.parquet", "--model", model_name, "--output", "p.parquet", *options)
    rows, truth = map(pyarrow.parquet.read_table, ("p.parquet", "test.parquet"))
    scores = np.add(rows["probability_hot_spot"], rows["probability_cold_cell"])
    return np.array(truth["label"]) != "normal", np.array(rows["prediction"]) != "normal", scores


@pytest.mark.parametrize("options", [(), ("--site-model",)])
def test_default_predictions_have_nearly_the_best_f1(options):
    run_command("model", "export", "model.onnx", *options, *SITE)
    is_defect, is_alarm, scores = predict_alarms("model.onnx")
    precision, recall, _ = precision_recall_curve(is_defect, scores)
    best = np.max(2 * precision * recall / (precision + recall + 1e-9))
    assert f1_score(is_defect, is_alarm) > 0.9 * best
    report = run_json_command("evaluate", "test.parquet", "--model", "model.onnx")
    assert report["precision"] == precision_score(is_defect, is_alarm)
    assert report["recall"] == recall_score(is_defect, is_alarm)


def test_a_threshold_for_a_recall_is_approved_exported_and_applied():
    run_command("model", "export", "model.onnx", *SITE)
    evaluation = "evaluate", "--model", "model.onnx", "--recall", 0.6
    threshold = run_json_command(*evaluation, "test.parquet")["threshold"]
    is_defect, is_alarm, _ = predict_alarms("model.onnx", "--threshold", threshold)
    assert 0.6 <= recall_score(is_defect, is_alarm) < 0.65
    run_command("model", "approve", 1, "--threshold", threshold, *SITE)
    run_command("model", "export", "approved.onnx", "--approved", *SITE)
    assert np.array_equal(predict_alarms("approved.onnx")[1], is_alarm)
    assert run_json_command("defects", "list", "--approved", *SITE)["threshold"] == threshold
    site_model = run_json_command("model", "export", "s.onnx", "--approved", "--site-model", *SITE)
    assert site_model["threshold"] == OnnxModel(Path("s.onnx").read_bytes()).metadata.threshold
    assert run_json_command("model", "approve", 1, *SITE)["threshold"] < threshold
    run_command("labels", "export", "saved.csv", *SITE)
    assert "production cannot be known" in run_command(*evaluation, "saved.csv").stdout


def test_the_site_model_follows_new_labels_and_is_for_operators_only(cluster):
    operator = cluster.create_site_client("site_1")
    before = operator.download_model(1), operator.download_site_model(), operator.get_privacy()
    table = create_labeled_table(ROW_COUNT, 1)
    pyarrow.parquet.write_table(table[:500], "new.parquet")
    operator.import_labels("new.parquet")
    after = operator.download_model(1), operator.download_site_model(), operator.get_privacy()
    assert [old == new for old, new in zip(before, after, strict=True)] == [True, False, True]
    options = "--site-model", "--top", 200, "--directory", ".", "--site", "site_1"
    items = run_json_command("defects", "list", *options)["items"]
    truth = {row["frame_id"]: row["label"] for row in table.to_pylist()}
    assert sum(item["prediction"] == truth[item["frame_id"]] for item in items) >= 198
    with pytest.raises(ForbiddenError):
        cluster.create_site_client("site_1", 0).download_site_model()


def test_similar_packs_are_found_from_a_pack_a_frame_a_file_and_a_vector(page, cluster):
    features = np.random.default_rng(5).standard_normal((3000, FEATURE_COUNT), np.float32)
    features[2:130:10, 6] -= 9  # One frame in each of 13 packs has a defect that no class covers.
    ids = [
        pyarrow.array([f"{name}{row // size}" for row in range(3000)])
        for name, size in (("f", 1), ("p", 10))
    ]
    batch, operator = FrameBatch(ids[0], features, ids[1]), cluster.create_site_client("site_1")
    operator.upload_frames(batch.take_rows(np.arange(10, 3000)).encode_parquet())
    Path("return.parquet").write_bytes(batch.take_rows(np.arange(10)).encode_parquet())
    expected = {f"p{index}" for index in range(1, 13)}
    for example, count in (
        (["return.parquet"], 12),
        ([f"--vector={','.join(map(str, features[2]))}"], 12),
        (["--group-id", "p12"], 11),
        (["--frame-id", "f122"], 11),
    ):
        options = "--top", count, "--directory", ".", "--site", "site_1"
        items = run_json_command("defects", "similar", *example, *options)["items"]
        assert {item["group_id"] for item in items} == expected - (
            {"p12"} if count == 11 else set()
        )
        assert all(item["frame_id"].endswith("2") for item in items)
    for vector, message in ("1,2", "needs 8 numbers, not 2"), ("1," * 7 + "nan", "--vector: "):
        arguments = "defects", "similar", "--vector", vector, *options
        assert message in run_command(*arguments, expected_status=2).stderr
    with pytest.raises(InvalidInputError, match="one group"):
        operator.list_similar(batch.take_rows(np.arange(11)).encode_parquet())
    open_site_dashboard(page, cluster, "site_1")
    panel = page.get_by_role("region", name="Similar packs")
    for group_id, text in ("<b>&x", "no group '<b>&x'"), ("p12", "least typical frame, f122"):
        panel.get_by_label("Pack id").fill(group_id)
        panel.get_by_role("button").click()
        expect(panel).to_contain_text(text)
    expect(panel.locator("td").first).to_have_text(items[0]["group_id"])
    check_layout(page, "similar")


def test_the_suspect_list_gives_its_total_its_labels_and_an_outage(page, cluster):
    result = run_json_command("defects", "list", "--top", ROW_COUNT, *SITE)
    items = result["items"]
    suspect_count = sum(item["prediction"] != "normal" for item in items)
    open_site_dashboard(page, cluster, "site_0")
    panel = page.get_by_role("region", name="Suspected packs")
    panel.get_by_role("button").click()
    expect(panel).to_contain_text(f"100 of {suspect_count} suspected packs")
    expected_labels = [LABELS.get(item["frame_id"], "–") for item in items[:100]]
    expect(panel.locator("td:last-child")).to_have_text(
        [
            "queued" if item["state"] == "queued" else label
            for item, label in zip(items, expected_labels, strict=False)
        ]
    )
    assert {item["likeliest_defect"] for item in items} == {"hot_spot", "cold_cell"}
    capped = run_command("defects", "list", "--threshold", 0, *SITE)
    assert "100 of at least 1,000 groups" in capped.stderr
    check_layout(page, "suspects")

    cluster.kill(cluster.find_nodes(Role.WORKER, "site_0"))
    panel.get_by_role("button").click()
    expect(panel).to_contain_text("Failed: no worker of this site answers")
    notice = page.locator("main > .notice", has_text="Down or unhealthy: site_0-worker")
    expect(notice).to_be_visible()
    expect(page.locator("main > .notice", has_text="uploads")).to_contain_text("uploads fail")
    check_layout(page, "workers-down")


def test_suspect_count_of_a_large_pool_is_exact(cluster):
    operator, row_count = cluster.create_site_client("site_2"), 1_000_000
    assert not operator.list_defects(threshold=1)["has_more_suspects"]
    features = np.random.default_rng(0).standard_normal((row_count, FEATURE_COUNT), np.float32)
    features *= 0.1  # Near the normal center, no draw of the model's noise gives probability 1.
    frame_ids = pyarrow.array(np.arange(row_count)).cast(pyarrow.string())
    operator.upload_frames(FrameBatch(frame_ids, features).encode_parquet())
    result = operator.list_defects(threshold=1)
    assert result["suspect_count"] < 1000 and not result["has_more_suspects"]
