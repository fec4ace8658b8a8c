"""A site refuses every entry that would weaken its guarantee, and stores nothing for it."""

import numpy as np
import pytest
from fedlabel.services.protocol.entries import Closing
from msgspec.structs import replace

from fedlabel.core.mechanisms.reservation import ReservationQuery
from fedlabel.core.mechanisms.sums import HistogramQuery, LabelQuery
from fedlabel.core.messages import StepRequest, SyncRequest
from fedlabel.services.site.pool_sums import PoolQuery
from tests.support.protocol import create_alliance, create_member, has_query


def change_query(entry, **changes):
    return replace(
        entry, action=replace(entry.action, query=replace(entry.action.query, **changes))
    )


def change_federation(entry, federation, **changes):
    return replace(entry, opening=replace(entry.opening, federation=replace(federation, **changes)))


def scale_model(entry):
    return replace(
        entry, learner_changes={name: 2 * array for name, array in entry.learner_changes.items()}
    )


async def send_before_round(alliance, is_target, create_request):
    """Run a round, send one extra request before the first target, and return the reply to it."""
    replies = []

    async def intercept(site, request):
        if site.name == "a" and not replies and is_target(request):
            extra_request = await create_request(site, request)
            record_count = site.participant.log.record_count
            replies.append(await site.participant.handle(extra_request))
            assert site.participant.log.record_count == record_count
        return await site.participant.handle(request)

    alliance.intercept = intercept
    assert (await alliance.run_next_round()).state == "committed"
    (reply,) = replies
    assert len(reply.vector) == 0
    return reply


@pytest.mark.parametrize(
    ("query_type", "change_entry", "expected"),
    [
        (
            LabelQuery,
            lambda entry: replace(entry, action=replace(entry.action, noise_std=1)),
            "invalid_plan",
        ),
        (LabelQuery, lambda entry: change_query(entry, length=1 << 30), "invalid_plan"),
        (HistogramQuery, lambda entry: change_query(entry, weight=1 << 24), "invalid_plan"),
        (
            HistogramQuery,
            lambda entry: change_query(entry, weight=1 << 24, is_broad=False),
            "invalid_plan",
        ),
        (
            HistogramQuery,
            lambda entry: change_query(entry, edges=entry.action.query.edges[::-1]),
            "invalid_plan",
        ),
        (ReservationQuery, lambda entry: change_query(entry, pad_level=-1), "invalid_plan"),
        (ReservationQuery, lambda entry: change_query(entry, pad_level=0), "invalid_plan"),
        (ReservationQuery, lambda entry: change_query(entry, budget_day=10**6), "invalid_plan"),
        (PoolQuery, lambda entry: change_query(entry, rho=float("nan")), "invalid_plan"),
        (PoolQuery, lambda entry: change_query(entry, rho=-1.0), "invalid_plan"),
        (HistogramQuery, scale_model, "invalid_model"),
        (HistogramQuery, lambda entry: replace(entry, previous_digest=bytes(32)), "diverged_log"),
    ],
)
async def test_invalid_step_is_refused(query_type, change_entry, expected):
    async def create_request(_, request):
        return StepRequest(change_entry(request.entry))

    reply = await send_before_round(
        create_alliance(), lambda request: has_query(request, query_type), create_request
    )
    assert reply.status == expected


async def test_changed_roster_is_refused():
    alliance = create_alliance()
    await alliance.run_next_round()

    async def create_request(_, request):
        members = tuple(map(create_member, "axy"))
        return StepRequest(change_federation(request.entry, alliance.federation, members=members))

    reply = await send_before_round(
        alliance, lambda request: has_query(request, object), create_request
    )
    assert reply.status == "unapproved_federation"


async def test_different_plan_for_an_answered_step_is_refused():
    async def create_request(site, request):
        assert (await site.participant.handle(request)).status == "ok"
        return StepRequest(change_query(request.entry, weight=1))

    reply = await send_before_round(
        create_alliance(), lambda request: has_query(request, HistogramQuery), create_request
    )
    assert reply.status == "diverged_log"


async def test_release_above_the_daily_budget_is_refused():
    def is_release(request):
        actions = [entry.action for entry in getattr(request, "entries", [])]
        return actions == [Closing("committed", releases_picks=True)]

    async def create_request(_, request):
        return SyncRequest(b"", [replace(request.entries[0], total=np.array([2001]))])

    reply = await send_before_round(create_alliance(), is_release, create_request)
    assert reply.status == "invalid_plan"
