"""All clients of a fault run: those of each site, and one that starts rounds."""

import contextlib
import random
import statistics
import time
from collections.abc import Callable, Iterator

from fedlabel.client import Client, JsonObject
from fedlabel.operations.cluster.local import LocalCluster
from fedlabel.tools.faults import history as events
from fedlabel.tools.faults.clients import Clients
from fedlabel.tools.faults.clocks import ClusterClocks
from fedlabel.tools.faults.site_workload import SiteWorkload

_POLL_SECONDS = 0.1
_INACTIVE_SECONDS = 3.0
_MAX_QUEUE_WAIT_SECONDS = 30.0
_QUEUE_WAIT_PROBABILITY = 0.8
_CLAIM_DEADLINE_SECONDS = 3.0
"""An hour of the cluster's calendar, after which an open claim no longer holds a manual batch."""


class Workload:
    def __init__(
        self, cluster: LocalCluster, history: events.HistoryFile, clocks: ClusterClocks, seed: int
    ) -> None:
        self.coordinator = Clients(cluster, history, None)
        self.sites: dict[str, SiteWorkload] = {}
        self.are_rounds_scheduled = False
        """Scheduled rounds have deadlines, the barrier's noise and daily admission."""
        self.committed_round_index = -1
        self.latest_version = 0
        self.release_time = 0.0
        self.is_round_running = False
        self._training_round_seconds = [1.0]
        self._cluster = cluster
        self._history = history
        self._clocks = clocks
        self._seed = seed
        self._random = random.Random(seed)

    @contextlib.contextmanager
    def run_clients(self) -> Iterator[None]:
        try:
            self.coordinator.start_loop(self._clocks.advance_time, _POLL_SECONDS)
            for site in self._cluster.description.sites:
                self.add_site(site.name)
            self.coordinator.start_loop(self._run_next_round, _POLL_SECONDS)
            yield
        finally:
            for clients in self.list_clients():
                clients.abandon_loops()

    def add_site(self, name: str) -> None:
        site = SiteWorkload(self._cluster, self._history, name, self._seed, self._clocks.get_time)
        self.sites[name] = site
        site.start_clients()

    def get_clients(self, site: str | None) -> Clients:
        return self.sites[site].clients if site else self.coordinator

    def list_clients(self) -> list[Clients]:
        return [*(site.clients for site in self.sites.values()), self.coordinator]

    def get_typical_round_seconds(self) -> float:
        return statistics.median_low(self._training_round_seconds)

    def _read_round(self, send_request: Callable[[Client], JsonObject]) -> JsonObject:
        start_time, end_time, item = self.coordinator.call(send_request)
        read = events.RoundRead(start_time, end_time, item["round_index"], item["state"])
        self._history.append_event(read)
        self.is_round_running = item["state"] == "running"
        return item

    def _run_next_round(self) -> None:
        start_time, is_scheduled = time.time(), self.are_rounds_scheduled
        summary = self._read_round(lambda client: client.start_round(scheduled=is_scheduled))
        round_index = summary["round_index"]
        while summary["state"] == "running":
            summary = self._read_round(lambda client: client.get_round(round_index, 0.2))
        if summary["state"] == "committed":
            self.committed_round_index = max(round_index, self.committed_round_index)
            self.latest_version = max(summary["model_version"] or 0, self.latest_version)
            if summary["releases_picks"]:
                self.release_time = time.time()
            if summary["model_version"]:
                self._training_round_seconds.append(time.time() - start_time)
            is_waiting = summary["releases_picks"] and not is_scheduled
            if is_waiting and self._random.random() < _QUEUE_WAIT_PROBABILITY:
                self._wait_for_experts()

    def _wait_for_experts(self) -> None:
        """A manual round that finds a queue unfinished adds picks, so no batch would close."""
        start_time, stop_event = time.time(), self.coordinator.stop_event
        stop_event.wait(_CLAIM_DEADLINE_SECONDS)
        while time.time() < start_time + _MAX_QUEUE_WAIT_SECONDS and not stop_event.wait(
            _POLL_SECONDS
        ):
            # The experts of a site that is down or has left neither get frames nor find none.
            min_time = time.time() - _INACTIVE_SECONDS
            active = [site for site in list(self.sites.values()) if site.busy_time > min_time]
            if all(site.idle_time > start_time for site in active):
                return
