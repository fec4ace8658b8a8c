"""Runs the sessions of one site's simulated experts, with all claims and labels in time order."""

import heapq
import itertools
import random
from collections.abc import Callable, Iterator

from fedlabel.core.federation import PrivacySettings
from fedlabel.learning.calendars import compute_slot_seconds
from fedlabel.services.site.progress import compute_max_idle_count
from fedlabel.tools.simulation.engine import SiteHandle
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
        self._max_poll_count = compute_max_idle_count(privacy)
        self._remaining_poll_count = 0
        """An open page keeps polling, but polls beyond the barrier's wait have no effect."""
        self._next_poll_time = 0.0
        self._is_queue_empty = True
        self._events: list[tuple[float, int, Iterator[float]]] = []
        self._session_numbers = itertools.count()
        self._busy_until: dict[int, float] = {}
        self._frame_ids: list[str] = []

    def work_period(self, site: SiteHandle, round_index: int, has_new_picks: bool) -> list[str]:
        """Work from round `round_index` until the next one. Return the labeled frame ids."""
        sessions = self._team.plan_sessions(round_index, has_new_picks and self._is_queue_empty)
        if has_new_picks:
            self._remaining_poll_count, self._is_queue_empty = self._max_poll_count, False
        for session in sessions if self._member.has_experts else ():
            process = self._run_session(site, session)
            heapq.heappush(self._events, (session.start_time, next(self._session_numbers), process))
        self._frame_ids, end_time = [], self._scenario.get_round_time(round_index + 1)
        while self._events and self._events[0][0] < end_time:
            _, number, process = heapq.heappop(self._events)
            if (time := next(process, None)) is not None:
                heapq.heappush(self._events, (time, number, process))
        return self._frame_ids

    def _run_session(self, site: SiteHandle, session: Session) -> Iterator[float]:
        """Yield the time of each action before it. A frame can stay open during a round."""
        time = session.start_time
        # A visitor's single claim counts as a poll, so it is made even if the queue is empty.
        is_idle = self._is_queue_empty and session.polling_index is not None
        for expert_index in () if is_idle else session.turns:
            if time >= session.end_time:
                break
            if expert_index in self._busy_until:
                yield (time := self._busy_until[expert_index] + 1e-3)
            elif claim := site.claim_frame(expert_index, time):
                label, seconds = self._get_label(claim.frame_id), session.frame_seconds
                if not session.is_paced:
                    rng = random.Random(f"{self._seed}/{claim.frame_id}/seconds")
                    seconds *= rng.expovariate(0.5 if label else 1)
                self._team.label_counts[expert_index] += 1
                time = self._busy_until[expert_index] = time + seconds
                yield time
                del self._busy_until[expert_index]
                site.save_label(expert_index, claim.assignment_id, label, time)
                self._frame_ids.append(claim.frame_id)
            else:
                self._is_queue_empty = True
                break
        while session.polling_index is not None and self._remaining_poll_count:
            yield (time := max(time, self._next_poll_time))
            if time >= session.end_time or not self._is_queue_empty:
                break
            if time >= self._next_poll_time:
                site.claim_frame(session.polling_index, time)
                self._next_poll_time = time + compute_slot_seconds(self._member)
                self._remaining_poll_count = max(0, self._remaining_poll_count - 1)
