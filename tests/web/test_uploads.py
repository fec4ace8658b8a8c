"""The upload process, and Parquet files that are processed while they arrive."""

import contextlib
import http.client
import io
import json
import signal
import ssl
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import psutil
import pyarrow as pa
import pyarrow.parquet
import pytest

from fedlabel import Client
from fedlabel.errors import InvalidInputError
from fedlabel.services.web.bodies import MAX_ACTIVE_UPLOAD_COUNT
from fedlabel.services.web.transport import Body, ReplicaTransport
from fedlabel.storage.node.config import Role
from tests.support.api import send_request
from tests.support.cluster import FEATURE_COUNT, create_test_cluster, wait_until

SITE, SERVER = "site_0", "site_0-server-0"
BATCH_ROW_COUNT = 1 << 17
ROW_COUNT = 3 * BATCH_ROW_COUNT
FOOTER_BYTES = 1 << 16


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    cluster = create_test_cluster(tmp_path_factory.mktemp("uploads"))
    try:
        cluster.start(cluster.find_nodes(site=SITE))
        yield cluster
    finally:
        cluster.stop()


def create_parquet(seed, row_count=ROW_COUNT):
    """The last row is invalid."""
    values = np.random.default_rng(seed).standard_normal(row_count * FEATURE_COUNT)
    values[-1] = np.nan
    features = pa.FixedSizeListArray.from_arrays(values, FEATURE_COUNT)
    table = pa.table({"frame_id": seed * 10**7 + np.arange(row_count), "features": features})
    pyarrow.parquet.write_table(table, output := io.BytesIO())
    return output.getvalue()


def count_frames(cluster):
    with cluster.create_site_client(SITE) as client:
        return client.get_status()["pool"]["frame_count"]


@contextlib.contextmanager
def send_incomplete_body(cluster, path, body):
    address = cluster.configs[SERVER].listen_address
    context = ssl.create_default_context(cafile=cluster.ca_file)
    connection = http.client.HTTPSConnection(address.host, address.port, context=context)
    token = cluster.description.get_site(SITE).operator_token
    headers = {"Authorization": f"Bearer {token}", "Content-Length": len(body)}
    with contextlib.closing(connection):
        connection.request("POST", path, body[:-1], headers)
        yield connection


@contextlib.contextmanager
def start_upload(cluster, data):
    """Send `data` footer first, except for one byte, and wait for its first batch."""
    body, frame_count = data[-FOOTER_BYTES:] + data[:-FOOTER_BYTES], count_frames(cluster)
    path = f"/v1/frames?footer_bytes={FOOTER_BYTES}"
    with send_incomplete_body(cluster, path, body) as connection:
        wait_until(lambda: count_frames(cluster) >= frame_count + BATCH_ROW_COUNT)
        yield connection, body[-1:]


def test_batches_commit_while_the_file_arrives(cluster):
    with start_upload(cluster, create_parquet(1)) as (connection, remainder):
        connection.send(remainder)
        result = json.load(connection.getresponse())
    assert result["accepted_count"] == ROW_COUNT - 1
    assert [rejection["row"] for rejection in result["rejections"]] == [ROW_COUNT]


def test_retry_completes_an_interrupted_upload(cluster):
    data, frame_count = create_parquet(2), count_frames(cluster)
    spool_directory = cluster.configs[SERVER].data_directory / "uploads"
    with start_upload(cluster, data):
        assert any(spool_directory.iterdir())
    wait_until(lambda: not any(spool_directory.iterdir()))
    progress = []
    result = cluster.create_site_client(SITE).upload_frames(data, progress.append)
    assert (progress[0], progress[-1]) == (FOOTER_BYTES, len(data))
    assert result["duplicate_count"] >= BATCH_ROW_COUNT
    assert count_frames(cluster) == frame_count + ROW_COUNT - 1


def test_killed_upload_process_gives_503_and_is_replaced(cluster):
    data, site = create_parquet(3), cluster.description.get_site(SITE)
    frame_count = count_frames(cluster)
    (child,) = psutil.Process(cluster.get_pid(SERVER)).children()
    with start_upload(cluster, data) as (connection, remainder):
        child.kill()
        connection.send(remainder)
        assert connection.getresponse().status == 503
    response = send_request(cluster, "POST", f"{site.urls[0]}/v1/frames", site.operator_token, data)
    assert response.json()["duplicate_count"] >= BATCH_ROW_COUNT
    assert count_frames(cluster) == frame_count + ROW_COUNT - 1


def test_large_file_without_a_footer_is_invalid(cluster):
    with pytest.raises(InvalidInputError, match="cannot read the file"):
        cluster.create_site_client(SITE).upload_frames(create_parquet(4)[:-100_000])


@pytest.mark.parametrize("footer_bytes", [10, 10**6])
def test_wrong_footer_bytes_is_invalid(cluster, footer_bytes):
    site = cluster.description.get_site(SITE)
    url = f"{site.urls[0]}/v1/frames?footer_bytes={footer_bytes}"
    response = send_request(cluster, "POST", url, site.operator_token, create_parquet(5, 10))
    assert response.status == 400
    assert "footer_bytes" in response.json()["detail"]


def test_single_frames_do_not_queue_behind_large_uploads(cluster):
    site = cluster.description.get_site(SITE)
    client = Client(site.urls[0], site.operator_token, cluster.ca_file, retry_seconds=0)
    frame_count = count_frames(cluster)
    with ThreadPoolExecutor(80) as executor, contextlib.ExitStack() as stalled:
        for _ in range(MAX_ACTIVE_UPLOAD_COUNT):
            stalled.enter_context(send_incomplete_body(cluster, "/v1/frames", bytes(1 << 20)))
        files = [create_parquet(seed, 2) for seed in range(100, 180)]
        results = list(executor.map(client.upload_frames, files, timeout=20))
    assert {(result["accepted_count"], result["rejected_count"]) for result in results} == {(1, 1)}
    assert count_frames(cluster) == frame_count + len(files)


def test_queued_upload_keeps_its_position_beyond_its_timeout(cluster, monkeypatch):
    monkeypatch.setattr(Body, "processing_seconds", 0.0)
    monkeypatch.setattr(ReplicaTransport, "_is_healthy", lambda *_: True)
    site = cluster.description.get_site(SITE)
    options = {"retry_seconds": 0, "request_timeout_seconds": 0.2}
    client = Client(site.urls[0], site.operator_token, cluster.ca_file, **options)
    spool_directory = cluster.configs[SERVER].data_directory / "uploads"
    with ThreadPoolExecutor(1) as executor:
        with contextlib.ExitStack() as stalled:
            for _ in range(MAX_ACTIVE_UPLOAD_COUNT):
                stalled.enter_context(send_incomplete_body(cluster, "/v1/frames", bytes(1 << 20)))
            wait_until(lambda: len(list(spool_directory.glob("*"))) == MAX_ACTIVE_UPLOAD_COUNT)
            result = executor.submit(client.upload_frames, create_parquet(200, 20_000))
            time.sleep(1)
        assert result.result()["accepted_count"] == 19_999


def test_upload_leaves_a_silent_server_long_before_its_timeout(cluster):
    upload_server = cluster.find_nodes(Role.SITE_SERVER, SITE)[-1]
    with cluster.create_site_client(SITE) as operator:
        operator.upload_frames(create_parquet(90, 10))
        cluster.send_signal(upload_server, signal.SIGSTOP)
        try:
            start_time = time.monotonic()
            assert operator.upload_frames(create_parquet(91, 10))["accepted_count"] == 9
            assert time.monotonic() - start_time < 15
        finally:
            cluster.send_signal(upload_server, signal.SIGCONT)
