"""A coordinator must not shrink a roster by a federation file that no site has installed."""

import pytest
from msgspec.structs import replace

from fedlabel.core.entries import Opening
from fedlabel.core.messages import SyncRequest
from fedlabel.learning.settings import get_versions
from tests.support.protocol import create_alliance, create_member


@pytest.mark.parametrize("kept_names", ["abc", "abcd"])
async def test_file_that_removes_a_site_cannot_make_the_others_optional(kept_names):
    """All sites are required. The forged file removes `kept_names`, which need not install it."""
    alliance = create_alliance(tuple(map(create_member, "abcdefghi")), is_scheduled=True)
    await alliance.run_next_round()
    state, federation = alliance.driver.log.state, alliance.federation
    omitted = [site for site in federation.members if site.name not in kept_names]
    members = (*(replace(site, max_wait_hours=0) for site in omitted), *map(create_member, "wxyz"))
    absent_sites = tuple(site.name for site in omitted)
    opening = Opening(
        state.round_index + 1, True, replace(federation, members=members), absent_sites
    )
    assert state.resolve_roster(opening)[0].site_names == tuple(kept_names)
    request = SyncRequest(get_versions(federation), state.head_digest, opening=opening)
    statuses = [(await alliance.call(name, request)).status for name in kept_names]
    assert "ok" not in statuses
