"""Go from image directories to labels, a model and predictions, by the commands of docs/images.md.

    python -m benchmarks.storage.images dinov2-small/model.onnx [--elpv DATA_DIRECTORY]

The images are rendered thermal ones, or the solar cells in the `data` directory of the package
`elpv-dataset`. Simulated experts answer with the true class. A quarter of the units is held out.
"""

import argparse
import contextlib
import json
import resource
import shutil
import tempfile
import time
from pathlib import Path

import numpy as np
import pyarrow.csv

from benchmarks.lifecycle.alarms import measure_predictions, measure_recall_threshold, run_command
from benchmarks.support.pack_images import write_label_file, write_packs
from fedlabel.operations.cluster.local import LocalCluster

SITES = ("site_0", "site_1", "site_2")
DIRECTORIES = (*(Path("images", site) for site in SITES), Path("new-images"))


def copy_solar_cells(data_directory: Path) -> dict[Path, str]:
    """A cell is defective if the data set gives it a defect probability above 0.5."""
    rows = [line.split() for line in (data_directory / "labels.csv").read_text().splitlines()]
    labels = {}
    for index, (name, probability, _) in enumerate(np.random.default_rng(0).permutation(rows)):
        directory = DIRECTORIES[index % len(DIRECTORIES)]
        directory.mkdir(parents=True, exist_ok=True)
        path = Path(shutil.copy(data_directory / name, directory))
        labels[path] = "defect" if float(probability) > 0.5 else "normal"
    return labels


def render_packs(pack_count: int) -> dict[Path, str]:
    parts = (write_packs(path, pack_count, seed) for seed, path in enumerate(DIRECTORIES))
    return {path: str(label) for part in parts for path, label in part.items()}


def ingest_images(extractor: Path, thread_count: int) -> dict[str, float]:
    """Return the rates, with the start-up of the commands."""
    start_time = time.monotonic()
    start_cpu_seconds = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
    options = "--extractor", extractor, "--threads", thread_count, "--directory", "cluster"
    results = [run_command("ingest", f"images/{site}", *options, "--site", site) for site in SITES]
    image_count = sum(result["accepted_count"] for result in results)
    cpu_seconds = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - start_cpu_seconds
    return {
        "image_count": image_count,
        "images_per_second": round(image_count / (time.monotonic() - start_time), 1),
        "images_per_core_second": round(image_count / cpu_seconds, 1),
    }


def label_selected_frames(labels: dict[Path, str], round_count: int) -> int:
    """Return the number of labels in the last published version."""
    cluster = LocalCluster(Path("cluster").resolve())
    experts = [cluster.create_site_client(site, 0) for site in SITES]
    for _ in range(round_count):
        for expert in experts:
            while claim := expert.claim_assignment():
                path = Path("images", claim["frame_id"])
                label = labels.get(path) or labels[path.with_name("0001.png")]
                expert.save_label(claim["assignment_id"], label)
        run_command("rounds", "start", "--directory", "cluster")
    items = [item for site in SITES for item in cluster.create_site_client(site).list_labels()]
    return sum(item["first_model_version"] is not None for item in items)


def measure_workflow(options: argparse.Namespace) -> dict[str, object]:
    labels = copy_solar_cells(options.elpv) if options.elpv else render_packs(options.packs)
    test_directory, extractor = DIRECTORIES[-1], ("--extractor", options.extractor)
    held_out = {path: label for path, label in labels.items() if test_directory in path.parents}
    write_label_file(test_directory / "labels.csv", held_out, test_directory)
    classes = ",".join(["normal", *sorted(set(labels.values()) - {"normal"})])
    settings = "--classes", classes, "--sites", 3, "--manual-rounds", "--image-directory", "images"
    scaling = ("--value-range", *options.value_range) if options.value_range else ()
    run_command("cluster", "up", "--directory", "cluster", *settings, *extractor, *scaling)
    try:
        rates = ingest_images(options.extractor, options.threads)
        label_count = label_selected_frames(labels, options.rounds)
        site = "--directory", "cluster", "--site", SITES[0]
        class_names = run_command("model", "export", "model.onnx", *site)["classes"]
    finally:
        run_command("cluster", "down", "--directory", "cluster")
    model = *extractor, "--threads", options.threads, "--model", "model.onnx"
    run_command("predict", test_directory, *model, "--output", "predictions.csv")
    predictions = pyarrow.csv.read_csv("predictions.csv")
    paths = [test_directory / frame_id for frame_id in predictions["frame_id"].to_pylist()]
    indices = np.array([class_names.index(held_out[path]) for path in paths if path in held_out])
    figures = measure_predictions(predictions.filter([path in held_out for path in paths]), indices)
    table = pyarrow.csv.read_csv(test_directory / "labels.csv")
    figures |= measure_recall_threshold(table, test_directory, *model)
    return rates | {"label_count": label_count} | figures


def resolve_path(text: str) -> Path:
    return Path(text).resolve()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("extractor", type=resolve_path)
    parser.add_argument("--elpv", type=resolve_path)
    parser.add_argument("--value-range", nargs=2)
    parser.add_argument("--packs", type=int, default=600, help="Rendered for each site.")
    parser.add_argument("--threads", type=int, default=8)
    parser.add_argument("--rounds", type=int, default=12)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, contextlib.chdir(directory):
        print(json.dumps(measure_workflow(options)))


if __name__ == "__main__":
    main()
