"""The scenario directory: `scenario.json`, frame files, the true labels and a test set."""

import bisect
import math
from collections import Counter
from datetime import UTC, datetime
from pathlib import Path
from typing import Annotated, Literal, NamedTuple

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import astuple, replace

from fedlabel.core.federation import AdmissionHours, Member, Shift, Weekday
from fedlabel.errors import InvalidInputError
from fedlabel.storage.tables.feature_order import FeatureOrder, list_unnumbered_names
from fedlabel.storage.tables.frames import read_frame_batches
from fedlabel.storage.tables.labeled import read_table
from fedlabel.storage.tables.source import name_file_in_errors, read_chunks
from fedlabel.storage.tables.texts import convert_to_texts

SCENARIO_FILE_NAME = "scenario.json"
TRUTH_FILE_NAME = "truth.parquet"
TEST_FILE_NAME = "test.parquet"
DEFAULT_START_TIME = datetime(2027, 3, 1, tzinfo=UTC)

_Count = Annotated[int, msgspec.Meta(ge=0)]
_Probability = Annotated[float, msgspec.Meta(ge=0, le=1)]
_PositiveCount = Annotated[int, msgspec.Meta(ge=1)]


class ScenarioShift(msgspec.Struct, frozen=True):
    start_hour_utc: float
    duration_hours: float
    expert_count: int

    def __post_init__(self) -> None:
        Shift(*astuple(self))


class Absence(msgspec.Struct, frozen=True, omit_defaults=True):
    """Experts who do not work in these rounds. The federation is not told."""

    start_round: _Count
    round_count: _Count
    expert_count: _Count
    first_expert_index: _Count | None = None
    """By default, the absent experts are the first ones who would otherwise work."""


class ForgottenFrame(msgspec.Struct, frozen=True):
    """The site's first claim from `start_round` on. Its expert then leaves for `round_count`."""

    start_round: _Count
    round_count: _PositiveCount


class Outage(msgspec.Struct, frozen=True):
    """Neither the coordinator nor the site's own users reach its servers in these rounds."""

    start_round: _Count
    round_count: _Count


class ScenarioSite(msgspec.Struct, frozen=True, omit_defaults=True):
    """A site without `shifts` labels all day."""

    site: int
    name: str
    expert_count: _Count
    shifts: tuple[ScenarioShift, ...] = ()
    closed_weekdays: tuple[Weekday, ...] = ()
    """No shift starts on these UTC days."""
    absences: tuple[Absence, ...] = ()
    forgotten_frames: tuple[ForgottenFrame, ...] = ()
    outages: tuple[Outage, ...] = ()
    max_wait_hours: float | None = None
    """Makes the site optional."""
    declares_calendar: bool = True
    """If false, the federation knows only `expert_count`."""
    monthly_frame_count: _PositiveCount | None = None
    """The declared volume. By default it follows the size of the site's frame files."""
    hourly_label_capacity: _PositiveCount | None = None
    """The declared speed. Two experts are then on call, and together label at this rate."""
    works_in_sittings: bool = False
    """Each expert comes once or twice a day, whatever speed the site has declared."""

    def is_reachable(self, round_index: int) -> bool:
        return not any(
            0 <= round_index - outage.start_round < outage.round_count for outage in self.outages
        )

    def count_outage_rounds(self, round_count: int) -> int:
        return round_count - sum(map(self.is_reachable, range(round_count)))


class Arrival(msgspec.Struct, frozen=True):
    """The frame file at `path` is uploaded to `site` before round `round_index`."""

    round_index: _Count
    site: int
    path: str


class Scenario(msgspec.Struct, frozen=True, kw_only=True):
    """The content of `scenario.json`. Unknown fields are ignored."""

    format_version: Literal[1] = 1
    classes: tuple[str, ...]
    feature_count: _PositiveCount
    feature_names: tuple[str, ...] = ()
    """By default, the named feature columns of the first frame file."""
    start_time: datetime = DEFAULT_START_TIME
    round_seconds: _PositiveCount = 1800
    round_count: _PositiveCount = 48
    daily_label_budget: _PositiveCount = 2000
    max_labels_per_expert_per_day: _Count = 40
    label_error_rate: _Probability = 0.0
    work_probability: _Probability = 1.0
    """That an expert labels in a round of their shift. Below 1, they catch up in bursts."""
    forgotten_frame_rate: _Probability = 0.0
    """That an expert leaves a frame open for the rest of a day, and answers it on their return."""
    admission_hours: AdmissionHours = msgspec.UNSET
    sites: tuple[ScenarioSite, ...]
    arrival_schedule: tuple[Arrival, ...]
    label_imports: tuple[Arrival, ...] = ()
    """Files with `frame_id`, `label` and features, which an operator imports."""

    def get_round_time(self, round_index: int) -> float:
        """Return the Unix time at which round `round_index` starts."""
        start_time = self.start_time.replace(tzinfo=self.start_time.tzinfo or UTC)
        return start_time.timestamp() + round_index * self.round_seconds

    def declare_member(self, site: ScenarioSite, masking_key: str = "") -> Member:
        """Return what the federation file says about `site`."""
        member = Member(site.name, masking_key, expert_count=site.expert_count)
        if site.max_wait_hours is not None:
            member = replace(member, max_wait_hours=site.max_wait_hours)
        if not site.declares_calendar:
            return member
        shifts = site.shifts or [ScenarioShift(0.0, 24.0, site.expert_count)]
        working_count = min(site.expert_count, sum(shift.expert_count for shift in shifts))
        return replace(
            member,
            daily_label_capacity=working_count * self.max_labels_per_expert_per_day,
            shifts=tuple(Shift(*astuple(shift)) for shift in shifts),
            closed_weekdays=site.closed_weekdays,
            monthly_frame_count=site.monthly_frame_count,
            hourly_label_capacity=site.hourly_label_capacity,
        )


class LabeledSet(NamedTuple):
    """Float32 features and their class indices."""

    features: np.ndarray
    labels: np.ndarray


class Truth:
    """The true class of every frame. Only simulated experts and the baselines may look one up."""

    def __init__(self, directory: Path, class_count: int) -> None:
        with name_file_in_errors(directory / TRUTH_FILE_NAME) as path:
            chunks = list(read_chunks(path, ()))
            frame_ids = pa.concat_arrays([chunk.get_column("frame_id") for chunk in chunks])
            labels = pa.concat_arrays([chunk.get_column("label") for chunk in chunks])
            id_texts = convert_to_texts(frame_ids, "frame_id").fill_null("")
            order = pc.sort_indices(id_texts)
            self._ids, self._labels = (
                id_texts.take(order),
                _convert_labels(labels, class_count)[order],
            )
        self.id_type = frame_ids.type

    def get_label(self, frame_id: str) -> int:
        row = bisect.bisect_left(self._ids, frame_id, key=str)
        if row == len(self._ids) or str(self._ids[row]) != frame_id:
            raise InvalidInputError(f"{TRUTH_FILE_NAME} has no row for frame_id {frame_id!r}")
        return int(self._labels[row])

    def get_labels(self, frame_ids: pa.Array) -> np.ndarray:
        """A frame without a row counts as normal."""
        rows = np.asarray(pc.index_in(frame_ids, self._ids).fill_null(-1))
        return np.asarray(np.append(self._labels, 0)[rows])


def load_scenario(directory: Path) -> Scenario:
    """Read and validate `scenario.json` in `directory`."""
    with name_file_in_errors(directory / SCENARIO_FILE_NAME) as path:
        if not path.is_file():
            raise InvalidInputError("no such file; create a scenario with `fedlabel scenario`")
        scenario = msgspec.json.decode(path.read_text("utf-8-sig"), type=Scenario, strict=False)
        site_numbers = [site.site for site in scenario.sites]
        if len(set(site_numbers)) != len(site_numbers):
            raise InvalidInputError(f"site numbers must be unique, not {site_numbers}")
        for field in "arrival_schedule", "label_imports":
            for arrival in getattr(scenario, field):
                if arrival.site not in site_numbers:
                    raise InvalidInputError(f"{field} names the unknown site {arrival.site}")
                if not (directory / arrival.path).is_file():
                    raise InvalidInputError(f"{field} names the missing file {arrival.path!r}")
    scenario = _estimate_volumes(directory, scenario)
    if scenario.feature_names or not scenario.arrival_schedule:
        return scenario
    with name_file_in_errors(directory / scenario.arrival_schedule[0].path) as path:
        batches = read_frame_batches(path, scenario.feature_count)
        return replace(scenario, feature_names=next(map(list_unnumbered_names, batches), ()))


def _estimate_volumes(directory: Path, scenario: Scenario) -> Scenario:
    """Declare each site's volume to two digits. Only the ratios between sites have an effect."""
    byte_counts = Counter[int]()
    for arrival in scenario.arrival_schedule:
        byte_counts[arrival.site] += (directory / arrival.path).stat().st_size
    sites = []
    for site in scenario.sites:
        frame_count = math.ceil(float(f"{byte_counts[site.site] / scenario.feature_count / 4:.2g}"))
        sites.append(
            replace(site, monthly_frame_count=site.monthly_frame_count or frame_count or 1)
        )
    return replace(scenario, sites=tuple(sites))


def load_test_set(directory: Path, scenario: Scenario) -> LabeledSet | None:
    if not (directory / TEST_FILE_NAME).exists():
        return None
    with name_file_in_errors(directory / TEST_FILE_NAME) as path:
        batch, labels = read_table(path, feature_count=scenario.feature_count)
        batch = FeatureOrder(scenario.feature_names).align_batch(batch)
        return LabeledSet(batch.features, _convert_labels(labels, len(scenario.classes)))


def _convert_labels(column: pa.Array, class_count: int) -> np.ndarray:
    try:
        labels = np.asarray(column.cast(pa.int64()))
    except pa.ArrowException as error:
        raise InvalidInputError(
            f"column 'label' must hold integer indices into classes: {error}"
        ) from error
    is_valid = (labels >= 0) & (labels < class_count)
    if not is_valid.all():
        raise InvalidInputError(
            f"label {labels[~is_valid][0]} is not an index into the {class_count} classes"
        )
    return labels
