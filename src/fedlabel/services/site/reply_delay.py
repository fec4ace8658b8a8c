"""Delays replies to public instants, so that their timing hides load and label counts."""

import asyncio
import logging
import math
import secrets
from collections import deque
from types import UnionType

import psutil

from fedlabel.core.entries import Query, Step, list_queries
from fedlabel.core.federation import TimingSettings
from fedlabel.core.mechanisms.reservation import ReservationQuery
from fedlabel.core.mechanisms.sums import CohortQuery, LabelQuery, SampleQuery, TailQuery
from fedlabel.core.messages import Request
from fedlabel.core.state import PublicState
from fedlabel.services.site.pool_sums import PoolQuery

_STORE_STEP_FACTOR = 4
"""Steps that read labels, and the writes at the end of a round, take longer than the others."""
_SYNC_SECONDS = 0.35
_ENTRY_SECONDS = 0.6
"""For a request that appends to the site's log."""
_QUERY_SECONDS: dict[type | UnionType, float] = {
    LabelQuery: 0.15,
    CohortQuery: 0.25,
    TailQuery: 0.4,
    ReservationQuery: 0.1,
}
"""Added for each query of a step. They suffice for a site that holds all of the query's units."""
_UNCACHED_SAMPLE_SECONDS = 4.0
_PICK_SECONDS = 0.002
"""For each expected pick that a commit queues, or whose label a step reads."""
_READ_FEATURE_COUNT = 192
"""Above it, the times for labels and for the pool grow in proportion."""
_VALUE_SECONDS = 1e-5
"""For each value of the opened sum and of the reply."""
_MIN_UNSCALED_ROUND_SECONDS = 60
"""Shorter rounds shorten these times in proportion."""
_MAX_JITTER_SECONDS = 0.008
"""Random delay that hides sub-millisecond differences. See journal/attribution-audit.md."""
_MAX_JITTER_SHARE = 0.05
_COMPUTATION_SHARE = 0.5
"""Of an interval. The rest is for storing the record."""
_REPEAT_ROUND_COUNT = 12
_RECOVERY_ROUND_COUNT = 96
_MAX_BACKOFF_FACTOR = 8
_SATURATED_ROUND_COUNT = 4
_SATURATED_CPU_PERCENT = 95
_SATURATED_FACTOR = 4

_logger = logging.getLogger(__name__)


class HoldBackoff:
    """Lengthens all holds of a server whose host is overloaded, or that keeps overrunning them.

    An overrun shows that the site was busy in that round. `factor` shows only overruns that the
    coordinator has seen, and a CPU saturation throughout the recent rounds of this server.
    """

    def __init__(self) -> None:
        self._overrun_factor = 1
        self._overrun_round_index = -math.inf
        self._change_round_index = self._last_round_index = -1
        self._round_count = 0
        self._cpu_percents = deque[float](maxlen=_SATURATED_ROUND_COUNT)
        """The host's mean CPU utilization from each round to the next."""

    @property
    def factor(self) -> int:
        is_saturated = min(self._cpu_percents, default=0) >= _SATURATED_CPU_PERCENT
        return max(self._overrun_factor, _SATURATED_FACTOR * is_saturated)

    def record_reply(self, logged_round_index: int, is_overrun: bool) -> None:
        """Rounds are counted here, because the coordinator may skip indexes."""
        if logged_round_index < 1:  # The first round encodes the whole pool.
            return
        if logged_round_index != self._last_round_index:
            self._round_count += 1
            self._cpu_percents.append(psutil.cpu_percent())
        round_index, self._last_round_index = self._round_count, logged_round_index
        if is_overrun and 0 < round_index - self._overrun_round_index <= _REPEAT_ROUND_COUNT:
            self._overrun_factor = min(2 * self.factor, _MAX_BACKOFF_FACTOR)
            _logger.warning("replies keep overrunning; holds are now %d times as long", self.factor)
        if is_overrun:
            self._overrun_round_index = self._change_round_index = round_index
        elif round_index - self._change_round_index >= _RECOVERY_ROUND_COUNT:
            self._overrun_factor = max(1, self._overrun_factor // 2)
            self._change_round_index = round_index


def is_uncached_sample(state: PublicState, query: Query) -> bool:
    """Return whether `query` is a sum of a refit, in a round that admits uploads."""
    is_admitting = state.cohorts.round_indexes[-1:].tolist() == [state.round_index]
    return isinstance(query, SampleQuery) and is_admitting and state.assigned_estimate > 0


def _compute_query_seconds(state: PublicState, query: Query) -> float:
    if is_uncached_sample(state, query):
        return _UNCACHED_SAMPLE_SECONDS
    return sum(seconds for kind, seconds in _QUERY_SECONDS.items() if isinstance(query, kind))


def get_reply_interval(
    timing: TimingSettings, state: PublicState, request: Request, backoff_factor: int
) -> float:
    """Return the earliest reply time, in seconds after the arrival. A retry gets the same.

    It depends only on public values. See journal/reply-holds.md.
    """
    entries = [proposal.entry for proposal in request.proposals]
    steps = [entry.action for entry in entries if isinstance(entry.action, Step)]
    queries = [query for step in steps for query in list_queries(step.query)]
    reads_pool = any(isinstance(query, PoolQuery) for query in queries)
    reads_labels = any(isinstance(query, LabelQuery) for query in queries)
    ends_round = len(steps) < len(entries)
    seconds = timing.step_reply_seconds * (_STORE_STEP_FACTOR if reads_labels or ends_round else 1)
    if reads_pool:
        seconds = max(timing.pool_reply_seconds, seconds * reads_labels)
    if timing.manual_rounds or not seconds:
        return seconds
    federation = state.federation or (request.opening.federation if request.opening else None)
    width_factor = max(1, federation.feature_count / _READ_FEATURE_COUNT) if federation else 1
    forecasts = [release.forecast for release in state.batch.releases]
    if ends_round and state.round and state.round.released:  # The commit is not yet applied.
        forecasts.append(state.round.released)
    forecasts = forecasts if reads_labels else forecasts[-1:] * ends_round
    lengths = [len(entry.total) for entry in entries] + [query.get_length() for query in queries]
    min_seconds = min(backoff_factor, timing.max_hold_factor) * (
        (_ENTRY_SECONDS if entries else _SYNC_SECONDS)
        + width_factor * sum(_compute_query_seconds(state, query) for query in queries)
        + _PICK_SECONDS * sum(forecast.pick_count for forecast in forecasts)
        + _VALUE_SECONDS * sum(lengths)
    )
    return max(seconds, min_seconds * min(1, timing.round_seconds / _MIN_UNSCALED_ROUND_SECONDS))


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
