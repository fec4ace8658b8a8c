"""The public log as a sequence of state transitions."""

from collections.abc import Iterable, Iterator
from typing import NamedTuple

from fedlabel.core.entries import Commit, Entry
from fedlabel.core.messages import Proposal
from fedlabel.core.state import PublicState, apply_action, apply_results


class Transition(NamedTuple):
    before: PublicState
    entry: Entry
    during: PublicState
    """The state in which the entry's action runs."""
    after: PublicState

    @property
    def round_index(self) -> int:
        return self.after.round_index

    @property
    def site_names(self) -> tuple[str, ...]:
        return self.after.get_federation().site_names

    @property
    def published_version(self) -> int | None:
        version = self.after.lineage.version
        return version if version != self.before.lineage.version else None

    @property
    def releases_picks(self) -> bool:
        return isinstance(self.entry.action, Commit) and bool(self.during.get_round().released)


def replay_entries(proposals: Iterable[Proposal]) -> Iterator[Transition]:
    state = PublicState()
    for proposal in proposals:
        before, during = state, apply_results(state, proposal.entry)
        state = apply_action(during, proposal.entry, proposal.digest)
        yield Transition(before, proposal.entry, during, state)
