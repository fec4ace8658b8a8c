"""Each check fails on a correct run whose history or records were altered."""

import asyncio
import copy
from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

from fedlabel.core.accounting import Purpose, compute_budgets
from fedlabel.core.ledger import Contribution, Ledger
from fedlabel.core.mechanisms.sums import LabelQuery
from fedlabel.core.state import PublicState
from fedlabel.learning.settings import get_learner
from fedlabel.services.site.labels.assignments import iterate_assignments
from fedlabel.services.site.labels.corrections import Correction, correct_label
from fedlabel.services.site.rounds import label_sums
from fedlabel.services.site.rounds.records import SnapshotRecord
from fedlabel.tools.faults.checker import check_promises
from fedlabel.tools.faults.evidence import Generation
from fedlabel.tools.faults.history import (
    Cancellation,
    Claim,
    Erasure,
    Fault,
    LabelSave,
    ModelRead,
    PrivacyRead,
    Refusal,
    RefusalPeriod,
    RosterChange,
    SentMessage,
    SentReply,
    SiteRestore,
    SkippedImport,
    StatedWeight,
    Upload,
    select_events,
)
from fedlabel.tools.faults.schedules import runner
from fedlabel.tools.faults.schedules.injection import Schedule
from fedlabel.tools.faults.schedules.variants import VARIANTS
from fedlabel.tools.faults.schedules.workload import Workload

SITE = "large"
LATER = 1e12


def record_run():
    """Return the violations, the evidence and the history of a schedule without faults."""
    with mock.patch.object(runner, "check_promises", wraps=check_promises) as check:
        violations = runner.run_schedule(Schedule(0, {})).violations
    return violations, *check.call_args.args


@pytest.fixture(scope="module")
def correct_run():
    violations, evidence, history = record_run()
    assert violations == []
    return evidence, history


def find_published(site):
    return next(item for item in site.assignments.values() if item.first_model_version)


def alter_assignment(**changes):
    def alter(site, _):
        assignment = find_published(site)
        site.assignments[assignment.assignment_id] = replace(assignment, **changes)

    return alter


def alter_label_steps(transform):
    def alter(site, _):
        records = site.generations[0].records
        for index, record in enumerate(records):
            if pairs := record.list_paid_queries():
                first, *others = [
                    transform(paid) if isinstance(query, LabelQuery) else paid
                    for query, paid in pairs
                ]
                paid = Contribution(parts=(first, *others)) if others else first
                records[index] = replace(record, contribution=paid)

    return alter


def repeat_generation(site, _):
    """Each generation stays within the cap, but their sum does not."""
    first = site.generations[0]
    records = [SnapshotRecord(PublicState(), Ledger()), *first.records]
    site.generations.append(Generation(records, first.assignments, first.unit_sequences))


def repeat_generation_that_spends_half(site, history):
    """Each label pays 51% of its budget for training in its first step, and no more."""
    budgets, paid_units = compute_budgets(VARIANTS["basic"].create_federation().privacy), []
    charge = int(0.51 * budgets[Purpose.TRAINING])

    def charge_new_labels(paid):
        is_new = ~np.isin(paid.units, np.array(paid_units, np.uint64))
        paid_units.extend(paid.units)
        return replace(paid, charges=is_new * charge)

    alter_label_steps(charge_new_labels)(site, history)
    repeat_generation(site, history)


def alter_draws(transform):
    """`transform` receives each draw and the first one."""

    def alter(site, _):
        records, draws = site.generations[0].records, []
        for index, record in enumerate(records):
            if record.contribution and (draw := record.contribution.draw):
                draws.append(draw)
                paid = Contribution(draw=transform(draw, draws[0]))
                records[index] = replace(record, contribution=paid)

    return alter


def repeat_discarded_unit(draw, first):
    assert draw.weights[-1] == first.weights[-1] == 0
    return replace(draw, units=np.append(draw.units[:-1], first.units[-1]))


def discard_first_unit(draw, _):
    return replace(draw, weights=np.append(0, draw.weights[1:]))


def store_another_draw(site, _):
    """The site has queued the frames of a second attempt, and not those of its record."""
    records = site.generations[0].records
    index = next(index for index, record in enumerate(records) if record.picks)
    picks = [replace(frame, frame_id=f"first-{frame.frame_id}") for frame in records[index].picks]
    records[index] = replace(records[index], picks=picks)


def claim_on_one_day(_, history):
    history[:] = [
        replace(item, start_day=1, end_day=1) if isinstance(item, Claim) else item
        for item in history
    ]


def add_events(*events):
    return lambda _, history: history.extend(events)


def repeat_claim(site, history):
    assignment_id = find_published(site).assignment_id
    claim = next(
        item for item in select_events(history, Claim) if item.assignment_id == assignment_id
    )
    history.append(replace(claim, start_time=LATER, end_time=LATER))


def exceed_budget(site, _):
    for key in map(str, range(200)):
        site.assignments[key] = replace(find_published(site), assignment_id=key)


def change_roster(_, history):
    (roster,) = select_events(history, RosterChange)
    history[history.index(roster)] = RosterChange((*roster.sites, "absent"))


def cut_off_site(*events):
    fault = Fault(LATER, LATER + 10, "partition", SITE, is_site_cut_off=True, queued_count=1)
    return add_events(fault, *events)


ALTERATIONS = {
    "is lost": alter_assignment(state="claimed"),
    "changed from": alter_assignment(label=7),
    "reports version 99": alter_assignment(first_model_version=99),
    "reports version None": alter_assignment(first_model_version=None),
    "is missing from version": alter_label_steps(lambda _: Contribution()),
    "lost 2 frames": add_events(Upload(0, 1, SITE, -1, 5), Upload(2, 3, SITE, -1, 2)),
    "sent again after its label": repeat_claim,
    "without a matching stored assignment": alter_assignment(expert="other"),
    "did not release on day 1": alter_assignment(budget_day=1),
    "but the budget is": exceed_budget,
    "was charged 2 times": lambda site, _: site.generations[0].records.append(
        site.list_entry_records()[1]
    ),
    "not the sum of every site's": lambda site, _: site.generations[0].records.pop(0),
    "exceeded its share": alter_label_steps(
        lambda item: replace(item, charges=item.charges + 2**52)
    ),
    "its budget for statistics": repeat_generation,
    "its budget for training": repeat_generation_that_spends_half,
    "its budget for slots": alter_draws(repeat_discarded_unit),
    "lost frame first-": store_another_draw,
    "drew unit": alter_draws(repeat_discarded_unit),
    "the discarded unit": alter_draws(discard_first_unit),
    "one slot for each unit with a weight": alter_draws(discard_first_unit),
    "slots instead of": alter_draws(
        lambda draw, _: replace(draw, slot_rows=np.append(draw.slot_rows, -1))
    ),
    "unplanned weights": alter_draws(lambda draw, _: replace(draw, weights=draw.weights // 2)),
    "states the weight 1,": alter_assignment(weight=1),
    "has the weight 0.5, but": lambda site, history: history.append(
        StatedWeight(SITE, find_published(site).assignment_id, 0.5)
    ),
    "took the unclaimed slot": alter_assignment(claimed_at=None, is_imported=True),
    "frames on day 1, but": claim_on_one_day,
    "which no draw holds": add_events(SkippedImport(0, 1, SITE, "0" * 16)),
    "but spent": add_events(PrivacyRead(0, LATER, SITE, 1.0, is_final=True)),
    "refused a valid request": add_events(RefusalPeriod(0, 1, SITE), Refusal(2, 3, SITE, "409")),
    "no operator installed": change_roster,
    "ignores the last installed roster": add_events(RosterChange((SITE, "a", "b"))),
    "above its cap": add_events(PrivacyRead(LATER, LATER, SITE, 8.1)),
    "fell from": add_events(PrivacyRead(0, 1, SITE, 2.0), PrivacyRead(2, 3, SITE, 1.0)),
    "had returned version": add_events(ModelRead(LATER, LATER, SITE, 0)),
    "listed rounds or sites": add_events(ModelRead(0, LATER, SITE, 1, (0,), (SITE,))),
    "not the model that the log publishes": lambda site, _: site.classifier_digests.clear(),
    "showed the status failed": add_events(SentReply(SITE, 3, "failed", False, 100)),
    "answered entry 2 with 7 bytes": add_events(SentReply(SITE, 3, "ok", True, 7)),
    "after its erasure": lambda site, history: history.append(
        Erasure(-2, -1, SITE, find_published(site).assignment_id)
    ),
    "answered no claim": cut_off_site(),
    "withheld its queued frames": cut_off_site(Claim(LATER + 8, LATER + 9, SITE, "expert")),
    "saved no label": cut_off_site(
        Claim(LATER + 8, LATER + 9, SITE, "expert", "assignment"),
        LabelSave(LATER + 8, LATER + 9, SITE, "import", 0),
    ),
}


@pytest.mark.parametrize("expected_text", ALTERATIONS)
def test_an_alteration_is_reported(correct_run, expected_text):
    evidence, history = copy.deepcopy(correct_run)
    ALTERATIONS[expected_text](evidence.sites[SITE], history)
    assert any(expected_text in item.message for item in check_promises(evidence, history))


@pytest.fixture(scope="module")
def reduced_budget_run():
    create_labels = Ledger.create_labels

    def create_labels_with_half_the_budget(*arguments, **keywords):
        accounts = create_labels(*arguments, **keywords)
        return replace(accounts, limits=accounts.limits // 2)

    with mock.patch.object(Ledger, "create_labels", create_labels_with_half_the_budget):
        return record_run()[1:]


def list_reduced_ids(evidence, history):
    messages = [item.message for item in check_promises(evidence, history)]
    return {text.split()[3] for text in messages if "less than the training budget" in text}


def test_a_label_whose_budget_was_taken_away_is_reported(reduced_budget_run):
    assert list_reduced_ids(*reduced_budget_run)


def test_a_cancellation_exempts_no_label(reduced_budget_run):
    """A cancellation lets a site refuse answers, and never lets it reduce a label's budget."""
    evidence, history = reduced_budget_run
    expected = list_reduced_ids(evidence, history)
    assert {
        key for key, item in evidence.sites[SITE].assignments.items() if item.first_model_version
    } <= expected
    assert list_reduced_ids(evidence, [*history, RefusalPeriod(0, LATER, SITE)]) == expected


def test_a_label_that_the_site_calls_untrainable_is_still_due(correct_run):
    evidence, history = copy.deepcopy(correct_run)
    site = evidence.sites[SITE]
    for key, item in site.assignments.items():
        site.assignments[key] = replace(item, is_retired=True)
    alter_label_steps(lambda _: Contribution())(site, history)
    messages = [item.message for item in check_promises(evidence, history)]
    assert any(f"{SITE} is missing from version" in text for text in messages)


def test_a_restore_exempts_no_label_that_trained_before_it(reduced_budget_run):
    evidence, history = reduced_budget_run
    expected = list_reduced_ids(evidence, history)
    assert list_reduced_ids(evidence, [*history, SiteRestore(LATER, LATER, SITE)]) == expected


@pytest.mark.parametrize("is_ignored", [False, True])
def test_a_correction_with_budget_left_needs_a_non_zero_vector(monkeypatch, is_ignored):
    variant = VARIANTS["basic"]._replace(round_count=4)
    learner_type = type(get_learner(variant.create_federation()))
    wait_for_next_round, corrections = Workload.wait_for_next_round, []
    compute_label_vectors = learner_type.compute_label_vectors

    async def correct_label_and_wait(workload, must_finish):
        store, now = workload._nodes.alliance.sites[SITE].store, asyncio.get_running_loop().time()
        async for item in iterate_assignments(store, ""):
            if item.first_model_version and not corrections:
                key, label = item.assignment_id, 1 - item.label
                corrections.append(await correct_label(store, Correction(key, label, "name", now)))
                workload._nodes.history.append(LabelSave(now, now, SITE, key, label))
        await wait_for_next_round(workload, must_finish)

    def ignore_corrections(learner, state, query, batch):
        is_original = batch.labels == (batch.features[:, 0] > 1)
        blocks = compute_label_vectors(learner, state, query, batch)
        return [block._replace(left=block.left * is_original[:, None]) for block in blocks]

    monkeypatch.setitem(VARIANTS, "basic", variant)
    monkeypatch.setattr(Workload, "wait_for_next_round", correct_label_and_wait)
    if is_ignored:
        monkeypatch.setattr(learner_type, "compute_label_vectors", ignore_corrections)
    violations = runner.run_schedule(Schedule(0, {})).violations
    assert corrections
    assert ["is missing from version" in text for text in violations] == [True] * is_ignored


@pytest.mark.parametrize("is_operator_label_stored", [False, True])
def test_an_operator_overrules_an_overlapping_expert(correct_run, is_operator_label_stored):
    evidence, history = copy.deepcopy(correct_run)
    stored = find_published(evidence.sites[SITE])
    labels = (stored.label, 7) if is_operator_label_stored else (7, stored.label)
    features = tuple(stored.frame.features.tolist())
    history += [
        LabelSave(LATER, LATER + 2, SITE, stored.assignment_id, labels[0], features=features),
        LabelSave(LATER + 1, LATER + 3, SITE, stored.assignment_id, labels[1]),
    ]
    assert (check_promises(evidence, history) == []) == is_operator_label_stored


def test_a_failure_that_only_a_defect_would_cause_is_reported(monkeypatch):
    sum_labels = label_sums.sum_labels

    def fail_for_outliers(public, query, labels, features):
        assert all(row.mean() < 4 for row in features)
        return sum_labels(public, query, labels, features)

    monkeypatch.setattr(label_sums, "sum_labels", fail_for_outliers)
    violations = runner.run_schedule(Schedule(0, {})).violations
    assert ["with defects" in text for text in violations] == [True] * 3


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


@pytest.mark.parametrize("was_sent", [False, True])
def test_a_lost_answer_may_be_replaced_only_if_it_was_never_sent(correct_run, was_sent):
    evidence, history = copy.deepcopy(correct_run)
    site = evidence.sites[SITE]
    first = site.list_entry_records()[0]
    lost = replace(first, message=first.message + 1)
    site.generations.insert(0, Generation([lost]))
    history += [SentMessage.from_reply(SITE, 1, lost.message)] * was_sent
    messages = [item.message for item in check_promises(evidence, history)]
    assert messages == [f"{SITE} was charged 2 times for entry 0"] * was_sent


@pytest.mark.parametrize(
    ("has_event_copies", "node", "fault_time", "is_reported"),
    [
        (False, "server-0", LATER, False),
        (True, "server-0", LATER, True),
        (True, "worker-0", LATER - 1, True),
        (True, "worker-0", LATER, False),
    ],
)
def test_a_restore_may_lose_only_labels_that_no_worker_holds(
    correct_run, has_event_copies, node, fault_time, is_reported
):
    evidence, history = copy.deepcopy(correct_run)
    history += [
        LabelSave(LATER, LATER, SITE, "0" * 16, 1),
        Fault(fault_time, fault_time, "kill", SITE, (f"{SITE}-{node}",)),
        SiteRestore(LATER - 2, LATER + 2, SITE, has_event_copies),
    ]
    assert bool(list_messages(evidence, history, "is lost")) == is_reported


@pytest.mark.parametrize(("site_name", "is_reported"), [(SITE, False), ("small", True)])
def test_an_import_may_take_the_slot_of_a_cancelled_pick(correct_run, site_name, is_reported):
    evidence, history = copy.deepcopy(correct_run)
    ALTERATIONS["took the unclaimed slot"](evidence.sites[SITE], history)
    history.append(Cancellation(LATER, LATER, site_name))
    assert bool(list_messages(evidence, history, "unclaimed slot")) == is_reported


LOSSES = ["no restore", "save before the backup", "lost correction", "lost label"]


def add_earlier_generation(site, history, loss):
    """Give each label at `SITE` an earlier copy with another event, and record `loss`."""
    labeled = {key: item for key, item in site.assignments.items() if item.label is not None}
    copies = {key: replace(item, event_id=item.event_id + 1) for key, item in labeled.items()}
    site.generations.insert(0, Generation(assignments=copies))
    if loss != "no restore":
        history.append(SiteRestore(-10, -5, SITE))
    time = -20 if loss == "save before the backup" else -7
    for key, item in labeled.items():
        history.append(LabelSave(time, time, SITE, key, item.label))
        if loss != "lost correction":
            site.assignments[key] = replace(item, is_imported=True)


def list_messages(evidence, history, text):
    return [item.message for item in check_promises(evidence, history) if text in item.message]


@pytest.fixture(scope="module")
def omitted_label_run():
    read_labels = label_sums.LabelReader._read_labels

    async def omit_odd_units(reader, *arguments):
        labels, features = await read_labels(reader, *arguments)
        mask = (labels.units % 2 == 0) | (reader._site_name != SITE)
        return labels.select_rows(mask), features[mask]

    with mock.patch.object(label_sums.LabelReader, "_read_labels", omit_odd_units):
        return record_run()[1:]


@pytest.mark.parametrize("loss", LOSSES)
def test_a_stored_label_that_a_sum_omits_is_reported(omitted_label_run, loss):
    evidence, history = copy.deepcopy(omitted_label_run)
    expected = list_messages(evidence, history, "the training sum")
    add_earlier_generation(evidence.sites[SITE], history, loss)
    assert list_messages(evidence, history, "the training sum") == expected != []


@pytest.mark.parametrize("loss", ["no restore", "lost correction", "lost label"])
def test_a_wrong_first_version_is_reported_after_a_restore(correct_run, loss):
    """Only a label that was saved before the backup may report any later version."""
    evidence, history = copy.deepcopy(correct_run)
    add_earlier_generation(evidence.sites[SITE], history, loss)
    alter_assignment(first_model_version=99)(evidence.sites[SITE], history)
    assert list_messages(evidence, history, "reports version 99")


@pytest.mark.parametrize("is_recorded", [False, True])
@pytest.mark.parametrize("loss", LOSSES)
def test_only_the_import_of_a_lost_label_may_name_another_frame(correct_run, loss, is_recorded):
    evidence, history = copy.deepcopy(correct_run)
    site = evidence.sites[SITE]
    add_earlier_generation(site, history, loss)
    stored = find_published(site)
    frame = replace(stored.frame, frame_id="other", features=stored.frame.features + 1)
    alter_assignment(frame=frame, expert=None)(site, history)
    features = tuple(frame.features.tolist()) * is_recorded
    history.append(
        LabelSave(LATER, LATER, SITE, stored.assignment_id, stored.label, True, features)
    )
    is_allowed = loss == "lost label" and is_recorded
    assert bool(list_messages(evidence, history, "assigned other,")) != is_allowed
