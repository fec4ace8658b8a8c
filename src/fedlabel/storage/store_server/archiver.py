"""A member's work on the archive: moving buckets out of etcd, repair and garbage collection.

A file enters the archive only once every member has it, and a replaced member fetches all files
before it votes. So the archive survives every failure that etcd survives.
"""

import asyncio
import contextlib
import hashlib
import itertools
import logging
import os
import time
from collections.abc import Awaitable, Callable
from typing import NamedTuple, NoReturn

import msgspec
from aiohttp import web

from fedlabel.core import codec
from fedlabel.errors import UnavailableError
from fedlabel.storage.node.config import NodeConfig
from fedlabel.storage.store.archive import (
    ARCHIVED_PREFIX,
    BUCKETS,
    POINTER_PREFIX,
    READ_PATH,
    TOMBSTONE_PREFIX,
    Pointer,
    ReadRequest,
    get_bucket,
)
from fedlabel.storage.store.etcd import EtcdStore
from fedlabel.storage.store.gateway import Gateway
from fedlabel.storage.store.interface import ABSENT, iterate_items
from fedlabel.storage.store.tiered import TieredStore
from fedlabel.storage.store_server.archive_files import (
    ArchiveFiles,
    FileName,
    build_file,
    parse_file_name,
)

THRESHOLD_VARIABLE = "FEDLABEL_STORE_ARCHIVE_THRESHOLD"
"""The fullest buckets are archived while etcd holds more than this many of their keys.

A key counts once for each `_WEIGHT_BYTES` of the mean value.
"""
DEFAULT_THRESHOLD = 60_000
_WEIGHT_BYTES = 2048
_SAMPLE_SIZE = 64
_CONTENT_PATH = "/v1/archive/content"
_FETCH_PATH = "/v1/archive/fetch"
_TRANSFER_TIMEOUT_SECONDS = 60.0
_INTERVAL_SECONDS = 5.0
_CATCH_UP_ATTEMPT_COUNT = 10
_GARBAGE_RETENTION_SECONDS = 1800.0
"""A backup may still be reading a file that has been replaced."""

logger = logging.getLogger(__name__)


def create_route(path: str, answer: Callable[[bytes], Awaitable[bytes | None]]) -> web.RouteDef:
    """`answer` maps the body of a request to that of its response."""

    async def handle_request(request: web.Request) -> web.Response:
        try:
            return web.Response(body=await answer(await request.read()))
        except (UnavailableError, OSError) as error:
            raise web.HTTPServiceUnavailable(text=str(error)) from error

    return web.post(path, handle_request)


class _FileClasses(NamedTuple):
    missing: set[str]
    garbage: set[str]
    uncommitted: set[str]
    """A pointer may still come to name these."""


class Archiver:
    def __init__(self, config: NodeConfig, gateway: Gateway) -> None:
        self._gateway = gateway
        self._etcd = EtcdStore(gateway)
        self._store = TieredStore(config, gateway)
        self._files = ArchiveFiles(config.data_directory)
        members = config.store_members
        self._peer_urls = [peer.control_address.url for peer in members if peer.name != config.name]
        self._is_first_member = members[0].name == config.name
        self._garbage_times: dict[str, float] = {}
        self._lock = asyncio.Lock()

    def create_routes(self) -> list[web.RouteDef]:
        async def read_values(body: bytes) -> bytes:
            request = msgspec.json.decode(body, type=ReadRequest)
            return msgspec.msgpack.encode(await asyncio.to_thread(self._files.read_values, request))

        async def read_content(body: bytes) -> bytes:
            name = msgspec.json.decode(body, type=str)
            return await asyncio.to_thread(self._files.read_content, name)

        async def fetch_file(body: bytes) -> None:
            await self._fetch_file(msgspec.json.decode(body, type=str))

        handlers = {READ_PATH: read_values, _CONTENT_PATH: read_content, _FETCH_PATH: fetch_file}
        return list(itertools.starmap(create_route, handlers.items()))

    async def run_maintenance(self) -> NoReturn:
        """Archiving needs all members, so only the first one does it."""
        threshold = int(os.environ.get(THRESHOLD_VARIABLE, DEFAULT_THRESHOLD))
        scrubbed_buckets = itertools.cycle(BUCKETS)
        while True:
            await asyncio.sleep(_INTERVAL_SECONDS)
            try:
                await self._scrub_files(next(scrubbed_buckets))
                await self.synchronize_files()
                if self._is_first_member:
                    await self._archive_excess(threshold)
            except (UnavailableError, OSError) as error:
                logger.debug("postponed archive maintenance: %s", error)

    async def synchronize_files(
        self, retention_seconds: float = _GARBAGE_RETENTION_SECONDS
    ) -> None:
        """Fetch each file that this member lacks, and delete those that no pointer can name."""
        async with self._lock:
            files, now = await self._classify_files(), time.monotonic()
            self._garbage_times = {
                name: self._garbage_times.get(name, now) for name in files.garbage
            }
            for name, start_time in self._garbage_times.items():
                if now >= start_time + retention_seconds:
                    self._files.delete_file(name)
            errors = []
            for name in sorted(files.missing):
                try:
                    await self._fetch_file(name)
                except UnavailableError as error:
                    errors.append(error)
            if errors:
                logger.error("this member lacks %d archive files: %s", len(errors), errors[0])
                raise errors[0]

    async def archive_bucket(self, bucket: str) -> bool:
        """Move all keys of `bucket` into a new file. Return false after a concurrent write."""
        async with self._lock:
            revision, prefix = await self._etcd.get_revision(), ARCHIVED_PREFIX + bucket
            base = await self._etcd.get(POINTER_PREFIX + bucket)
            items = [item[:2] async for item in iterate_items(self._store, prefix, page_size=2000)]
            content = await asyncio.to_thread(build_file, items)
            digest = hashlib.sha256(content).hexdigest()
            name = str(FileName(bucket, base.revision if base else ABSENT, digest))
            await asyncio.to_thread(self._files.write_content, name, content)
            try:
                for url in self._peer_urls:
                    await self._gateway.call_member(
                        url, _FETCH_PATH, name, _TRANSFER_TIMEOUT_SECONDS
                    )
            except UnavailableError:
                self._files.delete_file(name)  # Files would pile up while a member is down.
                raise
            return await self._store.replace_bucket(bucket, Pointer(name, len(items)), revision)

    async def rewrite_stale_buckets(self) -> None:
        """Make every file of this member that may hold an overwritten value garbage."""
        async with self._lock:
            files = await self._classify_files()
        buckets = {parse_file_name(name).bucket for name in files.uncommitted}
        async for item in iterate_items(self._etcd, TOMBSTONE_PREFIX):
            buckets.add(str(get_bucket(item.key.removeprefix(TOMBSTONE_PREFIX))))
        for bucket in buckets:
            while not await self.archive_bucket(bucket):
                await asyncio.sleep(1)

    async def catch_up(self) -> None:
        """Call before voting. A file that no member has must not keep this one from starting."""
        for _ in range(_CATCH_UP_ATTEMPT_COUNT):
            with contextlib.suppress(UnavailableError):
                await self.synchronize_files()
                return
            await asyncio.sleep(1)

    async def _archive_excess(self, threshold: int) -> None:
        # The keys are hashes, so the first ones are a uniform sample.
        sample = await self._etcd.list_items(ARCHIVED_PREFIX, limit=_SAMPLE_SIZE)
        weight = max(
            1, sum(len(item.value) for item in sample) / _WEIGHT_BYTES / (len(sample) or 1)
        )

        async def weigh_keys(prefix: str) -> float:
            tombstone_count = await self._etcd.count_keys(TOMBSTONE_PREFIX + prefix)
            return weight * await self._etcd.count_keys(prefix) + tombstone_count

        if await weigh_keys(ARCHIVED_PREFIX) <= threshold:
            return
        counts = {name: await weigh_keys(ARCHIVED_PREFIX + name) for name in BUCKETS}
        while sum(counts.values()) > threshold:
            bucket = max(counts, key=counts.__getitem__)
            await self.archive_bucket(bucket)
            del counts[bucket]

    async def _classify_files(self) -> _FileClasses:
        names = self._files.list_names()
        pointers = await self._etcd.list_items(POINTER_PREFIX)
        live_names = {codec.decode(item.value, Pointer).file_name for item in pointers}
        revisions = {item.key.removeprefix(POINTER_PREFIX): item.revision for item in pointers}
        # A bucket without a pointer keeps its files, so an emptied etcd destroys nothing.
        garbage = {
            str(name)
            for name in map(parse_file_name, names - live_names)
            if revisions.get(name.bucket, name.base_revision) != name.base_revision
        }
        return _FileClasses(live_names - names, garbage, names - live_names - garbage)

    async def _scrub_files(self, bucket: str) -> None:
        for name in self._files.list_names():
            if name.startswith(bucket):
                try:
                    await asyncio.to_thread(self._files.read_content, name)
                except UnavailableError as error:
                    logger.error("%s", error)

    async def _fetch_file(self, name: str) -> None:
        for url in self._peer_urls:
            with contextlib.suppress(UnavailableError):
                content = await self._gateway.call_member(
                    url, _CONTENT_PATH, name, _TRANSFER_TIMEOUT_SECONDS
                )
                await asyncio.to_thread(self._files.write_content, name, content)
                self._peer_urls = sorted(self._peer_urls, key=url.__ne__)
                return
        raise UnavailableError(f"no other member sent archive file {name}")
