"""Ordinary absences of simulated experts. No draw depends on a frame or on its class."""

import math
import random
from collections.abc import Iterator

import numpy as np
from msgspec.structs import replace

from fedlabel.core.federation import SECONDS_PER_DAY
from fedlabel.tools.simulation.scenario import Absence, Scenario, ScenarioShift, ScenarioSite

FORGOTTEN_FRAME_RATE = 0.005
_DAYS_PER_YEAR = 365
_EXPERT_SPELLS = (5, range(1, 8)), (4, range(5, 15))
"""Sickness and leave: the mean number of an expert's spells a year, and their calendar days."""
_TEAM_SPELLS = (3, range(1, 2)), (1.5, range(1, 4))
"""The same for a whole team: undeclared local holidays, and outages."""
_YEARLY_STOP_COUNT = 6
"""The mean number of days on which a team stops in mid-shift."""
_YEARLY_RESIGNATION_RATE = 0.15


def add_ordinary_absences(scenario: Scenario, seed: int) -> Scenario:
    """Return `scenario` with random absences in all of its rounds, and with forgotten frames."""
    sites = []
    for site in scenario.sites:
        rng = np.random.default_rng([abs(seed), abs(site.site), len(scenario.sites), 1])
        drawn = _draw_absences(scenario, site, rng) if site.expert_count else ()
        sites.append(replace(site, absences=(*site.absences, *drawn)))
    return replace(scenario, sites=tuple(sites), forgotten_frame_rate=FORGOTTEN_FRAME_RATE)


def _draw_absences(
    scenario: Scenario, site: ScenarioSite, rng: np.random.Generator
) -> Iterator[Absence]:
    rounds_per_day = SECONDS_PER_DAY / scenario.round_seconds
    elapsed_days = scenario.get_round_time(0) % SECONDS_PER_DAY / SECONDS_PER_DAY
    day_count = math.ceil(elapsed_days + scenario.round_count / rounds_per_day)

    def draw_days(yearly_count: float, first_day: int = 0) -> list[int]:
        days = np.arange(first_day, day_count)
        return list(map(int, days[rng.random(len(days)) < yearly_count / _DAYS_PER_YEAR]))

    def create_absence(start_day: float, end_day: float, experts: range) -> Iterator[Absence]:
        start, end = (
            max(0, round((day - elapsed_days) * rounds_per_day)) for day in (start_day, end_day)
        )
        if start < min(end, scenario.round_count):
            yield Absence(start, end - start, len(experts), experts.start)

    team = range(site.expert_count)
    for experts, spells in (team, _TEAM_SPELLS), *((team[i : i + 1], _EXPERT_SPELLS) for i in team):
        for yearly_count, durations in spells:
            for day in draw_days(yearly_count, -durations.stop):  # Some are in progress in round 0.
                yield from create_absence(day, day + int(rng.choice(durations)), experts)
    shifts = site.shifts or (ScenarioShift(0, 24, site.expert_count),)
    for day in draw_days(_YEARLY_STOP_COUNT):
        shift = shifts[rng.integers(len(shifts))]
        end_day = day + (shift.start_hour_utc + shift.duration_hours) / 24
        missed_days = rng.uniform(0.2, 0.8) * shift.duration_hours / 24
        yield from create_absence(end_day - missed_days, end_day, team)
    for index in team[1:]:  # Nobody is replaced, so expert 0 stays.
        for day in draw_days(_YEARLY_RESIGNATION_RATE)[:1]:
            yield from create_absence(day, day_count, team[index : index + 1])


class TeamAttendance:
    """Which of a site's experts are absent in the current round, and who leaves a frame open."""

    def __init__(self, scenario: Scenario, site: ScenarioSite, seed: int) -> None:
        self._scenario, self._site, self._seed = scenario, site, seed
        self._scheduled_frames = sorted(site.forgotten_frames, key=lambda item: item.start_round)
        self._forgetting_times = np.full(site.expert_count, np.inf)
        """The expert leaves the first frame open that they claim from this time on."""
        self._return_times = np.full(site.expert_count, -np.inf)
        self._day_end_time = math.inf
        self.is_absent = np.zeros(site.expert_count, np.bool_)

    def start_day(self, start_time: float, is_working: np.ndarray) -> None:
        """`is_working` has a row for each expert, and a column for each minute of the day."""
        self._day_end_time = start_time + SECONDS_PER_DAY
        rng = random.Random(f"{self._seed}/{self._site.site}/{start_time}/forgotten")
        for index, row in enumerate(is_working):
            if rng.random() < self._scenario.forgotten_frame_rate and row.any():
                time = start_time + 60 * rng.choice(np.flatnonzero(row).tolist())
                round_index = (
                    time - self._scenario.get_round_time(0)
                ) // self._scenario.round_seconds
                if not self._get_absent_mask(int(round_index))[index]:
                    self._forgetting_times[index] = min(self._forgetting_times[index], time)

    def start_round(self, round_index: int) -> None:
        has_left = self._return_times > self._scenario.get_round_time(round_index)
        self.is_absent = self._get_absent_mask(round_index) | has_left

    def _get_absent_mask(self, round_index: int) -> np.ndarray:
        is_absent = np.full(self._site.expert_count, not self._site.is_reachable(round_index))
        unnamed_count = 0
        for absence in self._site.absences:
            if not 0 <= round_index - absence.start_round < absence.round_count:
                continue
            if absence.first_expert_index is None:
                unnamed_count += absence.expert_count
            else:
                is_absent[absence.first_expert_index :][: absence.expert_count] = True
        is_absent[np.flatnonzero(~is_absent)[:unnamed_count]] = True
        return is_absent

    def forget_frame(self, expert_index: int, time: float) -> bool:
        """Return whether the expert leaves the frame open that they have claimed at `time`."""
        scheduled = self._scheduled_frames
        if scheduled and self._scenario.get_round_time(scheduled[0].start_round) <= time:
            return_time = time + scheduled.pop(0).round_count * self._scenario.round_seconds
        elif self._forgetting_times[expert_index] <= time:
            self._forgetting_times[expert_index], return_time = np.inf, self._day_end_time
        else:
            return False
        self._return_times[expert_index], self.is_absent[expert_index] = return_time, True
        return True
