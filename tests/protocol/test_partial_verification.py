"""Each member verifies a part of a long sum."""

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from fedlabel.core.federation import PrivacySettings
from fedlabel.core.masks import open_sum
from fedlabel.core.replies import select_checked_values
from fedlabel.services.coordinator import driver
from tests.support.protocol import create_alliance, create_member


@settings(derandomize=True, deadline=None)
@given(st.integers(3, 32), st.integers(1, 30), st.integers(1, 3000))
def test_more_members_than_may_collude_verify_each_value(site_count, colluder_count, length):
    federation = replace(
        create_alliance(frame_count=0).federation,
        members=tuple(create_member(f"site_{index}") for index in range(site_count)),
        privacy=PrivacySettings(max_colluder_count=colluder_count),
    )
    counts = np.zeros(length, int)
    for name in federation.site_names:
        counts[select_checked_values(np.arange(length), federation, name)] += 1
    assert counts.min() > min(colluder_count, site_count - 2)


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
    assert sorted(reply.status for reply in replies.values()) == ["invalid_sum"] * 3 + ["ok"] * 3
    await alliance.rounds.request_abort(0)
    assert (await blocked_round).state == "aborted"
    assert (await alliance.run_next_round()).model_version == 1
