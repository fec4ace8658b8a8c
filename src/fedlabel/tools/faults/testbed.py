"""A cluster under load, and the waits for its progress. A wait that times out is a violation."""

import asyncio
import contextlib
import random
import re
import statistics
import threading
import time
from collections import Counter
from collections.abc import Callable, Collection, Iterator
from functools import partial

from fedlabel.core.mechanisms.draw import DrawQuery
from fedlabel.core.state import PublicState
from fedlabel.errors import InvalidInputError, UnavailableError
from fedlabel.operations.cluster.local import LocalCluster
from fedlabel.operations.deployment.processes import get_log_file
from fedlabel.services.coordinator.driver import open_alliance_log
from fedlabel.storage.node.config import Role
from fedlabel.storage.store.etcd import open_store
from fedlabel.tools.faults.clients import StallError
from fedlabel.tools.faults.clocks import ClusterClocks
from fedlabel.tools.faults.collector import Collector
from fedlabel.tools.faults.history import (
    Event,
    HistoryFile,
    RefusalPeriod,
    SentMessage,
    Stall,
    select_events,
)
from fedlabel.tools.faults.layout import ALL_DAY, get_server, list_configs, read_replies
from fedlabel.tools.faults.network import Network, move_listeners
from fedlabel.tools.faults.workload import Workload

RECOVERY_TIMEOUT_SECONDS = 120.0
BATCH_TIMEOUT_SECONDS = 300.0
_LABELING_FAULT_PROBABILITY = 0.3
_TYPICAL_REQUEST_SECONDS = 0.25
_POLL_SECONDS = 0.1
_DRAW_SEARCH_SECONDS = 5.0
_BACKOFF_PATTERN = re.compile(rb"holds are now (\d+) times as long")


class Testbed:
    def __init__(self, cluster: LocalCluster, history: HistoryFile, seed: int) -> None:
        self.cluster = cluster
        self.history = history
        self.random = random.Random(seed)
        self.network = Network(cluster)
        self.clocks = ClusterClocks(cluster)
        self.workload = Workload(cluster, history, self.clocks, seed)
        self.collector = Collector(cluster, self.retry_call)
        self.fault_end_time = 0.0
        """Of the last fault during a procedure. It is infinite while one is active."""
        self.has_failed = False
        self._recorded_messages = Counter[Event]()
        self._node_lock = threading.RLock()
        self._stop_counts = Counter[str]()

    def list_nodes(self, site: str | None, *roles: Role) -> list[str]:
        """A `site` of `None` is the coordinator. No `roles` means all."""
        return [
            node.name for node in list_configs(self.cluster, site) if node.role in (roles or Role)
        ]

    @contextlib.contextmanager
    def change_nodes(self) -> Iterator[None]:
        """Afterwards, put proxies in front of new nodes, and forget the removed ones."""
        with self._node_lock:
            yield
            try:
                self.cluster.reload_files()
            except (InvalidInputError, OSError):  # `worker remove` has just deleted a node.
                self.cluster.reload_files()
            move_listeners(self.cluster)
            self.network.update_listeners()
            self.clocks.advance_time()

    @contextlib.contextmanager
    def stop_nodes(self, names: Collection[str]) -> Iterator[None]:
        """Kill the nodes, and start each again once no other fault or procedure holds it down."""
        with self._node_lock:
            self._stop_counts.update(names)
            self.cluster.kill(self.cluster.configs.keys() & names)
        yield
        with self.change_nodes():
            self._stop_counts.subtract(names)
        with self._node_lock:
            names = self.cluster.configs.keys() & names
            self.cluster.start([name for name in names if not self._stop_counts[name]], wait=False)

    def restart_nodes(self, names: Collection[str]) -> None:
        with self.stop_nodes(names):
            pass

    def record_replies(self, site: str) -> None:
        """Call it often: the servers' logs are rotated."""
        messages = Counter[Event](read_replies(self.cluster, site)) - self._recorded_messages
        self._recorded_messages += messages
        for message in messages.elements():
            self.history.append_event(message)

    def count_resent_messages(self) -> int:
        """A retry counts also if a faulty site has changed its bytes."""
        for site in self.workload.sites:
            self.record_replies(site)
        counts = self._recorded_messages
        messages = select_events(counts, SentMessage)
        entries = {(message.site, message.entry_index) for message in messages}
        return sum(counts[message] for message in messages) - len(entries)

    @contextlib.contextmanager
    def allow_refusals(self, site: str | None) -> Iterator[None]:
        start_time = time.time()
        try:
            yield
        finally:
            self.history.append_event(RefusalPeriod(start_time, time.time(), site))

    def wait_until(
        self,
        condition: str,
        is_reached: Callable[[], object],
        timeout_seconds: float = RECOVERY_TIMEOUT_SECONDS,
        get_timeout_factor: Callable[[], float] = lambda: 1.0,
    ) -> None:
        start_time, reason, factor = time.time(), "", 1.0
        while not self.has_failed:
            try:
                if is_reached():
                    return
            except UnavailableError as error:
                reason = f" ({error})"
            if (elapsed_seconds := time.time() - start_time) > factor * timeout_seconds:
                factor = get_timeout_factor()
                if elapsed_seconds > factor * timeout_seconds:
                    break
            time.sleep(_POLL_SECONDS)
        else:
            raise StallError
        with contextlib.suppress(UnavailableError):
            reason += f"; the round waits for {self.fetch_waiting_reasons() or 'no site'}"
        self.history.append_event(Stall(start_time, time.time(), condition + reason))
        raise StallError

    def wait_for_rounds(
        self,
        condition: str,
        is_reached: Callable[[], object],
        timeout_seconds: float = RECOVERY_TIMEOUT_SECONDS,
    ) -> None:
        """`is_reached` needs rounds, so `timeout_seconds` grows with the servers' reply holds."""
        self.wait_until(condition, is_reached, timeout_seconds, self.read_hold_factor)

    def read_hold_factor(self) -> float:
        """Return the largest backoff of reply holds that a site server has logged, or else 1."""
        factors = [1.0]
        for name in self.cluster.find_nodes(Role.SITE_SERVER):
            with contextlib.suppress(FileNotFoundError, KeyError):  # The site is joining or left.
                content = get_log_file(self.cluster.configs[name]).read_bytes()
                factors += map(float, _BACKOFF_PATTERN.findall(content))
        return max(1.0, min(max(factors), self.cluster.federation.timing.max_hold_factor))

    def has_shifts(self) -> bool:
        return any(site.shifts != ALL_DAY["shifts"] for site in self.cluster.federation.members)

    def fetch_waiting_reasons(self) -> dict[str, str]:
        sites = self.workload.coordinator.get_connection().get_status()["sites"]
        return {site["name"]: site["waiting_reason"] for site in sites if site["waiting_reason"]}

    def read_public_state(self) -> PublicState:
        async def read_state() -> PublicState:
            async with open_store(get_server(self.cluster, None)) as store:
                return await open_alliance_log(store).refresh()

        return asyncio.run(read_state())

    def retry_call(self, condition: str, function: Callable[[], object]) -> None:
        self.wait_until(condition, lambda: [function()])

    def wait_for_activity(self) -> None:
        """Return at a random step of a round, or while the experts label the last one's picks."""
        if self.random.random() > _LABELING_FAULT_PROBABILITY:
            self.wait_for_rounds("a round starts", lambda: self.workload.is_round_running)
            time.sleep(self.random.uniform(0, statistics.median(self.workload.round_seconds)))

    def wait_for_draw(self) -> int:
        """Return the index of a draw's entry, as soon as it is the last of the alliance's log."""
        indexes = list[int]()

        async def find_draw() -> bool:
            async with open_store(get_server(self.cluster, None)) as store:
                log, deadline = open_alliance_log(store), time.time() + _DRAW_SEARCH_SECONDS
                while not indexes and time.time() < deadline:
                    if count := await log.fetch_record_count():
                        entry = (await log.read_record(count - 1)).entry
                        if isinstance(getattr(entry.action, "query", None), DrawQuery):
                            indexes.append(entry.index)
                    await asyncio.sleep(_POLL_SECONDS / 5)
            return bool(indexes)

        self.wait_for_rounds(
            "a draw starts", lambda: asyncio.run(find_draw()), BATCH_TIMEOUT_SECONDS
        )
        return indexes[0]

    def start_requests(self, site: str | None) -> None:
        """Make all clients of `site` send at once, and return while the requests are in flight."""
        with contextlib.suppress(KeyError):  # The site is joining or has left.
            self.workload.get_clients(site).wake_loops()
        time.sleep(self.random.uniform(0, _TYPICAL_REQUEST_SECONDS))

    def wait_for_commit(self, timeout_seconds: float = RECOVERY_TIMEOUT_SECONDS) -> float:
        """Return when the round was first seen running. `timeout_seconds` counts from then."""
        workload, round_index = self.workload, self.workload.committed_round_index

        def is_committed() -> bool:
            return workload.committed_round_index > round_index

        self.wait_for_rounds("a round starts", lambda: workload.is_round_running or is_committed())
        start_time = time.time()
        self.wait_for_rounds("a round commits", is_committed, timeout_seconds)
        return start_time

    def check_commit_deadline(self) -> None:
        """Wait for a commit. No backoff extends its deadline, but the run continues after it."""
        seconds = self.cluster.federation.timing.scoring_deadline_seconds
        start_time = self.wait_for_commit(seconds)
        if (end_time := time.time()) > start_time + seconds:
            condition = f"a round commits within {seconds:g} s"
            self.history.append_event(Stall(start_time, end_time, condition))

    def wait_for_version(self, timeout_seconds: float = RECOVERY_TIMEOUT_SECONDS) -> None:
        workload, version = self.workload, self.workload.latest_version
        self.wait_for_rounds(
            "a version is published", lambda: workload.latest_version > version, timeout_seconds
        )

    def wait_for_frame(self, site: str, start_time: float) -> None:
        workload, condition = self.workload.sites[site], f"an expert at {site} receives a frame"
        self.wait_for_rounds(
            condition, lambda: workload.busy_time > start_time, BATCH_TIMEOUT_SECONDS
        )

    def wait_for_recovery(self) -> None:
        """A second disk may fail only when every copy of the data has been restored."""
        self.retry_call("every node is ready", self._check_readiness)
        if any(site.is_optional for site in self.cluster.federation.members):
            self.wait_for_rounds(
                "every optional site is back", lambda: not self.read_public_state().absent_sites
            )
        start_time, workload = time.time(), self.workload
        seconds = BATCH_TIMEOUT_SECONDS if self.has_shifts() else RECOVERY_TIMEOUT_SECONDS
        self.wait_for_version(seconds)
        self.wait_for_rounds(
            "picks are released", lambda: workload.release_time > start_time, seconds
        )
        for name in self.workload.sites:
            is_replicated = partial(self._is_pool_replicated, name)
            self.wait_until(f"every shard of {name} has all its replicas", is_replicated)
            self.record_replies(name)
        self.collector.read_logs()

    def _check_readiness(self) -> None:
        self.cluster.wait_until_ready()
        if self.cluster.readiness_problems:
            raise UnavailableError("; ".join(self.cluster.readiness_problems))

    def _is_pool_replicated(self, site: str) -> bool:
        status = self.workload.sites[site].clients.get_connection().get_status()
        return not status["pool"]["under_replicated_shard_count"]
