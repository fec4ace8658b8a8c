"""Saved labels enter the next version with their own frame, class and budget."""

from types import SimpleNamespace
from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

from fedlabel.core.accounting import Purpose, compute_budgets
from fedlabel.core.mechanisms.barrier import BarrierQuery
from fedlabel.core.mechanisms.sums import LabelQuery
from fedlabel.errors import ConflictError
from fedlabel.learning.settings import get_learner
from fedlabel.services.site.api.corrections import CorrectionApi, CorrectionRequest
from fedlabel.services.site.api.queue import CancellationRequest, QueueApi
from fedlabel.services.site.labels.assignments import (
    read_assignments,
)
from fedlabel.services.site.labels.corrections import Correction, correct_label
from fedlabel.services.site.labels.events import format_assignment_id
from fedlabel.services.site.labels.tombstones import write_tombstones
from fedlabel.services.site.labels.training import publish_labels
from fedlabel.services.site.queue.labeling import LabelingQueue
from fedlabel.services.site.queue.picks import cancel_unanswered_picks
from fedlabel.storage.pool.interface import Frame
from fedlabel.storage.store.memory import MemoryStore
from fedlabel.tools.audit.site import audit_site
from fedlabel.tools.simulation.in_process import derive_masking_key
from tests.support.labels import cut_off_labels, publish_version
from tests.support.protocol import (
    create_alliance,
    label_queue,
    list_contributions,
    read_site_records,
)


async def create_labeled_batch(**settings):
    alliance = create_alliance(**settings)
    await alliance.run_next_round()
    return alliance, alliance.sites["a"], (await alliance.finish_queues())["a"]


async def block_at_barrier(alliance):
    alliance.cut_off("b", BarrierQuery)
    return await alliance.start_blocked_round()


def assert_full_budgets(alliance, site, labeled, records):
    """Each of `labeled` must start with the whole training budget, and spend some of it."""
    accounts = site.participant.log.state.ledger.labels
    budget = compute_budgets(alliance.federation.privacy)[Purpose.TRAINING]
    initial = {}
    for record in records:
        for _, paid in record.list_paid_queries():
            if new := paid.new_labels:
                initial |= dict(zip(new.units.tolist(), new.limits - new.charges, strict=True))
    units = np.array([item.frame.unit for item in labeled], np.uint64)
    assert min(initial[unit] for unit in units.tolist()) >= budget
    assert accounts.get_values(accounts.charges, units).min() > 0


async def test_corrections_with_4096_features_are_imported_and_published():
    _, _, (template, *_) = await create_labeled_batch()
    store, units = MemoryStore(), range(40)
    queue = LabelingQueue(store)

    def create_frame(unit, label):
        features = np.full(4096, label, np.float32)
        return replace(template.frame, unit=unit, frame_id=f"{unit}.{label}", features=features)

    await queue.import_labels([(create_frame(unit, 0), 0) for unit in units])
    for label in 1, 2:
        corrections = [
            Correction(format_assignment_id(unit), label, "operator", 0, create_frame(unit, label))
            for unit in units
        ]
        await queue.import_labels([], corrections)
    await publish_version(store, 1)
    stored, _ = await queue.list_labels()
    assert [(item.label, item.first_model_version) for item in stored] == [(2, 1)] * len(units)


async def cancel_through_api(alliance, site, expected_weight):
    services = SimpleNamespace(
        store=site.store, participant=site.participant, clock=lambda: alliance.time
    )
    body = CancellationRequest(site.participant.log.state.public.batch.first_round_index)
    preview = await QueueApi(services).preview_cancellation()
    assert await QueueApi(services).cancel_picks(body) == preview
    assert preview.label_weight == expected_weight
    return preview.pick_count


async def read_norm_limits(alliance, site):
    """Return the norm that each label could spend at first, in units of the training budget's."""
    budget, limits = compute_budgets(alliance.federation.privacy)[Purpose.TRAINING], {}
    for paid in list_contributions(await read_site_records(site), LabelQuery):
        if new := paid.new_labels:
            norms = np.sqrt((new.limits - new.charges) / budget)
            limits = dict(zip(new.units.tolist(), norms, strict=True)) | limits
    return limits


async def run_until_late(alliance):
    while not alliance.driver.log.state.batch.is_late:
        assert (await alliance.run_next_round()).model_version is None


async def run_until_version(alliance, version):
    while alliance.driver.log.state.lineage.version < version:
        await alliance.finish_queues()
        await alliance.run_next_round()


async def test_group_with_4096_features_takes_50_corrections_that_name_other_frames():
    store = MemoryStore()
    queue = LabelingQueue(store)
    frames = [Frame(1, f"frame-{index}", np.full(4096, index, np.float32)) for index in range(51)]
    await queue.import_labels([(frames[0], 0)])
    for index, frame in enumerate(frames[1:], start=1):
        correction = Correction(format_assignment_id(1), index % 2, "operator", 0, frame)
        await queue.import_labels([], [correction])
    (stored,) = await read_assignments(store, [format_assignment_id(1)])
    assert (await cut_off_labels(store)).event_ids.tolist() == [stored.event_id]
    assert (len(stored.history), stored.frame.features[0]) == (50, 50)


async def correct_through_api(site, assignment_id, label):
    log = site.participant.log
    services = SimpleNamespace(
        store=site.store,
        participant=site.participant,
        clock=lambda: 0.0,
        guard_label=mock.AsyncMock(),
        get_federation=log.state.public.get_federation,
    )
    body, account = CorrectionRequest(label), SimpleNamespace(name="operator")
    with mock.patch(f"{CorrectionApi.__module__}.get_request_fence") as get_fence:
        get_fence().is_repeat = False
        return await CorrectionApi(services).correct_label(account, assignment_id, body)


async def get_trained_answer(site, unit):
    """Return the class and the correction count with which `unit` is in the label sums."""
    accounts = site.participant.log.state.ledger.labels
    (row,), (is_active,) = accounts.find_rows(np.array([unit], np.uint64))
    if not is_active:
        return None
    answers = (await site.queue.get_assignment(format_assignment_id(unit))).list_answers()
    return accounts.labels[row], [item.event_id for item in answers].index(accounts.event_ids[row])


@pytest.mark.parametrize("is_late", [False, True])
async def test_correction_reports_full_only_if_no_round_trains_on_the_former_label(is_late):
    alliance, site, (item, *_) = await create_labeled_batch(is_scheduled=True)
    name = alliance.federation.classes[1 - item.label]
    if not is_late:
        result = await correct_through_api(site, item.assignment_id, name)
    task = await block_at_barrier(alliance)
    if is_late:
        result = await correct_through_api(site, item.assignment_id, name)
    alliance.intercept = None
    await task
    expected = ("partial", item.label) if is_late else ("full", 1 - item.label)
    assert (result.training, (await get_trained_answer(site, item.frame.unit))[0]) == expected


async def test_correction_keeps_an_answer_that_an_expert_replaced_before_the_cutoff():
    alliance, site, (item, *_) = await create_labeled_batch(is_scheduled=True)
    task, replacement = await block_at_barrier(alliance), 1 - item.label
    await site.queue.save_label(item.assignment_id, item.expert, replacement, replace=True)
    name = alliance.federation.classes[item.label]
    result = await correct_through_api(site, item.assignment_id, name)
    alliance.intercept = None
    await task
    assert await get_trained_answer(site, item.frame.unit) == (replacement, 0)
    assert result.training == "partial"


async def test_round_trains_on_no_answer_that_was_saved_after_its_prepare_phase():
    alliance, site, (item, *_) = await create_labeled_batch(is_scheduled=True)
    task = await block_at_barrier(alliance)
    for label in 1 - item.label, item.label, 1 - item.label, item.label:
        await correct_label(site.store, Correction(item.assignment_id, label, "operator", 0))
    await site.queue.import_labels([(Frame(1, "imported", np.ones(4, np.float32)), 0)])
    assert (await correct_through_api(site, format_assignment_id(1), "defect")).training == "full"
    alliance.intercept = None
    await task
    assert await get_trained_answer(site, item.frame.unit) == (item.label, 0)
    assert await get_trained_answer(site, 1) is None
    await alliance.finish_queues()
    await alliance.run_next_round()
    assert await get_trained_answer(site, item.frame.unit) == (item.label, 4)
    assert await get_trained_answer(site, 1) == (1, 1)


@pytest.mark.parametrize("is_trained_between", [False, True])
@pytest.mark.parametrize("is_normal_between", [False, True])
async def test_label_that_returns_to_its_class_is_trained_with_its_new_frame(
    is_trained_between, is_normal_between, monkeypatch
):
    alliance, site, _ = await create_labeled_batch()
    first, second = (Frame(1, f"frame-{value}", np.full(4, value, np.float32)) for value in (7, 9))
    learner_type, trained_values = type(get_learner(alliance.federation)), set()
    compute_label_vectors = learner_type.compute_label_vectors

    def record_features(self, state, query, batch):
        trained_values.update(batch.features[:, 0].tolist())
        return compute_label_vectors(self, state, query, batch)

    monkeypatch.setattr(learner_type, "compute_label_vectors", record_features)
    await site.queue.import_labels([(first, 1)])
    if is_trained_between:
        await alliance.run_next_round()
        await alliance.finish_queues()
    for frame, label in [(first, 0)] * is_normal_between + [(second, 1)]:
        correction = Correction(format_assignment_id(1), label, "operator", 0, frame)
        await site.queue.import_labels([], [correction])
    for _ in range(2):
        trained_values.clear()
        await alliance.run_next_round()
        assert trained_values & {7, 9} == {9}
        await alliance.finish_queues()
        await site.participant.release_frames()
    assert (await audit_site(site.store, [derive_masking_key("a")])).violations == []


async def test_erased_label_records_a_version_that_is_published_afterwards():
    store, assignment_id = MemoryStore(), format_assignment_id(1)
    await LabelingQueue(store).import_labels([(Frame(1, "a", np.ones(4, np.float32)), 0)])
    labels = await cut_off_labels(store, 3)
    await write_tombstones(store, [1])
    await publish_labels(store, labels, 3)
    (stored,) = await read_assignments(store, [assignment_id])
    assert (stored.state, stored.first_model_version) == ("erased", 3)


@pytest.mark.parametrize("is_scheduled", [False, True])
@pytest.mark.parametrize("turn_count", [1, 5, None])
async def test_cancellation_leaves_the_saved_labels_their_budget(is_scheduled, turn_count):
    alliance = create_alliance(is_scheduled=is_scheduled)
    await alliance.run_next_round()
    site = alliance.sites["a"]
    await site.queue.claim("absent", alliance.time - 1800)
    labeled = await label_queue(site, turn_count)
    assert await cancel_unanswered_picks(site.store)
    await alliance.finish_queues()
    assert (await alliance.run_next_round()).model_version == 2
    assert_full_budgets(alliance, site, labeled, await read_site_records(site))


async def test_cancellation_in_the_closing_round_spares_the_next_batch():
    alliance, site, _ = await create_labeled_batch()
    task = await block_at_barrier(alliance)
    services = SimpleNamespace(store=site.store, participant=site.participant)
    await QueueApi(services).cancel_picks(CancellationRequest(0))
    alliance.intercept = None
    assert (await task).releases_picks
    with pytest.raises(ConflictError):
        await QueueApi(services).cancel_picks(CancellationRequest(0))
    assert await label_queue(site)
