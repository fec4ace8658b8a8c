"""Time full label files at a site, and the saves of simulated experts at the same server.

    python -m benchmarks.latency.label_import

A `new` file has frames with features and groups. A `pool` file has only ids of uploaded frames.
"""

import argparse
import multiprocessing
import time
import uuid
from concurrent.futures import ProcessPoolExecutor

import numpy as np
import pyarrow as pa
import pyarrow.parquet

from benchmarks.latency.common import FEATURE_COUNT, open_cluster
from benchmarks.latency.label_probes import SITE_NAME, run_experts, run_probes
from benchmarks.latency.label_save import PhaseResult, print_phase
from benchmarks.support.queues import queue_frames
from fedlabel import Client
from fedlabel.core.federation import TimingSettings
from fedlabel.operations.cluster.local import LocalCluster, SiteSpec
from fedlabel.tools.benchmark.workload import CLASSES

ROW_COUNT = 50_000
PAUSE_SECONDS = 2.0


def create_file(client: Client, kind: str, seed: int) -> bytes:
    generator = np.random.default_rng(seed)
    ids = [f"{seed}-{row}" for row in range(ROW_COUNT)]
    values = generator.standard_normal(ROW_COUNT * FEATURE_COUNT, np.float32)
    features = pa.FixedSizeListArray.from_arrays(values, FEATURE_COUNT)
    table = pa.table({"frame_id": ids, "group_id": ids, "features": features})

    def encode_table(table: pa.Table) -> bytes:
        pyarrow.parquet.write_table(table, stream := pa.BufferOutputStream())
        return bytes(stream.getvalue())

    if kind == "pool":
        client.upload_frames(encode_table(table))
        table = table.select(["frame_id"])
    return encode_table(table.append_column("label", [generator.choice(CLASSES, ROW_COUNT)]))


def measure_imports(cluster: LocalCluster, kinds: list[str], queued_count: int) -> None:
    site, stop_file = cluster.description.get_site(SITE_NAME), cluster.directory / "stop"
    client = Client(site.urls[:1], site.operator_token, cluster.ca_file)
    files = [create_file(client, kind, seed) for seed, kind in enumerate(kinds)]
    queue_frames(cluster, SITE_NAME, [uuid.uuid4().hex for _ in range(queued_count)])
    with ProcessPoolExecutor(2, multiprocessing.get_context("spawn")) as processes:
        experts, periods = processes.submit(run_experts, cluster.directory, stop_file), []
        probes = processes.submit(run_probes, cluster.directory, stop_file)
        try:
            for content in [None, None, *files]:  # The first period is the warm-up.
                time.sleep(PAUSE_SECONDS)
                start_time = time.monotonic()
                if content is None:
                    time.sleep(2 * PAUSE_SECONDS)
                else:
                    assert (
                        client.import_labels(content, confirm=True)["imported_count"] == ROW_COUNT
                    )
                periods.append((start_time, time.monotonic()))
        finally:
            stop_file.touch()
    samples, labels = experts.result()
    labeled_count = client.get_status()["labeling"]["labeled_count"]
    assert labeled_count == len(labels) + len(files) * ROW_COUNT
    for kind, (start, end) in zip(["idle", *kinds], periods[1:], strict=True):
        print_phase(
            kind,
            PhaseResult(start, end, {"duration_s": round(end - start, 2)}),
            samples | probes.result(),
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--experts", type=int, default=15)
    parser.add_argument("--files", nargs="+", choices=["new", "pool"], default=["new", "pool"] * 2)
    parser.add_argument("--queued", type=int, default=5000, help="They must outlast the imports.")
    options = parser.parse_args()
    sites = [SiteSpec(SITE_NAME, expert_count=options.experts), SiteSpec("b"), SiteSpec("c")]
    with open_cluster(sites, timing=TimingSettings(manual_rounds=True)) as cluster:
        cluster.create_coordinator_client().run_round()
        cluster.kill(set(cluster.configs) - set(cluster.find_nodes(site=SITE_NAME)))
        measure_imports(cluster, options.files, options.queued)


if __name__ == "__main__":
    main()
