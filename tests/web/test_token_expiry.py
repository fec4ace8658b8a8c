"""Tokens that expire, and the account of a camera."""

import time
from datetime import datetime

import pytest
import tifffile

from fedlabel.core import codec
from fedlabel.errors import ConflictError, InvalidInputError
from fedlabel.services.web import accounts
from fedlabel.services.web.problems import UnauthorizedError
from fedlabel.storage.node.config import InitialToken, hash_token
from fedlabel.storage.store.memory import MemoryStore
from tests.support.api import send_request
from tests.support.cluster import wait_until
from tests.support.commands import run_command, run_json_command, start_command, write_frames
from tests.support.extractors import write_extractor
from tests.support.thermal_files import render_celsius

OPERATOR = InitialToken("operator", "operator", hash_token("secret"))


@pytest.fixture
def times():
    return [100.0]


@pytest.fixture
def registry(times, monkeypatch):
    monkeypatch.setattr(accounts, "CACHE_SECONDS", 0)
    return accounts.AccountRegistry(MemoryStore(), [OPERATOR], clock=lambda: times[-1])


async def test_token_is_valid_until_its_time_and_can_be_replaced(registry, times):
    token = await registry.add_account("line", "camera", False, expires_at=200)
    times.append(199.9)
    assert (await registry.authenticate_token(token)).name == "line"
    times.append(200)
    with pytest.raises(UnauthorizedError, match="expired at 1970-01-01 00:03:20"):
        await registry.authenticate_token(token)
    with pytest.raises(InvalidInputError, match="in the past"):
        await registry.add_account("line", "camera", True, expires_at=200)
    with pytest.raises(ConflictError, match="needs a new token"):
        await registry.add_account("line", "camera", True, token, expires_at=300)
    token = await registry.add_account("line", "camera", True, expires_at=300)
    assert (await registry.authenticate_token(token)).expires_at == 300


async def test_expiry_cannot_lock_out_all_operators(registry):
    await registry.add_account("temporary", "operator", False, expires_at=200)
    with pytest.raises(ConflictError, match="never expires"):
        await registry.remove_account("operator")
    with pytest.raises(ConflictError, match="never expires"):
        await registry.add_account("operator", "operator", True, expires_at=200)


def test_account_without_expiry_is_readable_by_nodes_that_are_not_upgraded():
    assert set(codec.decode(codec.encode(OPERATOR), dict)) == {"name", "role", "token_hash"}


def test_camera_ingests_and_expires_at_every_replica(running_cluster, tmp_path):
    options = ["--directory", running_cluster.directory, "--site", "site_0"]
    account = run_json_command("camera", "add", "line", "--expires-in-days", 2, *options)
    assert (datetime.fromisoformat(account["expires_at"]).timestamp() - time.time()) / 86_400 > 1.9
    assert run_command("camera", "list", *options).stdout.startswith("line  until ")
    for seed in range(2):
        write_frames(tmp_path / f"{seed}.csv", 10, seed)
    result = run_json_command("ingest", tmp_path, "--token", account["token"], *options)
    assert result["accepted_count"] == 20

    expires_at = datetime.fromtimestamp(time.time() + 3).astimezone()
    operator = running_cluster.create_site_client("site_0")
    token = operator.add_account("brief", "camera", expires_at=expires_at)
    for url in running_cluster.description.get_site("site_0").urls:
        request = running_cluster, "GET", f"{url}/v1/session", token
        wait_until(lambda request=request: b"expired" in send_request(*request).data)


@pytest.mark.parametrize("kind", ["tables", "images"])
def test_camera_watches_a_directory(running_cluster, tmp_path, kind):
    operator = running_cluster.create_site_client(site_name := f"site_{1 + (kind == 'images')}")
    root, token = tmp_path / kind, operator.add_account("watcher", "camera")
    options = ["--directory", running_cluster.directory, "--site", site_name, "--token", token]
    (root / "pack").mkdir(parents=True)
    if kind == "images":
        options += ["--extractor", write_extractor(tmp_path / "model.onnx"), "--image-root", root]

    def write_frame(seed):
        if kind == "images":
            tifffile.imwrite(root / f"pack/{seed}.tif", render_celsius(False, seed))
        else:
            write_frames(root / f"{seed}.csv", 1, seed)

    write_frame(0)
    assert run_json_command("ingest", root, *options)["accepted_count"] == 1
    options += ["--watch", "--interval-seconds", 0.2, "--state-file", tmp_path / "state"]
    with start_command("ingest", root, *options, log_file=tmp_path / "watch.log"):
        write_frame(1)
        wait_until(lambda: operator.get_status()["pool"]["frame_count"] == 2)
