from collections.abc import AsyncIterator, Iterator

import pytest

from fedlabel.operations.cluster.local import LocalCluster
from fedlabel.services.worker.client import maintenance
from tests.support.cluster import create_test_cluster
from tests.support.worker_site import WorkerSite


@pytest.fixture(scope="module")
def worker_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    cluster = create_test_cluster(tmp_path_factory.mktemp("workers"), worker_count=5)
    yield cluster
    cluster.stop()


@pytest.fixture
async def site(
    worker_cluster: LocalCluster, monkeypatch: pytest.MonkeyPatch
) -> AsyncIterator[WorkerSite]:
    monkeypatch.setattr(maintenance, "HEARTBEAT_INTERVAL_SECONDS", 0.1)
    monkeypatch.setattr(maintenance, "REPLACEMENT_DELAY_SECONDS", 1.0)
    monkeypatch.setattr(maintenance, "EPOCH_SECONDS", 1.0)
    site = WorkerSite(worker_cluster)
    async with site.open_pools():
        yield site
