"""P4: versions only move forward, follow from the opened sums, and list their rounds and sites."""

from collections.abc import Iterator, Sequence

import numpy as np

from fedlabel.core import codec
from fedlabel.learning.settings import export_classifier
from fedlabel.services.protocol.entries import Closing
from fedlabel.services.protocol.plugins import compute_learner_changes
from fedlabel.tools.faults.checks.ordering import find_regressions
from fedlabel.tools.faults.checks.replay import Transition
from fedlabel.tools.faults.evidence import Evidence
from fedlabel.tools.faults.history import Event, ModelRead, RoundRead, select_events


def check_models(
    evidence: Evidence, transitions: Sequence[Transition], history: Sequence[Event]
) -> Iterator[str]:
    reads = select_events(history, ModelRead)
    for earlier, later in find_regressions(reads, lambda read: read.version):
        yield (
            f"{later.site} returned version {later.version} "
            f"after {earlier.site} had returned version {earlier.version}"
        )
    yield from _check_lineages(transitions, reads)
    yield from _check_round_outcomes(transitions, select_events(history, RoundRead))
    yield from _check_classifiers(evidence, transitions)


def _check_lineages(transitions: Sequence[Transition], reads: Sequence[ModelRead]) -> Iterator[str]:
    included_rounds: list[int] = []
    included_sites: set[str] = set()
    expected: dict[int, tuple[tuple[int, ...], set[str]]] = {0: ((), set())}
    for transition in transitions:
        action = transition.entry.action
        if isinstance(action, Closing) and action.state == "committed":
            included_rounds.append(transition.round_index)
            included_sites.update(transition.site_names)
        if version := transition.published_version:
            expected[version] = tuple(included_rounds), set(included_sites)
    for read in reads:
        if expected.get(read.version) != (read.rounds, set(read.sites)):
            yield f"{read.site} listed rounds or sites for version {read.version} unlike the log's"


def _check_round_outcomes(
    transitions: Sequence[Transition], reads: Sequence[RoundRead]
) -> Iterator[str]:
    outcomes = {
        transition.round_index: action.state
        for transition in transitions
        if isinstance(action := transition.entry.action, Closing)
    }
    for read in reads:
        if read.state not in ("running", outcomes.get(read.round_index)):
            yield f"round {read.round_index} was reported as {read.state}, unlike in the log"


def _check_classifiers(evidence: Evidence, transitions: Sequence[Transition]) -> Iterator[str]:
    for transition in transitions:
        entry = transition.entry
        changes = compute_learner_changes(transition.before, entry)
        if changes.keys() != entry.learner_changes.keys() or not all(
            np.allclose(array, entry.learner_changes[name]) for name, array in changes.items()
        ):
            yield f"the model in entry {entry.index} does not follow from the opened sum"
        if version := transition.published_version:
            digest = codec.compute_digest(export_classifier(transition.after))
            for name, site in evidence.sites.items():
                stored = site.classifier_digests.get(version)
                is_due = name in transition.site_names and not site.may_lack_entry(entry.index)
                if stored != digest and (stored or is_due):
                    yield f"version {version} at {name} is not the model that the log publishes"
