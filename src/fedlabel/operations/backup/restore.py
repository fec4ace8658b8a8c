"""Replaces a site's store and pool with a backup, without reusing any privacy budget."""

from collections.abc import Mapping, Sequence
from pathlib import Path

import msgspec
from msgspec.structs import replace

from fedlabel.core import codec
from fedlabel.errors import FormatError, InvalidInputError, NotFoundError
from fedlabel.operations.backup.accounts import read_account_table, recover_accounts
from fedlabel.operations.backup.archive import Snapshot, count_hashes, read_snapshot
from fedlabel.operations.backup.bulk_writes import delete_prefix, write_in_order
from fedlabel.operations.backup.pool import PoolRebuilder, locate_worker_files
from fedlabel.operations.backup.server_check import check_servers_stopped
from fedlabel.operations.backup.survivors import OLDEST_SEQUENCE
from fedlabel.services.site.assignments import REGRESSION_KEY
from fedlabel.services.site.restore import mark_restored
from fedlabel.services.worker.client.links import WorkerLinks
from fedlabel.services.worker.client.pool_client import open_worker_links
from fedlabel.services.worker.manifest import KEY_PREFIX, Manifest
from fedlabel.services.worker.storage import SegmentStorage, parse_file_name
from fedlabel.services.worker.transport import TRANSFER_TIMEOUT_SECONDS
from fedlabel.services.worker.watermarks import ACCOUNT_TABLE_PATH
from fedlabel.storage.node.accounts import AccountTable
from fedlabel.storage.node.clock import create_clock
from fedlabel.storage.node.config import NodeConfig
from fedlabel.storage.store.etcd import open_store
from fedlabel.storage.store.interface import (
    Item,
    Store,
    iterate_items,
)
from fedlabel.storage.store.log import HEAD_KEY
from fedlabel.storage.store.memory import MemoryStore


class RestoreResult(msgspec.Struct, frozen=True):
    backup_time: float
    frame_count: int
    recovered_frame_count: int
    """Frames that the backup lacks, and that were still on a worker."""
    are_uploads_suspended: bool
    operator_token: str | None
    """Set if all tokens were revoked."""


async def restore_site(
    config: NodeConfig, directory: Path, *, are_workers_intact: bool = False
) -> RestoreResult:
    """Restore the site of the server `config`. After an interruption, repeat the call.

    `are_workers_intact` states that the workers still hold every upload and revocation, so that
    uploads and tokens stay valid. It is off because rolled-back disks look intact. Turn it on if
    only the store was lost. See journal/backup-and-restore.md.
    """
    snapshot = read_snapshot(directory, config.site)
    storage = _open_verified_segments(directory, snapshot.manifest)
    check_servers_stopped(config)
    staging = MemoryStore()
    await write_in_order(staging, snapshot.items)
    async with open_store(config) as store, open_worker_links(config) as links:
        account_tables = [await read_account_table(store), *await _read_worker_accounts(links)]
        token = await recover_accounts(config, staging, account_tables, are_workers_intact)
        manifest, recovered_count = await _rebuild_pool(
            config, staging, links, snapshot, storage, are_workers_intact
        )
        await mark_restored(staging, manifest.sequence, create_clock(config.clock_file)())
        check_servers_stopped(config)
        await _replace_items(store, [item async for item in iterate_items(staging, "")])
    is_suspended = manifest.suspended_at is not None
    return RestoreResult(
        snapshot.created_at, manifest.count_frames(), recovered_count, is_suspended, token
    )


async def _read_worker_accounts(links: WorkerLinks) -> list[AccountTable]:
    return [
        await links.call(
            worker, ACCOUNT_TABLE_PATH, AccountTable(), AccountTable, TRANSFER_TIMEOUT_SECONDS
        )
        for worker in links.list_worker_names()
    ]


def _open_verified_segments(directory: Path, manifest: Manifest) -> SegmentStorage:
    storage = SegmentStorage(directory)
    for name in manifest.locate_files():
        try:
            storage.open(name)
        except NotFoundError as error:
            raise FormatError(
                f"segment {name} in {directory} is missing or corrupt; use another backup"
            ) from error
    return storage


def _check_workers_intact(
    workers: Sequence[str], holders: Mapping[str, Sequence[str]], backup: Manifest
) -> None:
    expected = {worker for replicas in backup.locate_files().values() for worker in replicas}
    if empty_workers := expected.intersection(workers).difference(*holders.values()):
        raise InvalidInputError(
            f"the disks of {', '.join(sorted(empty_workers))} are empty; omit --workers-intact"
        )


async def _rebuild_pool(
    config: NodeConfig,
    staging: Store,
    links: WorkerLinks,
    snapshot: Snapshot,
    storage: SegmentStorage,
    are_workers_intact: bool,
) -> tuple[Manifest, int]:
    """Return the new manifest and the number of recovered frames."""
    backup = snapshot.manifest
    holders = await locate_worker_files(links)
    if are_workers_intact:
        _check_workers_intact(links.list_worker_names(), holders, backup)
    pool_ids = {backup.pool_id, *(parse_file_name(name).pool_id for name in holders)}
    backup = replace(
        backup,
        sequence=max(backup.sequence, OLDEST_SEQUENCE),
        obsolete_pool_ids=tuple(sorted(pool_ids)),
        suspended_at=None,
    )
    rebuilder = PoolRebuilder(staging, links, SegmentStorage(config.data_directory))
    await rebuilder.upload_backup(backup, storage)
    recovered_count = await rebuilder.recover_files(backup, holders)
    shards = (await rebuilder.manifests.read()).shards
    is_complete = snapshot.manifest.suspended_at is None and all(
        count_hashes(shards[index]) >= count for index, count in snapshot.omitted_hash_counts
    )
    if not (are_workers_intact and is_complete):
        now = create_clock(config.clock_file)()
        await rebuilder.manifests.update(lambda current: replace(current, suspended_at=now))
    return await rebuilder.manifests.read(), recovered_count


async def _replace_items(store: Store, items: Sequence[Item]) -> None:
    """The store is marked as regressed until the last write, so no server uses a part of it."""
    await delete_prefix(store, "")
    await store.commit({}, {REGRESSION_KEY: codec.encode(0)})
    final: dict[str, bytes | None] = {
        item.key: item.value
        for item in items
        if item.key == HEAD_KEY or item.key.startswith(KEY_PREFIX)
    }
    await write_in_order(store, [item for item in items if item.key not in final])
    await store.commit({}, final | {REGRESSION_KEY: None})
