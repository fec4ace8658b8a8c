"""Migrates beside a server, which meanwhile answers every request that needs no log."""

import asyncio
import logging

from fedlabel.errors import FedlabelError
from fedlabel.operations.migration.stores import migrate_alliance_store, migrate_site_store
from fedlabel.services.coordinator.server import run_coordinator
from fedlabel.services.site.server import run_site_server
from fedlabel.storage.node.config import NodeConfig
from fedlabel.storage.store.etcd import open_store

_RETRY_SECONDS = 0.25

_logger = logging.getLogger(__name__)


async def run_migrating_server(config: NodeConfig) -> None:
    migration = asyncio.create_task(_retry_migration(config))
    try:
        await (run_site_server if config.site else run_coordinator)(config)
    finally:
        migration.cancel()


async def _retry_migration(config: NodeConfig) -> None:
    previous_error = None
    async with open_store(config) as store:
        while True:
            try:
                return await (migrate_site_store if config.site else migrate_alliance_store)(store)
            except Exception as error:
                if repr(error) != previous_error:
                    is_unexpected = not isinstance(error, FedlabelError)
                    _logger.warning("cannot migrate the store: %s", error, exc_info=is_unexpected)
                previous_error = repr(error)
            await asyncio.sleep(_RETRY_SECONDS)
