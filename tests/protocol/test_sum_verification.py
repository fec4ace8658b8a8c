"""No site computes from a sum that neither it nor an honest verifier has added."""

import numpy as np
import pytest
from msgspec.structs import replace

from fedlabel.core import codec, sum_proofs
from fedlabel.core.entries import Abort, Entry
from fedlabel.core.masks import open_sum
from fedlabel.core.mechanisms.barrier import BarrierQuery
from fedlabel.core.mechanisms.sums import CountQuery, HistogramQuery, LabelQuery
from fedlabel.core.messages import Proposal, Reply, StepRequest, SyncRequest, VerifyRequest
from fedlabel.core.replies import compute_receipt, compute_sum_context, sign_reply, summarize_reply
from fedlabel.core.state import PublicState
from fedlabel.errors import UnavailableError
from fedlabel.learning.planner import plan_entry
from fedlabel.services.coordinator import driver
from fedlabel.tools.simulation.in_process import derive_masking_key
from tests.support.protocol import (
    create_alliance,
    create_member,
    has_query,
    includes_query,
    read_site_records,
)


@pytest.fixture
def alliance(monkeypatch):
    """Six sites, of which two may collude. Every learner sum is long."""
    monkeypatch.setattr(sum_proofs, "MIN_SAVED_BYTES", 1)
    return create_alliance(tuple(map(create_member, "abcdef")), 500)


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


@pytest.mark.parametrize(
    ("site_count", "query", "expected_count"),
    [
        (3, CountQuery("x", 0.1), 0),
        (3, LabelQuery("x", 0.1, 2**17), 0),
        (9, LabelQuery("x", 0.1, 18_518), 0),
        (9, LabelQuery("x", 0.1, 18_519), 3),
        (32, LabelQuery("x", 0.1, 2000), 3),
        (32, BarrierQuery(0, True), 0),
    ],
)
def test_only_long_sums_have_verifiers(site_count, query, expected_count):
    members = tuple(create_member(str(index)) for index in range(site_count))
    state = PublicState(federation=create_alliance(members, 0).federation, pending_query=query)
    assert sum_proofs.count_verifiers(state) == expected_count


async def test_verifiers_change_no_result_and_only_they_receive_long_vectors(alliance, monkeypatch):
    verifiers = {}

    async def intercept(site, request):
        if isinstance(request, VerifyRequest):
            verifiers.setdefault(request.head_digest, set()).add(site.name)
        for proposal in request.proposals:
            assert all(len(vector) <= 1 for vector in proposal.vectors.values())
        return await site.participant.handle(request)

    alliance.intercept = intercept
    assert (await alliance.run_next_round()).model_version == 1
    assert {len(names) for names in verifiers.values()} == {3}
    for site in alliance.sites.values():
        proposals = [record.proposal for record in await read_site_records(site)]
        endorsed = {item.entry.previous_digest: set(item.endorsements) for item in proposals}
        assert verifiers.items() <= endorsed.items()
    monkeypatch.undo()
    direct = create_alliance(alliance.federation.members, 500)
    await direct.run_next_round()
    assert direct.driver.log.state.digest == alliance.driver.log.state.digest


@pytest.mark.parametrize("is_void", [False, True])
async def test_false_long_sum_that_the_colluders_sign_is_not_evaluated(
    alliance, monkeypatch, is_void
):
    statuses, evaluated_queries = [], []

    async def record_query(state, query):
        evaluated_queries.append(query)

    def list_forgeries(public, proposal, reply):
        entry = plan_entry(public, proposal.entry.time, 500 * proposal.entry.total, None)
        context = compute_sum_context(public.head_digest, entry.total)
        e, f, outsider = (
            summarize_reply(sign_reply(reply, context, derive_masking_key(name))) for name in "efx"
        )
        return [
            replace(proposal, data=codec.encode(entry), endorsements=endorsements)
            for endorsements in (
                {},
                proposal.endorsements,
                proposal.endorsements | {"e": e, "f": f},
                {"d": e, "e": e, "f": f},
                {"e": e, "f": f, "x": outsider},
            )
        ]

    async def intercept(site, request):
        participant, public = site.participant, site.participant.log.state.public
        is_target = site.name == "a" and includes_query(public.pending_query, HistogramQuery)
        if is_target and isinstance(request, StepRequest):
            alliance.intercept = None
            for step in list_forgeries(public, request.proposal, Reply("ok", 0, 0)):
                entry = Entry(step.entry.index + 1, step.digest, step.entry.time, Abort())
                abort = Proposal(codec.encode(entry))
                forged = SyncRequest(request.versions, abort.digest, [step, abort])
                with monkeypatch.context() as patch:
                    patch.setattr(participant.builder, "compute_sum", record_query)
                    forged = forged if is_void else StepRequest(request.versions, step)
                    statuses.append((await participant.handle(forged)).status)
        return await participant.handle(request)

    alliance.intercept = intercept
    assert (await alliance.run_next_round()).state == "committed"
    assert (statuses, evaluated_queries) == (["invalid_sum"] * 5, [])


async def test_verifier_signs_only_the_sum_of_all_replies_to_its_last_step(alliance):
    requests, statuses = [], []

    async def intercept(site, request):
        if isinstance(request, VerifyRequest) and site.name == "a":
            requests.append(request)
        if len(requests) == 2:
            alliance.intercept, earlier = None, requests[0]
            replies, vectors = request.replies, request.vectors
            for forged in (
                replace(request, vectors=vectors | {"b": vectors["b"] + np.uint64(1)}),
                replace(request, vectors=vectors | {"x": vectors["b"]}),
                replace(request, replies={"a": replies["a"]}, vectors={"a": vectors["a"]}),
                replace(earlier, head_digest=request.head_digest),
                earlier,
            ):
                reply = await site.participant.handle(forged)
                statuses.append((reply.status, reply.signature))
        return await site.participant.handle(request)

    alliance.intercept = intercept
    assert (await alliance.run_next_round()).state == "committed"
    assert statuses == [("invalid_sum", b"")] * 4 + [("behind", b"")]


async def test_round_that_waits_for_a_verifier_can_be_aborted(alliance):
    async def intercept(site, request):
        if isinstance(request, VerifyRequest) and site.name == "a":
            raise UnavailableError("a is cut off")
        return await site.participant.handle(request)

    alliance.intercept = intercept
    blocked_round = await alliance.start_blocked_round()
    assert alliance.driver.waiting_reasons["a"] == "unreachable"
    alliance.federation = replace(
        alliance.federation, members=alliance.federation.members[1:], evicted_sites=("a",)
    )
    assert (await blocked_round).state == "aborted"
    assert (await alliance.run_next_round()).model_version == 1


@pytest.mark.parametrize(
    "is_target",
    [
        lambda request: isinstance(request, SyncRequest) and request.opening,
        lambda request: has_query(request, LabelQuery),
        lambda request: isinstance(request, VerifyRequest),
    ],
    ids=["prepare", "step", "verification"],
)
async def test_reply_with_an_invalid_signature_never_enters_the_log(alliance, is_target):
    async def intercept(site, request):
        reply = await site.participant.handle(request)
        is_corrupt = site.name == "b" and is_target(request)
        return replace(reply, signature=reply.signature[::-1]) if is_corrupt else reply

    alliance.intercept = intercept
    blocked_round = await alliance.start_blocked_round()
    assert alliance.driver.waiting_reasons["b"] == "invalid_reply"
    await alliance.rounds.request_abort(0)
    assert (await blocked_round).state == "aborted"
    alliance.intercept = None
    assert (await alliance.run_next_round()).model_version == 1


async def test_long_sum_keeps_each_receipt_and_no_other_unverified_field(alliance):
    statuses = []

    async def intercept(site, request):
        if site.name == "a" and request.proposals and request.proposals[0].endorsements:
            proposal = request.proposal
            reply = proposal.replies["a"]
            assert reply.receipt == compute_receipt(reply, derive_masking_key("a"))
            assert reply.next_index == proposal.entry.index
            forged = replace(proposal, replies={"a": replace(reply, restore_id=b"x")})
            statuses.append(
                (await site.participant.handle(replace(request, proposal=forged))).status
            )
        return await site.participant.handle(request)

    alliance.intercept = intercept
    await alliance.run_next_round()
    assert set(statuses) == {"invalid_sum"}
