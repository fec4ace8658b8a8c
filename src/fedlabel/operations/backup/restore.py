"""Replaces a site's store and pool with a backup, without reusing any privacy budget."""

import contextlib
import itertools
import time
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import TypeVar

import msgspec
from msgspec.structs import replace

from fedlabel.core import codec
from fedlabel.core.federation import Federation
from fedlabel.errors import FormatError, InvalidInputError, NotFoundError, UnavailableError
from fedlabel.operations.backup.accounts import (
    add_fallback_operator,
    read_account_table,
    recover_accounts,
)
from fedlabel.operations.backup.archive import (
    SNAPSHOT_NAME,
    Archive,
    Snapshot,
    count_hashes,
    open_location,
)
from fedlabel.operations.backup.create import read_site_items
from fedlabel.operations.backup.encryption import read_cipher
from fedlabel.operations.backup.pool import (
    PoolRebuilder,
    SegmentSources,
    count_missing_fingerprints,
)
from fedlabel.operations.backup.server_check import check_servers_stopped
from fedlabel.operations.backup.store import StagedRestore, convert_classes
from fedlabel.operations.backup.survivors import OLDEST_SEQUENCE
from fedlabel.operations.deployment.organization import Organization
from fedlabel.operations.deployment.setup import write_client_file
from fedlabel.operations.migration.backups import find_plain_backup
from fedlabel.operations.migration.stores import migrate_site_store
from fedlabel.services.site.erasure import Eraser
from fedlabel.services.site.event_replication import EventReplicator, read_worker_copies
from fedlabel.services.site.labels.guards import GENERATION_KEY
from fedlabel.services.site.labels.log import read_index
from fedlabel.services.site.upload_totals import read_upload_totals
from fedlabel.services.worker.client.erasure import PoolEraser
from fedlabel.services.worker.client.links import WorkerLinks
from fedlabel.services.worker.client.pool_client import open_worker_links
from fedlabel.services.worker.erased_units import list_erased_units, merge_erased_units
from fedlabel.services.worker.event_copy import merge_copies
from fedlabel.services.worker.ledger_replica import LEDGER_READ_PATH, LedgerReplica
from fedlabel.services.worker.manifest import (
    MANIFEST_KEY,
    Manifest,
    ManifestStore,
    create_manifest,
    read_stored_manifest,
)
from fedlabel.services.worker.storage import SegmentStorage, parse_file_name
from fedlabel.services.worker.transport import TRANSFER_TIMEOUT_SECONDS
from fedlabel.services.worker.watermarks import ACCOUNT_TABLE_PATH, WATERMARK_PATH, Watermark
from fedlabel.storage.node.accounts import AccountTable
from fedlabel.storage.node.clock import create_clock
from fedlabel.storage.node.config import NodeConfig
from fedlabel.storage.node.federation_file import watch_federation
from fedlabel.storage.node.masking_keys import read_masking_keys
from fedlabel.storage.store.etcd import EtcdStore, open_store
from fedlabel.storage.store.interface import Store

T = TypeVar("T")


class RestoreResult(msgspec.Struct, frozen=True):
    backup_time: float
    frame_count: int
    recovered_frame_count: int
    """Frames that the backup lacks, and that were still on a worker."""
    is_store_kept: bool
    """The store was at least as new as the backup, so none of its records was discarded."""
    are_uploads_suspended: bool
    suspension: str | None
    """Names the files that `resume_uploads` needs."""
    retired_label_count: int
    """Labels that only the backup held, and whose privacy budget lost rounds may have spent."""
    operator_token: str | None
    """Set if all tokens were revoked."""
    unreadable_records: dict[str, str] = {}
    """The reason for each record of the former store that was not merged."""


async def restore_site(
    config: NodeConfig,
    location: str | Path | None,
    *,
    key_file: Path | None = None,
    are_workers_intact: bool = False,
    keeps_tokens: bool = False,
    skips_key_check: bool = False,
    skips_unreadable_labels: bool = False,
) -> RestoreResult:
    """Restore the site of the server `config`. After an interruption, repeat the call.

    Without a `location`, the site's store and its workers are the only sources.

    `are_workers_intact` states that the workers still hold every upload and revocation, so that
    uploads and tokens stay valid. It is off because rolled-back disks look intact. Turn it on if
    only the store was lost. See journal/backup-and-restore.md.

    `keeps_tokens` states that no account was removed since the backup, which nothing can verify.
    `skips_key_check` accepts a backup whose masking keys are all unknown to the site.
    `skips_unreadable_labels` discards the labels that cannot be decoded.
    """
    archive = _open_archive(config, location, key_file) if location else None
    snapshot = archive.read_snapshot() if archive else None
    check_servers_stopped(config)
    async with open_store(config) as store, open_worker_links(config) as links:
        with contextlib.suppress(FormatError, UnavailableError):  # It may be unreadable.
            await migrate_site_store(store, config.site)
        current_items = await store.read_snapshot()
        snapshot = snapshot or await _describe_survivors(config, store, links)
        restore = StagedRestore(snapshot.items, current_items, skips_unreadable_labels)
        records, backup_time = await read_worker_copies(links), snapshot.created_at
        for pack in archive.read_packs(archive.list_pack_names()) if archive else ():
            with restore.unreadable.skip_record("an object of the backup", holds_labels=True):
                if isinstance(pack, FormatError):
                    raise pack
                merge_copies(records, pack.records)
                backup_time = max(backup_time, pack.saved_at)
        federation = watch_federation(config)()
        if not skips_key_check:
            known_keys = _list_known_keys(config, federation)
            await restore.check_federation(snapshot.masking_keys, known_keys)
        base = await restore.select_newer_copy(
            snapshot.manifest, federation.former_class_names, records
        )
        await restore.mark_departure(config.site, federation)
        merge_erased_units(config, await list_erased_units(restore.other))
        merge_erased_units(config, (await read_index(restore.staging)).table.list_units("erased"))
        replica, sources = await _read_ledger_replica(links), SegmentSources(links, archive)
        pool_id = base.pool_id
        if replica and replica.pool_id not in base.obsolete_pool_ids:
            pool_id = replica.pool_id
        await sources.locate_files(snapshot.list_file_names() if archive else (), pool_id)
        if archive:
            _check_segments(archive, snapshot, sources.holders)
        if are_workers_intact:
            _check_workers_intact(links.list_worker_names(), sources.holders, base)
        elif replica:  # Workers that may have been rolled back cannot attest the head of the log.
            replica = replace(replica, state_digest=b"")
        if replica and pool_id != base.pool_id:  # A restore has replaced the backup's pool.
            shared_sequence = min(replica.shared_sequence, base.shared_sequence or base.sequence)
            pool_ids = *base.obsolete_pool_ids, base.pool_id
            base = replace(base, obsolete_pool_ids=pool_ids, shared_sequence=shared_sequence)
        hints, now = SegmentStorage(config.data_directory), create_clock(config.clock_file)()
        rebuilder = PoolRebuilder(restore.staging, links, hints)
        await _record_staged_pool(store, (await rebuilder.manifests.read()).pool_id)
        omitted_hash_counts = {} if restore.keeps_current else dict(snapshot.omitted_hash_counts)
        is_complete = await _rebuild_pool(
            rebuilder, base, snapshot.manifest, sources, omitted_hash_counts, replica
        )
        pool_eraser = PoolEraser(config, links, rebuilder.manifests, hints)
        erase_event_copies = EventReplicator(restore.staging, links).erase_units
        await Eraser(config, restore.staging, pool_eraser, erase_event_copies).repeat_erasures(now)
        is_suspended = not (are_workers_intact and is_complete)
        suspended_at = now if is_suspended else None
        totals = await read_upload_totals(restore.staging)
        last_upload_at = totals.last_upload_at if is_complete else None
        manifest = await rebuilder.manifests.update(
            lambda current: replace(
                current, suspended_at=suspended_at, last_upload_at=last_upload_at
            )
        )
        worker_tables = await _call_workers(
            links, ACCOUNT_TABLE_PATH, AccountTable(key_id=config.key_id), AccountTable
        )
        tables = [await read_account_table(restore.other)]
        token = await recover_accounts(
            config, restore.staging, tables, are_workers_intact or keeps_tokens, worker_tables
        )
        needs_fallback = not (token or config.is_local_cluster)
        fallback_token = await add_fallback_operator(restore.staging) if needs_fallback else None
        await _start_generation(restore.staging, links)
        check_servers_stopped(config)
        retired_count = await restore.write_store(
            store, manifest.sequence, replica, not is_suspended
        )
        await convert_classes(store, federation)
    if fallback_token:
        write_client_file(Organization(config.tls.ca_file.parent), fallback_token)
    frame_count = manifest.count_frames()
    recovered_count = max(0, frame_count - snapshot.manifest.count_frames())
    return RestoreResult(
        backup_time,
        frame_count,
        recovered_count,
        restore.keeps_current,
        is_suspended,
        manifest.describe_suspension(),
        retired_count,
        token,
        restore.unreadable.reasons,
    )


def _list_known_keys(config: NodeConfig, federation: Federation) -> set[str]:
    """Return the public masking keys in `federation`, and those that this site has replaced."""
    keys = {member.masking_key for member in federation.members}
    if config.masking_key_file:
        with contextlib.suppress(OSError, FormatError):  # A restore needs no private key.
            keys.update(key.public_key for key in read_masking_keys(config.masking_key_file))
    return keys


async def _record_staged_pool(store: Store, pool_id: str) -> None:
    """If this restore is abandoned, an erasure must be able to delete the files of `pool_id`."""

    def add_pool_id(current: Manifest) -> Manifest:
        return replace(current, staged_pool_ids=tuple(sorted({*current.staged_pool_ids, pool_id})))

    if await store.get(MANIFEST_KEY):
        with contextlib.suppress(FormatError):  # No server runs on an unreadable manifest.
            await ManifestStore(store, dict).update(add_pool_id)


async def _call_workers(
    links: WorkerLinks, path: str, message: object, reply_type: type[T]
) -> list[T]:
    return [
        await links.call(worker, path, message, reply_type, TRANSFER_TIMEOUT_SECONDS)
        for worker in links.list_worker_names()
    ]


async def _read_ledger_replica(links: WorkerLinks) -> LedgerReplica | None:
    replies = await _call_workers(links, LEDGER_READ_PATH, None, list[LedgerReplica])
    return max(itertools.chain(*replies), key=lambda replica: replica.position, default=None)


async def _start_generation(staging: Store, links: WorkerLinks) -> None:
    """Supersede every watermark. The system time covers those on the servers' disks."""
    watermarks = await _call_workers(links, WATERMARK_PATH, Watermark(), Watermark)
    generation = max(time.time_ns(), *(watermark.generation + 1 for watermark in watermarks))
    await staging.commit({}, {GENERATION_KEY: codec.encode(generation)})


def _open_archive(config: NodeConfig, location: str | Path, key_file: Path | None) -> Archive:
    objects = open_location(location)
    if plain := find_plain_backup(location, config.site):
        return plain
    try:
        objects.read_object(SNAPSHOT_NAME)
    except NotFoundError as error:
        raise InvalidInputError(
            f"{location} holds no complete backup: {SNAPSHOT_NAME} is missing"
        ) from error
    archive = Archive(location, read_cipher(config, objects, key_file))
    archive.list_objects()
    return archive


async def _describe_survivors(config: NodeConfig, store: EtcdStore, links: WorkerLinks) -> Snapshot:
    manifest = await read_stored_manifest(store) or create_manifest(links.get_worker_hosts())
    now = create_clock(config.clock_file)()
    return Snapshot(config.site, now, await read_site_items(store), manifest)


def _check_segments(
    archive: Archive, snapshot: Snapshot, holders: Mapping[str, Sequence[str]]
) -> None:
    """Fail early. A file's content is verified when it is read, before the store is changed."""
    manifest, sizes = snapshot.manifest, dict[str, int | None].fromkeys(snapshot.unlisted_names)
    for entry in (entry for shard in manifest.shards for entry in shard.segments):
        sizes[manifest.get_file_name(entry)] = entry.byte_count
    for name, byte_count in sizes.items():
        if not (holders[name] or archive.has_segment(name, byte_count)):
            raise FormatError(
                f"segment {name} of the backup is missing or corrupt; use another one"
            )


def _check_workers_intact(
    workers: Sequence[str], holders: Mapping[str, Sequence[str]], backup: Manifest
) -> None:
    expected = {worker for replicas in backup.locate_files().values() for worker in replicas}
    if empty_workers := expected.intersection(workers).difference(*holders.values()):
        raise InvalidInputError(
            f"the disks of {', '.join(sorted(empty_workers))} are empty; omit --workers-intact"
        )


async def _rebuild_pool(
    rebuilder: PoolRebuilder,
    base: Manifest,
    backup: Manifest,
    sources: SegmentSources,
    omitted_hash_counts: dict[int, int],
    replica: LedgerReplica | None,
) -> bool:
    """Return whether every shard has regained the hashes that it is known to have had."""
    shards = (*base.shards, *backup.shards)
    committed_digests = {entry.digest for shard in shards for entry in shard.segments}
    for index, shard in enumerate(base.shards):
        is_lost = any(entry.digest not in sources.names_by_digest for entry in shard.segments)
        if is_lost or (shard.segments and base.pool_id in base.obsolete_pool_ids):
            omitted_hash_counts[index] = count_hashes(shard)
            base = base.replace_segments(index, shard.segments, [])
    pool_ids = {base.pool_id, *(parse_file_name(name).pool_id for name in sources.holders)}
    restored = replace(
        base,
        sequence=max(base.sequence, OLDEST_SEQUENCE),
        obsolete_pool_ids=tuple(sorted(pool_ids.union(base.obsolete_pool_ids))),
        suspended_at=None,
        erasure_count=0,
        shared_sequence=base.shared_sequence if base.obsolete_pool_ids else base.sequence,
    )
    copier = await rebuilder.upload_backup(restored, sources)
    sequence, expected_counts = (
        (replica.sequence, replica.fingerprint_counts) if replica else (0, [])
    )
    await rebuilder.recover_files(
        base, sources, copier, sequence, committed_digests, expected_counts
    )
    manifest = await rebuilder.manifests.read()
    if count_missing_fingerprints(manifest, expected_counts).any():
        return False
    if replica and replica.are_uploads_suspended and base.pool_id in base.obsolete_pool_ids:
        return False  # The pool that replaced `base` still lacks uploads.
    return base.suspended_at is None and all(
        count_hashes(manifest.shards[index]) >= count
        for index, count in omitted_hash_counts.items()
    )
