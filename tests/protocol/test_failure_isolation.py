"""No label or frame changes a site's status, and no false claim of the coordinator stops it."""

import asyncio
import copy
import itertools
import random

import numpy as np
import pytest
from msgspec.structs import replace

from fedlabel.core import codec
from fedlabel.core.messages import Proposal, Snapshot, StepRequest, SyncRequest
from fedlabel.errors import ConflictError
from fedlabel.learning.settings import get_learner, get_versions
from fedlabel.storage.pool.interface import Frame
from fedlabel.tools.simulation.in_process import InProcessSite
from tests.support.pools import create_batch
from tests.support.protocol import FEATURE_COUNT, create_alliance, create_member, list_assignments

NEW_CLASSES = ("normal", "defect", "swelling")
MARKER = 2.5


def create_frame(unit, value=1.0):
    return Frame(unit, f"imported-{unit}", np.full(FEATURE_COUNT, value, np.float32))


async def run_round(alliance, before_request=None):
    """Run a round, and fail at the first reply that is not "ok"."""

    async def intercept(site, request):
        if before_request:
            await before_request(request)
        reply = await site.participant.handle(request)
        assert reply.status == "ok", (await site.participant.get_status()).last_refusal
        return reply

    alliance.intercept = intercept
    return await alliance.run_next_round()


async def get_first_version(site, unit):
    return (await site.queue.get_assignment(f"{unit:016x}")).first_model_version


@pytest.mark.parametrize("is_removed", [False, True])
async def test_new_class_is_trained_on_in_the_last_round_of_a_leaving_site(is_removed):
    alliance = create_alliance(tuple(map(create_member, "abcd")))
    await run_round(alliance)
    await alliance.finish_queues()
    changes = {"suspended_sites": ("d",)}
    if is_removed:  # A removed site need not install the file.
        alliance.sites["d"].federation = alliance.federation
        changes = {"members": alliance.federation.members[:3]}
    alliance.federation = replace(alliance.federation, classes=NEW_CLASSES, **changes)
    await alliance.sites["a"].queue.import_labels([(create_frame(1), 2)])
    version = (await run_round(alliance)).model_version
    assert await get_first_version(alliance.sites["a"], 1) == version == 2
    assert (await alliance.sites["b"].models.get_classifier(version)).class_count == 3


async def test_class_added_during_a_training_round_is_trained_on_in_the_next():
    alliance = create_alliance()
    await run_round(alliance)
    await alliance.finish_queues()

    async def add_class(request):
        if isinstance(request, StepRequest) and alliance.federation.classes != NEW_CLASSES:
            alliance.federation = replace(alliance.federation, classes=NEW_CLASSES)
            await alliance.sites["a"].queue.import_labels([(create_frame(1), 2)])

    assert (await run_round(alliance, add_class)).model_version == 2
    assert await get_first_version(alliance.sites["a"], 1) is None
    await alliance.finish_queues()
    await run_round(alliance)
    assert await get_first_version(alliance.sites["a"], 1) == 3


async def test_no_version_is_published_while_only_one_site_has_installed_a_class():
    alliance = create_alliance()
    await run_round(alliance)
    await alliance.finish_queues()
    site, alliance.intercept = alliance.sites["a"], None
    site.federation = replace(alliance.federation, classes=NEW_CLASSES)
    blocked_round = await alliance.start_blocked_round()
    assert alliance.driver.waiting_reasons["a"] == "unapproved_federation"
    await site.queue.import_labels([(create_frame(1), 2)])
    alliance.federation = site.federation
    assert (await blocked_round).model_version == await get_first_version(site, 1) == 2


@pytest.mark.parametrize("seed", range(2))
async def test_copy_of_a_site_with_every_defect_replies_like_the_site_without(seed):
    alliance, generator = create_alliance(tuple(map(create_member, "abcd"))), random.Random(seed)
    holder, units = InProcessSite("a", alliance), itertools.count(1)
    features = np.random.default_rng(seed).normal(6, 1, (200, FEATURE_COUNT)).astype(np.float32)
    holder.pool.ingest(create_batch(features, [f"defect-{row}" for row in range(len(features))]))

    async def intercept(site, request):
        if site.name == "a" and generator.random() < 0.15:
            classes = (*alliance.federation.classes, f"class-{next(units)}")
            changes = {"classes": classes, "suspended_sites": generator.choice([(), ("d",)])}
            alliance.federation = replace(alliance.federation, **changes)
            await holder.queue.import_labels([(create_frame(next(units)), len(classes) - 1)])
        reply = await site.participant.handle(request)
        if site.name == "a":
            other = await holder.participant.handle(request)
            assert replace(other, vector=None, signature=None) == replace(
                reply, vector=None, signature=None
            )
            assert len(codec.encode(other)) == len(codec.encode(reply))
        return reply

    alliance.intercept = intercept
    for _ in range(5):
        assert (await alliance.run_next_round()).model_version
        state = alliance.driver.log.state
        await alliance.finish_queues(set(state.federation.site_names) - set(state.leaving_sites))
    assert holder.participant.log.state.ledger.labels.labels.max() > 2


async def run_with_marked_units(monkeypatch, handle_marked_rows):
    """Return the picks and the model of three rounds, in which site a has marked units."""
    alliance, method_names = create_alliance(), set()
    learner_type, site = type(get_learner(alliance.federation)), alliance.sites["a"]
    features = np.random.default_rng(0).normal(0, 2, (40, FEATURE_COUNT)).astype(np.float32)
    features[:, 0] = MARKER
    site.pool.ingest(create_batch(features, [f"marked-{row}" for row in range(len(features))]))

    def wrap_method(method):
        def call_method(*arguments):
            result, is_marked = method(*arguments), arguments[-1].features[:, 0] == MARKER
            if not is_marked.any():
                return result
            method_names.add(method.__name__)
            return handle_marked_rows(result, is_marked)

        return call_method

    with monkeypatch.context() as patch:
        for name in "compute_pool_vectors", "compute_label_vectors", "compute_pick_probabilities":
            patch.setattr(learner_type, name, wrap_method(getattr(learner_type, name)))
        for unit in range(1, 4):
            await site.queue.import_labels([(create_frame(unit, MARKER), 1)])
            await run_round(alliance)
            await alliance.finish_queues()
    assert len(method_names) == 3
    picks = {item.assignment_id for item in await list_assignments(alliance)}
    return picks, codec.encode(alliance.driver.log.state.learner)


def zero_rows(result, is_marked):
    if isinstance(result, np.ndarray):
        return result * ~is_marked
    return [block._replace(left=block.left * ~is_marked[:, None]) for block in result]


def raise_error(result, is_marked):
    raise IndexError


def duplicate_values(result, is_marked):
    return np.tile(result, 2) if isinstance(result, np.ndarray) else 2 * result


@pytest.mark.parametrize("fail", [raise_error, duplicate_values])
async def test_unit_for_which_the_learner_fails_counts_as_a_zero_vector(monkeypatch, fail):
    actual = await run_with_marked_units(monkeypatch, fail)
    assert actual == await run_with_marked_units(monkeypatch, zero_rows)
    assert actual[0]


@pytest.mark.parametrize(
    "method_name", ["compute_label_vectors", "compute_pool_vectors", "compute_pick_probabilities"]
)
async def test_learner_that_fails_for_every_row_stops_the_round_at_every_site(
    monkeypatch, method_name
):
    alliance = create_alliance()
    learner_type = type(get_learner(alliance.federation))
    method = getattr(learner_type, method_name)

    def fail_for_any_row(*arguments):
        assert not len(arguments[-1].features)
        return method(*arguments)

    await alliance.sites["a"].queue.import_labels([(create_frame(1), 1)])
    with monkeypatch.context() as patch:
        patch.setattr(learner_type, method_name, fail_for_any_row)
        blocked_round = await alliance.start_blocked_round()
        await wait_for_reasons(alliance, dict.fromkeys(alliance.sites, "failed"))
        assert await get_first_version(alliance.sites["a"], 1) is None
    assert (await blocked_round).model_version == await get_first_version(alliance.sites["a"], 1)


async def wait_for_reasons(alliance, expected_reasons):
    async with asyncio.timeout(30):
        while alliance.driver.waiting_reasons != expected_reasons:
            await asyncio.sleep(0.01)


async def test_label_for_which_the_learner_fails_is_listed_only_once_it_is_trained_on(monkeypatch):
    alliance = create_alliance()
    learner_type, site = type(get_learner(alliance.federation)), alliance.sites["a"]
    compute_vectors = learner_type.compute_label_vectors

    def fail_for_marked_rows(learner, state, query, batch):
        assert MARKER not in batch.features
        return compute_vectors(learner, state, query, batch)

    await site.queue.import_labels([(create_frame(1, MARKER), 1), (create_frame(2), 1)])
    with monkeypatch.context() as patch:
        patch.setattr(learner_type, "compute_label_vectors", fail_for_marked_rows)
        await run_round(alliance)
    assert [await get_first_version(site, unit) for unit in (1, 2)] == [None, 1]
    await alliance.finish_queues()
    await run_round(alliance)
    assert [await get_first_version(site, unit) for unit in (1, 2)] == [2, 1]


@pytest.mark.filterwarnings("ignore::RuntimeWarning")
async def test_extreme_features_change_no_status():
    alliance = create_alliance()
    values = np.array([0, 1e-45, -1e19, 1e30, 3.4e38, -3.4e38], np.float32)
    features = np.random.default_rng(0).choice(values, (60, FEATURE_COUNT))
    site = alliance.sites["a"]
    site.pool.ingest(create_batch(features, [f"extreme-{row}" for row in range(len(features))]))
    for unit, value in enumerate(values, 1):
        await site.queue.import_labels([(create_frame(unit, value), 1)])
        assert (await run_round(alliance)).model_version == unit
        await alliance.finish_queues()


async def test_false_claim_of_lost_entries_does_not_stop_labeling():
    alliance = create_alliance()
    await run_round(alliance)
    site, state = alliance.sites["a"], alliance.driver.log.state
    last, versions = await alliance.driver.log.read_record(1), get_versions(alliance.federation)
    replies = {name: replace(reply, next_index=999) for name, reply in last.replies.items()}
    steps = [
        Proposal(codec.encode(replace(last.entry, index=state.next_index + offset)), replies)
        for offset in (0, 1)
    ]
    snapshot = Snapshot(replace(state, next_index=999, head_digest=b"x"), replies)
    for request in (
        StepRequest(versions, steps[1]),
        SyncRequest(versions, b"x", steps),
        SyncRequest(versions, b"x", [last], snapshot=snapshot),
    ):
        assert (await site.participant.handle(request)).status == "diverged_log"
        claim = await site.queue.claim("expert")
        assert (await site.queue.save_label(claim.assignment_id, "expert", 0)).state == "labeled"
    await alliance.finish_queues()
    assert (await run_round(alliance)).model_version == 2


async def test_own_receipt_proves_lost_entries_and_stops_labeling():
    alliance = create_alliance()
    site = alliance.sites["a"]
    await alliance.run_next_round()
    backup = copy.deepcopy(site.store)
    await alliance.run_next_round()
    vars(site.store).update(vars(backup))
    site.participant = site.create_participant()
    async with asyncio.timeout(60):
        await alliance.driver.check_site("a")
    with pytest.raises(ConflictError, match="rolled back"):
        await site.queue.claim("expert")
