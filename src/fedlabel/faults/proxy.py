"""A process of loopback TCP proxies that hold or delay traffic, without root privileges.

Standard input carries one JSON line with the port mapping, then one `Setting` per line. Each line
is acknowledged on standard output. The process exits at the end of its input.
"""

import asyncio
import contextlib
import functools
import sys
import time

import msgspec
import psutil
import uvloop

from fedlabel.deployment.topology import LOOPBACK_HOST

_CHUNK_BYTES = 256 * 1024


class Rule(msgspec.Struct, frozen=True):
    """Affects the connections to `ports` that `source_pids` opened; `None` means any process."""

    ports: frozenset[int]
    source_pids: frozenset[int] | None = None
    holds_requests: bool = False
    holds_replies: bool = False
    delay_seconds: float = 0.0


class Setting(msgspec.Struct, frozen=True):
    rules: tuple[Rule, ...] = ()
    discards_held_data: bool = False
    """Close the connections that were held so far. Otherwise their data arrives late."""


def _list_local_ports(pids: frozenset[int]) -> set[tuple[int, int]]:
    """Return the local and the remote port of every connection of `pids`."""
    ports = set()
    for pid in pids:
        with contextlib.suppress(psutil.Error):
            connections = psutil.Process(pid).net_connections("tcp4")
            ports |= {(item.laddr.port, item.raddr.port) for item in connections if item.raddr}
    return ports


class _Proxy:
    def __init__(self) -> None:
        self._setting = Setting()
        self._next_setting: asyncio.Future[Setting] = asyncio.Future()
        self._port_lists: dict[frozenset[int], tuple[float, set[tuple[int, int]]]] = {}
        self._lookup_lock = asyncio.Lock()
        self._tasks: set[asyncio.Task[None]] = set()

    def apply_setting(self, setting: Setting) -> None:
        self._next_setting.set_result(setting)
        self._setting, self._next_setting = setting, asyncio.Future()

    async def _is_affected(self, rule: Rule, ports: tuple[int, int], connect_time: float) -> bool:
        """etcd members share one URL for each peer, so only the owning process tells the source."""
        if ports[1] not in rule.ports or rule.source_pids is None:
            return ports[1] in rule.ports
        async with self._lookup_lock:
            list_time, owned_ports = self._port_lists.get(rule.source_pids, (0.0, set()))
            if list_time < connect_time:
                list_time = time.monotonic()
                owned_ports = await asyncio.to_thread(_list_local_ports, rule.source_pids)
                self._port_lists[rule.source_pids] = list_time, owned_ports
        return ports in owned_ports

    async def _apply_rules(
        self, ports: tuple[int, int], connect_time: float, is_reply: bool
    ) -> None:
        """Return when a chunk may pass, or raise `ConnectionResetError`."""
        while True:
            setting, next_setting = self._setting, self._next_setting
            rules = [
                rule for rule in setting.rules if await self._is_affected(rule, ports, connect_time)
            ]
            if not any(rule.holds_replies if is_reply else rule.holds_requests for rule in rules):
                break
            if (await asyncio.shield(next_setting)).discards_held_data:
                raise ConnectionResetError
        if delay_seconds := sum(rule.delay_seconds for rule in rules):
            await asyncio.sleep(delay_seconds)

    def accept_connection(
        self, target_port: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        task = asyncio.create_task(self._forward_connection(target_port, reader, writer))
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)

    async def _forward_connection(
        self, target_port: int, client_reader: asyncio.StreamReader, client: asyncio.StreamWriter
    ) -> None:
        connect_time = time.monotonic()

        async def copy_stream(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            while chunk := await reader.read(_CHUNK_BYTES):
                await self._apply_rules(ports, connect_time, is_reply=writer is client)
                writer.write(chunk)
                await writer.drain()
            writer.write_eof()

        with contextlib.closing(client):
            if (client_address := client.get_extra_info("peername")) is None:
                return
            ports = client_address[1], client.get_extra_info("sockname")[1]
            try:
                server_reader, server = await asyncio.open_connection(LOOPBACK_HOST, target_port)
                with contextlib.closing(server):
                    async with asyncio.TaskGroup() as group:
                        group.create_task(copy_stream(client_reader, server))
                        group.create_task(copy_stream(server_reader, client))
            except* (OSError, RuntimeError):  # uvloop raises the latter for a closed transport.
                pass


async def _serve_proxies() -> None:
    proxy = _Proxy()
    target_ports = msgspec.json.decode(sys.stdin.readline(), type=dict[int, int])
    for port, target_port in target_ports.items():
        forward = functools.partial(proxy.accept_connection, target_port)
        await asyncio.start_server(forward, LOOPBACK_HOST, port, backlog=1024)
    print(flush=True)
    while line := await asyncio.to_thread(sys.stdin.readline):
        proxy.apply_setting(msgspec.json.decode(line, type=Setting))
        print(flush=True)


if __name__ == "__main__":
    uvloop.run(_serve_proxies())
