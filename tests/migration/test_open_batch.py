"""Batches that are open at the upgrade, suspended sites and checkpoint files."""

import copy
from statistics import NormalDist
from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

from fedlabel.core import codec
from fedlabel.core.accounting import FULL_WEIGHT, Purpose, charge_to_rho
from fedlabel.core.entries import Entry
from fedlabel.core.federation import SECONDS_PER_DAY
from fedlabel.core.messages import Proposal, StepRequest, Versions
from fedlabel.errors import UnavailableError
from fedlabel.learning.settings import get_versions
from fedlabel.operations.backup.alliance import read_checkpoint_file, rebuild_alliance_store
from fedlabel.operations.backup.bulk_writes import delete_prefix
from fedlabel.operations.migration import labeling
from fedlabel.operations.migration.ledger import compute_old_budgets
from fedlabel.operations.migration.old_log import decode_value, find_old_log
from fedlabel.operations.migration.stores import migrate_site_store
from fedlabel.services.site.api.labels import LabelApi
from fedlabel.services.site.labels.assignments import read_assignments
from fedlabel.services.site.labels.events import format_assignment_id
from fedlabel.services.site.rounds.state import open_site_log
from fedlabel.services.site.slot_queue import SLOT_PREFIX
from fedlabel.storage.node.checked_files import write_checked_file
from fedlabel.storage.store.archive import ARCHIVED_PREFIX
from fedlabel.storage.store.interface import iterate_items
from fedlabel.storage.store.log import ReplicatedLog
from fedlabel.storage.store.memory import MemoryStore
from tests.support.charges import RecordObserver, list_audit_violations, run_round
from tests.support.old_releases import STOPS, list_items, list_old_records, upgrade_alliance
from tests.support.protocol import get_label_versions, label_queue, list_assignments


async def run_barrier_round(alliance, site_names=()):
    alliance.is_scheduled = True
    if site_names:
        await alliance.finish_queues(site_names)
    return await run_round(alliance)


def get_weights(site, picks):
    units = np.array([item.frame.unit for item in picks], np.uint64)
    return site.participant.log.state.ledger.reduced_weights.get_weights(units) / FULL_WEIGHT


async def list_picks(site, *states):
    picks = await labeling.read_untrained_picks(site.store)
    return [item for item in picks if item.state in states]


@pytest.mark.parametrize("name", ["2-training-training.gradient", "3-training-TailQuery"])
async def test_batch_that_was_closed_before_the_upgrade_trains_in_the_first_round(name):
    alliance = await upgrade_alliance(STOPS[name])
    assert (await run_barrier_round(alliance)).model_version


@pytest.mark.parametrize("name", ["2-late", "3-late", "3-mid_batch"])
async def test_batch_waits_for_the_last_site_and_trains_all_picks(name):
    alliance = await upgrade_alliance(STOPS[name])
    site, version = alliance.sites["c"], alliance.driver.log.state.lineage.version
    picks = await list_picks(site, "queued")
    assert (await run_barrier_round(alliance, set(alliance.sites) - {"c"})).model_version is None
    await label_queue(site, max_turn_count=len(picks))
    assert picks and not await list_picks(site, "queued")
    assert (await run_barrier_round(alliance)).model_version is None
    assert (await run_barrier_round(alliance, "c")).model_version == version + 1
    assert await get_label_versions(site, picks) == {version + 1}
    labels = site.participant.log.state.ledger.labels
    assert set(labels.weights[labels.versions == version + 1]) == {912}
    get_classes = mock.AsyncMock(return_value=alliance.federation.classes)
    services = mock.Mock(
        participant=site.participant, queue=site.queue, list_label_classes=get_classes
    )
    listed = {
        item.assignment_id: item.weight for item in (await LabelApi(services).list_labels()).items
    }
    assert {listed[item.assignment_id] for item in picks} == {912 / FULL_WEIGHT}


async def test_finished_batch_is_not_tested_before_its_old_deadline():
    """The deadline hides which site has the longest queue."""
    alliance = await upgrade_alliance(STOPS["3-training-Commit"])
    deadline = codec.decode(STOPS["3-training-Commit"]["state"], dict)["batch"]["deadline"]
    await alliance.set_time(deadline - 1)
    await alliance.finish_queues()
    summary = await run_round(alliance)
    assert (summary.state, summary.model_version) == ("committed", None)
    await alliance.set_time(deadline)
    assert (await run_barrier_round(alliance)).model_version


async def test_open_claim_is_resumed_and_answered():
    alliance = await upgrade_alliance(STOPS["3-mid_batch"])
    site = alliance.sites["b"]
    (claim,) = await list_picks(site, "claimed")
    assert (await site.queue.claim("absent_expert")).assignment_id == claim.assignment_id
    await site.queue.save_label(claim.assignment_id, "absent_expert", 1)
    version = (await run_barrier_round(alliance, "abc")).model_version
    assert version and await get_label_versions(site, [claim]) == {version}


async def test_blanks_have_noise_that_the_reduced_weight_pays_for(monkeypatch):
    monkeypatch.setattr(labeling, "ExactNoise", mock.Mock(return_value=labeling.ExactNoise()))
    privacy = (await upgrade_alliance(STOPS["3-mid_batch"])).federation.privacy
    margins = np.ravel([labeling._draw_margins(privacy) for _ in range(2000)])
    training_rho = charge_to_rho(compute_old_budgets(privacy)[Purpose.TRAINING])
    saved_rho = training_rho * (1 - labeling._compute_padded_weight(privacy) ** 2)
    assert 2 / (2 * margins.var()) == pytest.approx(saved_rho, rel=0.15)
    assert NormalDist(margins.mean(), margins.std() * 0.93).cdf(2) < 0.005 * privacy.delta


async def test_retried_migration_keeps_its_noise(monkeypatch):
    store = MemoryStore(list_items(STOPS["3-mid_batch"]["sites"]["a"]))
    monkeypatch.setattr(labeling, "_draw_margins", mock.Mock(side_effect=[[20, 0], [500, 0]]))
    with (
        mock.patch.object(ReplicatedLog, "initialize", side_effect=UnavailableError("killed")),
        pytest.raises(UnavailableError),
    ):
        await migrate_site_store(store, "a")
    slot_count = await store.count_keys(SLOT_PREFIX)
    await migrate_site_store(store, "a")
    assert await store.count_keys(SLOT_PREFIX) == slot_count >= 20


@pytest.mark.parametrize("day_count", [0, 1])
async def test_daily_budget_covers_the_claims_under_both_releases(day_count):
    alliance = await upgrade_alliance(STOPS["3-mid_batch"])
    await alliance.set_time(alliance.time + day_count * SECONDS_PER_DAY)
    old_count, day = len(await list_assignments(alliance)), alliance.time // SECONDS_PER_DAY
    await run_barrier_round(alliance)
    for _ in range(3):
        await run_barrier_round(alliance, "abc")
    picks, budget = await list_assignments(alliance), alliance.driver.log.state.budget
    claim_count = sum((item.claimed_at or 0) // SECONDS_PER_DAY == day for item in picks)
    assert len(picks) > old_count and budget.day == day
    assert sum(item.budget_day == day for item in picks) <= budget.drawn.count
    assert claim_count <= budget.compute_claim_bound({}) <= alliance.federation.daily_label_budget


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="WRONG-107: the other sites keep their allowances"
)
async def test_daily_budget_holds_if_one_site_has_claimed_nearly_all_of_it_before_the_upgrade():
    """Site a adds 3,980 claims to the day's 4, of a budget of 4,000. The others have 75 frames."""
    stop = copy.deepcopy(STOPS["3-mid_batch"])
    records = list_old_records(list_items(stop["sites"]["b"]))
    label = next(item for item in records if item.state == "labeled" and item.claimed_at)
    for unit in range(1, 3981):
        assignment_id = format_assignment_id(unit)
        frame = replace(label.frame, unit=unit, frame_id=f"backlog-{unit}")
        record = replace(label, assignment_id=assignment_id, frame=frame, first_model_version=1)
        stop["sites"]["a"]["items"].append(
            (ARCHIVED_PREFIX + assignment_id, codec.encode(record), 2)
        )
    alliance = await upgrade_alliance(stop)
    day = label.claimed_at // SECONDS_PER_DAY
    await run_barrier_round(alliance, "abc")
    picks = await list_assignments(alliance)
    claim_count = sum((item.claimed_at or 0) // SECONDS_PER_DAY == day for item in picks)
    assert claim_count <= alliance.federation.daily_label_budget


async def test_labels_of_a_cancelled_batch_keep_their_reduced_norms():
    alliance = await upgrade_alliance(STOPS["3-cancelled"])
    _, b, c = alliance.sites.values()
    labels = await list_picks(c, "labeled")
    for site, state, weight in [
        (b, "labeled", 1 / 4),
        (b, "cancelled", 1 / 8),
        (c, "labeled", 1 / (2 * len(labels))),
        (c, "cancelled", 0),
    ]:
        weights = get_weights(site, await list_picks(site, state))
        assert 0.85 * weight <= weights.min() <= weights.max() <= weight
    version = (await run_barrier_round(alliance, "abc")).model_version
    assert await get_label_versions(c, labels) == {version}
    accounts = c.participant.log.state.ledger.labels
    assert accounts.weights[accounts.versions == version].max() <= FULL_WEIGHT / (2 * len(labels))


async def test_open_import_is_rolled_back_and_its_pick_stays_queued():
    site = (await upgrade_alliance(STOPS["3-open_import"])).sites["c"]
    expected = (await upgrade_alliance(STOPS["3-mid_batch"])).sites["c"]
    old_records = list_old_records(list_items(STOPS["3-open_import"]["sites"]["c"]))
    assert 1 in {item.frame.unit for item in old_records}
    assert not await read_assignments(site.store, [format_assignment_id(1)])
    assert len(await label_queue(site)) == len(await label_queue(expected)) > 0


async def test_failed_import_that_removed_a_pick_counts_as_a_cancellation():
    """Imports of d8993fb labeled their picks before the commit."""
    store = MemoryStore(items := list_items(STOPS["3-mid_batch"]["sites"]["b"]))
    picks = [item for item in list_old_records(items) if not item.first_model_version]
    picks = [item for item in picks if item.round_index is not None]
    pick = next(item for item in picks if item.state == "queued")
    value = codec.encode(replace(pick, state="labeled", label=1, import_id=7))
    await store.commit({}, {ARCHIVED_PREFIX + pick.assignment_id: value})
    await migrate_site_store(store, "b")
    weights = (await open_site_log(store).refresh()).ledger.reduced_weights.weights
    assert len(weights) == len(picks) and weights.sum() <= FULL_WEIGHT / 2


async def test_obsolete_keys_are_deleted():
    stop = STOPS["3-cancelled"]
    alliance = await upgrade_alliance(stop)

    def list_kinds(items):
        return {item.key.split("/")[1] for item in items if item.key.startswith("labeling/")}

    old = list_kinds(item for site in stop["sites"].values() for item in list_items(site))
    new = list_kinds(
        [item for site in alliance.sites.values() async for item in iterate_items(site.store, "")]
    )
    assert {"cancellations", "idle_slots"} <= old
    assert new <= {"assignments", "claims", "cutoff", "slots", "turns"}


async def test_claim_from_a_closed_batch_delays_no_version_and_can_be_answered():
    alliance = await upgrade_alliance(STOPS["2-finished"])
    site, version = alliance.sites["b"], (await run_barrier_round(alliance, "abcd")).model_version
    claim = await site.queue.claim("absent_expert")
    assert version and claim.round_index == 0
    await alliance.set_time(alliance.time + 4 * SECONDS_PER_DAY)
    label = await site.queue.save_label(claim.assignment_id, "absent_expert", 1)
    await run_barrier_round(alliance, "abcd")
    assert await get_label_versions(site, [label]) == {version + 1}


@pytest.mark.parametrize("step", ["ranges", "final_covariance", "norm"])
async def test_interrupted_encoder_fit_is_completed(step):
    """The pool cannot pay for a second fit."""
    alliance = await upgrade_alliance(STOPS[f"2-first-encoder.{step}"])
    alliance.time += alliance.federation.timing.round_seconds
    assert (await run_barrier_round(alliance)).model_version
    completed = (await upgrade_alliance(STOPS["2-open"])).driver.log.state.learner
    for name in "Embedding.scales", "Embedding.projection":
        error = alliance.driver.log.state.learner[name] - completed[name]
        assert np.linalg.norm(error) < 0.2 * np.linalg.norm(completed[name])


async def test_site_that_was_suspended_before_the_upgrade_resumes():
    alliance = await upgrade_alliance(STOPS["2-suspended"])
    observer, site = RecordObserver(alliance), alliance.sites["d"]
    await run_round(alliance)
    alliance.federation = replace(alliance.federation, suspended_sites=())
    await run_round(alliance)
    await observer.run_rounds(2)
    assert await site.models.get_latest_version() == alliance.driver.log.state.lineage.version
    await observer.check_spend(site, STOPS["2-suspended"]["sites"]["d"]["unit_charges"])
    assert await list_audit_violations(site) == []


@pytest.mark.parametrize("name", ["2-training-training.gradient", "3-training-TailQuery"])
async def test_store_is_rebuilt_from_checkpoint_files_of_the_release(name, tmp_path):
    stop = STOPS[name]
    alliance = await upgrade_alliance(stop)
    version = alliance.driver.log.state.lineage.version
    for site_name, site in stop["sites"].items():
        write_checked_file(tmp_path / site_name, codec.decode(site["checkpoint"], dict))
    checkpoints = [read_checkpoint_file(tmp_path / name) for name in stop["sites"]]
    await delete_prefix(alliance.store, "")
    await rebuild_alliance_store(alliance.store, alliance.federation, checkpoints)
    alliance.driver = alliance.create_driver()
    await alliance.driver.log.refresh()
    assert (await run_round(alliance)).model_version == version + 1


@pytest.mark.parametrize("site_name", ["a", "b"])
async def test_interrupted_step_gets_no_vector_after_the_upgrade(site_name):
    """Site a has answered it under the same masks, and site b has not."""
    stop = STOPS["2-training-training.gradient"]
    alliance = await upgrade_alliance(stop)
    last_record = (await find_old_log(MemoryStore(list_items(stop)))).records[-1]
    proposal = codec.decode(last_record, Proposal)
    old_request = StepRequest(Versions("0.2.0", protocol=2, learner=2), proposal)
    assert (await alliance.call(site_name, old_request)).status == "version_mismatch"
    vars(proposal)["entry"] = decode_value(proposal.data, Entry)
    reply = await alliance.call(site_name, StepRequest(get_versions(alliance.federation), proposal))
    assert reply.status in ("invalid_plan", "invalid_sum") and not len(reply.vector)
