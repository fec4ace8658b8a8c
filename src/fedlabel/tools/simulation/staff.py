"""Runs the sessions of one site's simulated experts, with all claims and labels in time order."""

import heapq
import itertools
import math
import random
from collections.abc import Callable, Iterator

from fedlabel.errors import EarlyClaimError
from fedlabel.tools.simulation.engine import Claim, SiteHandle
from fedlabel.tools.simulation.experts import ExpertTeam, Session
from fedlabel.tools.simulation.scenario import Scenario, ScenarioSite

_DELAY_SECONDS = 1e-3


class SiteStaff:
    def __init__(
        self,
        scenario: Scenario,
        site: ScenarioSite,
        get_label: Callable[[str], int],
        seed: int,
    ) -> None:
        self._scenario, self._site, self._get_label, self._seed = scenario, site, get_label, seed
        self._outage_end_time = -math.inf
        self._member = scenario.declare_member(site)
        self._team = ExpertTeam(scenario, site, seed)
        self._is_queue_empty = True
        self._events: list[tuple[float, int, Iterator[float]]] = []
        self._process_numbers = itertools.count()
        self._busy_until: dict[int, float] = {}
        self._forgotten_claims: dict[int, Claim] = {}
        self._frame_ids: list[str] = []

    def work_period(self, site: SiteHandle, round_index: int, has_new_picks: bool) -> list[str]:
        """Work from round `round_index` until the next one. Return the labeled frame ids."""
        sessions = self._team.plan_sessions(round_index, has_new_picks and self._is_queue_empty)
        self._is_queue_empty &= not has_new_picks
        for index in sorted(self._forgotten_claims.keys() & self._team.start_times.keys()):
            return_time = self._team.start_times[index]
            self._start_process(return_time, self._answer_forgotten_frame(site, index, return_time))
        for session in sessions if self._member.has_experts else ():
            self._start_process(session.start_time, self._run_session(site, session))
        self._frame_ids, end_time = [], self._scenario.get_round_time(round_index + 1)
        if not self._site.is_reachable(round_index):
            self._outage_end_time = end_time
            return []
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
        """An expert waits for their turn, and through blanks, and leaves if no slot is left."""
        time = session.start_time
        for expert_index in session.turns:
            if (time := max(time, self._outage_end_time)) >= session.end_time:
                return
            if expert_index in self._busy_until:
                yield (time := self._busy_until[expert_index] + _DELAY_SECONDS)
                continue
            try:
                claim = site.claim_frame(expert_index, time)
            except EarlyClaimError as error:
                yield (time := time + error.turn_seconds + _DELAY_SECONDS)
                continue
            self._is_queue_empty = claim is None
            if claim is None:
                return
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
            time = max(time, self._outage_end_time)
            site.save_label(expert_index, claim.assignment_id, label, time)
            self._frame_ids.append(claim.frame_id)
