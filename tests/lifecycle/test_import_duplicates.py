"""A row that agrees with a stored answer is a duplicate only while that answer is unchanged."""

import asyncio
import time
from unittest.mock import AsyncMock, Mock

import numpy as np
import pyarrow as pa
import pytest

from fedlabel.core.ledger import Ledger
from fedlabel.errors import ConflictError, UnavailableError
from fedlabel.services.site.api import imports
from fedlabel.services.site.labels.imports import IMPORT_WRITE_POLICY
from fedlabel.services.site.queue.labeling import LabelingQueue
from fedlabel.services.web.accounts import Account
from fedlabel.services.web.fencing import FencedStore, WriteRequest, fence_request
from fedlabel.services.web.problems import get_status_code
from fedlabel.services.worker.client.pool_client import open_worker_pool
from fedlabel.storage.node.accounts import ACCOUNTS_KEY
from fedlabel.storage.node.config import Role
from fedlabel.storage.store.etcd import open_store
from fedlabel.storage.store.interface import ABSENT
from fedlabel.storage.tables.frames import FrameBatch
from tests.support.cluster import FEATURE_COUNT


async def serve_import(config, replace):
    """Run the endpoint in this process, as another server of the site, and return its status."""
    operator = Account("operator", "operator", "hash")
    request = WriteRequest(operator, "labels", IMPORT_WRITE_POLICY, lambda: True)
    async with open_store(config) as store, open_worker_pool(config, store, FEATURE_COUNT) as pool:
        table, fenced_store = await store.get(ACCOUNTS_KEY), FencedStore(store)
        accounts = Mock(confirm_account=AsyncMock(return_value=table.revision if table else ABSENT))
        services = Mock(store=fenced_store, pool=pool, participant=AsyncMock(), clock=time.time)
        services.participant.log.refresh.return_value = Mock(ledger=Ledger())
        services.queue = LabelingQueue(fenced_store)
        services.get_federation().classes = ["normal", "hot_spot"]
        try:
            async with fence_request(store, accounts, request):
                await imports.ImportApi(services).import_labels(operator, None, replace, True)
        except (ConflictError, UnavailableError) as error:
            return get_status_code(error)
    return 200


@pytest.mark.parametrize(
    ("seed", "write_kind", "replace", "expected_codes"),
    [
        (3500, "import", True, [503, 200]),
        (3501, "import", False, [409, 409]),
        (3502, "correction", True, [503, 200]),
        (3503, "correction", False, [503, 409]),
        (3504, "equal_import", True, [200, 200]),
        (3505, "equal_import", False, [200, 200]),
    ],
)
def test_import_detects_a_concurrent_change_of_its_duplicate_row(
    running_cluster, monkeypatch, seed, write_kind, replace, expected_codes
):
    """The file and the store say "hot_spot". `expected_codes` are of the request and its retry."""
    client, frame_id = running_cluster.create_site_client("site_0"), f"duplicate-{seed}"
    config = running_cluster.configs[running_cluster.find_nodes(Role.SITE_SERVER, "site_0")[0]]
    features = np.random.default_rng(seed).normal(size=(1, FEATURE_COUNT)).astype(np.float32)
    batch = FrameBatch(frame_ids=pa.array([frame_id]), features=features)

    def import_label(label):
        names = ",".join(f"f{index}" for index in range(FEATURE_COUNT))
        values = ",".join(map(str, features[0]))
        content = f"frame_id,label,{names}\n{frame_id},{label},{values}\n"
        client.import_labels(content.encode(), replace=True, confirm=True)

    async def write_after_lookup(*_):
        monkeypatch.setattr(imports, "register_import", AsyncMock())
        if write_kind == "correction":
            await asyncio.to_thread(client.correct_label, assignment_id, "normal")
        else:
            label = "normal" if write_kind == "import" else "hot_spot"
            await asyncio.to_thread(import_label, label)
        return []

    import_label("hot_spot")
    assignment_id = client.find_label(frame_id=frame_id)["assignment_id"]
    monkeypatch.setattr(imports, "read_label_file", AsyncMock(return_value=(batch, [1])))
    monkeypatch.setattr(imports, "register_import", write_after_lookup)
    monkeypatch.setattr(imports, "classify_training", Mock(return_value="full"))
    monkeypatch.setattr(
        imports, "list_blocked_units", AsyncMock(return_value=np.zeros(0, np.uint64))
    )
    for expected_code in expected_codes:
        status_code = asyncio.run(serve_import(config, replace))
        label = client.find_label(frame_id=frame_id)["label"]
        assert label == ("hot_spot" if status_code == 200 else "normal")
        assert status_code == expected_code
