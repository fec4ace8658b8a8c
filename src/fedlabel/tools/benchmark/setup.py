"""Creates the temporary cluster of a benchmark."""

import contextlib
import tempfile
from collections.abc import AsyncIterator, Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from fedlabel.core.federation import SECONDS_PER_DAY, TimingSettings
from fedlabel.operations.cluster.local import ClusterSpec, LocalCluster, SiteSpec
from fedlabel.storage.node.clock import ClockSetting
from fedlabel.storage.node.config import Role
from fedlabel.storage.pool.cache import CACHE_DIRECTORY_NAME
from fedlabel.storage.store.etcd import open_store
from fedlabel.storage.store.interface import Store
from fedlabel.tools.benchmark.schedule import MIDNIGHT, ROUND_SECONDS, create_calendar
from fedlabel.tools.benchmark.workload import CLASSES, Workload
from fedlabel.tools.faults.network import Network, move_listeners
from fedlabel.tools.faults.proxy import Rule

_FRAMES_PER_WORKER = 11_000_000
_EXPERT_COUNT_RANGE = 8, 26
_RATION = 17
"""The labels of one expert in a day, unless the team is on call."""


@dataclass(frozen=True)
class BenchmarkSettings:
    round_count: int = 10
    warmup_round_count: int = 4
    """The first rounds learn the encoder and encode the pool. They are reported separately."""
    kill_roles: tuple[Role, ...] = ()
    kill_interval: int = 1
    """One in this many timed rounds loses a node of the next of `kill_roles`."""
    workers_per_site: int | None = None
    has_reply_delays: bool = True
    has_daily_batches: bool = False
    """No team is on call. Each round then starts a day, and trains on a batch with fillers."""
    gap_seconds: float = 1.5
    """The real time from the last upload until a round can start, in which sites prefetch."""
    changes_encoder: bool = False
    """The first round sees a small pool, so the first timed rounds fit and use a new encoder."""
    defers_checks: bool = False
    """Checks picks after the last round, so that no check uses the nodes' memory or page cache."""
    restrict_cluster: Callable[[LocalCluster], None] | None = None
    """Called once the frames are loaded."""
    round_trip_ms: float = 0.0
    """Added between the sites and the coordinators."""
    directory: Path | None = None
    cache_directory: Path | None = None

    @property
    def round_seconds(self) -> int:
        return SECONDS_PER_DAY if self.has_daily_batches else ROUND_SECONDS

    def get_round_time(self, index: int) -> int:
        """A start in the evening gives the first batches fillers, but a new encoder needs midnight.

        That is when uploads are admitted.
        """
        first_index = self.warmup_round_count if self.changes_encoder else 0
        return MIDNIGHT + (index - first_index) * self.round_seconds


def _create_site(workload: Workload, settings: BenchmarkSettings, index: int) -> SiteSpec:
    frame_counts = workload.list_site_frame_counts()
    frame_count = frame_counts[index]
    frames_per_worker = _FRAMES_PER_WORKER * 64 / max(64, workload.feature_count)
    worker_count = settings.workers_per_site or max(2, round(frame_count / frames_per_worker))
    expert_count = round(float(np.interp(frame_count, (0, frame_counts[0]), _EXPERT_COUNT_RANGE)))
    calendar = create_calendar(expert_count, frame_count)
    if settings.has_daily_batches:
        calendar = replace(
            calendar, hourly_label_capacity=None, daily_label_capacity=_RATION * expert_count
        )
    return SiteSpec(f"site_{index}", worker_count, expert_count, calendar)


def _create_spec(workload: Workload, settings: BenchmarkSettings) -> ClusterSpec:
    sites = [_create_site(workload, settings, index) for index in range(workload.site_count)]
    timing = TimingSettings(settings.round_seconds)
    if not settings.has_reply_delays:
        timing = replace(timing, pool_reply_seconds=0, step_reply_seconds=0)
    return ClusterSpec(CLASSES, workload.feature_count, sites, {"timing": timing})


@contextlib.contextmanager
def _delay_site_links(cluster: LocalCluster, one_way_seconds: float) -> Iterator[None]:
    coordinators = [cluster.configs[name] for name in cluster.find_nodes(Role.COORDINATOR)]
    addresses = [config.peer_listen_address for config in coordinators]
    ports = frozenset(address.port for address in addresses if address)
    move_listeners(cluster)
    network = Network(cluster)
    with network.run_proxies(), network.apply_rules(Rule(ports, delay_seconds=one_way_seconds)):
        yield


@contextlib.contextmanager
def open_cluster(workload: Workload, settings: BenchmarkSettings) -> Iterator[LocalCluster]:
    with contextlib.ExitStack() as stack:

        def create_directory(parent: Path | None) -> Path:
            temporary = tempfile.TemporaryDirectory(prefix="fedlabel-", dir=parent)
            return Path(stack.enter_context(temporary)).resolve()

        spec = _create_spec(workload, settings)
        cluster = LocalCluster.create(create_directory(settings.directory), spec)
        for name in cluster.find_nodes(Role.WORKER) if settings.cache_directory else ():
            link = cluster.configs[name].data_directory / CACHE_DIRECTORY_NAME
            link.parent.mkdir(parents=True, exist_ok=True)
            link.symlink_to(create_directory(settings.cache_directory))
        if settings.round_trip_ms:
            stack.enter_context(_delay_site_links(cluster, settings.round_trip_ms / 2000))
        cluster.set_clock(ClockSetting(fixed_time=settings.get_round_time(0) - ROUND_SECONDS // 2))
        yield stack.enter_context(cluster)


@contextlib.asynccontextmanager
async def open_stores(cluster: LocalCluster) -> AsyncIterator[tuple[Store, dict[str, Store]]]:
    """Yield the alliance store, and the site stores from the largest site to the smallest."""
    async with contextlib.AsyncExitStack() as stack:

        async def connect_store(node_names: list[str]) -> Store:
            return await stack.enter_async_context(open_store(cluster.configs[node_names[0]]))

        site_stores = {
            name: await connect_store(cluster.find_nodes(Role.SITE_SERVER, name))
            for name in cluster.federation.site_names
        }
        yield await connect_store(cluster.find_nodes(Role.COORDINATOR)), site_stores
