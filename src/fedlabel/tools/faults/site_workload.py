"""The simulated experts, the uploader and the readers of one site. They know nothing of faults."""

import contextlib
import math
import random
import threading
import time
from collections.abc import Callable, Sequence
from functools import partial

from msgspec.structs import replace as replace_fields

from fedlabel.client import Client, JsonObject
from fedlabel.core.federation import SECONDS_PER_DAY, Shift
from fedlabel.errors import ConflictError, NotFoundError, UnavailableError
from fedlabel.operations.cluster.local import LocalCluster
from fedlabel.tools.faults import history as events
from fedlabel.tools.faults.clients import Clients
from fedlabel.tools.faults.frames import CLASSES, create_upload, parse_site_index, parse_true_label
from fedlabel.tools.faults.label_changes import LabelChanges

_MEAN_THINK_SECONDS = 0.5
_FAST_THINK_SECONDS = 0.03
_POLL_SECONDS = 0.1
_FAST_PAGE_POLL_SECONDS = 0.5
_WRITE_PAUSE_SECONDS = 3.0
_PAGE_POLL_SECONDS = 30.0
_ABSENCE_PROBABILITY = 0.03
_ABSENCE_SECONDS = 7 * 3600
_INITIAL_UPLOAD_COUNT = 10
_MIN_RETAINED_COUNT = 3
"""The operator's imports can take two frames out of the queue during a partition."""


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
        self.pauses_at_next_frame = False
        self.busy_time = 0.0
        """When an expert last received a frame."""
        self.label_changes = LabelChanges(self.clients, history, name, seed)
        self.has_joined = False
        self.upload_end_times: dict[int, float] = {}
        """By batch id, in the cluster's calendar. It is infinite until there is an answer."""
        expert_count = len(cluster.description.get_site(name).expert_tokens)
        self._record = history.append_event
        self._random = random.Random(f"{seed}/{name}")
        self._get_time = get_time
        self._idle_times = [0.0] * expert_count
        """When each expert last found nothing to do. It is 0 while the expert is labeling."""
        self._wake_events = list[threading.Event]()
        self._busy_experts: set[int] = set()
        self._wake_time = 0.0
        self._return_time = 0.0
        """When the absent expert answers, in the cluster's calendar."""

    def start_clients(self) -> None:
        for _ in range(_INITIAL_UPLOAD_COUNT):
            self._upload_new_batch()
        self.clients.start_loop(self._upload_new_batch, _WRITE_PAUSE_SECONDS)
        self.clients.start_loop(self.read_privacy, 10 * _POLL_SECONDS)
        self.clients.start_loop(self._read_model, _POLL_SECONDS)
        for index in range(len(self._idle_times)):
            # Expert 0 hardly pauses, which measures the length of every outage.
            seconds = _PAGE_POLL_SECONDS if index else _FAST_PAGE_POLL_SECONDS
            label_frame = partial(self._label_frame, index)
            self._wake_events.append(self.clients.start_loop(label_frame, seconds))

    def start_label_changes(self) -> None:
        """Call it once the site is a member. No version can include an earlier import."""
        self.has_joined = True
        self.clients.start_loop(self.label_changes.change_label, _WRITE_PAUSE_SECONDS)

    def wake_expert(self) -> None:
        """Expert 0 wakes the others if it gets a frame."""
        self._wake_time = time.time()
        self._wake_events[0].set()

    def is_idle(self) -> bool:
        """Return whether no expert has a frame, and one has looked for one since `wake_expert`."""
        is_idle = all(self._idle_times) and self._idle_times[0] > self._wake_time
        return is_idle or self.clients.stop_event.is_set()

    def fetch_queued_count(self) -> int:
        """Leave out the frames for which the day's allowance has no room."""
        queue = self.clients.call(Client.get_queue)[2]
        return int(max(0, queue["queued_count"] - queue["slot_count"] + queue["today_slot_count"]))

    def retain_queue(self) -> bool:
        """Pause the claims at the next frame. Poll it until it returns that frames stay queued."""
        if self.are_claims_paused and all(self._idle_times):
            if self.fetch_queued_count() >= _MIN_RETAINED_COUNT:
                return True
            self.are_claims_paused = False
        self.pauses_at_next_frame = True
        return False

    def resume_claims(self) -> None:
        self.pauses_at_next_frame = self.are_claims_paused = False

    def read_privacy(self, is_final: bool = False) -> None:
        start_time, end_time, report = self.clients.call(Client.get_privacy)
        epsilon = report["epsilon_spent"]
        self._record(events.PrivacyRead(start_time, end_time, self.name, epsilon, is_final))

    def read_weights(self) -> None:
        for item in self.clients.call(Client.list_labels)[2]:
            self._record(events.StatedWeight(self.name, item["assignment_id"], item["weight"]))

    def upload_batch(self, batch_id: int) -> None:
        content = create_upload(parse_site_index(self.name), batch_id)
        self.upload_end_times[batch_id] = math.inf
        start_time, end_time, result = self.clients.call(lambda site: site.upload_frames(content))
        self.upload_end_times[batch_id] = self._get_time()
        count = result["accepted_count"]
        self._record(events.Upload(start_time, end_time, self.name, batch_id, count))

    def _upload_new_batch(self) -> None:
        self.upload_batch(time.time_ns() // 10**6)  # Unique across resumed runs.
        if self._random.random() < 0.3:  # An earlier batch again, or more frames of its groups.
            batch_id = self._random.choice(list(self.upload_end_times)[-100:])
            self.upload_batch(self._random.choice([-1, 1]) * batch_id)

    def is_staffed(self) -> bool:
        return not self.are_claims_paused and is_in_shift(self.shifts, self._get_time())

    def _get_day(self) -> int:
        return int(self._get_time() // SECONDS_PER_DAY)

    def _label_frame(self, expert_index: int) -> bool:
        """Return `False` if the expert has nothing to do."""
        is_absent = expert_index == 1 and self._get_time() < self._return_time
        if is_absent or not (self.is_staffed() or expert_index in self._busy_experts):
            self._idle_times[expert_index] = time.time()
            return False
        start_day = self._get_day()
        try:
            start_time, end_time, item = self.clients.call(Client.claim_assignment, expert_index)
        except ConflictError:  # The site has left, or needs a restore.
            self._idle_times[expert_index] = math.inf
            raise
        details = (item["assignment_id"], item["frame_id"], tuple(item["features"])) if item else ()
        claim = events.Claim(start_time, end_time, self.name, f"expert_{expert_index}", *details)
        self._record(replace_fields(claim, start_day=start_day, end_day=self._get_day()))
        if claim.assignment_id is None:
            self._idle_times[expert_index] = start_time
            self._busy_experts.discard(expert_index)
            return False
        if self.pauses_at_next_frame:
            self.are_claims_paused = True
        if self._idle_times[expert_index] and not expert_index:
            for event in self._wake_events:
                event.set()
        self.busy_time, self._idle_times[expert_index] = end_time, 0
        self._busy_experts.add(expert_index)
        if expert_index == 1 and self._random.random() < _ABSENCE_PROBABILITY:
            self._return_time = self._get_time() + _ABSENCE_SECONDS  # The frame stays open.
            return True
        think_seconds = self._random.expovariate(1 / _MEAN_THINK_SECONDS)
        self.clients.stop_event.wait(think_seconds if expert_index else _FAST_THINK_SECONDS)
        try:
            self._send_answers(expert_index, claim.assignment_id, parse_true_label(claim.frame_id))
        except ConflictError:
            if claim.assignment_id not in self.label_changes.changed_ids:
                raise
        return True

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

    def _save_label(
        self, expert_index: int, assignment_id: str, label: int | None, replace: bool
    ) -> None:
        name = None if label is None else CLASSES[label]
        start_time, end_time, item = self.clients.call(
            lambda site: site.save_label(assignment_id, name, replace=replace), expert_index
        )
        if "weight" in item:  # The upgrade tests also run this workload against release 0.3.0.
            self._record(events.StatedWeight(self.name, assignment_id, item["weight"]))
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
