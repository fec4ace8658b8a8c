"""The simulated experts, the uploader and the readers of one site. They know nothing of faults."""

import contextlib
import random
import time
from collections.abc import Callable, Sequence
from functools import partial

from fedlabel.client import Client, JsonObject
from fedlabel.core.federation import Shift
from fedlabel.errors import ConflictError, NotFoundError, UnavailableError
from fedlabel.operations.cluster.local import LocalCluster
from fedlabel.tools.faults import history as events
from fedlabel.tools.faults.clients import Clients
from fedlabel.tools.faults.frames import CLASSES, create_upload, parse_site_index, parse_true_label
from fedlabel.tools.faults.label_changes import LabelChanges

_MEAN_THINK_SECONDS = 0.5
_FAST_THINK_SECONDS = 0.03
_POLL_SECONDS = 0.1
_IDLE_SECONDS = 1.0
_ABSENCE_PROBABILITY = 0.005
_ABSENCE_SECONDS = 7 * 3600
_INITIAL_UPLOAD_COUNT = 10


def is_in_shift(shifts: Sequence[Shift], unix_time: float) -> bool:
    hour = unix_time / 3600
    return not shifts or any(
        (hour - (shift.start_hour_utc or 0)) % 24 < shift.duration_hours for shift in shifts
    )


class SiteWorkload:
    def __init__(
        self,
        cluster: LocalCluster,
        history: events.HistoryFile,
        name: str,
        seed: int,
        get_time: Callable[[], float],
    ) -> None:
        self.name = name
        self.clients = Clients(cluster, history, name)
        self.shifts: Sequence[Shift] = ()
        self.are_claims_paused = False
        self.busy_time = 0.0
        """When an expert last received a frame."""
        self.label_changes = LabelChanges(self.clients, history, name, seed)
        self.has_joined = False
        self.upload_end_times: dict[int, float] = {}
        """By batch id, in the cluster's calendar. It is infinite until there is an answer."""
        self._expert_count = len(cluster.description.get_site(name).expert_tokens)
        self._record = history.append_event
        self._random = random.Random(f"{seed}/{name}")
        self._get_time = get_time
        self._idle_time = 0.0
        """When the last claim began that got no frame."""
        self._busy_experts: set[int] = set()

    def start_clients(self) -> None:
        for _ in range(_INITIAL_UPLOAD_COUNT):
            self._upload_new_batch()
        self.clients.start_loop(self._upload_new_batch, _IDLE_SECONDS)
        self.clients.start_loop(self.read_privacy, _IDLE_SECONDS)
        self.clients.start_loop(self._read_model, _POLL_SECONDS)
        for index in range(self._expert_count):
            # Two experts hardly pause, which serves the barrier's wait and measures every outage.
            pause_seconds = _IDLE_SECONDS if index > 1 else _FAST_THINK_SECONDS
            self.clients.start_loop(partial(self._label_frame, index), pause_seconds)

    def start_label_changes(self) -> None:
        """Call it once the site is a member. No version can include an earlier import."""
        self.has_joined = True
        self.clients.start_loop(self.label_changes.change_label, _IDLE_SECONDS)

    def was_idle_since(self, start_time: float) -> bool:
        is_idle = self._idle_time > start_time and not self._busy_experts
        return is_idle or not self._is_staffed() or self.clients.stop_event.is_set()

    def fetch_queued_count(self) -> int:
        return int(self.clients.call(Client.get_queue)[2]["queued_count"])

    def read_privacy(self, is_final: bool = False) -> None:
        start_time, end_time, report = self.clients.call(Client.get_privacy)
        epsilon = report["epsilon_spent"]
        self._record(events.PrivacyRead(start_time, end_time, self.name, epsilon, is_final))

    def upload_batch(self, batch_id: int) -> None:
        content = create_upload(parse_site_index(self.name), batch_id)
        self.upload_end_times[batch_id] = float("inf")
        start_time, end_time, result = self.clients.call(lambda site: site.upload_frames(content))
        self.upload_end_times[batch_id] = self._get_time()
        count = result["accepted_count"]
        self._record(events.Upload(start_time, end_time, self.name, batch_id, count))

    def _upload_new_batch(self) -> None:
        self.upload_batch(time.time_ns() // 10**6)  # Unique across resumed runs.
        if self._random.random() < 0.3:  # An earlier batch again, or more frames of its groups.
            batch_id = self._random.choice(list(self.upload_end_times)[-100:])
            self.upload_batch(self._random.choice([-1, 1]) * batch_id)

    def _is_staffed(self) -> bool:
        return not self.are_claims_paused and is_in_shift(self.shifts, self._get_time())

    def _label_frame(self, expert_index: int) -> None:
        if not (self._is_staffed() or expert_index in self._busy_experts):
            return
        try:
            start_time, end_time, item = self.clients.call(Client.claim_assignment, expert_index)
        except ConflictError:  # The site has left, or needs a restore.
            self._idle_time, self._busy_experts = time.time() + _IDLE_SECONDS, set()
            raise
        details = (item["assignment_id"], item["frame_id"], tuple(item["features"])) if item else ()
        claim = events.Claim(start_time, end_time, self.name, f"expert_{expert_index}", *details)
        self._record(claim)
        if claim.assignment_id is None:
            self._idle_time = max(start_time, self._idle_time)
            self._busy_experts.discard(expert_index)
            return
        self.busy_time = end_time
        self._busy_experts.add(expert_index)
        self._delay_answer(expert_index)
        try:
            self._send_answers(expert_index, claim.assignment_id, parse_true_label(claim.frame_id))
        except ConflictError:
            if claim.assignment_id not in self.label_changes.changed_ids:
                raise

    def _send_answers(self, expert_index: int, assignment_id: str, label: int) -> None:
        if (choice := self._random.random()) < 0.05:  # The expert reloads the page instead.
            return
        save_label = partial(self._save_label, expert_index, assignment_id)
        save_label(None if choice < 0.08 else label, replace=False)
        self._busy_experts.discard(expert_index)
        if choice > 0.95:
            save_label(label, replace=False)
        elif choice > 0.85:
            # Recorded in advance, because a power loss leaves the outcome unknown.
            correction, now = (label + 1) % len(CLASSES), time.time()
            self._record(events.LabelSave(now, now, self.name, assignment_id, correction, False))
            try:
                save_label(correction, replace=True)
            except ConflictError:  # A round has used the first label, so that one must stay.
                save_label(label, replace=False)

    def _delay_answer(self, expert_index: int) -> None:
        """Expert 1 sometimes leaves a frame open for longer than a round."""
        stop_event = self.clients.stop_event
        if expert_index == 1 and self._random.random() < _ABSENCE_PROBABILITY:
            self._busy_experts.discard(expert_index)
            end_time = self._get_time() + _ABSENCE_SECONDS
            while self._get_time() < end_time and not stop_event.wait(_POLL_SECONDS):
                pass
        elif expert_index:
            stop_event.wait(self._random.expovariate(1 / _MEAN_THINK_SECONDS))
        else:
            stop_event.wait(_FAST_THINK_SECONDS)

    def _save_label(
        self, expert_index: int, assignment_id: str, label: int | None, replace: bool
    ) -> None:
        name = None if label is None else CLASSES[label]
        start_time, end_time, item = self.clients.call(
            lambda site: site.save_label(assignment_id, name, replace=replace), expert_index
        )
        # A repeated answer is accepted after a correction too, and returns the corrected class.
        is_unchanged = str(item["label"]).startswith(str(name))
        if is_unchanged or assignment_id not in self.label_changes.changed_ids:
            self._record(events.LabelSave(start_time, end_time, self.name, assignment_id, label))

    def _read_model(self) -> None:
        start_time = time.time()
        model: JsonObject = {"version": 0, "rounds": (), "sites": ()}
        with contextlib.suppress(UnavailableError):
            with contextlib.suppress(NotFoundError):
                model = self.clients.get_connection().get_model()
            fields = model["version"], tuple(model["rounds"]), tuple(model["sites"])
            self._record(events.ModelRead(start_time, time.time(), self.name, *fields))
