"""`fedlabel predict` and `evaluate`."""

from collections.abc import Iterator
from pathlib import Path

import click
import numpy as np
import pyarrow as pa

from fedlabel.cli.options import INPUT_FILE, OUTPUT_FILE
from fedlabel.cli.output import json_option, print_result
from fedlabel.cli.rows import print_ignored_columns, print_rejections, write_rows
from fedlabel.errors import InvalidInputError
from fedlabel.learning.model.metrics import compute_class_average_precision, summarize_quality
from fedlabel.learning.model.onnx_inference import OnnxModel
from fedlabel.storage.tables.chunk import format_names
from fedlabel.storage.tables.feature_order import FeatureOrder, list_unnumbered_names
from fedlabel.storage.tables.frames import FrameBatch, IngestResult, read_frame_batches
from fedlabel.storage.tables.labeled import read_labeled_frames

_model_option = click.option(
    "--model",
    "model_file",
    type=INPUT_FILE,
    required=True,
    help="An ONNX file from `fedlabel model export` or `fedlabel simulate`.",
)


def _predict_batch(classifier: OnnxModel, batch: FrameBatch) -> np.ndarray:
    if not classifier.feature_names and (names := list_unnumbered_names(batch)):
        raise InvalidInputError(
            f"the model has no feature names, so the order of {format_names(names)} is unknown; "
            "name the columns f0, f1, ... in the order of the training frames"
        )
    aligned = FeatureOrder(classifier.feature_names).align_batch(batch)
    return classifier.predict_probabilities(aligned.features)


@click.command()
@click.argument("file", type=INPUT_FILE)
@_model_option
@click.option("--output", type=OUTPUT_FILE, required=True, help="A .csv or .parquet file.")
@json_option
def predict(file: Path, model_file: Path, output: Path, as_json: bool) -> None:
    """Write the likeliest class and all class probabilities of each frame in FILE."""
    if output.exists() and output.samefile(file):
        raise InvalidInputError(f"--output {output} would replace the input file")
    classifier = OnnxModel(model_file.read_bytes())
    class_names = pa.array(classifier.classes)
    schema = pa.schema(
        {"frame_id": pa.string(), "prediction": pa.string()}
        | {f"probability_{name}": pa.float32() for name in classifier.classes}
    )
    result, rule = IngestResult(), FeatureOrder(classifier.feature_names).create_rule()

    def predict_batches() -> Iterator[pa.Table]:
        nonlocal result
        for batch in read_frame_batches(
            file, classifier.feature_count, require_ids=False, rule=rule
        ):
            result += batch.create_result(len(batch))
            if len(batch):
                probabilities = _predict_batch(classifier, batch)
                predictions = class_names.take(probabilities.argmax(axis=1))
                yield pa.table([batch.frame_ids, predictions, *probabilities.T], schema=schema)
        print_rejections(result)
        if result.accepted_count == 0:
            raise InvalidInputError(f"{file} has no valid row")

    write_rows(output, schema, predict_batches())
    document = {
        "output": output,
        "row_count": result.accepted_count,
        "rejected_count": result.rejected_count,
        "rejections": result.rejections,
        "ignored_columns": result.ignored_columns,
    }
    text = f"{output}: {result.accepted_count:,} predicted, {result.rejected_count:,} rejected"
    print_result(document, text, as_json)


def _format_precision(value: float) -> str:
    return "n/a" if np.isnan(value) else f"{value:.3f}"


@click.command()
@click.argument("file", type=INPUT_FILE)
@_model_option
@json_option
def evaluate(file: Path, model_file: Path, as_json: bool) -> None:
    """Print average precision (AP) on FILE, which has features and a label column."""
    classifier = OnnxModel(model_file.read_bytes())
    classes = classifier.classes
    rule = FeatureOrder(classifier.feature_names).create_rule()
    batch, labels = read_labeled_frames(
        file, classifier.feature_count, classes, require_ids=False, rule=rule
    )
    print_ignored_columns(batch.ignored_columns)
    precisions = compute_class_average_precision(labels, _predict_batch(classifier, batch))
    macro_precision, worst_precision = summarize_quality(precisions)
    row_counts = np.bincount(labels, minlength=len(classes))
    rows = list(zip(classes, row_counts.tolist(), precisions.tolist(), strict=True))
    document = {
        "macro_average_precision": macro_precision,
        "worst_average_precision": worst_precision,
        "classes": [
            {"name": name, "row_count": row_count, "average_precision": precision}
            for name, row_count, precision in rows
        ],
    }
    lines = [
        f"{'AP':>5}  {'rows':>9}  class",
        *(f"{_format_precision(value):>5}  {count:>9,}  {name}" for name, count, value in rows),
        f"Defect classes: macro AP {_format_precision(macro_precision)}, "
        f"worst {_format_precision(worst_precision)}",
    ]
    print_result(document, "\n".join(lines), as_json)
