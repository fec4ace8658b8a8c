"""Times `defects list` and `defects similar` on a local cluster, and checks the list.

Usage: python -m benchmarks.lifecycle.defect_latency DIRECTORY FRAME_COUNT [WORKER_COUNT]

One site holds 8-bit frames of 384 features in groups of 8. The reference is the exported ONNX file.
"""

import io
import itertools
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import onnxruntime
import psutil
import pyarrow as pa
import pyarrow.parquet as pq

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
    session, parts = onnxruntime.InferenceSession(model, options), []
    for seed in range(file_count):
        for chunk in np.split(draw_frames(seed, FILE_ROW_COUNT)[0], 50):
            normal = session.run(None, {"features": chunk.astype(np.float32)})[0][:, 0]
            parts.append(normal.reshape(-1, GROUP_SIZE).min(axis=1))
    return set(map(str, np.argsort(np.concatenate(parts))[:100]))


def get_cpu_seconds(cluster):
    processes = map(psutil.Process, map(cluster.get_pid, cluster.find_nodes(site="site_0")))
    return sum(sum(process.cpu_times()[:2]) for process in processes)


def print_times(cluster, frame_count):
    site, previous_seconds = cluster.create_site_client("site_0"), 0
    while (cpu_seconds := get_cpu_seconds(cluster)) > previous_seconds + 1:
        previous_seconds = cpu_seconds  # Compaction and encoding follow the uploads.
        time.sleep(5)
    calls = {"list": site.list_defects, "similar": lambda: site.list_similar(group_id="7")}
    for name, call in [*calls.items()] * 3:
        start_time, cpu_seconds = time.perf_counter(), get_cpu_seconds(cluster)
        coverage = call()["coverage"]
        seconds, cpu_seconds = (
            time.perf_counter() - start_time,
            get_cpu_seconds(cluster) - cpu_seconds,
        )
        text = f"{seconds:.2f} s, {cpu_seconds:.2f} s of CPU, coverage {coverage}"
        print(f"{name}, {frame_count:,} frames: {text}", flush=True)


def main(directory, frame_count, worker_count=2):
    file_count = frame_count // FILE_ROW_COUNT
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
        cluster.create_coordinator_client().run_round()
        for start, stop in itertools.pairwise([1, max(1, file_count // 5), file_count]):
            with ThreadPoolExecutor(6) as executor:
                list(executor.map(upload_file, range(start, stop)))
            print_times(cluster, stop * FILE_ROW_COUNT)
        result = site.list_defects()
        command = f"-m fedlabel defects list --site site_0 --directory {directory}".split()
        start_time = time.perf_counter()
        subprocess.run([sys.executable, *command, "--output", directory / "top.csv"], check=True)
        print(
            f"Command: {time.perf_counter() - start_time:.2f} s; load {psutil.getloadavg()[0]:.0f}"
        )
        model = site.download_model(result["model_version"])
    listed = {item["group_id"] for item in result["items"]}
    print(f"Agreement: {len(listed & list_expected_groups(model, file_count))} of 100")


if __name__ == "__main__":
    main(Path(sys.argv[1]), *map(int, sys.argv[2:]))
