"""Retries and restarts resend the same bytes and add no charge."""

from msgspec.structs import replace

from fedlabel.core import codec
from fedlabel.core.entries import list_queries
from fedlabel.core.messages import StepRequest
from tests.support.labels import seed_event_ids
from tests.support.protocol import (
    create_alliance,
    label_queue,
    list_assignments,
    read_site_records,
    upload_frames,
)


async def test_site_restarted_after_each_step_resends_its_message_despite_new_data():
    alliance = create_alliance()
    query_types = set()

    async def restart_and_repeat(site, request):
        first = await site.participant.handle(request)
        records = codec.encode(await read_site_records(site))
        upload_frames(site, 5, seed=1000 + first.next_index)
        if isinstance(request, StepRequest):
            queries = list_queries(request.proposal.entry.action.query)
            query_types.update(type(query).__name__ for query in queries)
            await label_queue(site)
        site.participant = site.create_participant()
        second = await site.participant.handle(request)
        # The driver verifies the second signature, which has a new nonce.
        assert codec.encode(replace(second, signature=first.signature)) == codec.encode(first)
        assert codec.encode(await read_site_records(site)) == records
        return second

    alliance.intercept = restart_and_repeat
    for _ in range(3):
        assert (await alliance.run_next_round()).state == "committed"
    assert query_types >= {"BarrierQuery", "TailQuery", "LabelQuery", "DrawQuery"}


async def encode_records(site):
    """Blank the signatures, which have random nonces."""
    records = await read_site_records(site)
    data = codec.encode(records)
    for record in records:
        for reply in record.proposal.replies.values():
            data = data.replace(reply.signature, bytes(64))
    return data


async def test_round_retried_100_times_equals_round_without_retries():
    plain, retried = create_alliance(), create_alliance()

    async def repeat_request(site, request):
        replies = [await site.participant.handle(request) for _ in range(101)]
        assert len({codec.encode(replace(item, signature=b"")) for item in replies}) == 1
        return replies[-1]

    for alliance, intercept in (plain, None), (retried, repeat_request):
        with seed_event_ids():
            await alliance.run_next_round()
            assert all((await alliance.finish_queues()).values())
            alliance.intercept = intercept
            await alliance.run_next_round()
    for name, site in plain.sites.items():
        assert await encode_records(retried.sites[name]) == await encode_records(site)


async def count_daily_assignments(partition_round_index=None):
    alliance = create_alliance(frame_count=6000, is_scheduled=True)
    end_time = alliance.time + 86_400
    while alliance.time < end_time:
        summary = await alliance.run_next_round()
        await alliance.finish_queues("ac" if summary.round_index == partition_round_index else None)
        if summary.round_index == partition_round_index:
            alliance.cut_off("b")
            blocked_round = await alliance.start_blocked_round()
            assert (await alliance.driver.get_round(summary.round_index + 1)).waiting_for == ("b",)
            assert (await alliance.finish_queues("b"))["b"]
            alliance.time += 6 * 3600
            alliance.intercept = None
            await blocked_round
            await alliance.finish_queues()
    return len(await list_assignments(alliance))


async def test_day_with_six_hour_partition_assigns_within_5_percent():
    expected, actual = await count_daily_assignments(), await count_daily_assignments(3)
    assert 0.95 * expected <= actual <= 2000
    assert 1700 <= expected <= 2000
