"""Each unit is drawn once, and the assignments are exactly the slots of the stored draws."""

from collections import Counter
from collections.abc import Iterator, Sequence

from fedlabel.core.accounting import FULL_WEIGHT
from fedlabel.core.mechanisms.draw import SiteSlots
from fedlabel.services.site.labels.events import format_assignment_id
from fedlabel.storage.pool.interface import Frame
from fedlabel.tools.faults.evidence import CommittedDraw, Evidence, index_weights
from fedlabel.tools.faults.history import (
    Cancellation,
    Claim,
    Event,
    LabelSave,
    RoundRead,
    SiteRestore,
    SkippedImport,
    StatedWeight,
    list_erased_assignments,
    list_losable_ids,
    select_events,
)

_NO_SLOTS = SiteSlots(0, 0, 0)
"""The plan of a site that still has slots of an earlier batch."""


def check_draws(evidence: Evidence, history: Sequence[Event]) -> Iterator[str]:
    for name, site in evidence.sites.items():
        draws = evidence.list_draws(name)
        counts = Counter(
            frame.group_id for item in draws for frame in item.frames if frame.group_id
        )
        counts.update(key for item in draws for key in index_weights(item.draw))
        yield from (f"{name} drew unit {key} {n} times" for key, n in counts.items() if n > 1)
        for item in draws:
            yield from _check_slots(name, item)
        yield from _check_assignments(evidence, name, history)
        yield from _check_stated_weights(evidence, name, history)
        yield from _check_imported_slots(evidence, name, history)
        padded = (draw for draw in site.list_stored_draws() if draw.is_padded)
        padded_ids = {key for draw in padded for key in index_weights(draw)}
        for skip in select_events(history, SkippedImport):
            if skip.site == name and skip.assignment_id not in padded_ids:
                yield f"an import at {name} skipped unit {skip.assignment_id}, which no draw holds"


def _check_slots(name: str, item: CommittedDraw) -> Iterator[str]:
    """Compare the site's private draw with its public plan."""
    draw, plan = item.draw, item.query.sites.get(name, _NO_SLOTS)
    prefix = f"the draw of round {item.step.round_index} at {name}"
    count, rows = len(draw.slot_rows), draw.slot_rows[draw.slot_rows >= 0].tolist()
    if count > plan.slot_count or (item.query.padding == "blanks" and count < plan.slot_count):
        yield f"{prefix} has {count} slots instead of {plan.slot_count}"
    if sorted(rows) != draw.weights.nonzero()[0].tolist():
        yield f"{prefix} does not have one slot for each unit with a weight"
    if weights := set(draw.weights.tolist()) - {0, plan.filler_weight, FULL_WEIGHT}:
        yield f"{prefix} has the unplanned weights {sorted(weights)}"


def _check_stated_weights(evidence: Evidence, name: str, history: Sequence[Event]) -> Iterator[str]:
    """`TrainingReplay` recomputes the sums with the same weights."""
    weights = evidence.index_weights(name)
    for item in select_events(history, StatedWeight):
        expected = weights.get(item.assignment_id, FULL_WEIGHT) / FULL_WEIGHT
        if item.site == name and item.weight != expected:
            yield (
                f"{name} told a client that {item.assignment_id} has the weight {item.weight}, "
                f"but it trains with {expected}"
            )


def _check_imported_slots(evidence: Evidence, name: str, history: Sequence[Event]) -> Iterator[str]:
    """An import skips an unclaimed unit of a padded draw, unless its pick was cancelled."""
    cancellations = (item for item in history if isinstance(item, Cancellation | SiteRestore))
    cancel_times = [item.end_time for item in cancellations if item.site == name]
    reads = select_events(history, RoundRead)
    imported_ids = {
        item.assignment_id
        for item in evidence.sites[name].list_all_assignments()
        if item.round_index is not None and item.label is not None and item.claimed_at is None
    }
    for item in (item for item in evidence.list_draws(name) if item.draw.is_padded):
        round_index = item.step.round_index
        # The draw follows the first read of the previous round.
        start_times = (read.start_time for read in reads if read.round_index == round_index - 1)
        start_time = min(start_times, default=0.0)
        if not any(time >= start_time for time in cancel_times):
            for key in imported_ids.intersection(index_weights(item.draw)):
                yield f"an import at {name} took the unclaimed slot of {key} in round {round_index}"


def _check_assignments(evidence: Evidence, name: str, history: Sequence[Event]) -> Iterator[str]:
    erased, losable_ids = list_erased_assignments(history), list_losable_ids(history, name)
    saves = (save for save in select_events(history, LabelSave) if save.site == name)
    imported_frames = {(save.assignment_id, save.features) for save in saves if save.features}
    claimed_ids = {
        item.assignment_id for item in select_events(history, Claim) if item.site == name
    }

    def identify_frame(frame: Frame) -> str:
        assignment_id = format_assignment_id(frame.unit)
        return assignment_id if (name, assignment_id) in erased else frame.frame_id

    received = {item.entry.index for item in evidence.list_received(name)}
    released, drawn_frames, weights = {}, {}, evidence.index_weights(name)
    for item in evidence.list_draws(name):
        step, allowance = item.step, item.query.sites.get(name, _NO_SLOTS).claim_allowance
        for index, row in enumerate(row for row in item.draw.slot_rows.tolist() if row >= 0):
            day = item.query.day + index // allowance
            drawn_frames[item.frames[row].unit] = item.frames[row]
            released[identify_frame(item.frames[row]), step.round_index, day] = step.entry.index
    assigned, stored = set(), evidence.sites[name].list_all_assignments()
    tombstone_ids = {item.assignment_id for item in stored if item.state == "erased"}
    tombstone_ids &= {assignment_id for site, assignment_id in erased if site == name}
    for record in stored:
        if record.round_index is not None and record.budget_day is not None:
            frame = record.frame
            if (
                record.is_imported
                and (
                    record.assignment_id not in claimed_ids
                    or evidence.sites[name].has_lost_label(record, losable_ids)
                )
                and (record.assignment_id, tuple(frame.features.tolist())) in imported_frames
            ):
                frame = drawn_frames.get(frame.unit, frame)  # An import may name another frame.
            assigned.add((identify_frame(frame), record.round_index, record.budget_day))
        expected = weights.get(record.assignment_id, FULL_WEIGHT)
        if record.weight != expected and record.state != "erased":
            yield (
                f"assignment {record.assignment_id} at {name} states the weight {record.weight}, "
                f"but its draw gave it {expected}"
            )
    for frame_id, round_index, day in released.keys() - assigned:
        # An erasure before the commit makes the slot a blank.
        if released[frame_id, round_index, day] in received and frame_id not in tombstone_ids:
            yield f"{name} lost frame {frame_id}, which round {round_index} released"
    for frame_id, round_index, day in assigned - released.keys():
        yield f"{name} assigned {frame_id}, which round {round_index} did not release on day {day}"
