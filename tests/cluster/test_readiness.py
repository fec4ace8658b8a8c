"""What `status`, `/health/ready` and `cluster up` say about a site that cannot do its work."""

import asyncio

import pytest
import urllib3

from fedlabel.errors import UnavailableError
from fedlabel.storage.node.config import Role
from fedlabel.storage.store.etcd import open_store
from fedlabel.storage.store_server.process import QUOTA_VARIABLE
from tests.support.cluster import create_test_cluster, wait_until
from tests.support.commands import run_command, run_json_command


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setenv(QUOTA_VARIABLE, str(8 * 2**20))
        with create_test_cluster(tmp_path_factory.mktemp("readiness")) as cluster:
            yield cluster


def fetch_readiness(cluster, site):
    url = f"{cluster.description.get_site(site).urls[0]}/health/ready"
    return urllib3.PoolManager(ca_certs=str(cluster.ca_file), retries=False).request("GET", url)


def test_up_waits_until_every_shard_is_available(cluster):
    workers, client = (
        cluster.find_nodes(Role.WORKER, "site_1"),
        cluster.create_site_client("site_1"),
    )
    cluster.kill(workers)
    wait_until(lambda: client.get_status()["pool"]["unavailable_shard_count"])
    response = fetch_readiness(cluster, "site_1")
    cluster.start()
    assert client.get_status()["pool"]["unavailable_shard_count"] == 0
    assert response.status == 503 and "shards" in response.json()["detail"]


async def fill_store(store):
    """Return the error once it persists. Maintenance clears the alarm while 20% is free."""
    failure_count = 0
    for index in range(1000):
        try:
            await store.commit({}, {f"filler/{index}": bytes(100_000)})
            failure_count = 0
        except UnavailableError as error:
            if (failure_count := failure_count + 1) == 8:
                return error
            await asyncio.sleep(1)
    raise AssertionError("the store accepted more than its quota")


async def test_a_full_store_is_reported_as_full_and_not_as_down(cluster, monkeypatch):
    async with open_store(cluster.configs["site_0-server-0"]) as store:
        error = await fill_store(store)
        status = run_command("status", "--directory", cluster.directory, "--site", "site_0").stdout
        assert ("DOWN" in status, status.count("FULL"), QUOTA_VARIABLE in status) == (
            False,
            3,
            True,
        )
        assert "the store is full" in str(error)
        response = fetch_readiness(cluster, "site_0")
        assert response.status == 503 and QUOTA_VARIABLE in response.json()["detail"]
        assert fetch_readiness(cluster, "site_2").status == 200
    cluster.kill(cluster.find_nodes(Role.SITE_STORE, "site_0"))
    monkeypatch.delenv(QUOTA_VARIABLE)
    assert run_json_command("cluster", "up", "--directory", cluster.directory)["problems"] == []
