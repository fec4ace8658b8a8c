"""Removes overwritten and deleted values from the disks of an etcd cluster.

They survive in old revisions, in free database pages, in the write-ahead log (WAL), and in the Raft
entries that a leader would send to a new member. See journal/erasure.md.
"""

import asyncio

import msgspec

from fedlabel.errors import UnavailableError
from fedlabel.storage.node.config import NodeConfig, StoreMember
from fedlabel.storage.store.etcd import RESERVED_PREFIX, EtcdStore
from fedlabel.storage.store.gateway import Gateway, open_gateway

FILES_PATH = "/v1/files"
DEFRAGMENT_PATH = "/v1/defragment"
_REVISION_KEY = "purge/revision"
_MAINTENANCE_TIMEOUT_SECONDS = 300.0
_RETAINED_WAL_COUNT = 2
_PADDING_BYTES = 512 * 1024
_RETAINED_ENTRY_COUNT = 6_100
"""etcd keeps the 5,000 entries before its last snapshot, and takes one every 1,000 entries."""
_CONCURRENT_REQUEST_COUNT = 20
_DELETION_TIMEOUT_SECONDS = 40
"""etcd deletes old WAL files every 30 s."""


class MemberFiles(msgspec.Struct, frozen=True):
    first_wal_sequence: int
    last_wal_sequence: int
    leftover_paths: list[str]
    """Copies of the member's data that are outside its database and its WAL."""


async def _fetch_files(gateway: Gateway, member: StoreMember) -> MemberFiles:
    """The linearizable read ensures that the member has logged every earlier write."""
    await gateway.call_member(member.client_address.url, "/v3/kv/range", {"key": RESERVED_PREFIX})
    body = await gateway.call_member(member.control_address.url, FILES_PATH, {})
    return msgspec.json.decode(body, type=MemberFiles)


async def _rewrite_database(gateway: Gateway, member: StoreMember) -> None:
    # A compaction waits only for the member that receives it, and needs a new revision.
    revision = await EtcdStore(gateway).commit({}, {_REVISION_KEY: b""})
    request = {"revision": revision, "physical": True}
    timeout_seconds = _MAINTENANCE_TIMEOUT_SECONDS
    url = member.client_address.url
    await gateway.call_member(url, "/v3/kv/compaction", request, timeout_seconds)
    await gateway.call_member(member.control_address.url, DEFRAGMENT_PATH, {}, timeout_seconds)


async def _append_entries(
    gateway: Gateway, config: NodeConfig, count: int, padding_bytes: int
) -> None:
    """Send `count` deletions of an absent key to each member. They add only to the WAL."""
    path, request = "/v3/kv/deleterange", {"key": RESERVED_PREFIX + bytes(padding_bytes)}

    async def append_entry(member: StoreMember) -> None:
        try:
            await gateway.call_member(member.client_address.url, path, request)
        except UnavailableError:
            await gateway.call(path, request)

    await asyncio.gather(*map(append_entry, config.store_members * count))


async def _wait_for_deletion(gateway: Gateway, member: StoreMember, wal_sequence: int) -> None:
    for _ in range(_DELETION_TIMEOUT_SECONDS):
        files = await _fetch_files(gateway, member)
        if files.leftover_paths:
            raise UnavailableError(
                f"{member.name} keeps a copy of its data in {files.leftover_paths[0]}; delete it"
            )
        if files.first_wal_sequence > wal_sequence:
            return
        await asyncio.sleep(1)
    raise UnavailableError(f"{member.name} has not deleted WAL file {wal_sequence} yet")


async def purge_history(config: NodeConfig) -> None:
    """Return once no member's files hold a value that was replaced or deleted before the call."""
    async with open_gateway(config) as gateway:
        sequences = {
            member: (await _fetch_files(gateway, member)).last_wal_sequence
            for member in config.store_members
        }
        for member, sequence in sequences.items():
            await _rewrite_database(gateway, member)
            target_sequence = sequence + _RETAINED_WAL_COUNT
            while (await _fetch_files(gateway, member)).last_wal_sequence < target_sequence:
                await _append_entries(gateway, config, 1, _PADDING_BYTES)
        for _ in range(0, _RETAINED_ENTRY_COUNT, _CONCURRENT_REQUEST_COUNT * len(sequences)):
            await _append_entries(gateway, config, _CONCURRENT_REQUEST_COUNT, 0)
        for member, sequence in sequences.items():
            await _wait_for_deletion(gateway, member, sequence)
