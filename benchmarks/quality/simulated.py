"""Runs `fedlabel simulate`, and measures it from its documented outputs alone."""

import json
import subprocess
import tempfile
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow.parquet as pq

from benchmarks.quality.breakdown import measure_private_stages
from benchmarks.quality.dataset import Dataset, read_features
from benchmarks.quality.exported_models import load_model
from benchmarks.quality.measurement import Measurement, Operations, Point, SiteQuality
from benchmarks.quality.scenarios.staffing import ROUNDS_PER_DAY

_LABEL_GROWTH_FACTOR = 1.15
_MIN_LABEL_GROWTH = 200


@contextmanager
def run_simulation(
    dataset: Dataset, executable: Path, options: Sequence[str]
) -> Iterator[tuple[Path, dict[str, Any]]]:
    """Run `executable simulate` on links to the scenario's files, without its test set.

    Yield the temporary output directory and the command's summary.
    """
    with tempfile.TemporaryDirectory(prefix="fedlabel-quality-") as name:
        directory, output_directory = Path(name), Path(name, "output")
        for path in dataset.directory.iterdir():
            if not path.name.startswith(("test", "scenario")):
                (directory / path.name).symlink_to(path.resolve())
        (directory / "scenario.json").write_text(json.dumps(dataset.scenario), "utf-8")
        output_directory.mkdir()
        (output_directory / "transcript.jsonl").symlink_to("/dev/null")
        command = [executable, "simulate", name, "--output", output_directory, "--json", *options]
        process = subprocess.run(command, capture_output=True, text=True)
        if process.returncode:
            raise RuntimeError(
                f"simulate exited with {process.returncode}: {process.stderr[-1500:]}"
            )
        yield output_directory, json.loads(process.stdout)


def measure_simulation(
    dataset: Dataset,
    executable: Path,
    options: Sequence[str],
    has_breakdown: bool = False,
) -> Measurement:
    with run_simulation(dataset, executable, options) as (output_directory, summary):
        curve = _evaluate_versions(dataset, output_directory)
        labels = dataset.get_labels(pq.read_table(output_directory / "labels.parquet")["frame_id"])
        defect_counts = np.bincount(labels, minlength=dataset.class_count)[1:].tolist()
        return Measurement(
            dataset.compute_digest(),
            curve,
            _evaluate_site_models(dataset, output_directory / "site_models"),
            Operations(
                len(labels), defect_counts, summary["model_version"], summary["epsilon_spent"]
            ),
            np.bincount(dataset.labels, minlength=dataset.class_count)[1:].tolist(),
            measure_private_stages(dataset, output_directory) if has_breakdown else {},
        )


def select_versions(round_indices: np.ndarray, label_counts: np.ndarray) -> list[int]:
    """Return each day's last version, and label milestones."""
    days = round_indices // ROUNDS_PER_DAY
    is_last = np.diff(days, append=-1) != 0
    rows, milestone = [], _MIN_LABEL_GROWTH
    for row, label_count in enumerate(label_counts):
        if is_last[row] or label_count >= milestone:
            rows.append(row)
            milestone = max(_LABEL_GROWTH_FACTOR * label_count, label_count + _MIN_LABEL_GROWTH)
    return rows


def _evaluate_versions(dataset: Dataset, output_directory: Path) -> list[Point]:
    """Return a constant model's point, and those of `select_versions`."""
    labels = pq.read_table(output_directory / "labels.parquet")
    table = pq.read_table(output_directory / "versions.parquet")
    versions, round_indices = table["version"].to_numpy(), table["round_index"].to_numpy()
    first_versions = np.sort(labels["first_model_version"].drop_null())
    label_counts = np.searchsorted(first_versions, versions, "right")
    features = read_features(dataset.directory / "test.parquet")
    constant = np.zeros((len(features), dataset.class_count))
    points = [Point(0, 0, dataset.compute_precisions(constant))]
    for row in select_versions(round_indices, label_counts):
        probabilities = load_model(output_directory / "models" / f"{versions[row]}.onnx")(features)
        precisions = dataset.compute_precisions(probabilities)
        recalls = dataset.compute_recalls(probabilities)
        points.append(Point(int(label_counts[row]), int(round_indices[row]), precisions, recalls))
    return points


def _evaluate_site_models(dataset: Dataset, directory: Path) -> list[SiteQuality]:
    features, sites = read_features(dataset.directory / "test.parquet"), []
    for site in dataset.scenario["sites"]:
        probabilities = load_model(directory / f"{site['name']}.onnx")(features)
        sites.append(dataset.evaluate_site(probabilities, site["site"]))
    return sites
