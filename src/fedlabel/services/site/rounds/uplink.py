"""A site server's only outbound path: one mutual TLS WebSocket to each coordinator.

It sends three kinds of message: the participant's `Reply` to a request, the echo of a heartbeat,
and an empty acknowledgement of each chunk of a request.
Nothing that the site's clients do causes a message.
"""

import asyncio
import functools
import logging
import time
from collections import ChainMap, OrderedDict
from collections.abc import Awaitable, Callable

import aiohttp
import msgspec

from fedlabel.core.federation import Federation
from fedlabel.core.messages import (
    FIRST_VERSIONS,
    PROTOCOL_VERSION,
    Answer,
    Call,
    CoordinatorMessage,
    Ping,
    Pong,
    Reply,
    Request,
    SiteMessage,
    StepRequest,
    SyncRequest,
    Versions,
)
from fedlabel.errors import FormatError, InvalidInputError, UnavailableError
from fedlabel.services.protocol.timings import ReplyTiming, describe_request, log_timing
from fedlabel.services.web.concurrency import run_periodically
from fedlabel.services.web.link_messages import (
    CHUNK_PROTOCOL,
    DISCONNECT_SECONDS,
    FAILOVER_SECONDS,
    LINK_PATH,
    MAX_MESSAGE_BYTES,
    MessageSocket,
)
from fedlabel.services.web.metrics import FAILED_REPLIES
from fedlabel.storage.node.config import NodeConfig
from fedlabel.storage.node.proxies import find_proxy
from fedlabel.storage.node.timeline import start_timeline, take_activity_seconds
from fedlabel.storage.node.tls import create_uplink_client_context

CONFIRMATION_TIMEOUT_SECONDS = 2.0
_MAX_CONFIRMATION_AGE_SECONDS = 5.0
_RECONNECT_SECONDS = 0.25
_PROXY_REFUSAL_SECONDS = 10.0
"""A wrong password or rule needs an operator, and fast retries would flood the proxy's log."""
_URL_RELOAD_SECONDS = 1.0
_MAX_UNCONFIRMED_PONG_COUNT = 64

logger = logging.getLogger(__name__)


class _ForeignRequest(msgspec.Struct):
    versions: Versions = FIRST_VERSIONS


class _ForeignCall(msgspec.Struct, tag="call"):
    """What can be read of a call in another protocol version."""

    call_id: int
    request: _ForeignRequest


class Uplink:
    def __init__(
        self,
        config: NodeConfig,
        get_federation: Callable[[], Federation],
        handle_request: Callable[[Request], Awaitable[Reply]],
    ) -> None:
        self.are_rounds_paused = False
        self._config = config
        self._get_federation = get_federation
        self._handle_request = handle_request
        self._receive_times: dict[str, float] = {}
        self._stalled_sites_by_url: dict[str, dict[str, str]] = {}
        self._renewals: dict[str, asyncio.Event] = {}
        """For the newest socket to each URL, the event that asks for its successor."""
        self._call_tasks: set[asyncio.Task[None]] = set()
        self._confirmation_changed = asyncio.Condition()
        self._confirmed_version: int | None = None
        self._confirmed_time = 0.0
        """`_confirmed_version` was read from the alliance store after this monotonic time."""

    def get_link_states(self) -> dict[str, bool]:
        """Return whether each coordinator URL is connected and sends heartbeats."""
        min_time = time.monotonic() - FAILOVER_SECONDS
        return {url: self._receive_times.get(url, 0.0) > min_time for url in self._get_urls()}

    def get_stalled_sites(self) -> dict[str, str]:
        """Return the sites that block the running round, according to connected coordinators."""
        urls = [url for url, is_connected in self.get_link_states().items() if is_connected]
        return dict(ChainMap(*(self._stalled_sites_by_url.get(url, {}) for url in urls)))

    def is_alliance_store_available(self) -> bool:
        """A coordinator confirms a heartbeat only after a read of the alliance store."""
        return time.monotonic() - self._confirmed_time < _MAX_CONFIRMATION_AGE_SECONDS

    def check_links(self) -> None:
        if not any(self.get_link_states().values()):
            raise UnavailableError("this site server is not connected to a coordinator")

    async def confirm_latest_version(self) -> int | None:
        """Return the version that the alliance store held at some instant during this call."""
        start_time = time.monotonic()
        self.check_links()
        try:
            async with asyncio.timeout(CONFIRMATION_TIMEOUT_SECONDS), self._confirmation_changed:
                await self._confirmation_changed.wait_for(lambda: self._confirmed_time > start_time)
        except TimeoutError as error:
            raise UnavailableError("no coordinator has confirmed the latest version") from error
        return self._confirmed_version

    async def maintain_links(self) -> None:
        """Keep one connection to each configured coordinator URL, until cancelled."""
        tls_context = create_uplink_client_context(self._config.tls, self._get_federation)
        session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(ssl=tls_context), skip_auto_headers=["User-Agent"]
        )
        links: dict[tuple[str, str], asyncio.Task[None]] = {}
        async with session, asyncio.TaskGroup() as tasks:
            while True:
                # A connection ends when the authority that authenticated it is no longer pinned.
                authority = self._get_federation().coordinator.ca_certificate
                peers = {(url, authority) for url in self._get_urls()}
                for peer in links.keys() - peers:
                    links.pop(peer).cancel()
                for url, _ in peers - links.keys():
                    connect = functools.partial(self._run_connection, session, url)
                    loop = run_periodically(f"the link to {url}", connect, _RECONNECT_SECONDS)
                    links[url, authority] = tasks.create_task(loop)
                await asyncio.sleep(_URL_RELOAD_SECONDS)

    def _opens_scheduled_round(self, request: Request) -> bool:
        if request.versions.protocol != PROTOCOL_VERSION:  # Its entry cannot be decoded.
            return False
        is_first_step = isinstance(request, StepRequest) and request.opening is not None
        return is_first_step and not self._get_federation().timing.manual_rounds

    def _get_urls(self) -> tuple[str, ...]:
        return self._config.coordinator_urls or self._get_federation().coordinator.urls

    async def _run_connection(self, session: aiohttp.ClientSession, url: str) -> None:
        """Each scheduled round gets a new socket, because heartbeats shrink an old one's window."""
        try:
            async with asyncio.TaskGroup() as tasks:
                while True:
                    try:
                        socket = await self._open_socket(session, url)
                    except (aiohttp.ClientError, OSError):
                        if url not in self._renewals:
                            raise
                        # A transfer on the current socket may be what delays the handshake.
                        await asyncio.sleep(_RECONNECT_SECONDS)
                        continue
                    if url not in self._renewals:
                        logger.info("connected to the coordinator at %s", url)
                    renewal = self._renewals[url] = asyncio.Event()
                    tasks.create_task(self._serve_socket(url, socket, renewal))
                    await renewal.wait()
        except* (aiohttp.ClientError, OSError, FormatError, InvalidInputError) as errors:
            error = errors.exceptions[0]
        finally:
            self._receive_times.pop(url, None)
            self._renewals.pop(url, None)
        if isinstance(error, aiohttp.ClientHttpProxyError) and error.status < 500:
            await asyncio.sleep(_PROXY_REFUSAL_SECONDS)
        raise UnavailableError(str(error) or type(error).__name__) from error

    async def _open_socket(self, session: aiohttp.ClientSession, url: str) -> MessageSocket:
        """A proxy tunnels the connection with CONNECT, so mutual TLS stays end to end."""
        proxy = find_proxy(url)
        async with asyncio.timeout(DISCONNECT_SECONDS):
            socket = await session.ws_connect(
                url.rstrip("/") + LINK_PATH,
                params={"server": self._config.name},
                protocols=[CHUNK_PROTOCOL],
                proxy=proxy.url if proxy else None,
                proxy_headers=proxy.headers if proxy else None,
                max_msg_size=MAX_MESSAGE_BYTES,
                timeout=aiohttp.ClientWSTimeout(ws_close=_RECONNECT_SECONDS),
            )
        return MessageSocket(socket)

    async def _serve_socket(self, url: str, socket: MessageSocket, renewal: asyncio.Event) -> None:
        try:
            await self._receive_messages(url, socket, renewal)
        finally:
            await socket.close()
        if renewal is self._renewals[url]:
            raise ConnectionResetError("closed by the coordinator")

    async def _receive_messages(
        self, url: str, socket: MessageSocket, renewal: asyncio.Event
    ) -> None:
        pong_times: OrderedDict[int, float] = OrderedDict()
        idle_sequence: int | None = None  # That of the first pong after the last answer.
        async for message in socket.iterate_messages(CoordinatorMessage, _ForeignCall):
            self._receive_times[url] = time.monotonic()
            if isinstance(message, _ForeignCall):
                message = Call(message.call_id, SyncRequest(message.request.versions, b""))
            if message is None:
                idle_sequence = None
            elif isinstance(message, Call):
                idle_sequence = None
                # A call outlives its connection, so that the coordinator's retry finds it stored.
                task = asyncio.create_task(self._answer_call(socket, message))
                self._call_tasks.add(task)
                task.add_done_callback(self._call_tasks.discard)
                if self._opens_scheduled_round(message.request):
                    renewal.set()
            elif isinstance(message, Ping):
                if idle_sequence is None and not self._call_tasks:
                    idle_sequence = message.sequence
                self.are_rounds_paused = message.is_paused
                self._stalled_sites_by_url[url] = message.stalled_sites
                pong_times[message.sequence] = time.monotonic()
                if len(pong_times) > _MAX_UNCONFIRMED_PONG_COUNT:
                    pong_times.popitem(last=False)
                await self._send_message(socket, Pong(message.sequence))
            else:
                if pong_times.get(message.sequence, 0.0) > self._confirmed_time:
                    self._confirmed_time = pong_times[message.sequence]
                    self._confirmed_version = message.version
                    async with self._confirmation_changed:
                        self._confirmation_changed.notify_all()
                # Closing before this confirmation could discard an answer that is still buffered.
                is_drained = idle_sequence is not None and message.sequence >= idle_sequence
                if is_drained and renewal is not self._renewals[url]:
                    return

    async def _answer_call(self, socket: MessageSocket, call: Call) -> None:
        arrival_time = time.time()
        start_timeline()
        try:
            reply, seconds = await self._handle_request(call.request), take_activity_seconds()
            if call.request.versions == FIRST_VERSIONS:  # It cannot decode "version_mismatch".
                reply = msgspec.structs.replace(reply, status="invalid_plan")
            await self._send_message(socket, Answer(call.call_id, reply))
            if reply.status == "ok":
                log_timing(ReplyTiming(describe_request(call.request), arrival_time, seconds))
        except Exception as error:
            # Closing makes the coordinator fail over. It would otherwise wait for this answer.
            FAILED_REPLIES.inc()
            logger.warning("cannot answer a request: %r", error)
            await socket.close()

    async def _send_message(self, socket: MessageSocket, message: SiteMessage) -> None:
        await socket.send_message(message)
