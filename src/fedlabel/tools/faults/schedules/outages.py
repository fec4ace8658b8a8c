"""Cuts optional sites off at random messages of a round, and lets them return."""

import asyncio
import math
import random

from fedlabel.core.mechanisms.draw import FinalQuery
from fedlabel.services.coordinator.driver import open_alliance_log
from fedlabel.tools.faults.schedules.nodes import PlannedOutage, SimulatedNodes

_MAX_MESSAGE_COUNTS = (4, 24)
"""The first covers the prepare phase, and with it a return. The second covers a whole round."""
_DRAW_MESSAGE_COUNTS = (0, 1, 2, 2)
"""The site misses the draw, its reply is lost, or it misses only the commit."""
_MAX_DELAY_SECONDS = (0.0, 0.5, 10.0)
_STALL_SECONDS = 4.0
_CALENDAR_STEP_SECONDS = 4 * 3600
_MAX_STALL_COUNT = 6
"""So many calendar steps exceed every site's wait."""


class Outages:
    """An absent site keeps its federation file, and installs the current one after its return."""

    def __init__(self, nodes: SimulatedNodes, generator: random.Random) -> None:
        self._nodes = nodes
        self._alliance = nodes.alliance
        self._random = generator

    def change_links(self) -> None:
        """Call it before a round."""
        nodes, generator = self._nodes, self._random
        for name in self._list_optional_sites():
            is_cut_off, choice = name in nodes.cut_off_sites, generator.random()
            if is_cut_off and choice < 0.65:
                self.reconnect_site(
                    name, generator.uniform(0, generator.choice(_MAX_DELAY_SECONDS))
                )
            if choice < (0.25 if is_cut_off else 0.5):
                self._plan_outage(name)
            if generator.random() < 0.3:  # The team is away, and its slots become a backlog.
                nodes.return_times[name] = math.inf
            elif generator.random() < 0.6:
                nodes.return_times.pop(name, None)

    def cut_off_site(self, name: str) -> None:
        self._alliance.sites[name].federation = self._alliance.sites[name].get_federation()
        self._nodes.cut_off_sites.add(name)

    def reconnect_site(self, name: str, delay_seconds: float) -> None:
        call_later, site = asyncio.get_running_loop().call_later, self._alliance.sites[name]

        def end_outage() -> None:
            if name not in self._alliance.federation.evicted_sites:
                self._nodes.cut_off_sites.discard(name)
            call_later(self._random.choice(_MAX_DELAY_SECONDS), setattr, site, "federation", None)

        call_later(delay_seconds, end_outage)

    def end_outages(self) -> None:
        self._nodes.planned_outages.clear()
        for name in self._list_optional_sites():
            self._nodes.return_times.pop(name, None)
            self.reconnect_site(name, 0)

    async def advance_calendar(self, round_task: asyncio.Task[None]) -> None:
        """Let hours pass whenever the log stands still, because a wait counts calendar time."""
        log, record_count, stall_count = open_alliance_log(self._alliance.store), -1, 0
        while not round_task.done():
            await asyncio.wait([round_task], timeout=_STALL_SECONDS)
            previous_count, record_count = record_count, await log.fetch_record_count()
            is_cut_off = not self._nodes.cut_off_sites.isdisjoint(self._alliance.sites)
            stall_count *= record_count == previous_count
            if is_cut_off and record_count == previous_count and not round_task.done():
                self._alliance.time += _CALENDAR_STEP_SECONDS
                stall_count += 1
            stored = await self._alliance.rounds.get_current()
            is_rebuilt = stored and stored.current.summary.is_rebuilt
            if is_rebuilt and stall_count >= _MAX_STALL_COUNT:
                # A lost store may have held the commit, so the last step waits for every site.
                state = await open_alliance_log(self._alliance.store).refresh()
                if isinstance(state.pending_query, FinalQuery):
                    self.end_outages()

    def _list_optional_sites(self) -> list[str]:
        return [site.name for site in self._alliance.federation.members if site.is_optional]

    def _plan_outage(self, name: str) -> None:
        generator = self._random
        message_count = generator.randrange(generator.choice(_MAX_MESSAGE_COUNTS))
        if waits_for_draw := generator.random() < 0.4:
            message_count = generator.choice(_DRAW_MESSAGE_COUNTS)
        outage = PlannedOutage(message_count, waits_for_draw, self.cut_off_site)
        self._nodes.planned_outages[name] = outage
