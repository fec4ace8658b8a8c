"""P1: an acknowledged label is never lost and enters the models. Nor is a frame lost."""

import bisect
import math
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence

import numpy as np

from fedlabel.core.mechanisms.sums import LabelQuery
from fedlabel.services.site.assignments import Assignment
from fedlabel.tools.faults.checks.replay import Transition
from fedlabel.tools.faults.checks.training import TrainedLabel, TrainingReplay
from fedlabel.tools.faults.evidence import Evidence, SiteEvidence
from fedlabel.tools.faults.history import (
    Claim,
    Event,
    LabelSave,
    RoundRead,
    SiteRestore,
    Upload,
    select_events,
)


def check_durability(
    evidence: Evidence, transitions: Sequence[Transition], history: Sequence[Event]
) -> Iterator[str]:
    training = TrainingReplay(evidence)
    yield from training.check_sums(transitions)
    latest_version = transitions[-1].after.lineage.version
    find_due_version = _create_version_bound(transitions, history)
    claims = {(claim.site, claim.assignment_id): claim for claim in select_events(history, Claim)}
    restores = select_events(history, SiteRestore)
    abandoned_versions = _list_abandoned_versions(transitions)
    for key, saves in _group_acknowledged_saves(history).items():
        site, trained, save = evidence.sites[key[0]], training.labels.get(key), saves[0]
        assignment = site.assignments.get(key[1])
        backup_times = [
            item.start_time
            for item in restores
            if item.site == save.site and save.start_time <= item.end_time
        ]
        first_backup_time = min(backup_times, default=math.inf)
        name = f"the acknowledged label of assignment {key[1]} at {key[0]}"
        if assignment is None or assignment.state not in ("labeled", "unlabelable"):
            if save.end_time < first_backup_time:
                yield f"{name} is lost"
        elif assignment.label not in [save.label for save in saves]:
            yield f"{name} changed from {save.label} to {assignment.label}"
        elif trained and not _is_trained_as_saved(trained, assignment, claims.get(key)):
            yield f"{name} was trained on with another class or other features"
        elif save.end_time < first_backup_time:
            version = trained.first_version if trained else None
            version = version if version and version <= latest_version else None
            due_version = None if save.label is None else find_due_version(save)
            reported = assignment.first_model_version
            is_retired = assignment.is_retired and bool(backup_times)
            # A restored site must not repeat a label that may have paid for an abandoned sum.
            if due_version and is_retired and {due_version, due_version - 1} & abandoned_versions:
                due_version = None
            if due_version and (version is None or version > due_version):
                yield f"{name} is missing from version {due_version}"
            elif reported != version and (
                reported
                or (
                    not is_retired
                    and _has_received(site, save.site, transitions, version, bool(backup_times))
                )
            ):
                yield f"{name} reports version {reported}, not {version}"
    yield from _check_uploads(select_events(history, Upload))


def _list_abandoned_versions(transitions: Sequence[Transition]) -> set[int]:
    """Return the versions for which a sum over labels was started but never opened."""
    return {
        item.before.lineage.version + 1
        for item in transitions
        if isinstance(item.before.pending_query, LabelQuery) and not len(item.entry.total)
    }


def _has_received(
    site: SiteEvidence,
    site_name: str,
    transitions: Sequence[Transition],
    version: int | None,
    is_restored: bool,
) -> bool:
    """Return whether `version` must have reached the site, which may have left before."""
    return not (is_restored and site.is_evicted) and any(
        item.published_version == version
        and site_name in item.site_names
        and not site.may_lack_entry(item.entry.index)
        for item in transitions
    )


def _group_acknowledged_saves(history: Sequence[Event]) -> dict[tuple[str, str], list[LabelSave]]:
    """Return each assignment's last acknowledged save, then the later, unanswered ones."""
    acknowledged, unknown = {}, defaultdict[tuple[str, str], list[LabelSave]](list)
    for save in sorted(select_events(history, LabelSave), key=lambda save: save.end_time):
        if save.is_acknowledged:
            acknowledged[save.site, save.assignment_id] = save
            unknown[save.site, save.assignment_id] = []
        else:
            unknown[save.site, save.assignment_id].append(save)
    return {key: [save, *unknown[key]] for key, save in acknowledged.items()}


def _is_trained_as_saved(trained: TrainedLabel, saved: Assignment, claim: Claim | None) -> bool:
    shown_features = claim.features if claim and claim.features else trained.features
    return trained.label == saved.label and np.array_equal(trained.features, shown_features)


def _create_version_bound(
    transitions: Sequence[Transition], history: Sequence[Event]
) -> Callable[[LabelSave], int | None]:
    """Return a function from a save to the first version of a later round that has its site."""
    reads = sorted(
        (read.start_time, read.round_index)
        for read in select_events(history, RoundRead)
        if read.state == "running"
    )
    publications = [item for item in transitions if item.published_version]

    def find_due_version(save: LabelSave) -> int | None:
        read_index = bisect.bisect_right(reads, save.end_time, key=lambda read: read[0])
        if read_index == len(reads):
            return None
        running_round = reads[read_index][1]
        index = bisect.bisect_right(publications, running_round, key=lambda item: item.round_index)
        is_due = index < len(publications) and save.site in publications[index].site_names
        return publications[index].published_version if is_due else None

    return find_due_version


def _check_uploads(uploads: Sequence[Upload]) -> Iterator[str]:
    """A site that accepts the frames of an acknowledged upload again must have lost them."""
    first_end_times: dict[tuple[str, int], float] = {}
    for upload in sorted(uploads, key=lambda upload: upload.end_time):
        first_end_time = first_end_times.setdefault((upload.site, upload.batch_id), upload.end_time)
        if upload.start_time > first_end_time and upload.accepted_count:
            yield f"{upload.site} lost {upload.accepted_count} frames of upload {upload.batch_id}"
