"""Simulated experts: when they work, how fast, and which mistakes they make."""

import math
import random
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from fedlabel.core.federation import SECONDS_PER_DAY, WEEKDAYS
from fedlabel.tools.simulation.absences import TeamAttendance
from fedlabel.tools.simulation.scenario import Scenario, ScenarioShift, ScenarioSite, Truth

ON_DUTY_COUNT = 2
FRAME_SECONDS = 30
_MAX_RESPONSE_SECONDS = 600
_MINUTES_PER_DAY = 1440
_EPOCH_WEEKDAY = WEEKDAYS.index("thu")


class LabelOracle:
    """Returns the true class, or another one at the scenario's `label_error_rate`.

    The answer depends only on the frame and the seed, so both engines get the same mistakes.
    """

    def __init__(self, scenario: Scenario, truth: Truth, seed: int) -> None:
        self._scenario = scenario
        self._truth = truth
        self._seed = seed

    def get_label(self, frame_id: str) -> int:
        label = self._truth.get_label(frame_id)
        rng = random.Random(f"{self._seed}/{frame_id}")
        if rng.random() >= self._scenario.label_error_rate:
            return label
        class_count = len(self._scenario.classes)
        return (label + rng.randrange(1, class_count)) % class_count


class Session(NamedTuple):
    """A time in which frames are claimed one after another, each by the next of `turns`."""

    start_time: float
    end_time: float
    turns: Iterator[int]
    frame_seconds: float
    present_experts: list[int]
    """Their pages stay open when the queue is empty."""
    is_paced: bool = False
    """If false, `frame_seconds` is the mean for a normal frame, and half of that for a defect."""


class ExpertTeam:
    """One site's experts. Their random choices do not depend on the frames in the queue."""

    def __init__(self, scenario: Scenario, site: ScenarioSite, seed: int = 0) -> None:
        shifts = site.shifts or [ScenarioShift(0, 24, site.expert_count)]
        night_hours = [s.start_hour_utc for s in shifts if s.start_hour_utc + s.duration_hours > 24]
        self._day_start_seconds = (
            3600 * int(min(night_hours)) if len(shifts) == len(night_hours) else 0
        )
        """A team that works only across 00:00 UTC has its daily limits for each shift."""
        hours = (np.arange(len(WEEKDAYS) * _MINUTES_PER_DAY) + self._day_start_seconds // 60) / 60
        is_open = np.array([day not in site.closed_weekdays for day in WEEKDAYS])
        seats = [shift for shift in shifts for _ in range(shift.expert_count)]
        is_working = np.zeros((site.expert_count, len(hours)), np.bool_)
        for index, shift in enumerate(seats if site.expert_count else []):
            days, shift_hours = np.divmod(hours - shift.start_hour_utc, 24)
            in_shift = (shift_hours < shift.duration_hours) & is_open[
                days.astype(int) % len(WEEKDAYS)
            ]
            is_working[index % site.expert_count] |= in_shift
        self._week = is_working.reshape(site.expert_count, len(WEEKDAYS), _MINUTES_PER_DAY)
        self._scenario, self._site = scenario, site
        self._daily_limit = scenario.max_labels_per_expert_per_day
        self._seed, self._day = seed, -1
        self.label_counts = np.zeros(site.expert_count, int)
        """The frames that each expert has claimed in the current day."""
        self.attendance = TeamAttendance(scenario, site, seed)
        self.start_times: dict[int, float] = {}
        """The first time in the planned period at which each expert is at work, if any."""

    def plan_sessions(self, round_index: int, needs_call: bool) -> list[Session]:
        """Plan the period after a round. With `needs_call`, its picks found the team idle."""
        time = self._scenario.get_round_time(round_index)
        self._rng = np.random.default_rng([abs(self._seed), abs(self._site.site), round_index])
        day, seconds = divmod(time - self._day_start_seconds, SECONDS_PER_DAY)
        is_working = self._week[:, (int(day) + _EPOCH_WEEKDAY) % len(WEEKDAYS)]
        if day != self._day:
            self._day, self.label_counts[:] = int(day), 0
            self._sittings = self._draw_sittings(is_working) if self._site.works_in_sittings else []
            self.attendance.start_day(day * SECONDS_PER_DAY + self._day_start_seconds, is_working)
        minutes = slice(
            int(seconds // 60), math.ceil((seconds + self._scenario.round_seconds) / 60)
        )
        self.attendance.start_round(round_index)
        is_absent = self.attendance.is_absent
        if self._site.works_in_sittings:
            sessions = [
                Session(
                    time + delay, math.inf, self._take_turns(index, [index]), FRAME_SECONDS, [index]
                )
                for index, minute in self._sittings
                if 0 <= (delay := 60 * minute - seconds) < self._scenario.round_seconds
                and not is_absent[index]
            ]
            latest_first = sorted(sessions, key=lambda session: -session.start_time)
            self.start_times = {item.present_experts[0]: item.start_time for item in latest_first}
            return sessions
        present = np.flatnonzero(is_working[:, minutes].any(axis=1) & ~is_absent)
        self.start_times = dict.fromkeys(present.tolist(), time)
        if self._site.hourly_label_capacity:
            is_working = is_working & ~is_absent[:, None]
            frame_seconds = ON_DUTY_COUNT * 3600 / self._site.hourly_label_capacity
            return self._plan_duty(round_index, is_working, minutes, frame_seconds, needs_call)
        return self._plan_even_pace(time, is_working, minutes)

    def _draw_sittings(self, is_working: np.ndarray) -> list[tuple[int, int]]:
        """Return the expert and the first minute of each of the day's sittings."""
        return [
            (index, minute)
            for index, row in enumerate(is_working)
            for minute in self._rng.permutation(np.flatnonzero(row))[
                : self._rng.integers(1, 3)
            ].tolist()
        ]

    def _take_turns(self, expert_index: int, group: list[int]) -> Iterator[int]:
        """Repeat `expert_index` until the experts of `group` have used their joint daily limit."""
        while self.label_counts[group].sum() < self._daily_limit * len(group):
            if self.attendance.is_absent[expert_index]:
                return
            yield expert_index

    def _plan_duty(
        self,
        round_index: int,
        is_working: np.ndarray,
        minutes: slice,
        frame_seconds: float,
        needs_call: bool,
    ) -> list[Session]:
        team, sessions = np.flatnonzero(is_working.any(axis=1)).tolist(), []
        present = np.flatnonzero(is_working[:, minutes].any(axis=1))
        for index in np.roll(present, ON_DUTY_COUNT * round_index)[:ON_DUTY_COUNT].tolist():
            first, last = (
                minutes.start + np.flatnonzero(is_working[index, minutes])[[0, -1]]
            ).tolist()
            midnight = self._day * SECONDS_PER_DAY + self._day_start_seconds
            start = max(midnight + 60 * first, self._scenario.get_round_time(round_index))
            end = min(midnight + 60 * (last + 1), self._scenario.get_round_time(round_index + 1))
            is_called = needs_call or (first > 0 and not is_working[index, first - 1])
            start += is_called * self._rng.uniform(0, _MAX_RESPONSE_SECONDS)
            sessions.append(
                Session(start, end, self._take_turns(index, team), frame_seconds, [index])
            )
        return sessions

    def _plan_even_pace(self, time: float, is_working: np.ndarray, minutes: slice) -> list[Session]:
        """Each expert's daily limit accrues evenly in their shifts. They take frames in turn."""
        worked_shares = is_working[:, : minutes.stop].sum(axis=1) / is_working.sum(axis=1).clip(1)
        accrued = np.ceil(self._daily_limit * worked_shares - 1e-9)
        is_present = is_working[:, minutes].any(axis=1)
        is_active = self._rng.random(len(accrued)) < self._scenario.work_probability
        is_present &= is_active | (worked_shares == 1)
        is_absent = self.attendance.is_absent
        is_present &= ~is_absent
        self.label_counts[is_absent] = accrued[is_absent]
        if not is_present.any():
            return []
        allowances = is_present * (accrued - self.label_counts)
        turns = np.nonzero(np.arange(allowances.max())[:, None] < allowances)[1].tolist()
        duration, present = self._scenario.round_seconds - 1e-3, np.flatnonzero(is_present).tolist()
        frame_seconds = duration / max(1, len(turns))
        remaining = (index for index in turns if not self.attendance.is_absent[index])
        return [Session(time, time + duration, remaining, frame_seconds, present, is_paced=True)]
