import tomllib
from pathlib import Path

import numpy as np
import pytest

from fedlabel.errors import InvalidInputError
from tests.support.central_run import CentralRun
from tests.support.defect_data import draw_defects, measure_precisions, run_rounds

EXAMPLE_DIRECTORY = Path(__file__).parents[2] / "examples" / "likely_defect_strategy"


def measure_strategy(name: str) -> float:
    features, labels = draw_defects(40_000, feature_count=48, class_count=5, defect_rate=0.003)
    run = CentralRun(features, labels, name)
    run_rounds(run, 20)
    return measure_precisions(run, labels).mean()


def test_default_beats_margin_and_random_on_rare_defects():
    assert measure_strategy("default") > 0.2 + max(map(measure_strategy, ["margin", "random"]))


def test_exploration_does_not_stay_on_glitches():
    features, labels = draw_defects(60_000, defect_rate=0.003)
    is_glitch = (np.arange(len(labels)) % 100 == 0) & (labels == 0)
    means = features.mean(axis=0)
    features[is_glitch] = means + 5 * (features[is_glitch] - means)
    run = CentralRun(features, labels)
    run_rounds(run, 14)
    assert is_glitch[run.is_assigned].mean() < 0.5
    assert np.mean(labels[run.is_assigned] > 0) > 0.1


def test_unknown_strategy_lists_the_installed_ones():
    with pytest.raises(InvalidInputError, match="default, margin, random"):
        CentralRun(*draw_defects(1000), "entropy")


def test_example_strategy_loads_through_its_entry_point(tmp_path, monkeypatch):
    project = tomllib.loads((EXAMPLE_DIRECTORY / "pyproject.toml").read_text())["project"]
    [(group, entries)] = project["entry-points"].items()
    [(name, target)] = entries.items()
    metadata_directory = tmp_path / "example-0.1.0.dist-info"
    metadata_directory.mkdir()
    (metadata_directory / "entry_points.txt").write_text(f"[{group}]\n{name} = {target}\n")
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.syspath_prepend(EXAMPLE_DIRECTORY)
    assert measure_strategy(name) > 0.6
