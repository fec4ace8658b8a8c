import asyncio

import numpy as np
import pytest

from fedlabel.errors import ConflictError, ForbiddenError, NotFoundError
from fedlabel.services.site.labels import assignments
from fedlabel.services.site.labels.guards import REGRESSION_KEY
from fedlabel.services.site.queue.labeling import LabelingQueue
from fedlabel.storage.pool.hashing import hash_unit
from fedlabel.storage.pool.interface import Frame
from fedlabel.storage.store.memory import MemoryStore
from tests.support.protocol import create_alliance, get_label_versions, label_queue


@pytest.fixture
async def alliance():
    alliance = create_alliance()
    for _ in range(2):
        await alliance.run_next_round()
    return alliance


async def test_expert_resumes_own_claim_and_nobody_else_gets_it(alliance):
    queue = alliance.sites["a"].queue
    claims = await asyncio.gather(*map(queue.claim, ["x", "x", "y", "z"]))
    first, repeated, *others = [claim.assignment_id for claim in claims]
    assert first == repeated
    assert len({first, *others}) == 3
    with pytest.raises(ForbiddenError):
        await queue.save_label(first, "y", 1)
    with pytest.raises(NotFoundError):
        await queue.save_label("0" * 16, "x", 1)


@pytest.mark.parametrize("assignment_id", ["z" * 16, "-" + "1" * 15, "é" * 16])
async def test_id_that_is_not_hexadecimal_is_not_found(alliance, assignment_id):
    with pytest.raises(NotFoundError):
        await alliance.sites["a"].queue.get_assignment(assignment_id)


async def test_label_can_be_replaced_until_a_round_uses_it(alliance):
    queue = alliance.sites["a"].queue
    assignment_id = (await queue.claim("x")).assignment_id
    await queue.save_label(assignment_id, "x", 0)
    with pytest.raises(ConflictError, match="replace"):
        await queue.save_label(assignment_id, "x", 1)
    await queue.save_label(assignment_id, "x", 1, replace=True)
    await alliance.finish_queues()
    await alliance.run_next_round()
    assert (await queue.save_label(assignment_id, "x", 1)).first_model_version == 2
    with pytest.raises(ConflictError, match="already used"):
        await queue.save_label(assignment_id, "x", 0, replace=True)


async def test_unlabelable_frame_is_neither_trained_on_nor_queued_again(alliance):
    site = alliance.sites["a"]
    skipped = await site.queue.claim("x")
    await site.queue.save_label(skipped.assignment_id, "x", None)
    labeled = (await alliance.finish_queues())["a"]
    assert (await alliance.run_next_round()).model_version
    labeled += await label_queue(site)
    assert skipped.assignment_id not in {item.assignment_id for item in labeled}
    assert await get_label_versions(site, [skipped]) == {None}
    counts = await site.queue.get_counts()
    assert (counts.labeled_count, counts.discarded_count) == (len(labeled), 1)


async def test_imported_labels_are_trained_on_paged_and_never_picked():
    alliance = create_alliance(frame_count=300)
    site = alliance.sites["a"]
    frame_ids = [f"0-{row}" for row in range(300)]
    rows = [(Frame(hash_unit(name, None), name, np.ones(4, np.float32)), 1) for name in frame_ids]
    assert await site.queue.import_labels(rows) == 300
    assert await site.queue.import_labels(rows) == 0
    await alliance.run_next_round()
    assert not site.participant.log.state.ledger.units.is_assigned.any()

    labels, cursor = await site.queue.list_labels(limit=128)
    while cursor:
        page, cursor = await site.queue.list_labels(cursor, limit=128)
        labels += page
    assert sorted(label.frame.frame_id for label in labels) == sorted(frame_ids)
    assert {label.first_model_version for label in labels} == {1}


async def test_stale_caches_of_a_replica_change_no_answer(alliance):
    queue = alliance.sites["a"].queue
    other_queue = LabelingQueue(alliance.sites["a"].store)
    await queue.save_label((await queue.claim("x")).assignment_id, "x", 0)
    assignment = await other_queue.claim("x")
    assert (await queue.claim("x")).assignment_id == assignment.assignment_id
    await other_queue.save_label(assignment.assignment_id, "x", 0)
    with pytest.raises(ConflictError, match="replace"):
        await queue.save_label(assignment.assignment_id, "x", 1)


async def test_regression_stops_claims_and_saves_that_skip_the_read(alliance):
    site = alliance.sites["a"]
    await site.queue.save_label((await site.queue.claim("x")).assignment_id, "x", 0)
    assignment = await site.queue.claim("y")
    await site.store.commit({}, {REGRESSION_KEY: b"1"})
    with pytest.raises(ConflictError, match="restore"):
        await site.queue.claim("x")
    with pytest.raises(ConflictError, match="restore"):
        await site.queue.save_label(assignment.assignment_id, "y", 0)


async def test_pages_cover_every_assignment(monkeypatch):
    monkeypatch.setattr(assignments, "_PAGE_SIZE", 64)
    queue, units = LabelingQueue(MemoryStore()), range(0, 2**64, 2**55)
    await queue.import_labels([(Frame(unit, "", np.ones(1, np.float32)), 1) for unit in units])
    labels, cursor = await queue.list_labels(limit=101)
    while cursor:
        page, cursor = await queue.list_labels(cursor, limit=101)
        labels += page
    assert [label.frame.unit for label in labels] == list(units)
    assert (await queue.get_counts()).assignment_count == len(units)
