"""The coordinator's end of the connections that site servers open."""

import asyncio
import contextlib
import itertools
import logging
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable, Collection, Coroutine, Mapping, Sequence
from typing import NamedTuple, cast

import msgspec
from aiohttp import web

from fedlabel.core import codec
from fedlabel.core.federation import Member
from fedlabel.core.messages import (
    Answer,
    Call,
    Ping,
    Reply,
    Request,
    SiteMessage,
    SyncRequest,
    VersionConfirmation,
)
from fedlabel.core.validation import MAX_CLOCK_SKEW_SECONDS
from fedlabel.errors import ForbiddenError, FormatError, UnavailableError
from fedlabel.services.web.concurrency import CoalescedRead
from fedlabel.services.web.link_messages import (
    CHUNK_PROTOCOL,
    FAILOVER_SECONDS,
    HEARTBEAT_SECONDS,
    LINK_PATH,
    MAX_MESSAGE_BYTES,
    MessageSocket,
)
from fedlabel.services.web.metrics import UNANSWERED_REQUESTS
from fedlabel.services.web.stalls import OVERDUE_SECONDS, select_stalls
from fedlabel.storage.node.clock import Clock
from fedlabel.storage.node.tls import identify_site

MAX_CONNECTIONS_PER_SITE = 32

logger = logging.getLogger(__name__)


class _PingContent(NamedTuple):
    """What the pings of all connections share in one heartbeat period."""

    period: int
    members: Sequence[Member]
    stalled_sites: dict[str, str]


class _Connection:
    """One site server's WebSocket."""

    def __init__(self, site_name: str, server_name: str, socket: web.WebSocketResponse) -> None:
        self.site_name = site_name
        self.server_name = server_name
        self._request_time = self._progress_time = 0.0
        """The second also advances with each chunk of a request or a reply."""
        self.is_unavailable = False
        """Whether the server's last reply had the status "unavailable"."""
        self._socket = MessageSocket(socket)
        self._receive_time = time.monotonic()
        self._call_ids = itertools.count()
        self._pending_replies: dict[int, asyncio.Future[Reply | None]] = {}
        self._is_closed = False

    @property
    def is_responsive(self) -> bool:
        return time.monotonic() - self._receive_time < FAILOVER_SECONDS

    @property
    def is_overdue(self) -> bool:
        age_seconds = time.monotonic() - self._request_time
        return bool(self._pending_replies) and age_seconds > OVERDUE_SECONDS

    def is_progressing(self, timeout_seconds: float) -> bool:
        """Heartbeats alone show no progress: they continue while the server's disk hangs."""
        return self.is_responsive and time.monotonic() - self._progress_time < timeout_seconds

    async def send_request(self, request: msgspec.Raw) -> Reply | None:
        """Return the reply, or `None` if the connection closes first."""
        if self._is_closed:
            return None
        call_id, self._request_time = next(self._call_ids), time.monotonic()
        self._progress_time = self._request_time
        future = self._pending_replies[call_id] = asyncio.Future[Reply | None]()
        try:
            await self._socket.send_message(Call(call_id, cast(Request, request)))
            return await future
        except OSError:
            return None
        finally:
            del self._pending_replies[call_id]

    async def exchange_messages(
        self, latest_version: CoalescedRead[int | None], create_ping: Callable[[int], Ping]
    ) -> None:
        """Run until the connection ends, and raise an `ExceptionGroup` with the reason."""
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._send_pings(create_ping))
                async for message in self._socket.iterate_messages(SiteMessage):
                    self._receive_time = time.monotonic()
                    if isinstance(message, Answer):
                        self._complete_call(message.call_id, message.reply)
                    elif message is None:
                        self._progress_time = self._receive_time
                    else:
                        tasks.create_task(self._confirm_version(message.sequence, latest_version))
                raise ConnectionResetError("closed by the site server")
        finally:
            self._is_closed = True
            for call_id in self._pending_replies:
                self._complete_call(call_id, None)

    def _complete_call(self, call_id: int, reply: Reply | None) -> None:
        self.is_unavailable = reply is not None and reply.status == "unavailable"
        future = self._pending_replies.get(call_id)
        if future is not None and not future.done():
            future.set_result(reply)

    async def _send_pings(self, create_ping: Callable[[int], Ping]) -> None:
        for sequence in itertools.count():
            await self._socket.send_message(create_ping(sequence))
            # All connections ping on one time grid, so that their pongs share store reads.
            await asyncio.sleep(HEARTBEAT_SECONDS / 2)
            await asyncio.sleep(-time.monotonic() % HEARTBEAT_SECONDS)

    async def _confirm_version(
        self, sequence: int, latest_version: CoalescedRead[int | None]
    ) -> None:
        with contextlib.suppress(UnavailableError):
            confirmation = VersionConfirmation(sequence, await latest_version.read())
            await self._socket.send_message(confirmation)


class WebSocketSiteLink:
    """A `SiteLink` that uses one server of each site, whose scan is cached, until it fails."""

    def __init__(
        self,
        get_members: Callable[[], Sequence[Member]],
        read_latest_version: Callable[[], Awaitable[int | None]],
        is_paused: Callable[[], bool],
        get_waiting_reasons: Callable[[], Mapping[str, str]],
        check_site: Callable[[str], Coroutine[None, None, None]],
        get_reply_timeout: Callable[[Request], float],
        clock: Clock = time.time,
    ) -> None:
        self._clock = clock
        self._get_members = get_members
        self._latest_version = CoalescedRead(read_latest_version)
        self._is_paused = is_paused
        self._get_waiting_reasons = get_waiting_reasons
        self._check_site = check_site
        self._get_reply_timeout = get_reply_timeout
        self._connections: dict[str, list[_Connection]] = defaultdict(list)
        self._ping_content = _PingContent(-1, (), {})
        self._last_request: tuple[Request, msgspec.Raw] | None = None
        """With its encoding, which all sites and retries of an exchange share."""
        self.preferred_servers: dict[str, str] = {}

    def create_application(self) -> web.Application:
        """Return the application for the mutual TLS port."""
        application = web.Application()
        application.router.add_get(LINK_PATH, self._accept_connection)
        return application

    def is_site_connected(self, site_name: str) -> bool:
        return any(connection.is_responsive for connection in self._rank_connections(site_name))

    def refine_reasons(self, waiting_reasons: Mapping[str, str]) -> dict[str, str]:
        """Replace "pending" by its cause for each site at which `call` keeps failing over."""
        reasons = dict(waiting_reasons)
        for site_name in reasons:
            connections = [item for item in self._rank_connections(site_name) if item.is_responsive]
            if all(connection.is_unavailable for connection in connections):
                reasons[site_name] = "unavailable" if connections else "unreachable"
            elif any(connection.is_overdue for connection in connections):
                reasons[site_name] = "overdue"
        return reasons

    async def call(self, site_name: str, request: Request) -> Reply:
        """Send `request` to the site's preferred server, and to the next one if that fails.

        A server that misses heartbeats or the reply timeout may only be slow, so its attempt stays
        open. Servers fence each other through their store, so two attempts cannot give different
        replies. The timeout is public and exceeds every hold, so no hidden load causes a failover.
        """
        if not self._last_request or self._last_request[0] is not request:
            self._last_request = request, codec.encode_nested(request)
        encoded = self._last_request[1]
        timeout_seconds = self._get_reply_timeout(request)
        attempts: dict[asyncio.Task[Reply | None], _Connection] = {}
        failed: list[_Connection] = []
        error_replies: dict[_Connection, Reply] = {}
        try:
            while True:
                if not any(item.is_progressing(timeout_seconds) for item in attempts.values()):
                    excluded = [*attempts.values(), *failed, *error_replies]
                    busy_names = {
                        item.server_name for item in attempts.values() if item.is_responsive
                    }
                    ranked = self._rank_connections(site_name, excluded)
                    if unused := [item for item in ranked if item.server_name not in busy_names]:
                        attempts[asyncio.create_task(unused[0].send_request(encoded))] = unused[0]
                if error_replies and not attempts:
                    return error_replies.popitem()[1]
                if not attempts:
                    state = "available" if failed else "connected"
                    raise UnavailableError(f"no server of site {site_name!r} is {state}")
                done, _ = await asyncio.wait(
                    attempts, timeout=HEARTBEAT_SECONDS, return_when=asyncio.FIRST_COMPLETED
                )
                if not done:
                    failed.clear()
                for task in done:
                    connection, reply = attempts.pop(task), task.result()
                    if reply is not None and reply.status == "failed":
                        error_replies[connection] = reply
                    elif reply is not None and reply.status != "unavailable":
                        self._update_preference(connection, request, reply)
                        for other in attempts.values():
                            if other.is_responsive and not other.is_progressing(timeout_seconds):
                                UNANSWERED_REQUESTS.inc()
                                logger.warning(
                                    "server %r of site %r sent heartbeats but no reply for %.0f s",
                                    *(other.server_name, site_name, timeout_seconds),
                                )
                        for other in self._rank_connections(site_name):
                            other.is_unavailable = False
                        return reply
                    failed.append(connection)
        finally:
            for task in attempts:
                task.cancel()

    def _update_preference(self, connection: _Connection, request: Request, reply: Reply) -> None:
        """The prepare phase waits until all clocks agree, so it retries with another server's."""
        is_prepare = isinstance(request, SyncRequest) and request.opening is not None
        if is_prepare and abs(reply.time - self._clock()) > MAX_CLOCK_SKEW_SECONDS:
            logger.warning(
                "the clock of server %r of site %r differs from this coordinator's by %.0f s",
                *(connection.server_name, connection.site_name, reply.time - self._clock()),
            )
            others = self._rank_connections(connection.site_name, [connection])
            connection = others[0] if others else connection
        self.preferred_servers[connection.site_name] = connection.server_name

    def _is_server_connected(self, excluded: _Connection) -> bool:
        others = self._rank_connections(excluded.site_name, [excluded])
        return any(other.server_name == excluded.server_name for other in others)

    def _rank_connections(
        self, site_name: str, excluded: Collection[_Connection] = ()
    ) -> list[_Connection]:
        """Return a site's connections, best first. Ties break alike at every coordinator."""
        preferred = self.preferred_servers.get(site_name)
        return sorted(
            (item for item in self._connections[site_name] if item not in excluded),
            key=lambda item: (
                not item.is_responsive,
                item.server_name != preferred,
                item.server_name,
            ),
        )

    def _get_ping_content(self) -> _PingContent:
        period = round(time.monotonic() / HEARTBEAT_SECONDS)
        if period != self._ping_content.period:
            stalled_sites = select_stalls(self.refine_reasons(self._get_waiting_reasons()))
            self._ping_content = _PingContent(period, self._get_members(), stalled_sites)
        return self._ping_content

    async def _accept_connection(self, request: web.Request) -> web.WebSocketResponse:
        tls_connection, verified_members = request.get_extra_info("ssl_object"), self._get_members()

        def create_ping(sequence: int) -> Ping:
            """Raise `ForbiddenError`, which ends the connection, once the site's pin is removed."""
            nonlocal verified_members
            content = self._get_ping_content()
            if content.members is not verified_members and content.members != verified_members:
                members = self._get_members()  # The shared ones may precede this connection.
                identify_site(tls_connection, [item for item in members if item.name == site_name])
            verified_members = content.members
            return Ping(sequence, self._is_paused(), content.stalled_sites)

        try:
            site_name = identify_site(tls_connection, verified_members)
        except ForbiddenError as error:
            raise web.HTTPForbidden(text=str(error)) from error
        if len(self._rank_connections(site_name)) >= MAX_CONNECTIONS_PER_SITE:
            raise web.HTTPTooManyRequests
        socket = web.WebSocketResponse(
            max_msg_size=MAX_MESSAGE_BYTES, compress=False, protocols=[CHUNK_PROTOCOL]
        )
        await socket.prepare(request)
        connection = _Connection(site_name, request.query.get("server", ""), socket)
        description = f"server {connection.server_name!r} of site {site_name!r}"
        if not self._is_server_connected(connection):
            logger.info("%s connected", description)
        self._connections[site_name].insert(0, connection)  # It supersedes the server's last one.
        check_task = asyncio.create_task(self._check_site(site_name))
        try:
            await connection.exchange_messages(self._latest_version, create_ping)
        except* (OSError, ForbiddenError, FormatError) as errors:
            if not self._is_server_connected(connection):
                logger.warning("%s disconnected: %r", description, errors.exceptions[0])
        finally:
            check_task.cancel()
            self._connections[site_name].remove(connection)
            if request.transport is not None:
                request.transport.abort()
        return socket
