"""Short fault runs on real processes. docs/faults.md has the long form.

tests/docs/test_commands.py runs that page's example with the planned reply holds and no backoff.
"""

import json
import os
import subprocess
import sys
from pathlib import Path

import pytest

from fedlabel.core.federation import TimingSettings
from fedlabel.operations.cluster.local import LocalCluster

pytestmark = [
    pytest.mark.skipif(sys.platform != "linux", reason="fault runs need Linux"),
    pytest.mark.timeout(1200),
]

EXPECTED_VIOLATIONS = {
    "P1": "is not that of the recorded labels",
    "P2": "was sent twice",
    "P3": "differ from its stored message",
    "P4": "had returned version",
    "P5": "answered no claim",
    "attribution": "showed the status failed",
    "corrections": "changed from",
    "weights": "has the weight 1.0, but",
}


def run_command(directory, kinds, options=("--experts=24", "--max-hold-factor=0"), **environment):
    command = [Path(sys.executable).with_name("fedlabel"), "faults", "run", "--json"]
    command += [*options, f"--directory={directory}"]
    command += [f"--kind={kind}" for kind in kinds]
    return subprocess.run(command, capture_output=True, text=True, env=os.environ | environment)


@pytest.mark.exclusive
def test_faults_under_load_violate_no_promise(tmp_path):
    kinds = ["kill-everything", "pause-site-server", "lost-replies", "old-store-disk-restart"]
    kinds += ["add-class", "restore-empty-store"]
    result = run_command(tmp_path, kinds)
    assert result.returncode == 0, result.stdout + result.stderr
    counts = json.loads(result.stdout)["counts"]
    assert (counts["faults"], counts["procedures"]) == (len(kinds) + 2, 2)
    assert counts["timed_batches"] and counts["imports_and_corrections"]
    assert all(counts[name] for name in ("labels", "uploads", "model_reads", "resent_messages"))


@pytest.mark.exclusive
def test_faults_with_the_default_holds_and_budget_violate_no_promise(tmp_path):
    kinds = ["kill-site-server", "pause-store", "kill-coordinator"]
    result = run_command(tmp_path, kinds, options=())
    assert result.returncode == 0, result.stdout + result.stderr
    federation = LocalCluster(tmp_path).federation
    assert federation.daily_label_budget == 600
    assert federation.timing == TimingSettings(round_seconds=federation.timing.round_seconds)
    counts = json.loads(result.stdout)["counts"]
    assert counts["faults"] == len(kinds)
    assert all(counts[name] for name in ("labels", "uploads", "model_reads", "timed_batches"))


@pytest.mark.exclusive
def test_a_bug_against_each_promise_is_detected(tmp_path):
    result = run_command(
        tmp_path,
        ["partition-site", "pause-coordinator", "lost-replies"],
        PYTHONPATH=str(Path(__file__).with_name("bugs")),
        FEDLABEL_TEST_BUGS=",".join(EXPECTED_VIOLATIONS),
    )
    assert result.returncode == 1 and result.stdout, result.stderr
    report = json.loads(result.stdout)
    counts, violations = report["counts"], report["violations"]
    assert counts["site_partitions"] == counts["partitions_with_queued_frames"] == 1
    for bug, text in EXPECTED_VIOLATIONS.items():
        promise = {"corrections": "P1", "weights": "P2"}.get(bug, bug)
        messages = [item["message"] for item in violations if item["promise"] == promise]
        assert any(text in message for message in messages), bug


def test_a_directory_with_other_content_is_refused(stopped_cluster):
    result = run_command(stopped_cluster.directory, ["empty-store-disk"])
    assert result.returncode == 1
    assert "must be empty, or hold an earlier fault run" in result.stderr
