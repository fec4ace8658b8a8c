"""The cluster, the frames and the output format of the latency benchmarks."""

import contextlib
import json
import os
import tempfile
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

import numpy as np
import psutil
import pyarrow as pa
import pyarrow.parquet

from fedlabel.operations.cluster.local import ClusterSpec, LocalCluster, SiteSpec
from fedlabel.storage.node.config import Role
from fedlabel.tools.benchmark.workload import CLASSES, Workload, generate_batch, get_true_class

FEATURE_COUNT = 64
SITE_FRAME_COUNT = 50_000


def write_frame_file(path: Path, first_frame: int, row_count: int, clip_length: int = 16) -> Path:
    workload = Workload(row_count, mean_clip_length=clip_length, has_float_features=True)
    batch = generate_batch(workload, first_frame, row_count)
    features = pa.FixedSizeListArray.from_arrays(batch.features.ravel(), FEATURE_COUNT)
    columns = {"frame_id": batch.frame_ids, "group_id": batch.group_ids, "features": features}
    with path.open("wb", buffering=0) as file:
        pyarrow.parquet.write_table(pa.table(columns), file, row_group_size=100_000)
        os.fsync(file.fileno())
    return path


@contextlib.contextmanager
def open_cluster(
    sites: Sequence[SiteSpec], **federation_overrides: object
) -> Iterator[LocalCluster]:
    """Run a temporary cluster in which each site holds `SITE_FRAME_COUNT` frames."""
    spec = ClusterSpec(CLASSES, FEATURE_COUNT, sites, federation_overrides)
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalCluster.create(Path(directory) / "cluster", spec) as cluster,
    ):
        for index, site in enumerate(sites):
            path = cluster.directory / "frames.parquet"
            write_frame_file(path, index * SITE_FRAME_COUNT, SITE_FRAME_COUNT)
            cluster.create_site_client(site.name).upload_frames(path)
        yield cluster


def run_labeled_rounds(cluster: LocalCluster, round_count: int) -> list[float]:
    """Return the seconds of each round. Simulated experts label all picks after it."""
    coordinator, durations = cluster.create_coordinator_client(), []
    experts = [cluster.create_site_client(name, 0) for name in cluster.federation.site_names]
    for _ in range(round_count):
        start_time = time.monotonic()
        assert coordinator.run_round(timeout_seconds=120)["state"] == "committed"
        durations.append(time.monotonic() - start_time)
        for expert in experts:
            while claim := expert.claim_assignment():
                expert.save_label(claim["assignment_id"], get_true_class(claim["frame_id"]))
    return durations


def list_processes(cluster: LocalCluster, role: Role, site: str) -> list[psutil.Process]:
    nodes = [psutil.Process(cluster.get_pid(name)) for name in cluster.find_nodes(role, site)]
    return nodes + [child for node in nodes for child in node.children()]


def print_latency(name: str, seconds: Sequence[float], **details: object) -> None:
    values = np.round(1000 * np.percentile(seconds, [50, 95, 99, 100]), 1).tolist()
    percentiles = dict(zip(("p50_ms", "p95_ms", "p99_ms", "max_ms"), values, strict=True))
    print(json.dumps({"name": name, "count": len(seconds), **percentiles, **details}), flush=True)
