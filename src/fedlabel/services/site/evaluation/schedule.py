"""Keeps evaluations away from scheduled rounds, whose reply times must not show the pool's size."""

import asyncio

from fedlabel.core.federation import TimingSettings
from fedlabel.services.site.rounds.participant import Participant
from fedlabel.storage.node.clock import Clock

_SECONDS_AFTER_TICK = 5


def compute_delay_seconds(timing: TimingSettings, now: float) -> float:
    """Return the wait until the next round is over, if it starts within one more lead time."""
    after_seconds = min(_SECONDS_AFTER_TICK, timing.lead_seconds)
    remaining_seconds = (after_seconds - now) % timing.round_seconds
    return remaining_seconds if remaining_seconds < 2 * timing.lead_seconds + after_seconds else 0


async def wait_for_round_end(
    timing: TimingSettings, clock: Clock, participant: Participant
) -> None:
    """Return at once unless a scheduled round with holds is near or running."""
    await asyncio.sleep(compute_delay_seconds(timing, clock()))
    await participant.wait_for_punctual_round()
