"""The schedules with optional sites detect a bug against each rule for an absence."""

from unittest import mock

import pytest
from msgspec.structs import replace

from fedlabel.core import absences
from fedlabel.core.federation import Federation
from fedlabel.core.lineage import Lineage
from fedlabel.core.state import PublicState
from fedlabel.services.coordinator import omissions
from fedlabel.services.site.rounds import participant
from fedlabel.tools.faults.checker import check_promises
from fedlabel.tools.faults.history import RosterChange
from fedlabel.tools.faults.schedules import runner
from fedlabel.tools.faults.schedules.injection import Schedule


def draw_noise_for_all_members(monkeypatch):
    monkeypatch.setattr(Federation, "honest_site_count", 5)


def omit_sites_without_a_wait(monkeypatch):
    for module in absences, omissions:
        monkeypatch.setattr(module, "has_wait_passed", lambda *_: True)


def skip_the_missed_commit(monkeypatch):
    monkeypatch.setattr(participant, "find_missed_commit", lambda *_: None)


def give_the_backlog_to_other_sites(monkeypatch):
    list_open_slots = PublicState.list_open_slots
    monkeypatch.setattr(
        PublicState, "list_open_slots", lambda state: list_open_slots(replace(state, backlogs={}))
    )


def list_only_the_first_roster(monkeypatch):
    add_round = Lineage.add_round

    def add_round_to_the_roster(*args):
        lineage = add_round(*args)
        return replace(lineage, rosters=lineage.rosters[:1])

    monkeypatch.setattr(Lineage, "add_round", add_round_to_the_roster)


def never_let_a_site_return(monkeypatch):
    monkeypatch.setattr(participant, "is_joining", lambda *_: False)


@pytest.mark.parametrize(
    ("plant_bug", "expected_text", "first_seed"),
    [
        (draw_noise_for_all_members, "of the noise variance", 0),
        (omit_sites_without_a_wait, "before its wait", 0),
        (skip_the_missed_commit, "is not the model that the log publishes", 4),
        (give_the_backlog_to_other_sites, "could have claimed", 6),
        (list_only_the_first_roster, "other rosters", 0),
        (never_let_a_site_return, "have not returned", 0),
    ],
)
def test_schedules_detect_a_bug_of_optional_sites(
    monkeypatch, plant_bug, expected_text, first_seed
):
    """`first_seed` only saves the time of schedules that do not reach the case."""
    plant_bug(monkeypatch)
    seeds = range(first_seed, first_seed + 20)
    results = (runner.run_schedule(Schedule(seed, {}, "outages")) for seed in seeds)
    assert any(expected_text in text for result in results for text in result.violations)


def test_checker_reports_an_omitted_required_site_and_reused_noise():
    with mock.patch.object(runner, "check_promises", wraps=check_promises) as check:
        assert runner.run_schedule(Schedule(0, {}, "outages")).violations == []
    evidence, history = check.call_args.args
    history = [
        RosterChange(item.sites) if isinstance(item, RosterChange) else item for item in history
    ]
    records, noise_by_length = evidence.sites["large"].generations[0].records, {}
    for index, record in enumerate(records):
        noise = noise_by_length.setdefault(len(record.noise), record.noise)
        records[index] = replace(record, noise=noise)
    messages = " ".join(item.message for item in check_promises(evidence, history))
    assert "omits the required site" in messages
    assert "large used the noise of entry" in messages
