"""`Predictor` on image files, with a model file that it follows."""

import shlex

import numpy as np
import pyarrow.parquet as pq
import pytest
import tifffile
from msgspec.structs import replace

from fedlabel import Predictor
from fedlabel.errors import ConflictError, InvalidInputError
from fedlabel.learning.model.classifier import Classifier
from fedlabel.learning.model.embedding import Embedding
from fedlabel.learning.model.metadata import ModelMetadata
from fedlabel.services.site.api.exports import export_classifier
from tests.support.commands import invoke_command
from tests.support.extractors import create_extractor


def write_model(path, extractor, threshold=0.5):
    """The first pixel decides."""
    zeros = np.zeros(2, np.float32)
    embedding = Embedding(zeros + 0.5, zeros + 1, np.eye(2, dtype=np.float32), zeros)
    classifier = Classifier(embedding, 9 * np.eye(3, 1, dtype=np.float32), zeros[:1], np.array([1]))
    metadata = ModelMetadata(2, ("normal", "hot_spot"), extractor=extractor, threshold=threshold)
    path.write_bytes(export_classifier(classifier, metadata))


@pytest.fixture
def settings(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "images/pack").mkdir(parents=True)
    for index, temperature in enumerate([20, 80, 30]):
        tifffile.imwrite(f"images/pack/{index}.tif", np.float32([[temperature, 25]]))
    settings = create_extractor(tmp_path, "N, 1, 1, 2", value_range=(0, 100)).settings
    write_model(tmp_path / "model.onnx", settings)
    return settings


def test_images_get_the_verdict_of_the_command(settings, tmp_path):
    predictor, paths = Predictor("model.onnx", "extractor.onnx"), sorted(tmp_path.rglob("*.tif"))
    verdict = predictor.predict_images(paths, "pack")
    assert (verdict["prediction"], verdict["frame_id"]) == ("hot_spot", str(paths[1]))
    assert predictor.predict_images(iter(paths), "pack") == verdict
    with pytest.raises(InvalidInputError, match="frame 1 is not finite"):
        predictor.predict_features(np.ma.masked_equal([[0, 0], [0, -9999]], -9999))
    assert predictor.predict_images(paths[::2])["prediction"] == "normal"
    line = "predict images --extractor extractor.onnx --model model.onnx --output out.parquet"
    invoke_command([*shlex.split(line), "--per-group"])
    (row,) = pq.read_table("out.parquet").to_pylist()
    assert row | {"frame_id": str(paths[1]), "warnings": verdict["warnings"]} == verdict
    paths[0].write_bytes(b"")
    with pytest.raises(InvalidInputError, match=r"0\.tif is corrupt"):
        predictor.predict_images(paths)
    with pytest.raises(InvalidInputError, match="no verdict"):
        invoke_command([*shlex.split(line), "--per-group"])


def test_a_replaced_file_applies_and_a_damaged_one_gives_a_warning(settings, tmp_path):
    path, images = tmp_path / "model.onnx", ["images/pack/0.tif"]
    predictor = Predictor(path, "extractor.onnx", refresh_seconds=0)
    write_model(path, settings, threshold=0)
    assert predictor.predict_images(images)["prediction"] == "hot_spot"
    write_model(path, replace(settings, value_range=(0, 50)), threshold=0)
    with pytest.raises(ConflictError, match="another extractor"):
        predictor.predict_images(images)
    path.write_bytes(path.read_bytes()[:100])
    verdict = predictor.predict_features([0, 0])
    assert verdict["threshold"] == 0 and "not a valid ONNX file" in verdict["warnings"][-1]
