"""The benchmark's scenarios. Each seed draws new data, or a new split of a public table."""

from collections.abc import Mapping
from dataclasses import dataclass, field, replace
from pathlib import Path

import numpy as np

from fedlabel.tools.simulation.from_table import LabeledTable, load_labeled_table, split_table
from fedlabel.tools.simulation.scenario_writer import AllianceSettings
from fedlabel.tools.simulation.synthetic import SyntheticSettings, generate_scenario

ROUND_COUNT = 152
"""Enough for 6,000 labels if 95% of the daily budget is used."""
LATE_DEFECT_ROUND = 48


@dataclass(frozen=True)
class PublicTable:
    file_name: str
    defect_rates: Mapping[str, float] = field(default_factory=dict)
    """If given, these classes are subsampled to at most these rates, and all others are normal."""


@dataclass(frozen=True)
class BenchmarkScenario:
    data: SyntheticSettings | PublicTable
    alliance: AllianceSettings = field(default_factory=AllianceSettings)
    is_held_out: bool = False
    """A held-out scenario is never run while defaults are being chosen."""


SCENARIOS = {
    "rare": BenchmarkScenario(
        SyntheticSettings(
            unit_count=400_000,
            test_unit_count=200_000,
            class_count=8,
            max_defect_rate=0.01,
            min_defect_rate=0.0001,
            mean_clip_length=1.3,
        )
    ),
    "nonlinear": BenchmarkScenario(SyntheticSettings(nonlinear=True, unscaled=True)),
    "glitches": BenchmarkScenario(
        SyntheticSettings(
            unit_count=100_000, mean_clip_length=4, duplicate_rate=0.05, glitch_rate=0.02
        ),
        AllianceSettings(label_error_rate=0.1),
    ),
    "late_defect": BenchmarkScenario(
        SyntheticSettings(late_defect_round=LATE_DEFECT_ROUND, min_defect_rate=0.001, drift=3),
        AllianceSettings(
            min_site_expert_count=1, max_labels_per_expert_per_day=20, initial_fraction=0.4
        ),
    ),
    "time_zones": BenchmarkScenario(SyntheticSettings(), AllianceSettings(time_zones=True)),
    "shuttle": BenchmarkScenario(PublicTable("shuttle.csv.gz")),
    "shuttle_rare": BenchmarkScenario(
        PublicTable(
            "shuttle.csv.gz", {"High": 0.01, "Bypass": 0.005, "Fpv.Open": 0.003, "Fpv.Close": 0.001}
        )
    ),
    "letter": BenchmarkScenario(PublicTable("letter.csv.gz")),
    "letter_rare": BenchmarkScenario(
        PublicTable("letter.csv.gz", {"A": 0.01, "G": 0.01, "M": 0.007, "S": 0.005, "Y": 0.003})
    ),
    "fashion": BenchmarkScenario(
        PublicTable(
            "fashion.parquet", {"sandal": 0.01, "dress": 0.007, "bag": 0.004, "trouser": 0.002}
        )
    ),
    "wordnet": BenchmarkScenario(
        PublicTable(
            "wordnet.parquet",
            {"food": 0.01, "body": 0.007, "possession": 0.005, "time": 0.003, "feeling": 0.002},
        ),
    ),
    "combined": BenchmarkScenario(
        SyntheticSettings(
            unit_count=250_000,
            test_unit_count=100_000,
            feature_count=40,
            class_count=10,
            max_defect_rate=0.003,
            min_defect_rate=0.0003,
            severity=7,
            mean_clip_length=2,
            exclusive_class_count=3,
            glitch_rate=0.005,
            drift=2,
            unscaled=True,
        ),
        AllianceSettings(site_count=6, label_error_rate=0.05, max_labels_per_expert_per_day=25),
    ),
    "packages": BenchmarkScenario(
        PublicTable(
            "packages.parquet",
            {"games": 0.01, "sound": 0.007, "fonts": 0.005, "mail": 0.003, "hamradio": 0.002},
        ),
        is_held_out=True,
    ),
    "wide": BenchmarkScenario(
        SyntheticSettings(
            unit_count=120_000,
            feature_count=192,
            class_count=5,
            max_defect_rate=0.008,
            severity=5,
            mean_clip_length=1.5,
            glitch_rate=0.01,
            drift=1,
            unscaled=True,
        ),
        AllianceSettings(site_count=7, label_error_rate=0.03, arrival_interval=5),
        is_held_out=True,
    ),
}


def write_benchmark_scenario(
    name: str, seed: int, data_directory: Path, directory: Path, has_small_team: bool = False
) -> None:
    scenario = SCENARIOS[name]
    # Scenarios must not share their random geometry.
    data_seed = 1000 * list(SCENARIOS).index(name) + seed
    alliance = replace(scenario.alliance, round_count=ROUND_COUNT, seed=data_seed)
    if has_small_team:
        alliance = replace(alliance, min_site_expert_count=1)
    if isinstance(scenario.data, SyntheticSettings):
        generate_scenario(directory, scenario.data, alliance)
        return
    table = load_labeled_table(data_directory / scenario.data.file_name, "label")
    if scenario.data.defect_rates:
        table = _subsample_defects(table, scenario.data.defect_rates, data_seed)
    split_table(directory, table, alliance)


def _subsample_defects(table: LabeledTable, rates: Mapping[str, float], seed: int) -> LabeledTable:
    classes = ["normal", *rates]
    new_indices = np.array([classes.index(name) if name in rates else 0 for name in table.classes])
    labels = new_indices[table.labels]
    rng, kept_rows = np.random.default_rng(seed), [np.flatnonzero(labels == 0)]
    for label, rate in enumerate(rates.values(), 1):
        count = round(rate * len(kept_rows[0]))
        kept_rows.append(rng.permutation(np.flatnonzero(labels == label))[:count])
    rows = np.concatenate(kept_rows)
    return LabeledTable(classes, table.features[rows], labels[rows], table.groups[rows])
