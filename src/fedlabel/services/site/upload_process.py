"""Ingests frame files in a child process, so that they never hold the site server's GIL.

The two processes exchange JSON lines over a socket pair. The child exits when that socket closes.
"""

import asyncio
import contextlib
import itertools
import logging
import os
import signal
import socket
from multiprocessing.context import ForkProcess, SpawnProcess
from multiprocessing.process import BaseProcess
from pathlib import Path
from typing import Any, Literal, Self

import msgspec
import pyarrow as pa
import uvloop

from fedlabel.errors import UnavailableError
from fedlabel.services.web.accounts import Account, AccountRegistry
from fedlabel.services.web.problems import Problem, create_error, describe_error
from fedlabel.services.worker.client.pool_client import WorkerPool, open_worker_pool
from fedlabel.storage.node.accounts import ACCOUNTS_KEY
from fedlabel.storage.node.config import NodeConfig
from fedlabel.storage.node.heap import IdleTrimmer, trim_heap
from fedlabel.storage.node.logs import configure_logging
from fedlabel.storage.store.etcd import open_store
from fedlabel.storage.tables.feature_order import FeatureOrder
from fedlabel.storage.tables.frames import IngestResult
from fedlabel.storage.tables.partial_file import PartialFile
from fedlabel.storage.tables.source import TableSource

_MAX_LINE_BYTES = 1 << 24

_logger = logging.getLogger(__name__)


class _Request(msgspec.Struct, frozen=True):
    request_id: int
    account: Account
    path: bytes
    feature_names: tuple[str, ...]
    partial_sizes: tuple[int, int] | None
    """The `byte_count` and `footer_bytes` of a `PartialFile`."""
    content: bytes | None
    """Replaces `path` for a small file."""
    format_version: Literal[1] = 1

    @classmethod
    def from_source(
        cls, request_id: int, account: Account, source: TableSource, names: tuple[str, ...]
    ) -> Self:
        if isinstance(source, bytes):
            return cls(request_id, account, b"", names, None, source)
        path, sizes = (source, None) if isinstance(source, Path) else (source.path, source[1:])
        return cls(request_id, account, os.fsencode(path), names, sizes, None)

    def get_source(self) -> TableSource:
        if self.content is not None:
            return self.content
        path = Path(os.fsdecode(self.path))
        return PartialFile(path, *self.partial_sizes) if self.partial_sizes else path


class _Reply(msgspec.Struct, frozen=True):
    request_id: int
    result: IngestResult = IngestResult()
    problem: Problem | None = None


class _AccountPrecondition(msgspec.Struct, frozen=True):
    """Lets a commit succeed only while `account` is valid."""

    accounts: AccountRegistry
    account: Account

    async def __call__(self) -> dict[str, int]:
        return {ACCOUNTS_KEY: await self.accounts.confirm_account(self.account)}


def _release_memory() -> None:
    pa.default_memory_pool().release_unused()
    trim_heap()


async def _serve_requests(config: NodeConfig, feature_count: int, channel: socket.socket) -> None:
    reader, writer = await asyncio.open_unix_connection(sock=channel, limit=_MAX_LINE_BYTES)
    trimmer = IdleTrimmer(_release_memory)

    async def answer_request(
        pool: WorkerPool, accounts: AccountRegistry, request: _Request
    ) -> None:
        source, precondition = request.get_source(), _AccountPrecondition(accounts, request.account)
        order = FeatureOrder(request.feature_names, config.feature_order_file)
        try:
            batches = order.read_batches(source, feature_count)
            reply = _Reply(request.request_id, await pool.ingest(batches, precondition))
        except Exception as error:
            reply = _Reply(request.request_id, problem=describe_error(error, "an upload"))
        writer.write(msgspec.json.encode(reply) + b"\n")
        trimmer.schedule_trim()

    async with (
        open_store(config) as store,
        open_worker_pool(config, store, feature_count) as pool,
        asyncio.TaskGroup() as tasks,
    ):
        accounts = AccountRegistry(store, config.initial_tokens, key_id=config.key_id)
        with contextlib.suppress(ConnectionError):
            async for line in reader:
                request = msgspec.json.decode(line, type=_Request)
                tasks.create_task(answer_request(pool, accounts, request))
        os._exit(0)  # Without the server, no running upload can be acknowledged.


def _run_child(
    config: NodeConfig, feature_count: int, channel: socket.socket, parent_channel: socket.socket
) -> None:
    parent_channel.close()
    # A forked child inherits the signal handlers of the parent's event loop.
    signal.set_wakeup_fd(-1)
    for signal_number in (signal.SIGTERM, signal.SIGINT):
        signal.signal(signal_number, signal.SIG_IGN)
    configure_logging(config.name)
    if "jemalloc" in pa.supported_memory_backends():
        # The default pool takes more page faults, and retains the memory of finished threads.
        pa.set_memory_pool(pa.jemalloc_memory_pool())
    uvloop.run(_serve_requests(config, feature_count, channel))


class _Child:
    """One process. If it exits, its pending requests raise `UnavailableError`."""

    def __init__(
        self, process: BaseProcess, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        self._process = process
        self._writer = writer
        self._request_ids = itertools.count()
        self._replies: dict[int, asyncio.Future[_Reply]] = {}
        self.task = asyncio.create_task(self._read_replies(reader))

    async def ingest_file(
        self, source: TableSource, feature_names: tuple[str, ...], account: Account
    ) -> IngestResult:
        request = _Request.from_source(next(self._request_ids), account, source, feature_names)
        reply = self._replies[request.request_id] = asyncio.Future[_Reply]()
        if not self._writer.is_closing():
            self._writer.write(msgspec.json.encode(request) + b"\n")
        outcomes: list[asyncio.Future[Any]] = [reply, self.task]
        await asyncio.wait(outcomes, return_when=asyncio.FIRST_COMPLETED)
        if not reply.done():
            raise UnavailableError(
                f"the upload process exited with status {self._process.exitcode}; retry the upload"
            )
        if problem := reply.result().problem:
            raise create_error(problem.status, problem.detail)
        return reply.result().result

    async def _read_replies(self, reader: asyncio.StreamReader) -> None:
        try:
            while True:
                reply = msgspec.json.decode(await reader.readuntil(), type=_Reply)
                self._replies.pop(reply.request_id).set_result(reply)
        except (ConnectionError, asyncio.IncompleteReadError):
            _logger.error("the upload process %s has exited", self._process.pid)
        finally:
            self._writer.close()
            self._process.kill()
            await asyncio.to_thread(self._process.join)


class UploadProcess:
    """Replaces a child that has exited when the next upload arrives."""

    def __init__(self, config: NodeConfig, feature_count: int) -> None:
        self._config = config
        self._feature_count = feature_count
        self._start_lock = asyncio.Lock()

    async def __aenter__(self) -> Self:
        """Fork, which shares the imported modules. The caller must have no thread or socket yet."""
        self._child = await self._start_child(ForkProcess)
        return self

    async def __aexit__(self, *_: object) -> None:
        self._child.task.cancel()
        await asyncio.wait([self._child.task])

    async def ingest_file(
        self, source: TableSource, feature_names: tuple[str, ...], account: Account
    ) -> IngestResult:
        """Return once every new frame of the file is durable on two nodes."""
        async with self._start_lock:
            if self._child.task.done():
                self._child = await self._start_child(SpawnProcess)
        return await self._child.ingest_file(source, feature_names, account)

    async def _start_child(self, process_class: type[BaseProcess]) -> _Child:
        channel, child_channel = socket.socketpair()
        with child_channel:
            arguments = self._config, self._feature_count, child_channel, channel
            process = process_class(target=_run_child, args=arguments)
            process.start()
        reader, writer = await asyncio.open_unix_connection(sock=channel, limit=_MAX_LINE_BYTES)
        return _Child(process, reader, writer)
