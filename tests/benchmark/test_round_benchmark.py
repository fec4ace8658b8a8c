import json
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
    assert result["frames_per_core_second"] > 0
    assert result["min_top_k_recall"] == 1
    assert result["float_recall"] > 0.7
    assert 0 < result["max_score_error"] < 0.015
    assert not list(directory.iterdir())
    return result


def test_picks_are_exact_with_arrivals_an_encoder_change_and_a_killed_worker(tmp_path):
    options = "--rounds 6 --arrivals --encoder-change --kill worker --kill-interval 6"
    result = run_benchmark(options, tmp_path)
    assert len(result["round_seconds"]) == 6
    assert set(result["round_kinds"]) == {"encoder_fit", "encoder_change", "training"}
    assert all(result["pick_counts"])


def test_scheduled_batches_close_and_train(tmp_path):
    result = run_benchmark("--rounds 12 --scheduled", tmp_path)
    assert {"idle", "training"} <= set(result["round_kinds"])
