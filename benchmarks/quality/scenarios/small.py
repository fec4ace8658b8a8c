"""The small tier: public tables and fedlabel's own generator, with up to 400,000 units."""

import json
from collections.abc import Mapping
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any

import numpy as np

from benchmarks.quality.scenarios.base import BenchmarkScenario, Tier
from benchmarks.quality.scenarios.embeddings import EncodedUnitGenerator, load_base
from benchmarks.quality.scenarios.layout import Embeddings, LargeScenario
from benchmarks.quality.scenarios.staffing import Staffing
from benchmarks.quality.sources import wardrobe
from fedlabel.tools.simulation.from_table import LabeledTable, load_labeled_table, split_table
from fedlabel.tools.simulation.scenario_writer import AllianceSettings
from fedlabel.tools.simulation.synthetic import SyntheticSettings, generate_scenario

_ARRIVAL_ROUND_COUNT = 152
"""All frames arrive by the time that 6,000 labels can have been given."""


@dataclass(frozen=True)
class PublicTable:
    file_name: str
    defect_rates: Mapping[str, float] = field(default_factory=dict)
    """If given, these classes are subsampled to at most these rates, and all others are normal."""


@dataclass(frozen=True, kw_only=True)
class SmallScenario(BenchmarkScenario):
    tier: Tier = "small"
    data: SyntheticSettings | PublicTable
    alliance: AllianceSettings = field(default_factory=AllianceSettings)

    def _write_data(self, source_directory: Path, directory: Path) -> dict[str, Any]:
        alliance = replace(self.alliance, round_count=_ARRIVAL_ROUND_COUNT, seed=self.seed)
        if isinstance(self.data, SyntheticSettings):
            generate_scenario(directory, self.data, alliance)
        else:
            table = _load_table(source_directory / self.data.file_name)
            if self.data.defect_rates:
                table = _subsample_defects(table, self.data.defect_rates, self.seed)
            split_table(directory, table, alliance)
        return json.loads((directory / "scenario.json").read_bytes())


SMALL_SCENARIOS = {
    "wardrobe": LargeScenario(
        tier="small",
        seed=111,
        staffing=Staffing("day_shift", 2.5),
        data=Embeddings("wardrobe.npz", EncodedUnitGenerator),
        unit_count=wardrobe.POOL_UNIT_COUNT,
        test_unit_count=wardrobe.TEST_UNIT_COUNT,
        defect_rates={
            name: count / wardrobe.POOL_UNIT_COUNT
            for name, count in wardrobe.POOL_DEFECT_COUNTS.items()
        },
        pool_ratio=1,
        is_embedding=True,
    ),
    "rare": SmallScenario(
        seed=0,
        staffing=Staffing("three_shifts", 5),
        data=SyntheticSettings(
            unit_count=400_000,
            test_unit_count=200_000,
            class_count=8,
            max_defect_rate=0.01,
            min_defect_rate=0.0001,
            mean_clip_length=1.3,
        ),
    ),
    "nonlinear": SmallScenario(
        seed=1000,
        staffing=Staffing("day_shift", 2.5),
        data=SyntheticSettings(nonlinear=True, unscaled=True),
    ),
    "glitches": SmallScenario(
        seed=2000,
        staffing=Staffing("day_shift", 12),
        data=SyntheticSettings(
            unit_count=100_000, mean_clip_length=4, duplicate_rate=0.05, glitch_rate=0.02
        ),
        alliance=AllianceSettings(label_error_rate=0.1),
    ),
    "late_defect": SmallScenario(
        seed=3000,
        staffing=Staffing("three_shifts", 5),
        data=SyntheticSettings(late_defect_round=48, min_defect_rate=0.001, drift=3),
        alliance=AllianceSettings(max_labels_per_expert_per_day=20, initial_fraction=0.4),
        is_unseen=True,
    ),
    "time_zones": SmallScenario(
        seed=4000, staffing=Staffing("time_zones", 12), data=SyntheticSettings(), is_unseen=True
    ),
    "shuttle": SmallScenario(
        seed=5000,
        staffing=Staffing("day_shift", 5),
        data=PublicTable("shuttle.csv.gz"),
        is_unseen=True,
    ),
    "shuttle_rare": SmallScenario(
        seed=6000,
        staffing=Staffing("time_zones", 2.5),
        data=PublicTable(
            "shuttle.csv.gz", {"High": 0.01, "Bypass": 0.005, "Fpv.Open": 0.003, "Fpv.Close": 0.001}
        ),
    ),
    "letter": SmallScenario(
        seed=7000,
        staffing=Staffing("time_zones", 5),
        data=PublicTable("letter.csv.gz"),
        is_unseen=True,
    ),
    "letter_rare": SmallScenario(
        seed=8000,
        staffing=Staffing("three_shifts", 2.5),
        data=PublicTable(
            "letter.csv.gz", {"A": 0.01, "G": 0.01, "M": 0.007, "S": 0.005, "Y": 0.003}
        ),
    ),
    "fashion": SmallScenario(
        seed=9000,
        staffing=Staffing("time_zones", 5),
        data=PublicTable(
            "fashion.npz", {"sandal": 0.01, "dress": 0.007, "bag": 0.004, "trouser": 0.002}
        ),
        is_embedding=True,
    ),
    "wordnet": SmallScenario(
        seed=10_000,
        staffing=Staffing("day_shift", 2.5),
        data=PublicTable(
            "wordnet.parquet",
            {"food": 0.01, "body": 0.007, "possession": 0.005, "time": 0.003, "feeling": 0.002},
        ),
        is_embedding=True,
        is_unseen=True,
    ),
    "combined": SmallScenario(
        seed=11_000,
        staffing=Staffing("day_shift", 5),
        data=SyntheticSettings(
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
        alliance=AllianceSettings(
            site_count=6, label_error_rate=0.05, max_labels_per_expert_per_day=25
        ),
        is_unseen=True,
    ),
    "packages": SmallScenario(
        seed=12_000,
        staffing=Staffing("three_shifts", 12),
        data=PublicTable(
            "packages.parquet",
            {"games": 0.01, "sound": 0.007, "fonts": 0.005, "mail": 0.003, "hamradio": 0.002},
        ),
        is_unseen=True,
        is_embedding=True,
    ),
    "wide": SmallScenario(
        seed=13_000,
        staffing=Staffing("time_zones", 2.5),
        data=SyntheticSettings(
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
        alliance=AllianceSettings(site_count=7, label_error_rate=0.03, arrival_interval=5),
        is_unseen=True,
    ),
}


def _load_table(path: Path) -> LabeledTable:
    """Of an embedding base, return the first view of each source, which is not augmented."""
    if path.suffix != ".npz":
        return load_labeled_table(path, "label")
    base = load_base(path)
    return LabeledTable(base.classes, base.views[:, 0], base.labels, np.arange(len(base.labels)))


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
