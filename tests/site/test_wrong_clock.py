"""One site server's clock is a year ahead, while another one serves the rounds."""

from fedlabel.services.site.progress import create_release_writes, read_progress
from msgspec.structs import replace

from fedlabel.core.federation import SECONDS_PER_DAY
from fedlabel.core.mechanisms.barrier import BarrierQuery
from tests.support.protocol import create_alliance

CLOCK_ERROR_SECONDS = 365 * SECONDS_PER_DAY


async def create_open_batch():
    alliance = create_alliance(is_scheduled=True)
    await alliance.run_next_round()
    return alliance, alliance.sites["a"], int(alliance.time) + CLOCK_ERROR_SECONDS


async def answer_queue(site, time, idle_seconds=0):
    while claim := await site.queue.claim("expert", time):
        await site.queue.save_label(claim.assignment_id, "expert", 0, now=time)
    for seconds in range(0, idle_seconds, 20):
        await site.queue.claim("expert", time + seconds)


async def test_batch_closes_after_the_clock_was_corrected():
    alliance, site, wrong_time = await create_open_batch()
    await answer_queue(site, wrong_time)
    await alliance.finish_queues()
    assert (await alliance.run_next_round()).model_version == 2


async def test_batch_closes_under_the_wrong_clock_only_after_the_wait():
    for idle_seconds, expected_version in (60, None), (7200, 2):
        alliance, site, wrong_time = await create_open_batch()
        await answer_queue(site, wrong_time, idle_seconds)
        await alliance.finish_queues(["b", "c"])
        assert (await alliance.run_next_round()).model_version == expected_version


async def test_delayed_request_does_not_count_work_after_the_prepare_phase():
    alliance, site, _ = await create_open_batch()
    public = replace(alliance.driver.log.state, time=int(alliance.time))
    revision = await site.store.commit({}, {"prepare_phase": b""})
    await answer_queue(site, public.time + 3600, 7200)
    test = BarrierQuery(public.time, True)
    progress = await read_progress(site.store, public, "a", test, import_revision=revision)
    assert progress.open_count > 0
    assert progress.idle_slot_count == 0


async def test_next_release_drops_the_delay_of_a_receipt_under_the_wrong_clock():
    alliance, site, wrong_time = await create_open_batch()
    public, store = alliance.driver.log.state, site.store
    await store.commit({}, await create_release_writes(store, public, "a", wrong_time))
    public = replace(public, batch=replace(public.batch, releases=public.batch.releases * 2))
    await store.commit({}, await create_release_writes(store, public, "a", public.time))
    await alliance.finish_queues()
    assert (await alliance.run_next_round()).model_version == 2
