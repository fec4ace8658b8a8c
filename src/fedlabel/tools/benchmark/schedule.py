"""Scheduled rounds on a simulated clock, which runs at real speed from shortly before each tick."""

import contextlib
import itertools
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from fedlabel.client import Client
from fedlabel.core.federation import SECONDS_PER_DAY, Member, Shift, TimingSettings
from fedlabel.errors import EarlyClaimError, FedlabelError, NotFoundError
from fedlabel.learning.calendars import get_frame_seconds
from fedlabel.operations.cluster.local import LocalCluster
from fedlabel.storage.node.clock import ClockSetting, create_clock
from fedlabel.storage.node.config import Role

MIDNIGHT = 20_000 * SECONDS_PER_DAY
ROUND_SECONDS = TimingSettings().round_seconds
_DAILY_LABEL_CAPACITY = 2000
_LABELS_PER_EXPERT_HOUR = 120
_ACTIVE_EXPERT_COUNT = 2
_START_POLL_SECONDS = 0.02
_DELAY_SECONDS = 0.001
"""Without it, rounding would make some claims early."""


def create_calendar(expert_count: int, frame_count: int | None = None) -> Member:
    """Return the declaration of a team that is on call around the clock."""
    return Member(
        "",
        "",
        daily_label_capacity=_DAILY_LABEL_CAPACITY,
        shifts=(Shift(0.0, 24.0, _ACTIVE_EXPERT_COUNT),),
        monthly_frame_count=frame_count,
        hourly_label_capacity=expert_count * _LABELS_PER_EXPERT_HOUR,
    )


def _wait_for_delivery(coordinator: Client, round_index: int) -> float:
    while True:
        with contextlib.suppress(NotFoundError):
            summary = coordinator.get_round(round_index, wait_seconds=2)
            if summary["state"] == "aborted":
                raise FedlabelError(f"round {round_index} was aborted: {summary['note']}")
            if summary["is_delivered"]:
                return time.time()
            if summary["state"] == "committed":
                coordinator.get_round(round_index + 1)  # A round that was due takes over delivery.
                return time.time()
        time.sleep(_START_POLL_SECONDS)


class RoundSchedule:
    def __init__(self, cluster: LocalCluster, stack: contextlib.ExitStack) -> None:
        self._cluster = cluster
        self._stack = stack
        self._experts: dict[str, list[Client]] = {}
        api, ca_file = (
            cluster.description.coordinator,
            cluster.directory / cluster.description.ca_file,
        )
        # Only the replica that drives a round reports its end at once.
        self._coordinators = [
            stack.enter_context(Client(urls, api.operator_token, ca_file))
            for urls in (api.urls, api.urls[::-1])
        ]

    def approach_tick(self, tick_time: int, gap_seconds: float) -> float:
        """Set the clocks to `gap_seconds` before a round can start. Return the real tick time."""
        real_time = time.time() + gap_seconds + self._cluster.federation.timing.max_lead_seconds
        self._cluster.set_clock(ClockSetting(offset_seconds=tick_time - real_time))
        return real_time

    def wait_for_delivery(self, round_index: int) -> float:
        """Return the real time at which the last site has confirmed the round's picks and model."""
        with ThreadPoolExecutor() as executor:
            wait = partial(_wait_for_delivery, round_index=round_index)
            return min(executor.map(wait, self._coordinators))

    def label_queues(self, get_class: Callable[[str], str]) -> list[str]:
        """Simulate the experts' period after a round, and return the ids that they labeled."""
        names = self._cluster.federation.site_names
        with ThreadPoolExecutor(len(names)) as executor:
            queues = executor.map(partial(self._label_queue, get_class), names)
            return [frame_id for queue in queues for frame_id in queue]

    def _label_queue(self, get_class: Callable[[str], str], site: str) -> list[str]:
        cluster, frame_ids = self._cluster, []
        if site not in self._experts:
            clients = (cluster.create_site_client(site, i) for i in range(_ACTIVE_EXPERT_COUNT))
            self._experts[site] = [self._stack.enter_context(client) for client in clients]
        servers = cluster.find_nodes(Role.SITE_SERVER, site)
        federation, experts = cluster.federation, self._experts[site]
        frame_seconds = get_frame_seconds(federation.get_member(site), federation.timing)
        start_time = create_clock(cluster.configs[servers[0]].clock_file)()
        for turn_index in itertools.count():
            if not turn_index % len(experts):
                turn_time = start_time + turn_index // len(experts) * (
                    frame_seconds + _DELAY_SECONDS
                )
                cluster.set_clock(ClockSetting(turn_time), servers)
            expert = experts[turn_index % len(experts)]
            with contextlib.suppress(EarlyClaimError):
                if not (assignment := expert.claim_assignment(wait=False)):
                    break
                frame_ids.append(assignment["frame_id"])
                expert.save_label(assignment["assignment_id"], get_class(frame_ids[-1]))
        return frame_ids
