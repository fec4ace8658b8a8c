"""Runs the sessions of one site's simulated experts, with all claims and labels in time order."""

import heapq
import itertools
import random
from collections.abc import Callable, Iterator

from fedlabel.core.federation import PrivacySettings
from fedlabel.core.mechanisms.barrier import UNCOUNTED_SLOT_COUNT
from fedlabel.learning.calendars import (
    OPEN_PAGE_COUNT,
    compute_paced_slot_seconds,
    compute_slot_seconds,
    get_overrun_allowance,
)
from fedlabel.services.site.progress import compute_max_idle_count
from fedlabel.tools.simulation.engine import Claim, SiteHandle
from fedlabel.tools.simulation.experts import ExpertTeam, Session
from fedlabel.tools.simulation.scenario import Scenario, ScenarioSite


class SiteStaff:
    def __init__(
        self,
        scenario: Scenario,
        site: ScenarioSite,
        get_label: Callable[[str], int],
        privacy: PrivacySettings,
        seed: int,
    ) -> None:
        self._scenario, self._get_label, self._seed = scenario, get_label, seed
        self._member = scenario.declare_member(site)
        self._team = ExpertTeam(scenario, site, seed)
        allowance, pick_allowance = get_overrun_allowance(self._member)
        pick_allowance += bool(site.hourly_label_capacity)
        allowance += pick_allowance * scenario.daily_label_budget / len(scenario.sites)
        self._max_poll_count = compute_max_idle_count(privacy, allowance)
        if not (site.hourly_label_capacity or site.works_in_sittings):
            self._max_poll_count *= 4  # The site lengthens its slot if the pace is uneven.
        self._polling_experts: set[int] = set()
        self._is_queue_empty = True
        self._events: list[tuple[float, int, Iterator[float]]] = []
        self._process_numbers = itertools.count()
        self._busy_until: dict[int, float] = {}
        self._forgotten_claims: dict[int, Claim] = {}
        self._frame_ids: list[str] = []

    def work_period(self, site: SiteHandle, round_index: int, has_new_picks: bool) -> list[str]:
        """Work from round `round_index` until the next one. Return the labeled frame ids."""
        sessions = self._team.plan_sessions(round_index, has_new_picks and self._is_queue_empty)
        if has_new_picks:
            self._polling_experts.clear()
            self._polling_experts, self._is_queue_empty = set(), False
        for index in sorted(self._forgotten_claims.keys() & self._team.start_times.keys()):
            return_time = self._team.start_times[index]
            self._start_process(return_time, self._answer_forgotten_frame(site, index, return_time))
        for session in sessions if self._member.has_experts else ():
            self._start_process(session.start_time, self._run_session(site, session))
        self._frame_ids, end_time = [], self._scenario.get_round_time(round_index + 1)
        while self._events and self._events[0][0] < end_time:
            _, number, process = heapq.heappop(self._events)
            if (time := next(process, None)) is not None:
                heapq.heappush(self._events, (time, number, process))
        return self._frame_ids

    def _start_process(self, time: float, process: Iterator[float]) -> None:
        """`process` yields the time of its next action. A frame can stay open during a round."""
        heapq.heappush(self._events, (time, next(self._process_numbers), process))

    def _answer_forgotten_frame(
        self, site: SiteHandle, expert_index: int, time: float
    ) -> Iterator[float]:
        claim = self._forgotten_claims.pop(expert_index)
        site.save_label(expert_index, claim.assignment_id, self._get_label(claim.frame_id), time)
        self._frame_ids.append(claim.frame_id)
        yield from ()

    def _run_session(self, site: SiteHandle, session: Session) -> Iterator[float]:
        time, expert_index = session.start_time, 0
        for expert_index in () if self._is_queue_empty else session.turns:
            if time >= session.end_time:
                break
            if expert_index in self._busy_until:
                yield (time := self._busy_until[expert_index] + 1e-3)
            elif claim := site.claim_frame(expert_index, time, False):
                self._team.label_counts[expert_index] += 1
                if self._team.attendance.forget_frame(expert_index, time):
                    self._forgotten_claims[expert_index] = claim
                    continue
                label, seconds = self._get_label(claim.frame_id), session.frame_seconds
                if not session.is_paced:
                    rng = random.Random(f"{self._seed}/{claim.frame_id}/seconds")
                    seconds *= rng.expovariate(0.5 if label else 1)
                time = self._busy_until[expert_index] = time + seconds
                yield time
                del self._busy_until[expert_index]
                site.save_label(expert_index, claim.assignment_id, label, time)
                self._frame_ids.append(claim.frame_id)
            else:
                self._is_queue_empty = True
                break
        interval, delay = compute_slot_seconds(self._member), 0.0
        if session.is_paced:  # Each expert opens the page at their next turn.
            interval = max(interval, compute_paced_slot_seconds(self._member) / 2)
            delay = session.frame_seconds
        present = [i for i in session.present_experts if not self._team.attendance.is_absent[i]]
        present, arrival_time = sorted(present, key=expert_index.__gt__), time
        for expert_index in present if self._is_queue_empty else ():
            is_new = expert_index not in self._polling_experts
            if is_new and (session.is_paced or len(self._polling_experts) < OPEN_PAGE_COUNT):
                self._polling_experts.add(expert_index)
                self._start_process(time, self._poll_queue(site, expert_index, time, interval))
                time += delay
            elif expert_index not in self._busy_until:
                site.claim_frame(expert_index, arrival_time, False)

    def _poll_queue(
        self, site: SiteHandle, expert_index: int, time: float, interval_seconds: float
    ) -> Iterator[float]:
        """Leave a page open until the next release. Further polls would not count."""
        experts, slot_count = self._polling_experts, -float(UNCOUNTED_SLOT_COUNT)
        while expert_index in experts and slot_count * len(experts) < self._max_poll_count:
            site.claim_frame(expert_index, time, slot_count > -UNCOUNTED_SLOT_COUNT)
            slot_count += 0.5
            yield (time := time + interval_seconds)
