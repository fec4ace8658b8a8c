"""The checks by which a site enforces the privacy rules, whatever the coordinator asks."""

from collections.abc import Collection, Mapping

import numpy as np

from fedlabel.core.entries import (
    Abort,
    Commit,
    Entry,
    LearnerStepQuery,
    Opening,
    Step,
    list_queries,
)
from fedlabel.core.federation import Federation
from fedlabel.core.mechanisms.barrier import BarrierQuery
from fedlabel.core.mechanisms.draw import DrawQuery, FinalQuery
from fedlabel.core.mechanisms.sums import LabelQuery
from fedlabel.core.messages import Proposal
from fedlabel.core.refusals import require
from fedlabel.core.state import PublicState, apply_results
from fedlabel.core.sum_proofs import has_true_sum

MAX_LEARNER_QUERY_COUNT = 256
MAX_CLOCK_SKEW_SECONDS = 300


def compute_majority_time(site_times: Collection[int]) -> int:
    """Return the latest time that more than half of the clocks have reached."""
    return sorted(site_times)[(len(site_times) - 1) // 2]


def compute_entry_time(state: PublicState, site_times: Collection[int]) -> int:
    """Time goes back only if most clocks were corrected by more than the usual skew.

    It stands still after a learner's sum, whose entry an abort can void without any replies.
    """
    if isinstance(state.pending_query, LearnerStepQuery):
        return state.time
    time = state.get_round_time(compute_majority_time(site_times))
    return state.time if 0 < state.time - time <= MAX_CLOCK_SKEW_SECONDS else time


def list_clock_outliers(
    state: PublicState, opening: Opening, times: Mapping[str, int]
) -> list[str]:
    """Return the sites whose clock would give them another cutoff for uploads or imports."""
    time, (federation, _) = compute_entry_time(state, times.values()), state.resolve_roster(opening)
    if max(times.values()) - min(times.values()) > MAX_CLOCK_SKEW_SECONDS:
        return [name for name in times if abs(times[name] - time) > MAX_CLOCK_SKEW_SECONDS / 2]
    get_period, is_timed = federation.timing.get_admission_period, opening.is_timed(federation)
    periods = {name: get_period(state.get_round_time(item)) for name, item in times.items()}
    return [name for name in times if is_timed and periods[name] != get_period(time)]


def validate_opening(
    state: PublicState, opening: Opening, local: Federation, name: str, is_simulation: bool
) -> None:
    """Decide the prepare phase. The site's signed reply is its consent to the round."""
    require(state.round is None, "the previous round is still open")
    require(opening.round_index > state.round_index, f"round {opening.round_index} is not new")
    desired, current = opening.federation or state.federation_file, state.federation
    federation, leaving_sites = state.resolve_roster(opening)
    # A member has accepted the current roster before. A removed one need not install a new file.
    is_accepted = desired == local or (
        current is not None
        and name in current.site_names
        and (
            opening.federation is None
            or (
                federation == current.copy_classes(federation).omit_sites(opening.absent_sites)
                and name not in opening.federation.site_names
            )
        )
    )
    # The site may hold labels of every class in its file, and P1 puts them into the next version.
    is_accepted &= len(local.classes) <= len(federation.classes)
    if name in leaving_sites:
        local = local.copy_classes(federation)
    require(
        is_accepted and local.can_replace(current),
        "the round's federation differs from this site's file, or changes a fixed setting",
        "unapproved_federation",
    )
    validate_allocation(federation, is_simulation)


def validate_allocation(federation: Federation, is_simulation: bool) -> None:
    """A local top-k is outside the privacy argument."""
    require(
        federation.allocation == "global" or is_simulation,
        f'allocation "{federation.allocation}" has no privacy guarantee and exists only for '
        'simulations; set allocation = "global"',
        "unapproved_federation",
    )


def validate_entry(previous: PublicState, entry: Entry) -> PublicState:
    """Return the result of `apply_results`, or raise `RefusalError` if `entry` may not follow."""
    require(
        (entry.index, entry.previous_digest) == (previous.next_index, previous.head_digest),
        f"entry {entry.index} does not extend this site's log of {previous.next_index} entries",
        "diverged_log",
    )
    require((entry.opening is None) != (previous.round is None), "exactly one round must be open")
    action, query = entry.action, previous.pending_query
    length = query.get_length() if query and not isinstance(action, Abort) else 0
    is_vector = entry.total.shape == (length,) and entry.total.dtype == np.int64
    require(is_vector, f"the sum must have {length} values", "invalid_sum")
    if isinstance(action, Abort) or isinstance(query, LearnerStepQuery):
        require(entry.time == previous.time, "this entry cannot change the time", "invalid_time")
    if not isinstance(action, Abort):
        is_final = isinstance(query, FinalQuery)
        require(isinstance(action, Commit) == is_final, "only a commit follows a final query")
    if not isinstance(action, Step):
        is_unchanged = not (entry.learner_changes or entry.opening)
        require(is_unchanged, "the end of a round cannot change the model or the roster")
    current = apply_results(previous, entry)
    if isinstance(action, Step):
        _validate_step(current, action)
    return current


def _validate_step(state: PublicState, step: Step) -> None:
    query, current = step.query, state.get_round()
    query.validate()
    test = query if isinstance(query, BarrierQuery) else None
    require(test == current.due_test, "a round tests the barrier first, at its own time, or never")
    require(current.learner_query_count < MAX_LEARNER_QUERY_COUNT, "the round has too many queries")
    if any(isinstance(item, LabelQuery) for item in list_queries(query)):
        require(state.batch.is_closed, "no sum may read labels while the batch is open")
    if isinstance(query, FinalQuery) and state.batch.is_closed:
        is_deferred = state.can_defer_training and not isinstance(query, DrawQuery)
        require(current.has_label_step or is_deferred, "a version must include the saved labels")
    if isinstance(query, DrawQuery):
        _validate_draw(state, query)


def _validate_draw(state: PublicState, query: DrawQuery) -> None:
    """Each site enforces its own allowances, so this check of their sum gives P2."""
    budget, federation, is_timed = state.budget, state.get_federation(), state.get_round().is_timed
    require(query.day == budget.day, f"day {query.day} is not the budget's day {budget.day}")
    require((query.padding != "none") == is_timed, "only manual rounds have unpadded slots")
    has_open_slots = state.batch.sites and not state.batch.is_closed
    require(not (is_timed and has_open_slots), "the open batch already has slots")
    eligible_names = set(federation.site_names) - set(state.backlogs)
    require(query.sites.keys() <= eligible_names, "an absent or late site cannot get slots")
    allowances = {name: site.claim_allowance for name, site in query.sites.items()}
    require(
        budget.compute_claim_bound(allowances) <= federation.daily_label_budget,
        f"the allowances {allowances} exceed daily_label_budget",
    )
    for name, site in query.sites.items():
        drawn_count = budget.get_site(name).drawn_count
        has_room = not drawn_count or drawn_count + site.slot_count <= site.draw_allowance
        require(has_room or query.padding != "fillers", f"site {name!r} has no allowance left")


def verify_replies(previous: PublicState, proposal: Proposal, federation: Federation) -> None:
    """Check the entry's sum and time against the signed replies of all members.

    They include this site's own reply, so the time is also checked against its own clock.
    """
    entry, replies, opening = proposal.entry, proposal.replies, proposal.entry.opening
    is_true = has_true_sum(previous, proposal, federation)
    require(is_true, "the replies give another sum", "invalid_sum")
    times = {signer: reply.time for signer, reply in replies.items()}
    require(
        entry.time == compute_entry_time(previous, times.values())
        and not (opening and list_clock_outliers(previous, opening, times)),
        f"time {entry.time} does not follow from the members' clocks {times}",
        "invalid_time",
    )
