"""The public log as a sequence of state transitions."""

from collections.abc import Iterable, Iterator
from typing import NamedTuple

from fedlabel.core.entries import Entry
from fedlabel.core.state import PublicState
from fedlabel.services.protocol.state import apply_entry


class Transition(NamedTuple):
    before: PublicState
    entry: Entry
    after: PublicState
    round_index: int

    @property
    def site_names(self) -> tuple[str, ...]:
        return self.after.get_federation().site_names

    @property
    def published_version(self) -> int | None:
        version = self.after.lineage.version
        return version if version != self.before.lineage.version else None


def replay_entries(entries: Iterable[Entry]) -> Iterator[Transition]:
    state, round_index = PublicState(), -1
    for entry in entries:
        if entry.opening:
            round_index = entry.opening.round_index
        before, state = state, apply_entry(state, entry)
        yield Transition(before, entry, state, round_index)
