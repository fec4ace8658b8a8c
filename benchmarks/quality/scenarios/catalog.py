"""All scenarios by name."""

import shutil
from pathlib import Path

from benchmarks.quality.scenarios.base import BenchmarkScenario
from benchmarks.quality.scenarios.discovery import DISCOVERY_SCENARIOS
from benchmarks.quality.scenarios.large import LARGE_SCENARIOS
from benchmarks.quality.scenarios.small import SMALL_SCENARIOS

SCENARIOS: dict[str, BenchmarkScenario] = {
    **LARGE_SCENARIOS,
    **SMALL_SCENARIOS,
    **DISCOVERY_SCENARIOS,
}


def prepare_scenario(name: str, data_directory: Path) -> Path:
    """Return `data_directory/scenarios/name`. If it is missing, write it from `sources/`."""
    directory = data_directory / "scenarios" / name
    if not directory.exists():
        partial_directory = directory.with_suffix(".partial")
        shutil.rmtree(partial_directory, ignore_errors=True)
        SCENARIOS[name].write_directory(data_directory / "sources", partial_directory)
        partial_directory.rename(directory)
    return directory
