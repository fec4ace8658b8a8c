"""How long a site holds its reply to a request. It depends only on public values.

See journal/staged-rounds.md.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

from fedlabel.core.entries import Query, Step, list_queries
from fedlabel.core.federation import TimingSettings
from fedlabel.core.mechanisms.barrier import BarrierQuery
from fedlabel.core.mechanisms.draw import DrawQuery
from fedlabel.core.mechanisms.sums import (
    CohortQuery,
    HistogramQuery,
    LabelQuery,
    SampleQuery,
    TailQuery,
)
from fedlabel.core.messages import Request, StepRequest, VerifyRequest
from fedlabel.core.state import PublicState

MAX_BACKOFF_FACTOR = 8

_STORE_STEP_FACTOR = 4
"""Steps that read labels, and the writes at the end of a round, take longer than the others."""
_COMPUTING_SECONDS = 0.08
_STORING_SECONDS = 0.12
"""Both are for every request. Storing includes the ledger replica and the outbound log."""
_CATCH_UP_SECONDS = 0.3
"""For a server that did not answer the previous request, and so must read the other's records."""
_LABEL_ACCOUNT_SECONDS = 0.14
_LABEL_RECORD_SECONDS = 0.08
"""For computing and for storing the accounts and charges of a full label file."""
_DRAW_SECONDS = 0.18
"""For the chances and frames of a draw, at a site that holds all candidates."""
_REGION_SECONDS = 0.3
"""Added if the draw tests regions of the index."""
_OUTPUT_SECONDS = 0.13
"""For the slots and the model that a commit writes before its record."""
_COHORT_SECONDS = 0.25
_TAIL_SECONDS = 0.6
"""Added for each query that scans. They suffice for a site that holds all of the query's units."""
_RESCAN_SECONDS = 1.0
"""For a step whose scan is new, or whose prefetch an erasure or an upload may have voided."""
_UNCACHED_SAMPLE_SECONDS = 4.0
"""For a sum of a later fit. It is not multiplied if only an erasure can void its prefetch."""
_SAMPLED_VALUE_SECONDS = 8e-8
"""For each of `SampleQuery.max_site_value_count`, so that a voided prefetch fits too."""
_EARLY_RECORD_SECONDS = 0.3
"""For storing the charges of the tails, and a margin for steps that precede the tick."""
_BARRIER_SECONDS = 0.3
"""It precedes the tick, and shares its time with the handshake of the round's new connection."""
_LABEL_READ_SECONDS = 4.0
"""From the first entry, to read the 50,000 labels of a full label file from the store."""
_LABEL_SUM_SECONDS = 1.2
"""For each label step, to sum as many labels."""
_SLOT_SECONDS = 0.0005
"""For each slot of the largest site that a request draws or queues, or whose label it reads."""
_VALUE_SECONDS = 2e-6
"""For each value of the opened sum and of the reply."""
_MEMBER_SECONDS = 0.0004
"""For each member's signature and pairwise key."""
_TAIL_MARGIN_SECONDS = 0.04
_MARGIN_FREE_MEMBER_COUNT = 9
"""An exchange lasts as long as any one site's overrun. So computing and storing each get this
margin for each doubling of the members above that count. See journal/hundred-sites.md."""
_VERIFIED_VALUE_SECONDS = 2e-8
"""For each value that a verifier hashes and adds."""
_READ_FEATURE_COUNT = 192
"""Above it, the times for labels and for the pool grow in proportion."""
_MAX_UNPLANNED_WIDTH_FACTOR = 3
"""A label file has at most 256 MiB, however wide its rows are."""
_MAX_SCAN_WIDTH_FACTOR = 2
"""A scan reads the encoded frames, which have at most 128 values."""
_MIN_UNSCALED_ROUND_SECONDS = 60
"""Shorter rounds shorten these times in proportion."""
_MAX_STAGING_BACKOFF_FACTOR = 2
"""Longer holds would leave experts on call too little of a round for their slots."""
_PROGRESS_MARGIN_SECONDS = 10.0


class Hold(NamedTuple):
    """The times of a reply. Each is doubled as often as its work needs."""

    append_seconds: float
    reply_seconds: float
    """Both count from the end of staging, or else from the request's arrival."""
    staging_seconds: float = 0.0
    """From the arrival, for a dry run of the label sum."""
    reading_seconds: float = 0.0
    """Staging also lasts until this long after the round's first entry."""


class ServerHistory(NamedTuple):
    """What the coordinator knows about the site server that it has called."""

    backoff_factor: int = MAX_BACKOFF_FACTOR
    is_current: bool = False
    """It has answered the previous request of the round."""
    is_cached: bool = False
    """For an earlier step of the round, it has scanned the pool, and listed a draw's tails."""


def is_uncached_sample(state: PublicState, query: Query) -> bool:
    """Return whether `query` is a sum of a refit, in a round that admits uploads."""
    is_admitting = state.cohorts.round_indexes[-1:].tolist() == [state.round_index]
    return isinstance(query, SampleQuery) and is_admitting and state.assigned_estimate > 0


def list_request_queries(request: Request) -> list[Query]:
    actions = [proposal.entry.action for proposal in request.proposals]
    steps = [action for action in actions if isinstance(action, Step)]
    return [query for step in steps for query in list_queries(step.query)]


def waits_for_tick(timing: TimingSettings, queries: Sequence[Query]) -> bool:
    is_due = any(isinstance(query, LabelQuery | DrawQuery) for query in queries)
    return is_due and timing.has_planned_holds


def _list_scans(queries: list[Query], is_cached: bool = False) -> list[Query]:
    scan_type = CohortQuery | TailQuery if is_cached else CohortQuery | TailQuery | DrawQuery
    return [query for query in queries if isinstance(query, scan_type)]


def _compute_scan_seconds(state: PublicState, query: Query, width_factor: float) -> float:
    if isinstance(query, SampleQuery) and query.max_site_value_count:
        return _COHORT_SECONDS + _SAMPLED_VALUE_SECONDS * query.max_site_value_count
    if isinstance(query, SampleQuery) and state.assigned_estimate:
        return _UNCACHED_SAMPLE_SECONDS * (width_factor if is_uncached_sample(state, query) else 1)
    if isinstance(query, HistogramQuery):
        return min(width_factor, _MAX_SCAN_WIDTH_FACTOR) * _COHORT_SECONDS
    return width_factor * (_COHORT_SECONDS if isinstance(query, CohortQuery) else _TAIL_SECONDS)


def _compute_margin_seconds(member_count: int) -> float:
    return _TAIL_MARGIN_SECONDS * math.log2(max(1, member_count / _MARGIN_FREE_MEMBER_COUNT))


def compute_hold(
    timing: TimingSettings, state: PublicState, request: Request, history: ServerHistory
) -> Hold:
    """The hold covers the planned work, and what imports, erasures and uploads can add to it."""
    entries = [proposal.entry for proposal in request.proposals]
    queries = list_request_queries(request)
    scans = _list_scans(queries, history.is_cached and timing.has_planned_holds)
    may_scan = bool(scans) and not history.is_cached
    reads_labels = any(isinstance(query, LabelQuery) for query in queries)
    ends_round = not all(isinstance(entry.action, Step) for entry in entries)
    seconds = timing.step_reply_seconds * (_STORE_STEP_FACTOR if reads_labels or ends_round else 1)
    if scans:
        seconds = max(timing.pool_reply_seconds, seconds * reads_labels)
    if not timing.has_planned_holds:
        return Hold(seconds / 2, seconds)
    federation = state.federation or (request.opening.federation if request.opening else None)
    width_factor = max(1, federation.feature_count / _READ_FEATURE_COUNT) if federation else 1
    unplanned_factor = min(width_factor, _MAX_UNPLANNED_WIDTH_FACTOR)
    draws = [query for query in queries if isinstance(query, DrawQuery)]
    # The commit may or may not have been applied.
    draw = state.round.draw or state.pending_query if state.round else None
    slots = draws[0] if draws else draw if isinstance(draw, DrawQuery) else state.batch
    lengths = [len(entry.total) for entry in entries] + [query.get_length() for query in queries]
    vectors = request.vectors.values() if isinstance(request, VerifyRequest) else ()
    member_count = len(federation.members) if federation else 0
    margin_seconds = 0.0 if vectors else _compute_margin_seconds(member_count)
    has_barrier = any(isinstance(query, BarrierQuery) for query in queries)
    computing_seconds = (
        _COMPUTING_SECONDS
        + margin_seconds
        + _MEMBER_SECONDS * member_count
        + _BARRIER_SECONDS * has_barrier
        + _VERIFIED_VALUE_SECONDS * sum(map(len, vectors))
        + _CATCH_UP_SECONDS * (not history.is_current)
        + sum(_compute_scan_seconds(state, query, width_factor) for query in scans)
        + min(width_factor, _MAX_SCAN_WIDTH_FACTOR) * _RESCAN_SECONDS * may_scan
        + _LABEL_ACCOUNT_SECONDS * reads_labels
        + _OUTPUT_SECONDS * ends_round
        + _DRAW_SECONDS * len(draws)
        + _REGION_SECONDS * width_factor * any(item.tails.regions for item in draws)
        + _SLOT_SECONDS * slots.max_slot_count * (reads_labels or ends_round or bool(draws))
        + _VALUE_SECONDS * sum(lengths)
    )
    storing_seconds = (
        _STORING_SECONDS
        + margin_seconds
        + _CATCH_UP_SECONDS * (not history.is_current)
        + _LABEL_RECORD_SECONDS * reads_labels
        + _EARLY_RECORD_SECONDS * (bool(scans) or has_barrier)
        + _VALUE_SECONDS * sum(lengths)
    )
    scale = min(1, timing.round_seconds / _MIN_UNSCALED_ROUND_SECONDS)
    factor = min(history.backoff_factor, timing.max_hold_factor)
    staging_factor = min(factor, _MAX_STAGING_BACKOFF_FACTOR) * unplanned_factor * reads_labels
    factor = max(scale * factor, seconds / (computing_seconds + storing_seconds))
    staging_seconds = scale * staging_factor * _LABEL_SUM_SECONDS
    reading_seconds = scale * staging_factor * _LABEL_READ_SECONDS
    append_seconds = factor * computing_seconds
    if not isinstance(request, StepRequest):  # A step that comes with its abort is not staged.
        append_seconds += staging_seconds + reading_seconds
    reply_seconds = append_seconds + factor * storing_seconds
    return Hold(append_seconds, reply_seconds, staging_seconds, reading_seconds)


def compute_max_hold_seconds(timing: TimingSettings, state: PublicState, request: Request) -> float:
    """Return the time after which any site that overruns nothing has replied."""
    hold = compute_hold(timing, state, request, ServerHistory())
    waits = waits_for_tick(timing, list_request_queries(request))
    staging_seconds = (
        hold.staging_seconds,
        hold.reading_seconds,
        waits * (1 + timing.max_lead_seconds),
    )
    return max(staging_seconds) + hold.reply_seconds


def compute_reply_timeout(timing: TimingSettings, state: PublicState, request: Request) -> float:
    """Return the seconds after which a server without a reply is considered to make no progress."""
    scans = _list_scans(list_request_queries(request))
    scan_seconds = bool(scans) * timing.scoring_deadline_seconds
    hold_seconds = compute_max_hold_seconds(timing, state, request)
    return hold_seconds + scan_seconds + _PROGRESS_MARGIN_SECONDS
