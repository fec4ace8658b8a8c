"""P4: versions only move forward, follow from the opened sums, and list their rounds and sites."""

from collections import defaultdict
from collections.abc import Iterator, Sequence

from fedlabel.core import codec
from fedlabel.core.entries import Commit, Step
from fedlabel.core.refusals import RefusalError
from fedlabel.learning.planner import verify_plan
from fedlabel.learning.settings import export_classifier
from fedlabel.tools.faults.evidence import Evidence, Transition
from fedlabel.tools.faults.history import (
    Event,
    ModelRead,
    RoundRead,
    find_regressions,
    select_events,
)


def check_models(evidence: Evidence, history: Sequence[Event]) -> Iterator[str]:
    reads = select_events(history, ModelRead)
    for earlier, later in find_regressions(reads, lambda read: read.version):
        yield (
            f"{later.site} returned version {later.version} "
            f"after {earlier.site} had returned version {earlier.version}"
        )
    yield from _check_lineages(evidence.transitions, reads)
    yield from _check_rosters(evidence)
    yield from _check_round_outcomes(evidence.transitions, select_events(history, RoundRead))
    yield from _check_classifiers(evidence)


def _check_lineages(transitions: Sequence[Transition], reads: Sequence[ModelRead]) -> Iterator[str]:
    included_rounds: list[int] = []
    included_sites: set[str] = set()
    expected: dict[int, tuple[tuple[int, ...], set[str]]] = {0: ((), set())}
    for transition in transitions:
        if isinstance(transition.entry.action, Commit):
            included_rounds.append(transition.round_index)
            included_sites.update(transition.site_names)
        if version := transition.published_version:
            expected[version] = tuple(included_rounds), set(included_sites)
    for read in reads:
        if expected.get(read.version) != (read.rounds, set(read.sites)):
            yield f"{read.site} listed rounds or sites for version {read.version} unlike the log's"


def _check_rosters(evidence: Evidence) -> Iterator[str]:
    """A version lists the sites of each round since the previous one."""
    expected = defaultdict[int, dict[int, tuple[str, ...]]](dict)
    for item in evidence.transitions:
        if isinstance(item.entry.action, Commit):
            expected[item.before.lineage.version + 1][item.round_index] = item.site_names
    for name, site in evidence.sites.items():
        for lineage in site.lineages:
            listed = {
                index: roster.sites
                for roster in lineage.rosters
                for index in expected[lineage.version]
                if index >= roster.first_round_index
            }
            if listed != expected[lineage.version]:
                yield f"version {lineage.version} at {name} lists other rosters than the log"


def _check_round_outcomes(
    transitions: Sequence[Transition], reads: Sequence[RoundRead]
) -> Iterator[str]:
    outcomes = {
        item.round_index: "committed" if isinstance(item.entry.action, Commit) else "aborted"
        for item in transitions
        if not isinstance(item.entry.action, Step)
    }
    for read in reads:
        if read.state not in ("running", outcomes.get(read.round_index)):
            yield f"round {read.round_index} was reported as {read.state}, unlike in the log"


def _check_classifiers(evidence: Evidence) -> Iterator[str]:
    received = {
        name: {item.entry.index for item in evidence.list_received(name)} for name in evidence.sites
    }
    for transition in evidence.transitions:
        entry = transition.entry
        try:
            if isinstance(entry.action, Step):
                verify_plan(transition.before, transition.during, entry)
        except RefusalError as error:
            yield str(error)
        if version := transition.published_version:
            digest = codec.compute_digest(export_classifier(transition.after))
            for name, site in evidence.sites.items():
                stored = site.classifier_digests.get(version)
                if stored != {digest} and (stored or entry.index in received[name]):
                    yield f"version {version} at {name} is not the model that the log publishes"
