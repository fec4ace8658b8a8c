"""Both ends of the site link over real mutual TLS sockets, with scripted participants."""

import asyncio
import contextlib
import functools
import os

import aiohttp
import numpy as np
import pytest
from msgspec.structs import replace

from fedlabel.core import codec
from fedlabel.core.entries import Commit, Entry, Opening
from fedlabel.core.federation import TimingSettings
from fedlabel.core.messages import (
    PROTOCOL_VERSION,
    Pong,
    Proposal,
    Reply,
    StepRequest,
    SyncRequest,
    Versions,
)
from fedlabel.errors import UnavailableError
from fedlabel.services.coordinator.links import WebSocketSiteLink
from fedlabel.services.site.rounds.uplink import Uplink
from fedlabel.services.web.application import serve_application
from fedlabel.storage.node.config import Role
from fedlabel.storage.node.tls import create_uplink_server_context

REQUEST = SyncRequest(Versions("0.2.0", 2, 1), b"")


class LinkedSite:
    """One coordinator and the two servers of `site_0`. A reply's `time` is its server's index."""

    def __init__(self, cluster):
        federation = replace(cluster.federation, timing=TimingSettings())
        self.members, self.version, self.statuses = federation.members, None, ["ok", "ok"]
        self.reply_timeout_seconds = 60
        self.link = WebSocketSiteLink(
            lambda: self.members,
            self._read_version,
            lambda: False,
            dict,
            lambda _: asyncio.sleep(0),
            lambda _: self.reply_timeout_seconds,
        )
        self.coordinator = cluster.configs[cluster.find_nodes(Role.COORDINATOR)[0]]
        self.uplinks = []
        for index, name in enumerate(cluster.find_nodes(Role.SITE_SERVER, "site_0")):
            config = replace(
                cluster.configs[name], coordinator_urls=(self.coordinator.peer_listen_address.url,)
            )
            config.data_directory.mkdir(parents=True, exist_ok=True)
            handle_request = functools.partial(self._handle_request, index)
            self.uplinks.append(Uplink(config, lambda: federation, handle_request))

    async def _read_version(self):
        version = self.version
        await asyncio.sleep(0.1)
        return version

    async def _handle_request(self, index, _):
        return Reply(self.statuses[index], next_index=0, time=index)


async def wait_for_condition(is_true):
    async with asyncio.timeout(60):
        while not is_true():
            await asyncio.sleep(0.01)


@pytest.fixture
async def site(stopped_cluster):
    site = LinkedSite(stopped_cluster)
    tls_context = create_uplink_server_context(site.coordinator.tls, lambda: site.members)
    address = site.coordinator.peer_listen_address
    async with serve_application(site.link.create_application(), address, tls_context):
        tasks = [asyncio.create_task(uplink.maintain_links()) for uplink in site.uplinks]
        await wait_for_condition(
            lambda: all(uplink.get_link_states()[address.url] for uplink in site.uplinks)
        )
        yield site
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks)


async def test_requests_stay_with_one_server_until_it_fails(site):
    server_indexes = []
    for site.statuses in (["ok", "ok"], ["unavailable", "ok"], ["ok", "ok"], ["ok", "unavailable"]):
        server_indexes.append((await site.link.call("site_0", REQUEST)).time)
    assert server_indexes == [0, 1, 1, 0]
    site.statuses = ["unavailable", "unavailable"]
    with pytest.raises(UnavailableError, match="is available"):
        await site.link.call("site_0", REQUEST)
    with pytest.raises(UnavailableError, match="is connected"):
        await site.link.call("site_1", REQUEST)


async def test_each_round_replaces_the_socket_without_a_failed_call(site, caplog):
    entry = Entry(0, b"", 0, Commit(), opening=Opening(0, is_scheduled=True))
    versions = replace(REQUEST.versions, protocol=PROTOCOL_VERSION)
    first_step = StepRequest(versions, Proposal(codec.encode(entry)))
    for _ in range(3):
        previous = site.link._rank_connections("site_0")[0]
        await site.link.call("site_0", first_step)
        async with asyncio.timeout(60):
            while previous in site.link._rank_connections("site_0"):
                assert (await site.link.call("site_0", REQUEST)).time == 0
                site.uplinks[0].check_links()
        assert len(site.link._rank_connections("site_0")) == 2
    assert "disconnected" not in caplog.text


async def test_server_with_heartbeats_but_no_reply_is_replaced_after_the_timeout(site):
    """The first step of a round also makes the hung server open another connection."""
    entry = Entry(0, b"", 0, Commit(), opening=Opening(0, is_scheduled=True))
    versions = replace(REQUEST.versions, protocol=PROTOCOL_VERSION)
    first_step, hung_requests = StepRequest(versions, Proposal(codec.encode(entry))), []

    async def block_request(request):
        hung_requests.append(request)
        await asyncio.Event().wait()

    site.uplinks[0]._handle_request, site.reply_timeout_seconds = block_request, 2
    start_time = asyncio.get_running_loop().time()
    async with asyncio.timeout(20):
        assert (await site.link.call("site_0", first_step)).time == 1
        assert asyncio.get_running_loop().time() - start_time >= site.reply_timeout_seconds
        assert (await site.link.call("site_0", REQUEST)).time == 1
    assert len(hung_requests) == 1


async def test_a_step_of_another_protocol_version_is_answered(site):
    step = StepRequest(REQUEST.versions, Proposal(codec.encode({"format_version": 2})))
    assert (await site.link.call("site_0", step)).time == 0


async def test_an_internal_error_is_reported_only_if_no_server_succeeds(site):
    statuses = []
    for site.statuses in (["failed", "ok"], ["failed", "failed"], ["unavailable", "failed"]):
        statuses.append((await site.link.call("site_0", REQUEST)).status)
    assert statuses == ["ok", "failed", "failed"]


async def test_a_read_that_started_before_the_query_does_not_confirm_it(site):
    for version in range(1, 7):
        # The offsets cover the heartbeat period, so some commits overlap a read in flight.
        await asyncio.sleep(0.03 * version)
        site.version = version
        assert await site.uplinks[0].confirm_latest_version() == version


async def test_version_queries_cause_no_outbound_message(site, monkeypatch):
    uplink, sent_messages = site.uplinks[0], []
    send_message = uplink._send_message

    async def record_message(socket, message):
        sent_messages.append(message)
        await send_message(socket, message)

    monkeypatch.setattr(uplink, "_send_message", record_message)
    await asyncio.gather(*(uplink.confirm_latest_version() for _ in range(500)))
    first_sequence = sent_messages[0].sequence
    assert len(sent_messages) < 50
    assert sent_messages == [Pong(first_sequence + index) for index in range(len(sent_messages))]


async def test_a_removed_member_is_disconnected(site):
    site.members = site.members[1:]
    await wait_for_condition(lambda: not site.link.is_site_connected("site_0"))
    with pytest.raises(UnavailableError):
        await site.uplinks[0].confirm_latest_version()


@pytest.fixture
async def slow_site(stopped_cluster, monkeypatch):
    """A site behind a proxy that forwards at most 800 kB/s, with a disconnect timeout of 2 s."""
    monkeypatch.setattr("fedlabel.services.web.link_messages.DISCONNECT_SECONDS", 2.0)
    site = LinkedSite(stopped_cluster)
    site.reply_timeout_seconds = 2
    address = site.coordinator.peer_listen_address

    async def copy_stream(reader, writer):
        with contextlib.closing(writer), contextlib.suppress(OSError, RuntimeError):
            while data := await reader.read(16_000):
                writer.write(data)
                await writer.drain()
                await asyncio.sleep(len(data) / 800_000)

    async def forward_connection(reader, writer):
        upstream = await asyncio.open_connection(address.host, address.port)
        await asyncio.gather(copy_stream(reader, upstream[1]), copy_stream(upstream[0], writer))

    tls_context = create_uplink_server_context(site.coordinator.tls, lambda: site.members)
    proxy = await asyncio.start_server(forward_connection, address.host, 0)
    url = f"https://{address.host}:{proxy.sockets[0].getsockname()[1]}"
    for uplink in site.uplinks:
        uplink._config = replace(uplink._config, coordinator_urls=(url,))
    async with proxy, serve_application(site.link.create_application(), address, tls_context):
        tasks = [asyncio.create_task(uplink.maintain_links()) for uplink in site.uplinks]
        await wait_for_condition(lambda: all(item.get_link_states()[url] for item in site.uplinks))
        yield site
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks)


async def test_a_request_that_outlasts_the_timeout_arrives_at_one_server(slow_site):
    request, received = SyncRequest(REQUEST.versions, os.urandom(2_400_000)), []

    async def record_request(request):
        received.append(request)
        return Reply("ok", next_index=0, time=0)

    for uplink in slow_site.uplinks:
        uplink._handle_request = record_request
    call = asyncio.create_task(asyncio.wait_for(slow_site.link.call("site_0", request), 20))
    await asyncio.wait([call], timeout=2.5)
    assert not slow_site.link._rank_connections("site_0")[1]._pending_replies
    await call
    assert received == [request]


async def test_a_reply_that_outlasts_the_timeout_survives_the_socket_renewal(slow_site):
    entry = Entry(0, b"", 0, Commit(), opening=Opening(0, is_scheduled=True))
    versions = replace(REQUEST.versions, protocol=PROTOCOL_VERSION)
    vector = np.arange(300_000, dtype=np.uint64)

    async def create_reply(_):
        return Reply("ok", next_index=0, time=0, vector=vector)

    for uplink in slow_site.uplinks:
        uplink._handle_request = create_reply
    first_step = StepRequest(versions, Proposal(codec.encode(entry)))
    reply = await asyncio.wait_for(slow_site.link.call("site_0", first_step), 20)
    assert np.array_equal(reply.vector, vector)


async def test_site_connects_although_the_handshake_takes_over_three_seconds(site, monkeypatch):
    connect = aiohttp.ClientSession.ws_connect

    async def connect_slowly(*arguments, **options):
        await asyncio.sleep(3.2)
        return await connect(*arguments, **options)

    monkeypatch.setattr(aiohttp.ClientSession, "ws_connect", connect_slowly)
    members, site.members = site.members, ()
    await wait_for_condition(lambda: not site.link._rank_connections("site_0"))
    site.members = members
    await wait_for_condition(lambda: site.link.is_site_connected("site_0"))
    assert (await site.link.call("site_0", REQUEST)).status == "ok"
