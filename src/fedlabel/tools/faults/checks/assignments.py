"""P2: no frame is sent to an expert twice, and a day's assignments stay within the budget."""

from collections import Counter
from collections.abc import Iterator, Sequence

from fedlabel.core.federation import SECONDS_PER_DAY
from fedlabel.tools.faults.checks.backlogs import check_backlogs
from fedlabel.tools.faults.checks.draws import check_draws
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
    yield from check_draws(evidence, history)
    yield from check_backlogs(evidence, history)
    budget = evidence.transitions[-1].after.get_federation().daily_label_budget
    for day, count in count_daily_assignments(evidence).items():
        if count > budget:
            yield f"day {day} has {count} assignments, but the budget is {budget}"
    for day, count in count_daily_claims(evidence, history).items():
        if count > budget:
            yield f"experts received {count} frames on day {day}, but the budget is {budget}"


def count_daily_assignments(evidence: Evidence) -> Counter[int]:
    counts = Counter[int]()
    for site in evidence.sites.values():
        pairs = {(item.assignment_id, item.budget_day) for item in site.list_all_assignments()}
        counts.update(day for _, day in pairs if day is not None)
    return counts


def count_daily_claims(evidence: Evidence, history: Sequence[Event]) -> Counter[int]:
    """Count by the true day. The stored time decides only for a request that spans a midnight."""
    stored_days = {
        (name, item.assignment_id): int(item.claimed_at // SECONDS_PER_DAY)
        for name, site in evidence.sites.items()
        for item in site.list_all_assignments()
        if item.claimed_at is not None
    }
    days: dict[tuple[str, str], int] = {}
    for claim in select_events(history, Claim):
        if claim.assignment_id is not None:
            key = claim.site, claim.assignment_id
            days.setdefault(key, min(max(claim.start_day, stored_days.get(key, 0)), claim.end_day))
    return Counter(days.values())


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
