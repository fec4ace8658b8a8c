"""Delays replies to public instants, so that their timing hides load and label counts."""

import asyncio
import math
import secrets

from fedlabel.core.entries import Step, list_queries
from fedlabel.core.federation import TimingSettings
from fedlabel.core.mechanisms.sums import LabelQuery
from fedlabel.core.messages import Request, StepRequest
from fedlabel.core.state import PublicState
from fedlabel.services.site.pool_sums import PoolQuery

_STORE_STEP_FACTOR = 4
"""Steps that read labels, and the writes at the end of a round, take longer than the others."""
_SCHEDULED_INTERVALS_PER_ROUND = 360
"""Nobody waits for a scheduled round, so each of its replies takes 5 s of the 30 minutes."""
_MAX_JITTER_SECONDS = 0.008
"""Random delay that hides sub-millisecond differences. See journal/attribution-audit.md."""
_MAX_JITTER_SHARE = 0.1
_COMPUTATION_SHARE = 0.6
"""Of an interval. The rest is for storing the record."""


def get_reply_interval(timing: TimingSettings, state: PublicState, request: Request) -> float:
    """Return the earliest reply time, in seconds after the arrival. A retry gets the same."""
    is_step, proposals = isinstance(request, StepRequest), request.proposals
    actions = [proposal.entry.action for proposal in proposals]
    steps = [action for action in actions if isinstance(action, Step)]
    queries = [query for step in steps for query in list_queries(step.query)]
    if any(isinstance(query, PoolQuery) for query in queries):
        seconds = timing.pool_reply_seconds
    elif any(isinstance(query, LabelQuery) for query in queries) or (proposals and not is_step):
        seconds = timing.step_reply_seconds * _STORE_STEP_FACTOR
    else:
        seconds = timing.step_reply_seconds
    if seconds and (request.opening or state).is_scheduled and not timing.manual_rounds:
        return max(seconds, timing.round_seconds / _SCHEDULED_INTERVALS_PER_ROUND)
    return seconds


def _compute_delay(start_time: float, interval_seconds: float) -> float:
    elapsed_seconds = asyncio.get_running_loop().time() - start_time
    exponent = math.ceil(math.log2(max(1.0, elapsed_seconds / interval_seconds)))
    return math.ldexp(interval_seconds, exponent) - elapsed_seconds


async def wait_for_append_time(start_time: float, interval_seconds: float) -> None:
    """Delay the record too: other requests, also to another replica, show when it was stored."""
    if interval_seconds:
        await asyncio.sleep(_compute_delay(start_time, _COMPUTATION_SHARE * interval_seconds))


async def wait_for_reply_time(start_time: float, interval_seconds: float) -> None:
    """Sleep until `interval_seconds` times a power of two after the loop time `start_time`."""
    if interval_seconds:
        max_jitter_seconds = max(_MAX_JITTER_SECONDS, _MAX_JITTER_SHARE * interval_seconds)
        jitter_seconds = secrets.SystemRandom().uniform(0, max_jitter_seconds)
        await asyncio.sleep(_compute_delay(start_time, interval_seconds) + jitter_seconds)
