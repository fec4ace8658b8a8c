"""Migrates a worker's ledger replica and account file before the worker serves them."""

import logging
from collections.abc import Callable
from pathlib import Path

from fedlabel.core.federation import Federation
from fedlabel.errors import FedlabelError
from fedlabel.operations.migration.account_files import migrate_account_file
from fedlabel.operations.migration.ledger import convert_replica, is_old_replica
from fedlabel.services.worker.server.process import run_worker
from fedlabel.storage.node.checked_files import read_checked_file, write_checked_file
from fedlabel.storage.node.config import NodeConfig
from fedlabel.storage.node.federation_file import watch_federation

_logger = logging.getLogger(__name__)


def migrate_ledger_files(data_directory: Path, get_federation: Callable[[], Federation]) -> None:
    """Replace the newest file by the whole converted ledger, and then delete the others."""
    paths = sorted((data_directory / "ledger").glob("*.bin"))
    if paths and is_old_replica(read_checked_file(paths[0], dict)):
        parts = [read_checked_file(path, dict) for path in paths]
        write_checked_file(paths[-1], convert_replica(parts, get_federation().privacy))
        for path in reversed(paths[:-1]):
            path.unlink()


async def run_migrating_worker(config: NodeConfig) -> None:
    migrate_account_file(config)
    try:
        migrate_ledger_files(config.data_directory, lambda: watch_federation(config)())
    except (FedlabelError, OSError) as error:  # The next round replaces the replica.
        _logger.warning("cannot migrate the ledger replica: %s", error)
    await run_worker(config)
