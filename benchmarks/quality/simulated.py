"""Runs `fedlabel simulate`, and measures it from its documented outputs alone."""

import json
import subprocess
import tempfile
from collections.abc import Sequence
from pathlib import Path

import numpy as np
import onnxruntime
import pyarrow.parquet as pq

from benchmarks.quality.dataset import Dataset, read_features, split_rows
from benchmarks.quality.measurement import Measurement, Operations, Point, SiteQuality
from benchmarks.quality.scenarios.staffing import ROUNDS_PER_DAY

LATE_DEFECT_UNIT_COUNT = 300


def measure_simulation(
    dataset: Dataset, executable: Path, options: Sequence[str], late_label: int | None = None
) -> Measurement:
    """Run `executable simulate` on links to the scenario's files, without its test set."""
    with tempfile.TemporaryDirectory(prefix="fedlabel-quality-") as name:
        directory, output_directory = Path(name), Path(name, "output")
        for path in dataset.directory.iterdir():
            if not path.name.startswith("test"):
                (directory / path.name).symlink_to(path.resolve())
        command = [executable, "simulate", name, "--output", output_directory, "--json", *options]
        process = subprocess.run(command, capture_output=True, text=True)
        if process.returncode:
            raise RuntimeError(
                f"simulate exited with {process.returncode}: {process.stderr[-1500:]}"
            )
        points, sites = _evaluate_versions(dataset, output_directory)
        late_defect_round = None
        if late_label is not None:
            late_rounds = dataset.round_indices[dataset.labels == late_label]
            late_defect_round = int(late_rounds[LATE_DEFECT_UNIT_COUNT - 1])
        operations = Operations(
            *_count_assignments(dataset, output_directory),
            json.loads(process.stdout)["epsilon_spent"],
            late_defect_round,
        )
    return Measurement(dataset.compute_digest(), {"": points}, {"": sites}, operations)


def _evaluate_versions(
    dataset: Dataset, output_directory: Path
) -> tuple[list[Point], list[SiteQuality]]:
    """Return a constant model's point and each version's, and the last version's site quality."""
    labels = pq.read_table(output_directory / "labels.parquet")
    first_versions = labels["first_model_version"].drop_null().to_numpy()
    features = read_features(dataset.directory / "test.parquet")
    probabilities = np.zeros((len(features), dataset.class_count))
    points = [Point(0, 0, dataset.compute_precisions(probabilities))]
    for version, round_index in sorted(_read_publication_rounds(output_directory).items()):
        probabilities = _run_model(output_directory / "models" / f"{version}.onnx", features)
        label_count = int(np.sum(first_versions <= version))
        points.append(Point(label_count, round_index, dataset.compute_precisions(probabilities)))
    precision = float(np.mean(points[-1].precisions))
    return points, [
        SiteQuality(precision, dataset.compute_local_precision(probabilities, site["site"]))
        for site in dataset.scenario["sites"]
    ]


def _read_publication_rounds(output_directory: Path) -> dict[int, int]:
    """Return the index of the round that published each version."""
    if (path := output_directory / "versions.parquet").exists():
        rounds = {row["version"]: row["round_index"] for row in pq.read_table(path).to_pylist()}
    else:
        rounds = dict(enumerate(_read_training_rounds(output_directory / "transcript.jsonl"), 1))
    model_count = len(list(output_directory.glob("models/*.onnx")))
    if len(rounds) != model_count:
        raise ValueError(f"found {len(rounds)} publishing rounds for {model_count} model files")
    return rounds


def _read_training_rounds(transcript_path: Path) -> list[int]:
    """Release 0.1.0 has no `versions.parquet`. It publishes in round 0 and whenever it trains."""
    rounds, round_index = {0}, 0
    with transcript_path.open(encoding="utf-8") as lines:
        for entry in (json.loads(line) for line in lines if '"kind":"entry"' in line[:50]):
            if entry["opening"]:
                round_index = entry["opening"]["round_index"]
            if entry["action"].get("query", {}).get("type") == "labels":
                rounds.add(round_index)
    return sorted(rounds)


def _run_model(path: Path, features: np.ndarray) -> np.ndarray:
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = 1
    session = onnxruntime.InferenceSession(path, options)
    name = session.get_inputs()[0].name
    return np.concatenate([session.run(None, {name: chunk})[0] for chunk in split_rows(features)])


def _count_assignments(dataset: Dataset, output_directory: Path) -> list[list[list[int]]]:
    """Return the counts of all assignments and of defective ones, by day and site."""
    table = pq.read_table(output_directory / "assignments.parquet")
    day_count = -(-dataset.scenario["round_count"] // ROUNDS_PER_DAY)
    counts = np.zeros((2, day_count, len(dataset.scenario["sites"])), int)
    indices = table["round_index"].to_numpy() // ROUNDS_PER_DAY, table["site"].to_numpy()
    np.add.at(counts[0], indices, 1)
    np.add.at(counts[1], indices, dataset.get_labels(table["frame_id"]) > 0)
    return counts.tolist()
