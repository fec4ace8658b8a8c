"""The mask guard and the reply delay."""

import asyncio

import numpy as np
import pytest
from msgspec.structs import replace

from fedlabel.core.federation import TimingSettings
from fedlabel.core.messages import Proposal, Reply, StepRequest
from fedlabel.core.refusals import RefusalError
from fedlabel.services.site.rounds import outbound_log
from fedlabel.services.site.rounds.outbound_log import OutboundLog
from fedlabel.services.site.rounds.reply_delay import HoldBackoff, wait_for_reply_time
from fedlabel.storage.node.resources import CpuMonitor
from fedlabel.tools.audit.site import read_outbound_records
from tests.support.protocol import create_alliance

REQUEST = StepRequest(None, Proposal(b"entry"))
REPLY = Reply("ok", next_index=5, time=0, vector=np.array([1], np.uint64))


def test_restarted_server_refuses_a_second_vector_for_an_earlier_entry(tmp_path):
    other = replace(REPLY, vector=np.array([2], np.uint64))
    OutboundLog(tmp_path).append_reply(REQUEST, REPLY)
    OutboundLog(tmp_path).append_reply(StepRequest(None, Proposal(b"next entry")), other)
    OutboundLog(tmp_path).append_reply(REQUEST, REPLY)
    with pytest.raises(RefusalError, match="another vector"):
        OutboundLog(tmp_path).append_reply(REQUEST, other)


def test_vector_is_not_sent_if_the_guard_cannot_be_written(tmp_path):
    (tmp_path / "file").touch()
    with pytest.raises(OSError):
        OutboundLog(tmp_path / "file").append_reply(REQUEST, REPLY)


def test_reply_is_not_sent_if_its_record_cannot_be_written(tmp_path):
    (tmp_path / "outbound.jsonl").mkdir()
    with pytest.raises(OSError):
        OutboundLog(tmp_path).append_reply(REQUEST, REPLY)


def test_record_after_an_incomplete_line_or_a_rotation_is_readable(tmp_path, monkeypatch):
    monkeypatch.setattr(outbound_log, "_MAX_FILE_BYTES", 500)
    for _ in range(10):
        OutboundLog(tmp_path).append_reply(REQUEST, REPLY)
        with (tmp_path / "outbound.jsonl").open("ab") as file:
            file.write(b'{"time":')
    assert len(list(read_outbound_records([tmp_path]))) == 10
    assert (tmp_path / "outbound.jsonl.2").exists()


@pytest.mark.parametrize(("elapsed", "expected"), [(0, 10), (9, 10), (11, 20), (25, 40)])
async def test_reply_time_shows_only_the_doubled_interval(monkeypatch, elapsed, expected):
    delays = []

    async def record_delay(seconds):
        delays.append(seconds)

    monkeypatch.setattr(asyncio, "sleep", record_delay)
    await wait_for_reply_time(asyncio.get_running_loop().time() - elapsed, 10)
    assert expected - 0.5 < elapsed + delays[0] <= expected + 1


async def test_record_is_not_visible_to_another_replica_before_its_public_time():
    alliance = create_alliance(frame_count=0)
    timing = TimingSettings(manual_rounds=True, pool_reply_seconds=600, step_reply_seconds=0)
    alliance.federation = replace(alliance.federation, timing=timing)
    task = asyncio.create_task(alliance.run_next_round())
    await asyncio.sleep(0.5)
    assert alliance.driver.log.record_count == 1
    assert await alliance.sites["a"].create_participant().log.fetch_record_count() == 0
    task.cancel()


@pytest.mark.parametrize(
    ("overrun_rounds", "round_count", "expected_factor"),
    [([5], 9, 1), ([5, 50], 60, 1), ([5, 6], 100, 2), (range(9), 9, 8), (range(9), 110, 4)],
)
def test_only_repeated_overruns_lengthen_the_holds(
    monkeypatch, overrun_rounds, round_count, expected_factor
):
    monkeypatch.setattr(CpuMonitor, "read_percent", lambda _: 0)
    backoff = HoldBackoff()
    for round_index in np.repeat(range(round_count), 5):
        backoff.record_reply(round_index, "Tail", round_index in overrun_rounds)
        backoff.record_reply(round_index, "Draw", is_overrun=False)
    assert (backoff.get_factor("Tail"), backoff.get_factor("Draw")) == (expected_factor, 1)


@pytest.mark.parametrize(
    ("percents", "expected_factor"),
    [([90], 1), ([100], 4), ([20, 100, 100, 100], 1), ([20, *[100] * 4], 4), ([100, 20], 1)],
)
def test_only_lasting_saturation_lengthens_the_holds(monkeypatch, percents, expected_factor):
    backoff = HoldBackoff()
    monkeypatch.setattr(CpuMonitor, "read_percent", iter(percents).__next__)
    for round_index in np.repeat(range(1, len(percents) + 1), 5):
        backoff.record_reply(round_index, "Draw", is_overrun=False)
    assert backoff.get_factor("Tail") == expected_factor
