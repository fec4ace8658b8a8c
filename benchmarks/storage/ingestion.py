"""Times the upload of Parquet files to one site over HTTPS, with replication and fsync on.

Usage: python benchmarks/storage/ingestion.py --frames 16000000
"""

import json
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import click
import numpy as np
import psutil
import pyarrow as pa
import pyarrow.compute
import pyarrow.parquet

from fedlabel.cluster.local import LocalCluster
from fedlabel.cluster.spec import ClusterSpec, create_site_specs
from fedlabel.node.config import Role

SITE = "site_0"
FEATURE_COUNT = 64


def write_frames(path: Path, frames: range, clip_length: int) -> Path:
    """Write distinct float32 frames with PyArrow's default settings."""
    numbers = np.arange(frames.start, frames.stop)
    generator = np.random.default_rng(frames.start)
    values = generator.standard_normal(len(frames) * FEATURE_COUNT, np.float32)

    def format_ids(prefix: str, ids: np.ndarray) -> pa.Array:
        return pyarrow.compute.binary_join_element_wise(prefix, pa.array(ids).cast("string"), "-")

    columns = {
        "frame_id": format_ids("frame", numbers),
        "features": pa.FixedSizeListArray.from_arrays(values, FEATURE_COUNT),
    }
    if clip_length > 1:
        columns["group_id"] = format_ids("clip", numbers // clip_length)
    pyarrow.parquet.write_table(pa.table(columns), path)
    return path


def measure_uploads(cluster: LocalCluster, paths: list[Path], connection_count: int) -> dict:
    """Upload `paths`, and sample the memory of the site servers and workers meanwhile."""
    names = cluster.find_nodes(Role.SITE_SERVER, SITE) + cluster.find_nodes(Role.WORKER, SITE)
    processes = {name: psutil.Process(cluster.get_pid(name)) for name in names}
    start_cpu = {name: sum(process.cpu_times()[:2]) for name, process in processes.items()}
    peak_megabytes = dict.fromkeys(names, 0)

    def upload_file(path: Path) -> dict:
        with cluster.create_site_client(SITE) as client:
            return client.upload_frames(path)

    start_time = time.perf_counter()
    with ThreadPoolExecutor(connection_count) as executor:
        uploads = [executor.submit(upload_file, path) for path in paths]
        while not all(upload.done() for upload in uploads):
            for name, process in processes.items():
                memory = process.memory_info()
                megabytes = (memory.rss - memory.shared) // 10**6
                peak_megabytes[name] = max(peak_megabytes[name], megabytes)
            time.sleep(0.02)
    seconds = time.perf_counter() - start_time
    counts = {
        key: sum(upload.result()[key] for upload in uploads)
        for key in ("accepted_count", "duplicate_count")
    }
    return counts | {
        "frames_per_second": round(sum(counts.values()) / seconds),
        "peak_anonymous_megabytes": peak_megabytes,
        "cpu_seconds": {
            name: round(sum(process.cpu_times()[:2]) - start_cpu[name], 1)
            for name, process in processes.items()
        },
    }


@click.command(context_settings={"show_default": True})
@click.option("--frames", "frame_count", default=8_000_000)
@click.option("--frames-per-file", default=1_000_000)
@click.option("--clip-length", default=16, help="Frames in a group; 1 for ungrouped frames.")
@click.option("--workers", "worker_count", default=2)
@click.option("--connections", "connection_count", default=1, help="Concurrent uploads.")
def main(
    frame_count: int,
    frames_per_file: int,
    clip_length: int,
    worker_count: int,
    connection_count: int,
) -> None:
    with tempfile.TemporaryDirectory(prefix="fedlabel-ingestion-") as name:
        directory, frames = Path(name), range(frame_count)
        with ThreadPoolExecutor(4) as executor:
            paths = list(
                executor.map(
                    lambda start: write_frames(
                        directory / f"{start}.parquet",
                        frames[start:][:frames_per_file],
                        clip_length,
                    ),
                    frames[::frames_per_file],
                )
            )
        spec = ClusterSpec(("normal", "defect"), FEATURE_COUNT, create_site_specs(3, worker_count))
        cluster = LocalCluster.create(directory / "cluster", spec)
        try:
            cluster.start(cluster.find_nodes(site=SITE))
            first = measure_uploads(cluster, paths, connection_count)
            repeated = measure_uploads(cluster, paths[:2], connection_count)
        finally:
            cluster.stop()
    if first["accepted_count"] != frame_count or repeated["accepted_count"]:
        raise click.ClickException(f"wrong counts: {first}, then {repeated}")
    print(json.dumps({"repeated_upload": repeated, "first_upload": first}))


if __name__ == "__main__":
    main()
