"""P5: a site that is cut off keeps serving claims and saving labels."""

import math
from collections.abc import Iterator, Sequence

from fedlabel.tools.faults.checks.replay import Transition
from fedlabel.tools.faults.evidence import Evidence, SiteEvidence
from fedlabel.tools.faults.history import Claim, Event, Fault, LabelSave, select_events


def check_availability(
    evidence: Evidence, _: Sequence[Transition], history: Sequence[Event]
) -> Iterator[str]:
    """Only the second half of a partition counts, when the site has noticed it."""
    for fault in select_events(history, Fault):
        if not (fault.is_site_cut_off and fault.site):
            continue
        claims = [claim for claim in select_events(history, Claim) if claim.site == fault.site]
        served = [claim for claim in claims if _is_in_second_half(claim, fault)]
        is_saving = any(
            save.site == fault.site and save.is_acknowledged and _is_in_second_half(save, fault)
            for save in select_events(history, LabelSave)
        )
        name = f"while cut off at time {fault.start_time:.1f}, {fault.site}"
        if not served:
            yield f"{name} answered no claim"
        elif _has_backlog(evidence.sites[fault.site], claims, fault):
            if not any(claim.assignment_id for claim in served):
                yield f"{name} withheld its queued frames"
            elif not is_saving:
                yield f"{name} saved no label"


def _is_in_second_half(operation: Claim | LabelSave, fault: Fault) -> bool:
    middle_time = (fault.start_time + fault.end_time) / 2
    return middle_time <= operation.start_time and operation.end_time <= fault.end_time


def _has_backlog(site: SiteEvidence, claims: Sequence[Claim], fault: Fault) -> bool:
    """Return whether a frame was provably queued from before `fault` until after it."""
    delivery_times = {claim.assignment_id: claim.end_time for claim in reversed(claims)}
    delivered_rounds, waiting_rounds = [], []
    for assignment_id, assignment in site.assignments.items():
        delivery_time = delivery_times.get(assignment_id, math.inf)
        if assignment.round_index is not None and delivery_time < fault.start_time:
            delivered_rounds.append(assignment.round_index)
        elif assignment.round_index is not None and delivery_time > fault.end_time:
            waiting_rounds.append(assignment.round_index)
    # A site has stored all picks of a round once it delivers a pick of a later round.
    return min(waiting_rounds, default=math.inf) < max(delivered_rounds, default=-1)
