"""`fedlabel evaluate` on label exports and on clips, with a model that scores feature 0."""

import json
import shlex

import numpy as np
import pandas as pd
import pytest
import tifffile

from fedlabel.learning.model.classifier import Classifier, predict_probabilities
from fedlabel.learning.model.embedding import Embedding
from fedlabel.learning.model.metadata import CLASSES_KEY
from fedlabel.learning.model.onnx_export import add_metadata, export_onnx
from tests.support.commands import invoke_command, run_command
from tests.support.extractors import create_extractor


def create_classifier():
    zeros = np.zeros(2, np.float32)
    embedding = Embedding(zeros, zeros + 1, np.eye(2, dtype=np.float32) / 2, zeros)
    weights = 6 * np.eye(embedding.output_count, 1, dtype=np.float32)
    return Classifier(embedding, weights, zeros[:1], np.array([1]))


def write_inputs(directory, **columns):
    """Return the arguments of `evaluate`."""
    model_file, label_file = directory / "model.onnx", directory / "labels.csv"
    content = add_metadata(export_onnx(create_classifier()), CLASSES_KEY, ["normal", "hot_spot"])
    model_file.write_bytes(content)
    pd.DataFrame(columns | {"f1": 0}).to_csv(label_file, index=False)
    return "evaluate", label_file, "--model", model_file


def invoke_json_command(*arguments):
    return json.loads(invoke_command(shlex.join([*map(str, arguments), "--json"])))


def test_export_may_have_a_class_that_is_newer_than_the_model(tmp_path):
    labels = ["normal", "hot_spot", "swelling", "swelling"]
    arguments = write_inputs(tmp_path, f0=[-1, 2, 1, -1], label=labels, first_model_version=1)
    report = invoke_json_command(*arguments, "--threshold", 0.5)
    assert (report["precision"], report["recall"]) == (1, 2 / 3)
    assert report["macro_average_precision"] == 1
    expected = {"name": "swelling", "row_count": 2, "average_precision": None, "recall": 0}
    assert report["classes"][2].items() >= expected.items()


@pytest.mark.parametrize(
    "columns",
    [{"label": ["normal", "nromal"]}, {"label": ["intact", "hot_spot"], "first_model_version": 1}],
    ids=["misspelled", "renamed"],
)
def test_unknown_label_that_may_mean_normal_is_refused(tmp_path, columns):
    result = run_command(*write_inputs(tmp_path, f0=[-1, 1], **columns), expected_status=1)
    assert "is not one of" in result.stderr


def test_export_with_a_renamed_defect_class_is_refused(tmp_path):
    columns = {"label": ["normal", "hot_cell"], "first_model_version": 1}
    result = run_command(*write_inputs(tmp_path, f0=[-1, 1], **columns), expected_status=1)
    assert "is not one of" in result.stderr


def test_recall_and_its_bound_hold_for_clips(tmp_path):
    generator, group_ids = np.random.default_rng(0), np.repeat(np.arange(20), 50)
    features = np.float32([np.linspace(-1, 1, 2000), np.zeros(2000)]).T
    scores = predict_probabilities(create_classifier(), features)[:, 1]
    recalls, bounds = [], []
    for _ in range(50):
        values = generator.uniform(-1, 1, 20)[group_ids] + generator.normal(0, 1e-3, len(group_ids))
        arguments = write_inputs(tmp_path, f0=values, group_id=group_ids, label="hot_spot")
        report = invoke_json_command(*arguments, "--recall", 0.9)
        recalls.append(np.mean(scores >= report["threshold"]))
        bounds.append(report["recall_lower_bound"])
    coverages = np.mean(np.array(recalls) >= 0.9), np.mean(np.array(recalls) >= bounds)
    assert coverages[0] >= 0.8 and coverages[1] >= 0.9, coverages


def test_image_with_an_empty_group_id_has_the_group_of_its_directory(tmp_path):
    frame_ids = [f"pack-{pack}/{index}.tif" for pack in range(2) for index in range(3)]
    for frame_id in frame_ids:
        (tmp_path / frame_id).parent.mkdir(exist_ok=True)
        tifffile.imwrite(tmp_path / frame_id, np.float32([[40, 20]]))
    create_extractor(tmp_path, "N, 1, 1, 2")
    extractor = tmp_path / "extractor.onnx"
    for group_ids, sample_count in ("", 2), ([*"aaa", "", "", ""], 2), ([*"abcdef"], 6):
        arguments = write_inputs(tmp_path, frame_id=frame_ids, group_id=group_ids, label="hot_spot")
        output = invoke_command(shlex.join(map(str, [*arguments, "--extractor", extractor])))
        assert ("count as 2 independent samples" in output) == (sample_count == 2)
