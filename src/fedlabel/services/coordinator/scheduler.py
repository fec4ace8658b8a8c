"""Starts one round for each multiple of `round_seconds` since the Unix epoch, slightly early."""

import contextlib
from collections.abc import Callable

from fedlabel.core.federation import Federation
from fedlabel.errors import ConflictError
from fedlabel.services.coordinator.rounds import RoundRegistry, RoundSummary, StoredRound
from fedlabel.storage.node.clock import Clock


class Scheduler:
    """Every coordinator runs one. The registry accepts each tick once."""

    def __init__(
        self,
        get_federation: Callable[[], Federation],
        rounds: RoundRegistry,
        clock: Clock,
        wake_driver: Callable[[StoredRound], None],
    ) -> None:
        self.is_paused = False
        """The value at the last `start_due_round` call."""
        self._get_federation = get_federation
        self._rounds = rounds
        self.clock = clock
        self._wake_driver = wake_driver
        self._start_up_tick = self._get_tick(is_first=True)

    async def start_round(self, is_scheduled: bool) -> RoundSummary:
        """Start a round unless one is running. Only a replica that starts a round drives it."""
        tick = self._get_tick(not await self._rounds.get_current()) if is_scheduled else None
        return await self._rounds.start_round(tick, self._wake_driver)

    async def start_due_round(self) -> None:
        """Start the current period's round, also late. The first round waits for a new period."""
        self.is_paused = await self._rounds.is_paused()
        if await self._rounds.is_round_requested():
            await self.start_round(is_scheduled=False)
        if self.is_paused or self._get_federation().timing.manual_rounds:
            return
        is_first = not await self._rounds.get_current()
        if (tick := self._get_tick(is_first)) != self._start_up_tick or not is_first:
            with contextlib.suppress(ConflictError):  # The pause followed the read of `is_paused`.
                await self._rounds.start_round(tick, self._wake_driver, ignores_pause=False)

    def _get_tick(self, is_first: bool) -> int:
        timing = self._get_federation().timing
        lead_seconds = 0 if is_first else timing.lead_seconds
        return int((self.clock() + lead_seconds) // timing.round_seconds)
