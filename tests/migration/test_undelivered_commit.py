"""An upgrade from release 0.2.0 while a commit has reached site a, but not site b."""

import copy

import pytest

from fedlabel.core import codec
from tests.support.charges import run_round
from tests.support.old_releases import STOPS, upgrade_alliance


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="LOSS-16: reserved picks are dropped")
async def test_committed_picks_are_queued_after_the_upgrade():
    stop = copy.deepcopy(STOPS["2-first-Commit"])
    site = stop["sites"]["b"]
    # In the fixture, b has queued the picks, and lacks only the record of the commit.
    prefixes = "labeling/assignment", "labeling/queue/"
    site["items"] = [item for item in site["items"] if not item[0].startswith(prefixes)]
    picks = codec.decode(site["state"], dict)["picks"]
    alliance = await upgrade_alliance(stop)
    await run_round(alliance)
    assignments, _ = await alliance.sites["b"].queue.list_assignments(limit=10**6)
    assert {frame["unit"] for frame in picks} <= {item.frame.unit for item in assignments}
