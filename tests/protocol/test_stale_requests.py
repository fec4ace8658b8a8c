"""A coordinator that has fallen behind the other one raises no alarm at a site."""

from fedlabel.core.messages import SyncRequest
from tests.support.charges import run_round
from tests.support.protocol import create_alliance


async def test_a_request_from_before_the_last_round_is_no_regression():
    alliance = create_alliance()
    await run_round(alliance)
    driver = alliance.driver
    state = await driver.log.refresh()
    await run_round(alliance)
    request = SyncRequest(driver._get_versions(), state.head_digest)
    reply = await driver._create_exchange(state, [], request).call_site("a")
    assert reply.next_index > state.next_index
    assert (await alliance.sites["a"].participant.get_status()).last_refusal is None
