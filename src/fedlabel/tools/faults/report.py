"""The result of a fault run: its violations, how much it exercised, and what each fault cost."""

from collections import Counter
from collections.abc import Iterable, Sequence

import msgspec

from fedlabel.core.accounting import FULL_WEIGHT
from fedlabel.core.entries import Abort
from fedlabel.tools.faults import history as events
from fedlabel.tools.faults.catalog import PROCEDURES
from fedlabel.tools.faults.checker import Violation, check_client_failures, check_promises
from fedlabel.tools.faults.checks.assignments import count_daily_assignments, count_daily_claims
from fedlabel.tools.faults.checks.availability import count_labeled_frames
from fedlabel.tools.faults.evidence import Evidence
from fedlabel.tools.faults.history import Event, Fault, Operation, select_events

_MAX_PRINTED_VIOLATION_COUNT = 20


class FaultCost(msgspec.Struct, frozen=True):
    """The longest operations that overlapped any fault of one kind, with all their retries."""

    fault_count: int
    max_round_seconds: float
    max_labeling_seconds: float
    """Of a claim or a save at the site that was hit, or at any site if no site was hit."""
    saved_label_count: int


class FaultReport(msgspec.Struct, frozen=True):
    violations: list[Violation]
    counts: dict[str, int]
    costs: dict[str, FaultCost]


def _list_rounds(history: Sequence[Event]) -> dict[int, Operation]:
    """Return each round's interval, from its first request to its last answer."""
    rounds: dict[int, Operation] = {}
    for read in select_events(history, events.RoundRead):
        if read.round_index < next(reversed(rounds), 0):
            continue  # A lost alliance store starts an old round again.
        start_time = rounds.get(read.round_index, read).start_time
        rounds[read.round_index] = Operation(start_time, read.end_time)
    return rounds


def _find_max_seconds(operations: Iterable[Operation], fault: Fault) -> float:
    durations = (item.end_time - item.start_time for item in operations if item.overlaps(fault))
    return round(max(durations, default=0.0), 2)


def _measure_costs(history: Sequence[Event]) -> dict[str, FaultCost]:
    rounds = _list_rounds(history).values()
    labeling = [item for item in history if isinstance(item, events.Claim | events.LabelSave)]
    costs: dict[str, FaultCost] = {}
    for fault in select_events(history, Fault):
        local = [item for item in labeling if fault.site in (None, item.site)]
        saved_count = sum(
            fault.start_time < save.start_time and save.end_time < fault.end_time
            for save in select_events(local, events.LabelSave)
        )
        cost = costs.get(fault.kind, FaultCost(0, 0.0, 0.0, 0))
        costs[fault.kind] = FaultCost(
            cost.fault_count + 1,
            max(cost.max_round_seconds, _find_max_seconds(rounds, fault)),
            max(cost.max_labeling_seconds, _find_max_seconds(local, fault)),
            cost.saved_label_count + saved_count,
        )
    return dict(sorted(costs.items()))


def _count_coverage(evidence: Evidence, history: Sequence[Event]) -> dict[str, int]:
    saves = select_events(history, events.LabelSave)
    messages = Counter(select_events(history, events.SentMessage))
    faults, commands = select_events(history, Fault), select_events(history, events.Command)
    partitions = [fault for fault in faults if fault.is_site_cut_off]
    transitions = evidence.transitions
    publications = [item for item in transitions if item.published_version]
    paddings = Counter(item.committed_query.padding for item in transitions if item.committed_query)
    draws = [item for name in evidence.sites for item in evidence.list_draws(name)]
    weights = [weight for item in draws for weight in item.draw.weights.tolist()]
    return {
        "faults": len(faults),
        "procedures": sum(fault.kind in PROCEDURES for fault in faults),
        "commands": len(commands),
        "killed_commands": sum(command.was_killed for command in commands),
        "site_partitions": len(partitions),
        "partitions_with_queued_frames": sum(fault.queued_count > 0 for fault in partitions),
        "frames_labeled_in_partitions": sum(
            count_labeled_frames(history, fault) for fault in partitions
        ),
        "rounds": len(_list_rounds(history)),
        "draws_with_fillers": paddings["fillers"],
        "draws_with_blanks": paddings["blanks"],
        "manual_draws": paddings["none"],
        "discarded_units": weights.count(0),
        "full_weight_slots": weights.count(FULL_WEIGHT),
        "skipped_imports": len(select_events(history, events.SkippedImport)),
        "aborted_rounds": sum(isinstance(item.entry.action, Abort) for item in transitions),
        "rounds_without_a_site": len(
            {item.round_index for item in transitions if item.omitted_sites}
        ),
        "versions": len(publications),
        "timed_batches": sum(item.before.batch.is_timed for item in publications),
        "midnights_within_rounds": sum(
            not item.entry.opening and item.before.budget.day != item.after.budget.day
            for item in transitions
        ),
        "labels": len({(save.site, save.assignment_id) for save in saves}),
        "imports_and_corrections": sum(bool(save.features) for save in saves),
        "uploads": len(
            {(item.site, item.batch_id) for item in select_events(history, events.Upload)}
        ),
        "model_reads": len(select_events(history, events.ModelRead)),
        "messages": len(messages),
        "resent_messages": messages.total() - len(messages),
        "max_daily_assignments": max(count_daily_assignments(evidence).values(), default=0),
        "max_daily_claims": max(count_daily_claims(evidence, history).values(), default=0),
    }


def create_report(evidence: Evidence | None, history: Sequence[Event]) -> FaultReport:
    """`evidence` is `None` after a stall, which `history` records as a violation."""
    if evidence is None:
        return FaultReport(check_client_failures(history), {}, _measure_costs(history))
    counts = _count_coverage(evidence, history)
    return FaultReport(check_promises(evidence, history), counts, _measure_costs(history))


def format_report(report: FaultReport) -> str:
    lines = [f"{'fault':26} count  longest round  longest claim or save  labels saved"]
    lines += [
        f"{name:26} {cost.fault_count:5} {cost.max_round_seconds:12.2f} s "
        f"{cost.max_labeling_seconds:20.2f} s {cost.saved_label_count:13}"
        for name, cost in report.costs.items()
    ]
    lines += ["", *(f"{name.replace('_', ' ')}: {count}" for name, count in report.counts.items())]
    lines += ["", f"violations: {len(report.violations)}"]
    violations = report.violations[:_MAX_PRINTED_VIOLATION_COUNT]
    return "\n".join(lines + [f"{item.promise}: {item.message}" for item in violations])
