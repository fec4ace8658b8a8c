"""What the runner and the summary know about any scenario."""

import json
from abc import ABC, abstractmethod
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Literal, NamedTuple

from benchmarks.quality.scenarios.staffing import DAY_COUNT, ROUNDS_PER_DAY, Staffing

Tier = Literal["small", "large", "long", "discovery"]


class LateDefect(NamedTuple):
    """Class `label` arrives only at `site`, from `round_index` on, at its rate of all arrivals."""

    label: int
    site: int
    round_index: int


class KnownExamples(NamedTuple):
    """Before round `round_index`, `site` imports `count` labeled frames that are in no pool."""

    label: int
    site: int
    round_index: int
    count: int = 5


class GainChange(NamedTuple):
    """All features that arrive at `site` from `round_index` on are multiplied by `factor`."""

    factor: float
    site: int
    round_index: int


@dataclass(frozen=True, kw_only=True)
class BenchmarkScenario(ABC):
    tier: Tier
    seed: int
    """Determines the data and the teams. The seed of a run changes neither."""
    staffing: Staffing
    day_count: int = DAY_COUNT
    is_unseen: bool = False
    """An unseen scenario is never run while the learner or its defaults are being chosen."""
    is_embedding: bool = False
    is_concentrated: bool = False
    """Three random sites hold all defects, and each class occurs at two of them."""
    late_defect: LateDefect | None = None
    known_examples: KnownExamples | None = None
    gain_change: GainChange | None = None

    def write_directory(self, source_directory: Path, directory: Path) -> None:
        document = self._write_data(source_directory, directory)
        document["sites"] = self.staffing.create_sites(len(document["sites"]), self.seed)
        document["round_count"] = self.day_count * ROUNDS_PER_DAY
        (directory / "scenario.json").write_text(json.dumps(document, indent=1), "utf-8")

    @abstractmethod
    def _write_data(self, source_directory: Path, directory: Path) -> dict[str, Any]:
        """Write the Parquet files, and return `scenario.json` with one placeholder per site."""
