"""Delays replies to public instants, so that their timing hides pool size and label counts."""

import asyncio
import math

from fedlabel.federation import TimingSettings
from fedlabel.protocol.entries import Entry, Step
from fedlabel.protocol.state import PublicState
from fedlabel.training.interface import LabelQuery


def get_reply_interval(timing: TimingSettings, previous: PublicState, entry: Entry) -> float:
    """Return the earliest reply time of `entry`, in seconds after its arrival."""
    has_scan = previous.round is not None and previous.round.has_selection_step
    action = entry.action
    reads_pool = isinstance(action, Step) and not isinstance(action.query, LabelQuery)
    return timing.pool_reply_seconds if reads_pool and not has_scan else timing.step_reply_seconds


async def wait_for_reply_time(start_time: float, interval_seconds: float) -> None:
    """Sleep until `interval_seconds` times a power of two after the loop time `start_time`."""
    if interval_seconds:
        elapsed_seconds = asyncio.get_running_loop().time() - start_time
        exponent = math.ceil(math.log2(max(1.0, elapsed_seconds / interval_seconds)))
        await asyncio.sleep(interval_seconds * 2**exponent - elapsed_seconds)
