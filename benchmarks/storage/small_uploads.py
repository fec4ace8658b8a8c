"""Measure small uploads to one site over HTTPS, with replication and fsync on.

    python -m benchmarks.storage.small_uploads syncs load:1000 load:4000 load:1000:both paused:100

`syncs` counts the syncs and written bytes of all the site's processes for isolated uploads, and
needs strace. `load:RATE` offers Poisson arrivals without waiting for replies, to one server or to
`:both`. It starts with 800 connections to each, or with none if `:cold`, and opens another whenever
all are busy. `paused:RATE` does the same while a worker is stopped. `flood:RATE` adds 4,000 new
connections a second, which only start a TLS handshake, so that the client is not the limit. A
latency counts from the time at which its upload was due. Each upload is one pack, in a file with
PyArrow's default settings.
"""

import argparse
import asyncio
import collections
import contextlib
import io
import itertools
import json
import os
import re
import signal
import socket
import ssl
import subprocess
import time
from collections.abc import Iterator
from urllib.parse import urlsplit

import numpy as np
import psutil
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet
import uvloop

from benchmarks.latency.common import FEATURE_COUNT, list_processes, open_cluster, print_latency
from fedlabel.core.federation import TimingSettings
from fedlabel.operations.cluster.local import LocalCluster
from fedlabel.operations.cluster.spec import create_site_specs
from fedlabel.storage.node.config import Role

SITE = "site_0"
ROLES = Role.SITE_SERVER, Role.WORKER, Role.SITE_STORE
CONNECTION_COUNT = 800
FLOOD_RATE = 4000


def generate_files(frame_count: int, file_format: str) -> Iterator[bytes]:
    generator = np.random.default_rng(0)
    for pack in itertools.count():
        values = generator.random(frame_count * FEATURE_COUNT, np.float32)
        columns = {
            "frame_id": [f"pack-{pack}-{row}" for row in range(frame_count)],
            "group_id": [f"pack-{pack}"] * frame_count,
        }
        file = io.BytesIO()
        if file_format == "csv":
            rows = enumerate(values.reshape(FEATURE_COUNT, -1))
            pyarrow.csv.write_csv(pa.table(columns | {f"f{i}": row for i, row in rows}), file)
        else:
            features = pa.FixedSizeListArray.from_arrays(values, FEATURE_COUNT)
            pyarrow.parquet.write_table(pa.table(columns | {"features": features}), file)
        yield file.getvalue()


class Uploader:
    """A minimal HTTP/1.1 client, because it shares the cores of the site."""

    def __init__(self, cluster: LocalCluster, url: str) -> None:
        self._address = urlsplit(url)
        self._context = ssl.create_default_context(cafile=cluster.ca_file)
        self._token = cluster.description.get_site(SITE).operator_token
        self._idle: list[tuple[asyncio.StreamReader, asyncio.StreamWriter]] = []

    async def post_file(self, body: bytes) -> tuple[int, bytes]:
        """Return the status, or 0 if the connection failed. Open one if none is idle."""
        head = (
            f"POST /v1/frames HTTP/1.1\r\nHost: site\r\nAuthorization: Bearer {self._token}\r\n"
            f"Content-Length: {len(body)}\r\n\r\n"
        )
        try:
            reader, writer = self._idle.pop() if self._idle else await self._connect()
            writer.write(head.encode() + body)
            headers = await reader.readuntil(b"\r\n\r\n")
            content = await reader.readexactly(int(re.search(rb"Length: (\d+)", headers)[1]))
        except (OSError, asyncio.IncompleteReadError):
            return 0, b""
        self._idle.append((reader, writer))
        return int(headers.split()[1]), content

    async def open_connections(self, count: int) -> None:
        for _ in range(count):
            self._idle.append(await self._connect())

    def close(self) -> None:
        for _, writer in self._idle:
            writer.close()

    async def _connect(self) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
        address = self._address
        return await asyncio.open_connection(address.hostname, address.port, ssl=self._context)


async def offer_load(
    uploaders: list[Uploader], files: collections.deque[bytes], rate: int, seconds: float
) -> tuple[dict[int, list[float]], int]:
    """Return the latencies by status, and the number of accepted frames."""
    latencies, frame_counts = collections.defaultdict(list), []

    async def send_file(uploader: Uploader, due_time: float) -> None:
        status, content = await uploader.post_file(files.popleft())
        latencies[status].append(time.monotonic() - due_time)
        if status == 200:
            result = json.loads(content)
            assert result["duplicate_count"] + result["rejected_count"] == 0, result
            frame_counts.append(result["accepted_count"])

    gaps = np.random.default_rng(0).exponential(1 / rate, int(rate * seconds))
    async with asyncio.TaskGroup() as tasks:
        due_times = (time.monotonic() + gaps.cumsum()).tolist()
        for uploader, due_time in zip(itertools.cycle(uploaders), due_times):
            if (delay := due_time - time.monotonic()) > 0:
                await asyncio.sleep(max(delay, 0.001))
            tasks.create_task(send_file(uploader, due_time))
    return latencies, sum(frame_counts)


async def offer_connections(url: str, seconds: float) -> None:
    """Print the times until the server answers a new connection's ClientHello, or closes it."""
    address, output, loop = urlsplit(url), ssl.MemoryBIO(), asyncio.get_running_loop()
    with contextlib.suppress(ssl.SSLWantReadError):
        ssl.create_default_context().wrap_bio(ssl.MemoryBIO(), output).do_handshake()
    hello, latencies = output.read(), collections.defaultdict(list)

    async def open_connection(due_time: float) -> None:
        with socket.socket() as connection:
            connection.setblocking(False)
            reply = b""
            with contextlib.suppress(OSError):
                await loop.sock_connect(connection, (address.hostname, address.port))
                await loop.sock_sendall(connection, hello)
                reply = await loop.sock_recv(connection, 1)
        is_accepted = reply == hello[:1]  # The record type of a handshake.
        latencies["accepted" if is_accepted else "refused"].append(time.monotonic() - due_time)

    async with asyncio.TaskGroup() as tasks:
        for due_time in time.monotonic() + np.arange(0, seconds, 1 / FLOOD_RATE):
            if (delay := due_time - time.monotonic()) > 0:
                await asyncio.sleep(max(delay, 0.001))
            tasks.create_task(open_connection(due_time))
    for outcome, values in sorted(latencies.items()):
        print_latency(f"new connections, {outcome}", values)


def list_site_processes(cluster: LocalCluster) -> dict[str, list[psutil.Process]]:
    roles = {str(role): list_processes(cluster, role, SITE) for role in ROLES}
    servers, count = roles[Role.SITE_SERVER], len(cluster.find_nodes(Role.SITE_SERVER, SITE))
    return roles | {str(Role.SITE_SERVER): servers[:count], "upload-process": servers[count:]}


def read_cpu_seconds(roles: dict[str, list[psutil.Process]]) -> collections.Counter:
    return collections.Counter(
        {role: sum(sum(item.cpu_times()[:2]) for item in items) for role, items in roles.items()}
    )


async def measure_load(
    cluster: LocalCluster, case: str, files: Iterator[bytes], seconds: float
) -> None:
    kind, rate, *flags = case.split(":")
    urls = cluster.description.get_site(SITE).urls
    uploaders = [Uploader(cluster, url) for url in (urls if "both" in flags else urls[-1:])]
    queue = collections.deque(itertools.islice(files, int(int(rate) * seconds)))
    for uploader in uploaders:
        await uploader.open_connections(0 if "cold" in flags else CONNECTION_COUNT)
        await uploader.post_file(next(files))  # The first upload imports modules.
    client, worker = cluster.create_site_client(SITE), cluster.find_nodes(Role.WORKER, SITE)[0]
    frame_count = client.get_status()["pool"]["frame_count"]
    roles = list_site_processes(cluster) | {"client": [psutil.Process()]}
    cluster.send_signal(worker, signal.SIGSTOP if kind == "paused" else signal.SIGCONT)
    start_cpu_seconds, start_time = read_cpu_seconds(roles), time.monotonic()
    try:
        (latencies, accepted_count), _ = await asyncio.gather(
            offer_load(uploaders, queue, int(rate), seconds),
            offer_connections(urls[-1], seconds * (kind == "flood")),
        )
    finally:
        cluster.send_signal(worker, signal.SIGCONT)
    elapsed_seconds = time.monotonic() - start_time
    cpu_seconds = read_cpu_seconds(roles) - start_cpu_seconds
    pool = client.get_status()["pool"]
    assert pool["frame_count"] == frame_count + accepted_count
    print_latency(
        case,
        latencies[200],
        accepted_per_second=round(len(latencies[200]) / elapsed_seconds),
        cores={role: round(value / elapsed_seconds, 2) for role, value in cpu_seconds.items()},
        segment_count=pool["segment_count"],
    )
    for status in sorted(latencies.keys() - {200}):
        print_latency(f"{case}, status {status}", latencies[status])
    for uploader in uploaders:
        uploader.close()


@contextlib.contextmanager
def count_writes(cluster: LocalCluster) -> Iterator[collections.Counter]:
    """Fill the result with the syncs of each role, and the bytes that it sent to the disk."""
    roles, counts, tracers = list_site_processes(cluster), collections.Counter(), {}
    for role, processes in roles.items():
        command = ["strace", "-f", "-e", "trace=fsync,fdatasync", "-o", cluster.directory / role]
        command += [f"--attach={process.pid}" for process in processes]
        tracers[role] = subprocess.Popen(command, stderr=subprocess.DEVNULL)
        counts[f"{role} bytes"] = -sum(item.io_counters().write_bytes for item in processes)
    time.sleep(1)
    yield counts
    for role, tracer in tracers.items():
        tracer.terminate()
        tracer.wait()
        counts[f"{role} syncs"] = (cluster.directory / role).read_text().count("sync(")
        counts[f"{role} bytes"] += sum(item.io_counters().write_bytes for item in roles[role])


def measure_syncs(cluster: LocalCluster, case: str, files: Iterator[bytes]) -> None:
    """`syncs:COUNT:SECONDS` sets the uploads and their interval. Merges and idle work count too."""
    _, count, interval = case.split(":") if ":" in case else (case, 20, 1.5)
    bodies = list(itertools.islice(files, int(count)))
    client = cluster.create_site_client(SITE)
    client.upload_frames(next(files))
    with count_writes(cluster) as counts:
        for body in bodies:
            assert client.upload_frames(body)["accepted_count"]
            time.sleep(float(interval))
    averages = {name: round(value / len(bodies), 1) for name, value in sorted(counts.items())}
    print(json.dumps({"name": case, "file_bytes": len(bodies[0]), **averages}), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", default=["syncs", "load:1000", "load:4000"])
    parser.add_argument("--frames", type=int, default=96, help="In each upload.")
    parser.add_argument("--format", choices=["parquet", "csv"], default="parquet")
    parser.add_argument("--seconds", type=float, default=5)
    parser.add_argument("--workers", type=int, default=2)
    parser.add_argument("--client-cpus", type=int, nargs="+", help="By default, the site's.")
    options = parser.parse_args()
    timing = TimingSettings(manual_rounds=True)
    files = generate_files(options.frames, options.format)
    with open_cluster(create_site_specs(3, options.workers), timing=timing) as cluster:
        cluster.create_coordinator_client().run_round()  # Workers then encode what they receive.
        cluster.kill([name for name, config in cluster.configs.items() if config.site != SITE])
        if options.client_cpus:
            os.sched_setaffinity(0, options.client_cpus)
        for case in options.cases:
            if case.startswith("syncs"):
                measure_syncs(cluster, case, files)
            else:
                uvloop.run(measure_load(cluster, case, files, options.seconds))


if __name__ == "__main__":
    main()
