"""The record of a simulation, and its Parquet files."""

from collections import Counter
from dataclasses import dataclass
from datetime import date
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
from msgspec.structs import asdict

from fedlabel.services.site.rounds.reports import PrivacyReport
from fedlabel.storage.tables.frames import IngestResult
from fedlabel.tools.simulation.engine import AssignmentRow, LabelRow, SimulationOptions
from fedlabel.tools.simulation.scenario import Scenario, ScenarioSite

MODEL_DIRECTORY_NAME = "models"


@dataclass(frozen=True)
class SiteResult:
    site: ScenarioSite
    ingestion: IngestResult
    assignments: list[AssignmentRow]
    labels: list[LabelRow]
    privacy: PrivacyReport


@dataclass(frozen=True)
class SimulationResult:
    """All sites' records side by side. No party of a real deployment has this view."""

    scenario: Scenario
    options: SimulationOptions
    output_directory: Path
    sites: list[SiteResult]
    round_count: int
    round_seconds: list[float]
    """The duration of each round that was not skipped."""
    waiting_round_count: int
    """The rounds that did not run, because an earlier one waited for a site's servers."""
    version_count: int
    version_rounds: dict[int, int]
    """The index of the round that published each version."""

    @property
    def assignments(self) -> list[AssignmentRow]:
        return [row for site in self.sites for row in site.assignments]

    @property
    def labels(self) -> list[LabelRow]:
        return [row for site in self.sites for row in site.labels]

    @property
    def full_weight_labels(self) -> list[LabelRow]:
        """Those of picks and imports. The others are mostly of fillers."""
        return [row for row in self.labels if row.weight == 1]

    def get_model_path(self, version: int) -> Path:
        return self.output_directory / MODEL_DIRECTORY_NAME / f"{version}.onnx"

    def count_daily_assignments(self) -> dict[date, int]:
        return dict(sorted(Counter(row.budget_day for row in self.assignments).items()))


def write_tables(result: SimulationResult, id_type: pa.DataType) -> None:
    """Write the assignments, labels and versions, with frame ids of type `id_type`."""
    rounds = result.version_rounds
    versions = pa.table({"version": list(rounds), "round_index": list(rounds.values())})
    pq.write_table(versions, result.output_directory / "versions.parquet")
    specific_fields = {
        "assignments": {"round_index": pa.int64(), "budget_day": pa.date32()},
        "labels": {"label": pa.int64(), "first_model_version": pa.int64(), "weight": pa.float64()},
    }
    for name, fields in specific_fields.items():
        rows = [
            asdict(row) | {"site": site.site.site}
            for site in result.sites
            for row in getattr(site, name)
        ]
        schema = pa.schema({"frame_id": pa.string(), "site": pa.int64(), **fields})
        table = pa.Table.from_pylist(rows, schema)
        table = table.set_column(0, "frame_id", table["frame_id"].cast(id_type))
        pq.write_table(table, result.output_directory / f"{name}.parquet")
