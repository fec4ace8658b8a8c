"""How long a site holds its reply to a request. It depends only on public values.

See journal/reply-holds.md and journal/leak-5-import-reply-time.md.
"""

from types import UnionType

from fedlabel.core.entries import Query, Step, list_queries
from fedlabel.core.federation import TimingSettings
from fedlabel.core.mechanisms.draw import DrawQuery
from fedlabel.core.mechanisms.sums import CohortQuery, LabelQuery, SampleQuery, TailQuery
from fedlabel.core.messages import Request
from fedlabel.core.state import PublicState

MAX_BACKOFF_FACTOR = 8
MAX_COMMIT_LABEL_COUNT = 500
"""The hold of a commit covers writing the model version into this many assignments."""

_STORE_STEP_FACTOR = 4
"""Steps that read labels, and the writes at the end of a round, take longer than the others."""
_SYNC_SECONDS = 0.35
_ENTRY_SECONDS = 0.6
"""For a request that appends to the site's log."""
_QUERY_SECONDS: dict[type | UnionType, float] = {
    LabelQuery: 0.15,
    CohortQuery: 0.25,
    TailQuery: 0.4,
    DrawQuery: 0.5,
}
"""Added for each query of a step. They suffice for a site that holds all of the query's units."""
_READ_FEATURE_COUNT = 192
"""Above it, the times for labels and for the pool grow in proportion."""
_MAX_UNPLANNED_WIDTH_FACTOR = 3
"""A label file has at most 256 MiB, however wide its rows are."""
_UNCACHED_SAMPLE_SECONDS = 4.0
_PICK_SECONDS = 0.002
"""For each slot of the largest site that a commit queues, or whose label a step reads."""
_VALUE_SECONDS = 1e-5
"""For each value of the opened sum and of the reply."""
_MIN_UNSCALED_ROUND_SECONDS = 60
"""Shorter rounds shorten these times in proportion."""

_LABEL_READ_SECONDS = 15.0
"""For a round's first label step, to read the 50,000 labels of a full label file from the store."""
_LABEL_SUM_SECONDS = 3.0
"""For each label step, to sum as many labels."""
_RESCAN_SECONDS = 1.0
"""For each step that reads the pool, whose prefetch an erasure or an upload may have voided."""
_MAX_UNPLANNED_BACKOFF_FACTOR = 2
"""Longer holds would leave experts on call too little of a round for their slots."""
_PROGRESS_MARGIN_SECONDS = 10.0


def is_uncached_sample(state: PublicState, query: Query) -> bool:
    """Return whether `query` is a sum of a refit, in a round that admits uploads."""
    is_admitting = state.cohorts.round_indexes[-1:].tolist() == [state.round_index]
    return isinstance(query, SampleQuery) and is_admitting and state.assigned_estimate > 0


def has_planned_holds(timing: TimingSettings) -> bool:
    is_held = timing.step_reply_seconds > 0 and timing.max_hold_factor > 0
    return is_held and not timing.manual_rounds


def list_request_queries(request: Request) -> list[Query]:
    actions = [proposal.entry.action for proposal in request.proposals]
    steps = [action for action in actions if isinstance(action, Step)]
    return [query for step in steps for query in list_queries(step.query)]


def _reads_pool(queries: list[Query]) -> bool:
    return any(isinstance(query, CohortQuery | TailQuery | DrawQuery) for query in queries)


def _compute_query_seconds(state: PublicState, query: Query) -> float:
    if is_uncached_sample(state, query):
        return _UNCACHED_SAMPLE_SECONDS
    return sum(seconds for kind, seconds in _QUERY_SECONDS.items() if isinstance(query, kind))


def get_reply_interval(
    timing: TimingSettings,
    state: PublicState,
    request: Request,
    backoff_factor: int,
    is_first_label_step: bool = True,
) -> float:
    """Return the earliest reply time, in seconds after the arrival. A retry gets the same.

    It covers the planned work, and the work that imports, corrections, erasures and uploads add.
    """
    entries = [proposal.entry for proposal in request.proposals]
    queries = list_request_queries(request)
    reads_pool = _reads_pool(queries)
    reads_labels = any(isinstance(query, LabelQuery) for query in queries)
    ends_round = not all(isinstance(entry.action, Step) for entry in entries)
    seconds = timing.step_reply_seconds * (_STORE_STEP_FACTOR if reads_labels or ends_round else 1)
    if reads_pool:
        seconds = max(timing.pool_reply_seconds, seconds * reads_labels)
    if timing.manual_rounds or not seconds:
        return seconds
    federation = state.federation or (request.opening.federation if request.opening else None)
    width_factor = max(1, federation.feature_count / _READ_FEATURE_COUNT) if federation else 1
    # The commit may or may not have been applied.
    draw = state.round.draw or state.pending_query if state.round else None
    slots = draw if isinstance(draw, DrawQuery) else state.batch
    slot_count = slots.max_slot_count * (reads_labels or ends_round)
    lengths = [len(entry.total) for entry in entries] + [query.get_length() for query in queries]
    planned_seconds = (
        (_ENTRY_SECONDS if entries else _SYNC_SECONDS)
        + width_factor * sum(_compute_query_seconds(state, query) for query in queries)
        + _PICK_SECONDS * slot_count
        + _VALUE_SECONDS * sum(lengths)
    )
    unplanned_seconds = min(width_factor, _MAX_UNPLANNED_WIDTH_FACTOR) * (
        reads_labels * (_LABEL_SUM_SECONDS + is_first_label_step * _LABEL_READ_SECONDS)
        + reads_pool * _RESCAN_SECONDS
        + ends_round * MAX_COMMIT_LABEL_COUNT * _PICK_SECONDS
    )
    factor = min(backoff_factor, timing.max_hold_factor)
    min_seconds = factor * planned_seconds
    min_seconds += min(factor, _MAX_UNPLANNED_BACKOFF_FACTOR) * unplanned_seconds
    return max(seconds, min_seconds * min(1, timing.round_seconds / _MIN_UNSCALED_ROUND_SECONDS))


def compute_reply_timeout(timing: TimingSettings, state: PublicState, request: Request) -> float:
    """Return the seconds after which a server without a reply is considered to make no progress."""
    seconds = get_reply_interval(timing, state, request, MAX_BACKOFF_FACTOR)
    scan_seconds = _reads_pool(list_request_queries(request)) * timing.scoring_deadline_seconds
    return seconds + scan_seconds + _PROGRESS_MARGIN_SECONDS
