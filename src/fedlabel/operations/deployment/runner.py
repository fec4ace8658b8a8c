"""The main function of a node process."""

import asyncio
import logging
import os
import pkgutil
import resource
import signal
import sys
from collections.abc import Awaitable, Callable
from pathlib import Path

import uvloop

from fedlabel.errors import FedlabelError, InvalidInputError
from fedlabel.storage.node.config import NodeConfig, Role
from fedlabel.storage.node.files import ReloadingFile
from fedlabel.storage.node.logs import configure_logging
from fedlabel.storage.node.tls import read_public_key

EntryPoint = Callable[[NodeConfig], Awaitable[None]]

_ENTRY_POINTS = {
    Role.ALLIANCE_STORE: "fedlabel.storage.store_server.supervisor:run_store_member",
    Role.SITE_STORE: "fedlabel.storage.store_server.supervisor:run_store_member",
    Role.COORDINATOR: "fedlabel.operations.migration.startup:run_migrating_server",
    Role.SITE_SERVER: "fedlabel.operations.migration.startup:run_migrating_server",
    Role.WORKER: "fedlabel.operations.migration.replicas:run_migrating_worker",
}
START_ORDER = tuple(_ENTRY_POINTS)
"""Roles by increasing import cost, so that stores hold elections while the others are imported."""
_OPEN_FILE_LIMIT = 65_536
_AUTHORITY_POLL_SECONDS = 1.0
_SWITCH_INTERVAL_SECONDS = 0.0005
"""An event loop can wait this long for the GIL after every system call. The default is 5 ms."""

logger = logging.getLogger(__name__)


def load_entry_point(role: Role) -> EntryPoint:
    entry_point: EntryPoint = pkgutil.resolve_name(_ENTRY_POINTS[role])
    return entry_point


def _raise_open_file_limit() -> None:
    soft_limit, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    new_limit = max(soft_limit, min(_OPEN_FILE_LIMIT, hard_limit))
    resource.setrlimit(resource.RLIMIT_NOFILE, (new_limit, hard_limit))


def _read_authority_key(ca_file: Path) -> bytes:
    try:
        return read_public_key(ca_file.read_text())
    except ValueError as error:
        raise InvalidInputError(f"{ca_file} holds no PEM certificate") from error


async def _stop_after_key_rotation(config: NodeConfig, task: asyncio.Future[None]) -> None:
    """etcd reads its authority only once, and open connections would outlive their certificates."""
    authority = ReloadingFile(config.tls.ca_file, _read_authority_key)
    initial_key = authority.get()
    while authority.get() == initial_key:
        await asyncio.sleep(_AUTHORITY_POLL_SECONDS)
    logger.info("stopping, because the certificate authority was replaced")
    task.cancel()


async def _run_until_signal(config: NodeConfig) -> None:
    task = asyncio.ensure_future(load_entry_point(config.role)(config))
    watcher = asyncio.create_task(_stop_after_key_rotation(config, task))

    def handle_signal(signal_number: signal.Signals) -> None:
        logger.info("received %s", signal_number.name)
        task.cancel()

    for signal_number in (signal.SIGTERM, signal.SIGINT):
        asyncio.get_running_loop().add_signal_handler(signal_number, handle_signal, signal_number)
    try:
        await task
    except asyncio.CancelledError as error:
        if not task.cancelling():
            raise RuntimeError("the node was cancelled without a signal") from error
    finally:
        watcher.cancel()


def run_node(config: NodeConfig) -> int:
    """Run until SIGTERM or SIGINT, and return the exit status. The caller locks the pid file."""
    configure_logging(config.name)
    logger.info("starting", extra={"role": config.role, "pid": os.getpid()})
    try:
        os.umask(0o077)
        _raise_open_file_limit()
        sys.setswitchinterval(_SWITCH_INTERVAL_SECONDS)
        config.data_directory.mkdir(parents=True, exist_ok=True)
        uvloop.run(_run_until_signal(config))
    except Exception as error:
        logger.critical("%s", error, exc_info=not isinstance(error, FedlabelError | OSError))
        return 1
    logger.info("stopped")
    return 0
