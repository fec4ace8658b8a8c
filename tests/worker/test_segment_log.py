"""The log of small segments under power losses, corruption and failing disks."""

import errno
import itertools
import os
import stat

import pytest

from fedlabel.errors import FormatError, NotFoundError, UnavailableError
from fedlabel.services.worker import segment_log
from fedlabel.services.worker.manifest import EPOCH_WINDOW
from fedlabel.services.worker.messages import Assignment, Heartbeat, ReplicaAssignment
from fedlabel.services.worker.segment_log import get_log_path, parse_log
from fedlabel.services.worker.server.logged_storage import LoggedStorage
from fedlabel.services.worker.server.replica import Replica
from fedlabel.storage.pool.memory import MemoryPool
from tests.support.cluster import FEATURE_COUNT
from tests.support.worker_site import create_batch


def create_contents(*seeds):
    contents = {}
    for seed in seeds:
        pool = MemoryPool(FEATURE_COUNT)
        pool.ingest(create_batch(seed, 2))
        contents[f"ab-0-{pool.segments[0].digest}"] = bytes(pool.segments[0].buffer)
    return contents


def read_contents(storage):
    return {name: bytes(storage.verify(name).buffer) for name in storage.list_names()}


def test_segments_of_one_append_share_one_sync(tmp_path, monkeypatch):
    storage, descriptors = LoggedStorage(tmp_path), []
    storage.append_segments(create_contents(0))
    monkeypatch.setattr(os, "fsync", descriptors.append)
    storage.append_segments(create_contents(1, 2, 3))
    assert len(descriptors) == 1
    assert read_contents(LoggedStorage(tmp_path)) == create_contents(0, 1, 2, 3)


def test_append_that_is_torn_at_any_byte_loses_no_other_record(tmp_path):
    storage, path = LoggedStorage(tmp_path), get_log_path(tmp_path)
    offsets = []
    for seed in range(3):
        storage.append_segments(create_contents(seed))
        offsets.append(path.stat().st_size)
    content, expected = path.read_bytes(), create_contents(0, 2).keys()
    for end in range(offsets[0], offsets[1]):
        # A file system may also have stored the new size without the data.
        for torn in content[:end], content[:end].ljust(offsets[1], b"\xff"):
            assert parse_log(torn + content[offsets[1] :])[0].keys() == expected


def test_corrupt_byte_loses_only_its_record(tmp_path):
    LoggedStorage(tmp_path).append_segments(contents := create_contents(0, 1, 2))
    content = get_log_path(tmp_path).read_bytes()
    for offset in range(len(content)):
        corrupt = content[:offset] + bytes([content[offset] ^ 0x10]) + content[offset + 1 :]
        records, _ = parse_log(corrupt)
        assert len(records) == 2
        assert all(bytes(item.segment.buffer) == contents[name] for name, item in records.items())


@pytest.mark.parametrize(
    "offset", [0, 4, 16, 20, -1], ids=["magic", "hash", "size", "name", "data"]
)
def test_scrubbing_detects_corruption_that_a_restart_would_detect(tmp_path, offset):
    storage, path, (name,) = LoggedStorage(tmp_path), get_log_path(tmp_path), create_contents(0)
    storage.append_segments(create_contents(0))
    status, content = path.stat(), bytearray(path.read_bytes())
    content[offset] ^= 1
    path.write_bytes(content)
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
    assert storage.open(name)
    with pytest.raises(NotFoundError):
        storage.verify(name)
    assert storage.corrupt_count == 1


class SimulatedDisk:
    """Records what a power loss would leave of the log before and after each sync."""

    def __init__(self, path, monkeypatch):
        self.contents_by_inode, self.log_inode, self.on_sync = {}, None, lambda: None
        self._path = path
        monkeypatch.setattr(os, "fsync", self._sync)

    def _sync(self, descriptor):
        self.on_sync()
        status = os.fstat(descriptor)
        if stat.S_ISDIR(status.st_mode):
            if os.path.samestat(status, self._path.parent.stat()):
                self.log_inode = self._path.stat().st_ino
        else:
            with open(f"/proc/self/fd/{descriptor}", "rb") as file:  # noqa: PTH123
                self.contents_by_inode[status.st_ino] = file.read()
        self.on_sync()

    def list_surviving_names(self):
        """A rename may or may not have reached the disk before its directory is synced."""
        inodes = {self.log_inode, self._path.stat().st_ino if self._path.exists() else None}
        copies = [parse_log(self.contents_by_inode.get(inode, b""))[0] for inode in inodes]
        return set.intersection(*map(set, copies))


def test_acknowledged_segments_survive_a_power_loss_at_every_sync(tmp_path, monkeypatch):
    disk, storage = SimulatedDisk(get_log_path(tmp_path), monkeypatch), LoggedStorage(tmp_path)
    acknowledged = set()

    def check_disk():
        assert not acknowledged or acknowledged <= disk.list_surviving_names()

    disk.on_sync = check_disk
    for seed in range(0, 24, 2):
        storage.append_segments(contents := create_contents(seed, seed + 1))
        acknowledged.update(contents)
        check_disk()
        deleted = set(acknowledged if seed == 10 else sorted(acknowledged)[:1])
        acknowledged -= deleted
        storage.delete_logged(deleted)
        if seed % 4:
            assert set(storage.list_stored_names()) == acknowledged
        check_disk()
    assert set(LoggedStorage(tmp_path).list_names()) == acknowledged


@pytest.mark.parametrize("failure_index", range(5))
def test_failed_sync_loses_no_acknowledged_segment(tmp_path, monkeypatch, failure_index):
    storage, sync_indexes, errors = LoggedStorage(tmp_path), itertools.count(), []
    storage.append_segments(expected := create_contents(0, 1))
    storage.delete_logged([expected.popitem()[0]])

    def sync_file(_):
        if next(sync_indexes) == failure_index:
            raise OSError(errno.EIO, "injected")

    monkeypatch.setattr(os, "fsync", sync_file)
    for seed in 2, 3, 4:
        try:
            storage.append_segments(create_contents(seed))
            expected |= create_contents(seed)
            storage.list_stored_names()
        except UnavailableError as error:
            errors.append(error)
    assert len(errors) == 1
    assert read_contents(storage) == expected
    assert read_contents(LoggedStorage(tmp_path)).items() >= expected.items()


@pytest.mark.parametrize("is_torn", [False, True])
def test_listing_purges_deleted_and_torn_records(tmp_path, is_torn):
    storage, path = LoggedStorage(tmp_path), get_log_path(tmp_path)
    storage.append_segments(create_contents(0, 1))
    if is_torn:
        os.truncate(path, path.stat().st_size - 1)
    else:
        storage.delete_logged(create_contents(1))
    assert b"frame-1-0" in path.read_bytes()
    restarted = LoggedStorage(tmp_path)
    assert restarted.list_stored_names() == list(create_contents(0))
    assert [b"frame-1-0" in file.read_bytes() for file in path.parent.iterdir()] == [False]
    assert read_contents(LoggedStorage(tmp_path)) == create_contents(0)


def test_listing_erases_deleted_records_on_a_full_disk(tmp_path):
    storage, path = LoggedStorage(tmp_path), get_log_path(tmp_path)
    storage.append_segments(create_contents(0, 1, 2, 3, 4))
    storage.delete_logged(create_contents(0, 2, 4))
    path.with_suffix(".tmp").symlink_to("/dev/full")
    assert storage.list_stored_names() == list(create_contents(1, 3))
    content = path.read_bytes()
    assert [seed for seed in range(5) if b"frame-%d-0" % seed in content] == [1, 3]
    storage.append_segments(create_contents(5))
    assert read_contents(storage) == create_contents(1, 3, 5)
    assert read_contents(LoggedStorage(tmp_path)) == create_contents(1, 3, 5)


def test_old_deleted_records_are_purged_without_a_listing(tmp_path, monkeypatch):
    storage = LoggedStorage(tmp_path)
    storage.append_segments(create_contents(0, 1))
    storage.delete_logged(create_contents(1))
    monkeypatch.setattr(segment_log, "MAX_DEAD_SECONDS", 0.0)
    storage.delete_logged([])
    assert b"frame-1-0" not in get_log_path(tmp_path).read_bytes()


@pytest.mark.parametrize("is_committed", [False, True])
async def test_uncommitted_upload_leaves_the_disk_once_it_is_fenced(tmp_path, is_committed):
    replica, (kept, deleted) = Replica(tmp_path, None), create_contents(0, 1)
    replica.storage.append_segments(create_contents(0, 1))
    for epoch, names in (0, [kept, deleted][: 1 + is_committed]), (EPOCH_WINDOW, [kept]):
        assert b"frame-1-0" in get_log_path(tmp_path).read_bytes()
        assignment = Assignment("ab", epoch, [ReplicaAssignment(0, names, [])], ())
        report = replica.handle_heartbeat(Heartbeat("server", assignment, None))
        replica.handle_heartbeat(Heartbeat("server", assignment, report.fencing_token))
        await replica.reconcile_files()
    assert read_contents(LoggedStorage(tmp_path)) == create_contents(0)
    # A merged segment's bytes may stay, because an erasure's search purges them.
    assert (b"frame-1-0" in get_log_path(tmp_path).read_bytes()) == is_committed


def test_segments_of_a_deleted_log_are_missing(tmp_path):
    storage, (name,) = LoggedStorage(tmp_path), create_contents(0)
    storage.append_segments(create_contents(0))
    get_log_path(tmp_path).unlink()
    with pytest.raises(NotFoundError):
        storage.open(name)
    assert not storage.is_verified(name)


def test_full_log_overflows_into_files(tmp_path, monkeypatch):
    storage = LoggedStorage(tmp_path)
    storage.append_segments(create_contents(0))
    monkeypatch.setattr(segment_log, "MAX_LIVE_BYTES", 1)
    storage.append_segments(create_contents(1, 2))
    assert all(map(storage.is_verified, create_contents(0, 1, 2)))
    assert len(list(tmp_path.glob("segments/*.segment"))) == 2


def test_segment_with_another_digest_than_its_name_is_refused(tmp_path):
    with pytest.raises(FormatError, match="has the digest"):
        LoggedStorage(tmp_path).append_segments({"ab-0-cd": create_contents(0).popitem()[1]})
