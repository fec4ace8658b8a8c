"""Real worker processes behind two `WorkerPool` instances, checked against a `MemoryPool`."""

import asyncio
import contextlib
import shutil
import signal
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from fedlabel.core import codec
from fedlabel.operations.cluster.local import LocalCluster
from fedlabel.services.worker.client.pool_client import WorkerPool, open_worker_pool
from fedlabel.services.worker.manifest import Manifest, ManifestStore
from fedlabel.services.worker.segment_log import read_logged_segments
from fedlabel.storage.node.config import Peer, Role
from fedlabel.storage.pool.interface import PoolView, Scan, ScanRequest
from fedlabel.storage.pool.memory import MemoryPool
from fedlabel.storage.store.memory import MemoryStore
from fedlabel.storage.tables.frames import FrameBatch
from tests.support.cluster import FEATURE_COUNT
from tests.support.pools import SALT, STRATUM_COUNT, create_scorer, create_tails

SITE = "site_0"


def create_batch(seed: int, row_count: int = 2000, group_count: int = 5000) -> FrameBatch:
    """Batches with different seeds have different frames, but share groups."""
    generator = np.random.default_rng(seed)
    groups = generator.integers(group_count, size=row_count)
    return FrameBatch(
        pa.array([f"frame-{seed}-{row}" for row in range(row_count)]),
        generator.standard_normal((row_count, FEATURE_COUNT), np.float32),
        pa.array([f"group-{group}" for group in groups]),
    )


def create_scan_request(view: PoolView, deadline_seconds: float = 60.0) -> ScanRequest:
    scorer = create_scorer(FEATURE_COUNT)
    return ScanRequest(view, scorer, np.empty(0, np.uint64), deadline_seconds)


async def wait_until_true(condition: Callable[[], Awaitable[bool]]) -> None:
    async with asyncio.timeout(90):
        while not await condition():
            await asyncio.sleep(0.05)


async def list_units(scan: Scan) -> np.ndarray:
    return (await scan.list_candidates(create_tails(), SALT, has_features=False)).units


async def assert_equal_scans(actual: Scan, expected: Scan) -> None:
    assert actual.coverage == 1
    edges = np.tile(np.linspace(-1, 1, 20, dtype=np.float32), (STRATUM_COUNT, 1))
    units = np.random.default_rng(0).permutation(await list_units(expected))[:50]
    for read in (
        lambda scan: scan.count_bins(edges),
        lambda scan: scan.list_candidates(create_tails(), SALT, has_features=False),
        lambda scan: scan.list_candidates(create_tails(min_score=0.5, rate=0.7), SALT, True),
        lambda scan: scan.fetch_frames(units),
    ):
        assert codec.compute_digest(await read(actual)) == codec.compute_digest(
            await read(expected)
        )


@dataclass
class WorkerSite:
    cluster: LocalCluster
    store: MemoryStore = field(default_factory=MemoryStore)
    reference: MemoryPool = field(default_factory=lambda: MemoryPool(FEATURE_COUNT))
    pools: list[WorkerPool] = field(default_factory=list)
    maintenance_tasks: list[asyncio.Task[None]] = field(default_factory=list)

    def __post_init__(self) -> None:
        self.workers = self.cluster.find_nodes(Role.WORKER, SITE)
        self.servers = self.cluster.find_nodes(Role.SITE_SERVER, SITE)

    @contextlib.asynccontextmanager
    async def open_pools(self) -> AsyncIterator[None]:
        """Start with empty disks and the first two workers, and without maintenance."""
        for name in self.workers + self.servers:
            self.erase_disk(name)
        self.cluster.start(self.workers)
        self.configure_workers(self.workers[:2])
        async with contextlib.AsyncExitStack() as stack:
            for name in self.servers:
                context = open_worker_pool(self.cluster.configs[name], self.store, FEATURE_COUNT)
                self.pools.append(await stack.enter_async_context(context))
            stack.callback(self._kill_assigned_workers)
            stack.push_async_callback(self.stop_maintenance)
            for name in self.workers:
                stack.callback(self.cluster.send_signal, name, signal.SIGCONT)
            yield

    def _kill_assigned_workers(self) -> None:
        """A worker with an assignment would repair its disk while the next test erases it."""
        if self.maintenance_tasks:
            self.cluster.kill(self.workers)

    def start_maintenance(self) -> None:
        self.maintenance_tasks = [
            asyncio.create_task(pool.run_maintenance()) for pool in self.pools
        ]

    async def stop_maintenance(self) -> None:
        for task in self.maintenance_tasks:
            task.cancel()
        await asyncio.gather(*self.maintenance_tasks, return_exceptions=True)

    def configure_workers(self, names: Sequence[str]) -> None:
        configs = self.cluster.configs
        peers = tuple(Peer(name, configs[name].listen_address) for name in names)
        for name in self.servers:
            self.cluster.update_config(replace(configs[name], workers=peers))

    def get_directory(self, name: str) -> Path:
        return self.cluster.configs[name].data_directory

    def erase_disk(self, name: str) -> None:
        shutil.rmtree(self.get_directory(name), ignore_errors=True)

    def list_files(self, name: str) -> list[Path]:
        return sorted(self.get_directory(name).glob("segments/*.segment"))

    def list_segment_names(self, name: str) -> set[str]:
        logged = read_logged_segments(self.get_directory(name))
        return {*logged, *(path.stem for path in self.list_files(name))}

    async def restart_worker(self, name: str) -> None:
        await asyncio.to_thread(self.cluster.start, [name])

    async def read_manifest(self) -> Manifest:
        return await ManifestStore(self.store, dict).read()

    async def upload_batch(self, batch: FrameBatch) -> None:
        assert await self.pools[0].ingest([batch]) == self.reference.ingest(batch)

    async def create_request(self, min_sequence: int = 0) -> ScanRequest:
        return create_scan_request(PoolView(min_sequence, await self.reference.get_sequence()))

    async def assert_matches_reference(self, min_sequence: int = 0) -> None:
        pool, request = self.pools[1], await self.create_request(min_sequence)
        view = request.view
        assert await pool.count_units(view) == await self.reference.count_units(view)
        await assert_equal_scans(await pool.scan(request), await self.reference.scan(request))

    async def wait_until_replicated(self, names: Sequence[str]) -> None:
        """Wait until exactly the workers `names` hold exactly 2 copies of the listed files."""

        async def is_replicated() -> bool:
            manifest = await self.read_manifest()
            expected: dict[str, set[str]] = {}
            for shard in manifest.shards:
                for name in shard.replicas:
                    file_names = manifest.list_file_names(shard.segments)
                    expected.setdefault(name, set()).update(file_names)
            actual = {name: self.list_segment_names(name) for name in names}
            replica_counts = {len(shard.replicas) for shard in manifest.shards}
            return actual == expected and replica_counts == {2} and not manifest.is_splitting

        await wait_until_true(is_replicated)
