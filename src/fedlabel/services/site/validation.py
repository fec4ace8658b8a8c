"""The checks by which a site enforces its own cap, whatever the coordinator asks."""

import math

import numpy as np

from fedlabel.core.accounting import (
    MAX_STEP_CHARGE,
    NOISE_STD,
    Purpose,
    charge_to_rho,
    compute_budgets,
)
from fedlabel.core.federation import SECONDS_PER_DAY, Federation
from fedlabel.core.one_sided_noise import MAX_PAD_LEVEL, compute_pad_charge
from fedlabel.errors import FedlabelError
from fedlabel.learning.selection.threshold import HistogramQuery, compute_round_allowances
from fedlabel.learning.training.interface import CountQuery, LabelQuery, PoolQuery
from fedlabel.services.protocol.entries import (
    Closing,
    Entry,
    Opening,
    ReservationQuery,
    Step,
    get_vector_length,
)
from fedlabel.services.protocol.messages import Refusal
from fedlabel.services.protocol.plugins import compute_learner_changes
from fedlabel.services.protocol.state import PublicState, apply_results
from fedlabel.services.site.state import SiteState, get_budget_day

MAX_VECTOR_LENGTH = 1 << 19
MAX_LEARNER_QUERY_COUNT = 256
# Relative to the largest magnitude in an array. It absorbs differences between BLAS builds.
_MODEL_TOLERANCE = 1e-4


class RefusalError(FedlabelError):
    """The site refuses an entry. Only `refusal` leaves the site; the message is logged locally."""

    def __init__(self, refusal: Refusal, message: str) -> None:
        super().__init__(message)
        self.refusal: Refusal = refusal


def _require(condition: object, message: str, refusal: Refusal = "invalid_plan") -> None:
    if not condition:
        raise RefusalError(refusal, message)


def validate_entry(state: SiteState, entry: Entry, local_federation: Federation) -> PublicState:
    """Return the result of `apply_results`, or raise `RefusalError` if `entry` may not follow."""
    previous = state.public
    _require(
        (entry.index, entry.previous_digest) == (previous.next_index, previous.head_digest),
        f"entry {entry.index} does not extend this site's log of {previous.next_index} entries",
        "diverged_log",
    )
    _require(entry.time >= previous.time, f"time {entry.time} precedes {previous.time}")
    _require((entry.opening is None) != (previous.round is None), "exactly one round must be open")
    if entry.opening:
        _validate_opening(state, entry.opening, local_federation)
    _validate_results(state, entry)
    current = apply_results(previous, entry)
    if isinstance(entry.action, Step):
        is_reserved = isinstance(previous.pending_query, ReservationQuery)
        _require(not is_reserved, "a reservation must be the last step of its round")
        _validate_step(state, current, entry.action)
    else:
        _validate_closing(previous, current, entry, entry.action)
    return current


def _validate_opening(state: SiteState, opening: Opening, local: Federation) -> None:
    previous = state.public
    last_round_index = previous.cohorts.round_indexes.max(initial=-1)
    _require(opening.round_index > last_round_index, f"round {opening.round_index} is not new")
    if opening.federation is None and state.is_federation_approved:
        return
    _require(
        (opening.federation or previous.federation) == local
        and local.can_replace(previous.federation),
        "the round's federation differs from this site's file, or changes a fixed setting",
        "unapproved_federation",
    )


def _validate_results(state: SiteState, entry: Entry) -> None:
    query = state.public.pending_query
    is_opened = query is not None and entry.action != Closing("aborted")
    expected_length = get_vector_length(query) if query and is_opened else 0
    _require(entry.total.shape == (expected_length,), f"the sum must have {expected_length} values")
    _require(
        len(state.message) or not is_opened,
        f"entry {entry.index} opens a sum that this site has no record of; its store has regressed",
        "diverged_log",
    )
    expected = compute_learner_changes(state.public, entry)
    _require(
        expected.keys() == entry.learner_changes.keys()
        and all(_is_close(entry.learner_changes[name], array) for name, array in expected.items()),
        f"the model in entry {entry.index} does not follow from the opened sum",
        "invalid_model",
    )


def _is_close(actual: np.ndarray, expected: np.ndarray) -> bool:
    if (actual.shape, actual.dtype) != (expected.shape, expected.dtype):
        return False
    if np.array_equal(actual, expected):
        return True
    return expected.dtype.kind == "f" and bool(
        np.abs(actual - expected).max() <= _MODEL_TOLERANCE * np.abs(expected).max() < math.inf
    )


def _validate_step(state: SiteState, current: PublicState, step: Step) -> None:
    query, current_round = step.query, current.get_round()
    _require(step.noise_std == NOISE_STD, f"noise_std is {step.noise_std}, not {NOISE_STD}")
    length = get_vector_length(query)
    _require(1 <= length <= MAX_VECTOR_LENGTH, f"the vector length {length} is out of range")
    if isinstance(query, HistogramQuery):
        _validate_histogram(current, query)
    elif isinstance(query, ReservationQuery):
        _validate_reservation(state, current, query)
    else:
        _require(not current_round.has_selection_step, "the model cannot change during selection")
        query_index = current_round.context.query_index
        _require(query_index < MAX_LEARNER_QUERY_COUNT, "the round has too many learner queries")
    if isinstance(query, LabelQuery):
        _require(current_round.context.is_training_round, "the training window is still open")
    if isinstance(query, CountQuery | PoolQuery):
        _require(
            0 < query.rho <= charge_to_rho(MAX_STEP_CHARGE), f"rho {query.rho} is out of range"
        )


def _validate_histogram(current: PublicState, query: HistogramQuery) -> None:
    edges = query.edges
    _require(
        edges.dtype == np.uint64 and edges.ndim == 1 and np.all(edges[1:] >= edges[:-1]),
        "histogram edges must be ascending uint64 keys",
    )
    broad_allowance, narrow_allowance = compute_round_allowances(current.get_federation())
    remaining_charge = (
        broad_allowance - current.get_round().broad_charge
        if query.is_broad
        else narrow_allowance - current.get_round().narrow_charge
    )
    _require(
        query.weight > 0 and query.weight**2 <= min(remaining_charge, MAX_STEP_CHARGE),
        f"weight {query.weight} leaves too little noise for the round's allowance",
    )


def _validate_reservation(state: SiteState, current: PublicState, query: ReservationQuery) -> None:
    federation = current.get_federation()
    is_today = query.budget_day == current.time // SECONDS_PER_DAY
    _require(is_today, f"day {query.budget_day} is not the current budget day")
    _require(0 <= query.pad_level <= MAX_PAD_LEVEL, f"pad level {query.pad_level} is out of range")
    _require(0 <= query.min_key < 2**64, f"min_key {query.min_key} is out of range")
    day = get_budget_day(state, query.budget_day)
    charge = compute_pad_charge(query.pad_level, federation.honest_site_count, federation.privacy)
    _require(
        day.pad_charge + charge <= compute_budgets(federation.privacy)[Purpose.BUDGET],
        f"pad level {query.pad_level} leaves too little noise for the day's allowance",
    )


def _validate_closing(
    previous: PublicState, current: PublicState, entry: Entry, closing: Closing
) -> None:
    current_round = current.get_round()
    if closing.state == "committed" and current_round.context.is_training_round:
        _require(current_round.has_label_step, "a version must include the saved labels")
    if closing.releases_picks:
        _require(
            closing.state == "committed"
            and isinstance(previous.pending_query, ReservationQuery)
            and previous.compute_day_total(entry.total)
            <= current.get_federation().daily_label_budget,
            "picks are released only by a reservation within the daily label budget",
        )
