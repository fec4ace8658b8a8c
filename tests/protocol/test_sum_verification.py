"""Each member verifies every value of a long sum."""

import pytest

from fedlabel.core.masks import open_sum
from fedlabel.services.coordinator import driver
from tests.support.protocol import create_alliance, create_member


@pytest.mark.parametrize("position", [0, 40, -1])
async def test_one_false_value_stops_the_round_and_is_undone(monkeypatch, position):
    alliance, replies = create_alliance(tuple(map(create_member, "abcdef")), 500), {}

    def open_false_sum(vectors):
        total = open_sum(vectors)
        if len(total) > 64:
            total[position] += 2**30
            replies.clear()
        return total

    async def intercept(site, request):
        replies[site.name] = await site.participant.handle(request)
        return replies[site.name]

    alliance.intercept = intercept
    with monkeypatch.context() as patch:
        patch.setattr(driver, "open_sum", open_false_sum)
        blocked_round = await alliance.start_blocked_round()
    assert sorted(reply.status for reply in replies.values()) == ["invalid_sum"] * 6
    await alliance.rounds.request_abort(0)
    assert (await blocked_round).state == "aborted"
    assert (await alliance.run_next_round()).model_version == 1
