"""P1: an acknowledged label is never lost and enters the models. Nor is a frame lost."""

import bisect
import itertools
import math
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence

from fedlabel.services.site.labels.events import Assignment
from fedlabel.tools.faults.checks.training import TrainingReplay
from fedlabel.tools.faults.evidence import Evidence
from fedlabel.tools.faults.history import (
    Erasure,
    Event,
    Fault,
    LabelSave,
    RoundRead,
    SiteRestore,
    Upload,
    list_erased_assignments,
    list_losable_ids,
    select_events,
)


def check_durability(evidence: Evidence, history: Sequence[Event]) -> Iterator[str]:
    training = TrainingReplay(evidence.transitions, history)
    yield from training.check_sums(evidence)
    versions = _VersionCheck(evidence, history, training)
    restores, faults = select_events(history, SiteRestore), select_events(history, Fault)
    erased = list_erased_assignments(history)
    for erasure in select_events(history, Erasure):
        yield from versions.check_erasure(erasure)
    for (site, assignment_id), saves in _group_saves(history).items():
        durable = [save for save in saves if _is_durable(save, restores, faults)]
        assignment = evidence.sites[site].assignments.get(assignment_id)
        name = f"the acknowledged label of assignment {assignment_id} at {site}"
        if not durable or (site, assignment_id) in erased:
            continue
        if assignment is None or assignment.state not in ("labeled", "unlabelable", "other_defect"):
            yield f"{name} is lost"
        elif assignment.label not in _list_possible_labels(saves, durable):
            yield f"{name} changed from {durable[-1].label} to {assignment.label}"
        elif assignment.label is not None:
            save = next((item for item in durable if item.label == assignment.label), durable[-1])
            if save.label is None:  # Its correction has survived a restore.
                save = [item for item in saves if item.label == assignment.label][-1]
            yield from (f"{name} {text}" for text in versions.check_label(save, assignment, saves))
    yield from _check_uploads(select_events(history, Upload))


def _group_saves(history: Sequence[Event]) -> dict[tuple[str, str], list[LabelSave]]:
    groups = defaultdict[tuple[str, str], list[LabelSave]](list)
    for save in sorted(select_events(history, LabelSave), key=lambda save: save.end_time):
        groups[save.site, save.assignment_id].append(save)
    return groups


def _list_possible_labels(saves: list[LabelSave], durable: list[LabelSave]) -> list[int | None]:
    """A durable save overwrites those that ended before it began. An operator's also overwrites
    an expert's that overlaps it.
    """
    last_start_time = max(save.start_time for save in durable)
    operator_labels = {save.label for save in saves if save.features}
    if any(save.label in operator_labels and save.end_time >= last_start_time for save in durable):
        saves = [save for save in saves if save.label in operator_labels]
    return [save.label for save in saves if save.end_time >= last_start_time]


def _is_durable(save: LabelSave, restores: Sequence[SiteRestore], faults: Sequence[Fault]) -> bool:
    """A save after a backup may be lost only with the workers, or if a fault hit one meanwhile."""
    losses = [item for item in restores if item.site == save.site and item.overlaps(save)]
    nodes = (node for fault in faults if fault.overlaps(save) for node in fault.nodes)
    is_lost = bool(losses) and (
        not all(item.has_event_copies for item in losses)
        or any(node.startswith(f"{save.site}-worker-") for node in nodes)
    )
    return save.is_acknowledged and not is_lost


class _VersionCheck:
    def __init__(
        self, evidence: Evidence, history: Sequence[Event], training: TrainingReplay
    ) -> None:
        self._evidence = evidence
        self._trained_versions = training.trained_versions
        self._find_due_version = _create_version_bound(evidence, history)
        self._restores = select_events(history, SiteRestore)
        self._losable_ids = {name: list_losable_ids(history, name) for name in evidence.sites}
        self._received_versions = {
            name: {item.published_version for item in evidence.list_received(name)}
            for name in evidence.sites
        }

    def check_erasure(self, erasure: Erasure) -> Iterator[str]:
        due_version = self._find_due_version(erasure) or math.inf
        for (site, assignment_id, _), versions in self._trained_versions.items():
            is_erased = (site, assignment_id) == (erasure.site, erasure.assignment_id)
            if is_erased and max(versions, default=0) >= due_version:
                yield f"{site} trained on assignment {assignment_id} after its erasure"

    def _may_be_retired(self, save: LabelSave) -> bool:
        """Only a restore retires a unit, and only one that the replaced store held."""
        earlier = self._evidence.sites[save.site].generations[:-1]
        return any(save.assignment_id in generation.assignments for generation in earlier)

    def check_label(
        self, save: LabelSave, assignment: Assignment, saves: Sequence[LabelSave]
    ) -> Iterator[str]:
        """`save` is the one that must have entered the models, and `saves` are all."""
        site, reported = save.site, assignment.first_model_version
        if assignment.is_retired and self._may_be_retired(save):
            return
        first_time = (saves[0] if assignment.round_index is None else save).end_time
        is_restored = any(r.site == site and r.end_time > first_time for r in self._restores)
        # A restore may have lost a replacement that had been trained on.
        labels = {item.label for item in saves} if is_restored else {assignment.label}
        versions = [self._trained_versions[site, save.assignment_id, label] for label in labels]
        version = min(itertools.chain(*versions), default=math.inf)
        due_version, received = self._find_due_version(save), self._received_versions[site]
        is_evicted = self._evidence.sites[site].is_evicted
        has_lost_label = self._evidence.sites[site].has_lost_label(
            assignment, self._losable_ids[site]
        )
        if has_lost_label and not is_restored:  # The earliest version may be the lost label's.
            if reported is None and (is_evicted or not due_version):
                return
            if reported is not None and reported in versions[0]:
                version = reported
        if due_version and version > due_version and (due_version in received or not is_evicted):
            yield f"is missing from version {due_version}"
        elif is_restored:  # The site may not know of the first version, and report a later one.
            if (reported or math.inf) < version or (due_version and not (reported or is_evicted)):
                yield f"reports version {reported}, not {version} or a later one"
        elif reported != version and (reported or version in received):
            yield f"reports version {reported}, not {version}"


def _create_version_bound(
    evidence: Evidence, history: Sequence[Event]
) -> Callable[[LabelSave | Erasure], int | None]:
    """Return a function from a save to the first version of a later round with its site."""
    reads = sorted(select_events(history, RoundRead), key=lambda read: read.start_time)
    # A rolled-back alliance store reports old rounds.
    indexes = itertools.accumulate((read.round_index for read in reads), max)
    running = [
        (read.start_time, index)
        for read, index in zip(reads, indexes, strict=True)
        if read.state == "running"
    ]
    site_publications = {name: evidence.list_due_publications(name) for name in evidence.sites}

    def find_due_version(save: LabelSave | Erasure) -> int | None:
        read_index = bisect.bisect_right(running, save.end_time, key=lambda read: read[0])
        if read_index == len(running):
            return None
        running_round, publications = running[read_index][1], site_publications[save.site]
        index = bisect.bisect_right(publications, running_round, key=lambda item: item.round_index)
        return publications[index].published_version if index < len(publications) else None

    return find_due_version


def _check_uploads(uploads: Sequence[Upload]) -> Iterator[str]:
    """A site that accepts the frames of an acknowledged upload again must have lost them."""
    first_end_times: dict[tuple[str, int], float] = {}
    for upload in sorted(uploads, key=lambda upload: upload.end_time):
        first_end_time = first_end_times.setdefault((upload.site, upload.batch_id), upload.end_time)
        if upload.start_time > first_end_time and upload.accepted_count:
            yield f"{upload.site} lost {upload.accepted_count} frames of upload {upload.batch_id}"
