"""P5: a site that is cut off keeps serving claims and saving labels."""

from collections.abc import Iterator, Sequence

from fedlabel.tools.faults.evidence import Evidence
from fedlabel.tools.faults.history import Claim, Event, Fault, LabelSave, select_events


def check_availability(_evidence: Evidence, history: Sequence[Event]) -> Iterator[str]:
    """Only the second half of a partition counts, when the site has noticed it."""
    for fault in select_events(history, Fault):
        if not (fault.is_site_cut_off and fault.site):
            continue
        claims = _list_claims(history, fault)
        name = f"while cut off at time {fault.start_time:.1f}, {fault.site}"
        if not claims:
            yield f"{name} answered no claim"
        elif fault.queued_count and not any(claim.assignment_id for claim in claims):
            yield f"{name} withheld its queued frames"
        elif fault.queued_count and not count_labeled_frames(history, fault):
            yield f"{name} saved no label"


def count_labeled_frames(history: Sequence[Event], fault: Fault) -> int:
    """Count the frames that were both claimed and answered in the second half of `fault`."""
    saves = [item for item in select_events(history, LabelSave) if item.is_acknowledged]
    saved_ids = {save.assignment_id for save in saves if _is_in_second_half(save, fault)}
    return len(saved_ids & {claim.assignment_id for claim in _list_claims(history, fault)})


def _list_claims(history: Sequence[Event], fault: Fault) -> list[Claim]:
    return [item for item in select_events(history, Claim) if _is_in_second_half(item, fault)]


def _is_in_second_half(operation: Claim | LabelSave, fault: Fault) -> bool:
    middle_time = (fault.start_time + fault.end_time) / 2
    is_within = middle_time <= operation.start_time and operation.end_time <= fault.end_time
    return is_within and operation.site == fault.site
