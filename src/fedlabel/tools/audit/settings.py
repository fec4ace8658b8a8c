"""The staffing and the data of the audits that ask which of two sites holds a defect.

`site_0` and `site_1` are the suspects, and the other sites collude with the coordinator.
"""

import asyncio
import dataclasses
from collections.abc import Sequence
from typing import Any, TypeVar

import numpy as np
from msgspec.structs import replace

from fedlabel.core.federation import WEEKDAYS
from fedlabel.storage.pool.hashing import hash_unit
from fedlabel.storage.pool.interface import Frame
from fedlabel.storage.tables.frames import FrameBatch
from fedlabel.tools.audit.alliance import (
    NORMAL,
    RARE_DEFECT,
    ROUNDS_PER_DAY,
    StaffedAlliance,
    create_scenario,
    draw_frames,
    draw_ordinary_frames,
    parse_label,
)
from fedlabel.tools.simulation.in_process import InProcessSite
from fedlabel.tools.simulation.profiles import PROFILES, apply_profile
from fedlabel.tools.simulation.scenario import Absence, Scenario, ScenarioShift

SUSPECTS = "site_0", "site_1"
_Alliance = TypeVar("_Alliance", bound=StaffedAlliance)
_ARRIVAL_DAY_COUNT = 4
_IMPORT_ROUND = 60
_IMPORT_LABELS = np.repeat([NORMAL, RARE_DEFECT], [900, 100])


@dataclasses.dataclass(frozen=True)
class Setting:
    scenario: Scenario
    has_arrivals: bool = False
    """Half of the defect's frames arrive on the first days, in their site's next shift."""
    has_import: bool = False
    exclusive_share: float = 0.0
    """Of all ordinary frames. They move with the defect."""
    open_frame_rate: float = 0.0
    cancellation_rate: float = 0.0
    """Both are chances in each round, at the site from which the removal audit takes a unit."""


def change_site(scenario: Scenario, index: int, **changes: Any) -> Scenario:
    sites = [replace(site, **changes) if site.site == index else site for site in scenario.sites]
    return replace(scenario, sites=tuple(sites))


def add_shifts(
    scenario: Scenario, start_hours: Sequence[int], duration_hours: int = 8, **changes: Any
) -> Scenario:
    sites = [
        replace(site, shifts=(ScenarioShift(hour, duration_hours, site.expert_count),), **changes)
        for site, hour in zip(scenario.sites, start_hours, strict=True)
    ]
    return replace(scenario, sites=tuple(sites))


def add_absence(scenario: Scenario, expert_count: int, days: range) -> Scenario:
    absence = Absence(days.start * ROUNDS_PER_DAY, len(days) * ROUNDS_PER_DAY, expert_count)
    return change_site(scenario, 0, absences=(absence,))


def _create_profile_scenario(profile: str) -> Scenario:
    """Return nine sites with 120 experts. The suspects have the smallest and the largest team."""
    scenario = apply_profile(create_scenario([120] + [0] * 8), profile)
    sites = sorted(scenario.sites, key=lambda site: site.expert_count)
    ordered = enumerate([sites[0], *sites[:0:-1]])
    return replace(scenario, sites=tuple(replace(s, site=i, name=f"site_{i}") for i, s in ordered))


PROFILE_SCENARIOS = {name: _create_profile_scenario(name) for name in PROFILES}
_EQUAL, _SLOW = create_scenario([30] * 4), create_scenario([8, 52, 30, 30])
_TIME_ZONES = add_shifts(_SLOW, [0, 8, 16, 16])
SETTINGS = {
    "equal": Setting(_EQUAL),
    "unequal": Setting(create_scenario([3, 57, 30, 30])),
    "slow": Setting(_SLOW),
    "borderline": Setting(create_scenario([17, 43, 30, 30])),
    "similar": Setting(create_scenario([12, 15, 45, 48])),
    "time-zones": Setting(_TIME_ZONES),
    "undeclared": Setting(add_shifts(_SLOW, [6, 14, 6, 14], declares_calendar=False)),
    "weekend": Setting(change_site(_EQUAL, 0, closed_weekdays=("sat", "sun"))),
    "closure": Setting(add_absence(_EQUAL, 30, range(1, 2))),
    "sick": Setting(add_absence(_EQUAL, 15, range(1, 3))),
    "sick-small": Setting(add_absence(_SLOW, 4, range(1, 3))),
    "bursts": Setting(replace(add_shifts(_SLOW, [6] * 4), work_probability=0.5)),
    "arrivals": Setting(_TIME_ZONES, has_arrivals=True),
    "import": Setting(_SLOW, has_import=True),
    "fifth": Setting(_SLOW, exclusive_share=0.2),
    "all": Setting(_SLOW, exclusive_share=1.0),
    "one-expert": Setting(add_absence(_SLOW, 7, range(1, 3))),
    "open-frames": Setting(_SLOW, open_frame_rate=0.5),
    "cancellations": Setting(_SLOW, open_frame_rate=0.5, cancellation_rate=0.15),
    "closed-arrivals": Setting(
        change_site(add_shifts(_EQUAL, [0, 8, 16, 16]), 0, closed_weekdays=("tue",)),
        has_arrivals=True,
    ),
    **{name: Setting(item) for name, item in PROFILE_SCENARIOS.items()},
    **{
        f"{name}-sick": Setting(add_absence(item, item.sites[0].expert_count // 2, range(1, 3)))
        for name, item in PROFILE_SCENARIOS.items()
    },
    "false-on-call": Setting(change_site(PROFILE_SCENARIOS["on-call"], 0, works_in_sittings=True)),
}


@dataclasses.dataclass(frozen=True)
class WorldOptions:
    setting: str
    has_barrier: bool = True
    round_count: int = 7 * ROUNDS_PER_DAY
    defect_count: int = 40
    frames_per_site: int = 10_000
    camera_offset: float = 0.0
    """Added to the last feature of every frame of `site_1`, in standard deviations."""
    feature_count: int = 48
    strategy: str = "default"

    def create_alliance(
        self, kind: type[_Alliance], seed: int, runner: asyncio.Runner
    ) -> _Alliance:
        scenario = replace(SETTINGS[self.setting].scenario, feature_count=self.feature_count)
        return kind(scenario, seed, runner, has_barrier=self.has_barrier, strategy=self.strategy)


class World:
    """Uploads one trial's data to `sites`, of which `holder` gets the rare defect."""

    def __init__(
        self, options: WorldOptions, sites: dict[str, InProcessSite], holder: str, seed: int
    ) -> None:
        self._options = options
        self._setting = SETTINGS[options.setting]
        self._sites = sites
        self._holder = holder
        self._seed = seed
        self._upload_count = 0
        self.omitted_frame_id: str | None = None

    def upload_frames(self, alliance: StaffedAlliance) -> None:
        """Upload and import what is due before the alliance's next round."""
        setting, options, round_index = self._setting, self._options, alliance.round_index
        width, (day, round_of_day) = options.feature_count, divmod(round_index, ROUNDS_PER_DAY)
        daily_count = setting.has_arrivals * options.defect_count // (2 * _ARRIVAL_DAY_COUNT)
        if round_index == 0:
            generator = np.random.default_rng(self._seed)
            moved_count = round(setting.exclusive_share * options.frames_per_site)
            for name in alliance.sites:
                own_count = options.frames_per_site - moved_count
                self._ingest(name, draw_ordinary_frames(own_count, generator, width))
                self._ingest(self._holder, draw_ordinary_frames(moved_count, generator, width))
            self._ingest_defects(options.defect_count - _ARRIVAL_DAY_COUNT * daily_count, 0)
        if daily_count and day < _ARRIVAL_DAY_COUNT:
            site = setting.scenario.sites[SUSPECTS.index(self._holder)]
            is_due = round_of_day == 2 * site.shifts[0].start_hour_utc + 8
            while (
                is_due and WEEKDAYS[day] not in site.closed_weekdays and self._upload_count <= day
            ):
                self._upload_count += 1
                self._ingest_defects(daily_count, self._upload_count)
        if setting.has_import and round_index == _IMPORT_ROUND and self._holder in self._sites:
            frames = draw_frames(_IMPORT_LABELS, np.random.default_rng([self._seed, 2]), width)
            rows = zip(frames.frame_ids.to_pylist(), frames.features, strict=True)
            labeled = [
                (Frame(hash_unit(id_, None), id_, row), parse_label(id_)) for id_, row in rows
            ]
            alliance.run(self._sites[self._holder].queue.import_labels(labeled))

    def _ingest_defects(self, count: int, upload_index: int) -> None:
        generator = np.random.default_rng([self._seed, 1, upload_index])
        frames = draw_frames(np.full(count, RARE_DEFECT), generator, self._options.feature_count)
        self._ingest(self._holder, frames)

    def _ingest(self, site_name: str, frames: FrameBatch) -> None:
        if site_name in self._sites and len(frames.features):
            features = frames.features.copy()
            features[:, -1] += self._options.camera_offset * (site_name == SUSPECTS[1])
            is_kept = frames.frame_ids.to_numpy(zero_copy_only=False) != self.omitted_frame_id
            batch = FrameBatch(frames.frame_ids.filter(is_kept), features[is_kept])
            self._sites[site_name].pool.ingest(batch)
