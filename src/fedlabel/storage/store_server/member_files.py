"""A member's part of `fedlabel.storage.store.purge`."""

import asyncio

import msgspec
from aiohttp import web

from fedlabel.storage.node.config import NodeConfig
from fedlabel.storage.store.gateway import Gateway
from fedlabel.storage.store.purge import DEFRAGMENT_PATH, FILES_PATH, MemberFiles
from fedlabel.storage.store_server.archiver import Archiver, create_route
from fedlabel.storage.store_server.maintenance import defragment_member
from fedlabel.storage.store_server.process import get_etcd_directory

_INTERRUPTED_PATTERNS = ("snap/*.snap.db", "snap/tmp*", "snap/db.tmp*")
"""Of a snapshot transfer or a defragmentation. Each ends by renaming its file to `snap/db`."""


def clean_member_files(config: NodeConfig) -> MemberFiles:
    """Delete the copies that etcd makes of a WAL with a torn write, and describe what remains."""
    directory = get_etcd_directory(config) / "member"
    for path in directory.glob("wal/*.broken"):
        path.unlink(missing_ok=True)
    leftovers = [path for pattern in _INTERRUPTED_PATTERNS for path in directory.glob(pattern)]
    leftovers += config.data_directory.glob("etcd-*/member")
    leftovers += config.data_directory.parent.glob("etcd-failed/member")  # Runbook of 0.3.0.
    sequences = [int(path.name.partition("-")[0], 16) for path in directory.glob("wal/*.wal")]
    return MemberFiles(
        min(sequences, default=0), max(sequences, default=0), list(map(str, leftovers))
    )


def create_purge_routes(
    config: NodeConfig, gateway: Gateway, archiver: Archiver
) -> list[web.RouteDef]:
    async def describe_files(_: bytes) -> bytes:
        await archiver.synchronize_files(retention_seconds=0)
        return msgspec.json.encode(await asyncio.to_thread(clean_member_files, config))

    async def defragment_data(_: bytes) -> None:
        await archiver.rewrite_stale_buckets()
        await defragment_member(config, gateway)

    return [
        create_route(FILES_PATH, describe_files),
        create_route(DEFRAGMENT_PATH, defragment_data),
    ]
