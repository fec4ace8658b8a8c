"""What only release 0.2.0 stored: batches, waits, suspended sites and checkpoint files."""

import numpy as np
import pytest
from msgspec.structs import replace

from fedlabel.core import codec
from fedlabel.core.entries import Entry
from fedlabel.core.federation import SECONDS_PER_DAY
from fedlabel.core.messages import Proposal, StepRequest, Versions
from fedlabel.learning.settings import get_versions
from fedlabel.operations.backup.alliance import read_checkpoint_file, rebuild_alliance_store
from fedlabel.operations.backup.bulk_writes import delete_prefix
from fedlabel.operations.migration import format_2
from fedlabel.operations.migration.old_log import decode_value, find_old_log
from fedlabel.storage.node.checked_files import write_checked_file
from fedlabel.storage.store.memory import MemoryStore
from tests.support.charges import RecordObserver, list_audit_violations, run_round
from tests.support.old_releases import STOPS, list_items, upgrade_alliance
from tests.support.protocol import get_label_versions, read_site_records


def check_stored_fields(actual, expected, path=""):
    if path.endswith(".members"):
        actual, expected = dict(enumerate(actual)), dict(enumerate(expected))
        assert actual.keys() == expected.keys()
    if not isinstance(expected, dict):
        assert actual == expected, path
        return
    for name in expected.keys() - {"format_version", "wait_slot_count"}:
        check_stored_fields(actual[name], expected[name], f"{path}.{name}")


@pytest.mark.parametrize("name", [name for name in STOPS if name.startswith("2-")])
async def test_replay_gives_the_state_that_the_release_computed(name):
    """The replay uses the current rules, so this fails if a change of them alters old logs."""
    sites = STOPS[name]["sites"].values()
    replays = [(site, format_2.replay_site_state) for site in sites if site["epsilon"]]
    for organization, replay_state in [*replays, (STOPS[name], format_2.replay_public_state)]:
        state = replay_state(await find_old_log(MemoryStore(list_items(organization))))
        expected = codec.decode(organization["state"], dict)
        check_stored_fields(codec.decode(codec.encode(state), dict), expected)


async def run_barrier_round(alliance, site_names=()):
    alliance.is_scheduled = True
    await alliance.set_time(max(alliance.time, alliance.driver.log.state.batch.next_test_time))
    if site_names:
        await alliance.finish_queues(site_names)
    return await run_round(alliance)


@pytest.mark.parametrize("name", ["2-finished", "2-training-training.gradient"])
async def test_batch_that_was_finished_before_the_upgrade_closes_in_the_first_round(name):
    alliance = await upgrade_alliance(STOPS[name])
    alliance.time += 2 * SECONDS_PER_DAY
    assert (await run_barrier_round(alliance)).model_version


async def test_late_batch_keeps_its_noise_and_waits_for_the_late_site():
    alliance = await upgrade_alliance(STOPS["2-late"])
    assert (await run_barrier_round(alliance, "abd")).model_version is None
    assert (await run_barrier_round(alliance, "abcd")).model_version
    for name, site in alliance.sites.items():
        old = codec.decode(STOPS["2-late"]["sites"][name]["state"], dict)
        _, first_test, *_ = await read_site_records(site)
        assert first_test.contribution.wait_slot_count == old["ledger"]["wait_slot_count"][1]


async def test_claim_from_a_closed_batch_delays_no_version_and_can_be_answered():
    alliance = await upgrade_alliance(STOPS["2-finished"])
    site, version = alliance.sites["b"], (await run_barrier_round(alliance)).model_version
    claim = await site.queue.claim("absent_expert")
    assert version and claim.round_index == 0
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


async def test_store_is_rebuilt_from_checkpoint_files_of_the_release(tmp_path):
    stop = STOPS["2-training-training.gradient"]
    alliance = await upgrade_alliance(stop)
    version = alliance.driver.log.state.lineage.version
    for name, site in stop["sites"].items():
        write_checked_file(tmp_path / name, codec.decode(site["checkpoint"], dict))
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
