"""Time a backup, the repair of an emptied worker, and the restore of a site that lost all disks.

    python -m benchmarks.storage.recovery DIRECTORY FRAME_COUNT [s3://BUCKET/PREFIX]

The frames have 64 features. The times of commands include the start of the interpreter. `disk` is
the limit: a synced write of as many bytes. At the end, the site loses all disks again after some
rounds, and the time runs until a simulated expert has a frame.
"""

import contextlib
import os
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


def run_command(cluster: LocalCluster, *arguments: str) -> None:
    options = "--directory", str(cluster.directory), "--site", SITE
    command = [sys.executable, "-m", "fedlabel", *arguments, *options]
    subprocess.run(command, check=True, capture_output=True)


def write_synced_file(path: Path, byte_count: int) -> None:
    block = os.urandom(16 << 20)
    with path.open("wb") as file:
        for _ in range(byte_count // len(block)):
            file.write(block)
        file.flush()
        os.fsync(file.fileno())


def label_queue(cluster: LocalCluster, site: str) -> int:
    expert, label_count = cluster.create_site_client(site, 0), 0
    while claim := expert.claim_assignment():
        expert.save_label(claim["assignment_id"], claim["classes"][claim["features"][0] > 2])
        label_count += 1
    return label_count


def measure_labeling_gap(cluster: LocalCluster, location: str) -> None:
    """Rounds are manual, so this omits the wait for the next scheduled draw."""
    cluster.start()
    coordinator, sites = cluster.create_coordinator_client(), cluster.federation.site_names
    for index, site in enumerate(sites[1:]):
        cluster.create_site_client(site).upload_frames(create_upload(1000 + index))
    for _ in range(2):
        run_command(cluster, "backup", location)
        assert coordinator.run_round()["state"] == "committed"
        assert sum(label_queue(cluster, site) for site in sites)
    nodes, new_frames = cluster.find_nodes(site=SITE), create_upload(2000)
    erase_disks(cluster, nodes)
    start_time, client = time.monotonic(), cluster.create_site_client(SITE)
    cluster.start(set(nodes) - set(cluster.find_nodes(Role.SITE_SERVER, SITE)))
    run_command(cluster, "restore", location)
    cluster.start()
    while client.get_status()["protocol"]["is_restored"]:
        time.sleep(0.1)
    print(f"from empty disks to rejoined: {time.monotonic() - start_time:.1f} s", flush=True)
    run_command(cluster, "resume-uploads", "--no-files")
    client.upload_frames(new_frames)
    for round_count in range(1, 21):
        coordinator.run_round()
        if cluster.create_site_client(SITE, 0).claim_assignment():
            seconds = time.monotonic() - start_time
            print(f"from empty disks to a claim: {seconds:.1f} s, {round_count} rounds")
            return
        for site in sites[1:]:
            label_queue(cluster, site)
    raise AssertionError("20 rounds picked no frame of the restored site")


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
        start_time = time.monotonic()
        run_command(cluster, command, location)
        print_rate(name, start_time)

    print(f"pool: {pool['byte_count'] / 1e6:.0f} MB")
    start_time = time.monotonic()
    write_synced_file(path := cluster.directory / "limit.bin", pool["byte_count"])
    print_rate("disk", start_time)
    path.unlink()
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
        measure_labeling_gap(cluster, f"{location}-2")
    finally:
        cluster.stop()
        for name in "cluster", "backup", "backup-2":
            shutil.rmtree(directory / name, ignore_errors=True)


if __name__ == "__main__":
    main()
