"""Metadata columns and highly compressed files, through the commands and a running site."""

import gzip
import re
from pathlib import Path

import numpy as np
import psutil
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fedlabel.errors import InvalidInputError
from tests.support.cluster import create_test_cluster
from tests.support.commands import run_command, run_json_command

SITE = "site_0"
MAX_GROWTH_BYTES = 600 * 2**20


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    cluster = create_test_cluster(tmp_path_factory.mktemp("metadata"), feature_count=4)
    try:
        cluster.start(cluster.find_nodes(site=SITE))
        frames = b"frame_id,f0,f1,f2,f3\nfirst,1,2,3,4\nsecond,5,6,7,8\n"
        cluster.create_site_client(SITE).upload_frames(frames)
        yield cluster
    finally:
        cluster.stop()


def write_input(cluster, text):
    """Return the arguments that send a file with `text` to the site."""
    path = cluster.directory / "input.csv"
    path.write_text(text)
    return path, "--directory", cluster.directory, "--site", SITE


def test_ingest_names_the_ignored_column(cluster):
    arguments = write_input(cluster, "frame_id,f0,f1,f2,f3,humidity\nthird,9,8,7,6,40.5\n")
    result = run_command("ingest", *arguments)
    assert "1 accepted" in result.stdout
    assert "ignored columns: 'humidity'" in result.stderr


def test_label_with_an_impossible_time_can_be_exported(cluster):
    path, *connection = write_input(cluster, "")
    year_57000 = pa.array([1_740_000_000_000], pa.timestamp("s"))
    columns = {"frame_id": ["far"], "label": ["normal"], "features": [[0.5, 2, 3, 4]]}
    pq.write_table(pa.table(columns | {"captured_at": year_57000}), path)
    run_command("labels", "import", path, *connection)
    run_command("labels", "export", output := path.with_name("export.parquet"), *connection)
    rows = {row["frame_id"]: row for row in pq.read_table(output).to_pylist()}
    assert rows["far"]["captured_at"] is None


def test_label_file_may_have_a_numeric_column(cluster):
    arguments = write_input(cluster, "frame_id,label,certainty\nfirst,hot_spot,0.75\n")
    assert run_json_command("labels", "import", *arguments)["imported_count"] == 1


@pytest.mark.parametrize("header", ["task_id,id,reviewer,seconds", "left,top,width,height"])
def test_metadata_of_an_unknown_frame_is_not_its_features(cluster, header):
    text = f"{header},frame_id,label\n1,2,3,4.5,second,normal\n5,6,7,8.5,absent,cold_cell\n"
    result = run_command("labels", "import", *write_input(cluster, text), expected_status=1)
    assert "'absent' is not in the pool" in result.stderr
    assert not cluster.configs[f"{SITE}-server-0"].feature_order_file.exists()


def sum_peak_bytes(cluster):
    """Return the peak resident memory of the site servers and their upload processes."""
    servers = [psutil.Process(cluster.get_pid(f"{SITE}-server-{index}")) for index in (0, 1)]
    processes = servers + [child for server in servers for child in server.children()]
    statuses = [Path(f"/proc/{process.pid}/status").read_text() for process in processes]
    return sum(1024 * int(re.search(r"VmHWM:\s+(\d+)", status)[1]) for status in statuses)


@pytest.fixture
def bounded_client(cluster):
    peak_bytes = sum_peak_bytes(cluster)
    yield cluster.create_site_client(SITE)
    assert sum_peak_bytes(cluster) - peak_bytes < MAX_GROWTH_BYTES


@pytest.mark.parametrize(
    ("line", "message"),
    [(b"first,normal\n", "at most 50,000"), (b"first\n", "Expected 2 columns, got 1")],
)
def test_label_limit_applies_while_streaming(bounded_client, line, message):
    data = gzip.compress(b"frame_id,label\n") + gzip.compress(line * 10**6) * 20
    with pytest.raises(InvalidInputError, match=message):
        bounded_client.import_labels(data)


@pytest.mark.parametrize(("name", "expected_count"), [("notes", 15_000), ("image_uri", 1)])
def test_repeated_long_text_is_not_decoded_at_once(bounded_client, tmp_path, name, expected_count):
    indices = np.minimum(np.arange(15_000, dtype=np.int32), 1)
    columns = {
        "frame_id": [f"{name}-{index}" for index in range(len(indices))],
        "features": list(np.random.default_rng(expected_count).random((len(indices), 4))),
        name: pa.DictionaryArray.from_arrays(indices, ["short", "x" * 80_000]),
    }
    pq.write_table(pa.table(columns), tmp_path / "frames.parquet", store_schema=False)
    result = bounded_client.upload_frames(tmp_path / "frames.parquet")
    assert result["accepted_count"] == expected_count


def test_empty_lines_are_not_expanded_to_cells(bounded_client):
    header = ",".join(["frame_id", "features", *(f"note_{index}" for index in range(200))])
    with pytest.raises(InvalidInputError, match="remove the empty lines"):
        bounded_client.upload_frames(gzip.compress(header.encode() + b"\n" * 10**6))
