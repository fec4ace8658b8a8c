"""All clients of a fault run: those of each site, and one that moves the calendar."""

import contextlib
import time
from collections.abc import Callable, Iterator

from fedlabel.client import Client, JsonObject
from fedlabel.operations.cluster.local import LocalCluster
from fedlabel.tools.faults import history as events
from fedlabel.tools.faults.clients import Clients
from fedlabel.tools.faults.clocks import ClusterClocks
from fedlabel.tools.faults.site_workload import SiteWorkload

_POLL_SECONDS = 0.01
_ROUND_POLL_SECONDS = 0.2
_MAX_SCHEDULER_WAIT_SECONDS = 5.0
_MAX_QUEUE_WAIT_SECONDS = 30.0
_MAX_SKIPPED_ROUND_COUNT = 15
_IDLE_STEP_COUNT = 72
_IDLE_STEP_SECONDS = 150
"""The calendar advances in such steps, so that the barrier sees the experts idle for hours."""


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
        self._round_index = self._training_round_index = -1
        self._timing = cluster.federation.timing
        self._cluster = cluster
        self._history = history
        self._clocks = clocks
        self._seed = seed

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
        index = summary["round_index"]
        while self.is_round_running:
            self.read_round(lambda client: client.get_round(index, _ROUND_POLL_SECONDS))

    def _skip_to_next_round(self) -> None:
        """Before each step, wait until the experts are idle. A site that times out is left out."""
        sites, clocks = list(self.sites.values()), self._clocks
        end_time = clocks.get_period_end(self._timing.round_seconds)
        for _ in range(1 if self._timing.manual_rounds else _IDLE_STEP_COUNT):
            start_time = time.time()
            while busy_sites := [site for site in sites if not site.was_idle_since(start_time)]:
                if self.coordinator.stop_event.wait(_POLL_SECONDS):
                    return
                if time.time() > start_time + _MAX_QUEUE_WAIT_SECONDS:
                    sites = [site for site in sites if site not in busy_sites]
            clocks.advance_time(min(end_time, clocks.get_time() + _IDLE_STEP_SECONDS))
        # Repeated lateness lengthens batches to days, so more rounds are skipped in a long one.
        skipped_count = min(
            _MAX_SKIPPED_ROUND_COUNT, self._round_index - self._training_round_index
        )
        clocks.advance_time(end_time + max(0, skipped_count) * self._timing.round_seconds)


def _get_latest_round(client: Client) -> JsonObject:
    return next(client.iterate_items("/v1/rounds?limit=1"), {"round_index": -1, "state": None})
