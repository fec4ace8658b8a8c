"""The staffing and the data of the audits that ask which of two sites holds a defect.

`site_0` and `site_1` are the suspects, and the other sites collude with the coordinator.
"""

import asyncio
import dataclasses
from collections.abc import Sequence
from typing import Any, Literal, TypeVar

import numpy as np
from msgspec.structs import replace

from fedlabel.core.federation import WEEKDAYS
from fedlabel.learning.index.fitting import MIN_FIT_COUNT
from fedlabel.storage.pool.hashing import hash_unit
from fedlabel.storage.pool.interface import Frame
from fedlabel.storage.tables.frames import FrameBatch
from fedlabel.tools.audit.alliance import (
    NORMAL,
    RARE_DEFECT,
    ROUNDS_PER_DAY,
    StaffedAlliance,
    compute_class_centers,
    create_on_call_scenario,
    create_scenario,
    draw_frames,
    draw_ordinary_frames,
    parse_label,
)
from fedlabel.tools.simulation.absences import add_ordinary_absences
from fedlabel.tools.simulation.engine import SimulationOptions
from fedlabel.tools.simulation.in_process import InProcessSite
from fedlabel.tools.simulation.in_process_engine import create_federation
from fedlabel.tools.simulation.profiles import PROFILES, apply_profile
from fedlabel.tools.simulation.scenario import Absence, Scenario, ScenarioShift

SUSPECTS = "site_0", "site_1"
_Alliance = TypeVar("_Alliance", bound=StaffedAlliance)
_ARRIVAL_DAY_COUNT = 4
_VOLUME = 10
_DEFECT_CLUSTER_FACTOR = 1.3
"""It moves the defect's cluster out, so that the first few tests of regions reach it."""
_IMPORT_ROUND = 60
_IMPORT_LABELS = np.repeat([NORMAL, RARE_DEFECT], [900, 100])


@dataclasses.dataclass(frozen=True)
class Setting:
    scenario: Scenario
    has_arrivals: bool = False
    """Half of the defect's frames arrive on the first days, in their site's next shift."""
    has_import: bool = False
    has_absences: bool = False
    """Ordinary absences and forgotten frames, at all sites."""
    is_undiscovered: bool = False
    """The defect's features are those of normal frames, so that only chance picks it."""
    own_frames: Literal["outliers", "clusters"] | None = None
    """Harmless frames that only `site_0` has. With clusters, the defect is one more of them."""
    open_frame_rate: float = 0.0
    cancellation_rate: float = 0.0
    """Both are chances in each round, at the site from which the removal audit takes a unit."""

    @property
    def volumes(self) -> list[int]:
        """Of the sites, as declared and as uploaded."""
        return [site.monthly_frame_count or _VOLUME for site in self.scenario.sites]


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


def _add_early_stops(scenario: Scenario) -> Scenario:
    """`site_0` leaves at 11:00 UTC on every third day."""
    starts = range(ROUNDS_PER_DAY + 22, 365 * ROUNDS_PER_DAY, 3 * ROUNDS_PER_DAY)
    absences = tuple(Absence(start, 26, scenario.sites[0].expert_count) for start in starts)
    return change_site(scenario, 0, absences=absences)


def _shrink_pool(scenario: Scenario) -> Scenario:
    """`site_0` has a tenth of the frames of each other site."""
    sites = tuple(replace(site, monthly_frame_count=_VOLUME) for site in scenario.sites)
    return change_site(replace(scenario, sites=sites), 0, monthly_frame_count=_VOLUME // 10)


def _create_profile_scenario(profile: str) -> Scenario:
    """Return nine sites with 120 experts. The suspects have the smallest and the largest team."""
    scenario = apply_profile(create_scenario([120] + [0] * 8), profile)
    sites = sorted(scenario.sites, key=lambda site: site.expert_count)
    ordered = enumerate([sites[0], *sites[:0:-1]])
    return replace(scenario, sites=tuple(replace(s, site=i, name=f"site_{i}") for i, s in ordered))


def _create_profile_settings(profile: str) -> dict[str, Setting]:
    scenario = _create_profile_scenario(profile)
    return {
        profile: Setting(scenario),
        f"{profile}-absences": Setting(scenario, has_absences=True),
        f"{profile}-stops": Setting(_add_early_stops(scenario)),
        f"{profile}-pools": Setting(_shrink_pool(scenario)),
        f"{profile}-outliers": Setting(scenario, own_frames="outliers"),
        f"{profile}-clusters": Setting(scenario, own_frames="clusters"),
        f"{profile}-undiscovered": Setting(scenario, is_undiscovered=True),
        f"{profile}-pools-undiscovered": Setting(_shrink_pool(scenario), is_undiscovered=True),
    }


def _move_to_clusters(
    features: np.ndarray, center_seed: int, cluster_count: int, factor: float = 1.0
) -> np.ndarray:
    """Return compact clusters of standard normal `features`, at about their usual norm."""
    centers = np.random.default_rng(center_seed).normal(size=(cluster_count, features.shape[1]))
    return np.asarray(0.6 * features + factor * centers[np.arange(len(features)) % cluster_count])


_EQUAL, _SLOW = create_scenario([30] * 4), create_scenario([8, 52, 30, 30])
_TIME_ZONES = add_shifts(_SLOW, [0, 8, 16, 16])
SETTINGS = {
    "equal": Setting(_EQUAL),
    "unequal": Setting(create_scenario([3, 57, 30, 30])),
    "slow": Setting(_SLOW),
    "time-zones": Setting(_TIME_ZONES),
    "undeclared": Setting(add_shifts(_SLOW, [6, 14, 6, 14], declares_calendar=False)),
    "weekend": Setting(change_site(_EQUAL, 0, closed_weekdays=("sat", "sun"))),
    "closure": Setting(add_absence(_EQUAL, 30, range(1, 2))),
    "sick": Setting(add_absence(_SLOW, 7, range(1, 3))),
    "bursts": Setting(replace(add_shifts(_SLOW, [6] * 4), work_probability=0.5)),
    "arrivals": Setting(_TIME_ZONES, has_arrivals=True),
    "import": Setting(_SLOW, has_import=True),
    "open-frames": Setting(_SLOW, open_frame_rate=0.5),
    "cancellations": Setting(_SLOW, open_frame_rate=0.5, cancellation_rate=0.15),
    "closed-arrivals": Setting(
        change_site(add_shifts(_EQUAL, [0, 8, 16, 16]), 0, closed_weekdays=("tue",)),
        has_arrivals=True,
    ),
    "blanks": Setting(create_on_call_scenario([20, 40, 30, 30])),
    **{name: item for key in PROFILES for name, item in _create_profile_settings(key).items()},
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
    frame_seconds: float | None = None
    """Declared by every site. Unless they are paced, experts need a mean of 60 s for a defect."""
    miss_rate: float = 0.0
    """The share of the rare defect's frames that the experts label as normal."""

    @property
    def is_symmetric(self) -> bool:
        """Whether the suspects have equal volumes and frames, so that they can exchange pools."""
        setting = SETTINGS[self.setting]
        has_own_frames = self.camera_offset or setting.own_frames
        return setting.volumes[0] == setting.volumes[1] and not has_own_frames

    @property
    def has_index(self) -> bool:
        """A fit of the index needs the idle rounds."""
        frame_count = self.frames_per_site * sum(SETTINGS[self.setting].volumes) / _VOLUME
        return frame_count > MIN_FIT_COUNT / 2

    def create_alliance(
        self, kind: type[_Alliance], seed: int, runner: asyncio.Runner
    ) -> _Alliance:
        setting, width = SETTINGS[self.setting], self.feature_count
        scenario = replace(setting.scenario, round_count=self.round_count, feature_count=width)
        scenario = add_ordinary_absences(scenario, seed) if setting.has_absences else scenario
        federation = create_federation(scenario, SimulationOptions(strategy=self.strategy))
        members = (replace(item, frame_seconds=self.frame_seconds) for item in federation.members)
        federation = replace(federation, members=tuple(members))
        return kind(scenario, seed, runner, has_barrier=self.has_barrier, federation=federation)


class World:
    """Uploads one trial's data to `sites`, of which `holder` gets the rare defect.

    If the suspects are symmetric, their ordinary frames are exchanged with the defect.
    """

    def __init__(
        self, options: WorldOptions, sites: dict[str, InProcessSite], holder: str, seed: int
    ) -> None:
        self._options = options
        self._setting = SETTINGS[options.setting]
        self.sites = sites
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
            generator, names = np.random.default_rng(self._seed), list(alliance.sites)
            if options.is_symmetric and self._holder == SUSPECTS[1]:
                names[:2] = reversed(SUSPECTS)
            for name, volume in zip(names, setting.volumes, strict=True):
                count = options.frames_per_site * volume // _VOLUME
                frames = draw_ordinary_frames(count, generator, width)
                if name == SUSPECTS[0] and setting.own_frames:
                    self._change_normal_frames(frames)
                self._ingest(name, frames)
            self._ingest_defects(options.defect_count - _ARRIVAL_DAY_COUNT * daily_count, 0)
        if daily_count and day < _ARRIVAL_DAY_COUNT:
            site = setting.scenario.sites[SUSPECTS.index(self._holder)]
            is_due = round_of_day == 2 * site.shifts[0].start_hour_utc + 8
            while (
                is_due and WEEKDAYS[day] not in site.closed_weekdays and self._upload_count <= day
            ):
                self._upload_count += 1
                self._ingest_defects(daily_count, self._upload_count)
        if setting.has_import and round_index == _IMPORT_ROUND and self._holder in self.sites:
            frames = draw_frames(_IMPORT_LABELS, np.random.default_rng([self._seed, 2]), width)
            rows = zip(frames.frame_ids.to_pylist(), frames.features, strict=True)
            labeled = [
                (Frame(hash_unit(id_, None), id_, row), parse_label(id_)) for id_, row in rows
            ]
            alliance.run(self.sites[self._holder].queue.import_labels(labeled))

    def _change_normal_frames(self, frames: FrameBatch) -> None:
        rows = np.flatnonzero([parse_label(id_) == NORMAL for id_ in frames.frame_ids.to_pylist()])
        if self._setting.own_frames == "outliers":
            frames.features[rows[::10]] *= 1.5
        else:
            frames.features[rows[::3]] = _move_to_clusters(frames.features[rows[::3]], 0, 100)

    def _ingest_defects(self, count: int, upload_index: int) -> None:
        generator = np.random.default_rng([self._seed, 1, upload_index])
        labels = np.where(np.arange(count) < self._options.miss_rate * count, NORMAL, RARE_DEFECT)
        frames = draw_frames(labels, generator, self._options.feature_count)
        centers = compute_class_centers(self._options.feature_count)
        offsets = frames.features - centers[labels]
        if self._setting.is_undiscovered:
            frames.features[:] = offsets
        elif self._setting.own_frames == "clusters":
            frames.features[:] = _move_to_clusters(offsets, 1, 1, _DEFECT_CLUSTER_FACTOR)
        else:
            frames.features[labels == NORMAL] += centers[RARE_DEFECT]
        self._ingest(self._holder, frames)

    def _ingest(self, site_name: str, frames: FrameBatch) -> None:
        if site_name in self.sites and len(frames.features):
            features = frames.features.copy()
            features[:, -1] += self._options.camera_offset * (site_name == SUSPECTS[1])
            is_kept = frames.frame_ids.to_numpy(zero_copy_only=False) != self.omitted_frame_id
            batch = FrameBatch(frames.frame_ids.filter(is_kept), features[is_kept])
            self.sites[site_name].pool.ingest(batch)
