"""The stored result of one method on one scenario, with one staffing and one seed."""

from pathlib import Path
from typing import Literal, NamedTuple

import msgspec


class Job(NamedTuple):
    scenario: str
    method: str
    staffing: str
    """A name in `STAFFINGS`, or `any` for a baseline that has no teams."""
    seed: int

    def get_path(self, result_directory: Path) -> Path:
        return result_directory / f"{'.'.join(map(str, self))}.json"


class Point(msgspec.Struct, frozen=True):
    """A model that includes `label_count` labels, and was published by round `round_index`."""

    label_count: int
    round_index: int
    precisions: list[float]
    """The average precision (AP) of each defect class."""
    recalls: list[float] = []
    """The recall of each defect class at 0.1% false alarms. Baselines have none."""

    @property
    def macro_precision(self) -> float:
        return sum(self.precisions) / len(self.precisions)


class SiteQuality(msgspec.Struct, frozen=True):
    """The macro AP of the model that a site has for itself at the end of a run."""

    alliance_precision: float
    """On the whole test set."""
    local_precision: float | None
    """On the site's own test rows and defect classes. None if it has too few defects."""


class Operations(msgspec.Struct, frozen=True):
    """The totals of a run of fedlabel."""

    label_count: int
    defect_counts: list[int]
    """The labeled units that truly have each defect."""
    version_count: int
    epsilon_spent: float


class Measurement(msgspec.Struct, frozen=True):
    scenario_digest: str
    curve: list[Point] = []
    sites: list[SiteQuality] = []
    operations: Operations | None = None
    pool_defect_counts: list[int] = []
    stages: dict[str, float] = {}
    """The macro AP of stages of `breakdown.py`."""
    format_version: Literal[3] = 3
