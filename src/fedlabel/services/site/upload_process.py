"""Ingests frame files in a child process, so that they never hold the site server's GIL.

The two processes exchange messages over a socket pair. The child exits when that socket closes.
"""

import asyncio
import contextlib
import gc
import itertools
import logging
import os
import signal
import socket
import time
from functools import partial
from multiprocessing.context import ForkProcess, SpawnProcess
from multiprocessing.process import BaseProcess
from pathlib import Path
from typing import Literal, Self, TypeVar

import msgspec
import pyarrow as pa
import uvloop
from msgspec.structs import replace

from fedlabel.core import codec
from fedlabel.errors import UnavailableError
from fedlabel.services.site.upload_queue import (
    MAX_QUEUE_SECONDS,
    OVERLOAD_MESSAGE,
    Sender,
    SmallFile,
    UploadQueue,
)
from fedlabel.services.site.upload_totals import UploadCounter
from fedlabel.services.web.accounts import Account, AccountRegistry
from fedlabel.services.web.problems import Problem, RateLimitError, create_error, describe_error
from fedlabel.services.worker.client.pool_client import WorkerPool, open_worker_pool
from fedlabel.storage.node.accounts import ACCOUNTS_KEY
from fedlabel.storage.node.clock import create_clock
from fedlabel.storage.node.config import NodeConfig
from fedlabel.storage.node.heap import IdleTrimmer, retain_freed_memory, trim_heap
from fedlabel.storage.node.logs import configure_logging
from fedlabel.storage.store.etcd import open_store
from fedlabel.storage.store.interface import Store
from fedlabel.storage.tables.feature_order import FeatureOrder
from fedlabel.storage.tables.frames import FrameBatch, IngestResult
from fedlabel.storage.tables.partial_file import PartialFile
from fedlabel.storage.tables.source import TableSource

_BUFFER_BYTES = 1 << 24
_SIZE_BYTES = 4
_MIN_BACKLOG_COUNT = 128

T = TypeVar("T")

_logger = logging.getLogger(__name__)


class _Request(msgspec.Struct, frozen=True):
    request_id: int
    sender: Sender
    path: bytes
    feature_names: tuple[str, ...]
    partial_sizes: tuple[int, int] | None
    """The `byte_count` and `footer_bytes` of a `PartialFile`."""
    content: bytes | None
    """Replaces `path` for a small file."""
    arrival_time: float = msgspec.field(default_factory=time.monotonic)
    """The monotonic clock is the same for all processes of a host."""
    format_version: Literal[2] = 2

    @classmethod
    def from_source(
        cls, request_id: int, sender: Sender, source: TableSource, names: tuple[str, ...]
    ) -> Self:
        if isinstance(source, bytes):
            return cls(request_id, sender, b"", names, None, source)
        path, sizes = (source, None) if isinstance(source, Path) else (source.path, source[1:])
        return cls(request_id, sender, os.fsencode(path), names, sizes, None)

    def get_source(self) -> TableSource:
        if self.content is not None:
            return self.content
        path = Path(os.fsdecode(self.path))
        return PartialFile(path, *self.partial_sizes) if self.partial_sizes else path


class _Reply(msgspec.Struct, frozen=True):
    request_id: int
    result: IngestResult = IngestResult()
    problem: Problem | None = None


async def _read_message(reader: asyncio.StreamReader, message_type: type[T]) -> T:
    size = int.from_bytes(await reader.readexactly(_SIZE_BYTES))
    return codec.decode(await reader.readexactly(size), message_type)


def _write_message(writer: asyncio.StreamWriter, message: _Request | _Reply) -> None:
    data = codec.encode(message)
    writer.writelines([len(data).to_bytes(_SIZE_BYTES), data])


def _release_memory() -> None:
    pa.default_memory_pool().release_unused()
    trim_heap()


def _add_omitted_rows(results: list[IngestResult], senders: list[Sender]) -> list[IngestResult]:
    return [
        replace(result, rejected_count=result.rejected_count + sender.omitted_count)
        for result, sender in zip(results, senders, strict=True)
    ]


class _UploadHandler:
    def __init__(
        self, config: NodeConfig, feature_count: int, store: Store, pool: WorkerPool
    ) -> None:
        self._feature_order_file = config.feature_order_file
        self._feature_count = feature_count
        self._pool = pool
        self._accounts = AccountRegistry(store, config.initial_tokens, key_id=config.key_id)
        self._counter = UploadCounter(store, create_clock(config.clock_file))
        self.queue = UploadQueue(self._write_group, feature_count)

    async def ingest_file(self, request: _Request) -> IngestResult:
        order, sender = (
            FeatureOrder(request.feature_names, self._feature_order_file),
            request.sender,
        )
        if request.content is not None:
            file = SmallFile(request.content, order, sender, request.arrival_time)
            if result := await self.queue.ingest_file(file):
                return result
        batches = order.read_batches(request.get_source(), self._feature_count)
        result = await self._pool.ingest(batches, partial(self._confirm_accounts, {sender.account}))
        await self._counter.record_uploads(_add_omitted_rows([result], [sender]))
        return result

    async def _write_group(
        self, batches: list[FrameBatch], senders: list[Sender]
    ) -> list[IngestResult]:
        results, is_attached = await self._pool.ingest_group(
            batches,
            partial(self._confirm_accounts, {sender.account for sender in senders}),
            lambda results: self._counter.prepare_write(_add_omitted_rows(results, senders)),
        )
        if not is_attached:
            await self._counter.record_uploads(_add_omitted_rows(results, senders))
        return results

    async def _confirm_accounts(self, accounts: set[Account]) -> dict[str, int]:
        """Let a commit succeed only while all `accounts` are valid. The first call reads them."""
        revisions = [
            await self._accounts.confirm_account(account, allows_cache=index > 0)
            for index, account in enumerate(accounts)
        ]
        return {ACCOUNTS_KEY: revisions[0]}


async def _serve_requests(config: NodeConfig, feature_count: int, channel: socket.socket) -> None:
    reader, writer = await asyncio.open_unix_connection(sock=channel, limit=_BUFFER_BYTES)
    trimmer = IdleTrimmer(_release_memory)

    async def answer_request(handler: _UploadHandler, request: _Request) -> None:
        try:
            reply = _Reply(request.request_id, await handler.ingest_file(request))
        except Exception as error:
            reply = _Reply(request.request_id, problem=describe_error(error, "an upload"))
        _write_message(writer, reply)
        trimmer.schedule_trim()

    async with (
        open_store(config) as store,
        open_worker_pool(config, store, feature_count) as pool,
        asyncio.TaskGroup() as tasks,
    ):
        handler = _UploadHandler(config, feature_count, store, pool)
        tasks.create_task(handler.queue.run_commits())
        with contextlib.suppress(ConnectionError, asyncio.IncompleteReadError):
            while True:
                tasks.create_task(answer_request(handler, await _read_message(reader, _Request)))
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
    retain_freed_memory()
    gc.freeze()  # A full collection of the imported modules takes as long as many uploads.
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
        self._replies: dict[int, asyncio.Future[_Reply | None]] = {}
        self._small_arrival_times: dict[int, float] = {}
        self.task = asyncio.create_task(self._read_replies(reader))
        self.task.add_done_callback(self._fail_requests)

    async def ingest_file(
        self, source: TableSource, feature_names: tuple[str, ...], sender: Sender
    ) -> IngestResult:
        request = _Request.from_source(next(self._request_ids), sender, source, feature_names)
        if request.content is not None:
            self._check_backlog()
        reply = None
        if not self.task.done():
            future = self._replies[request.request_id] = asyncio.Future()
            if request.content is not None:
                self._small_arrival_times[request.request_id] = request.arrival_time
            if not self._writer.is_closing():
                _write_message(self._writer, request)
            reply = await future
        if reply is None:
            raise UnavailableError(
                f"the upload process exited with status {self._process.exitcode}; retry the upload"
            )
        if reply.problem:
            raise create_error(reply.problem.status, reply.problem.detail)
        return reply.result

    def _check_backlog(self) -> None:
        """Refuse a small file at once, so that its client needs no further connection."""
        times = self._small_arrival_times.values()
        if (
            len(times) >= _MIN_BACKLOG_COUNT
            and next(iter(times)) < time.monotonic() - MAX_QUEUE_SECONDS
        ):
            raise RateLimitError(OVERLOAD_MESSAGE)

    def _deliver_reply(self, request_id: int, reply: _Reply | None) -> None:
        self._small_arrival_times.pop(request_id, None)
        if not (future := self._replies.pop(request_id)).cancelled():
            future.set_result(reply)

    def _fail_requests(self, _: object) -> None:
        for request_id in list(self._replies):
            self._deliver_reply(request_id, None)

    async def _read_replies(self, reader: asyncio.StreamReader) -> None:
        try:
            while True:
                reply = await _read_message(reader, _Reply)
                self._deliver_reply(reply.request_id, reply)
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
        self, source: TableSource, feature_names: tuple[str, ...], sender: Sender
    ) -> IngestResult:
        """Return once every new frame of the file is durable on two nodes."""
        async with self._start_lock:
            if self._child.task.done():
                self._child = await self._start_child(SpawnProcess)
        return await self._child.ingest_file(source, feature_names, sender)

    async def _start_child(self, process_class: type[BaseProcess]) -> _Child:
        channel, child_channel = socket.socketpair()
        with child_channel:
            channel.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, _BUFFER_BYTES)
            arguments = self._config, self._feature_count, child_channel, channel
            process = process_class(target=_run_child, args=arguments)
            process.start()
        reader, writer = await asyncio.open_unix_connection(sock=channel, limit=_BUFFER_BYTES)
        return _Child(process, reader, writer)
