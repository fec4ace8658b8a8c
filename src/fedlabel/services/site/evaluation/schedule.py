"""Keeps evaluations away from scheduled rounds, whose reply times must not show the pool's size."""

from fedlabel.core.federation import TimingSettings

_SECONDS_AFTER_TICK = 5


def compute_delay_seconds(timing: TimingSettings, now: float) -> float:
    """Return the wait until the next round is over, if it starts within one more lead time."""
    after_seconds = min(_SECONDS_AFTER_TICK, timing.lead_seconds)
    remaining_seconds = (after_seconds - now) % timing.round_seconds
    return remaining_seconds if remaining_seconds < 2 * timing.lead_seconds + after_seconds else 0
