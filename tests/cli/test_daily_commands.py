"""`ingest`, `labels`, `model export`, `predict` and `evaluate` against a running cluster."""

import csv
import json

import numpy as np
import onnxruntime
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest
from sklearn.metrics import average_precision_score

from tests.support.cluster import CLASSES, wait_until
from tests.support.commands import (
    create_labeled_table,
    run_command,
    run_json_command,
    start_command,
    write_frames,
)


def select_site(cluster, name):
    return ["--directory", cluster.directory, "--site", name]


@pytest.fixture(scope="module")
def model_file(running_cluster, tmp_path_factory):
    directory = tmp_path_factory.mktemp("model")
    site = select_site(running_cluster, "site_0")
    run_command("ingest", write_frames(directory / "frames.parquet", 20_000, seed=1), *site)
    pyarrow.csv.write_csv(create_labeled_table(1500, seed=2), directory / "labels.csv")
    result = run_json_command("labels", "import", directory / "labels.csv", *site)
    assert result["imported_count"] == 1500
    running_cluster.create_coordinator_client().run_round()
    assert run_json_command("model", "export", directory / "model.onnx", *site)["version"] == 1
    return directory / "model.onnx"


def test_ingest_directory_continues_after_an_invalid_file(running_cluster, tmp_path):
    (tmp_path / "a-broken.parquet").write_bytes(b"PAR1 truncated")
    write_frames(tmp_path / "day 1/frames.PARQUET", 100, seed=3)
    write_frames(tmp_path / "_temporary/frames.parquet", 100, seed=4)
    with write_frames(tmp_path / "frames.csv", 50, seed=5).open("a") as file:
        file.write("bad,1,2,3,4,5,6,7,inf\n")
    arguments = ["ingest", tmp_path, *select_site(running_cluster, "site_1")]
    result = run_json_command(*arguments, expected_status=1)
    assert (result["accepted_count"], result["rejected_count"]) == (150, 1)
    assert list(result["failed_files"]) == [str(tmp_path / "a-broken.parquet")]
    (tmp_path / "a-broken.parquet").unlink()
    repeat = run_command(*arguments, expected_status=1)
    assert "0 accepted, 150 duplicate" in repeat.stdout and "row 52" in repeat.stderr


def test_watch_uploads_each_file_once_across_a_restart(running_cluster, tmp_path):
    log_file, state_file = tmp_path / "watch.log", tmp_path / "state.db"
    options = ["--watch", "--interval-seconds", 0.2, "--state-file", state_file]
    arguments = ["ingest", tmp_path, *options, *select_site(running_cluster, "site_1")]
    for seed in (6, 7):
        path = tmp_path / f"{seed}.csv"
        with start_command(*arguments, log_file=log_file) as process:
            write_frames(tmp_path / ".partial.csv", 40, seed).rename(path)
            wait_until(lambda path=path: f"{path}: 40 accepted" in log_file.read_text())
            (tmp_path / f"{seed}-next.csv").write_text(path.read_text().splitlines(True)[0])
            wait_until(lambda seed=seed: f"{seed}-next.csv: 0 accepted" in log_file.read_text())
        assert process.returncode == 0
    log = log_file.read_text()
    assert log.count("6.csv") == 1 and log.count("Total: 40 accepted, 0 duplicate") == 2


def test_label_export_escapes_formulas_in_csv_only(running_cluster, tmp_path):
    frame_ids = ["=1+1", "@SUM(A1)", "-1+2", "-7", 'Größe, "A"']
    table = create_labeled_table(len(frame_ids), seed=8)
    table = table.set_column(0, "frame_id", pa.array(frame_ids))
    pq.write_table(table, tmp_path / "labels.parquet")
    site = select_site(running_cluster, "site_2")
    run_command("labels", "import", tmp_path / "labels.parquet", *site)
    for name in ("export.csv", "export.parquet"):
        run_command("labels", "export", tmp_path / name, *site)
    columns = ["frame_id", "label"]
    exported = pq.read_table(tmp_path / "export.parquet", columns=columns)
    assert exported.sort_by("frame_id") == table.select(columns).sort_by("frame_id")
    with (tmp_path / "export.csv").open(encoding="utf-8") as file:
        exported_ids = {row["frame_id"] for row in csv.DictReader(file)}
    assert exported_ids == {"'=1+1", "'@SUM(A1)", "'-1+2", "-7", 'Größe, "A"'}


def test_predict_and_evaluate_match_onnx_runtime_and_scikit_learn(model_file, tmp_path):
    table = create_labeled_table(2000, seed=9)
    input_file, output_file = tmp_path / "test.csv", tmp_path / "predictions.parquet"
    pyarrow.csv.write_csv(table, input_file)
    features = np.column_stack(table.columns[1:-1]).astype(np.float32)
    session = onnxruntime.InferenceSession(model_file)
    expected = session.run(None, {session.get_inputs()[0].name: features})[0]
    assert json.loads(session.get_modelmeta().custom_metadata_map["classes"]) == list(CLASSES)

    run_command("predict", input_file, "--model", model_file, "--output", output_file)
    predictions = pq.read_table(output_file)
    actual = np.column_stack([predictions[f"probability_{name}"] for name in CLASSES])
    np.testing.assert_allclose(actual, expected, atol=1e-4)
    assert predictions["frame_id"] == table["frame_id"]
    threshold = json.loads(session.get_modelmeta().custom_metadata_map["threshold"])
    indices = (actual[:, 1:].sum(axis=1) >= threshold) * (1 + actual[:, 1:].argmax(axis=1))
    assert predictions["prediction"].to_pylist() == [CLASSES[index] for index in indices]

    labels = np.array(table["label"])
    precisions = [average_precision_score(labels == CLASSES[i], actual[:, i]) for i in (1, 2)]
    report = run_json_command("evaluate", input_file, "--model", model_file)
    assert report["macro_average_precision"] == pytest.approx(np.mean(precisions))
    assert report["worst_average_precision"] == pytest.approx(min(precisions))
    assert min(precisions) > 0.8


@pytest.mark.parametrize(
    ("model_name", "output_name", "expected_message"),
    [
        (None, "out.csv", "8"),
        ("frames.csv", "out.csv", "not a valid ONNX file"),
        (None, "out.xlsx", "must end in .csv or .parquet"),
        (None, "frames.csv", "would replace the input"),
    ],
)
def test_failed_prediction_writes_nothing(
    model_file, tmp_path, model_name, output_name, expected_message
):
    content = "frame_id,a,b\n1,2,3\n"
    (tmp_path / "frames.csv").write_text(content)
    options = ["--model", model_name or model_file, "--output", output_name]
    result = run_command("predict", "frames.csv", *options, cwd=tmp_path, expected_status=1)
    assert expected_message in result.stderr
    assert [path.read_text() for path in tmp_path.iterdir()] == [content]
