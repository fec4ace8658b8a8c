"""Named feature columns mean the same at every site, and in `predict` and `evaluate`."""

import inspect
import json
from types import SimpleNamespace

import click
import numpy as np
import pyarrow.csv
import pyarrow.parquet as pq
import pytest

from fedlabel.cli.labels import export_labels
from fedlabel.errors import InvalidInputError
from fedlabel.storage.tables.feature_order import FeatureOrder
from fedlabel.storage.tables.frames import read_frame_batches
from tests.support.cluster import wait_until
from tests.support.commands import create_labeled_table, run_command, run_json_command

NAMES = ["width", "peak", "mean", "slope", "area", "noise", "depth", "edge"]


def write_table(path, names, seed, row_count=3000):
    table = create_labeled_table(row_count, seed).rename_columns(["frame_id", *NAMES, "label"])
    pyarrow.csv.write_csv(table.select(["frame_id", *names, "label"]), path)
    return path


def check_model_matches_names(model_file, directory):
    outputs = []
    for names in NAMES, NAMES[::-1]:
        arguments = write_table(directory / "test.csv", names, seed=9), "--model", model_file
        run_command("predict", *arguments, "--output", directory / "output.parquet")
        outputs.append(pq.read_table(directory / "output.parquet"))
    assert outputs[0] == outputs[1]
    assert len(outputs[0].columns[-1].unique()) > 100


def test_sites_and_predictions_share_the_first_order(running_cluster, tmp_path):
    first, second = (running_cluster.create_site_client(f"site_{index}") for index in (0, 1))
    first.import_labels(write_table(tmp_path / "first.csv", NAMES, seed=0, row_count=10))
    second.import_labels(write_table(tmp_path / "second.csv", NAMES[::-1], seed=1))
    second.upload_frames(write_table(tmp_path / "frames.csv", NAMES[::-1], seed=2))
    coordinator = running_cluster.create_coordinator_client()
    expert = running_cluster.create_site_client("site_1", 0)
    claim = wait_until(lambda: coordinator.run_round() and expert.claim_assignment(), 300)
    rows = pyarrow.csv.read_csv(tmp_path / "frames.csv").to_pandas().set_index("frame_id")
    np.testing.assert_allclose(claim["features"], rows[NAMES].loc[claim["frame_id"]], atol=1e-2)
    model_file = tmp_path / "model.onnx"
    site_options = "--directory", running_cluster.directory, "--site", "site_2"
    run_command("model", "export", model_file, *site_options)
    check_model_matches_names(model_file, tmp_path)
    test_file = write_table(tmp_path / "test.csv", sorted(NAMES), seed=3)
    report = run_json_command("evaluate", test_file, "--model", model_file)
    assert report["worst_average_precision"] > 0.7


def test_model_of_a_simulation_keeps_the_names_of_its_table(tmp_path):
    table_file = write_table(tmp_path / "table.csv", NAMES, seed=0, row_count=20_000)
    scenario, output = tmp_path / "scenario", tmp_path / "output"
    options = "--label-column", "label", "--sites", 3, "--rounds", 4
    run_command("scenario", "from-table", table_file, scenario, *options)
    run_command("simulate", scenario, "--output", output, "--engine", "in-process")
    model_file = max(output.glob("models/*.onnx"), key=lambda path: int(path.stem))
    check_model_matches_names(model_file, tmp_path)
    assert json.loads((scenario / "scenario.json").read_text())["feature_names"] == NAMES


def read_row(order, header):
    (batch,) = read_frame_batches(f"frame_id,{header}\nx,1,2,3\n".encode(), 3)
    return order.align_batch(batch).features.ravel().tolist()


@pytest.mark.parametrize(
    ("header", "expected"), [("c,Mean Temp,a", [2, 3, 1]), ("f2,f0,f1", [2, 3, 1])]
)
def test_declared_names_order_the_columns(header, expected):
    assert read_row(FeatureOrder(("meanTemp", "A", "c")), header) == expected


@pytest.mark.parametrize(
    ("names", "message"), [((), "set feature_names"), (("a", "b", "d"), "lacks .* 'd'.* 'c'")]
)
def test_columns_without_a_known_order_are_refused(names, message):
    with pytest.raises(InvalidInputError, match=message):
        read_row(FeatureOrder(names), "a,b,c")


def test_shared_file_records_only_valid_files(tmp_path):
    order = FeatureOrder((), tmp_path / "orders")
    assert read_row(order, "a,b,group_id") == []
    rows = [read_row(order, header) for header in ("b,a,c", "x,y,z", "a,b,c", "z,y,x")]
    assert rows == [[1, 2, 3], [1, 2, 3], [2, 1, 3], [3, 2, 1]]
    assert order.get_names() == ("b", "a", "c")
    with pytest.raises(InvalidInputError, match="lacks"):
        read_row(order, "c,a,renamed")


def test_csv_export_keeps_the_order_of_declared_numbered_names(tmp_path):
    names, row = ("f0", "f2", "f1"), {"frame_id": "x", "features": [1, 2, 3]}
    client = SimpleNamespace(
        get_session=lambda: {"feature_count": 3, "feature_names": names},
        iterate_items=lambda path: iter([row]),
    )
    with click.Context(export_labels):
        inspect.unwrap(export_labels.callback)(client, path := tmp_path / "export.csv")
    (batch,) = FeatureOrder(names).read_batches(path, 3)
    assert batch.features.tolist() == [row["features"]]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="WRONG-27: numbered columns are positional"
)
def test_sites_share_the_order_of_numbered_columns(tmp_path):
    order, table = FeatureOrder((), tmp_path / "order.bin"), create_labeled_table(100, 0)
    names = table.column_names
    reversed_table = table.select([names[0], *names[-2:0:-1], names[-1]]).rename_columns(names)
    features = []
    for site_table in table, reversed_table:
        pq.write_table(site_table, path := tmp_path / "frames.parquet")
        features += [batch.features for batch in order.read_batches(path, len(NAMES))]
    np.testing.assert_array_equal(*features)
