"""A process of loopback TCP proxies that hold or delay traffic, without root privileges.

Standard input carries one `Setting` per line, as JSON. Each line is acknowledged on standard
output. The process exits at the end of its input.
"""

import asyncio
import contextlib
import functools
import sys
import time

import msgspec
import uvloop

from fedlabel.operations.deployment.topology import LOOPBACK_HOST
from fedlabel.tools.faults.sockets import find_socket_inode, is_socket_owner

_CHUNK_BYTES = 256 * 1024
_MAX_IN_FLIGHT_CHUNK_COUNT = 32

_ChunkQueue = asyncio.Queue[tuple[float, bytes] | None]


class Rule(msgspec.Struct, frozen=True):
    """Affects the connections to `ports` that `source_pids` opened; `None` means any process."""

    ports: frozenset[int]
    source_pids: frozenset[int] | None = None
    holds_requests: bool = False
    holds_replies: bool = False
    delay_seconds: float = 0.0


class Setting(msgspec.Struct, frozen=True):
    target_ports: dict[int, int] = {}
    """For each port on which the process listens, the port of the node."""
    rules: tuple[Rule, ...] = ()
    discards_held_data: bool = False
    """Close the connections that were held so far. Otherwise their data arrives late."""


class _Connection:
    def __init__(self, source_port: int, port: int) -> None:
        self._source_port = source_port
        self._port = port
        self._ownership: dict[frozenset[int], bool] = {}

    def is_affected(self, rule: Rule) -> bool:
        """etcd members share one URL for each peer, so only the owning process tells the source."""
        if self._port not in rule.ports or rule.source_pids is None:
            return self._port in rule.ports
        if rule.source_pids not in self._ownership:
            inode = find_socket_inode(self._source_port, self._port)
            self._ownership[rule.source_pids] = is_socket_owner(rule.source_pids, inode)
        return self._ownership[rule.source_pids]


class _Proxy:
    def __init__(self) -> None:
        self._setting = Setting()
        self._next_setting: asyncio.Future[Setting] = asyncio.Future()
        self._tasks: set[asyncio.Task[None]] = set()

    def apply_setting(self, setting: Setting) -> None:
        self._next_setting.set_result(setting)
        self._setting, self._next_setting = setting, asyncio.Future()

    async def _apply_rules(self, connection: _Connection, is_reply: bool, read_time: float) -> None:
        """Return when a chunk may pass, or raise `ConnectionResetError`."""
        while True:
            rules = list(filter(connection.is_affected, self._setting.rules))
            if not any(rule.holds_replies if is_reply else rule.holds_requests for rule in rules):
                break
            if (await asyncio.shield(self._next_setting)).discards_held_data:
                raise ConnectionResetError
        if delay_seconds := sum(rule.delay_seconds for rule in rules):
            await asyncio.sleep(read_time + delay_seconds - time.monotonic())

    def accept_connection(
        self, target_port: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        task = asyncio.create_task(self._forward_connection(target_port, reader, writer))
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)

    async def _forward_connection(
        self, target_port: int, client_reader: asyncio.StreamReader, client: asyncio.StreamWriter
    ) -> None:
        async def read_chunks(reader: asyncio.StreamReader, chunks: _ChunkQueue) -> None:
            while chunk := await reader.read(_CHUNK_BYTES):
                await chunks.put((time.monotonic(), chunk))
            await chunks.put(None)

        async def write_chunks(chunks: _ChunkQueue, writer: asyncio.StreamWriter) -> None:
            while item := await chunks.get():
                read_time, chunk = item
                await self._apply_rules(connection, writer is client, read_time)
                writer.write(chunk)
                await writer.drain()
            writer.write_eof()

        with contextlib.closing(client):
            if (client_address := client.get_extra_info("peername")) is None:
                return
            connection = _Connection(client_address[1], client.get_extra_info("sockname")[1])
            try:
                server_reader, server = await asyncio.open_connection(LOOPBACK_HOST, target_port)
                with contextlib.closing(server):
                    async with asyncio.TaskGroup() as group:
                        for reader, writer in (client_reader, server), (server_reader, client):
                            chunks = _ChunkQueue(_MAX_IN_FLIGHT_CHUNK_COUNT)
                            group.create_task(read_chunks(reader, chunks))
                            group.create_task(write_chunks(chunks, writer))
            except* (OSError, RuntimeError):  # uvloop raises the latter for a closed transport.
                pass


async def _serve_proxies() -> None:
    proxy = _Proxy()
    servers: dict[int, asyncio.Server] = {}
    while line := await asyncio.to_thread(sys.stdin.readline):
        setting = msgspec.json.decode(line, type=Setting)
        for port in servers.keys() - setting.target_ports.keys():
            servers.pop(port).close()
        for port in setting.target_ports.keys() - servers.keys():
            forward = functools.partial(proxy.accept_connection, setting.target_ports[port])
            servers[port] = await asyncio.start_server(forward, LOOPBACK_HOST, port, backlog=1024)
        proxy.apply_setting(setting)
        print(flush=True)


if __name__ == "__main__":
    uvloop.run(_serve_proxies())
