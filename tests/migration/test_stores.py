"""Stores that releases 0.1.0, 0.2.0 and 0.3.0 wrote, stopped after each kind of entry."""

import asyncio
import contextlib
import itertools
from functools import partial
from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace
from sklearn.metrics import average_precision_score

from fedlabel.core.federation import SECONDS_PER_DAY
from fedlabel.core.messages import Snapshot, SyncRequest
from fedlabel.errors import UnavailableError
from fedlabel.learning.model.classifier import predict_probabilities
from fedlabel.learning.settings import get_versions
from fedlabel.operations.backup.alliance import read_checkpoint, rebuild_alliance_store
from fedlabel.operations.backup.bulk_writes import delete_prefix
from fedlabel.operations.backup.store import restore_store
from fedlabel.operations.migration import labeling
from fedlabel.operations.migration.stores import migrate_alliance_store, migrate_site_store
from fedlabel.services.site.api.corrections import CorrectionApi
from fedlabel.storage.store.interface import iterate_items
from fedlabel.storage.store.memory import MemoryStore
from tests.support.charges import RecordObserver, list_audit_violations, run_round
from tests.support.old_releases import STOPS, list_items, read_answers, upgrade_alliance
from tests.support.pools import draw_features
from tests.support.protocol import create_alliance, create_member, get_label_versions
from tests.support.store import FailingStore

IDLE_STOP = STOPS["1-idle"]


async def read_values(store):
    return {item.key: item.value async for item in iterate_items(store, "")}


@pytest.mark.parametrize("name", STOPS)
async def test_upgrade_keeps_labels_models_and_spend(name):
    alliance = await upgrade_alliance(STOPS[name])
    observer, old = RecordObserver(alliance), alliance.driver.log.state
    for site in alliance.sites.values():
        report = await site.participant.get_privacy_report()
        # The last bit of the conversion to epsilon depends on the processor.
        assert report.epsilon_spent >= STOPS[name]["sites"][site.name]["epsilon"] - 1e-12
    site_names = alliance.federation.select_active().site_names
    alliance.time += SECONDS_PER_DAY * name.startswith("3-")  # Its timed batches need a draw.
    for index in range(2):
        if (name, index) == ("3-restored", 1):  # A restored site has spent that day's allowance.
            alliance.time += SECONDS_PER_DAY
            await run_round(alliance)
        await alliance.finish_queues(site_names)
        await run_round(alliance)
    lineage = alliance.driver.log.state.lineage
    assert lineage.version == old.lineage.version + 2
    assert lineage.rounds[: -3 if name == "3-restored" else -2] == old.lineage.rounds
    for site in map(alliance.sites.get, site_names):
        await observer.check_spend(site, STOPS[name]["sites"][site.name]["unit_charges"])
        assert await list_audit_violations(site) == []
        labels = [item for item in (await site.queue.list_labels())[0] if not item.is_retired]
        assert None not in await get_label_versions(site, labels)
        is_restored = (name, site.name) == ("2-restored", "b")  # It has lost later versions.
        predictions = STOPS[name]["predictions"][: 10 if is_restored else old.lineage.version]
        for version, expected in enumerate(predictions, start=1):
            classifier = await site.models.get_classifier(version)
            actual = predict_probabilities(classifier, draw_features(5, 4))
            np.testing.assert_allclose(actual, expected, atol=1e-6)


async def test_export_waits_until_the_features_are_copied():
    site = create_alliance(frame_count=0).sites["a"]
    site.store.__init__(list_items(IDLE_STOP["sites"]["a"]))
    classes = create_alliance(frame_count=0).federation.classes
    site.list_label_classes = mock.AsyncMock(return_value=classes)
    with pytest.raises(UnavailableError, match="migrates"):
        await CorrectionApi(site).list_labeled_frames()
    await migrate_site_store(site.store)
    assert any(item.features for item in (await CorrectionApi(site).list_labeled_frames()).items)


async def test_opened_steps_of_an_interrupted_epoch_are_kept():
    """The release's next version completed that epoch, and is therefore the better reference."""
    features = draw_features(20_000, 4, seed=99)

    async def compute_precision(alliance):
        models = alliance.sites["a"].models
        classifier = await models.get_classifier(await models.get_latest_version())
        scores = predict_probabilities(classifier, features)[:, 1]
        return average_precision_score(features[:, 0] > 1, scores)

    alliance = await upgrade_alliance(STOPS["1-gradient"])
    before = await compute_precision(alliance)
    completed = await compute_precision(await upgrade_alliance(IDLE_STOP))
    await RecordObserver(alliance).run_rounds(1)
    assert await compute_precision(alliance) > (before + completed) / 2


@pytest.mark.parametrize("name", ["1-new_units", "2-training-ReservationQuery", "3-mid_batch"])
@pytest.mark.parametrize("is_site", [False, True])
async def test_killed_and_concurrent_migrations_give_the_same_store(name, is_site, monkeypatch):
    organization = STOPS[name]["sites"]["b"] if is_site else STOPS[name]
    migrate_store = (
        partial(migrate_site_store, site_name="b") if is_site else migrate_alliance_store
    )
    monkeypatch.setattr(labeling, "_draw_margins", lambda _: [30, 30])
    expected = MemoryStore(list_items(organization))
    await migrate_store(expected)
    for write_count in itertools.count():
        store = FailingStore(list_items(organization))
        store.write_count = write_count
        with contextlib.suppress(UnavailableError):
            await migrate_store(store)
            break
        del store.write_count
        await asyncio.gather(migrate_store(store), migrate_store(store))
        assert await read_values(store) == await read_values(expected)
    assert write_count > 0


@pytest.mark.parametrize("round_count", [0, 2])
@pytest.mark.parametrize(
    "names",
    [("1-new_units", "1-idle"), ("2-late", "2-training-BarrierQuery"), ("3-mid_batch", "3-late")],
)
async def test_old_backup_restores_after_the_upgrade(names, round_count):
    backup, stop = map(STOPS.get, names)
    alliance = await upgrade_alliance(stop)
    observer, site = RecordObserver(alliance), alliance.sites["b"]
    await migrate_site_store(saved := MemoryStore(list_items(backup["sites"]["b"])))
    await observer.run_rounds(round_count)
    lost, next_version = await read_answers(site.store), await site.models.get_latest_version() + 1
    await delete_prefix(site.store, "")
    await restore_store(site.store, list_items(backup["sites"]["b"]), pool_sequence=1)
    site.participant = site.create_participant()
    await observer.run_rounds(2)
    await observer.check_spend(site, stop["sites"]["b"]["unit_charges"])
    expected = {
        key: (frame_id, state, label, lost[key][-1] or next_version)
        if state == "labeled"
        else (frame_id, "cancelled" if state in ("queued", "claimed") else state, None, None)
        for key, (frame_id, state, label, _) in (await read_answers(saved)).items()
    }
    assert await read_answers(site.store) == expected


@pytest.mark.parametrize(
    "name", ["1-new_units", "2-training-training.gradient", "3-training-LabelQuery"]
)
async def test_alliance_store_can_be_rebuilt_during_the_upgrade(name):
    alliance = await upgrade_alliance(STOPS[name])
    version = alliance.driver.log.state.lineage.version
    checkpoints = [await read_checkpoint(site.store, site.name) for site in alliance.sites.values()]
    await delete_prefix(alliance.store, "")
    await rebuild_alliance_store(alliance.store, alliance.federation, checkpoints)
    alliance.driver = alliance.create_driver()
    await alliance.driver.log.refresh()
    await RecordObserver(alliance).run_rounds(1)
    assert alliance.driver.log.state.lineage.version == version + 1


def replace_member(state):
    members = (*state.federation.members[:2], create_member("x"))
    return replace(state, federation=replace(state.federation, members=members))


@pytest.mark.parametrize(
    ("change_state", "status"),
    [
        (lambda state: state, "ok"),
        (replace_member, "unapproved_federation"),
        (lambda state: replace(state, cohorts=state.cohorts.add_charge(0, -1)), "diverged_log"),
        (lambda state: replace(state, lineage=replace(state.lineage, version=1)), "diverged_log"),
        (lambda state: replace(state, lineage=replace(state.lineage, version=99)), "diverged_log"),
        (lambda state: replace(state, min_member_index=state.next_index + 1), "diverged_log"),
    ],
)
@pytest.mark.parametrize("name", ["1-idle", "2-late", "3-late"])
async def test_site_verifies_the_coordinators_migration(name, change_state, status):
    alliance = await upgrade_alliance(STOPS[name])
    state = change_state(alliance.driver.log.state)
    request = SyncRequest(
        get_versions(alliance.federation), state.head_digest, snapshot=Snapshot(state, {})
    )
    assert (await alliance.call("a", request)).status == status


async def test_scheduled_alliance_publishes_only_after_the_old_queues_are_finished():
    alliance = await upgrade_alliance(IDLE_STOP)
    old, alliance.is_scheduled = alliance.driver.log.state, True
    alliance.federation = old.federation
    await alliance.finish_queues(["a", "b"])
    assert (await run_round(alliance)).model_version is None
    await alliance.finish_queues()
    assert (await run_round(alliance)).model_version == old.lineage.version + 1
