import json

import numpy as np
import pytest
from click.testing import CliRunner
from msgspec.structs import replace

from fedlabel.cli.main import root_command
from fedlabel.core.accounts import LabelAccounts, ReducedWeights
from fedlabel.core.ledger import Contribution, Draw, Ledger
from fedlabel.learning.settings import get_learner
from fedlabel.services.site.rounds import draws, label_sums, pool_sums
from fedlabel.services.site.rounds.outbound_log import OutboundRecord
from fedlabel.services.site.rounds.state import SiteState
from fedlabel.storage.pool.interface import Frame
from fedlabel.tools.audit import replay
from fedlabel.tools.audit.replay import LogAuditor
from fedlabel.tools.audit.site import audit_site
from fedlabel.tools.simulation import seeded_noise
from fedlabel.tools.simulation.in_process import derive_masking_key
from tests.support.protocol import create_alliance, read_site_records

MASKING_KEYS = [derive_masking_key("a")]


async def run_site(round_count=3):
    alliance = create_alliance(is_scheduled=True)
    for _ in range(round_count):
        await alliance.run_next_round()
        await alliance.finish_queues()
    return alliance.sites["a"]


async def find_violations(site, outbound_records=()):
    return " ".join((await audit_site(site.store, MASKING_KEYS, outbound_records)).violations)


async def test_recomputed_spend_equals_the_ledger():
    result = await audit_site((await run_site()).store, MASKING_KEYS)
    assert result.violations == []
    assert result.recomputed == result.ledger
    assert all(spend.rho_spent > 0 for spend in result.recomputed.spend_by_purpose.values())


async def test_replay_from_a_snapshot_keeps_earlier_charges():
    records = await read_site_records(await run_site())
    auditors = [LogAuditor(SiteState(), MASKING_KEYS)]
    for index, record in enumerate(records):
        if index == len(records) - 3:
            auditors.append(LogAuditor(auditors[0].state, MASKING_KEYS))
        for auditor in auditors:
            auditor.check_record(record)
    assert auditors[1].charges.get_max_charges() == auditors[0].charges.get_max_charges()


async def test_reduced_noise_is_detected(monkeypatch):
    std = seeded_noise.compute_share_std(2)
    monkeypatch.setattr(seeded_noise, "compute_share_std", lambda _: 0.7 * std)
    assert "required variance" in await find_violations(await run_site(1))


@pytest.mark.parametrize(("module", "kept_count"), [(label_sums, -1), (pool_sums, 0)])
async def test_uncharged_units_are_detected(monkeypatch, module, kept_count):
    """One uncharged label shows. A sum over the pool is only compared with all of its charges."""

    def omit_units(*values, **fields):
        columns = (column[:kept_count] for column in values[:2])
        return Contribution(*columns, *values[2:], **fields)

    with monkeypatch.context() as patch:
        patch.setattr(module, "Contribution", omit_units)
        site = await run_site(2)
    assert "does not match its charges" in await find_violations(site)


async def test_ledger_that_loses_training_charges_is_detected(monkeypatch):
    monkeypatch.setattr(LabelAccounts, "add_charges", lambda accounts, *_: accounts, raising=False)
    assert "above the budget" in await find_violations(await run_site(32))


async def test_unit_that_is_drawn_twice_is_detected(monkeypatch):
    async def keep_units(_, units):
        return units

    monkeypatch.setattr(Ledger, "list_excluded_units", lambda *_: np.zeros(0, np.uint64))
    monkeypatch.setattr(pool_sums.PoolReader, "_drop_stored_units", keep_units)
    assert "was drawn or labeled before" in await find_violations(await run_site())


@pytest.mark.parametrize(
    "change_draw",
    [
        lambda draw: replace(draw, weights=np.where(draw.weights, 1000, 0).astype(np.int16)),
        lambda draw: replace(draw, slot_rows=np.append(draw.slot_rows, np.int32(-1))),
    ],
)
async def test_draw_that_deviates_from_the_plan_is_detected(monkeypatch, change_draw):
    monkeypatch.setattr(draws, "Draw", lambda *args, **kwargs: change_draw(Draw(*args, **kwargs)))
    assert "than the public plan" in await find_violations(await run_site(1))


async def test_training_on_a_discarded_unit_is_detected(monkeypatch):
    monkeypatch.setattr(ReducedWeights, "add_rows", lambda table, _: table, raising=False)
    alliance = create_alliance(is_scheduled=True)
    site = alliance.sites["a"]
    await alliance.run_next_round()
    paid = [item for record in await read_site_records(site) for item in record.list_paid_queries()]
    (draw,) = (item.draw for _, item in paid if item.draw)
    assert draw.weights[-1] == 0
    frame = Frame(draw.units.item(-1), "", np.ones(alliance.federation.feature_count, np.float32))
    await site.queue.import_labels([(frame, 0)])
    await alliance.finish_queues()
    await alliance.run_next_round()
    assert "weight 1024, but was drawn with 0" in await find_violations(site)


async def test_sent_vector_that_was_not_stored_is_detected():
    record = OutboundRecord(0.0, "vector", "ok", next_index=1, byte_count=60, vector_digest="00")
    assert "not the stored message" in await find_violations(await run_site(1), [record])


def test_command_audits_a_running_site(running_cluster):
    with running_cluster.create_coordinator_client() as coordinator:
        coordinator.run_round()
    arguments = ["--directory", str(running_cluster.directory), "--site", "site_0", "--json"]
    result = CliRunner().invoke(root_command, ["audit", *arguments], catch_exceptions=False)
    document = json.loads(result.stdout)
    assert (result.exit_code, document["violations"]) == (0, [])
    assert document["sent_message_count"] >= document["stored_message_count"] > 0


@pytest.mark.parametrize("is_upgraded", [False, True])
async def test_label_sums_are_recomputed_only_by_their_own_learner(monkeypatch, is_upgraded):
    alliance = create_alliance()
    for _ in range(2):
        await alliance.run_next_round()
        await alliance.finish_queues()
    sum_labels, learner = replay.sum_labels, get_learner(alliance.federation)

    def compute_other_sum(*arguments):
        result = sum_labels(*arguments)
        return result._replace(vector=-result.vector)

    monkeypatch.setattr(replay, "sum_labels", compute_other_sum)
    monkeypatch.setattr(type(learner), "version", learner.version + is_upgraded)
    assert bool(await find_violations(alliance.sites["a"])) != is_upgraded
