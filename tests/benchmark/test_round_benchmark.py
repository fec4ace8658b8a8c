import json
import statistics
import subprocess
import sys

import pytest

from fedlabel.storage.pool.memory import MemoryPool
from fedlabel.tools.benchmark.workload import Workload, generate_batch, get_true_class


@pytest.mark.parametrize("feature_count", [4, 32])
def test_generated_frames_are_distinct(feature_count):
    workload, pool = Workload(40_000, feature_count), MemoryPool(feature_count)
    for first_frame in (0, 20_000):
        assert pool.ingest(generate_batch(workload, first_frame, 20_000)).accepted_count == 20_000


def test_sites_are_uneven_and_defects_are_rare():
    workload = Workload(100_003, mean_clip_length=1)
    counts = workload.list_site_frame_counts()
    assert sum(counts) == 100_003
    assert counts[0] / sum(counts) == pytest.approx(1 / 3, abs=0.03)
    labels = map(get_true_class, generate_batch(workload, 0, 50_000).frame_ids.to_pylist())
    assert 200 < sum(label != "normal" for label in labels) < 500


def run_benchmark(options, directory):
    common = "benchmark round --frames 300000 --feature-count 8 --sites 3 --warmup-rounds 1"
    arguments = f"{common} --no-reply-delays --json {options}".split()
    command = [sys.executable, "-m", "fedlabel", *arguments, "--directory", directory]
    result = json.loads(subprocess.check_output(command))
    checks = result["checks"]
    assert {check["top_k_recall"] for check in checks} == {1}
    assert statistics.fmean(check["float_recall"] for check in checks) > 0.7
    assert 0 < max(check["max_score_error"] for check in checks) < 0.015
    assert not list(directory.iterdir())
    return result["rounds"]


def test_picks_are_exact_with_arrivals_an_encoder_change_and_a_killed_worker(tmp_path):
    rounds = run_benchmark(
        "--rounds 26 --encoder-change --kill worker --kill-interval 10", tmp_path
    )
    assert len(rounds) == 26
    assert {item["kind"] for item in rounds} == {"encoder_fit", "encoder_change", "training"}
    assert all(item["pick_count"] for item in rounds)
    for item in rounds:
        check_time_table(item)


def check_time_table(item):
    rows = item["exchanges"]
    assert (rows[0]["name"], rows[-1]["name"]) == ("Prepare", "Commit")
    assert len(rows) == item["exchange_count"]
    assert all(row["seconds"]["store"] > 0 and row["seconds"]["disk"] > 0 for row in rows)
    assert all(row["ready"]["all"] < row["replied"]["all"] + 0.01 for row in rows)
    parts = [sum(row["coordinator_seconds"].values()) + row["replied"]["all"] for row in rows]
    assert item["limit_seconds"] > 0
    assert sum(parts) <= item["seconds"] + 0.01
