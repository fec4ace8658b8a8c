"""Delays replies to public instants, so that their timing hides pool size and label counts."""

import asyncio
import math
import secrets

from fedlabel.core.federation import TimingSettings
from fedlabel.learning.training.interface import CountQuery, LabelQuery
from fedlabel.services.protocol.entries import Entry, ReservationQuery, Step
from fedlabel.services.protocol.state import PublicState

_STORE_STEP_FACTOR = 4
"""Steps that count units, or read or write picks and new labels, take longer than the others."""
_MAX_JITTER_SECONDS = 0.008
"""Random delay that hides sub-millisecond differences. See journal/attribution-audit.md."""


def get_reply_interval(timing: TimingSettings, previous: PublicState, entry: Entry) -> float:
    """Return the earliest reply time of `entry`, in seconds after its arrival."""
    has_scan = previous.round is not None and previous.round.has_selection_step
    action = entry.action
    reads_pool = isinstance(action, Step) and not isinstance(action.query, CountQuery | LabelQuery)
    if reads_pool and not has_scan:
        return timing.pool_reply_seconds
    has_read_labels = previous.round is not None and previous.round.has_label_step
    uses_store = (
        not isinstance(action, Step)
        or isinstance(action.query, CountQuery | ReservationQuery)
        or (isinstance(action.query, LabelQuery) and not has_read_labels)
    )
    return timing.step_reply_seconds * (_STORE_STEP_FACTOR if uses_store else 1)


async def wait_for_reply_time(start_time: float, interval_seconds: float) -> None:
    """Sleep until `interval_seconds` times a power of two after the loop time `start_time`."""
    if interval_seconds:
        elapsed_seconds = asyncio.get_running_loop().time() - start_time
        exponent = math.ceil(math.log2(max(1.0, elapsed_seconds / interval_seconds)))
        jitter_seconds = secrets.SystemRandom().uniform(0, _MAX_JITTER_SECONDS)
        await asyncio.sleep(interval_seconds * 2**exponent - elapsed_seconds + jitter_seconds)
