"""A site server's connections to its workers, and what it has observed about their health."""

import asyncio
import contextlib
from collections import defaultdict
from collections.abc import AsyncIterator, Callable, Iterable
from typing import TypeVar

import aiohttp

from fedlabel.core import codec
from fedlabel.errors import UnavailableError
from fedlabel.services.worker import transport
from fedlabel.services.worker.manifest import REPLICA_COUNT
from fedlabel.services.worker.messages import SEGMENTS_PATH
from fedlabel.storage.node.timeline import record_calls
from fedlabel.storage.node.worker_list import WorkerList

T = TypeVar("T")


class WorkerLinks:
    """Every request either succeeds or raises `UnavailableError`."""

    def __init__(
        self,
        session: aiohttp.ClientSession,
        bulk_sender: transport.BulkSender,
        get_workers: Callable[[], WorkerList],
    ) -> None:
        self._session = session
        self._bulk_sender = bulk_sender
        self._get_workers = get_workers
        self._timeouts: defaultdict[str, set[asyncio.Timeout]] = defaultdict(set)
        self.urls: dict[str, str] = {}
        """Includes removed workers, which serve their shards until these have moved."""
        self.suspected: set[str] = set()
        """Workers that failed or were slow since their last heartbeat. Reads try them last."""
        self.list_worker_names()

    def list_worker_names(self) -> list[str]:
        """Return the workers that are configured now."""
        current = self._get_workers()
        for worker in current.removed_workers + current.workers:
            self.urls[worker.name] = worker.address.url
        return [worker.name for worker in current.workers]

    def get_worker_hosts(self) -> dict[str, str]:
        return {worker.name: worker.address.host for worker in self._get_workers().workers}

    def get_required_copy_count(self) -> int:
        return max(1, min(REPLICA_COUNT, len(self._get_workers().workers)))

    async def call(
        self, worker: str, path: str, message: object, reply_type: type[T], timeout_seconds: float
    ) -> T:
        body = await self._send(worker, "POST", path, codec.encode(message), timeout_seconds)
        return codec.decode(body, reply_type)

    async def list_segments(self, worker: str) -> list[str]:
        body = await self._send(worker, "GET", SEGMENTS_PATH)
        return codec.decode(body, list[str])

    async def get_segment(self, workers: Iterable[str], name: str) -> memoryview:
        """Download a file from the first of `workers` that has it."""
        errors = []
        for worker in sorted(workers, key=self.suspected.__contains__):
            try:
                async with self._track_request(worker, transport.TRANSFER_TIMEOUT_SECONDS) as url:
                    path = transport.get_segment_url_path(name)
                    return await transport.download_body(self._session, url + path)
            except UnavailableError as error:
                errors.append(str(error))
        raise UnavailableError("; ".join(errors))

    async def put_segment(self, worker: str, name: str, data: memoryview) -> None:
        await self._send(worker, "PUT", transport.get_segment_url_path(name), data)

    def abort_requests(self, worker: str) -> None:
        """Make all requests that are waiting for `worker` time out now."""
        for timeout in self._timeouts[worker]:
            if not timeout.expired():
                timeout.reschedule(0)

    @record_calls("workers")
    async def _send(
        self,
        worker: str,
        method: str,
        path: str,
        body: bytes | memoryview | None = None,
        timeout_seconds: float = transport.TRANSFER_TIMEOUT_SECONDS,
    ) -> bytes:
        async with self._track_request(worker, timeout_seconds) as url:
            if method == "PUT" and body and len(body) > transport.CHUNK_BYTES:
                return await self._bulk_sender.put_body(url, path, body)
            return await transport.send_request(self._session, method, url + path, body)

    @contextlib.asynccontextmanager
    async def _track_request(self, worker: str, timeout_seconds: float) -> AsyncIterator[str]:
        """Yield the worker's URL."""
        if worker not in self.urls and worker not in self.list_worker_names():
            raise UnavailableError(f"worker {worker} is not in the node config")
        timeout = asyncio.timeout(timeout_seconds)
        try:
            async with timeout:
                self._timeouts[worker].add(timeout)
                yield self.urls[worker]
        except (TimeoutError, UnavailableError) as error:
            self.suspected.add(worker)
            raise UnavailableError(f"worker {worker}: {str(error) or 'timed out'}") from error
        finally:
            self._timeouts[worker].discard(timeout)
