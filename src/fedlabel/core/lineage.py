"""The rounds and sites that a model version includes."""

import msgspec
from msgspec.structs import replace


class Roster(msgspec.Struct, frozen=True):
    """The sites of the committed rounds from `first_round_index` until the next `Roster`."""

    first_round_index: int
    sites: tuple[str, ...]


class Lineage(msgspec.Struct, frozen=True):
    version: int = 0
    published_at: int = 0
    round_ranges: tuple[tuple[int, int], ...] = ()
    """Half-open ranges of committed rounds. Aborted rounds are the gaps."""
    sites: tuple[str, ...] = ()
    """Every site that has contributed, including those that have left."""
    members: tuple[str, ...] = ()
    """The roster of the last included round."""
    rosters: tuple[Roster, ...] = ()
    """Of the rounds since the previous version."""

    @property
    def rounds(self) -> list[int]:
        return [index for start, end in self.round_ranges for index in range(start, end)]

    def add_round(self, round_index: int, members: tuple[str, ...]) -> "Lineage":
        ranges, start = self.round_ranges, round_index
        if ranges and ranges[-1][1] == round_index:
            ranges, start = ranges[:-1], ranges[-1][0]
        is_unchanged = self.rosters and self.rosters[-1].sites == members
        return replace(
            self,
            rosters=self.rosters if is_unchanged else (*self.rosters, Roster(round_index, members)),
            round_ranges=(*ranges, (start, round_index + 1)),
            sites=tuple(dict.fromkeys(self.sites + members)),
            members=members,
        )
