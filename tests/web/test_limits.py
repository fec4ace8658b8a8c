"""Rate limits, read coalescing and the confinement of images to their directory."""

import asyncio
from types import SimpleNamespace

import pytest
from aiohttp.test_utils import make_mocked_request

from fedlabel.errors import NotFoundError, UnavailableError
from fedlabel.services.site.image_sources import resolve_image
from fedlabel.services.web import accounts, bodies, concurrency
from fedlabel.services.web.problems import RateLimitError, UnauthorizedError
from fedlabel.storage.node.config import hash_token
from fedlabel.storage.store.memory import MemoryStore


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(now=1.0, monotonic=lambda: clock.now)
    monkeypatch.setattr(concurrency, "time", clock)
    monkeypatch.setattr(accounts, "time", clock)
    return clock


@pytest.fixture
def registry(clock):
    initial = [accounts.Account(name, "operator", hash_token(name)) for name in ("first", "second")]
    return accounts.AccountRegistry(MemoryStore(), initial)


async def test_each_account_has_its_own_rate_limit(registry, clock):
    for _ in range(2 * accounts.REQUESTS_PER_SECOND):
        await registry.authenticate_token("first")
    with pytest.raises(RateLimitError):
        await registry.authenticate_token("first")
    assert (await registry.authenticate_token("second")).name == "second"
    clock.now += 0.01
    assert (await registry.authenticate_token("first")).name == "first"


async def test_unknown_tokens_are_limited_without_blocking_valid_ones(registry):
    await registry.authenticate_token("first")
    for _ in range(2 * accounts.FAILED_SIGN_INS_PER_SECOND):
        with pytest.raises(UnauthorizedError):
            await registry.authenticate_token("unknown")
    with pytest.raises(RateLimitError):
        await registry.authenticate_token("unknown")
    assert (await registry.authenticate_token("second")).name == "second"


async def test_coalesced_callers_share_a_read_that_started_after_their_calls():
    start_event, finish_event, read_count = asyncio.Event(), asyncio.Event(), 0

    async def read_value():
        nonlocal read_count
        read_count += 1
        value = read_count
        start_event.set()
        await finish_event.wait()
        return value

    reader = concurrency.CoalescedRead(read_value)
    first = asyncio.create_task(reader.read())
    await start_event.wait()
    cancelled, *later = [asyncio.create_task(reader.read()) for _ in range(4)]
    await asyncio.sleep(0)
    cancelled.cancel()
    finish_event.set()
    assert await asyncio.gather(first, *later) == [1, 2, 2, 2]


def test_images_are_served_only_from_the_configured_directory(tmp_path):
    directory, outside = tmp_path / "images", tmp_path / "images-private.png"
    directory.mkdir()
    inside = directory / "pack 1.PNG"
    for path in (inside, outside, directory / "script.svg"):
        path.touch()
    (directory / "link.png").symlink_to(outside)
    for uri in ("pack 1.PNG", str(inside), inside.as_uri()):
        assert resolve_image(directory, (), uri).source == inside
    refused_uris = (f"../{outside.name}", str(outside), outside.as_uri(), "link.png", "script.svg")
    for uri in (*refused_uris, "absent.png", "null\0.png", "x" * 5000, ""):
        with pytest.raises(NotFoundError):
            resolve_image(directory, (), uri)


async def test_account_cache_is_refreshed_before_it_expires(registry, clock, monkeypatch):
    for _ in range(2):
        await registry.authenticate_token("first")
        await asyncio.sleep(0.01)
        clock.now += 0.7 * accounts.CACHE_SECONDS

    async def fail_read():
        raise UnavailableError("the store is down")

    monkeypatch.setattr(registry, "list_accounts", fail_read)
    assert (await registry.authenticate_token("first")).name == "first"
    clock.now += 0.7 * accounts.CACHE_SECONDS
    with pytest.raises(UnavailableError):
        await registry.authenticate_token("first")


async def test_bulk_work_waits_for_requests_until_its_timeout():
    gate = concurrency.PriorityGate()
    with gate.prioritize_request():
        waiter = asyncio.create_task(gate.wait_until_idle(60))
        await gate.wait_until_idle(0.01)
        assert not waiter.done()
    await asyncio.wait_for(waiter, 5)


async def test_upload_is_refused_after_its_time_in_the_queue(tmp_path, monkeypatch):
    monkeypatch.setattr(bodies, "MAX_ACTIVE_UPLOAD_COUNT", 0)
    monkeypatch.setattr(bodies, "MAX_UPLOAD_QUEUE_SECONDS", 0.01)
    spool, request = bodies.UploadSpool(tmp_path / "uploads"), make_mocked_request("POST", "/")
    with pytest.raises(RateLimitError, match="behind others"):
        await spool.receive_file(request, 1, admits_small=False).__aenter__()
