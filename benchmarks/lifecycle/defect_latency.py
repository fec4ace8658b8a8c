"""Times `defects list` and `defects similar` on a local cluster, and checks the list.

Usage: python -m benchmarks.lifecycle.defect_latency DIRECTORY FRAME_COUNT [WORKER_COUNT]

One site holds 8-bit frames of 384 features in groups of 8. The reference is the exported ONNX file.
An existing DIRECTORY is only timed, so its pool can be loaded on other cores.
"""

import io
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import numpy as np
import onnxruntime
import psutil
import pyarrow as pa
import pyarrow.parquet as pq

from benchmarks.latency.common import print_latency
from fedlabel import Client
from fedlabel.core.federation import TimingSettings
from fedlabel.operations.cluster.local import ClusterSpec, LocalCluster, SiteSpec

CLASSES = ("normal", "hot_spot", "cold_cell", "swelling", "leak", "crack")
FEATURE_COUNT = 384
GROUP_SIZE = 8
FILE_ROW_COUNT = 100_000
SHIFTS = np.random.default_rng(0).integers(-20, 20, (len(CLASSES), FEATURE_COUNT))


def draw_frames(seed, row_count, defect_rate=0.002):
    generator = np.random.default_rng(seed)
    values = np.frombuffer(generator.bytes(row_count * FEATURE_COUNT), np.uint8)
    features = 64 + (values.reshape(row_count, -1) >> 1)
    labels = generator.integers(1, len(CLASSES), row_count)
    labels *= generator.random(row_count) < defect_rate
    features[labels > 0] = features[labels > 0] + SHIFTS[labels[labels > 0]]
    return features, labels


def encode_file(seed, features, **columns):
    frame_ids = seed * FILE_ROW_COUNT + np.arange(len(features))
    vectors = pa.FixedSizeListArray.from_arrays(features.ravel(), FEATURE_COUNT)
    columns = columns or {"group_id": frame_ids // GROUP_SIZE}
    stream = io.BytesIO()
    pq.write_table(pa.table({"frame_id": frame_ids, "features": vectors} | columns), stream)
    return stream.getvalue()


def list_expected_groups(model, file_count):
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = 1
    session = onnxruntime.InferenceSession(model, options)

    def score_groups(seed):
        chunks = np.split(draw_frames(seed, FILE_ROW_COUNT)[0], 200)
        parts = [session.run(None, {"features": x.astype(np.float32)})[0][:, 0] for x in chunks]
        return np.reshape(parts, (-1, GROUP_SIZE)).min(axis=1)

    with ThreadPoolExecutor(3) as executor:
        parts = list(executor.map(score_groups, range(file_count)))
    return set(map(str, np.argsort(np.concatenate(parts))[:100]))


def get_cpu_seconds(cluster):
    processes = map(psutil.Process, map(cluster.get_pid, cluster.find_nodes(site="site_0")))
    return sum(sum(process.cpu_times()[:2]) for process in processes)


def wait_until_idle(cluster):
    """Compaction and encoding follow the uploads."""
    previous_seconds = -2
    while (cpu_seconds := get_cpu_seconds(cluster)) > previous_seconds + 2:
        previous_seconds = cpu_seconds
        time.sleep(5)


def print_times(cluster, calls):
    for name, call in [*calls.items()] * 3:
        start_time, start_cpu_seconds = time.perf_counter(), get_cpu_seconds(cluster)
        coverage, seconds = call()["coverage"], time.perf_counter() - start_time
        cpu_seconds = get_cpu_seconds(cluster) - start_cpu_seconds
        print(f"{name}: {seconds:.2f} s, {cpu_seconds:.2f} s of CPU, coverage {coverage}")


def print_interference(cluster):
    """Time claims and verdicts on the searching server, with and without consecutive searches."""
    site = cluster.description.get_site("site_0")
    operator, searcher, expert = (
        Client(site.urls[:1], token, cluster.ca_file)
        for token in (site.operator_token, site.operator_token, site.expert_tokens[0])
    )
    pack = encode_file(0, draw_frames(0, GROUP_SIZE)[0])
    probes = {"claim": expert.claim_assignment, "verdict": lambda: operator.predict_groups(pack)}
    for load, run_load in {"idle": lambda: time.sleep(1), "search": searcher.list_defects}.items():
        latencies = {name: [] for name in probes}
        with ThreadPoolExecutor(1) as executor:
            futures = [executor.submit(run_load) for _ in range(5)]
            while wait(futures, timeout=0.02).not_done:
                for name, probe in probes.items():
                    start_time = time.perf_counter()
                    assert probe()
                    latencies[name].append(time.perf_counter() - start_time)
        for name, seconds in latencies.items():
            print_latency(f"{name}, {load}", seconds)


def load_cluster(directory, file_count, worker_count):
    sites = [SiteSpec(f"site_{index}", 1 if index else worker_count) for index in range(3)]
    timing = TimingSettings(manual_rounds=True, scoring_deadline_seconds=600)
    spec = ClusterSpec(CLASSES, FEATURE_COUNT, sites, {"timing": timing})
    with LocalCluster.create(directory, spec) as cluster:
        site = cluster.create_site_client("site_0")
        features, labels = draw_frames(file_count, 5000, defect_rate=0.5)
        site.import_labels(encode_file(file_count, features, label=labels))

        def upload_file(seed):
            site.upload_frames(encode_file(seed, draw_frames(seed, FILE_ROW_COUNT)[0]))

        upload_file(0)
        version = cluster.create_coordinator_client().run_round()["model_version"]
        site.approve_model(version)
        with ThreadPoolExecutor(3) as executor:
            list(executor.map(upload_file, range(1, file_count)))
        wait_until_idle(cluster)
        model = site.download_model(version)
    (directory / "expected.txt").write_text(" ".join(list_expected_groups(model, file_count)))


def main(directory, frame_count, worker_count=2):
    if not directory.exists():
        load_cluster(directory, frame_count // FILE_ROW_COUNT, worker_count)
    with LocalCluster(directory) as cluster:
        wait_until_idle(cluster)
        site = cluster.create_site_client("site_0")
        print(f"{site.get_status()['pool']['frame_count']:,} frames; load {psutil.getloadavg()[0]}")
        calls = {
            "list": site.list_defects,
            "similar to a group": lambda: site.list_similar(group_id="7"),
            "similar to a frame": lambda: site.list_similar(frame_id="77"),
        }
        print_times(cluster, calls)
        print_interference(cluster)
        command = f"-m fedlabel defects list --site site_0 --directory {directory}".split()
        start_time = time.perf_counter()
        subprocess.run([sys.executable, *command, "--output", directory / "top.csv"], check=True)
        print(f"Command: {time.perf_counter() - start_time:.2f} s")
        listed = {item["group_id"] for item in site.list_defects()["items"]}
    expected = (directory / "expected.txt").read_text().split()
    print(f"Agreement: {len(listed.intersection(expected))} of 100")


if __name__ == "__main__":
    main(Path(sys.argv[1]), *map(int, sys.argv[2:]))
