"""Small uploads to a real site, which keeps them in its workers' logs."""

import asyncio
import itertools
import socket
import ssl
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from aiohttp import web

from fedlabel import Client
from fedlabel.errors import UnavailableError
from fedlabel.services.worker.segment_log import get_log_path
from fedlabel.storage.node import connection_queue
from fedlabel.storage.node.config import Role
from fedlabel.storage.node.http_server import serve_https
from fedlabel.storage.node.tls import create_api_server_context
from tests.support.cluster import wait_until
from tests.support.sites import OperatedSite, find_files
from tests.support.worker_site import create_batch

ROW_COUNT = 10


def encode_pack(seed):
    return create_batch(seed, ROW_COUNT, group_count=10**9).encode_parquet()


@pytest.fixture
def site(stopped_cluster, tmp_path):
    stopped_cluster.start(stopped_cluster.find_nodes(site="site_0"))
    return OperatedSite(stopped_cluster, "site_0", tmp_path)


def test_acknowledged_uploads_survive_a_crash_of_all_nodes_and_the_loss_of_a_worker(site):
    cluster, seeds, acknowledged = site.cluster, itertools.count(), []
    description, is_killed = cluster.description.get_site(site.name), threading.Event()

    def upload_packs(url):
        client = Client(url, description.operator_token, cluster.ca_file, retry_seconds=0)
        while not is_killed.is_set():
            seed = next(seeds)
            try:
                assert client.upload_frames(encode_pack(seed))["accepted_count"] == ROW_COUNT
            except UnavailableError:
                continue
            acknowledged.append(seed)

    nodes = cluster.find_nodes(site=site.name)
    with ThreadPoolExecutor(8) as executor:
        results = executor.map(upload_packs, description.urls * 4)
        try:
            wait_until(lambda: len(acknowledged) >= 200, 120)
            cluster.kill(nodes)
        finally:
            is_killed.set()
        list(results)
    cluster.start(nodes)
    status = site.client.get_status()
    assert status["uploads"]["accepted_count"] == status["pool"]["frame_count"]
    wait_until(lambda: not site.client.get_status()["pool"]["under_replicated_shard_count"])
    cluster.kill(cluster.find_nodes(Role.WORKER, site.name)[:1])
    sent = range(next(seeds))
    with ThreadPoolExecutor(16) as executor:
        repeats = list(executor.map(site.client.upload_frames, map(encode_pack, sent)))
    assert {repeats[seed]["duplicate_count"] for seed in acknowledged} == {ROW_COUNT}
    assert {result["duplicate_count"] for result in repeats} <= {0, ROW_COUNT}
    assert site.client.get_status()["pool"]["frame_count"] == len(sent) * ROW_COUNT


def test_erasure_removes_ids_and_features_from_the_logs(site):
    for seed in range(3):
        site.client.upload_frames(encode_pack(seed))
    batch = create_batch(1, ROW_COUNT, group_count=10**9)
    group_id = batch.group_ids[4].as_py()
    patterns = [group_id.encode(), b"frame-1-4", batch.features[4].tobytes()]
    for worker in site.cluster.find_nodes(Role.WORKER, site.name):
        content = get_log_path(site.cluster.configs[worker].data_directory).read_bytes()
        assert all(pattern in content for pattern in patterns)
    erasure_id = site.client.start_erasure(group_id=group_id)["erasure_id"]
    wait_until(lambda: site.client.get_erasure(erasure_id)["stage"] != "workers", 120)
    assert "segments" not in find_files(site.cluster.directory / site.name, patterns)
    assert site.client.get_status()["pool"]["frame_count"] == 3 * ROW_COUNT - 1
    assert site.client.upload_frames(encode_pack(1))["duplicate_count"] == ROW_COUNT


@pytest.fixture
async def open_connections(stopped_cluster, monkeypatch):
    """Its function returns the number of concurrent handshakes that a slow server completes."""
    monkeypatch.setattr(connection_queue, "MAX_WAIT_SECONDS", 0)
    config = stopped_cluster.configs[stopped_cluster.find_nodes(Role.SITE_SERVER)[0]]
    address, server_context = config.listen_address, create_api_server_context(config.tls)
    client_context = ssl.create_default_context(cafile=stopped_cluster.ca_file)

    async def complete_handshake(connection):
        options = {"ssl": client_context, "server_hostname": address.host}
        try:
            _, writer = await asyncio.open_connection(sock=connection, **options)
        except OSError:
            return False
        writer.transport.abort()
        return True

    async def count_handshakes(count):
        # These calls block the server's event loop, so it accepts all connections at once.
        connections = [socket.create_connection((address.host, address.port)) for _ in range(count)]
        return sum(await asyncio.gather(*map(complete_handshake, connections)))

    async with serve_https(web.Application(), address, server_context, True):
        yield count_handshakes


async def test_slow_server_resets_no_connection_of_a_burst(open_connections):
    assert await open_connections(120) == 120


async def test_excess_handshakes_are_refused_only_during_an_overload(open_connections, monkeypatch):
    monkeypatch.setattr(connection_queue, "MAX_BURST_LENGTH", 40)
    assert connection_queue.MIN_QUEUE_LENGTH <= await open_connections(50) < 50
    assert await open_connections(40) == 40
