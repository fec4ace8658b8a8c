"""Simulated experts: when they work, how fast, and which mistakes they make."""

import math
import random
from collections.abc import Iterator

import numpy as np

from fedlabel.core.federation import SECONDS_PER_DAY, Member
from fedlabel.tools.simulation.scenario import Scenario, ScenarioSite, Truth

_MINUTES_PER_DAY = 1440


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


class ExpertTeam:
    """One site's experts. Each one's limit for a UTC day accrues evenly during their shifts."""

    def __init__(self, site: ScenarioSite | Member, max_labels_per_expert_per_day: int) -> None:
        is_working = np.full((site.expert_count, _MINUTES_PER_DAY), not site.shifts)
        hours = np.arange(_MINUTES_PER_DAY) / 60
        seats = [shift for shift in site.shifts for _ in range(shift.expert_count)]
        for index, shift in enumerate(seats if site.expert_count else []):
            in_shift = (hours - shift.start_hour_utc) % 24 < shift.duration_hours
            is_working[index % site.expert_count] |= in_shift
        self._is_working = is_working
        self._daily_limit = max_labels_per_expert_per_day
        self._label_counts = np.zeros(site.expert_count, int)
        self._day = -1

    def iterate_turns(self, start_time: float, duration_seconds: float) -> Iterator[int]:
        """Yield an expert index for each label that can be given in the period, in rotation."""
        day, seconds = divmod(start_time, SECONDS_PER_DAY)
        if day != self._day:
            self._day = int(day)
            self._label_counts[:] = 0
        start_minute, end_minute = int(seconds // 60), math.ceil((seconds + duration_seconds) / 60)
        worked_minutes = self._is_working[:, :end_minute].sum(axis=1)
        daily_minutes = np.maximum(self._is_working.sum(axis=1), 1)
        accrued = np.ceil(self._daily_limit * worked_minutes / daily_minutes)
        is_present = self._is_working[:, start_minute:end_minute].any(axis=1)
        allowances = is_present * (accrued - self._label_counts)
        for turn in range(int(allowances.max(initial=0))):
            yield from np.flatnonzero(turn < allowances).tolist()

    def record_label(self, expert_index: int) -> None:
        self._label_counts[expert_index] += 1
