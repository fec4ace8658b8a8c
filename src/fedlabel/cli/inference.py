"""`fedlabel predict` and `evaluate`."""

from collections import Counter
from collections.abc import Iterator, Sequence
from dataclasses import replace
from pathlib import Path

import click
import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from tqdm import tqdm

from fedlabel.cli.evaluation import compute_clip_length, describe_alarms, describe_ranking
from fedlabel.cli.extractor_options import ImageOptions, image_options
from fedlabel.cli.input_files import (
    IMAGE_SUFFIXES,
    TABLE_SUFFIXES,
    find_common_directory,
    paths_argument,
    require_files,
)
from fedlabel.cli.options import INPUT_FILE, OUTPUT_FILE, FiniteFloatRange, create_threshold_option
from fedlabel.cli.output import print_progress, print_result, print_warnings
from fedlabel.cli.rows import print_ignored_columns, print_rejections, write_rows
from fedlabel.errors import InvalidInputError
from fedlabel.learning.model import decisions
from fedlabel.learning.model.evidence import describe_shortage
from fedlabel.learning.model.onnx_inference import OnnxModel
from fedlabel.services.predictions import ProductionModel, align_features, choose_thresholds
from fedlabel.storage.tables.chunk import format_names, normalize_name
from fedlabel.storage.tables.feature_order import FeatureOrder
from fedlabel.storage.tables.frames import (
    RESERVED_COLUMNS,
    FrameBatch,
    IngestResult,
    concatenate_batches,
)
from fedlabel.storage.tables.labeled import encode_labels, read_table
from fedlabel.storage.tables.source import name_file_in_errors, open_table

_model_option = click.option(
    "--model",
    "model_file",
    type=INPUT_FILE,
    required=True,
    help="An ONNX file from `fedlabel model export` or `fedlabel simulate`.",
)
_threshold_option = create_threshold_option("the model's own")
_VERDICT_SCHEMA = pa.schema(
    dict.fromkeys(["group_id", "prediction"], pa.string())
    | dict.fromkeys(["probability", "threshold"], pa.float64())
    | {"version": pa.int64(), "frame_id": pa.string()}
    | dict.fromkeys(["frame_count", "unfamiliar_frame_count"], pa.int64())
)


class _FrameInput:
    """Reads the frames to classify, and counts the rejected rows and images."""

    def __init__(self, classifier: OnnxModel) -> None:
        self._classifier = classifier
        self.total = IngestResult()

    def read_tables(self, model: ProductionModel, files: Sequence[Path]) -> Iterator[FrameBatch]:
        """Row numbers replace missing ids only in a single file, where they are unique."""
        for file in files:
            result = IngestResult()
            with name_file_in_errors(file):
                for batch in model.read_table(file, require_ids=len(files) > 1):
                    result += batch.create_result(len(batch))
                    yield batch
            if result.rejected_count or result.ignored_columns:
                print_progress(f"{file}:")
                print_rejections(result)
            self.total += result

    def read_images(
        self, paths: Sequence[Path], files: Sequence[Path], options: ImageOptions
    ) -> Iterator[FrameBatch]:
        pinned, feature_count = self._classifier.metadata.extractor, self._classifier.feature_count
        if pinned is None:
            print_progress("Warning: the model names no extractor, so --extractor is not verified.")
        reader = options.create_reader(paths, pinned, feature_count, find_common_directory(paths))
        with tqdm(total=len(files), unit="image", leave=False, disable=None) as bar:
            for batch_paths, batch, failures in reader.read_batches(files):
                for path, reason in failures.items():
                    print_progress(f"{click.format_filename(path)}: {reason}")
                self.total += IngestResult(len(batch), rejected_count=len(failures))
                bar.update(len(batch_paths))
                yield batch


def _has_column(file: Path, name: str) -> bool:
    with name_file_in_errors(file), open_table(file, RESERVED_COLUMNS) as table:
        return name in table.column_types


def _write_verdicts(
    model: ProductionModel, frames: _FrameInput, batches: Iterator[FrameBatch], output: Path
) -> list[str]:
    """Write a row for each group, and return the warnings."""
    result = model.predict_groups(batches)
    if frames.total.rejected_count:
        raise InvalidInputError("no verdict, because an unreadable image may show a defect")
    rows = list(map(msgspec.structs.asdict, result.items))
    write_rows(output, _VERDICT_SCHEMA, [pa.Table.from_pylist(rows, _VERDICT_SCHEMA)])
    return result.warnings


def _write_predictions(
    model: ProductionModel, batches: Iterator[FrameBatch], has_groups: bool, output: Path
) -> list[str]:
    """Write a row for each frame, and return the warnings."""
    class_names, counts = pa.array(model.metadata.classes), Counter[str]()
    schema = pa.schema(
        {"frame_id": pa.string(), "prediction": pa.string()}
        | {f"probability_{name}": pa.float32() for name in model.metadata.classes}
        | ({"group_id": pa.string()} if has_groups else {})
        | ({"is_unfamiliar": pa.bool_()} if model.profile else {})
    )

    def predict_batches() -> Iterator[pa.Table]:
        for batch in filter(len, batches):
            probabilities, class_indexes, is_unfamiliar = model.predict_frames(batch.features)
            counts.update(frames=len(batch), unfamiliar=int(is_unfamiliar.sum()))
            columns = [batch.frame_ids, class_names.take(class_indexes), *probabilities.T]
            if has_groups:
                columns.append(batch.group_ids or pa.nulls(len(batch), pa.string()))
            yield pa.table(columns + [is_unfamiliar] * bool(model.profile), schema=schema)
        if not counts["frames"]:
            raise InvalidInputError("the input has no valid row")

    write_rows(output, schema, predict_batches())
    return model.list_warnings(counts["unfamiliar"], counts["frames"])


@click.command()
@paths_argument
@_model_option
@click.option("--output", type=OUTPUT_FILE, required=True, help="A .csv or .parquet file.")
@click.option("--per-group", is_flag=True, help="Write one verdict for each group instead.")
@_threshold_option
@image_options(default_root="the directory of PATHS")
def predict(
    paths: tuple[Path, ...],
    model_file: Path,
    output: Path,
    per_group: bool,
    threshold: float | None,
    images: ImageOptions | None,
) -> None:
    """Write a prediction and all probabilities of each frame in files or directories.

    The prediction is the likeliest defect if the frame reaches the threshold, and else normal.
    """
    if output.exists() and any(map(output.samefile, paths)):
        raise InvalidInputError(f"--output {output} would replace the input file")
    classifier = OnnxModel(model_file.read_bytes())
    model = ProductionModel(
        classifier.predict_probabilities, classifier.feature_count, classifier.metadata, threshold
    )
    frames = _FrameInput(classifier)
    if images:
        batches = frames.read_images(paths, require_files(paths, IMAGE_SUFFIXES), images)
        has_groups = True
    else:
        if any(output.resolve().is_relative_to(path.resolve()) for path in paths):
            raise InvalidInputError(f"--output {output} must be outside the input directories")
        files = require_files(paths, TABLE_SUFFIXES)
        batches = frames.read_tables(model, files)
        has_groups = any(_has_column(file, "group_id") for file in files)
    if per_group:
        warnings = _write_verdicts(model, frames, batches, output)
    else:
        warnings = _write_predictions(model, batches, has_groups, output)
    print_warnings(warnings)
    result = frames.total
    document = {
        "output": output,
        "row_count": result.accepted_count,
        "rejected_count": result.rejected_count,
        "rejections": result.rejections,
        "ignored_columns": result.ignored_columns,
        "warnings": warnings,
    }
    text = f"{output}: {result.accepted_count:,} predicted, {result.rejected_count:,} rejected"
    print_result(document, text)


def _list_newer_classes(names: Sequence[str], classifier: OnnxModel) -> list[str]:
    """Return the defect classes among the `names` of a label export that the model lacks."""
    known = classifier.metadata.former_class_names | {
        name: name for name in classifier.metadata.classes
    }
    known = {normalize_name(name): current_name for name, current_name in known.items()}
    matches = {name: known.get(normalize_name(name)) for name in names}
    if not set(classifier.metadata.classes) <= set(matches.values()):
        return []  # An unknown name may be the new name of a class that has no row.
    return [name for name, match in matches.items() if match is None]


def _read_test_set(
    file: Path, classifier: OnnxModel, images: ImageOptions | None, is_export: bool
) -> tuple[FrameBatch, np.ndarray, list[str]]:
    """Return the frames, their class indices, and the class names."""
    has_images = images is not None
    batch, texts = read_table(
        file,
        feature_count=classifier.feature_count,
        require_ids=has_images,
        require_features=not has_images,
        rule=FeatureOrder(classifier.metadata.feature_names).create_rule(
            accepts_new_names=not has_images
        ),
        class_names=[*classifier.metadata.classes, *classifier.metadata.former_class_names],
    )
    newer_classes = _list_newer_classes(texts.unique().to_pylist(), classifier) if is_export else []
    classes = [*classifier.metadata.classes, *newer_classes]
    labels = encode_labels(texts, classes, classifier.metadata.former_class_names)
    print_ignored_columns(batch.ignored_columns)
    if newer_classes:
        print_progress(
            f"Warning: the model lacks the classes {format_names(newer_classes)}. Their rows count "
            "as defects."
        )
    if images is None:
        return align_features(classifier.metadata, batch), labels, classes
    root, frames = images.image_root or file.parent, _FrameInput(classifier)
    files = [root / frame_id for frame_id in batch.frame_ids.to_pylist()]
    extracted = concatenate_batches(list(frames.read_images([root], files, images)))
    if frames.total.rejected_count:
        raise InvalidInputError(
            f"{frames.total.rejected_count:,} images of {file} are unreadable in {root}"
        )
    group_ids = extracted.group_ids
    if group_ids and not images.group_by:
        group_ids = pc.if_else(_mask_pack_images(files, classes), group_ids, None)
    if batch.group_ids is not None and group_ids is not None:
        group_ids = batch.group_ids.fill_null(group_ids)
    return replace(extracted, group_ids=group_ids), labels, classes


def _mask_pack_images(files: Sequence[Path], classes: Sequence[str]) -> list[bool]:
    """A directory that holds the whole test set, or alone has a class's name, is not one pack."""
    names = {path.parent: normalize_name(path.parent.name) for path in files}
    counts = Counter(names.values())
    class_names = {name for name in map(normalize_name, classes) if counts[name] == 1}
    return [len(names) > 1 and names[path.parent] not in class_names for path in files]


@click.command()
@click.argument("file", type=INPUT_FILE)
@_model_option
@_threshold_option
@click.option(
    "--recall",
    type=FiniteFloatRange(0, 1, min_open=True),
    metavar="R",
    help="Find a threshold that raises an alarm for this share of the defects.",
)
@image_options(default_root="the directory of FILE")
def evaluate(
    file: Path,
    model_file: Path,
    threshold: float | None,
    recall: float | None,
    images: ImageOptions | None,
) -> None:
    """Measure ranking and alarms on FILE, which has labels, and features or image paths."""
    if recall and threshold is not None:
        raise click.UsageError("give --threshold or --recall, not both")
    classifier = OnnxModel(model_file.read_bytes())
    is_export = _has_column(file, "first_model_version")
    batch, labels, classes = _read_test_set(file, classifier, images, is_export)
    probabilities = classifier.predict_probabilities(batch.features)
    group_ids = batch.group_ids.filter(labels > 0).to_pylist() if batch.group_ids else []
    clip_length = compute_clip_length(group_ids)
    if recall:
        if not labels.any():
            raise InvalidInputError(f"--recall needs defects, and {file} has none")
        scores = decisions.compute_defect_probabilities(probabilities[labels > 0])
        threshold = decisions.find_recall_threshold(scores, recall, clip_length)
    thresholds, warnings = choose_thresholds(classifier.metadata, threshold)
    warnings += filter(None, [classifier.metadata.describe_training()])
    if shortage := describe_shortage(labels, classes, str(file)):
        warnings.append(f"These figures rest on too little evidence ({shortage}).")
    if recall and not decisions.is_recall_supported(len(scores), recall, clip_length):
        warnings.append(f"{file} has too few independent defects for --recall {recall}.")
    print_warnings(warnings)
    predictions = decisions.predict_classes(
        probabilities, thresholds.expand(probabilities.shape[1])
    )
    ranking, table = describe_ranking(classes, labels, probabilities, predictions)
    alarms, summary = describe_alarms(
        labels,
        predictions,
        thresholds.common,
        thresholds.name_exceptions(classes),
        is_export,
        clip_length,
    )
    print_result(ranking | alarms | {"warnings": warnings}, f"{table}\n\n{summary}")
