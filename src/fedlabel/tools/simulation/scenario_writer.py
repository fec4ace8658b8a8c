"""Layout of sites, shifts and arrivals, shared by all sources of scenario data."""

from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from fedlabel.core.federation import DEFAULT_PRIVACY
from fedlabel.errors import InvalidInputError
from fedlabel.tools.simulation.absences import add_ordinary_absences
from fedlabel.tools.simulation.outages import add_outages
from fedlabel.tools.simulation.profiles import apply_profile
from fedlabel.tools.simulation.scenario import (
    SCENARIO_FILE_NAME,
    TEST_FILE_NAME,
    TRUTH_FILE_NAME,
    Arrival,
    LabeledSet,
    Scenario,
    ScenarioShift,
    ScenarioSite,
)

_SHIFT_HOURS = 8
_SHIFTS_PER_DAY = 3
_LARGEST_TO_SMALLEST_SITE_RATIO = 25


@dataclass(frozen=True)
class AllianceSettings:
    """Everything about a scenario except its data."""

    site_count: int = 9
    expert_count: int = 120
    min_site_expert_count: int = 12
    """The team with the least time for its share of the frames limits the size of a batch."""
    round_count: int = 48
    daily_label_budget: int = 2000
    max_labels_per_expert_per_day: int = 40
    label_error_rate: float = 0.02
    time_zones: bool = False
    """One shift per site at different hours, instead of the same three shifts at all sites."""
    profile: str | None = None
    """A name in `PROFILES`. It replaces the teams, their shifts and their daily limit."""
    has_absences: bool = False
    monthly_outage_count: float = 0.0
    """The mean for each site's servers."""
    max_wait_hours: float | None = None
    """Makes all sites optional, apart from the first `required_site_count`."""
    required_site_count: int = DEFAULT_PRIVACY.max_colluder_count + 2
    initial_fraction: float = 0.6
    """The fraction of the units that arrive before the first round."""
    arrival_interval: int = 8
    """The number of rounds between later arrivals."""
    seed: int = 0

    def compute_site_weights(self) -> np.ndarray:
        """Return each site's share of the units. Of nine sites, the first has about a third."""
        weights = np.geomspace(_LARGEST_TO_SMALLEST_SITE_RATIO, 1, self.site_count)
        return np.asarray(weights / weights.sum())

    def draw_arrival_rounds(self, unit_count: int, rng: np.random.Generator) -> np.ndarray:
        later_rounds = range(self.arrival_interval, self.round_count, self.arrival_interval)
        is_initial = rng.random(unit_count) < self.initial_fraction
        return np.where(is_initial, 0, rng.choice(later_rounds or [0], unit_count))


class ScenarioFrames(NamedTuple):
    """One row per frame. All arrays except `features` hold integers."""

    features: np.ndarray
    labels: np.ndarray
    groups: np.ndarray
    sites: np.ndarray
    round_indices: np.ndarray


def write_scenario(
    directory: Path,
    classes: Sequence[str],
    frames: ScenarioFrames,
    test_set: LabeledSet,
    settings: AllianceSettings,
    feature_names: tuple[str, ...] = (),
) -> Scenario:
    """Write a scenario to `directory`, which must be new, empty or an earlier scenario."""
    directory.mkdir(parents=True, exist_ok=True)
    if any(directory.iterdir()) and not (directory / TRUTH_FILE_NAME).exists():
        raise InvalidInputError(f"{directory} contains other files; choose a new directory")
    frame_ids = _format_ids("frame-", np.arange(len(frames.labels)))
    truth = pa.table({"frame_id": frame_ids, "label": frames.labels})
    _write_table(truth, directory / TRUTH_FILE_NAME)
    test = pa.table({"features": _convert_matrix(test_set.features), "label": test_set.labels})
    _write_table(test, directory / TEST_FILE_NAME)
    scenario = Scenario(
        classes=tuple(classes),
        feature_count=frames.features.shape[1],
        feature_names=feature_names,
        round_count=settings.round_count,
        daily_label_budget=settings.daily_label_budget,
        max_labels_per_expert_per_day=settings.max_labels_per_expert_per_day,
        label_error_rate=settings.label_error_rate,
        sites=_create_sites(settings),
        arrival_schedule=_write_frame_files(directory, frames, frame_ids, settings.site_count),
    )
    if settings.profile:
        scenario = apply_profile(scenario, settings.profile)
    if settings.has_absences:
        scenario = add_ordinary_absences(scenario, settings.seed)
    scenario = add_outages(scenario, settings.monthly_outage_count, settings.seed)
    (directory / SCENARIO_FILE_NAME).write_bytes(msgspec.json.format(msgspec.json.encode(scenario)))
    return scenario


def _write_frame_files(
    directory: Path, frames: ScenarioFrames, frame_ids: pa.Array, site_count: int
) -> tuple[Arrival, ...]:
    arrivals = []
    file_indices = frames.round_indices * site_count + frames.sites
    for file_index in np.unique(file_indices).tolist():
        round_index, site = divmod(file_index, site_count)
        rows = np.flatnonzero(file_indices == file_index)
        columns = {
            "frame_id": frame_ids.take(rows),
            "group_id": _format_ids("clip-", frames.groups[rows]),
            "features": _convert_matrix(frames.features[rows]),
        }
        arrivals.append(Arrival(round_index, site, f"site_{site}/batch_{round_index:03}.parquet"))
        _write_table(pa.table(columns), directory / arrivals[-1].path)
    return tuple(arrivals)


def _create_sites(settings: AllianceSettings) -> tuple[ScenarioSite, ...]:
    if settings.expert_count < settings.site_count:
        raise InvalidInputError(
            f"{settings.site_count} sites need as many experts, not {settings.expert_count}"
        )
    if settings.max_wait_hours is not None and settings.site_count <= settings.required_site_count:
        raise InvalidInputError(
            f"max_wait_hours needs more than the {settings.required_site_count} required sites, "
            f"not {settings.site_count}"
        )
    # Each site gets the same number of experts in each of its shifts, if there are enough.
    has_three_shifts = settings.expert_count >= _SHIFTS_PER_DAY * settings.site_count
    shift_count = _SHIFTS_PER_DAY if has_three_shifts and not settings.time_zones else 1
    min_count = min(settings.min_site_expert_count, settings.expert_count // settings.site_count)
    min_shift_size = max(1, min_count // shift_count)
    extra_count = settings.expert_count // shift_count - min_shift_size * settings.site_count
    bounds = np.cumsum(np.sqrt(settings.compute_site_weights()))
    shift_sizes = min_shift_size + np.diff(np.round(extra_count * bounds / bounds[-1]), prepend=0)
    sites = []
    for site, shift_size in enumerate(sorted(map(int, shift_sizes), reverse=True)):
        start_hours = [index * _SHIFT_HOURS for index in range(shift_count)]
        if settings.time_zones:
            start_hours = [(site * _SHIFT_HOURS + site // _SHIFTS_PER_DAY * 2) % 24]
        shifts = tuple(ScenarioShift(hour, _SHIFT_HOURS, shift_size) for hour in start_hours)
        hours = settings.max_wait_hours if site >= settings.required_site_count else None
        team_size = shift_size * shift_count
        sites.append(ScenarioSite(site, f"site_{site}", team_size, shifts, max_wait_hours=hours))
    return tuple(sites)


def _format_ids(prefix: str, numbers: np.ndarray) -> pa.Array:
    digits = pc.utf8_lpad(pa.array(numbers).cast(pa.string()), 8, "0")
    return pc.binary_join_element_wise(prefix, digits, "")


def _convert_matrix(features: np.ndarray) -> pa.Array:
    return pa.FixedSizeListArray.from_arrays(features.ravel(), features.shape[1])


def _write_table(table: pa.Table, path: Path) -> None:
    path.parent.mkdir(exist_ok=True)
    pq.write_table(table, path, use_dictionary=False)
