"""Migrates beside a server, which meanwhile answers every request that needs no log."""

import asyncio

from fedlabel.operations.migration.account_files import migrate_account_file
from fedlabel.operations.migration.stores import migrate_alliance_store, migrate_site_store
from fedlabel.services.coordinator.server import run_coordinator
from fedlabel.services.site.server import run_site_server
from fedlabel.services.web.concurrency import run_periodically
from fedlabel.storage.node.config import NodeConfig
from fedlabel.storage.store.etcd import open_store

_RETRY_SECONDS = 0.25


async def run_migrating_server(config: NodeConfig) -> None:
    async def migrate_store() -> None:
        async with open_store(config) as store:
            if config.site:
                await migrate_site_store(store, config.site)
            else:
                await migrate_alliance_store(store)
        migration.cancel()

    migrate_account_file(config)
    migration = asyncio.create_task(run_periodically("migration", migrate_store, _RETRY_SECONDS))
    try:
        await (run_site_server if config.site else run_coordinator)(config)
    finally:
        migration.cancel()
