"""Simulated experts: when they work, how fast, and which mistakes they make."""

import math
import random

import numpy as np

from fedlabel.core.federation import SECONDS_PER_DAY, WEEKDAYS
from fedlabel.tools.simulation.scenario import Scenario, ScenarioShift, ScenarioSite, Truth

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


class ExpertTeam:
    """One site's experts. Each one's limit for a UTC day accrues evenly during their shifts."""

    def __init__(self, scenario: Scenario, site: ScenarioSite, seed: int = 0) -> None:
        hours = np.arange(len(WEEKDAYS) * _MINUTES_PER_DAY) / 60
        is_open = np.array([day not in site.closed_weekdays for day in WEEKDAYS])
        shifts = site.shifts or [ScenarioShift(0, 24, site.expert_count)]
        seats = [shift for shift in shifts for _ in range(shift.expert_count)]
        is_working = np.zeros((site.expert_count, len(hours)), np.bool_)
        for index, shift in enumerate(seats if site.expert_count else []):
            days, shift_hours = np.divmod(hours - shift.start_hour_utc, 24)
            in_shift = (shift_hours < shift.duration_hours) & is_open[days.astype(int)]
            is_working[index % site.expert_count] |= in_shift
        self._is_working = is_working.reshape(site.expert_count, len(WEEKDAYS), _MINUTES_PER_DAY)
        self._scenario = scenario
        self._absences = site.absences
        self._rng = np.random.default_rng([abs(seed), abs(site.site)])
        self._label_counts = np.zeros(site.expert_count, int)
        self._day = -1

    def plan_round(self, round_index: int) -> tuple[list[int], int | None]:
        """Return an expert for each label that the period allows, and one who is present."""
        scenario = self._scenario
        day, seconds = divmod(scenario.get_round_time(round_index), SECONDS_PER_DAY)
        if day != self._day:
            self._day = int(day)
            self._label_counts[:] = 0
        is_working = self._is_working[:, (self._day + _EPOCH_WEEKDAY) % len(WEEKDAYS)]
        start, end = int(seconds // 60), math.ceil((seconds + scenario.round_seconds) / 60)
        worked_shares = is_working[:, :end].sum(axis=1) / np.maximum(is_working.sum(axis=1), 1)
        accrued = np.ceil(scenario.max_labels_per_expert_per_day * worked_shares - 1e-9)
        is_present = is_working[:, start:end].any(axis=1)
        is_active = self._rng.random(len(accrued)) < scenario.work_probability
        is_present &= is_active | (worked_shares == 1)
        absent_count = sum(
            absence.expert_count
            for absence in self._absences
            if 0 <= round_index - absence.start_round < absence.round_count
        )
        is_present[:absent_count] = False
        self._label_counts[:absent_count] = accrued[:absent_count]
        allowances = is_present * (accrued - self._label_counts)
        turns = np.nonzero(np.arange(allowances.max(initial=0))[:, None] < allowances)[1]
        return turns.tolist(), int(is_present.argmax()) if is_present.any() else None

    def record_label(self, expert_index: int) -> None:
        self._label_counts[expert_index] += 1
