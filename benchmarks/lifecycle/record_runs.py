"""Records the versions and labels of scenarios, for the other scripts here.

Usage: python -m benchmarks.lifecycle.record_runs OUTPUT_DIRECTORY SCENARIO...

On day 4, the last site imports up to 1,200 labels in which classes 1 and 2 are swapped.
"""

import json
import pickle
import sys
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq

from benchmarks.lifecycle.runs import ROUNDS_PER_DAY, convert_features, open_run
from fedlabel.storage.pool.hashing import hash_unit
from fedlabel.storage.pool.interface import Frame

DAY_COUNT = 5
SWAP_ROUND = ROUNDS_PER_DAY * 13 // 4
SWAPPED_ROW_COUNT = 1200


def iterate_files(scenario):
    for entry in json.loads((scenario / "scenario.json").read_text())["arrival_schedule"]:
        yield entry["site"], pq.read_table(scenario / entry["path"])


def list_swapped_rows(scenario):
    truth = pq.read_table(scenario / "truth.parquet", filters=[("label", "in", [1, 2])])
    labels = dict(zip(truth["frame_id"].to_pylist(), truth["label"].to_pylist(), strict=True))
    rows = []
    for _, table in iterate_files(scenario):
        for frame_id, row in zip(
            table["frame_id"].to_pylist(), convert_features(table), strict=True
        ):
            if frame_id in labels:
                name = f"imported-{frame_id}"
                rows.append((Frame(hash_unit(name, None), name, row), 3 - labels[frame_id]))
        if len(rows) >= SWAPPED_ROW_COUNT:
            break
    return rows[:SWAPPED_ROW_COUNT]


def record_run(run, scenario):
    *sites, importing_site = run.sites
    record = {"scenario": scenario}

    def import_swapped_labels(round_index):
        if round_index == SWAP_ROUND:
            record["last_good_version"] = run.get_latest_version()
            run.wait_for(importing_site.queue.import_labels(list_swapped_rows(scenario)))

    run.simulation.run_rounds(run.engine, import_swapped_labels)
    labels = [run.wait_for(site.queue.list_labels(limit=10**6))[0] for site in sites]
    items, latest = [item for page in labels for item in page], run.get_latest_version()
    return record | {
        "classifiers": {version: run.get_classifier(version) for version in range(1, latest + 1)},
        "features": np.stack([item.frame.features for item in items]),
        "labels": np.array([item.label for item in items]),
        "sites": np.repeat(range(len(sites)), list(map(len, labels))),
        "versions": np.array([item.first_model_version or latest + 1 for item in items]),
        "test_features": run.test_features,
        "test_labels": run.test_labels,
    }


def load_runs(directory):
    for path in sorted(Path(directory).glob("*.pickle")):
        yield path.stem, pickle.loads(path.read_bytes())


if __name__ == "__main__":
    for scenario in map(Path, sys.argv[2:]):
        with open_run(scenario, DAY_COUNT) as run:
            record = record_run(run, scenario)
        Path(sys.argv[1], f"{scenario.name}.pickle").write_bytes(pickle.dumps(record))
