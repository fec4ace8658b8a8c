"""Time uploads to one site over HTTPS, one file at a time, with replication and fsync on.

    python -m benchmarks.storage.ingestion list:1000000:8 csv:500000:1 list:1000:20

Each case is LAYOUT:FRAMES_PER_FILE:FILE_COUNT, and adds to one pool. The layouts are `list` and
`columns` (Parquet with float32 features), `float64` (a list, as pandas writes it) and `csv`. A case
with the suffix `:command` runs `fedlabel ingest` instead of `Client.upload_frames`.
"""

import argparse
import contextlib
import json
import os
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import numpy as np
import psutil
import pyarrow as pa
import pyarrow.compute
import pyarrow.csv
import pyarrow.parquet

from benchmarks.latency.common import FEATURE_COUNT, list_processes, open_cluster
from fedlabel.core.federation import TimingSettings
from fedlabel.errors import InvalidInputError
from fedlabel.operations.cluster.local import LocalCluster
from fedlabel.operations.cluster.spec import create_site_specs
from fedlabel.storage.node.config import Role

SITE = "site_0"
ROW_GROUP_SIZE = 1 << 20
"""PyArrow's default."""


def create_table(frames: range, layout: str, clip_length: int) -> pa.Table:
    numbers = np.arange(frames.start, frames.stop)
    generator = np.random.default_rng(frames.start)
    values = generator.random(len(frames) * FEATURE_COUNT, np.float32)

    def format_ids(prefix: str, ids: np.ndarray) -> pa.Array:
        return pyarrow.compute.binary_join_element_wise(prefix, pa.array(ids).cast("string"), "-")

    columns = {"frame_id": format_ids("frame", numbers)}
    if clip_length > 1:
        columns["group_id"] = format_ids("clip", numbers // clip_length)
    if layout in ("columns", "csv"):
        rows = values.reshape(FEATURE_COUNT, -1)
        return pa.table(columns | {f"f{index}": row for index, row in enumerate(rows)})
    lists = pa.FixedSizeListArray.from_arrays(values, FEATURE_COUNT)
    list_types = {"list": lists.type, "float64": pa.list_(pa.float64())}
    return pa.table(columns | {"features": lists.cast(list_types[layout])})


def write_frames(directory: Path, frames: range, layout: str, clip_length: int) -> Path:
    """Write distinct, incompressible frames with PyArrow's default settings."""
    path = directory / f"{frames.start}.{'csv' if layout == 'csv' else 'parquet'}"
    writer_class = pyarrow.csv.CSVWriter if layout == "csv" else pyarrow.parquet.ParquetWriter
    with writer_class(path, create_table(frames[:1], layout, clip_length).schema) as writer:
        for start in range(0, len(frames), ROW_GROUP_SIZE):
            writer.write_table(create_table(frames[start:][:ROW_GROUP_SIZE], layout, clip_length))
    with path.open("rb") as file:
        os.fsync(file.fileno())
    return path


def upload_with_client(cluster: LocalCluster, paths: list[Path]) -> int:
    with cluster.create_site_client(SITE) as client:
        return sum(client.upload_frames(path)["accepted_count"] for path in paths)


def upload_with_command(cluster: LocalCluster, paths: list[Path]) -> int:
    options = ["--directory", cluster.directory, "--site", SITE, "--json"]
    command = [sys.executable, "-m", "fedlabel", "ingest", *options, *paths]
    output = subprocess.run(command, check=True, capture_output=True).stdout
    return json.loads(output)["accepted_count"]


def measure_upload(cluster: LocalCluster, upload: Callable[[], int], frame_count: int) -> dict:
    """Report each role's total CPU time, and the peak anonymous memory of its largest process."""
    roles = {role: list_processes(cluster, role, SITE) for role in (Role.SITE_SERVER, Role.WORKER)}

    def get_cpu_seconds(role: Role) -> float:
        return sum(sum(process.cpu_times()[:2]) for process in roles[role])

    start_cpu_seconds = {role: get_cpu_seconds(role) for role in roles}
    peak_megabytes: Counter[Role] = Counter()
    start_time = time.perf_counter()
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(upload)
        while wait([future], timeout=0.02).not_done:
            for role, processes in roles.items():
                for memory in map(psutil.Process.memory_info, processes):
                    peak_megabytes |= {role: (memory.rss - memory.shared) // 10**6}
    seconds = time.perf_counter() - start_time
    assert future.result() == frame_count
    return {
        "frames_per_second": round(frame_count / seconds),
        "cpu_s_per_million": {
            role: round((get_cpu_seconds(role) - start) * 1e6 / frame_count, 2)
            for role, start in start_cpu_seconds.items()
        },
        "peak_mb": peak_megabytes,
    }


def measure_transfer(cluster: LocalCluster) -> int:
    """Time a body that the server receives whole, and then refuses by its first bytes."""
    body, start_time = b"\x93NUMPY".ljust(200 * 10**6), time.perf_counter()
    with cluster.create_site_client(SITE) as client, contextlib.suppress(InvalidInputError):
        client.upload_frames(body)
    return round(len(body) / 1e6 / (time.perf_counter() - start_time))


def run_case(cluster: LocalCluster, case: str, first_frame: int, clip_length: int) -> None:
    layout, file_size, file_count = case.removesuffix(":command").split(":")
    frames = range(first_frame, first_frame + int(file_size) * int(file_count))
    parts = [range(start, start + int(file_size)) for start in frames[:: int(file_size)]]
    with ThreadPoolExecutor(8) as executor:
        paths = list(
            executor.map(
                lambda part: write_frames(cluster.directory, part, layout, clip_length), parts
            )
        )
    upload = upload_with_command if case.endswith(":command") else upload_with_client
    result = measure_upload(cluster, lambda: upload(cluster, paths), len(frames))
    start_time = time.perf_counter()
    assert upload(cluster, paths[:1]) == 0, "a repeated file was not deduplicated"
    result["duplicates_per_second"] = round(int(file_size) / (time.perf_counter() - start_time))
    result["transfer_mb_per_second"] = measure_transfer(cluster)
    print(json.dumps({"case": case, **result}), flush=True)
    for path in paths:
        path.unlink()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", default=["list:1000000:8"])
    parser.add_argument("--clip-length", type=int, default=16, help="1 for ungrouped frames.")
    parser.add_argument("--workers", type=int, default=2)
    parser.add_argument(
        "--without-round", action="store_true", help="Workers then have no encoder to apply."
    )
    options = parser.parse_args()
    sites = create_site_specs(3, options.workers)
    with open_cluster(sites, timing=TimingSettings(manual_rounds=True)) as cluster:
        if not options.without_round:
            cluster.create_coordinator_client().run_round()
        for index, case in enumerate(options.cases):
            run_case(cluster, case, index * 10**9, options.clip_length)


if __name__ == "__main__":
    main()
