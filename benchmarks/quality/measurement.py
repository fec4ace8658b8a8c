"""The stored result of one method on one scenario with one seed."""

from pathlib import Path
from typing import Literal, NamedTuple

import msgspec

LABEL_COUNTS = (200, 400, 600, 1200, 2000, 3000, 4000, 6000)
RANDOM_LABEL_COUNTS = (*LABEL_COUNTS, 60_000)


class Job(NamedTuple):
    scenario: str
    method: str
    seed: int

    def get_path(self, result_directory: Path) -> Path:
        return result_directory / f"{self.scenario}.{self.method}.{self.seed}.json"


class Point(msgspec.Struct, frozen=True):
    """A model that includes `label_count` labels, and was published by round `round_index`."""

    label_count: int
    round_index: int
    precisions: list[float]
    """The average precision (AP) of each defect class."""


class SiteQuality(msgspec.Struct, frozen=True):
    """The macro AP of the model that a site has at the end of a run."""

    alliance_precision: float
    """On the whole test set."""
    local_precision: float | None
    """On the site's own test rows and defect classes. None if it has too few defects."""


class Operations(msgspec.Struct, frozen=True):
    """How a run of fedlabel used its budgets."""

    assignment_counts: list[list[int]]
    """By day and site."""
    defect_counts: list[list[int]]
    """The assignments that are truly defective, by day and site."""
    epsilon_spent: float
    late_defect_round: int | None
    """The round in which the 300th unit of the scenario's late defect arrived."""


class Measurement(msgspec.Struct, frozen=True):
    """`curves` and `sites` have an entry for each candidate model. fedlabel has only one."""

    scenario_digest: str
    curves: dict[str, list[Point]] = {}
    sites: dict[str, list[SiteQuality]] = {}
    operations: Operations | None = None
    format_version: Literal[2] = 2
