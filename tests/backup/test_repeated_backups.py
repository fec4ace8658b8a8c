"""No repeated backup leaves less to restore. The workers are real, and the store is in memory."""

import asyncio
import contextlib
import dataclasses
import errno
import shutil
from pathlib import Path
from unittest import mock

import numpy as np
import psutil
import pytest
from msgspec.structs import replace

from fedlabel.core import codec
from fedlabel.core.masks import MaskingKey
from fedlabel.core.state import PublicState
from fedlabel.errors import ConflictError, FormatError, InvalidInputError, NotFoundError
from fedlabel.operations.backup import continuous, create, restore, resume, succession
from fedlabel.operations.backup.accounts import read_account_table
from fedlabel.operations.backup.bulk_writes import delete_prefix
from fedlabel.operations.backup.encryption import get_key_file
from fedlabel.operations.deployment.organization import create_masking_key
from fedlabel.services.site.erasure import Eraser
from fedlabel.services.site.labels.events import Assignment
from fedlabel.services.site.labels.guards import DEPARTURE_KEY, REGRESSION_KEY
from fedlabel.services.site.labels.tombstones import remove_erased_bodies, write_tombstones
from fedlabel.services.site.ledger_replication import LedgerReplicator
from fedlabel.services.site.queue.picks import create_assignments
from fedlabel.services.site.rounds.state import SiteState
from fedlabel.services.worker import erased_units
from fedlabel.services.worker.client.erasure import PoolEraser
from fedlabel.services.worker.client.links import WorkerLinks
from fedlabel.services.worker.client.pool_client import open_worker_links, open_worker_pool
from fedlabel.services.worker.manifest import ManifestStore
from fedlabel.services.worker.segment_log import SegmentLog
from fedlabel.services.worker.storage import SegmentStorage, get_segment_path
from fedlabel.services.worker.watermarks import ACCOUNT_TABLE_PATH
from fedlabel.storage.node.accounts import AccountTable
from fedlabel.storage.node.federation_file import read_federation, write_federation
from fedlabel.storage.node.files import replace_file
from fedlabel.storage.pool.hashing import hash_unit
from fedlabel.storage.pool.interface import Frame
from fedlabel.storage.pool.segment import Segment
from fedlabel.storage.store.interface import iterate_items
from fedlabel.storage.store.memory import MemoryStore
from tests.support.backups import find_decrypted_objects, write_plain_backup
from tests.support.cluster import FEATURE_COUNT, create_test_cluster
from tests.support.sites import find_files
from tests.support.worker_site import WorkerSite, create_batch, wait_until_true


class SnapshotStore(MemoryStore):
    async def read_snapshot(self):
        return [item async for item in iterate_items(self, "")]


class BackupSite(WorkerSite):
    @property
    def config(self):
        return self.cluster.configs[self.servers[0]]

    async def upload_frames(self, seed, row_count=200):
        async with open_worker_pool(self.config, self.store, FEATURE_COUNT) as pool:
            await pool.ingest([create_batch(seed, row_count)])

    def list_stored_names(self):
        return set().union(*map(self.list_segment_names, self.workers))

    def delete_segments(self, names):
        for directory in map(self.get_directory, self.workers):
            SegmentLog(directory).delete_segments(names, is_purge_due=False)
            for name in names:
                get_segment_path(directory, name).unlink(missing_ok=True)


@pytest.fixture(scope="module")
def worker_cluster(tmp_path_factory):
    cluster = create_test_cluster(tmp_path_factory.mktemp("workers"))
    cluster.start(WorkerSite(cluster).workers)
    yield cluster
    cluster.stop()


@pytest.fixture
def site(worker_cluster, monkeypatch):
    site = BackupSite(worker_cluster, SnapshotStore())
    for module in create, restore, resume:
        monkeypatch.setattr(module, "open_store", lambda _: contextlib.nullcontext(site.store))
    site.delete_segments(site.list_stored_names())
    for path in list(worker_cluster.directory.rglob("ledger/*.bin")):
        path.unlink()
    return site


@pytest.mark.parametrize("lost_write", ["detected", "label", "upload"])
async def test_backup_is_not_replaced_after_a_rollback(site, tmp_path, lost_write):
    await site.upload_frames(0)
    old_items = await site.store.read_snapshot()
    if lost_write == "label":
        frame = Frame(7, "frame", np.ones(FEATURE_COUNT, np.float32))
        await create_assignments(site.store, [Assignment(f"{7:016x}", frame, "labeled", label=1)])
    if lost_write == "upload":
        await site.upload_frames(1)
    await create.create_backup(site.config, tmp_path)
    expected = {path: path.read_bytes() for path in tmp_path.rglob("*") if path.is_file()}
    site.store = SnapshotStore(old_items)
    await site.upload_frames(2, row_count=400)
    if lost_write == "detected":
        await site.store.commit({}, {REGRESSION_KEY: codec.encode(9)})
    with pytest.raises(ConflictError, match="keep that backup"):
        await create.create_backup(site.config, tmp_path)
    assert {path: path.read_bytes() for path in expected} == expected


@contextlib.asynccontextmanager
async def open_eraser(site):
    async with open_worker_links(site.config) as links:
        manifests = ManifestStore(site.store, links.get_worker_hosts)
        yield PoolEraser(site.config, links, manifests, SegmentStorage(site.config.data_directory))


async def erase_first_unit(site):
    units = [hash_unit("", create_batch(0).group_ids[0].as_py())]
    async with open_eraser(site) as eraser:
        files, _ = await eraser.locate_frames(units)
        await eraser.rewrite_files(list(files), units)
    return set(files)


async def test_backup_is_updated_after_an_erasure(site, tmp_path):
    await site.upload_frames(0)
    await create.create_backup(site.config, tmp_path)
    old_names = await erase_first_unit(site)
    assert (await create.create_backup(site.config, tmp_path)).manifest.count_frames() < 200
    assert old_names.isdisjoint(path.stem for path in tmp_path.glob("segments/*"))


async def test_erasure_discards_the_pool_of_an_abandoned_restore(site, tmp_path, monkeypatch):
    async def interrupt_restore(*_):
        raise InterruptedError

    await site.upload_frames(0)
    await create.create_backup(site.config, tmp_path)
    monkeypatch.setattr(restore.PoolRebuilder, "recover_files", interrupt_restore)
    with pytest.raises(InterruptedError):
        await restore.restore_site(site.config, tmp_path)
    pool_ids = {name.partition("-")[0] for name in await erase_first_unit(site)}
    manifest = await site.read_manifest()
    assert len(pool_ids) == 2
    assert set(manifest.obsolete_pool_ids) == pool_ids - {manifest.pool_id}


async def test_skipping_lost_shards_keeps_their_backed_up_frames(site, tmp_path):
    await site.upload_frames(0)
    await create.create_backup(site.config, tmp_path)
    await site.upload_frames(1)
    site.delete_segments(site.list_stored_names())
    await create.create_backup(site.config, tmp_path, skips_lost_shards=True)
    assert (await restore.restore_site(site.config, tmp_path)).frame_count == 200


async def test_overlapping_backup_is_refused(site, tmp_path, monkeypatch):
    async def start_second_backup(*arguments):
        monkeypatch.setattr(WorkerLinks, "get_segment", get_segment)
        with pytest.raises(ConflictError, match="another backup"):
            await create.create_backup(site.config, tmp_path)
        return await get_segment(*arguments)

    await site.upload_frames(0)
    get_segment = WorkerLinks.get_segment
    monkeypatch.setattr(WorkerLinks, "get_segment", start_second_backup)
    assert (await create.create_backup(site.config, tmp_path)).manifest.count_frames() == 200


async def test_backup_deletes_the_temporary_files_of_a_killed_one(site, tmp_path):
    await site.upload_frames(0)
    await create.create_backup(site.config, tmp_path)
    with replace_file(tmp_path / "segments/ab-0-cd.enc"):
        [temporary_path] = tmp_path.glob("segments/.[0-9a-f]*")
    temporary_path.write_bytes(b"frames")
    (tmp_path / "segments/.htaccess").write_text("Require all denied")
    await create.create_backup(site.config, tmp_path)
    assert not temporary_path.exists() and not (tmp_path / "segments/ab-0-cd.enc").exists()
    assert (tmp_path / "segments/.htaccess").exists()


async def test_unencrypted_backup_is_restored_and_its_update_encrypts_it(site, tmp_path):
    await site.upload_frames(0)
    await create.create_backup(site.config, tmp_path / "new")
    write_plain_backup(site.config, tmp_path / "new", backup := tmp_path / "old")
    (backup / ".0123abcd").write_bytes((backup / "snapshot.bin").read_bytes()[:-1])
    (backup / ".htaccess").write_text("Require all denied")
    shutil.copytree(backup, tmp_path / "unchanged")
    assert find_files(backup, [b"frame-0-17"])
    site.delete_segments(site.list_stored_names())
    await create.create_backup(site.config, backup)
    assert not find_files(backup, [b"frame-0-17", b"created_at"])
    assert (backup / ".htaccess").exists()
    for name in "unchanged", "old":
        site.delete_segments(site.list_stored_names())
        site.store = SnapshotStore()
        assert (await restore.restore_site(site.config, tmp_path / name)).frame_count == 200


async def test_backup_opens_with_its_key_file_or_a_masking_key_only(site, tmp_path):
    await site.upload_frames(0)
    await create.create_backup(site.config, backup := tmp_path / "backup")
    assert find_decrypted_objects(site.config, backup, [b"frame-0-17"]) == {"segments"}
    key_file = get_key_file(site.config).rename(tmp_path / "copy.key")
    config = replace(site.config, masking_key_file=tmp_path / "absent.key")
    with pytest.raises(InvalidInputError, match=r"backup\.key"):
        await restore.restore_site(config, backup)
    assert (await restore.restore_site(config, backup, key_file=key_file)).frame_count == 200
    assert (await restore.restore_site(site.config, backup)).frame_count == 200


async def test_masking_key_from_before_a_rotation_still_decrypts_the_backup(site, tmp_path):
    await site.upload_frames(0)
    await create.create_backup(site.config, backup := tmp_path / "backup")
    rotated = replace_masking_keys(site.config, tmp_path, keeps_old_key=True)
    await create.create_backup(rotated, backup)
    await create.create_backup(rotated, new_backup := tmp_path / "new")
    get_key_file(site.config).unlink()
    result = await restore.restore_site(site.config, backup, skips_key_check=True)
    assert result.frame_count == 200
    with pytest.raises(InvalidInputError, match="decrypts"):  # The old key may have been stolen.
        await restore.restore_site(site.config, new_backup)


async def test_segments_without_their_key_slots_are_not_reused(site, tmp_path):
    await site.upload_frames(0)
    await create.create_backup(site.config, tmp_path)
    for name in "keys.bin", "snapshot.enc":
        (tmp_path / name).unlink()
        with pytest.raises(InvalidInputError, match=r"without their keys\.bin"):
            await create.create_backup(site.config, tmp_path)


async def test_continuous_backup_refills_an_emptied_location(site, tmp_path, monkeypatch):
    monkeypatch.setattr(continuous, "POLL_SECONDS", 0.05)
    monkeypatch.setattr(continuous, "_RETRY_SECONDS", 0)
    await site.upload_frames(0)
    backup, snapshots = tmp_path / "backup", asyncio.Queue()
    task = asyncio.create_task(
        continuous.run_continuous_backup(site.config, backup, snapshots.put_nowait)
    )
    await asyncio.wait_for(snapshots.get(), 60)
    backup.rename(tmp_path / "removed")
    await asyncio.wait_for(snapshots.get(), 60)
    task.cancel()
    await asyncio.wait([task])
    with hide_worker_files():
        assert (await restore.restore_site(site.config, backup)).frame_count == 200


async def test_changed_object_is_detected_and_the_next_backup_repairs_it(site, tmp_path):
    await site.upload_frames(0)
    await create.create_backup(site.config, tmp_path)
    for pattern in "segments/*", "store/*":
        path = max(tmp_path.glob(pattern))
        content = path.read_bytes()
        path.write_bytes(content[:20] + bytes([content[20] ^ 1]) + content[21:])
        with hide_worker_files(), pytest.raises(FormatError, match="corrupt"):
            await restore.restore_site(site.config, tmp_path)
        if pattern == "segments/*":
            await create.create_backup(site.config, tmp_path)
            with hide_worker_files():
                assert (await restore.restore_site(site.config, tmp_path)).frame_count == 200


def hide_worker_files():
    return mock.patch.object(WorkerLinks, "list_segments", mock.AsyncMock(return_value=[]))


async def test_erasure_and_loss_of_the_store_during_a_continuous_backup(
    site, tmp_path, monkeypatch
):
    async def wait_for_objects(frame_id, expected):
        async def has_objects():
            with contextlib.suppress(NotFoundError):
                return find_decrypted_objects(site.config, tmp_path, [frame_id]) == expected

        await wait_until_true(has_objects)

    async def save_label(unit):
        frame = Frame(unit, f"frame<{unit}>", np.ones(FEATURE_COUNT, np.float32))
        event = Assignment(f"{unit:016x}", frame, "labeled", label=1)
        await create_assignments(site.store, [event])

    monkeypatch.setattr(continuous, "POLL_SECONDS", 0.05)
    monkeypatch.setattr(continuous, "_RETRY_SECONDS", 0)
    await save_label(7)
    task = asyncio.create_task(continuous.run_continuous_backup(site.config, tmp_path, print))
    await wait_for_objects(b"frame<7>", {"store"})
    await save_label(8)
    await wait_for_objects(b"frame<8>", {"events"})
    await write_tombstones(site.store, [7, 8])
    await remove_erased_bodies(site.store)
    await site.store.commit({}, {f"{erased_units.DONE_ERASURE_PREFIX}{7:016x}": b""})
    await wait_for_objects(b"frame<7>", set())
    await wait_for_objects(b"frame<8>", set())
    old_items = await site.store.read_snapshot()
    await save_label(9)
    await wait_for_objects(b"frame<9>", {"events"})
    await delete_prefix(site.store, "")
    with pytest.raises(ConflictError, match="erased"):
        await asyncio.wait_for(task, 30)
    site.store = SnapshotStore(item for item in old_items if "backups/" not in item.key)
    monkeypatch.setattr(succession, "_has_lower_revision", lambda *_: False)
    with pytest.raises(ConflictError, match="keep that backup"):
        await create.create_backup(site.config, tmp_path)
    await wait_for_objects(b"frame<9>", {"events"})


async def test_backup_and_restore_keep_few_segments_open(site, tmp_path, monkeypatch):
    open_counts = []

    def observe_method(method):
        async def count_open_segments(*arguments, **options):
            paths = [Path(file.path) for file in psutil.Process().open_files()]
            open_counts.append(sum(path.is_relative_to(tmp_path / "segments") for path in paths))
            return await method(*arguments, **options)

        monkeypatch.setattr(WorkerLinks, method.__name__, count_open_segments)

    for seed in range(3):
        await site.upload_frames(seed)
    observe_method(WorkerLinks.get_segment)
    observe_method(WorkerLinks.put_segment)
    assert len((await create.create_backup(site.config, tmp_path)).list_file_names()) == 24
    await restore.restore_site(site.config, tmp_path)
    assert max(open_counts) <= 3  # One for each other of the four transfers.


async def test_failed_upload_whose_sequence_was_reused_can_be_repeated(site, tmp_path):
    await site.upload_frames(0)
    await create.create_backup(site.config, tmp_path)
    old_items, old_names = await site.store.read_snapshot(), site.list_stored_names()
    await site.upload_frames(1)
    site.store = SnapshotStore(old_items)
    # As if the server had stopped before it sent this shard's part.
    site.delete_segments([min(site.list_stored_names() - old_names)])
    await site.upload_frames(2)
    await restore.restore_site(site.config, tmp_path, are_workers_intact=True)
    for seed in range(3):
        await site.upload_frames(seed)
    assert (await site.read_manifest()).count_frames() == 600


async def test_restore_after_a_key_rotation_keeps_the_revocations_on_the_workers(site, tmp_path):
    config = replace(site.config, key_id="rotated")
    await create.create_backup(config, tmp_path)
    table = AccountTable(revoked_hashes=frozenset({"token-hash"}), key_id=config.key_id)
    async with open_worker_links(config) as links:
        await links.call(site.workers[0], ACCOUNT_TABLE_PATH, table, AccountTable, 30)
    await restore.restore_site(config, tmp_path, are_workers_intact=True)
    assert (await read_account_table(site.store)).revoked_hashes == table.revoked_hashes


def replace_masking_keys(config, directory, keeps_old_key):
    """Return `config` with a federation file in `directory`, in which every site has a new key."""
    federation, key_file = read_federation(config.federation_file), directory / "masking.key"
    if keeps_old_key:
        key_file.write_bytes(config.masking_key_file.read_bytes())
    config = replace(config, masking_key_file=key_file, federation_file=directory / "new.toml")
    keys = {name: MaskingKey.generate().public_key for name in federation.site_names}
    keys[config.site] = create_masking_key([config])
    members = tuple(replace(item, masking_key=keys[item.name]) for item in federation.members)
    write_federation(config.federation_file, replace(federation, members=members))
    return config


@pytest.mark.parametrize("is_same_federation", [False, True])
async def test_empty_store_accepts_only_a_backup_with_a_known_key(
    site, tmp_path, is_same_federation
):
    await site.upload_frames(0)
    await create.create_backup(site.config, backup := tmp_path / "backup")
    config = replace_masking_keys(site.config, tmp_path, keeps_old_key=is_same_federation)
    site.store = SnapshotStore()
    if not is_same_federation:
        old_names = site.list_stored_names()
        with pytest.raises(InvalidInputError, match="another federation"):
            await restore.restore_site(config, backup)
        assert site.list_stored_names() == old_names
    result = await restore.restore_site(config, backup, skips_key_check=not is_same_federation)
    assert result.frame_count == 200


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="LOSS-37: the backup has no masking keys"
)
async def test_backup_of_another_federation_without_keys_is_refused(site, tmp_path):
    """Without a federation file and a round, a backup has no keys, like one of release 0.3.0."""
    await site.upload_frames(0)
    old_config = replace(site.config, federation_file=tmp_path / "absent.toml")
    await create.create_backup(old_config, backup := tmp_path / "backup")
    config = replace_masking_keys(site.config, tmp_path, keeps_old_key=False)
    site.store = SnapshotStore()
    with pytest.raises(InvalidInputError, match="another federation"):
        await restore.restore_site(config, backup)


@pytest.mark.parametrize("is_suspended", [False, True])
async def test_restore_marks_only_a_suspended_site_as_departed(site, tmp_path, is_suspended):
    await create.create_backup(site.config, backup := tmp_path / "backup")
    federation = read_federation(site.config.federation_file)
    other, *_ = create_test_cluster(tmp_path).federation.members
    members = (*federation.members, replace(other, name="other"))
    config = replace(site.config, federation_file=tmp_path / "new.toml")
    names = (config.site if is_suspended else "other",)
    federation = replace(federation, members=members, suspended_sites=names)
    write_federation(config.federation_file, federation)
    site.store = SnapshotStore()
    await restore.restore_site(config, backup)
    assert bool(await site.store.get(DEPARTURE_KEY)) == is_suspended


@pytest.mark.parametrize("is_resumed", [False, True])
async def test_second_restore_of_a_backup_keeps_uploads_suspended(site, tmp_path, is_resumed):
    await site.upload_frames(0)
    await create.create_backup(site.config, tmp_path)
    await site.upload_frames(1)
    site.delete_segments(site.list_stored_names())
    site.store = SnapshotStore()
    assert (await restore.restore_site(site.config, tmp_path)).are_uploads_suspended
    async with open_worker_links(site.config) as links:
        replicator = LedgerReplicator(site.store, links)
        await replicator.replicate_ledger(SiteState(PublicState(next_index=1)), None)
        if is_resumed:
            await resume.resume_uploads(site.config)
        await replicator.replicate_ledger(SiteState(PublicState(next_index=2)), None)
    site.store = SnapshotStore()
    result = await restore.restore_site(site.config, tmp_path, are_workers_intact=True)
    assert result.are_uploads_suspended != is_resumed


async def test_erasure_continues_while_the_disk_of_its_server_is_full(site, monkeypatch):
    await site.upload_frames(0)
    unit = hash_unit("", create_batch(0).group_ids[0].as_py())
    write_file = mock.Mock(side_effect=OSError(errno.ENOSPC, "No space left on device"))
    monkeypatch.setattr(erased_units, "write_checked_file", write_file)
    try:
        async with open_eraser(site) as pool_eraser:
            eraser = Eraser(site.config, site.store, pool_eraser, mock.AsyncMock())
            await eraser.start_erasure(unit, "operator", 0.0)
            await eraser._advance_erasures(mock.AsyncMock())
            assert (await site.read_manifest()).count_frames() < 200
            monkeypatch.undo()
            await eraser._advance_erasures(mock.AsyncMock())
            assert unit in erased_units.read_erased_frames(site.config).units
    finally:
        for path in list(site.cluster.directory.rglob("erased-*.bin")):
            path.unlink()


@pytest.mark.parametrize(
    "has_expired_counts",
    [
        True,
        pytest.param(
            False,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="STALL-53: units count as fingerprints"
            ),
        ),
    ],
)
async def test_imports_after_the_backup_do_not_suspend_uploads(site, tmp_path, has_expired_counts):
    """The manifests of releases before 0.3.0 have no `expired_count`."""
    await site.upload_frames(0)
    await create.create_backup(site.config, tmp_path)
    async with open_worker_pool(site.config, site.store, FEATURE_COUNT) as pool:
        await pool.register_units(np.arange(1, 41, dtype=np.uint64))
    if not has_expired_counts:
        manifest = await site.read_manifest()
        for index, shard in enumerate(manifest.shards):
            entries = [replace(entry, expired_count=0) for entry in shard.segments]
            manifest = manifest.replace_segments(index, shard.segments, entries)
        await ManifestStore(site.store, dict).update(lambda _: manifest)
    async with open_worker_links(site.config) as links:
        state = SiteState(PublicState(next_index=1))
        await LedgerReplicator(site.store, links).replicate_ledger(state, None)
    site.store = SnapshotStore()
    result = await restore.restore_site(site.config, tmp_path, are_workers_intact=True)
    assert not result.are_uploads_suspended


async def test_backup_needs_no_valid_federation_file(site, tmp_path):
    await site.upload_frames(0)
    config = replace(site.config, federation_file=tmp_path / "truncated.toml")
    config.federation_file.write_text("classes = [")
    assert (await create.create_backup(config, tmp_path / "backup")).list_file_names()


@pytest.mark.parametrize("backup_names", [["newer"], ["older", "newer"], ["older", "", "newer"]])
async def test_newer_backup_restores_its_frames_after_an_expiry(site, tmp_path, backup_names):
    async with open_worker_pool(site.config, site.store, FEATURE_COUNT) as pool:
        for seed, name in enumerate(["expired", "older", "newer"]):
            await pool.ingest([dataclasses.replace(create_batch(seed, 200), group_ids=None)])
            await pool.expire_units(2 if seed else 0)
            await create.create_backup(site.config, tmp_path / name)
    site.delete_segments(site.list_stored_names())
    site.store = SnapshotStore()
    for name in backup_names:
        if name:
            await restore.restore_site(site.config, tmp_path / name)
        else:  # The site runs a round, and loses its store again.
            async with open_worker_links(site.config) as links:
                state = SiteState(PublicState(next_index=1))
                await LedgerReplicator(site.store, links).replicate_ledger(state, None)
            site.store = SnapshotStore()
    manifest, live_count = await site.read_manifest(), 0
    async with open_worker_links(site.config) as links:
        for name, workers in manifest.locate_files().items():
            rows = Segment(await links.get_segment(workers, name)).get_rows()
            live_count += np.count_nonzero(rows.unit_sequences >= manifest.min_sequence)
    assert live_count == 400
