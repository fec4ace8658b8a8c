"""Each check fails on a correct run whose history or records were altered."""

import copy
from unittest import mock

import pytest
from msgspec.structs import replace

from fedlabel.tools.faults.checker import check_promises
from fedlabel.tools.faults.history import (
    Claim,
    Fault,
    LabelSave,
    ModelRead,
    PrivacyRead,
    RosterChange,
    Upload,
    select_events,
)
from fedlabel.tools.faults.schedules import runner
from fedlabel.tools.faults.schedules.injection import Schedule

SITE = "large"
LATER = 1e12


@pytest.fixture(scope="module")
def correct_run():
    with mock.patch.object(runner, "check_promises", wraps=check_promises) as check:
        assert runner.run_schedule(Schedule(0, {})).violations == []
    return check.call_args.args


def find_published(site):
    return next(item for item in site.assignments.values() if item.first_model_version)


def alter_assignment(**changes):
    def alter(site, _):
        assignment = find_published(site)
        site.assignments[assignment.assignment_id] = replace(assignment, **changes)

    return alter


def alter_contributions(transform):
    def alter(site, _):
        site.records = [
            replace(item, contribution=transform(item.contribution)) if item.contribution else item
            for item in site.records
        ]

    return alter


def add_events(*events):
    return lambda _, history: history.extend(events)


def repeat_claim(site, history):
    assignment_id = find_published(site).assignment_id
    claim = next(
        item for item in select_events(history, Claim) if item.assignment_id == assignment_id
    )
    history.append(replace(claim, start_time=LATER, end_time=LATER))


def exceed_budget(site, _):
    site.assignments |= dict.fromkeys(map(str, range(200)), find_published(site))


def change_roster(_, history):
    (roster,) = select_events(history, RosterChange)
    history[history.index(roster)] = RosterChange((*roster.sites, "absent"))


def drop_labels(contribution):
    rows, charges = contribution.label_rows[:0], contribution.label_charges[:0]
    return replace(contribution, new_labels=None, label_rows=rows, label_charges=charges)


ALTERATIONS = {
    "is lost": alter_assignment(state="claimed"),
    "changed from": alter_assignment(label=7),
    "reports version 99": alter_assignment(first_model_version=99),
    "reports version None": alter_assignment(first_model_version=None, is_retired=True),
    "is missing from version": alter_contributions(drop_labels),
    "lost 2 frames": add_events(Upload(0, 1, SITE, -1, 5), Upload(2, 3, SITE, -1, 2)),
    "sent again after its label": repeat_claim,
    "without a matching stored assignment": alter_assignment(expert="other"),
    "did not release on day 1": alter_assignment(budget_day=1),
    "but the budget is": exceed_budget,
    "was charged 2 times": lambda site, _: site.records.append(site.records[1]),
    "not the sum of every site's": lambda site, _: site.records.pop(0),
    "exceeded its share": alter_contributions(
        lambda item: replace(item, label_charges=item.label_charges + 2**52)
    ),
    "no operator installed": change_roster,
    "above its cap": add_events(PrivacyRead(LATER, LATER, SITE, 8.1)),
    "fell from": add_events(PrivacyRead(0, 1, SITE, 2.0), PrivacyRead(2, 3, SITE, 1.0)),
    "had returned version": add_events(ModelRead(LATER, LATER, SITE, 0)),
    "listed rounds or sites": add_events(ModelRead(0, LATER, SITE, 1, (0,), (SITE,))),
    "not the model that the log publishes": lambda site, _: site.classifier_digests.clear(),
    "withheld its queued frames": lambda site, history: (
        site.assignments.update(queued=replace(find_published(site), round_index=-1)),
        history.append(Fault(LATER, LATER + 10, "partition", SITE, is_site_cut_off=True)),
        history.append(Claim(LATER + 8, LATER + 9, SITE, "expert")),
    ),
}


@pytest.mark.parametrize("expected_text", ALTERATIONS)
def test_an_alteration_is_reported(correct_run, expected_text):
    evidence, history = copy.deepcopy(correct_run)
    ALTERATIONS[expected_text](evidence.sites[SITE], history)
    assert any(expected_text in item.message for item in check_promises(evidence, history))


@pytest.mark.parametrize("is_last", [False, True])
def test_only_the_last_unanswered_save_may_change_a_label(correct_run, is_last):
    evidence, history = copy.deepcopy(correct_run)
    stored = find_published(evidence.sites[SITE])
    attempt_time = LATER + 1 if is_last else LATER - 1
    history += [
        LabelSave(LATER, LATER, SITE, stored.assignment_id, 7),
        LabelSave(attempt_time, attempt_time, SITE, stored.assignment_id, stored.label, False),
    ]
    assert (check_promises(evidence, history) == []) == is_last
