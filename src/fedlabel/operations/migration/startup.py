"""Migrates a store of release 0.1.0. One compare-and-swap on the log's head takes effect.

Everything before it is idempotent, so any number of servers may migrate at once, or be killed.
"""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable

from fedlabel.core import codec
from fedlabel.errors import FedlabelError, FormatError
from fedlabel.operations.migration.old_log import Head
from fedlabel.storage.node.config import NodeConfig
from fedlabel.storage.store.etcd import open_store
from fedlabel.storage.store.interface import Store
from fedlabel.storage.store.log import HEAD_KEY

_RETRY_SECONDS = 0.25

_logger = logging.getLogger(__name__)


async def find_old_head(store: Store) -> tuple[Head, int] | None:
    """Return the head of the log and its revision, if they are in the format of release 0.1.0."""
    with contextlib.suppress(FormatError):
        if item := await store.get(HEAD_KEY):
            return codec.decode(item.value, Head), item.revision
    return None


async def serve_and_migrate(
    config: NodeConfig,
    run_server: Callable[[NodeConfig], Awaitable[None]],
    migrate_store: Callable[[Store], Awaitable[None]],
) -> None:
    """Migrate beside the server, which meanwhile answers every request that needs no log."""
    migration = asyncio.create_task(_retry_migration(config, migrate_store))
    try:
        await run_server(config)
    finally:
        migration.cancel()


async def _retry_migration(
    config: NodeConfig, migrate_store: Callable[[Store], Awaitable[None]]
) -> None:
    previous_error = None
    async with open_store(config) as store:
        while True:
            try:
                return await migrate_store(store)
            except Exception as error:
                if repr(error) != previous_error:
                    is_unexpected = not isinstance(error, FedlabelError)
                    _logger.warning("cannot migrate the store: %s", error, exc_info=is_unexpected)
                previous_error = repr(error)
            await asyncio.sleep(_RETRY_SECONDS)
