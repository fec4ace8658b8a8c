"""The clients of a fault run. They know nothing of faults, and record what they see."""

import contextlib
import random
import threading
import time
from collections.abc import Callable, Iterator
from functools import partial
from typing import TypeVar

from fedlabel.client import Client, JsonObject
from fedlabel.errors import ConflictError, NotFoundError, UnavailableError
from fedlabel.operations.cluster.local import LocalCluster
from fedlabel.tools.faults import history as events
from fedlabel.tools.faults.frames import CLASSES, create_upload, parse_true_label

_OPERATION_TIMEOUT_SECONDS = 180.0
_MEAN_THINK_SECONDS = 3.0
_POLL_SECONDS = 0.1
_IDLE_SECONDS = 1.0
_SLOW_EXPERT_VERSION_COUNT = 3
_MODEL_READER_COUNT = 4

T = TypeVar("T")


class StallError(Exception):
    """The run cannot continue. A `Stall` event in the history gives the reason."""


class Workload:
    """Simulated experts, uploaders, model readers and a client that starts rounds back to back."""

    def __init__(self, cluster: LocalCluster, history: events.HistoryFile, seed: int) -> None:
        self.committed_round_index = -1
        self._cluster = cluster
        self._record = history.append_event
        self._random = random.Random(seed)
        self._latest_version = 0
        self._sites = {
            site.name: cluster.create_site_client(site.name) for site in cluster.description.sites
        }
        self._is_stopping = threading.Event()
        self._is_abandoned = False
        self._threads: list[threading.Thread] = []

    @contextlib.contextmanager
    def run_clients(self) -> Iterator[None]:
        """At a normal exit, wait until each client has finished its current operation."""
        for site_index, site in enumerate(self._cluster.description.sites):
            self.start_loop(partial(self._upload_new_batch, site_index), _IDLE_SECONDS)
            self.start_loop(partial(self._read_privacy, site.name), _IDLE_SECONDS)
            for index in range(len(site.expert_tokens)):
                client = self._cluster.create_site_client(site.name, index)
                # Expert 0 hardly pauses, which measures the length of every outage.
                pause_seconds = _IDLE_SECONDS if index else _POLL_SECONDS
                self.start_loop(partial(self._label_frame, client, site.name, index), pause_seconds)
        for _ in range(_MODEL_READER_COUNT):
            self.start_loop(self._read_model, _POLL_SECONDS)
        self.start_loop(partial(self.run_round, self._cluster.create_coordinator_client()), 0)
        try:
            yield
            self._is_stopping.set()
            for thread in self._threads:
                thread.join()
        finally:
            self._is_abandoned = any(thread.is_alive() for thread in self._threads)
            self._is_stopping.set()

    def start_loop(self, run_step: Callable[[], object], pause_seconds: float) -> None:
        def run_steps() -> None:
            while not self._is_stopping.wait(pause_seconds):
                try:
                    run_step()
                except StallError:
                    return
                except Exception as error:
                    self._record(events.UnexpectedError(time.time(), time.time(), repr(error)))
                    time.sleep(_IDLE_SECONDS)

        self._threads.append(threading.Thread(target=run_steps, daemon=True))
        self._threads[-1].start()

    def _call(self, send_request: Callable[[], T]) -> tuple[float, float, T]:
        """Retry until there is an answer. Return the start time, the end time and the answer."""
        start_time = time.time()
        while not self._is_abandoned:
            if time.time() > start_time + _OPERATION_TIMEOUT_SECONDS:
                self._record(events.Stall(start_time, time.time(), "a request is answered"))
                break
            with contextlib.suppress(UnavailableError):
                result = send_request()
                return start_time, time.time(), result
        raise StallError

    def _upload_new_batch(self, site_index: int) -> None:
        batch_id = time.time_ns() // 10**6  # Unique across resumed runs.
        for _ in range(1 + (self._random.random() < 0.1)):
            self.upload_batch(list(self._sites)[site_index], batch_id)

    def upload_batch(self, site: str, batch_id: int) -> None:
        content = create_upload(list(self._sites).index(site), batch_id)
        start_time, end_time, result = self._call(lambda: self._sites[site].upload_frames(content))
        self._record(events.Upload(start_time, end_time, site, batch_id, result["accepted_count"]))

    def _claim_frame(self, client: Client, site: str, expert_index: int) -> events.Claim:
        start_time, end_time, item = self._call(client.claim_assignment)
        details = (item["assignment_id"], item["frame_id"], tuple(item["features"])) if item else ()
        claim = events.Claim(start_time, end_time, site, f"expert_{expert_index}", *details)
        self._record(claim)
        return claim

    def _label_frame(self, client: Client, site: str, expert_index: int) -> None:
        claim = self._claim_frame(client, site, expert_index)
        if claim.assignment_id is None:
            return
        self._delay_answer(expert_index)
        label, choice = parse_true_label(claim.frame_id), self._random.random()
        if choice < 0.05:  # The expert reloads the page instead of answering.
            return
        save_label = partial(self._save_label, client, site, claim.assignment_id)
        save_label(None if choice < 0.08 else label, replace=False)
        if choice > 0.95:
            save_label(label, replace=False)
        elif choice > 0.85:
            # Recorded in advance, because a power loss leaves the outcome unknown.
            correction, now = (label + 1) % len(CLASSES), time.time()
            attempt = events.LabelSave(now, now, site, claim.assignment_id, correction, False)
            self._record(attempt)
            try:
                save_label(correction, replace=True)
            except ConflictError:  # A round has used the first label, so that one must stay.
                save_label(label, replace=False)

    def _delay_answer(self, expert_index: int) -> None:
        """Expert 1 of each site answers only after several more versions have been published."""
        if expert_index == 1:
            end_version = self._latest_version + _SLOW_EXPERT_VERSION_COUNT
            while self._latest_version < end_version and not self._is_stopping.wait(_IDLE_SECONDS):
                pass
        elif expert_index:
            self._is_stopping.wait(self._random.expovariate(1 / _MEAN_THINK_SECONDS))
        else:
            self._is_stopping.wait(2 * _POLL_SECONDS)

    def _save_label(
        self, client: Client, site: str, assignment_id: str, label: int | None, replace: bool
    ) -> None:
        name = None if label is None else CLASSES[label]
        start_time, end_time, _ = self._call(
            lambda: client.save_label(assignment_id, name, replace=replace)
        )
        self._record(events.LabelSave(start_time, end_time, site, assignment_id, label))

    def _read_model(self) -> None:
        site, start_time = self._random.choice(list(self._sites)), time.time()
        try:
            model = self._sites[site].get_model()
        except NotFoundError:
            self._record(events.ModelRead(start_time, time.time(), site, 0))
        except UnavailableError:
            return
        else:
            lineage = tuple(model["rounds"]), tuple(model["sites"])
            self._record(
                events.ModelRead(start_time, time.time(), site, model["version"], *lineage)
            )

    def _read_privacy(self, site: str) -> None:
        start_time, end_time, report = self._call(self._sites[site].get_privacy)
        self._record(events.PrivacyRead(start_time, end_time, site, report["epsilon_spent"]))

    def read_round(self, send_request: Callable[[], JsonObject]) -> JsonObject:
        start_time, end_time, item = self._call(send_request)
        self._record(events.RoundRead(start_time, end_time, item["round_index"], item["state"]))
        return item

    def run_round(self, client: Client) -> None:
        summary = self.read_round(client.start_round)
        get_round = partial(client.get_round, summary["round_index"], 2 * _POLL_SECONDS)
        while summary["state"] == "running":
            summary = self.read_round(get_round)
        if summary["state"] == "committed":
            self.committed_round_index = summary["round_index"]
            self._latest_version = summary["model_version"] or self._latest_version
