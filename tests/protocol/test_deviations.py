"""Against a coordinator that deviates, a site refuses before it stores or sends anything."""

import asyncio

import numpy as np
import pytest
from msgspec.structs import replace

from fedlabel.core import codec
from fedlabel.core.batches import Batch
from fedlabel.core.entries import Abort, Commit, Entry, Opening, QueryGroup, Step
from fedlabel.core.federation import PrivacySettings
from fedlabel.core.mechanisms.barrier import BarrierQuery
from fedlabel.core.mechanisms.draw import ConfirmationQuery, DrawQuery
from fedlabel.core.mechanisms.sums import CountQuery, HistogramQuery, LabelQuery, Tails
from fedlabel.core.messages import Proposal, Reply, Snapshot, StepRequest, SyncRequest
from fedlabel.core.refusals import RefusalError
from fedlabel.core.replies import compute_vector_digest, seal_vector
from fedlabel.core.validation import MAX_LEARNER_QUERY_COUNT, validate_entry
from fedlabel.learning.planner import plan_entry
from fedlabel.learning.settings import get_versions
from fedlabel.tools.simulation.in_process import InProcessSite, derive_masking_key
from fedlabel.tools.simulation.seeded_noise import SeededNoise
from tests.support.protocol import (
    create_alliance,
    create_member,
    has_query,
    includes_query,
    list_contributions,
    read_site_records,
)


def change_entry(request, **changes):
    data = codec.encode(replace(request.proposal.entry, **changes))
    return replace(request, proposal=replace(request.proposal, data=data))


def set_query(request, query):
    return change_entry(request, action=replace(request.proposal.entry.action, query=query))


def change_query(request, **changes):
    """In a group, change only the label query."""
    query = request.proposal.entry.action.query
    if not isinstance(query, QueryGroup):
        return set_query(request, replace(query, **changes))
    queries = [
        replace(item, **changes) if isinstance(item, LabelQuery) else item for item in query.queries
    ]
    return set_query(request, QueryGroup(tuple(queries)))


def change_slots(request, **changes):
    sites = request.proposal.entry.action.query.sites
    return change_query(request, sites=sites | {"a": replace(sites["a"], **changes)})


def change_group(request, change_queries):
    queries = change_queries(request.proposal.entry.action.query.queries)
    return set_query(request, QueryGroup(queries))


def change_replies(request, **replies):
    replies = {name: reply for name, reply in (request.proposal.replies | replies).items() if reply}
    return replace(request, proposal=replace(request.proposal, replies=replies))


def forge_vector(request):
    """Change a vector and the total consistently."""
    vectors, total = request.proposal.vectors, request.proposal.entry.total
    vectors = vectors | {"b": vectors["b"] - total.view(np.uint64)}
    request = replace(request, proposal=replace(request.proposal, vectors=vectors))
    return change_entry(request, total=0 * total)


def forge_sum(request):
    """Also change the vector's digest in its reply."""
    request = forge_vector(request)
    digest = compute_vector_digest(request.proposal.vectors["b"])
    return change_replies(request, b=replace(request.proposal.replies["b"], vector_digest=digest))


def change_federation(request, **changes):
    federation = replace(create_alliance(frame_count=0).federation, **changes)
    return replace(request, opening=replace(request.opening, federation=federation))


def scale_model(request):
    changes = request.proposal.entry.learner_changes
    return change_entry(
        request, learner_changes={name: np.array(2 * changes[name]) for name in changes}
    )


def is_prepare(_, request):
    return isinstance(request, SyncRequest) and request.opening is not None


def plans(query_type):
    return lambda _, request: has_query(request, query_type)


def opens(query_type):
    return lambda state, request: (
        isinstance(request, StepRequest) and includes_query(state.pending_query, query_type)
    )


def is_late(state, request):
    return (
        state.batch.failed_test_time and not state.batch.is_closed and has_query(request, DrawQuery)
    )


DEVIATIONS = {
    "coordinator has Versions": (
        is_prepare,
        lambda r: replace(r, versions=replace(r.versions, protocol=99)),
    ),
    "is not new": (is_prepare, lambda r: replace(r, opening=Opening(0, False))),
    "differs from this site's file": (
        is_prepare,
        lambda r: change_federation(r, members=tuple(map(create_member, "axy"))),
    ),
    "previous round is still open": (
        plans(DrawQuery),
        lambda r: SyncRequest(r.versions, r.proposal.entry.previous_digest, [], Opening(9, False)),
    ),
    "does not extend": (plans(LabelQuery), lambda r: change_entry(r, previous_digest=bytes(32))),
    "not this site's last entry": (plans(LabelQuery), lambda r: change_entry(r, index=1)),
    "exactly one round": (plans(BarrierQuery), lambda r: change_entry(r, opening=None)),
    "the sum must have": (opens(LabelQuery), lambda r: change_entry(r, total=np.zeros(0, int))),
    "cannot change the time": (
        opens(LabelQuery),
        lambda r: change_entry(r, action=Abort(), total=np.zeros(0, int), time=1),
    ),
    "only a commit follows": (opens(LabelQuery), lambda r: change_entry(r, action=Commit())),
    "cannot change the model": (
        opens(LabelQuery),
        lambda r: change_entry(r, action=Abort(), total=np.zeros(0, int)),
    ),
    "at its own time, or never": (is_late, lambda r: set_query(r, BarrierQuery(0, True))),
    "tests the barrier first": (plans(BarrierQuery), lambda r: change_query(r, is_timed=True)),
    "while the batch is open": (is_late, lambda r: set_query(r, LabelQuery("x", 0.1, 4))),
    "must include the saved labels": (
        plans(LabelQuery),
        lambda r: set_query(r, ConfirmationQuery()),
    ),
    "exceed daily_label_budget": (plans(DrawQuery), lambda r: change_slots(r, claim_allowance=700)),
    "has invalid slots": (plans(DrawQuery), lambda r: change_slots(r, filler_weight=33)),
    "not the budget's day": (plans(DrawQuery), lambda r: change_query(r, day=1)),
    "only manual rounds": (plans(DrawQuery), lambda r: change_query(r, padding="blanks")),
    "not follow from the public": (plans(DrawQuery), lambda r: change_slots(r, slot_count=1)),
    "tails must have": (
        plans(DrawQuery),
        lambda r: change_query(r, tails=Tails(np.zeros(2), np.zeros(1))),
    ),
    "rho nan": (plans(LabelQuery), lambda r: change_query(r, rho=float("nan"))),
    "rho -1.0": (plans(LabelQuery), lambda r: set_query(r, CountQuery("x", -1.0))),
    "vector length": (plans(LabelQuery), lambda r: change_query(r, length=1 << 30)),
    "edges must be ascending": (
        plans(LabelQuery),
        lambda r: set_query(r, HistogramQuery("x", 1e-6, np.array([[1, 0]], np.float32))),
    ),
    "not those that the members have signed": (opens(BarrierQuery), forge_vector),
    "lacks a signed reply of": (opens(BarrierQuery), forge_sum),
    "lacks a signed reply": (opens(LabelQuery), lambda r: change_replies(r, b=None)),
    "lacks a signed": (
        opens(LabelQuery),
        lambda r: change_replies(r, b=r.proposal.replies["a"]),
    ),
    "give another sum": (
        opens(BarrierQuery),
        lambda r: change_entry(r, total=np.zeros(1, np.int64)),
    ),
    "members' clocks": (
        plans(BarrierQuery),
        lambda r: change_query(
            change_entry(r, time=r.proposal.entry.time + 86_400),
            test_time=r.proposal.entry.time + 86_400,
        ),
    ),
    "does not follow from the opened sum": (opens(LabelQuery), scale_model),
    "does not follow from the public state": (
        plans(LabelQuery),
        lambda r: change_query(r, first_retained_version=10**6),
    ),
    "follow from the public state": (
        plans(DrawQuery),
        lambda r: change_query(r, tails=Tails(np.zeros(1, np.float32), np.ones(1))),
    ),
    "the public state": (plans(LabelQuery), lambda r: change_group(r, lambda items: items[::-1])),
    "only one label query": (plans(LabelQuery), lambda r: change_group(r, lambda items: 2 * items)),
}
"""By a part of the expected message: the request to precede, and its deviating form."""


async def test_site_refuses_every_deviation():
    alliance, remaining = create_alliance(), dict(DEVIATIONS)

    async def intercept(site, request):
        participant = site.participant
        for expected, (is_target, deviate) in list(remaining.items()):
            if is_target(participant.log.state.public, request):
                record_count = participant.log.record_count
                reply = await participant.handle(deviate(request))
                assert expected in (await participant.get_status()).last_refusal
                assert reply.status not in ("ok", "failed")
                assert (len(reply.vector), reply.signature) == (0, b"")
                assert participant.log.record_count == record_count
                del remaining[expected]
        return await participant.handle(request)

    await alliance.run_next_round()
    alliance.intercept = intercept
    await alliance.run_next_round()
    await alliance.finish_queues()
    assert (await alliance.run_next_round()).model_version == 2
    assert not remaining


async def test_false_release_is_refused():
    alliance, statuses = create_alliance(), []

    async def intercept(site, request):
        if any(isinstance(proposal.entry.action, Commit) for proposal in request.proposals):
            forged = change_entry(StepRequest(None, request.proposals[0]), total=np.array([1]))
            reply = await site.participant.handle(replace(request, proposals=forged.proposals))
            statuses.append(reply.status)
        return await site.participant.handle(request)

    alliance.intercept = intercept
    await alliance.run_next_round()
    assert statuses == ["invalid_sum"] * 3


@pytest.mark.parametrize("offset_seconds", [3600, -30])
async def test_prepare_replies_from_other_hours_or_days_are_refused(monkeypatch, offset_seconds):
    monkeypatch.setattr("fedlabel.services.coordinator.exchange.list_clock_outliers", lambda *_: [])
    alliance = create_alliance(is_scheduled=True)
    alliance.sites["b"].clock_offset_seconds = offset_seconds
    (await alliance.start_blocked_round()).cancel()
    assert "invalid_time" in alliance.driver.waiting_reasons.values()
    assert await read_site_records(alliance.sites["a"]) == []


async def test_step_delivered_to_one_site_and_aborted_is_charged_at_all():
    alliance = create_alliance(tuple(map(create_member, "abcd")))
    await alliance.run_next_round()
    labeled = await alliance.finish_queues()

    async def intercept(site, request):
        if site.name != "a" and has_query(request, LabelQuery):
            return replace(await alliance.sites["a"].participant.handle(request), status="failed")
        return await site.participant.handle(request)

    alliance.intercept = intercept
    blocked_round = await alliance.start_blocked_round()
    await alliance.rounds.request_abort(1)
    assert (await blocked_round).state == "aborted"
    for name, site in alliance.sites.items():
        step = (await read_site_records(site))[-2]
        [paid] = list_contributions([step], LabelQuery)
        assert len(paid.units) == len(labeled[name]) > 0
        assert (step.message is not None) == (name == "a")


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="LEAK-11: an aborted step keeps its cohort charges"
)
async def test_unplanned_step_that_is_aborted_before_any_vector_costs_no_budget():
    alliance, requests = create_alliance(), []

    async def intercept(site, request):
        if isinstance(request, StepRequest):
            requests.append(request)
            return Reply("failed", 0, 0)
        return await site.participant.handle(request)

    alliance.intercept = intercept
    (await alliance.start_blocked_round()).cancel()
    step = set_query(requests[0], CountQuery("unplanned", 0.1)).proposal
    abort = Proposal(codec.encode(Entry(1, step.digest, step.entry.time, Abort())))
    participant = alliance.sites["a"].participant
    await participant.handle(SyncRequest(requests[0].versions, abort.digest, [step, abort]))
    assert not participant.log.state.public.cohorts.charges.any()


@pytest.mark.parametrize("has_replies", [False, True])
async def test_void_step_that_follows_from_a_false_sum_is_not_evaluated(monkeypatch, has_replies):
    alliance, statuses, evaluated_queries = create_alliance(), [], []

    async def record_query(state, query):
        evaluated_queries.append(query)

    async def intercept(site, request):
        participant, public = site.participant, site.participant.log.state.public
        if site.name == "a" and opens(HistogramQuery)(public, request):
            alliance.intercept, proposal = None, request.proposal
            entry = plan_entry(public, proposal.entry.time, 500 * proposal.entry.total, None)
            step = replace(proposal, data=codec.encode(entry))
            step = step if has_replies else step.remove_proof()
            abort = Proposal(codec.encode(Entry(entry.index + 1, step.digest, entry.time, Abort())))
            with monkeypatch.context() as patch:
                patch.setattr(participant.builder, "compute_sum", record_query)
                sync = SyncRequest(request.versions, abort.digest, [step, abort])
                statuses.append((await participant.handle(sync)).status)
        return await participant.handle(request)

    alliance.intercept = intercept
    async with asyncio.timeout(60):
        if has_replies:  # They prove the sum false, so the site stores the abort of this fork.
            (await alliance.start_blocked_round()).cancel()
        else:
            assert (await alliance.run_next_round()).state == "committed"
    assert (statuses, evaluated_queries) == (["ok" if has_replies else "invalid_sum"], [])


async def test_void_step_can_change_neither_the_model_nor_the_time():
    alliance, statuses = create_alliance(), []

    def append_abort(request, previous_digest=None):
        step, entry = request.proposal, request.proposal.entry
        abort = Entry(entry.index + 1, previous_digest or step.digest, entry.time, Abort())
        proposals = [step, Proposal(codec.encode(abort))]
        return SyncRequest(request.versions, proposals[1].digest, proposals)

    async def intercept(site, request):
        handle = site.participant.handle
        if site.name == "a" and opens(LabelQuery)(site.participant.log.state.public, request):
            alliance.intercept, forged = None, scale_model(request)
            later = change_entry(
                forged,
                index=forged.proposal.entry.index + 1,
                previous_digest=forged.proposal.digest,
            )
            for deviation in (
                append_abort(change_entry(request, time=alliance.time + 1000)),
                append_abort(forged, previous_digest=b"invalid"),
                append_abort(later),
            ):
                statuses.append((await handle(deviation)).status)
            assert "only an abort" in (await site.participant.get_status()).last_refusal
        return await handle(request)

    alliance.intercept = intercept
    (await alliance.start_blocked_round()).cancel()
    assert statuses == ["invalid_time", "diverged_log", "invalid_plan"]


async def test_member_installs_no_snapshot_that_claims_to_be_a_migration():
    alliance = create_alliance()
    await alliance.run_next_round()
    participant, state = alliance.sites["a"].participant, alliance.driver.log.state
    index = state.next_index + 1
    forged = replace(state, next_index=index, first_index=index, head_digest=b"x", batch=Batch())
    request = SyncRequest(get_versions(state.federation), b"x", snapshot=Snapshot(forged, {}))
    assert (await participant.handle(request)).status == "diverged_log"
    assert participant.log.state.public.digest == state.digest


async def test_member_installs_no_snapshot_that_omits_it():
    alliance = create_alliance()
    await alliance.run_next_round()
    participant, state = alliance.sites["a"].participant, alliance.driver.log.state
    federation = replace(state.federation, members=tuple(map(create_member, "bcd")))
    forged = replace(state, federation=federation, next_index=999, head_digest=b"x")
    request = SyncRequest(get_versions(federation), b"x", snapshot=Snapshot(forged, {}))
    assert (await participant.handle(request)).status == "diverged_log"
    assert participant.log.state.public.digest == state.digest


async def test_joining_site_installs_only_a_signed_snapshot():
    alliance, statuses = create_alliance(), []
    await alliance.run_next_round()
    alliance.federation = replace(alliance.federation, members=tuple(map(create_member, "abcd")))
    alliance.sites["d"] = InProcessSite("d", alliance)

    async def intercept(site, request):
        if getattr(request, "snapshot", None) and request.snapshot.replies and not statuses:
            state = request.snapshot.state
            weak = replace(state.federation, privacy=PrivacySettings(epsilon=100))
            for changes in {"age_seconds": 7}, {"next_index": -1}, {"federation": weak}:
                snapshot = replace(request.snapshot, state=replace(state, **changes))
                reply = await site.participant.handle(replace(request, snapshot=snapshot))
                statuses.append(reply.status)
            assert site.participant.log.record_count == 0
        return await site.participant.handle(request)

    alliance.intercept = intercept
    assert (await alliance.run_next_round()).state == "committed"
    assert statuses == ["behind", "diverged_log", "unapproved_federation"]


async def test_site_quota_is_refused_outside_simulations():
    alliance = create_alliance(allocation="site-quota")
    object.__setattr__(alliance.sites["a"].participant._identity, "is_simulation", False)
    (await alliance.start_blocked_round()).cancel()
    assert (
        "no privacy guarantee" in (await alliance.sites["a"].participant.get_status()).last_refusal
    )


async def test_round_has_a_limited_number_of_queries():
    alliance = create_alliance()
    alliance.cut_off("a", LabelQuery)
    (await alliance.start_blocked_round()).cancel()
    state = alliance.driver.log.state
    state = replace(state, round=replace(state.round, learner_query_count=MAX_LEARNER_QUERY_COUNT))
    entry = replace(
        (await alliance.driver.log.read_record(state.next_index - 1)).entry,
        index=state.next_index,
        previous_digest=state.head_digest,
        opening=None,
        total=np.zeros(state.pending_query.get_length(), np.int64),
        action=Step(CountQuery("x", 1e-9)),
    )
    with pytest.raises(RefusalError, match="too many queries"):
        validate_entry(state, entry)


def test_vector_of_another_length_is_not_sealed():
    arguments = create_alliance(frame_count=0).federation, derive_masking_key("a"), SeededNoise(0)
    with pytest.raises(RefusalError, match="shape"):
        seal_vector(np.zeros(2, np.int64), CountQuery("x", 0.1), b"", *arguments)
