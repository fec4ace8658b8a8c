"""Two replicas of the coordinator and of each site server, which crash, pause and restart."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Coroutine
from dataclasses import dataclass
from typing import Any, TypeVar

from fedlabel.core import codec
from fedlabel.core.mechanisms.draw import DrawQuery
from fedlabel.core.messages import Reply, Request, StepRequest
from fedlabel.errors import UnavailableError
from fedlabel.services.coordinator.driver import RoundDriver
from fedlabel.services.site.rounds.participant import Participant
from fedlabel.tools.faults.history import Event, SentMessage, SentReply
from fedlabel.tools.faults.schedules.injection import Incarnation, Injector, Schedule
from fedlabel.tools.simulation.in_process import COORDINATOR_NAME, InProcessAlliance

_REPLICA_COUNT = 2
_MAX_RESTART_SECONDS = 2.0
_FAILOVER_SECONDS = 1.5
_RETRY_SECONDS = 0.1

T = TypeVar("T")


@dataclass
class PlannedOutage:
    message_count: int
    """The requests and replies that still pass."""
    waits_for_draw: bool
    """The count starts with the request for a draw."""
    cut_off_site: Callable[[str], None]


class SimulatedNodes:
    def __init__(self, alliance: InProcessAlliance, schedule: Schedule) -> None:
        self.alliance = alliance
        self.injector = Injector(schedule, self._crash_node)
        self.history: list[Event] = []
        self.cut_off_sites: set[str] = set()
        self.planned_outages: dict[str, PlannedOutage] = {}
        self.return_times: dict[str, float] = {}
        """For a site whose experts are absent, the calendar's time of their return."""
        self.replicas: dict[str, list[Incarnation]] = {}
        self.participants: dict[Incarnation, Participant] = {}
        self.drivers: dict[Incarnation, RoundDriver] = {}
        self._driver_tasks: dict[Incarnation, asyncio.Task[None]] = {}
        self._tasks: list[asyncio.Task[Any]] = []
        for organization in [COORDINATOR_NAME, *alliance.sites] * _REPLICA_COUNT:
            self._start_node(organization)

    def start_task(self, coroutine: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
        self._tasks.append(asyncio.create_task(coroutine))
        return self._tasks[-1]

    def choose_replica(self, organization: str) -> Incarnation:
        if not self.replicas[organization]:
            raise UnavailableError(f"no node of {organization} is running")
        return self.injector.random.choice(self.replicas[organization])

    async def call_until_answered(
        self, organization: str, call: Callable[[Incarnation], Awaitable[T]]
    ) -> tuple[tuple[float, float], T]:
        """Retry `call` on random replicas. Return its start and end time, and its result."""
        loop = asyncio.get_running_loop()
        start_time = loop.time()
        while True:
            try:
                result = await call(self.choose_replica(organization))
            except UnavailableError:
                await asyncio.sleep(_RETRY_SECONDS)
            else:
                return (start_time, loop.time()), result

    def pass_message(self, site_name: str, request: Request | None = None) -> None:
        """Raise if the link of the site is cut, or if this request or reply starts its outage."""
        if site_name not in self.cut_off_sites and (outage := self.planned_outages.get(site_name)):
            if isinstance(request, StepRequest):
                query = getattr(request.proposal.entry.action, "query", None)
                outage.waits_for_draw &= not isinstance(query, DrawQuery)
            outage.message_count -= not outage.waits_for_draw
            if outage.message_count < 0:
                self.planned_outages.pop(site_name).cut_off_site(site_name)
        if site_name in self.cut_off_sites:
            raise UnavailableError(f"{site_name} is cut off")

    def restart_organization(self, organization: str) -> None:
        """Replace every node, as after a restore of its store. Start those of a new site."""
        if organization not in self.replicas:
            for _ in range(_REPLICA_COUNT):
                self._start_node(organization)
        elif replicas := self.replicas[organization]:
            self._crash_node(replicas[0], includes_replicas=True)

    def _start_node(self, organization: str) -> None:
        site = self.alliance.sites.get(organization)
        node = Incarnation(organization, site.store if site else self.alliance.store, self.injector)
        self.replicas.setdefault(organization, []).append(node)
        if site:
            self.participants[node] = site.create_participant(node)
        else:
            self.drivers[node] = RoundDriver(
                lambda: self.alliance.federation, node, _Link(self, node), clock=self._get_time
            )
            self._driver_tasks[node] = self.start_task(self.drivers[node].serve())

    def _get_time(self) -> float:
        """All clocks have the same error."""
        return self.alliance.time + next(iter(self.alliance.sites.values())).clock_offset_seconds

    def _crash_node(self, node: Incarnation, includes_replicas: bool) -> None:
        replicas = self.replicas[node.organization]
        for victim in list(replicas) if includes_replicas else [node]:
            victim.is_alive = False
            replicas.remove(victim)
            if victim in self._driver_tasks:
                self._driver_tasks[victim].cancel()
            delay_seconds = self.injector.random.uniform(0, _MAX_RESTART_SECONDS)
            asyncio.get_running_loop().call_later(
                delay_seconds, self._start_node, node.organization
            )


class _Link:
    """A coordinator's `SiteLink`. A request that times out keeps running at its site server."""

    def __init__(self, nodes: SimulatedNodes, coordinator: Incarnation) -> None:
        self._nodes = nodes
        self._coordinator = coordinator

    async def call(self, site_name: str, request: Request) -> Reply:
        injector = self._nodes.injector
        self._nodes.pass_message(site_name, request)
        for server in list(self._nodes.replicas[site_name]):
            with contextlib.suppress(UnavailableError, TimeoutError):
                future: asyncio.Future[Reply] = asyncio.get_running_loop().create_future()
                await injector.pass_point(self._coordinator)
                self._nodes.start_task(self._serve_request(server, request, future))
                await injector.pass_point(self._coordinator)
                async with asyncio.timeout(_FAILOVER_SECONDS):
                    reply = await asyncio.shield(future)
                if reply.status != "unavailable":
                    break
        else:
            raise UnavailableError(f"no server of {site_name} answered")
        self._nodes.pass_message(site_name)
        return reply

    async def _serve_request(
        self, server: Incarnation, request: Request, future: asyncio.Future[Reply]
    ) -> None:
        with contextlib.suppress(UnavailableError):
            await server.wait_until_running()
            reply = await self._nodes.participants[server].handle(request)
            await self._nodes.injector.pass_point(server)
            fields = reply.next_index, reply.status, len(reply.vector) > 0, len(codec.encode(reply))
            self._nodes.history.append(SentReply(server.organization, *fields))
            if len(reply.vector):
                sent = SentMessage.from_reply(server.organization, reply.next_index, reply.vector)
                self._nodes.history.append(sent)
            future.set_result(reply)
            await self._nodes.injector.pass_point(server)
