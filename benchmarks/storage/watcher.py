"""Time `fedlabel ingest` on many small files, against a local cluster with replication and fsync.

    python -m benchmarks.storage.watcher watch --layout hours --file-count 2592000
    python -m benchmarks.storage.watcher backlog --format list --file-count 86400

`watch` adds one pack's file each second beside old ones, which are empty and recorded as uploaded.
It runs the watcher twice: with notifications, and without them, as on a network share. The latency
of a share's own operations is not simulated. `backlog` uploads a directory of packs' files.
"""

import argparse
import contextlib
import json
import os
import re
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
import psutil
import pyarrow.csv
import pyarrow.parquet

from benchmarks.latency.common import open_cluster
from benchmarks.storage.ingestion import SITE, create_table
from fedlabel.cli.ingestion.uploader import Uploader
from fedlabel.cli.ingestion.watcher import open_watcher
from fedlabel.cli.input_files import TABLE_SUFFIXES
from fedlabel.core.federation import TimingSettings
from fedlabel.operations.cluster.local import LocalCluster
from fedlabel.operations.cluster.spec import create_site_specs

PACK_FRAME_COUNT = 15
DIRECTORY_FORMATS = {
    "flat": lambda index: "",
    "days": lambda index: f"{index // 86_400}",
    "hours": lambda index: f"{index // 86_400}/{index // 3600}",
    "packs": lambda index: f"{index // 86_400}/{index // 10}",
}
COMMAND = "from fedlabel.cli.main import main; main()"
WITHOUT_NOTIFICATIONS = (
    "from fedlabel.cli.ingestion.notifications import Notifications; "
    "Notifications.watch_directory = lambda *_: None; "
)


class DiscardingUploader(Uploader):
    suffixes = TABLE_SUFFIXES

    def upload_files(self, paths: Sequence[Path]) -> Iterator[Sequence[Path]]:
        yield paths


def get_path(root: Path, layout: str, index: int, suffix: str = "parquet") -> Path:
    return root / DIRECTORY_FORMATS[layout](index) / f"pack-{index:08}.{suffix}"


def write_pack(path: Path, index: int, file_format: str = "list") -> None:
    first_frame = 10**9 + index * PACK_FRAME_COUNT
    table = create_table(range(first_frame, first_frame + PACK_FRAME_COUNT), file_format, 1)
    table = table.append_column("group_id", [[f"pack-{index}"] * PACK_FRAME_COUNT])
    path.parent.mkdir(parents=True, exist_ok=True)
    (pyarrow.csv.write_csv if file_format == "csv" else pyarrow.parquet.write_table)(table, path)


def create_old_files(root: Path, layout: str, indices: range) -> None:
    directory = None
    for index in indices:
        path = get_path(root, layout, index)
        if path.parent != directory:
            (directory := path.parent).mkdir(parents=True, exist_ok=True)
        os.mknod(path)


def index_old_files(root: Path, state_file: Path) -> dict:
    start_seconds = time.process_time()
    with open_watcher(DiscardingUploader(None), [root], 0, state_file) as watcher:
        watcher.scanner.poll_changes()
        scan_seconds = time.process_time() - start_seconds
        while watcher.run_poll():
            pass
        time.sleep(3)  # The listings that confirm the first ones become due.
    with open_watcher(DiscardingUploader(None), [root], 0, state_file) as watcher:
        watcher.run_poll()
    return {"first_scan_cpu_s": round(scan_seconds), "state_mb": state_file.stat().st_size // 10**6}


@contextlib.contextmanager
def start_ingest(
    cluster: LocalCluster, arguments: list[object], prelude: str = ""
) -> Iterator[tuple[psutil.Popen, list[float]]]:
    """Also yield a list that gets the time of each pack's acknowledgement."""
    arguments = ["ingest", *arguments, "--directory", cluster.directory, "--site", SITE]
    process = psutil.Popen(
        [sys.executable, "-c", prelude + COMMAND, *map(str, arguments)],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.PIPE,
        text=True,
        preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
    )
    times: list[float] = []

    def read_log() -> None:
        for line in process.stderr:
            if match := re.search(r": ([\d,]+) accepted", line):
                pack_count = int(match[1].replace(",", "")) // PACK_FRAME_COUNT
                times.extend([time.monotonic()] * pack_count)

    threading.Thread(target=read_log, daemon=True).start()
    try:
        yield process, times
    finally:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(signal.SIGINT)
        assert process.wait() == 0


def wait_for_count(process: psutil.Popen, times: list[float], count: int) -> None:
    while len(times) < count:
        assert process.poll() is None or time.sleep(1) or len(times) >= count, "ingest has exited"
        time.sleep(0.01)


def read_peak_megabytes(process: psutil.Process) -> int:
    status = Path(f"/proc/{process.pid}/status").read_text()
    return int(re.search(r"VmHWM:\s+(\d+)", status)[1]) * 1024 // 10**6


def measure_watch(cluster: LocalCluster, directory: Path, options: argparse.Namespace) -> None:
    root, state_file, layout = directory / "frames", directory / "state.db", options.layout
    create_old_files(root, layout, range(options.file_count))
    print(json.dumps({"layout": layout, **index_old_files(root, state_file)}), flush=True)
    index = options.file_count
    for prelude in ("", WITHOUT_NOTIFICATIONS):
        arguments = [root, "--watch", "--state-file", state_file]
        arguments += ["--interval-seconds", options.interval_seconds]
        write_pack(get_path(root, layout, index), index)
        launch_time, write_times = time.monotonic(), []
        with start_ingest(cluster, arguments, prelude) as (process, times):
            wait_for_count(process, times, 1)
            start_cpu_seconds = sum(process.cpu_times()[:2])
            for _ in range(options.new_file_count):
                index += 1
                write_pack(get_path(root, layout, index), index)
                write_times.append(time.monotonic())
                time.sleep(1)
            cpu_seconds = sum(process.cpu_times()[:2]) - start_cpu_seconds
            wait_for_count(process, times, 1 + len(write_times))
            delays = np.subtract(times[1:], write_times)
            result = {
                "notifications": not prelude,
                "restart_to_upload_s": round(times[0] - launch_time, 1),
                "cpu_s_per_file": round(cpu_seconds / len(write_times), 3),
                "delay_s": {"p50": round(np.median(delays), 2), "max": round(delays.max(), 2)},
                "peak_mb": read_peak_megabytes(process),
            }
        print(json.dumps(result), flush=True)
        index += 1


def measure_backlog(cluster: LocalCluster, directory: Path, options: argparse.Namespace) -> None:
    count, suffix = options.file_count, "csv" if options.format == "csv" else "parquet"
    paths = [get_path(directory / "frames", "hours", index, suffix) for index in range(count + 100)]
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        formats = [options.format] * len(paths)
        list(executor.map(write_pack, paths, range(len(paths)), formats, chunksize=256))
    start_time = time.monotonic()
    with cluster.create_site_client(SITE) as client:
        for path in paths[count:]:
            assert client.upload_frames(path)["accepted_count"] == PACK_FRAME_COUNT
            path.unlink()
    separate_seconds = (time.monotonic() - start_time) / 100 * count
    start_time, start_cpu_seconds = time.monotonic(), sum(os.times()[2:4])
    arguments = [directory / "frames", *(["--watch"] if options.with_watch else [])]
    with start_ingest(cluster, arguments) as (process, times):
        wait_for_count(process, times, count)
        if not options.with_watch:
            process.wait()
    result = {
        "format": options.format,
        "seconds": round(times[-1] - start_time, 1),
        "client_cpu_s": round(sum(os.times()[2:4]) - start_cpu_seconds),
        "extrapolated_seconds_with_a_request_for_each_file": round(separate_seconds),
    }
    print(json.dumps(result), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", choices=["watch", "backlog"])
    parser.add_argument("--file-count", type=int, default=86_400)
    parser.add_argument("--layout", choices=DIRECTORY_FORMATS, default="hours")
    parser.add_argument("--new-file-count", type=int, default=30)
    parser.add_argument("--interval-seconds", type=float, default=5)
    parser.add_argument("--format", choices=["list", "columns", "csv"], default="list")
    parser.add_argument("--with-watch", action="store_true", help="For the case backlog.")
    options = parser.parse_args()
    measure = measure_watch if options.case == "watch" else measure_backlog
    with (
        open_cluster(create_site_specs(3, 2), timing=TimingSettings(manual_rounds=True)) as cluster,
        tempfile.TemporaryDirectory() as directory,
    ):
        measure(cluster, Path(directory), options)


if __name__ == "__main__":
    main()
