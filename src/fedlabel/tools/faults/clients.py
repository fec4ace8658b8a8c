"""Sends the requests of a fault run, with retries, and records their refusals and stalls."""

import threading
import time
from collections.abc import Callable
from typing import TypeVar

from fedlabel.client import Client
from fedlabel.errors import ConflictError, ForbiddenError, NotFoundError, UnavailableError
from fedlabel.operations.cluster.local import LocalCluster
from fedlabel.tools.faults import history as events

_OPERATION_TIMEOUT_SECONDS = 180.0
_RETRY_SECONDS = 0.1
_ERROR_PAUSE_SECONDS = 1.0

T = TypeVar("T")


class StallError(Exception):
    """The run cannot continue. A `Stall` event in the history gives the reason."""


class Clients:
    """The client threads of one site, or of the coordinator if `site` is `None`."""

    def __init__(
        self, cluster: LocalCluster, history: events.HistoryFile, site: str | None
    ) -> None:
        self.stop_event = threading.Event()
        self.restart_time = 0.0
        """When the operator last started the servers. It is infinite while they are stopped."""
        self._cluster = cluster
        self._record = history.append_event
        self._site = site
        self._connections: dict[int | None, Client] = {}
        self._is_abandoned = False
        self._threads: list[threading.Thread] = []
        self._wake_events: list[threading.Event] = []

    def reconnect(self) -> None:
        """Trust the cluster's current authorities."""
        self._connections = {}

    def start_loop(self, run_step: Callable[[], object], pause_seconds: float) -> threading.Event:
        """Pause after each step that returns no true value. The result ends a pause early."""

        def run_steps() -> None:
            while not self.stop_event.is_set():
                start_time = time.time()
                try:
                    if not run_step() and wake_event.wait(pause_seconds):
                        wake_event.clear()
                    continue
                except StallError:
                    return
                except (ConflictError, ForbiddenError, NotFoundError) as error:
                    self._record(events.Refusal(start_time, time.time(), self._site, repr(error)))
                except Exception as error:
                    self._record(events.UnexpectedError(start_time, time.time(), repr(error)))
                self.stop_event.wait(_ERROR_PAUSE_SECONDS)

        self._wake_events.append(wake_event := threading.Event())
        self._threads.append(threading.Thread(target=run_steps, daemon=True))
        self._threads[-1].start()
        return wake_event

    def wake_loops(self) -> None:
        for event in self._wake_events:
            event.set()

    def join_loops(self) -> None:
        """Wait until each loop has finished its current operation."""
        self.stop_event.set()
        self.wake_loops()
        for thread in self._threads:
            thread.join()

    def abandon_loops(self) -> None:
        self._is_abandoned = True
        self.stop_event.set()

    def call(
        self, send_request: Callable[[Client], T], expert_index: int | None = None
    ) -> tuple[float, float, T]:
        """Retry until there is an answer. Return the start time, the end time and the answer."""
        start_time = time.time()
        while not self._is_abandoned:
            try:
                result = send_request(self.get_connection(expert_index))
                return start_time, time.time(), result
            except UnavailableError as error:
                if time.time() > max(start_time, self.restart_time) + _OPERATION_TIMEOUT_SECONDS:
                    condition = f"a request is answered ({error})"
                    self._record(events.Stall(start_time, time.time(), condition))
                    break
            time.sleep(_RETRY_SECONDS)
        raise StallError

    def get_connection(self, expert_index: int | None = None) -> Client:
        connections = self._connections
        if expert_index not in connections:
            connections[expert_index] = (
                self._cluster.create_site_client(self._site, expert_index)
                if self._site
                else self._cluster.create_coordinator_client()
            )
        return connections[expert_index]
