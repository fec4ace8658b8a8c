"""The short form of `fedlabel faults simulate`."""

import itertools
import random
from unittest import mock

import numpy as np
import pytest

from fedlabel.core.day_counter import DayCounter
from fedlabel.core.ledger import Ledger
from fedlabel.core.lineage import Lineage
from fedlabel.core.mechanisms.sums import LabelQuery
from fedlabel.core.state import PublicState
from fedlabel.learning import settings
from fedlabel.operations.backup import store as backup_store
from fedlabel.operations.deployment.federation_edits import add_member
from fedlabel.services.site.slot_queue import Turns
from fedlabel.storage.store.memory import MemoryStore
from fedlabel.tools.faults.schedules import imports
from fedlabel.tools.faults.schedules.injection import Schedule
from fedlabel.tools.faults.schedules.runner import draw_schedule, generate_schedules, run_schedule
from fedlabel.tools.faults.schedules.variants import VARIANTS


def draw_schedules(count):
    generator = random.Random(0)
    point_count = run_schedule(Schedule(0, {})).point_count
    return [draw_schedule(generator, point_count) for _ in range(count)]


def test_single_faults_violate_no_promise():
    for result in map(run_schedule, itertools.islice(generate_schedules(0), 50)):
        assert (result.fault_count, result.violations) == (1, []), result.schedule


def test_combined_faults_violate_no_promise():
    results = list(map(run_schedule, draw_schedules(40)))
    assert [result for result in results if result.violations] == []
    assert sum(result.label_count for result in results) > 400


def test_schedule_is_reproducible():
    (schedule,) = draw_schedules(1)
    assert run_schedule(schedule) == run_schedule(schedule)


def test_schedules_detect_a_log_without_fencing(monkeypatch):
    commit = MemoryStore.commit

    async def commit_without_fencing(store, expected, writes):
        return await commit(store, {} if set(expected) == {"log/head"} else expected, writes)

    schedules = draw_schedules(100)
    monkeypatch.setattr(MemoryStore, "commit", commit_without_fencing)
    assert any(run_schedule(schedule).violations for schedule in schedules)


@pytest.mark.parametrize("workload", sorted(VARIANTS.keys() - {"basic"}))
def test_other_workloads_violate_no_promise(workload):
    results = list(map(run_schedule, itertools.islice(generate_schedules(0, workload), 4)))
    assert [result for result in results if result.violations] == []
    assert all(result.fault_count for result in results)
    assert sum(result.label_count for result in results) > 40


def test_schedules_detect_a_restore_that_keeps_the_queue(monkeypatch):
    monkeypatch.setattr(backup_store, "cancel_open_assignments", mock.AsyncMock())
    results = map(run_schedule, itertools.islice(generate_schedules(0, "restores"), 40))
    assert any("was sent" in text for result in results for text in result.violations)


def ignore_weights(monkeypatch):
    compute_vector = LabelQuery.compute_vector
    monkeypatch.setattr(LabelQuery, "compute_vector", lambda *args: compute_vector(*args[:3]))


def return_discarded_units_to_the_pool(monkeypatch):
    list_excluded_units = Ledger.list_excluded_units

    def list_units_with_a_slot(ledger, public):
        units = list_excluded_units(ledger, public)
        return units[ledger.reduced_weights.get_weights(units) > 0]

    monkeypatch.setattr(Ledger, "list_excluded_units", list_units_with_a_slot)


def import_discarded_units(monkeypatch):
    monkeypatch.setattr(imports, "list_blocked_units", mock.AsyncMock(return_value=np.zeros(0)))


def ignore_the_claim_allowance(monkeypatch):
    monkeypatch.setattr(Turns, "count_remaining_claims", lambda *_: 10**6)


def reset_counts_on_each_change_of_day(monkeypatch):
    def move_to_day(counter, day, *_):
        return counter if day == counter.day else DayCounter(day)

    monkeypatch.setattr(DayCounter, "move_to_day", move_to_day)


@pytest.mark.parametrize(
    ("plant_bug", "workload", "expected_text"),
    [
        (ignore_weights, "basic", "is not that of the recorded labels"),
        (return_discarded_units_to_the_pool, "basic", "drew unit"),
        (import_discarded_units, "imports", "the discarded unit"),
        (ignore_the_claim_allowance, "backlogs", "experts received"),
        (reset_counts_on_each_change_of_day, "clocks", "experts received"),
    ],
)
def test_schedules_detect_a_bug_of_slots(monkeypatch, plant_bug, workload, expected_text):
    plant_bug(monkeypatch)
    results = (run_schedule(Schedule(seed, {}, workload)) for seed in range(10))
    assert any(expected_text in text for result in results for text in result.violations)


def test_a_version_is_exported_with_the_noise_of_its_own_roster(monkeypatch):
    """A restored or joining site exports the latest version after the roster may have changed."""
    federation = VARIANTS["basic"].create_federation()
    larger = add_member(federation, VARIANTS["basic"].create_member("joining"))
    lineage = Lineage(members=federation.site_names)
    monkeypatch.setattr(settings, "create_learner", create_learner := mock.Mock())
    settings.export_classifier(PublicState(federation=larger, published_lineage=lineage))
    expected = settings.compute_learner_settings(federation).noise_std
    assert create_learner.call_args.args[1].noise_std == expected
    assert expected != settings.compute_learner_settings(larger).noise_std
