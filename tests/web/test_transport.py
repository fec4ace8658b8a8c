"""The client's failover, with a simulated connection pool."""

import contextlib
import threading
from types import SimpleNamespace

import urllib3

from fedlabel.client import Client


def test_abandoned_upload_reads_and_sends_no_further_chunk(tmp_path, monkeypatch):
    path, content = tmp_path / "batch.csv", b"a" * (3 << 20)
    path.write_bytes(content)
    started, resumed, finished = (threading.Event() for _ in range(3))
    paused_chunks, healthy_chunks, progress = [], [], []

    def receive_request(_pool, _method, url, *, body, **_):
        if url == "https://paused.invalid/health":
            assert started.wait(60)
            raise urllib3.exceptions.TimeoutError
        if url.startswith("https://paused.invalid"):
            with contextlib.ExitStack() as stack:
                stack.callback(finished.set)
                for chunk in body:
                    paused_chunks.append(chunk)
                    started.set()
                    assert resumed.wait(60)
        elif body:
            healthy_chunks.extend(body)
        return SimpleNamespace(status=200, headers={}, data=b"{}")

    monkeypatch.setattr(urllib3.PoolManager, "urlopen", receive_request)
    client = Client(["https://healthy.invalid", "https://paused.invalid"], "token")
    client.upload_frames(path, progress.append)
    path.write_bytes(b"b" * len(content))
    progress.clear()
    resumed.set()
    assert finished.wait(60)
    assert [set(chunk) for chunk in paused_chunks] == [set(b"a")]
    assert b"".join(healthy_chunks) == content
    assert progress == []
