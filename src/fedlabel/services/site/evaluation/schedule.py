"""Keeps evaluations away from scheduled rounds, whose reply times must not show the pool's size."""

import asyncio

from fedlabel.core.federation import TimingSettings
from fedlabel.services.site.records import SiteRecord
from fedlabel.services.site.state import SiteState
from fedlabel.storage.node.clock import Clock
from fedlabel.storage.store.log import ReplicatedLog

_SECONDS_AFTER_TICK = 5
_MAX_ROUND_SECONDS = 75
"""From its tick. A round that is open for longer has stalled, and must not block evaluations."""


def compute_delay_seconds(timing: TimingSettings, now: float) -> float:
    """Return the wait until the next round is over, if it starts within one more lead time."""
    after_seconds = min(_SECONDS_AFTER_TICK, timing.lead_seconds)
    remaining_seconds = (after_seconds - now) % timing.round_seconds
    return remaining_seconds if remaining_seconds < 2 * timing.lead_seconds + after_seconds else 0


async def wait_for_round_end(
    timing: TimingSettings, clock: Clock, log: ReplicatedLog[SiteState, SiteRecord]
) -> None:
    """Return at once unless a scheduled round with holds is near or running."""
    await asyncio.sleep(compute_delay_seconds(timing, clock()))
    max_seconds = min(_MAX_ROUND_SECONDS, timing.round_seconds // 2) * timing.has_planned_holds
    for _ in range(round(max_seconds - clock() % timing.round_seconds)):
        if (await log.refresh()).public.round is None:
            return
        await asyncio.sleep(1)
