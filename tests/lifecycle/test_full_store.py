"""A label import that exceeds the quota of a real etcd cluster."""

import pyarrow.parquet
import pytest

from fedlabel import Client
from fedlabel.errors import FedlabelError
from fedlabel.storage.node.config import Role
from fedlabel.storage.store_server.process import QUOTA_VARIABLE
from tests.support.commands import create_labeled_table

LABEL_COUNT = 24_000


def test_import_into_a_full_store_keeps_no_label(stopped_cluster, tmp_path, monkeypatch):
    cluster, path = stopped_cluster, tmp_path / "labels.parquet"
    # etcd notices its size after 1,000 writes, so the import needs more pages than that.
    uris = [f"{index:02000d}" for index in range(LABEL_COUNT)]
    table = create_labeled_table(LABEL_COUNT, seed=0).append_column("image_uri", [uris])
    pyarrow.parquet.write_table(table, path)
    monkeypatch.setenv(QUOTA_VARIABLE, str(2 * 2**20))
    cluster.start(cluster.find_nodes(site="site_0"))
    site = cluster.description.get_site("site_0")
    with pytest.raises(FedlabelError):
        Client(site.urls[0], site.operator_token, cluster.ca_file, retry_seconds=0).import_labels(
            path
        )
    client = cluster.create_site_client("site_0")
    assert len(client.list_labels()) == 0
    counts = client.get_status()["labeling"]
    assert (counts["labeled_count"], counts["unpublished_count"]) == (0, 0)

    cluster.stop()
    monkeypatch.delenv(QUOTA_VARIABLE)
    cluster.start(cluster.find_nodes(Role.SITE_STORE, "site_0"))
    cluster.start(cluster.find_nodes(site="site_0"))
    assert client.import_labels(path)["imported_count"] == LABEL_COUNT
    assert client.get_status()["labeling"]["labeled_count"] == LABEL_COUNT
