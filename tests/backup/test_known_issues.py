"""Open bugs of restore and rollback. Each test asserts the promised behavior."""

import pytest

from fedlabel.core.mechanisms.reservation import ReservationQuery
from tests.support.protocol import MIDNIGHT, create_alliance


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="LOSS-16: reserved picks are dropped")
async def test_picks_that_were_reserved_before_midnight_are_released():
    alliance = create_alliance()
    alliance.time = MIDNIGHT - 1800
    alliance.cut_off("b", ReservationQuery)
    blocked_round = await alliance.start_blocked_round()
    alliance.time, alliance.intercept = MIDNIGHT + 3600, None
    assert (await blocked_round).releases_picks
