"""The worker process. It stores segments and answers the nodes of its own site."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from types import NoneType
from typing import TypeVar

import numpy as np
from aiohttp import web
from aiohttp.typedefs import Handler

from fedlabel.core import codec
from fedlabel.errors import FedlabelError, NotFoundError, UnavailableError
from fedlabel.services.worker import event_copy, messages, transport
from fedlabel.services.worker.erased_units import (
    ERASED_FRAMES_READ_PATH,
    ERASED_FRAMES_WRITE_PATH,
    ERASED_UNITS_PATH,
    merge_erased_frames,
    merge_erased_units,
    read_erased_frames,
)
from fedlabel.services.worker.ledger_replica import (
    LEDGER_READ_PATH,
    LEDGER_WRITE_PATH,
    LedgerFiles,
    LedgerReplica,
)
from fedlabel.services.worker.manifest import SegmentEntry, describe_segment
from fedlabel.services.worker.server.background_encoding import lower_thread_priority
from fedlabel.services.worker.server.queries import QueryRunner
from fedlabel.services.worker.server.replica import Replica
from fedlabel.services.worker.storage import FileName, parse_file_name
from fedlabel.services.worker.upload_lock import ACQUIRE_PATH, RELEASE_PATH, UploadLock
from fedlabel.services.worker.watermarks import (
    ACCOUNT_TABLE_PATH,
    WATERMARK_PATH,
    Watermark,
    WatermarkStore,
)
from fedlabel.storage.node.accounts import AccountFile, AccountTable
from fedlabel.storage.node.config import NodeConfig
from fedlabel.storage.node.heap import IdleTrimmer
from fedlabel.storage.node.http_server import serve_https
from fedlabel.storage.node.tls import (
    create_internal_client_context,
    create_internal_server_context,
    is_worker_certificate,
)
from fedlabel.storage.pool.frame_index import FrameIndex
from fedlabel.storage.pool.merge import merge_segments

MAX_REQUEST_BYTES = 1 << 30
WRITER_THREAD_COUNT = 16
PEER_IDLE_TIMEOUT_SECONDS = 5.0

T = TypeVar("T")


def _create_response(value: object) -> web.Response:
    return web.Response(body=codec.encode(value))


def _create_route(
    path: str, message_type: type[T], handle: Callable[[T], Awaitable[object]]
) -> web.RouteDef:
    async def handle_request(request: web.Request) -> web.Response:
        return _create_response(await handle(codec.decode(await request.read(), message_type)))

    return web.post(path, handle_request)


def _create_recovery_routes(config: NodeConfig) -> list[web.RouteDef]:
    """Serve the records that must outlive a loss or a rollback of the site store."""
    watermarks, ledger = WatermarkStore(config.data_directory), LedgerFiles(config.data_directory)
    create_threaded = partial(partial, asyncio.to_thread)
    events = event_copy.EventDatabase(config.data_directory)
    return [
        _create_route(event_copy.EVENTS_WRITE_PATH, event_copy.Records, events.write_records),
        _create_route(event_copy.EVENTS_ERASE_PATH, event_copy.Records, events.erase_records),
        _create_route(event_copy.EVENTS_DELETE_PATH, type(None), events.delete_records),
        _create_route(event_copy.EVENTS_MISSING_PATH, list[str], events.find_missing),
        _create_route(event_copy.EVENTS_READ_PATH, str, events.read_records),
        _create_route(WATERMARK_PATH, Watermark, watermarks.exchange_watermark),
        _create_route(ACCOUNT_TABLE_PATH, AccountTable, AccountFile(config).exchange_table),
        _create_route(LEDGER_WRITE_PATH, LedgerReplica, create_threaded(ledger.write_replica)),
        _create_route(LEDGER_READ_PATH, NoneType, create_threaded(ledger.read_replicas)),
        _create_route(ERASED_UNITS_PATH, np.ndarray, create_threaded(merge_erased_units, config)),
        _create_route(
            ERASED_FRAMES_READ_PATH, NoneType, create_threaded(read_erased_frames, config)
        ),
        _create_route(
            ERASED_FRAMES_WRITE_PATH, FrameIndex, create_threaded(merge_erased_frames, config)
        ),
    ]


@web.middleware
async def _translate_errors(request: web.Request, handler: Handler) -> web.StreamResponse:
    try:
        return await handler(request)
    except FedlabelError as error:
        statuses: dict[type, int] = {NotFoundError: 404, UnavailableError: 503}
        return web.Response(status=statuses.get(type(error), 400), text=str(error))


@web.middleware
async def _restrict_workers(request: web.Request, handler: Handler) -> web.StreamResponse:
    """Workers only fetch segments from each other. Site servers do all writes."""
    certificate = request.get_extra_info("peercert")
    if request.method != "GET" and (not certificate or is_worker_certificate(certificate)):
        raise web.HTTPForbidden(text="a worker's certificate permits only GET requests")
    return await handler(request)


class _WorkerApi:
    def __init__(self, replica: Replica, queries: QueryRunner) -> None:
        self._storage = replica.storage
        self._encoder = replica.encoder
        self._queries = queries
        self._replica = replica
        # Every thread that merges would retain a large malloc arena.
        self._merger = ThreadPoolExecutor(1, "merge", lower_thread_priority)
        self._writers = ThreadPoolExecutor(WRITER_THREAD_COUNT, "write")
        self._trimmer = IdleTrimmer()

    def create_application(self, config: NodeConfig) -> web.Application:
        application = web.Application(
            middlewares=[_restrict_workers, _translate_errors], client_max_size=MAX_REQUEST_BYTES
        )
        segment_path, upload_lock = transport.get_segment_url_path("{name}"), UploadLock()
        application.add_routes(
            [
                web.get("/health", self._get_health),
                _create_route(messages.READ_PATH, messages.ReadRequest, self._read_shards),
                _create_route(messages.MERGE_PATH, messages.MergeRequest, self._merge_segments),
                _create_route(messages.APPEND_PATH, dict[str, bytes], self._append_segments),
                _create_route(messages.HEARTBEAT_PATH, messages.Heartbeat, self._handle_heartbeat),
                _create_route(ACQUIRE_PATH, int, upload_lock.acquire_lease),
                _create_route(RELEASE_PATH, int, upload_lock.release_lease),
                *_create_recovery_routes(config),
                web.get(messages.SCORER_PATH, self._get_scorer),
                web.get(messages.SEGMENTS_PATH, self._list_segments),
                web.get(segment_path, self._get_segment),
                web.put(segment_path, self._put_segment),
            ]
        )
        return application

    async def _get_health(self, _: web.Request) -> web.Response:
        return web.json_response({"status": "ok"})

    async def _read_shards(self, read_request: messages.ReadRequest) -> object:
        if read_request.scan and read_request.scan.request:
            self._encoder.set_scorer(read_request.scan.request.scorer)
        return await self._queries.run_request(read_request)

    async def _get_scorer(self, _: web.Request) -> web.Response:
        return _create_response([self._encoder.scorer] if self._encoder.scorer else [])

    async def _handle_heartbeat(self, heartbeat: messages.Heartbeat) -> messages.WorkerReport:
        return self._replica.handle_heartbeat(heartbeat)

    async def _list_segments(self, _: web.Request) -> web.Response:
        return _create_response(await asyncio.to_thread(self._storage.list_stored_names))

    async def _get_segment(self, request: web.Request) -> web.Response:
        segment = await asyncio.to_thread(self._storage.verify, request.match_info["name"])
        headers = {"Content-Length": str(segment.byte_count)}
        return web.Response(body=transport.iterate_chunks(segment.buffer), headers=headers)

    async def _put_segment(self, request: web.Request) -> web.Response:
        chunks = []
        async for chunk, _ in request.content.iter_chunks():
            chunks.append(chunk)
            if request.content.total_bytes > MAX_REQUEST_BYTES:
                raise web.HTTPRequestEntityTooLarge(MAX_REQUEST_BYTES, request.content.total_bytes)
        name = request.match_info["name"]
        await asyncio.wrap_future(self._writers.submit(self._storage.write, name, chunks))
        self._trimmer.schedule_trim()
        return _create_response(None)

    async def _append_segments(self, contents: dict[str, bytes]) -> None:
        await asyncio.wrap_future(self._writers.submit(self._storage.append_segments, contents))

    async def _merge_segments(self, merge_request: messages.MergeRequest) -> SegmentEntry:
        entry = await asyncio.wrap_future(self._merger.submit(self._write_merged, merge_request))
        self._trimmer.schedule_trim()
        return entry

    def _write_merged(self, request: messages.MergeRequest) -> SegmentEntry:
        # Without verification, a merge would give corrupt rows a valid checksum.
        sources = [self._storage.verify(name) for name in request.file_names]
        merged = merge_segments(sources, request.min_sequence, request.shard, request.erased_units)
        pool_id = parse_file_name(request.file_names[0]).pool_id
        name = str(FileName(pool_id, request.epoch, merged.digest))
        self._storage.write(name, [merged.buffer])
        # The result replaces encoded segments, so the next scan may need it at once.
        self._encoder.encode_file(name)
        return describe_segment(merged, request.epoch)


async def run_worker(config: NodeConfig) -> None:
    """Serve until cancelled."""
    client_context = create_internal_client_context(config.tls)
    async with transport.create_session(client_context, PEER_IDLE_TIMEOUT_SECONDS) as session:
        replica = Replica(config.data_directory, session)
        queries = QueryRunner(replica.storage, replica.cache)
        server = serve_https(
            _WorkerApi(replica, queries).create_application(config),
            config.listen_address,
            create_internal_server_context(config.tls),
            handler_cancellation=True,
            keepalive_timeout=2 * transport.KEEPALIVE_SECONDS,
            read_bufsize=transport.CHUNK_BYTES,
            shutdown_timeout=0.1,
        )
        with contextlib.closing(replica.encoder), contextlib.closing(queries):
            async with server:
                await replica.run_maintenance()
