"""Check that a power loss takes nothing that a site has acknowledged.

    python -m benchmarks.storage.power_loss write DATA_DIRECTORY RECORD_FILE --port-base 8500
    (cut the power of the disk that holds DATA_DIRECTORY)
    python -m benchmarks.storage.power_loss check DATA_DIRECTORY RECORD_FILE [--erase-store]

`write` runs one site of a local cluster until it is killed. Simulated experts claim and save, and
an operator uploads small and large files and imports labels. Each acknowledgement is appended to
RECORD_FILE, which must be on another disk. `write` continues an existing cluster and record.

`check` starts the site again, and exits with status 1 if it lacks anything in the record. With
`--erase-store`, it first deletes the store's disks and restores the site from its workers, which
tests their copy of the labels. Use it last: no round runs, so the restored site never rejoins, and
a later `write` fails at its first import.
"""

import argparse
import itertools
import json
import os
import secrets
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import FIRST_EXCEPTION, ThreadPoolExecutor, wait
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet

from benchmarks.support.queues import queue_frames
from fedlabel import Client
from fedlabel.core.federation import TimingSettings
from fedlabel.operations.cluster.builder import ClusterBuilder
from fedlabel.operations.cluster.local import LocalCluster
from fedlabel.operations.cluster.spec import ClusterSpec, create_site_specs
from fedlabel.storage.node.config import Role

SITE = "site_0"
CLASSES = "normal", "hot_spot", "cold_cell"
FEATURE_COUNT = 16
EXPERT_COUNT = 4
IMPORT_ROW_COUNT = 300


def create_table(seed: int, row_count: int) -> pa.Table:
    values = np.random.default_rng(seed).standard_normal(row_count * FEATURE_COUNT, np.float32)
    features = pa.FixedSizeListArray.from_arrays(values, FEATURE_COUNT)
    ids = [f"{seed}-{row}" for row in range(row_count)]
    return pa.table({"frame_id": ids, "features": features})


def create_label_table(seed: int) -> pa.Table:
    labels = np.random.default_rng(seed).choice(CLASSES, IMPORT_ROW_COUNT)
    return create_table(seed, IMPORT_ROW_COUNT).append_column("label", [labels])


def encode_table(table: pa.Table) -> bytes:
    pyarrow.parquet.write_table(table, stream := pa.BufferOutputStream())
    return bytes(stream.getvalue())


class Workload:
    def __init__(self, cluster: LocalCluster, record_file: Path) -> None:
        self._cluster, self._operator = cluster, cluster.create_site_client(SITE)
        self._descriptor = os.open(record_file, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)
        self._refill_lock = threading.Lock()

    def upload_file(self, row_count: int) -> None:
        seed = secrets.randbits(48)
        reply = self._operator.upload_frames(encode_table(create_table(seed, row_count)))
        assert reply["accepted_count"] + reply["duplicate_count"] == row_count
        self._append_record("upload", seed=seed, row_count=row_count)

    def import_file(self) -> None:
        seed = secrets.randbits(48)
        self._operator.import_labels(encode_table(create_label_table(seed)), confirm=True)
        self._append_record("import", seed=seed)

    def label_frame(self, expert: Client) -> None:
        if not (claim := expert.claim_assignment()):
            with self._refill_lock:
                queue_frames(self._cluster, SITE, [secrets.token_hex(8) for _ in range(100)])
            return
        self._append_record("claim", assignment_id=claim["assignment_id"])
        expert.save_label(claim["assignment_id"], label := secrets.choice(CLASSES))
        self._append_record("label", frame_id=claim["frame_id"], label=label)

    def _append_record(self, kind: str, **fields: object) -> None:
        os.write(self._descriptor, f"{json.dumps({'kind': kind, **fields})}\n".encode())


def write_continuously(cluster: LocalCluster, record_file: Path) -> None:
    cluster.start(cluster.find_nodes(site=SITE))
    workload, stop_event = Workload(cluster, record_file), threading.Event()

    def repeat_action(pause_seconds: float, action: Callable[..., None], *args: object) -> None:
        while not stop_event.wait(pause_seconds):
            action(*args)

    actions = [(0.02, workload.upload_file, 50), (0.5, workload.upload_file, 10_000)]
    actions.append((1.0, workload.import_file))
    for index in range(EXPERT_COUNT):
        actions.append((0.02, workload.label_frame, cluster.create_site_client(SITE, index)))
    print("writing", flush=True)
    with ThreadPoolExecutor(len(actions)) as executor:
        futures = [executor.submit(repeat_action, *action) for action in actions]
        try:
            wait(futures, return_when=FIRST_EXCEPTION)[0].pop().result()
        finally:
            stop_event.set()


def run_command(cluster: LocalCluster, *arguments: str) -> None:
    options = "--directory", str(cluster.directory), "--site", SITE
    subprocess.run([sys.executable, "-m", "fedlabel", *arguments, *options], check=True)


def restore_from_workers(cluster: LocalCluster) -> None:
    for name in cluster.find_nodes(Role.SITE_STORE, SITE):
        shutil.rmtree(cluster.configs[name].data_directory)
    cluster.start(cluster.find_nodes(Role.SITE_STORE, SITE) + cluster.find_nodes(Role.WORKER, SITE))
    run_command(cluster, "restore", "--without-backup", "--workers-intact")


def count_violations(client: Client, records: list[dict]) -> Counter[str]:
    labels = {item["frame_id"]: item["label"] for item in client.list_labels()}
    states = {item["assignment_id"]: item["state"] for item in client.list_assignments()}
    violations = Counter[str]()
    for record in records:
        if record["kind"] == "label":
            violations["lost_labels"] += labels.get(record["frame_id"]) != record["label"]
        elif record["kind"] == "claim":
            violations["lost_claims"] += states.get(record["assignment_id"], "queued") == "queued"
        elif record["kind"] == "import":
            rows = create_label_table(record["seed"]).to_pylist()
            violations["lost_imports"] += any(labels.get(r["frame_id"]) != r["label"] for r in rows)
        else:
            content = encode_table(create_table(record["seed"], record["row_count"]))
            duplicate_count = client.upload_frames(content)["duplicate_count"]
            violations["lost_uploads"] += duplicate_count != record["row_count"]
    import_sizes = Counter(frame_id.split("-")[0] for frame_id in labels if "-" in frame_id)
    violations["partial_imports"] = sum(size != IMPORT_ROW_COUNT for size in import_sizes.values())
    return violations


def check_record(cluster: LocalCluster, record_file: Path, erases_store: bool) -> bool:
    records = [json.loads(line) for line in record_file.read_text().splitlines()]
    counts = Counter(record["kind"] for record in records)
    if len(counts) < 4:
        sys.exit(f"{record_file} has only {dict(counts)}; let `write` run longer")
    start_time = time.monotonic()
    if erases_store:
        restore_from_workers(cluster)
    cluster.start(cluster.find_nodes(site=SITE))
    client = cluster.create_site_client(SITE)
    frame_count = client.get_status()["pool"]["frame_count"]
    restart_seconds = round(time.monotonic() - start_time, 1)
    with tempfile.TemporaryDirectory() as location:  # A backup verifies every segment's checksum.
        run_command(cluster, "backup", location)
    violations = count_violations(client, records)
    expected_count = sum(record.get("row_count", 0) for record in records)
    violations["missing_frames"] = max(0, expected_count - frame_count)
    print(json.dumps({"acknowledged": counts, "restart_seconds": restart_seconds, **violations}))
    return not violations.total()


def main() -> None:
    formatter = argparse.RawDescriptionHelpFormatter
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=formatter)
    parser.add_argument("mode", choices=["write", "check"])
    parser.add_argument("data_directory", type=Path)
    parser.add_argument("record_file", type=Path)
    parser.add_argument("--port-base", type=int, default=8500, help="The first of 60 ports.")
    parser.add_argument("--erase-store", action="store_true")
    options = parser.parse_args()
    directory = options.data_directory / "cluster"
    if options.mode == "write" and not directory.exists():
        sites = create_site_specs(3, 2, 3 * EXPERT_COUNT)
        settings = {"timing": TimingSettings(manual_rounds=True)}
        spec = ClusterSpec(CLASSES, FEATURE_COUNT, sites, settings)
        ClusterBuilder(directory, spec, itertools.count(options.port_base)).write_files()
    cluster = LocalCluster(directory)
    try:
        if options.mode == "write":
            write_continuously(cluster, options.record_file)
        elif not check_record(cluster, options.record_file, options.erase_store):
            sys.exit(1)
    finally:
        cluster.stop()


if __name__ == "__main__":
    main()
