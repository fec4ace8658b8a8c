"""All clients of a fault run: those of each site, and one that moves the calendar."""

import asyncio
import contextlib
import random
import time
from collections.abc import Callable, Iterator
from datetime import datetime

from fedlabel.client import Client, JsonObject
from fedlabel.core import codec
from fedlabel.errors import UnavailableError
from fedlabel.operations.cluster.local import LocalCluster
from fedlabel.services.site.progress import WAIT_KEY
from fedlabel.storage.node.config import NodeConfig
from fedlabel.storage.store.etcd import open_store
from fedlabel.storage.store.interface import Item
from fedlabel.tools.faults import history as events
from fedlabel.tools.faults.clients import Clients
from fedlabel.tools.faults.clocks import ClusterClocks
from fedlabel.tools.faults.layout import get_server
from fedlabel.tools.faults.site_workload import SiteWorkload

_POLL_SECONDS = 0.005
_ROUND_POLL_SECONDS = 0.2
_MAX_SCHEDULER_WAIT_SECONDS = 5.0
_MAX_QUEUE_WAIT_SECONDS = 40.0
_EARLY_ROUND_PROBABILITY = 0.2


class Workload:
    def __init__(
        self, cluster: LocalCluster, history: events.HistoryFile, clocks: ClusterClocks, seed: int
    ) -> None:
        self.coordinator = Clients(cluster, history, None)
        self.sites: dict[str, SiteWorkload] = {}
        self.committed_round_index = -1
        self.latest_version = 0
        self.release_time = 0.0
        self.is_round_running = False
        self.round_seconds = [1.0]
        self._round_index = -1
        self._timing = cluster.federation.timing
        self._cluster = cluster
        self._history = history
        self._clocks = clocks
        self._seed = seed
        self._random = random.Random(seed)

    @contextlib.contextmanager
    def run_clients(self) -> Iterator[None]:
        try:
            for site in self._cluster.description.sites:
                self.add_site(site.name)
            self.coordinator.start_loop(self._run_next_round, _POLL_SECONDS)
            yield
        finally:
            for clients in self.list_clients():
                clients.abandon_loops()

    def add_site(self, name: str) -> None:
        site = SiteWorkload(self._cluster, self._history, name, self._seed, self._clocks.get_time)
        site.start_clients()
        self.sites = self.sites | {name: site}

    def get_clients(self, site: str | None) -> Clients:
        return self.sites[site].clients if site else self.coordinator

    def list_clients(self) -> list[Clients]:
        return [self.coordinator, *(site.clients for site in self.sites.values())]

    def read_round(self, send_request: Callable[[Client], JsonObject] | None = None) -> JsonObject:
        """Record the round that `send_request` returns. The default is the latest one."""
        start_time, end_time, item = self.coordinator.call(send_request or _get_latest_round)
        if item["state"] and (self.is_round_running or item["round_index"] != self._round_index):
            read = events.RoundRead(start_time, end_time, item["round_index"], item["state"])
            self._history.append_event(read)
        self.is_round_running, self._round_index = item["state"] == "running", item["round_index"]
        if item["state"] == "committed" and item["round_index"] > self.committed_round_index:
            if version := item["model_version"]:
                self.latest_version, self._training_round_index = version, item["round_index"]
            self.release_time = end_time if item["releases_picks"] else self.release_time
            self.committed_round_index = item["round_index"]
        return item

    def _run_next_round(self) -> None:
        summary = previous = self.read_round()
        if not self.is_round_running:
            self._skip_to_next_round()
            deadline = time.time() + _MAX_SCHEDULER_WAIT_SECONDS
            while summary["round_index"] == previous["round_index"] and time.time() < deadline:
                time.sleep(_ROUND_POLL_SECONDS)
                summary = self.read_round(
                    Client.start_round if self._timing.manual_rounds else None
                )
        index, start_time = summary["round_index"], time.time()
        while self.is_round_running:
            self.read_round(lambda client: client.get_round(index, _ROUND_POLL_SECONDS))
        self.round_seconds.append(time.time() - start_time)

    def _skip_to_next_round(self) -> None:
        """Go to the next test of the barrier. In a new batch, go to the next tick.

        Only a batch that is not yet late gets an absent expert, or a round while the experts label.
        """
        clocks = self._clocks
        end_time = test_time = clocks.get_period_end(self._timing.round_seconds)
        batch = self.coordinator.call(Client.get_status)[2].get("batch") or {}
        if batch.get("next_test_at"):
            test_time = max(end_time, datetime.fromisoformat(batch["next_test_at"]).timestamp())
            end_time = end_time if batch["first_round_index"] == self._round_index else test_time
        sites = list(self.sites.values())
        for site in sites:
            site.allows_absence = not batch.get("is_late")
        is_early = not batch.get("is_late") and self._random.random() < _EARLY_ROUND_PROBABILITY
        if end_time == test_time and not is_early:
            steps = {site: site.iterate_steps(self._read_wait) for site in sites}
            deadline = time.time() + _MAX_QUEUE_WAIT_SECONDS
            while sites and clocks.get_time() < end_time:
                seconds = {site: next(steps[site], -1) for site in sites}
                sites = _wait_for_experts([site for site in sites if seconds[site] >= 0], deadline)
                step_seconds = min((seconds[site] for site in sites), default=0)
                clocks.advance_time(min(end_time, clocks.get_time() + step_seconds))
        clocks.advance_time(end_time)

    def _read_wait(self, site: str) -> tuple[float, float]:
        """Return the most idle slots that the barrier can require of `site`, and their length."""

        async def read_item(config: NodeConfig) -> Item | None:
            async with open_store(config) as store:
                return await store.get(WAIT_KEY)

        with contextlib.suppress(UnavailableError, StopIteration):  # The site may have left.
            if not self._timing.manual_rounds and (
                item := asyncio.run(read_item(get_server(self._cluster, site)))
            ):
                wait = codec.decode(item.value, dict)
                return wait["max_count"], wait["slot_seconds"]
        return 0, 0


def _wait_for_experts(sites: list[SiteWorkload], deadline: float) -> list[SiteWorkload]:
    """Return the sites that have become idle. The others have timed out."""
    while (idle := [site for site in sites if site.is_idle()]) != sites and time.time() < deadline:
        time.sleep(_POLL_SECONDS)
    return idle


def _get_latest_round(client: Client) -> JsonObject:
    return next(client.iterate_items("/v1/rounds?limit=1"), {"round_index": -1, "state": None})
