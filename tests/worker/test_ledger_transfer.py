"""The transfer of a removed worker's ledger replica."""

import asyncio
import os
import threading
from unittest import mock

from fedlabel.core.ledger import Ledger
from fedlabel.services.site import ledger_replication
from fedlabel.services.worker.ledger_replica import LEDGER_WRITE_PATH, LedgerReplica


def test_transfer_ends_although_a_read_of_the_removed_workers_disk_blocks(tmp_path, monkeypatch):
    monkeypatch.setattr(ledger_replication, "_WRITE_TIMEOUT_SECONDS", 0.1)
    (tmp_path / "ledger").mkdir()
    os.mkfifo(path := tmp_path / "ledger/blocked.bin")
    replica = LedgerReplica(Ledger(), (1, 1), (0, 0))
    links = mock.Mock(
        list_worker_names=lambda: ["remaining"], call=mock.AsyncMock(side_effect=[[], [replica], 1])
    )
    transfer = ledger_replication.transfer_replica(links, "removed", tmp_path)
    thread = threading.Thread(target=asyncio.run, args=[transfer], daemon=True)
    with path.open("r+b", buffering=0):  # A read of the FIFO blocks until this writer is closed.
        thread.start()
        thread.join(10)
        assert not thread.is_alive()
    assert links.call.call_args.args[:3] == ("remaining", LEDGER_WRITE_PATH, replica)
