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


def test_command_times_and_verifies_rounds_with_a_killed_worker(tmp_path):
    options = "--frames 200000 --sites 3 --rounds 2 --warmup-rounds 1 --kill worker --json"
    command = [sys.executable, "-m", "fedlabel", "benchmark", "round", *options.split()]
    output = subprocess.check_output([*command, "--no-reply-delays", "--directory", tmp_path])
    result = json.loads(output)
    assert len(result["round_seconds"]) == 2
    assert result["frames_per_core_second"] > 0
    assert result["top_k_recall"] >= 0.9
    assert not list(tmp_path.iterdir())
