"""Time a backup, the repair of an emptied worker, and the restore of a site that lost all disks.

    python -m benchmarks.storage.recovery DIRECTORY FRAME_COUNT [s3://BUCKET/PREFIX]

The frames have 64 features. The times of commands include the start of the interpreter.
"""

import contextlib
import shutil
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet

from fedlabel.core.federation import TimingSettings
from fedlabel.operations.cluster.local import LocalCluster
from fedlabel.operations.cluster.spec import ClusterSpec, create_site_specs
from fedlabel.storage.node.config import Role

SITE = "site_0"
FEATURE_COUNT = 64
FILE_ROW_COUNT = 500_000


def create_upload(seed: int) -> bytes:
    values = np.random.default_rng(seed).standard_normal(FILE_ROW_COUNT * FEATURE_COUNT, np.float32)
    ids = np.arange(FILE_ROW_COUNT) + seed * FILE_ROW_COUNT
    features = pa.FixedSizeListArray.from_arrays(values, FEATURE_COUNT)
    table = pa.table({"frame_id": ids, "group_id": ids // 16, "features": features})
    stream = pa.BufferOutputStream()
    pyarrow.parquet.write_table(table, stream, compression="none", use_dictionary=False)
    return bytes(stream.getvalue())


def erase_disks(cluster: LocalCluster, names: list[str]) -> None:
    cluster.kill(names)
    for name in names:
        shutil.rmtree(cluster.configs[name].data_directory)


def count_segment_bytes(directory: Path) -> int:
    byte_count = 0
    for path in directory.glob("segments/*.segment"):
        with contextlib.suppress(FileNotFoundError):
            byte_count += path.stat().st_size
    return byte_count


def measure_recovery(cluster: LocalCluster, frame_count: int, location: str) -> None:
    nodes, servers = cluster.find_nodes(site=SITE), cluster.find_nodes(Role.SITE_SERVER, SITE)
    cluster.start(nodes)
    client = cluster.create_site_client(SITE)
    for seed in range(frame_count // FILE_ROW_COUNT):
        client.upload_frames(create_upload(seed))
    time.sleep(8)  # Merges finish.
    pool = client.get_status()["pool"]

    def print_rate(name: str, start_time: float) -> None:
        seconds = time.monotonic() - start_time
        print(f"{name}: {seconds:.1f} s, {pool['byte_count'] / seconds / 1e6:.0f} MB/s", flush=True)

    def time_command(name: str, command: str) -> None:
        arguments = [command, location, "--directory", str(cluster.directory), "--site", SITE]
        start_time = time.monotonic()
        subprocess.run(
            [sys.executable, "-m", "fedlabel", *arguments], check=True, capture_output=True
        )
        print_rate(name, start_time)

    print(f"pool: {pool['byte_count'] / 1e6:.0f} MB")
    time_command("backup", "backup")
    time_command("second backup", "backup")
    worker = cluster.find_nodes(Role.WORKER, SITE)[0]
    directory = cluster.configs[worker].data_directory
    erase_disks(cluster, [worker])
    cluster.start([worker])
    while not any(directory.glob("segments/*")):
        time.sleep(0.01)
    start_time = time.monotonic()
    while count_segment_bytes(directory) < 0.999 * pool["byte_count"]:
        time.sleep(0.05)
    print_rate("repair", start_time)
    erase_disks(cluster, nodes)
    start_time = time.monotonic()
    cluster.start(set(nodes) - set(servers))
    time_command("restore", "restore")
    cluster.start(nodes)
    assert client.get_status()["pool"]["frame_count"] == pool["frame_count"]
    print_rate("from empty disks to serving", start_time)


def main() -> None:
    directory, frame_count = Path(sys.argv[1]), int(sys.argv[2])
    location = sys.argv[3] if len(sys.argv) > 3 else str(directory / "backup")
    settings = {"timing": TimingSettings(manual_rounds=True)}
    spec = ClusterSpec(("normal", "defect"), FEATURE_COUNT, create_site_specs(3, 2, 12), settings)
    cluster = LocalCluster.create(directory / "cluster", spec)
    try:
        measure_recovery(cluster, frame_count, location)
    finally:
        cluster.stop()
        for name in "cluster", "backup":
            shutil.rmtree(directory / name, ignore_errors=True)


if __name__ == "__main__":
    main()
