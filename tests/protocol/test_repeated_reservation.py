"""A round on request repeats a reservation that midnight has voided (LOSS-16)."""

import numpy as np
import pytest
from msgspec.structs import replace

from fedlabel.core.federation import SECONDS_PER_DAY
from fedlabel.core.mechanisms.reservation import ReservationQuery
from fedlabel.core.refusals import RefusalError
from fedlabel.core.validation import validate_entry
from fedlabel.services.site.state import SiteState, apply_record
from tests.support.charges import list_audit_violations
from tests.support.protocol import MIDNIGHT, create_alliance, list_assignments, read_site_records


async def run_round_across_midnight(earlier_round_count, resume_time=MIDNIGHT + 3600):
    alliance = create_alliance()
    alliance.time = MIDNIGHT - 1800 * (earlier_round_count + 1)
    for _ in range(earlier_round_count):
        await alliance.run_next_round()
        await alliance.finish_queues()
    alliance.cut_off("b", ReservationQuery)
    blocked_round = await alliance.start_blocked_round()
    alliance.time, alliance.intercept = resume_time, None
    return alliance, await blocked_round


@pytest.mark.parametrize("earlier_round_count", [0, 2])
async def test_picks_that_were_reserved_before_midnight_are_released(earlier_round_count):
    alliance, summary = await run_round_across_midnight(earlier_round_count)
    assert summary.releases_picks
    assignments = await list_assignments(alliance)
    days = [item.budget_day for item in assignments if item.round_index == summary.round_index]
    assert set(days) == {MIDNIGHT // SECONDS_PER_DAY}
    states = [site.participant.log.state for site in alliance.sites.values()]
    assigned_count = sum(state.ledger.get_assigned_count(state.public) for state in states)
    assert len(days) == assigned_count <= summary.budget_upper_bound
    for site in alliance.sites.values():
        assert await list_audit_violations(site) == []


async def test_repeated_reservation_is_paid_for_and_needs_another_day():
    alliance, _ = await run_round_across_midnight(0)
    records, states = await read_site_records(alliance.sites["a"]), [SiteState()]
    for record in records:
        states.append(apply_record(states[-1], record))
    first, second = states[-3:-1]
    picks = first.ledger.reserved
    before, after = (
        state.ledger.compute_remaining_tail_charges(state.public, picks.units)
        for state in (first, second)
    )
    assert picks.charges.min() > 0
    assert np.array_equal(before - after, picks.charges)
    assert np.array_equal(second.ledger.reserved.units, picks.units)
    with pytest.raises(RefusalError, match="only a commit follows"):
        validate_entry(first.public, replace(records[-2].proposal.entry, time=MIDNIGHT - 1))


@pytest.mark.parametrize("hour_count", [2, 3 * 24, 45 * 24, -45 * 24])
async def test_stale_reservation_is_not_repeated(hour_count):
    alliance, summary = await run_round_across_midnight(0, MIDNIGHT + hour_count * 3600)
    assert not summary.releases_picks
    assert await list_assignments(alliance) == []
