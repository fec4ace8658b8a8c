"""The lifetime of units across a period without rounds."""

import pytest

from fedlabel.core.federation import SECONDS_PER_DAY
from tests.support.protocol import create_alliance, list_assignments


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="WRONG-67: a pause ages the pool by only one day"
)
async def test_units_expire_during_a_pause():
    alliance = create_alliance()
    await alliance.run_next_round()
    await alliance.finish_queues()
    alliance.time += 45 * SECONDS_PER_DAY
    await alliance.run_next_round()
    assert {item.round_index for item in await list_assignments(alliance)} == {0}
