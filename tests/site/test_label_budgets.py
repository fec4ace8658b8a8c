"""Saved labels enter the next version with their own frame, class and budget."""

import numpy as np
import pytest
from msgspec.structs import replace

from fedlabel.core.accounting import Purpose, compute_budgets
from fedlabel.core.ledger import Contribution, Ledger
from fedlabel.core.mechanisms.barrier import BarrierQuery
from fedlabel.services.site.assignments import format_assignment_id, mark_labels_published
from fedlabel.services.site.cancellation import cancel_unanswered_picks
from fedlabel.services.site.corrections import Correction, classify_training, correct_label
from fedlabel.services.site.labeling import LabelingQueue
from fedlabel.services.site.state import SiteState
from fedlabel.storage.store.memory import MemoryStore
from fedlabel.tools.audit.charges import ChargeReplay
from tests.support.protocol import (
    create_alliance,
    create_member,
    get_label_versions,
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


async def test_cancellation_in_the_closing_round_leaves_the_next_batch_its_budget():
    alliance, site, _ = await create_labeled_batch(is_scheduled=True)
    task = await block_at_barrier(alliance)
    await cancel_unanswered_picks(site.store, alliance.driver.log.state)
    alliance.intercept = None
    assert (await task).model_version == 2
    labeled = (await alliance.finish_queues())["a"]
    assert (await alliance.run_next_round()).model_version == 3
    assert_full_budgets(alliance, site, labeled, await read_site_records(site))


async def test_audit_charges_an_unreleased_pick_to_the_same_budget_as_the_ledger():
    alliance, site, _ = await create_labeled_batch()
    commit_record = (await read_site_records(site))[-1]
    task = await block_at_barrier(alliance)
    public, alliance.intercept = alliance.driver.log.state, None
    await task
    ledger = Ledger(reserved=Contribution(np.array([7], np.uint64), np.array([1000])))
    replay = ChargeReplay(SiteState(public, ledger))
    replay.add_record(public, commit_record)
    expected = ledger.close_round(public, is_committed=True).max_charges[Purpose.TAILS]
    assert replay.get_max_charges()[Purpose.TAILS] == expected == 1000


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
    await mark_labels_published(store, dict.fromkeys(units, 2), version=1)
    stored, _ = await queue.list_labels()
    assert [(item.label, item.first_model_version) for item in stored] == [(2, 1)] * len(units)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="LOSS-14: a cancelled batch shares one budget"
)
async def test_cancelling_one_frame_leaves_the_other_labels_their_budget():
    alliance = create_alliance()
    site = alliance.sites["a"]
    await alliance.run_next_round()
    await site.queue.claim("absent")
    labeled = (await alliance.finish_queues())["a"]
    await cancel_unanswered_picks(site.store, alliance.driver.log.state)
    await alliance.run_next_round()
    assert_full_budgets(alliance, site, labeled, await read_site_records(site))


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="WRONG-11: `training` ignores the round's cutoff"
)
async def test_correction_during_a_round_reports_full_only_if_the_round_trains_on_it():
    alliance, site, (item, *_) = await create_labeled_batch(is_scheduled=True)
    task, log = await block_at_barrier(alliance), site.participant.log
    correction = Correction(item.assignment_id, 1 - item.label, "operator", 0)
    corrected = await correct_label(site.store, correction)
    (training,) = await classify_training(site.store, [corrected], log.state.ledger.labels)
    alliance.intercept = None
    await task
    accounts = log.state.ledger.labels
    (trained,) = accounts.get_values(accounts.labels, np.array([item.frame.unit], np.uint64))
    assert (training == "full") == (trained == corrected.label)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="LOSS-11: the site leaves before the class is used"
)
async def test_leaving_site_trains_a_label_of_a_class_that_was_added_during_its_last_round():
    alliance, site, (item, *_) = await create_labeled_batch(
        members=tuple(map(create_member, "abcd"))
    )
    alliance.federation = replace(alliance.federation, members=alliance.federation.members[1:])
    task = await block_at_barrier(alliance)
    alliance.federation = replace(alliance.federation, classes=("normal", "defect", "swelling"))
    await correct_label(site.store, Correction(item.assignment_id, 2, "operator", 0))
    alliance.intercept = None
    await task
    await alliance.finish_queues("bcd")
    await alliance.run_next_round()
    assert await get_label_versions(site, [item]) != {None}
