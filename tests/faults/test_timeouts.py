"""The timeouts of a fault run grow only with the reply holds that a server has logged."""

import logging
import sys

import pytest

from fedlabel.cli.faults import run_faults
from fedlabel.core.federation import TimingSettings
from fedlabel.operations.deployment.processes import get_log_file
from fedlabel.services.site.rounds.reply_delay import HoldBackoff
from fedlabel.storage.node.resources import CpuMonitor
from fedlabel.tools.faults import testbed as testbeds
from fedlabel.tools.faults.clients import StallError
from fedlabel.tools.faults.history import HistoryFile, Stall
from fedlabel.tools.faults.layout import get_server, open_cluster


class VirtualTime:
    seconds = 0.0

    def time(self):
        return self.seconds

    def sleep(self, seconds):
        self.seconds += seconds


def test_fault_runs_have_the_default_reply_holds():
    with run_faults.make_context("run", []) as context:
        assert context.params["max_hold_factor"] == TimingSettings().max_hold_factor


@pytest.mark.skipif(sys.platform != "linux", reason="fault runs need Linux")
@pytest.mark.parametrize(
    ("max_hold_factor", "overrun_count", "cpu_percent", "expected_factor"),
    [(8, 1, 0, 1), (8, 2, 0, 2), (8, 1, 100, 4), (1, 3, 0, 1), (0, 3, 0, 1)],
)
def test_only_a_backoff_extends_a_timeout_and_only_for_rounds(
    tmp_path, monkeypatch, caplog, max_hold_factor, overrun_count, cpu_percent, expected_factor
):
    cluster = open_cluster(tmp_path / "cluster", 3, 6, 2, False, max_hold_factor)
    testbed = testbeds.Testbed(cluster, HistoryFile(tmp_path / "history.jsonl"), seed=0)
    monkeypatch.setattr(CpuMonitor, "read_percent", lambda _: cpu_percent)
    backoff = HoldBackoff()
    with caplog.at_level(logging.INFO, "fedlabel"):
        for round_index in range(1, 1 + overrun_count):
            backoff.record_reply(round_index, "Draw", is_overrun=True)
    get_log_file(get_server(cluster, "site_1")).write_text(caplog.text)
    monkeypatch.setattr(testbeds, "time", VirtualTime())
    monkeypatch.setattr(testbed, "fetch_waiting_reasons", dict)
    for wait_for_condition in testbed.wait_until, testbed.wait_for_rounds:
        with pytest.raises(StallError):
            wait_for_condition("never", lambda: False, 60)
    durations = [item.end_time - item.start_time for item in testbed.history.read_events(Stall)]
    assert durations == pytest.approx([60, 60 * expected_factor], abs=0.2)


@pytest.mark.skipif(sys.platform != "linux", reason="fault runs need Linux")
@pytest.mark.parametrize(("round_seconds", "expected_count"), [(59, 0), (61, 1)])
def test_no_backoff_extends_the_commit_deadline(
    tmp_path, monkeypatch, round_seconds, expected_count
):
    class RunningRound:
        is_round_running = True
        committed_round_index = property(lambda _: int(clock.seconds >= round_seconds))

    cluster = open_cluster(tmp_path / "cluster", 3, 6, 2, False, 8)
    testbed = testbeds.Testbed(cluster, HistoryFile(tmp_path / "history.jsonl"), seed=0)
    monkeypatch.setattr(testbeds, "time", clock := VirtualTime())
    monkeypatch.setattr(testbed, "workload", RunningRound())
    monkeypatch.setattr(testbed, "read_hold_factor", lambda: 4)
    testbed.check_commit_deadline()
    assert len(testbed.history.read_events(Stall)) == expected_count
