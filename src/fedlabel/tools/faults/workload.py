"""All clients of a fault run: those of each site, and one that moves the calendar."""

import contextlib
import random
import time
from collections.abc import Callable, Iterator

from fedlabel.client import Client, JsonObject
from fedlabel.core.federation import SECONDS_PER_DAY
from fedlabel.operations.cluster.local import LocalCluster
from fedlabel.tools.faults import history as events
from fedlabel.tools.faults.clients import Clients
from fedlabel.tools.faults.clocks import ClusterClocks
from fedlabel.tools.faults.site_workload import SiteWorkload

_POLL_SECONDS = 0.005
_ROUND_POLL_SECONDS = 0.2
_MAX_SCHEDULER_WAIT_SECONDS = 5.0
_MAX_QUEUE_WAIT_SECONDS = 40.0
_EARLY_ROUND_PROBABILITY = 0.2
_OFF_SHIFT_STEP_SECONDS = 600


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
            self._skip_to_next_round(previous)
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

    def _skip_to_next_round(self, previous: JsonObject) -> None:
        """Usually let the experts take their slots first, each site during its shift."""
        clocks, sites = self._clocks, list(self.sites.values())
        # A batch that opens without a draw shows that the day's budget has no room for one.
        is_day_finished = previous.get("model_version") and not previous["releases_picks"]
        period_seconds = SECONDS_PER_DAY if is_day_finished else self._timing.round_seconds
        end_time = clocks.get_period_end(period_seconds)
        if self._random.random() >= _EARLY_ROUND_PROBABILITY:
            deadline = time.time() + _MAX_QUEUE_WAIT_SECONDS
            while (
                previous["state"] == "committed"
                and not previous["is_delivered"]
                and time.time() < deadline
            ):
                time.sleep(_ROUND_POLL_SECONDS)
                previous = self.read_round()
            while sites and clocks.get_time() < end_time:
                staffed = [site for site in sites if site.is_staffed()]
                _wait_for_experts(staffed, deadline)
                if sites := [site for site in sites if site not in staffed]:
                    clocks.advance_time(min(end_time, clocks.get_time() + _OFF_SHIFT_STEP_SECONDS))
        clocks.advance_time(end_time)


def _wait_for_experts(sites: list[SiteWorkload], deadline: float) -> None:
    for site in sites:
        site.wake_expert()
    while not all(site.is_idle() for site in sites) and time.time() < deadline:
        time.sleep(_POLL_SECONDS)


def _get_latest_round(client: Client) -> JsonObject:
    return next(client.iterate_items("/v1/rounds?limit=1"), {"round_index": -1, "state": None})
