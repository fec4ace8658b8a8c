"""Failover and disk recovery on real etcd members."""

import asyncio
import contextlib
import json
import os
import re
import shutil
import signal
import socket
import zlib

import pytest

from fedlabel.errors import UnavailableError
from fedlabel.operations.deployment.processes import get_log_file
from fedlabel.storage.node.config import Role
from fedlabel.storage.store.etcd import EtcdStore, open_store
from fedlabel.storage.store.gateway import open_gateway
from fedlabel.storage.store_server.admission import OVERRIDE_FILE_NAME
from fedlabel.storage.store_server.install import ETCD_VARIABLE, find_etcd
from fedlabel.storage.store_server.member_files import clean_member_files
from fedlabel.storage.store_server.process import QUOTA_VARIABLE, get_etcd_directory
from fedlabel.storage.store_server.wal import LogPosition, read_log_position
from tests.support.cluster import wait_until
from tests.support.store import retry_call, run_store_members


class Members:
    """Operations on store members, addressed by index."""

    def __init__(self, cluster, names, gateway):
        self.cluster = cluster
        self.names = names
        self.configs = [cluster.configs[name] for name in names]
        self.gateway = gateway
        self.store = EtcdStore(gateway)

    def kill(self, *indices):
        self.cluster.kill([self.names[index] for index in indices])

    def start(self, *indices, wait=True):
        self.cluster.start([self.names[index] for index in indices], wait=wait)

    def erase_disk(self, index):
        shutil.rmtree(self.configs[index].data_directory)

    def copy_disk(self, index):
        directory = self.configs[index].data_directory
        self.cluster.send_signal(self.names[index], signal.SIGSTOP)
        ignore = shutil.ignore_patterns("*.tmp")
        shutil.copytree(directory, directory.with_name("copy"), ignore=ignore)
        self.cluster.send_signal(self.names[index], signal.SIGCONT)

    def roll_back_disk(self, index):
        self.erase_disk(index)
        directory = self.configs[index].data_directory
        directory.with_name("copy").rename(directory)

    def read_log(self, index):
        return get_log_file(self.configs[index]).read_text()

    def list_previous_copies(self, index):
        return list(self.configs[index].data_directory.glob("etcd-previous-*"))

    def wait_for_log(self, index, text):
        wait_until(lambda: text in self.read_log(index))

    async def write_key(self, key, value=b"value"):
        await retry_call(self.store.commit, {}, {key: value})

    async def call_member(self, index, path, request):
        url = self.configs[index].listen_address.url
        return json.loads(await retry_call(self.gateway.call_member, url, path, request))

    async def assert_replicated(self, key):
        """Assert that all three members vote and hold `key`. A learner refuses this read."""
        for index in range(3):
            assert "kvs" in await self.call_member(index, "/v3/kv/range", {"key": key.encode()})


@pytest.fixture
async def members(tmp_path, monkeypatch):
    monkeypatch.setenv(QUOTA_VARIABLE, str(8 * 2**20))
    with run_store_members(tmp_path) as (cluster, names):
        async with open_gateway(cluster.configs[names[0]]) as gateway:
            yield Members(cluster, names, gateway)


@pytest.mark.parametrize("damage_disk", [Members.erase_disk, Members.roll_back_disk])
async def test_a_regressed_and_a_lagging_member_do_not_form_a_quorum(members, damage_disk):
    members.copy_disk(1)
    members.kill(2)
    await members.write_key("acknowledged")
    members.kill(0, 1)
    damage_disk(members, 1)
    members.start(1, 2, wait=False)
    with pytest.raises(UnavailableError):
        await members.store.get("acknowledged")
    members.wait_for_log(2, f"{members.names[0]} may hold the only copy")
    members.start(0)
    await members.assert_replicated("acknowledged")


@pytest.mark.parametrize("damage_disk", [Members.erase_disk, Members.roll_back_disk])
async def test_every_disk_can_regress_in_turn(members, damage_disk):
    for index in range(3):
        members.copy_disk(index)
    await members.write_key("acknowledged")
    for index in range(3):
        members.kill(index)
        damage_disk(members, index)
        members.start(index)
        await members.assert_replicated("acknowledged")


async def test_two_lost_disks_need_the_operator(members):
    await members.write_key("acknowledged")
    await members.write_key("later")
    await members.assert_replicated("later")
    members.kill(0, 1, 2)
    members.erase_disk(1)
    members.erase_disk(2)
    members.start(0, 1, 2, wait=False)
    with pytest.raises(UnavailableError):
        await members.store.get("acknowledged")
    members.wait_for_log(1, f"create the file {OVERRIDE_FILE_NAME}")
    members.kill(0)
    (members.configs[0].data_directory / OVERRIDE_FILE_NAME).touch()
    members.start(0)
    await members.assert_replicated("acknowledged")
    wait_until(lambda: not members.list_previous_copies(0))


async def test_override_waits_for_members_that_start_later(members):
    await members.write_key("acknowledged")
    await members.assert_replicated("acknowledged")
    members.kill(0, 1, 2)
    members.erase_disk(1)
    members.erase_disk(2)
    (override_path := members.configs[0].data_directory / OVERRIDE_FILE_NAME).touch()
    members.start(0, wait=False)
    members.wait_for_log(0, "not starting etcd")
    members.start(1, 2, wait=False)
    members.wait_for_log(0, "rebuild the cluster")
    await members.assert_replicated("acknowledged")
    assert not override_path.exists()


def find_log_frame(path, text):
    """Return the start and end offsets of the write-ahead log frame that contains `text`."""
    content, start, end = path.read_bytes(), 0, 0
    while end <= content.index(text):
        header = int.from_bytes(content[end : end + 8], "little")
        start, end = end, end + 8 + header % 2**56 + (header >> 56 & 7)
    return start, end


@pytest.mark.parametrize("only_copy", ["log", "database"])
async def test_a_rebuild_keeps_the_last_write_before_a_crash(members, only_copy):
    """etcd syncs an entry, its commit index and the database at three different times."""
    await members.write_key("earlier")
    await members.assert_replicated("earlier")
    database_path = get_etcd_directory(members.configs[0]) / "member/snap/db"
    wait_until(lambda: b"earlier" in database_path.read_bytes())
    members.copy_disk(0)
    await members.write_key("acknowledged")
    await members.assert_replicated("acknowledged")
    await members.call_member(0, "/v3/maintenance/defragment", {})  # Commits the database.
    members.kill(0, 1, 2)
    members.erase_disk(1)
    members.erase_disk(2)
    directory = members.configs[0].data_directory
    (log_path,) = directory.glob("etcd/member/wal/*.wal")
    start, end = find_log_frame(log_path, b"acknowledged")
    os.truncate(log_path, end if only_copy == "log" else start)
    if only_copy == "log":
        shutil.copy(directory.with_name("copy") / "etcd/member/snap/db", database_path)
    else:  # The entry was in a later file, whose first sector is unreadable.
        first_index = read_log_position(directory / "etcd").entry_index + 1
        log_path.with_stem(f"{1:016x}-{first_index:016x}").write_bytes(bytes(4096))
    (directory / OVERRIDE_FILE_NAME).touch()
    members.start(0, 1, 2, wait=False)
    await members.assert_replicated("acknowledged")
    await members.write_key("later")
    members.kill(0, 1, 2)
    members.start(0, 1, 2)
    for key in ("earlier", "acknowledged", "later"):
        await members.assert_replicated(key)


@pytest.fixture
def intercept_etcd(tmp_path, monkeypatch):
    """Request it before `members`, whose processes keep the environment of their first start."""
    path, hook_file = tmp_path / "intercepted-etcd", tmp_path / "hook.sh"
    hook_file.touch()
    path.write_text(f'#!/bin/sh\n. {hook_file}\nexec {find_etcd()} "$@"')
    path.chmod(0o755)
    monkeypatch.setenv(ETCD_VARIABLE, str(path))

    def run_on_flag(flag, script):
        hook_file.write_text(f'case "$*" in *--version*) ;; *{flag}*) {script};; esac')

    return run_on_flag


def hash_files(directory):
    paths = [directory / "member/snap/db", *directory.glob("member/wal/*.wal")]
    return {path.name: zlib.crc32(path.read_bytes()) for path in paths}


async def test_the_last_disk_survives_a_failed_rebuild(intercept_etcd, members):
    await members.write_key("acknowledged")
    members.kill(0, 1, 2)
    members.erase_disk(1)
    members.erase_disk(2)
    expected = hash_files(directory := get_etcd_directory(members.configs[0]))
    intercept_etcd("force-new-cluster", f"truncate -s 100 {directory}/member/wal/*.wal; exit 2")
    (members.configs[0].data_directory / OVERRIDE_FILE_NAME).touch()
    members.start(1, 2, wait=False)
    for index in (1, 2):
        members.wait_for_log(index, "not starting etcd")
    members.start(0, wait=False)
    members.wait_for_log(0, "etcd exited with status 2")
    with pytest.raises(UnavailableError):  # No empty store takes the place of the data.
        await members.store.get("acknowledged")
    assert list(map(hash_files, members.list_previous_copies(0))) == [expected]


async def test_a_damaged_disk_is_kept_until_its_replacement_votes(
    intercept_etcd, members, tmp_path
):
    await members.write_key("acknowledged")
    members.kill(0)
    (get_etcd_directory(members.configs[0]) / "member/snap/db").write_bytes(b"damaged" * 9999)
    intercept_etcd("state=existing", f"[ -e {tmp_path}/unblocked ] || exit 1")
    members.start(0, wait=False)
    wait_until(lambda: members.read_log(0).count("the learner stopped") >= 2)
    (copy,) = members.list_previous_copies(0)
    assert (copy / "member/snap/db").read_bytes().startswith(b"damaged")
    (tmp_path / "unblocked").touch()
    await members.assert_replicated("acknowledged")
    wait_until(lambda: not members.list_previous_copies(0))


@pytest.mark.parametrize("cause", ["port", "signal"])
async def test_exits_for_another_cause_do_not_replace_the_disk(
    intercept_etcd, members, tmp_path, cause
):
    async def get_member_id():
        return (await members.call_member(0, "/v3/maintenance/status", {}))["header"]["member_id"]

    member_id = await get_member_id()
    members.kill(0)
    with contextlib.ExitStack() as stack:
        if cause == "port":
            address = members.configs[0].peer_listen_address
            stack.enter_context(socket.create_server((address.host, address.port)))
        else:
            is_allowed = f'[ -e {tmp_path}/unblocked ] || echo "$*" | grep -q probe'
            intercept_etcd("data-dir", f"{is_allowed} || kill -9 $$")
        members.start(0, wait=False)
        wait_until(lambda: members.read_log(0).count("starting etcd") >= 5)
    (tmp_path / "unblocked").touch()
    assert await get_member_id() == member_id


async def test_a_cause_that_ends_before_the_probe_does_not_replace_the_disk(
    intercept_etcd, members, tmp_path
):
    members.kill(0)
    unblock = f'echo "$*" | grep -q probe && touch {tmp_path}/unblocked'
    intercept_etcd("data-dir", f"{unblock}; [ -e {tmp_path}/unblocked ] || exit 1")
    members.start(0)
    await members.write_key("key")
    await members.assert_replicated("key")
    assert "rejoin as a learner" not in members.read_log(0)


async def test_etcd_is_stopped_with_sigterm(intercept_etcd, members, tmp_path):
    members.kill(0)
    loop = f"trap 'sleep 0.1; touch {tmp_path}/stopped; exit' TERM; echo trapping; "
    loop += "while :; do sleep 0.05; done"
    intercept_etcd("data-dir", loop)
    members.start(0, wait=False)
    members.wait_for_log(0, "trapping")
    members.cluster.stop(members.names[:1])
    assert (tmp_path / "stopped").exists()


async def test_a_commit_delayed_in_a_paused_member_is_not_applied_again(members):
    await members.write_key("key", b"initial")
    for index in range(3):  # One of them is the member that the client prefers.
        members.cluster.send_signal(members.names[index], signal.SIGSTOP)
        await members.write_key("key", b"old")
        await members.write_key("key", b"new")
        members.cluster.send_signal(members.names[index], signal.SIGCONT)
        await members.assert_replicated("key")
        await asyncio.sleep(0.2)
        assert (await retry_call(members.store.get, "key")).value == b"new"


async def flush_databases(members):
    """etcd commits its pending batch before it computes a hash."""
    for index in range(len(members.configs)):
        await members.call_member(index, "/v3/maintenance/hash", {})


async def test_writes_resume_after_history_has_exceeded_the_quota(members):
    for index in range(9):
        await members.write_key("key", bytes([index]) * 1_000_000)
        await flush_databases(members)  # The quota applies to their size.
    logs = [get_log_file(config).read_text() for config in members.configs]
    assert "cleared its quota alarm" in "".join(logs)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="STALL-64: pending writes are free")
async def test_writes_beyond_the_quota_are_refused(tmp_path, monkeypatch):
    """A periodic flush just before the ninth write would hide the bug, but not in two clusters."""
    monkeypatch.setenv(QUOTA_VARIABLE, str(quota_bytes := 8 * 2**20))
    for directory_name in "first", "second":
        with run_store_members(tmp_path / directory_name) as (cluster, names):
            async with open_store(cluster.configs[names[0]]) as store:
                with contextlib.suppress(TimeoutError):
                    for index in range(1, 10):
                        await retry_call(store.commit, {}, {f"key/{index}": bytes(1_000_000)})
                        assert index * 1_000_000 <= quota_bytes


async def test_log_position_matches_etcd_and_ignores_a_torn_record(members):
    await members.write_key("key", b"last value" * 100)
    await members.assert_replicated("key")
    status = await members.call_member(0, "/v3/maintenance/status", {})
    members.kill(0, 1, 2)
    directory = get_etcd_directory(members.configs[0])
    expected = LogPosition(int(status["raftTerm"]), int(status["raftIndex"]))
    assert read_log_position(directory) == expected
    (path,) = directory.glob("member/wal/*.wal")
    path.write_bytes(path.read_bytes().replace(b"last value" * 60, bytes(600)))
    assert read_log_position(directory).entry_index == expected.entry_index - 1


def flip_stored_bit(members, index, text):
    """Flip a bit of each copy of `text` in the database of a stopped member."""
    path = get_etcd_directory(members.configs[index]) / "member/snap/db"
    content = path.read_bytes()
    assert text in content
    path.write_bytes(content.replace(text, text[:-1] + bytes([text[-1] ^ 1])))


async def test_a_flipped_bit_is_never_returned_and_its_member_is_replaced(members):
    await members.write_key("label", b"class 1")
    await members.assert_replicated("label")
    await flush_databases(members)
    members.kill(0)
    flip_stored_bit(members, 0, b"class 1")
    members.start(0)
    for read in (
        lambda store: store.get("label"),
        lambda store: store.get_many(["label"]),
        lambda store: store.list_items("label"),
    ):
        async with open_gateway(members.configs[0]) as gateway:  # It asks member 0 first.
            assert "b'class 1'" in repr(await retry_call(read, EtcdStore(gateway)))
    members.wait_for_log(0, "caught up and became a voting member")
    await members.assert_replicated("label")
    assert "differs" not in members.read_log(1) + members.read_log(2)


async def test_an_intact_member_does_not_yield_to_two_equally_corrupt_ones(members):
    await members.write_key("label", b"class 1")
    await members.assert_replicated("label")
    await flush_databases(members)
    members.kill(0, 1, 2)
    for index in (1, 2):  # As after one of them has copied the other.
        flip_stored_bit(members, index, b"class 1")
    members.start(0, 1, 2)
    wait_until(lambda: re.search("only intact|will be replaced", members.read_log(0)))
    assert "will be replaced" not in members.read_log(0)
    assert (await retry_call(members.store.get, "label")).value == b"class 1"


async def test_a_value_without_a_checksum_is_read_and_repaired(members):
    await members.call_member(1, "/v3/kv/put", {"key": b"label", "value": b"class 1"})
    await members.assert_replicated("label")
    await flush_databases(members)
    members.kill(0)
    flip_stored_bit(members, 0, b"class 1")
    members.start(0)
    members.wait_for_log(0, "caught up and became a voting member")
    async with open_gateway(members.configs[0]) as gateway:
        assert (await retry_call(EtcdStore(gateway).get, "label")).value == b"class 1"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="LOSS-13: the value has no checksum")
async def test_a_flipped_bit_in_a_value_without_a_checksum_is_never_returned(members):
    await members.call_member(1, "/v3/kv/put", {"key": b"label", "value": b"class 1"})
    await members.assert_replicated("label")
    for index in range(3):  # This commits the database, so no restart replays the write.
        await members.call_member(index, "/v3/maintenance/defragment", {})
    members.kill(0, 1, 2)
    for index in range(3):  # With equal members, no replacement races with the read.
        flip_stored_bit(members, index, b"class 1")
    members.start(0, 1, 2)

    async def read_verified_value():
        try:
            return (await members.store.get("label")).value
        except UnavailableError as error:
            if "corrupt value" not in str(error):
                raise
            return None

    assert await retry_call(read_verified_value) in (b"class 1", None)


async def test_the_quota_alarm_of_a_replaced_member_is_cleared(members):
    alarm = {"action": "ACTIVATE", "memberID": "12345", "alarm": "NOSPACE"}
    await members.call_member(0, "/v3/maintenance/alarm", alarm)
    async with asyncio.timeout(30):
        await members.write_key("key")


async def test_a_member_with_a_damaged_version_file_rejoins(members):
    await members.write_key("key")
    members.kill(0)
    (members.configs[0].data_directory / "etcd-version").write_bytes(b"\0\xff" * 4)
    members.start(0)
    await members.assert_replicated("key")


def test_an_erasure_finds_the_copy_that_a_manual_rebuild_left(stopped_cluster):
    config = stopped_cluster.configs[stopped_cluster.find_nodes(Role.ALLIANCE_STORE)[0]]
    copy = config.data_directory.with_name("etcd-failed") / "member"
    copy.mkdir(parents=True)
    assert clean_member_files(config).leftover_paths == [str(copy)]
