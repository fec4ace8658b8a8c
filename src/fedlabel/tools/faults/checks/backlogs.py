"""P2 for late and absent sites: the budget must hold on whichever day their experts return."""

from collections import Counter
from collections.abc import Iterator, Sequence

from fedlabel.core.federation import SECONDS_PER_DAY
from fedlabel.services.site.labels.events import format_assignment_id
from fedlabel.tools.faults.evidence import Evidence
from fedlabel.tools.faults.history import Claim, Event, select_events


def check_backlogs(evidence: Evidence, history: Sequence[Event]) -> Iterator[str]:
    """Count a frame on every day from its release to its claim, up to its site's allowance.

    The sites of a day's last draw count with their whole allowance.
    """
    steps = evidence.transitions
    if any(step.entry.time < step.before.time for step in steps):
        return  # The log's days are not those of the claims.
    file, totals = steps[-1].after.federation_file, Counter[int]()
    assert file is not None
    last_draws = {query.day: query for step in steps if (query := step.committed_query)}
    for name in evidence.sites.keys() & file.site_names:
        allowances = {
            day: query.sites[name].claim_allowance
            for day, query in last_draws.items()
            if name in query.sites
        }
        totals.update(_count_claimable_frames(evidence, name, history) | allowances)
    for day, count in totals.items():
        if count > file.daily_label_budget:
            yield f"experts could have claimed {count} frames on day {day}, beyond the budget"


def _count_claimable_frames(
    evidence: Evidence, name: str, history: Sequence[Event]
) -> dict[int, int]:
    claims = [claim for claim in select_events(history, Claim) if claim.site == name]
    claim_days = {claim.assignment_id: claim.start_day for claim in reversed(claims)}
    counts, allowances = Counter[int](), dict[int, int]()
    for item in evidence.list_draws(name):
        if slots := item.query.sites.get(name):
            first_day = item.step.entry.time // SECONDS_PER_DAY
            allowances[first_day] = slots.claim_allowance
            for frame in item.frames:
                last_day = claim_days.get(format_assignment_id(frame.unit), 0)
                counts.update(range(first_day, last_day + 1))
    return {
        day: min(count, allowances[max(first for first in allowances if first <= day)])
        for day, count in counts.items()
    }
