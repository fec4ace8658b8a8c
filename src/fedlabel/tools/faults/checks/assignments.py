"""P2: no frame is sent to an expert twice, and a day's assignments stay within the budget."""

from collections import Counter
from collections.abc import Iterator, Sequence

from fedlabel.core.federation import SECONDS_PER_DAY
from fedlabel.services.site.assignments import format_assignment_id
from fedlabel.storage.pool.interface import Frame
from fedlabel.tools.faults.evidence import Evidence
from fedlabel.tools.faults.history import (
    Claim,
    Event,
    LabelSave,
    list_erased_assignments,
    select_events,
)


def check_assignments(evidence: Evidence, history: Sequence[Event]) -> Iterator[str]:
    yield from _check_deliveries(evidence, history)
    for name in evidence.sites:
        yield from _check_releases(evidence, name, list_erased_assignments(history))
    budget = evidence.transitions[-1].after.get_federation().daily_label_budget
    for day, count in count_daily_assignments(evidence).items():
        if count > budget:
            yield f"day {day} has {count} assignments, but the budget is {budget}"


def count_daily_assignments(evidence: Evidence) -> Counter[int]:
    counts = Counter[int]()
    for site in evidence.sites.values():
        pairs = {(item.assignment_id, item.budget_day) for item in site.list_all_assignments()}
        counts.update(day for _, day in pairs if day is not None)
    return counts


def _check_deliveries(evidence: Evidence, history: Sequence[Event]) -> Iterator[str]:
    saves = sorted(select_events(history, LabelSave), key=lambda save: -save.end_time)
    first_save_times = {
        (save.site, save.assignment_id): save.end_time for save in saves if save.is_acknowledged
    }
    stored_claims = {
        (name, item.assignment_id, item.frame.frame_id, item.expert)
        for name, site in evidence.sites.items()
        for item in site.list_all_assignments()
    }
    erased = list_erased_assignments(history)
    first_claims: dict[tuple[str, object], Claim] = {}
    for claim in select_events(history, Claim):
        if claim.assignment_id is None:
            continue
        name = f"frame {claim.frame_id} at {claim.site}"
        for identity in {claim.frame_id, claim.features or claim.frame_id}:
            first = first_claims.setdefault((claim.site, identity), claim)
            if (first.expert, first.assignment_id) != (claim.expert, claim.assignment_id):
                yield f"{name} was sent twice, to {first.expert} and to {claim.expert}"
        if (
            first_save_times.get((claim.site, claim.assignment_id), claim.end_time)
            < claim.start_time
        ):
            yield f"{name} was sent again after its label had been saved"
        frame_id = "" if (claim.site, claim.assignment_id) in erased else claim.frame_id
        if (claim.site, claim.assignment_id, frame_id, claim.expert) not in stored_claims:
            yield f"{name} was sent to {claim.expert} without a matching stored assignment"


def _check_releases(evidence: Evidence, name: str, erased: set[tuple[str, str]]) -> Iterator[str]:
    """The assignments must be exactly the picks of the committed reservations, on their day."""

    def identify_frame(frame: Frame) -> str:
        assignment_id = format_assignment_id(frame.unit)
        return assignment_id if (name, assignment_id) in erased else frame.frame_id

    site = evidence.sites[name]
    answers, received = (
        site.index_answers(),
        {item.entry.index for item in evidence.list_received(name)},
    )
    released, group_counts = {}, Counter[str]()
    for step in evidence.transitions:
        if step.releases_picks and (reservation := answers.get(step.before.head_digest)):
            for frame in reservation.picks:
                day = step.entry.time // SECONDS_PER_DAY
                released[identify_frame(frame), step.round_index, day] = step.entry.index
                group_counts[frame.group_id or identify_frame(frame)] += 1
    assigned = {
        (identify_frame(item.frame), item.round_index, item.budget_day)
        for item in site.list_all_assignments()
        if item.round_index is not None and item.budget_day is not None
    }
    for group, count in group_counts.items():
        if count > 1:
            yield f"{name} picked unit {group} {count} times"
    for frame_id, round_index, day in released.keys() - assigned:
        if released[frame_id, round_index, day] in received:
            yield f"{name} lost frame {frame_id}, which round {round_index} released"
    for frame_id, round_index, day in assigned - released.keys():
        yield f"{name} assigned {frame_id}, which round {round_index} did not release on day {day}"
