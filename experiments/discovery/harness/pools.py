"""Caches a scenario of `benchmarks.quality` as arrays that parallel runs map into memory."""

import shutil
from dataclasses import replace
from pathlib import Path
from typing import NamedTuple

import numpy as np

from benchmarks.quality.dataset import Dataset, read_features
from benchmarks.quality.scenarios.base import BenchmarkScenario
from benchmarks.quality.scenarios.catalog import SCENARIOS
from benchmarks.quality.scenarios.staffing import ROUNDS_PER_DAY

EXTRA_SCENARIOS = {
    "attributes_6m": replace(SCENARIOS["attributes"], unit_count=6_000_000, mean_clip_length=1),
    "shuttle_split": replace(SCENARIOS["shuttle"], seed=5001, is_unseen=False),
}
"""`shuttle_split` has the table and the classes of `shuttle`, but another split."""
_MAX_FLOAT32_BYTES = 2 * 10**8


class Pool(NamedTuple):
    """One frame of each unit, in order of arrival."""

    features: np.ndarray
    labels: np.ndarray
    arrival_days: np.ndarray
    """The first calendar day whose draw can pick the unit."""
    test_features: np.ndarray
    test_labels: np.ndarray

    @property
    def class_count(self) -> int:
        return int(self.test_labels.max()) + 1


def find_scenario(name: str) -> BenchmarkScenario:
    scenario = (SCENARIOS | EXTRA_SCENARIOS)[name]
    if scenario.is_unseen:
        raise ValueError(f"the scenario {name!r} is unseen, and must not be used for tuning")
    return scenario


def _write_pool(name: str, data_directory: Path, directory: Path) -> None:
    scenario_directory = directory / "scenario"
    find_scenario(name).write_directory(data_directory / "sources", scenario_directory)
    dataset = Dataset(scenario_directory)
    value_count = len(dataset.labels) * dataset.scenario["feature_count"]
    dtype = np.float32 if 4 * value_count < _MAX_FLOAT32_BYTES else np.float16
    pool = Pool(
        dataset.read_pool_features(np.arange(len(dataset.labels)), lambda rows: rows.astype(dtype)),
        dataset.labels.astype(np.int8),
        np.ceil(dataset.round_indices / ROUNDS_PER_DAY).astype(np.int8),
        read_features(scenario_directory / "test.parquet"),
        dataset.test_labels,
    )
    shutil.rmtree(scenario_directory)
    for field, array in pool._asdict().items():
        np.save(directory / f"{field}.npy", array)


def load_pool(name: str, data_directory: Path) -> Pool:
    """Return `data_directory/pools/name`. If it is missing, write it from `sources/`."""
    directory = data_directory / "pools" / name
    if not directory.exists():
        partial_directory = directory.with_suffix(".partial")
        shutil.rmtree(partial_directory, ignore_errors=True)
        _write_pool(name, data_directory, partial_directory)
        partial_directory.rename(directory)
    return Pool(*(np.asarray(np.load(directory / f"{field}.npy", "r")) for field in Pool._fields))
