"""The stored result of one method on one scenario with one seed."""

from pathlib import Path
from typing import NamedTuple

import msgspec

LABEL_COUNTS = (*range(100, 700, 100), 800, 1000, 1200, 1500, *range(2000, 6001, 500))


class Job(NamedTuple):
    scenario: str
    method: str
    seed: int

    def get_path(self, result_directory: Path) -> Path:
        return result_directory / f"{self.scenario}.{self.method}.{self.seed}.json"


class Operations(msgspec.Struct, frozen=True):
    """How a private run used its budgets."""

    daily_budget_fractions: list[float]
    """For each complete day."""
    labeled_within_day_fraction: float
    redundant_assignment_count: int
    mean_recall: float
    epsilon_spent: float
    round_indices: list[int]
    """The round that published the model evaluated for each of `LABEL_COUNTS`."""


class Measurement(msgspec.Struct, frozen=True):
    curves: dict[str, list[list[float]]]
    """For each regularization: the AP of each defect class at each of `LABEL_COUNTS`."""
    operations: Operations | None = None
