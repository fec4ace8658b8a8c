import json

import numpy as np
from click.testing import CliRunner
from fedlabel.services.site.ledger import LabelLedger, UnitCharges

from fedlabel.cli.audit import audit
from fedlabel.core.accounting import Purpose
from fedlabel.core.federation import PrivacySettings
from fedlabel.core.mechanisms.reservation import ReservationQuery
from fedlabel.services.site import contributions
from fedlabel.services.site.outbound_log import OutboundRecord
from fedlabel.services.site.state import SiteState
from fedlabel.tools.audit.alliance import StaffedAlliance, create_member, draw_ordinary_frames
from fedlabel.tools.audit.membership import ScaledNoise
from fedlabel.tools.audit.replay import LogAuditor
from fedlabel.tools.audit.site import audit_site
from fedlabel.tools.simulation.in_process import Wrappers, derive_masking_key
from tests.support.protocol import read_site_records

MASKING_KEY = derive_masking_key("site_0")


async def run_site(round_count=3, noise_scale=1.0):
    members = [create_member(index, 20) for index in range(3)]
    wrappers = Wrappers(wrap_noise=lambda _, noise: ScaledNoise(noise, noise_scale))
    alliance = StaffedAlliance(members, PrivacySettings(), 0, wrappers)
    alliance.sites["site_0"].pool.ingest(draw_ordinary_frames(3000, np.random.default_rng(0)))
    for _ in range(round_count):
        await alliance.run_period()
    return alliance.sites["site_0"]


async def find_violations(site, outbound_records=()):
    return " ".join((await audit_site(site.store, MASKING_KEY, outbound_records)).violations)


async def test_recomputed_spend_equals_the_ledger():
    result = await audit_site((await run_site()).store, MASKING_KEY)
    assert result.violations == []
    assert result.recomputed == result.ledger
    assert all(spend.rho_spent > 0 for spend in result.recomputed.spend_by_purpose.values())


async def test_replay_from_a_snapshot_keeps_earlier_charges():
    records = await read_site_records(await run_site())
    auditors = [LogAuditor(SiteState(), MASKING_KEY)]
    for index, record in enumerate(records):
        if index == len(records) - 3:
            auditors.append(LogAuditor(auditors[0].state, MASKING_KEY))
        for auditor in auditors:
            auditor.check_record(record)
    assert auditors[1].charges.get_max_charges() == auditors[0].charges.get_max_charges()


async def test_reduced_noise_is_detected():
    assert "required variance" in await find_violations(await run_site(1, noise_scale=0.7))


async def test_uncharged_unit_is_detected(monkeypatch):
    monkeypatch.setattr(
        contributions, "UnitCharges", lambda units, charge: UnitCharges(units[1:], charge)
    )
    assert "does not match its charges" in await find_violations(await run_site(1))


async def test_ledger_that_loses_training_charges_is_detected(monkeypatch):
    add_step = LabelLedger.add_step
    monkeypatch.setattr(
        LabelLedger, "add_step", lambda ledger, rows, charges: add_step(ledger, rows, 0 * charges)
    )
    assert f"for {Purpose.TRAINING}, above the budget" in await find_violations(await run_site(20))


async def test_sent_vector_that_was_not_stored_is_detected():
    record = OutboundRecord(0.0, "vector", "ok", next_index=1, byte_count=60, vector_digest="00")
    assert "not the stored message" in await find_violations(await run_site(1), [record])


def test_command_audits_a_running_site(running_cluster):
    with running_cluster.create_coordinator_client() as coordinator:
        coordinator.run_round()
    arguments = ["--directory", str(running_cluster.directory), "--site", "site_0", "--json"]
    result = CliRunner().invoke(audit, arguments, catch_exceptions=False)
    document = json.loads(result.stdout)
    assert (result.exit_code, document["violations"]) == (0, [])
    assert document["sent_message_count"] >= document["stored_message_count"] > 0


async def test_exhausted_units_pay_nothing_more_and_are_still_picked(monkeypatch):
    monkeypatch.setattr(SiteState, "compute_max_search_charge", lambda _: 0)
    site = await run_site()
    charged_rounds, picked_rounds, round_index = {}, {}, -1
    for record in await read_site_records(site):
        round_index += record.pin is not None
        if record.contribution and (charges := record.contribution.search_charges):
            for unit in charges.units.tolist():
                if isinstance(record.entry.action.query, ReservationQuery):
                    picked_rounds[unit] = round_index
                else:
                    assert charged_rounds.setdefault(unit, round_index) == round_index
    assert any(charged_rounds.get(unit, index) < index for unit, index in picked_rounds.items())
    assert await find_violations(site) == ""
