"""Times a pack's verdict through each interface, and over HTTP during uploads and rounds.

Usage: python -m benchmarks.latency.verdicts DIRECTORY [FEATURE_COUNT] [SECONDS]

The measuring client and each of the site's two servers get one CPU, as on hosts of their own. All
other nodes and the load share the rest, so it needs 4. Requests are sent on a fixed schedule, and
each time counts from the scheduled start.
"""

import functools
import io
import itertools
import multiprocessing
import os
import resource
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
import psutil
import pyarrow as pa
import pyarrow.parquet as pq

from fedlabel import Client, Predictor
from fedlabel.core.federation import TimingSettings
from fedlabel.operations.cluster.local import ClusterSpec, LocalCluster, SiteSpec
from fedlabel.storage.node.config import Role

CLASSES = ("normal", "hot_spot", "cold_cell")
PACK_FRAME_COUNT = 15
REQUESTS_PER_SECOND = 20
SMALL_UPLOADS_PER_SECOND = 5


def encode_frames(seed, row_count, feature_count, is_labeled=False):
    generator = np.random.default_rng(seed)
    features = generator.standard_normal((row_count, feature_count), np.float32)
    labels = generator.choice(
        3, row_count, p=[0.6, 0.2, 0.2] if is_labeled else [0.998, 1e-3, 1e-3]
    )
    features += (
        np.random.default_rng(0).normal(0, 1, (3, feature_count))[labels] * (labels > 0)[:, None]
    )
    ids = seed * 10**7 + np.arange(row_count)
    columns = (
        {"label": labels}
        if is_labeled
        else {"group_id": seed * 10**7 + ids % 10**7 // PACK_FRAME_COUNT}
    )
    vectors = pa.FixedSizeListArray.from_arrays(features.ravel(), feature_count)
    table = pa.table({"frame_id": ids, "features": vectors} | columns)
    pq.write_table(table, stream := io.BytesIO(), use_dictionary=False)
    return stream.getvalue()


def upload_files(cluster, feature_count, row_count, interval_seconds, count):
    client = cluster.create_site_client("site_0")
    for seed in itertools.count(1000 * row_count):
        client.upload_frames(encode_frames(seed, row_count, feature_count))
        count.value += 1
        time.sleep(interval_seconds)


def run_rounds(cluster, count):
    while True:
        cluster.create_coordinator_client().run_round()
        count.value += 1
        for site in cluster.description.sites:
            expert = cluster.create_site_client(site.name, 0)
            while claim := expert.claim_assignment():
                expert.save_label(claim["assignment_id"], "normal")


def print_times(name, call, count, interval_seconds=0.0):
    times, first_time = [], time.perf_counter()
    for index in range(count):
        start_time = (
            first_time + index * interval_seconds if interval_seconds else time.perf_counter()
        )
        time.sleep(max(0, start_time - time.perf_counter()))
        call()
        times.append(1000 * (time.perf_counter() - start_time))
    p50, p99, maximum = np.percentile(times, [50, 99, 100])
    print(
        f"{name}: p50 {p50:.2f} ms, p99 {p99:.2f} ms, max {maximum:.1f} ms of {count}", flush=True
    )


def print_command_time(directory, name, content):
    (directory / "frames.parquet").write_bytes(content)
    arguments = [
        "-m",
        "fedlabel",
        "predict",
        "frames.parquet",
        "--model",
        "model.onnx",
        "--output",
        "out.csv",
    ]
    before = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
    subprocess.run([sys.executable, *arguments], cwd=directory, check=True, capture_output=True)
    seconds = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - before
    print(f"predict, {name}: {seconds:.2f} s of CPU")


def set_affinity(process, cpus):
    for thread in process.threads():
        os.sched_setaffinity(thread.id, cpus)


def main(directory, feature_count=384, seconds=60):
    cpus = sorted(os.sched_getaffinity(0))
    own_cpu, server_cpus, other_cpus = cpus[0], cpus[1:3], cpus[3:]
    os.sched_setaffinity(0, other_cpus)
    sites = [SiteSpec(f"site_{index}", 1 if index else 2) for index in range(3)]
    timing = TimingSettings(manual_rounds=True)
    spec = ClusterSpec(CLASSES, feature_count, sites, {"timing": timing})
    with LocalCluster.create(directory, spec) as cluster:
        site = cluster.create_site_client("site_0")
        site.upload_frames(encode_frames(1, 100_000, feature_count))
        site.import_labels(encode_frames(2, 2000, feature_count, is_labeled=True))
        cluster.create_coordinator_client().run_round()
        print_times("model approve", lambda: site.approve_model(1), 1)
        counts = [multiprocessing.Value("i", 0) for _ in range(3)]
        loads = [
            multiprocessing.get_context("fork").Process(target=target, args=(cluster, *arguments))
            for target, *arguments in (
                (
                    upload_files,
                    feature_count,
                    PACK_FRAME_COUNT,
                    1 / SMALL_UPLOADS_PER_SECOND,
                    counts[0],
                ),
                (upload_files, feature_count, 20_000, 5, counts[1]),
                (run_rounds, counts[2]),
            )
        ]
        for server, cpu in zip(
            cluster.find_nodes(Role.SITE_SERVER, "site_0"), server_cpus, strict=True
        ):
            set_affinity(psutil.Process(cluster.get_pid(server)), [cpu])
        os.sched_setaffinity(0, [own_cpu])
        description = cluster.description.get_site("site_0")
        token = description.operator_token
        cameras = [Client(url, token, cluster.ca_file) for url in description.urls]
        camera = cameras[0]
        pack, large = (
            encode_frames(3, count, feature_count) for count in (PACK_FRAME_COUNT, 50_000)
        )
        print_times("HTTP, first pack", lambda: camera.predict_groups(pack), 1)
        print_times("HTTP, a pack", lambda: camera.predict_groups(pack), 300, 0.02)
        print_times("HTTP, 50,000 frames", lambda: camera.predict_groups(large), 3)
        predictor, rows = Predictor(camera), np.ones((PACK_FRAME_COUNT, feature_count), np.float32)
        print_times("Predictor, a pack's features", lambda: predictor.predict_features(rows), 5000)
        print_times("Predictor, a pack's file", lambda: predictor.predict_groups(pack), 1000)
        print_times("Predictor, 50,000 frames", lambda: predictor.predict_groups(large), 3)
        (directory / "model.onnx").write_bytes(site.download_model(1, with_pool_summary=True))
        print_command_time(directory, "a pack", pack)
        print_command_time(directory, "50,000 frames", large)
        os.sched_setaffinity(0, other_cpus)
        for load in loads:
            load.start()
        os.sched_setaffinity(0, [own_cpu])
        try:
            count, interval = seconds * REQUESTS_PER_SECOND, 1 / REQUESTS_PER_SECOND
            for index, client in enumerate(cameras):
                call = functools.partial(client.predict_groups, pack)
                call()
                print_times(f"HTTP, a pack under load at server {index}", call, count, interval)
            assert all(load.is_alive() for load in loads)
        finally:
            for load in loads:
                load.kill()
        print("Meanwhile: {} small uploads, {} large, {} rounds".format(*(c.value for c in counts)))


if __name__ == "__main__":
    main(Path(sys.argv[1]), *map(int, sys.argv[2:]))
