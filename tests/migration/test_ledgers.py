"""The replay of formats 2 and 3, and the conversion of their ledgers and ledger replicas."""

import numpy as np
import pytest
from msgspec.structs import replace

from fedlabel.core import codec
from fedlabel.core.accounting import Purpose, charge_to_rho, compute_budgets, compute_renyi_cap
from fedlabel.core.accounts import PinnedSequences, UnitAccounts
from fedlabel.core.federation import PrivacySettings
from fedlabel.core.ledger import Contribution, Ledger
from fedlabel.core.state import PublicState
from fedlabel.operations.backup.bulk_writes import delete_prefix
from fedlabel.operations.backup.store import restore_store
from fedlabel.operations.migration import format_3
from fedlabel.operations.migration.ledger import (
    bound_lost_steps,
    compute_old_budgets,
    convert_ledger,
    decode_ledger,
)
from fedlabel.operations.migration.old_log import decode_fields, find_old_log
from fedlabel.operations.migration.replicas import migrate_ledger_files
from fedlabel.services.site.ledger_recovery import has_lost_label_steps
from fedlabel.services.site.rounds.reports import create_privacy_report
from fedlabel.services.worker.ledger_replica import LedgerFiles
from fedlabel.storage.node.checked_files import write_checked_file
from fedlabel.storage.store.memory import MemoryStore
from tests.support.charges import RecordObserver, run_round
from tests.support.old_releases import STOPS, list_items, upgrade_alliance


def check_stored_fields(actual, expected, skipped_names, path=""):
    if path.endswith((".members", ".picks")):
        actual, expected = dict(enumerate(actual)), dict(enumerate(expected))
        assert actual.keys() == expected.keys()
    if not isinstance(expected, dict):
        assert actual == expected, path
        return
    for name in expected.keys() - skipped_names:
        check_stored_fields(actual[name], expected[name], skipped_names, f"{path}.{name}")


def encode_fields(value):
    return codec.decode(codec.encode(value), dict)


def check_public_state(old, expected):
    skipped_names = {"batch", "budget", "pending_query", "due_test", "next_deadline", "released"}
    check_stored_fields(encode_fields(old.common), expected, skipped_names)
    stored = format_3.decode_public_state(expected)
    assert replace(old, common=None) == replace(stored, common=None)
    for name in "first_round_index", "opened_at", "is_timed":
        assert getattr(old.common.batch, name) == expected["batch"][name]


@pytest.mark.parametrize("name", [name for name in STOPS if not name.startswith("1-")])
async def test_replay_gives_the_state_that_the_release_computed(name):
    """The replay uses the current rules, so this fails if a change of them alters old logs."""
    stop, skipped_names = STOPS[name], {"public", "ledger", "restore", "cutoff_index"}
    public = format_3.replay_public_state(await find_old_log(MemoryStore(list_items(stop))))
    check_public_state(public, decode_fields(stop["state"]))
    for site in (site for site in stop["sites"].values() if site["epsilon"]):
        old = format_3.replay_site_state(await find_old_log(MemoryStore(list_items(site))))
        expected = decode_fields(site["state"])
        check_public_state(old.public, expected["public"])
        check_stored_fields(encode_fields(old.common), expected, skipped_names)
        assert bool(old.common.restore) == bool(expected["restore"])
        ledger, reserved = decode_ledger(expected["ledger"])
        stored_names = expected["ledger"].keys() - {"max_charges"}
        for key, value in encode_fields(old.common.ledger).items():
            assert key not in stored_names or value == encode_fields(ledger)[key], key
        assert codec.encode(old.reserved) == codec.encode(reserved)
        for purpose, charge in ledger.max_charges.items():
            assert old.common.ledger.max_charges[purpose] >= charge


@pytest.mark.parametrize(("epsilon", "delta"), [(8, 1e-6), (1, 1e-6), (20, 1e-5)])
def test_unit_that_paid_only_for_refused_counts_stays_within_the_cap_after_a_draw(epsilon, delta):
    privacy = PrivacySettings(epsilon=epsilon, delta=delta)
    budgets, (order, rho) = compute_budgets(privacy), compute_renyi_cap(privacy)
    charges = (np.linspace(0, 1, 101) * budgets[Purpose.TAILS]).astype(np.int64)
    old = Ledger(units=UnitAccounts().add_step(0, np.arange(101, dtype=np.uint64), charges))
    converted = convert_ledger(old, Contribution(), 0, privacy).units.charges
    is_eligible = converted <= budgets[Purpose.TAILS]
    spent_rhos = (sum(budgets.values()) - (converted - charges)) * charge_to_rho(1)
    deltas = delta * (0.8 - 0.15 * charges * charge_to_rho(1) / (0.26 * rho))
    epsilons = order * spent_rhos + np.log1p(-1 / order) - np.log(deltas * order) / (order - 1)
    assert 85 < is_eligible.sum() < 101 and epsilons[is_eligible].max() <= epsilon


@pytest.mark.parametrize(("is_assigned", "max_percentage"), [(True, 22), (False, 26)])
def test_old_unit_stays_within_the_cap_with_a_new_label(is_assigned, max_percentage):
    privacy, units = PrivacySettings(), np.arange(27, dtype=np.uint64)
    budgets = compute_budgets(privacy)
    cap = sum(budgets.values())
    charges = (np.linspace(0, max_percentage / 100, 27) * cap).astype(np.int64)
    old = Ledger(units=UnitAccounts().add_step(0, units, charges, is_assigned))
    weights = convert_ledger(old, Contribution(), 0, privacy).reduced_weights.get_weights(units)
    totals = charges / cap + 0.12 + 0.09 * is_assigned
    assert np.all(totals + (weights / 1024) ** 2 * budgets[Purpose.TRAINING] / cap <= 1)
    assert weights[0] == 1024


@pytest.mark.parametrize("has_spent", [False, True])
def test_import_of_a_unit_that_expired_under_the_old_budgets_stays_within_the_cap(has_spent):
    privacy, units = PrivacySettings(), np.array([1, 2], np.uint64)
    budgets = compute_budgets(privacy)
    old = Ledger(max_charges={Purpose.TAILS: has_spent * budgets[Purpose.TAILS]})
    ledger = convert_ledger(old, Contribution(), 0, privacy)
    expired, other = ledger.get_import_weights({1}).get_weights(units) / 1024
    training_share = budgets[Purpose.TRAINING] / sum(budgets.values())
    assert (0.12 + 0.26 + expired**2 * training_share <= 1) == has_spent
    assert other == 1


@pytest.mark.parametrize(
    ("fields", "last_uncertain_index"),
    [
        ({}, -1),
        ({"retired_sequence": 3}, 9),
        ({"retired_sequence": 3, "label_loss_index": None}, 9),
        ({"retired_sequence": 3, "label_loss_index": 0}, -1),
        ({"retired_sequence": 3, "label_loss_index": 5}, 4),
    ],
)
def test_label_steps_that_an_old_restore_may_have_lost_stay_lost(fields, last_uncertain_index):
    ledger = bound_lost_steps(decode_ledger(fields)[0], next_index=9)
    for index in range(12):
        is_lost = has_lost_label_steps(ledger, PublicState(next_index=index))
        assert is_lost == (index <= last_uncertain_index)


def test_report_of_a_full_old_ledger_is_the_cap():
    privacy = PrivacySettings()
    old = Ledger(max_charges=compute_old_budgets(privacy))
    ledger = convert_ledger(old, Contribution(), 0, privacy)
    assert sum(ledger.max_charges.values()) >= sum(old.max_charges.values())
    assert 7.9999 < create_privacy_report(ledger, privacy).epsilon_spent <= 8


@pytest.mark.parametrize(("share", "retired_sequence"), [(0.5, 0), (1.1, 10)])
def test_pool_is_retired_if_its_lost_charge_leaves_no_slot_budget(share, retired_sequence):
    privacy = PrivacySettings()
    charge = int(share * compute_budgets(privacy)[Purpose.TAILS])
    pins = PinnedSequences().add_round(0, 10, 0).add_round(5, 20, 0)
    ledger = convert_ledger(Ledger(pins, lost_tail_charge=(3, charge)), Contribution(), 6, privacy)
    assert ledger.retired_sequence == retired_sequence
    assert retired_sequence or ledger.lost_tail_charge[1] > charge


@pytest.mark.parametrize("name", ["3-training-ReservationQuery", "3-late"])
async def test_old_backup_is_restored_with_an_old_ledger_replica(name, tmp_path):
    alliance = await upgrade_alliance(STOPS[name])
    site, stop = alliance.sites["a"], STOPS[name]["sites"]["a"]
    (tmp_path / "ledger").mkdir()
    for index, data in enumerate(stop["replicas"]):
        write_checked_file(tmp_path / f"ledger/{index}.bin", codec.decode(data, dict))
    for _ in range(2):
        migrate_ledger_files(tmp_path, lambda: alliance.federation)
    (replica,) = LedgerFiles(tmp_path).read_replicas()
    expected = site.participant.log.state.ledger
    no_ids = np.zeros(0, np.int64)  # A worker has no events.
    expected = replace(expected, labels=replace(expected.labels, event_ids=no_ids))
    for column in "units", "labels":
        assert codec.encode(getattr(replica.ledger, column)) == codec.encode(
            getattr(expected, column)
        )
    await delete_prefix(site.store, "")
    backup = list_items(STOPS["3-training-BarrierQuery"]["sites"]["a"])
    await restore_store(site.store, backup, pool_sequence=1, replica=replica)
    site.participant, observer = site.create_participant(), RecordObserver(alliance)
    await alliance.finish_queues("bc")
    assert (await run_round(alliance)).model_version
    await observer.check_spend(site, stop["unit_charges"])
    assert site.participant.log.state.ledger.retired_sequence == 0
