"""Fault points: before and after every durable write and every send of a simulated node."""

import asyncio
import random
from collections.abc import Callable, Mapping, Sequence
from enum import StrEnum
from typing import NamedTuple

from fedlabel.errors import UnavailableError
from fedlabel.storage.store.interface import Item, Store

_MAX_LATENCY_SECONDS = 0.012
_MAX_PAUSE_SECONDS = 6.0


class FaultKind(StrEnum):
    CRASH_NODE = "crash-node"
    CRASH_ORGANIZATION = "crash-organization"
    PAUSE_NODE = "pause-node"
    LOSE_MESSAGE = "lose-message"


class Schedule(NamedTuple):
    seed: int
    """Determines data, noise and latencies, and thereby the order of the fault points."""
    faults: Mapping[int, FaultKind]
    """By the index of the fault point."""
    workload: str = "basic"


class Injector:
    def __init__(self, schedule: Schedule, crash: Callable[["Incarnation", bool], None]) -> None:
        self.random = random.Random(schedule.seed)
        self.point_count = 0
        self.fault_count = 0
        self._faults = schedule.faults
        self._crash = crash

    async def pass_point(self, node: "Incarnation") -> None:
        """Inject the fault that the schedule has for the next point, if any."""
        await node.wait_until_running()
        kind = self._faults.get(self.point_count)
        self.point_count += 1
        self.fault_count += kind is not None
        if kind is FaultKind.LOSE_MESSAGE:
            raise UnavailableError("the message was lost")
        if kind is FaultKind.PAUSE_NODE:
            pause_seconds = self.random.uniform(0, _MAX_PAUSE_SECONDS)
            node.resume_time = asyncio.get_running_loop().time() + pause_seconds
        elif kind is not None:
            self._crash(node, kind is FaultKind.CRASH_ORGANIZATION)
        await self.add_latency(node)

    async def add_latency(self, node: "Incarnation") -> None:
        await asyncio.sleep(self.random.uniform(0, _MAX_LATENCY_SECONDS))
        await node.wait_until_running()


class Incarnation:
    """One process lifetime of a node, and its `Store`. After a crash, all its I/O fails."""

    def __init__(self, organization: str, store: Store, injector: Injector) -> None:
        self.organization = organization
        self.is_alive = True
        self.resume_time = 0.0
        self._store = store
        self._injector = injector

    async def wait_until_running(self) -> None:
        if (pause_seconds := self.resume_time - asyncio.get_running_loop().time()) > 0:
            await asyncio.sleep(pause_seconds)
        if not self.is_alive:
            raise UnavailableError(f"a node of {self.organization} has crashed")

    async def get(self, key: str) -> Item | None:
        return (await self.get_many([key]))[0]

    async def get_many(self, keys: Sequence[str]) -> list[Item | None]:
        await self._injector.add_latency(self)
        return await self._store.get_many(keys)

    async def list_items(self, prefix: str, *, after: str = "", limit: int = 1000) -> list[Item]:
        await self._injector.add_latency(self)
        return await self._store.list_items(prefix, after=after, limit=limit)

    async def count_keys(self, prefix: str) -> int:
        await self._injector.add_latency(self)
        return await self._store.count_keys(prefix)

    async def commit(
        self, expected: Mapping[str, int], writes: Mapping[str, bytes | None]
    ) -> int | None:
        await self._injector.pass_point(self)
        revision = await self._store.commit(expected, writes)
        await self._injector.pass_point(self)
        return revision

    async def delete_range(self, start: str, end: str) -> None:
        await self._injector.pass_point(self)
        await self._store.delete_range(start, end)
        await self._injector.pass_point(self)
