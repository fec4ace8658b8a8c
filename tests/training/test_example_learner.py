"""The example package runs in real rounds, through the entry point that it declares."""

import tomllib
from importlib.metadata import EntryPoint, EntryPoints
from pathlib import Path

import numpy as np
import onnxruntime
import pytest
from msgspec.structs import replace

from fedlabel.learning import plugins
from fedlabel.learning.model.metrics import compute_class_average_precision
from fedlabel.learning.model.onnx_export import INPUT_NAME, export_onnx
from fedlabel.learning.settings import export_classifier
from tests.support.pools import draw_features
from tests.support.protocol import FEATURE_COUNT, create_alliance, list_assignments

PACKAGE_DIRECTORY = Path(__file__).parents[2] / "examples" / "class_means_learner"


@pytest.fixture(autouse=True)
def register_package(monkeypatch):
    project = tomllib.loads((PACKAGE_DIRECTORY / "pyproject.toml").read_text())["project"]

    def list_entry_points(group):
        return EntryPoints(
            EntryPoint(name, value, group) for name, value in project["entry-points"][group].items()
        )

    monkeypatch.syspath_prepend(PACKAGE_DIRECTORY)
    monkeypatch.setattr(plugins, "entry_points", list_entry_points)


async def test_example_learner_picks_learns_and_accepts_a_new_class():
    alliance = create_alliance(learner="class-means", daily_label_budget=10_000)
    for version in range(1, 6):
        assert (await alliance.run_next_round()).model_version == version
        assert all((await alliance.finish_queues()).values())
    expected_count = alliance.driver.log.state.assigned_estimate
    assert len(await list_assignments(alliance)) == pytest.approx(expected_count, rel=0.15)

    alliance.federation = replace(alliance.federation, classes=("normal", "defect", "appended"))
    assert (await alliance.run_next_round()).model_version == 6
    features = draw_features(2000, FEATURE_COUNT, seed=99)
    model = export_onnx(export_classifier(alliance.driver.log.state))
    [probabilities] = onnxruntime.InferenceSession(model).run(None, {INPUT_NAME: features})
    assert probabilities.shape == (2000, 3)
    assert compute_class_average_precision(np.int64(features[:, 0] > 1), probabilities)[1] > 0.9
