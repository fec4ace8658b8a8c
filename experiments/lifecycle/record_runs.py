"""Records model versions and labels of scenarios, for the other scripts in this directory.

Usage: python -m experiments.lifecycle.record_runs OUTPUT_DIRECTORY SCENARIO...

Before `SWAP_VERSION`, another site imports labels in which classes 1 and 2 are swapped.
"""

import json
import pickle
import sys
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from experiments.learning.central_run import CentralRun

VERSION_COUNT = 16
SWAP_VERSION = 11
BATCH_LABEL_COUNT = 600
MAX_UNIT_COUNT = 400_000


def convert_features(table):
    values = table["features"].combine_chunks().flatten().to_numpy()
    return values.reshape(len(table), -1).astype(np.float32)


def iterate_files(scenario):
    for entry in json.loads((scenario / "scenario.json").read_text())["arrival_schedule"]:
        yield entry["site"], pq.read_table(scenario / entry["path"])


def number_groups(table):
    if "group_id" not in table.column_names or table["group_id"].null_count:
        return np.arange(len(table))
    return table["group_id"].combine_chunks().dictionary_encode().indices.to_numpy()


def load_units(scenario):
    """Return the features, true label and site of the first frame of each group."""
    tables, sites = [], []
    for site, table in iterate_files(scenario):
        tables.append(table.take(np.unique(number_groups(table), return_index=True)[1]))
        sites += [site] * len(tables[-1])
        if len(sites) > MAX_UNIT_COUNT:
            break
    table, truth = pa.concat_tables(tables), pq.read_table(scenario / "truth.parquet")
    labels = truth["label"].take(pc.index_in(table["frame_id"], truth["frame_id"].combine_chunks()))
    return convert_features(table), labels.to_numpy().astype(np.int64), np.array(sites)


def record_run(scenario):
    features, labels, sites = load_units(scenario)
    run, classifiers = CentralRun(features, labels), {}
    for version in range(1, VERSION_COUNT + 1):
        if version == SWAP_VERSION:
            for label in (1, 2):
                rows = np.flatnonzero((labels == label) & ~run.is_assigned)[:600]
                run.labels[rows], sites[rows] = 3 - label, -1
                run.add_labels(rows)
        run.run_round(len(labels), BATCH_LABEL_COUNT, age_days=version / 3)
        classifiers[version] = run.get_classifier()
    rows, test = np.flatnonzero(run.is_assigned), pq.read_table(scenario / "test.parquet")
    test = test.slice(0, 60_000)
    return {
        "scenario": scenario,
        "classifiers": classifiers,
        "features": features[rows],
        "labels": run.labels[rows],
        "sites": sites[rows],
        "versions": np.where(run.versions[rows], run.versions[rows], VERSION_COUNT + 1),
        "test_features": convert_features(test),
        "test_labels": test["label"].to_numpy().astype(np.int64),
    }


def load_runs(directory):
    for path in sorted(Path(directory).glob("*.pickle")):
        yield path.stem, pickle.loads(path.read_bytes())


if __name__ == "__main__":
    for scenario in map(Path, sys.argv[2:]):
        Path(sys.argv[1], f"{scenario.name}.pickle").write_bytes(pickle.dumps(record_run(scenario)))
