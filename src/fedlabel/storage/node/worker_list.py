"""A site's current workers. All its servers read one file, so a change is one rename."""

from collections.abc import Callable
from pathlib import Path
from typing import Literal

import msgspec

from fedlabel.storage.node.config import NodeConfig, Peer, read_node_config
from fedlabel.storage.node.files import ReloadingFile, read_toml


class WorkerList(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    workers: tuple[Peer, ...]
    removed_workers: tuple[Peer, ...] = ()
    """They get no shards, but serve those that they still hold."""
    format_version: Literal[1] = 1


def get_worker_list_file(server: NodeConfig) -> Path:
    return server.tls.ca_file.with_name("workers.toml")


def watch_workers(server: NodeConfig) -> Callable[[], WorkerList]:
    """Return a function that gives the list, which `node.toml` holds until its first change."""
    path = get_worker_list_file(server)
    initial = ReloadingFile(server.config_file, read_node_config)
    changed: ReloadingFile[WorkerList] | None = None

    def get_worker_list() -> WorkerList:
        nonlocal changed
        if changed is None and path.exists():
            changed = ReloadingFile(path, lambda path: read_toml(path, WorkerList))
        return changed.get() if changed else WorkerList(initial.get().workers)

    return get_worker_list
