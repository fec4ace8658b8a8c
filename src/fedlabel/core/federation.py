"""The public settings that all members review and pin."""

import datetime
import functools
import math
import re
from collections.abc import Collection
from typing import Literal, TypeAlias, get_args

import msgspec
from msgspec.structs import replace

from fedlabel.errors import InvalidInputError

SECONDS_PER_DAY = 86_400
_LEAD_SECONDS = 15
_MANUAL_REQUEST_QUOTA = 20
EPOCH_DATE = datetime.date(1970, 1, 1)
MIN_SITE_COUNT = 3
MAX_SITE_COUNT = 128
MAX_FEATURE_COUNT = 4096
MAX_CLASS_COUNT = 64
MAX_WAIT_HOURS = 720
FIXED_SETTINGS = ("feature_count", "learner", "allocation", "privacy")

AdmissionHours: TypeAlias = Literal[1, 2, 3, 4, 6, 8, 12] | msgspec.UnsetType
Allocation = Literal["global", "site-quota"]
Weekday = Literal["mon", "tue", "wed", "thu", "fri", "sat", "sun"]
WEEKDAYS: tuple[Weekday, ...] = get_args(Weekday)


def _check_range(name: str, value: float, minimum: float, maximum: float) -> None:
    if not (math.isfinite(value) and minimum <= value <= maximum):
        raise InvalidInputError(f"{name} must be between {minimum:g} and {maximum:g}, not {value}")


def _check_unique(name: str, values: list[str]) -> None:
    if "" in values or len(set(values)) != len(values):
        raise InvalidInputError(f"{name} must be non-empty and unique, not {values}")


class _Settings(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    pass


class Shift(_Settings, frozen=True):
    """A period in which `expert_count` experts label. It starts on each of `weekdays`."""

    start_hour_utc: float | None = None
    duration_hours: float = 8.0
    expert_count: int = 1
    start_hour: float | None = None
    """In the site's `time_zone`. It replaces `start_hour_utc`."""
    weekdays: tuple[Weekday, ...] = WEEKDAYS

    def __post_init__(self) -> None:
        if (self.start_hour is None) == (self.start_hour_utc is None):
            raise InvalidInputError("a shift must set either start_hour or start_hour_utc")
        _check_range("a shift's start hour", self.start_hour or self.start_hour_utc or 0, 0, 24)
        _check_range("duration_hours", self.duration_hours, 0.01, 24)
        _check_range("expert_count", self.expert_count, 0, 100_000)


class Member(_Settings, frozen=True):
    """One site and its calendar. Without `shifts`, it labels for 8 unknown hours of each day."""

    name: str
    masking_key: str
    """The X25519 public key in Base64."""
    ca_certificate: str = ""
    """The site's certificate authority in PEM."""
    expert_count: int = 1
    daily_label_capacity: int | None = None
    """The labels of a full working day. The default is 40 for each expert."""
    shifts: tuple[Shift, ...] = ()
    time_zone: str = "UTC"
    closed_weekdays: tuple[Weekday, ...] = ()
    closed_dates: tuple[datetime.date, ...] = ()
    monthly_frame_count: int | None = None
    """The approximate volume. The default is the mean of the sites that declare one."""
    hourly_label_capacity: int | None = None
    """The labels of one hour of the shifts, if experts start within 10 minutes of a release."""
    frame_seconds: float | None = None
    """The time between an expert's claims. It should cover the labeling of a defect."""
    max_wait_hours: float | msgspec.UnsetType = msgspec.UNSET
    """Makes the site optional: the alliance waits this long for it, and its defects can show."""

    def __post_init__(self) -> None:
        _check_range("max_wait_hours", self.max_wait_hours or 0, 0, MAX_WAIT_HOURS)
        _check_range("expert_count", self.expert_count, 0, 100_000)
        _check_range("daily_label_capacity", self.daily_label_capacity or 0, 0, 1e9)
        if self.hourly_label_capacity is not None:
            _check_range("hourly_label_capacity", self.hourly_label_capacity, 1, 1e9)
        if self.frame_seconds is not None:
            _check_range("frame_seconds", self.frame_seconds, 0.001, 3600)
        _check_range("monthly_frame_count", self.monthly_frame_count or 0, 0, 1e12)
        _check_range("the number of shifts", len(self.shifts), 0, 200)

    @property
    def has_experts(self) -> bool:
        """A site without experts has no eligible units, in any query over the pool."""
        return self.expert_count > 0 and self.daily_label_capacity != 0

    @property
    def max_wait_seconds(self) -> int | None:
        """`None` for a required site."""
        hours = self.max_wait_hours
        return None if hours is msgspec.UNSET else round(3600 * hours)

    @property
    def is_optional(self) -> bool:
        return self.max_wait_hours is not msgspec.UNSET

    def is_closed(self, date: datetime.date) -> bool:
        weekday = WEEKDAYS[date.weekday()]
        has_shift = not self.shifts or any(weekday in shift.weekdays for shift in self.shifts)
        return not has_shift or weekday in self.closed_weekdays or date in self.closed_dates


class PrivacySettings(_Settings, frozen=True):
    """The lifetime cap of each unit. It cannot change after the first round."""

    epsilon: float = 8.0
    delta: float = 1e-6
    max_colluder_count: int = 2
    unit_lifetime_days: float = 30.0
    accounting: Literal["gaussian"] | msgspec.UnsetType = msgspec.UNSET
    """Unset, it is Renyi accounting, which also covers the geometric noise of earlier releases."""

    def __post_init__(self) -> None:
        _check_range("epsilon", self.epsilon, 0.1, 1000)
        _check_range("delta", self.delta, 1e-12, 1e-3)
        _check_range("max_colluder_count", self.max_colluder_count, 1, MAX_SITE_COUNT - 2)
        _check_range("unit_lifetime_days", self.unit_lifetime_days, 0.01, 3660)


DEFAULT_PRIVACY = PrivacySettings(accounting="gaussian")
"""Of a new federation."""


class TimingSettings(_Settings, frozen=True):
    """The schedule, the scoring deadline and the reply delays that hide a site's workload."""

    round_seconds: int = 1800
    manual_rounds: bool = False
    """Rounds run on request, with no padded slots and no timing protection. For trials only."""
    admission_days: int = 1
    """Uploads enter the pool together, at intervals of at least this many UTC days."""
    # Off by default: calendars do not say when sites upload, and a cohort of a few hours rules out
    # a site that uploads nightly. Set it if all upload as they capture. See journal/admission.md.
    admission_hours: AdmissionHours = msgspec.UNSET
    """On common working days, uploads also enter at each multiple of this many UTC hours."""
    scoring_deadline_seconds: float = 60.0
    pool_reply_seconds: float = 0.5
    """A step that reads the pool is answered after this time, doubled as often as needed."""
    step_reply_seconds: float = 0.025
    """The same for every other step. Zero disables a delay."""
    max_hold_factor: float = 8.0
    """Caps the factor of the holds of scheduled rounds. Below 1, it weakens their protection."""

    def __post_init__(self) -> None:
        _check_range("round_seconds", self.round_seconds, 1, SECONDS_PER_DAY)
        _check_range("admission_days", self.admission_days, 1, 1 if self.admission_hours else 28)
        _check_range("scoring_deadline_seconds", self.scoring_deadline_seconds, 0.01, 86_400)
        _check_range("pool_reply_seconds", self.pool_reply_seconds, 0, 600)
        _check_range("step_reply_seconds", self.step_reply_seconds, 0, 600)
        _check_range("max_hold_factor", self.max_hold_factor, 0, 8)

    @property
    def has_planned_holds(self) -> bool:
        return self.step_reply_seconds > 0 and self.max_hold_factor > 0 and not self.manual_rounds

    @property
    def lead_seconds(self) -> int:
        """A scheduled round starts this long before its tick, so that most holds precede it."""
        return min(_LEAD_SECONDS, self.round_seconds // 4) * self.has_planned_holds

    @property
    def max_lead_seconds(self) -> int:
        """It exceeds `lead_seconds`, because the coordinator's clock may be ahead."""
        return self.lead_seconds * 4 // 3

    def get_round_time(self, time: float) -> int:
        """Return the next tick if a round at `time` leads up to it, and else `time`."""
        remaining_seconds = -int(time) % self.round_seconds
        return int(time) + remaining_seconds * (remaining_seconds <= self.max_lead_seconds)

    @property
    def admission_seconds(self) -> int:
        return 3600 * (self.admission_hours or 24) * self.admission_days

    def get_admission_period(self, time: float) -> int:
        return int(time // self.admission_seconds)


class ExtractorSettings(_Settings, frozen=True):
    """The ONNX model and the preprocessing with which every site computes features from images."""

    sha256: str
    image_size: tuple[int, int] = (224, 224)
    """The width and height of the model's input."""
    channel_means: tuple[float, float, float] = (0.485, 0.456, 0.406)
    channel_deviations: tuple[float, float, float] = (0.229, 0.224, 0.225)
    value_range: tuple[float, float] | None = None
    """The radiometric values that become 0 and 1. The default is each image's own range."""

    def __post_init__(self) -> None:
        if not re.fullmatch("[0-9a-f]{64}", self.sha256):
            raise InvalidInputError(f"sha256 must be 64 hexadecimal digits, not {self.sha256!r}")
        for length in self.image_size:
            _check_range("image_size", length, 1, 2048)
        for mean, deviation in zip(self.channel_means, self.channel_deviations, strict=True):
            _check_range("channel_means", mean, -1, 1)
            _check_range("channel_deviations", deviation, 1e-3, 10)
        if self.value_range is not None:
            low, high = self.value_range
            _check_range("the width of value_range", high - low, 1e-6, 1e12)


class CoordinatorSettings(_Settings, frozen=True):
    """Where sites connect with mutual TLS, and the authority that they trust there."""

    urls: tuple[str, ...] = ()
    ca_certificate: str = ""


class Federation(_Settings, frozen=True, dict=True):
    """The content of the federation file. Class 0 is the normal class."""

    classes: tuple[str, ...]
    feature_count: int
    members: tuple[Member, ...]
    feature_names: tuple[str, ...] = ()
    """The model's inputs, for files with named columns. They can be set later, but not changed."""
    daily_label_budget: int = 2000
    max_exclusive_share: float = 0.01
    """Every site has slots for its usual share of a batch, plus at least this share of it."""
    strategy: str = "default"
    learner: str = "default"
    # "site-quota" is the baseline of published federated methods. Its local top-k is outside the
    # privacy argument, so only simulations may set it. See journal/replicated-log.md.
    allocation: Allocation = "global"
    privacy: PrivacySettings = PrivacySettings()
    timing: TimingSettings = TimingSettings()
    coordinator: CoordinatorSettings = CoordinatorSettings()
    evicted_sites: tuple[str, ...] = ()
    """Former members that are permanently unreachable, and leave without a final training round."""
    extractor: ExtractorSettings | None = None
    """It can be set later, but not changed."""
    suspended_sites: tuple[str, ...] = ()
    """Members that take no part in rounds for now, and keep their data and their ledger."""
    former_class_names: dict[str, str] = {}
    """The current name of each renamed class."""
    learner_options: dict[str, float] = {}
    # Off by default: every site pays for it with blank turns, used or not. It is equal at all
    # sites, or extra labels would rule some out. See journal/operator-picks.md.
    daily_request_quota: int | msgspec.UnsetType = msgspec.UNSET
    """The packs that each site's operators may put before its experts in a day."""
    format_version: Literal[3] = 3
    unreachable_sites: tuple[str, ...] | msgspec.UnsetType = msgspec.UNSET
    """Those of `suspended_sites` that leave without a final training round."""

    def __hash__(self) -> int:
        return self._hash

    @functools.cached_property
    def _hash(self) -> int:
        return hash((self.classes, self.members))

    def __post_init__(self) -> None:
        _check_range("the number of sites", len(self.members), MIN_SITE_COUNT, MAX_SITE_COUNT)
        _check_range("the number of classes", len(self.classes), 2, MAX_CLASS_COUNT)
        _check_range("feature_count", self.feature_count, 1, MAX_FEATURE_COUNT)
        _check_range("daily_label_budget", self.daily_label_budget, 1, 1_000_000)
        _check_range("daily_request_quota", self.request_quota, 0, 100)
        _check_range("max_exclusive_share", self.max_exclusive_share, 0.001, 1)
        _check_unique("class names", list(self.classes))
        _check_unique("feature_names", list(self.feature_names))
        if len(self.feature_names) not in (0, self.feature_count):
            raise InvalidInputError(
                f"feature_names has {len(self.feature_names)} names, "
                f"but feature_count is {self.feature_count}"
            )
        if not set(self.suspended_sites) <= set(self.site_names):
            raise InvalidInputError(f"suspended_sites {self.suspended_sites} must be members")
        active_count = len(self.members) - len(set(self.suspended_sites))
        _check_range("the number of active sites", active_count, MIN_SITE_COUNT, MAX_SITE_COUNT)
        if not set(self.unreachable_sites or ()) <= set(self.suspended_sites):
            raise InvalidInputError(
                f"unreachable_sites {self.unreachable_sites} must also be in suspended_sites"
            )
        self._check_required_count(active_count)
        if not set(self.evicted_sites).isdisjoint(self.site_names):
            raise InvalidInputError(f"evicted_sites {self.evicted_sites} must not be members")
        if not set(self.former_class_names.values()) <= set(self.classes):
            raise InvalidInputError("former_class_names must map to names in classes")
        if self.timing.admission_hours and not self._has_common_hours():
            raise InvalidInputError(
                "admission_hours requires that all required sites with experts declare shifts "
                "with the same hours and time_zone"
            )
        _check_unique("site names", list(self.site_names))
        _check_unique("masking keys", [member.masking_key for member in self.members])

    def _check_required_count(self, active_count: int) -> None:
        """Two honest sites are in every sum, whichever optional sites a coordinator omits."""
        count, min_count = len(self.required_site_names), self.privacy.max_colluder_count + 2
        if count < min(active_count, min_count):
            raise InvalidInputError(
                f"with optional sites, at least {min_count} active sites (max_colluder_count + 2) "
                f"must be required, not {count}; remove max_wait_hours from {min_count - count} "
                "more, or from all"
            )

    @functools.cached_property
    def required_site_names(self) -> tuple[str, ...]:
        """The sites that every round needs."""
        names = (site.name for site in self.members if not site.is_optional)
        return tuple(name for name in names if name not in self.suspended_sites)

    @functools.cached_property
    def pacing_members(self) -> tuple[Member, ...]:
        """The teams whose calendars and sizes shape the batches: the required ones, if any."""
        members = self.staffed_members
        return tuple(member for member in members if not member.is_optional) or members

    @property
    def dropped_sites(self) -> tuple[str, ...]:
        """The sites for which not even an open round waits."""
        return self.evicted_sites + (self.unreachable_sites or ())

    @functools.cached_property
    def site_names(self) -> tuple[str, ...]:
        return tuple(member.name for member in self.members)

    @functools.cached_property
    def staffed_members(self) -> tuple[Member, ...]:
        return tuple(member for member in self.members if member.has_experts)

    @property
    def request_quota(self) -> int:
        if self.daily_request_quota is msgspec.UNSET:
            return _MANUAL_REQUEST_QUOTA * self.timing.manual_rounds
        return self.daily_request_quota

    @property
    def honest_site_count(self) -> int:
        """The number of sites whose noise must suffice. At most `sites - 2` sites collude."""
        return self.count_honest_sites(len(self.members))

    def count_honest_sites(self, site_count: int) -> int:
        return max(2, site_count - self.privacy.max_colluder_count)

    def find_next_admission_period(self, period: int) -> int:
        """Return the first admission period after `period` that starts with new uploads.

        Each cohort must hold the same share of every site's week, or a defect's count in it would
        show the holder's calendar. So a week in which closed days differ is admitted whole.
        """
        day_length = max(SECONDS_PER_DAY // self.timing.admission_seconds, 1)
        day = period // day_length
        if self.timing.admission_days > 1 or self._is_common_working_day(day):
            return period + 1
        while (day + 1) % 7 and not self._is_common_working_day(day + 1):
            day += 1
        return (day + 1) * day_length + bool((day + 1) % 7)

    def _is_common_working_day(self, day: int) -> bool:
        """Return whether all sites work on `day`, and close on the same days of its week."""
        dates = [EPOCH_DATE + datetime.timedelta(day // 7 * 7 + index) for index in range(7)]
        weeks = {tuple(map(member.is_closed, dates)) for member in self.pacing_members}
        return len(weeks) <= 1 and not any(week[day % 7] for week in weeks)

    def _has_common_hours(self) -> bool:
        schedules = {
            frozenset((site.time_zone, replace(shift, expert_count=0)) for shift in site.shifts)
            for site in self.pacing_members
        }
        return len(schedules) <= 1 and all(schedules)

    def can_replace(self, previous: "Federation | None") -> bool:
        """Return whether the fixed settings are kept. Classes may be renamed or appended."""
        if previous is None:
            return True
        return (
            self.starts_with_classes(previous.classes)
            and previous.extractor in (None, self.extractor)
            and previous.feature_names in ((), self.feature_names)
            and all(getattr(self, name) == getattr(previous, name) for name in FIXED_SETTINGS)
        )

    def starts_with_classes(self, names: tuple[str, ...]) -> bool:
        """Return whether `names`, which may be former names, keep their indexes."""
        current_names = tuple(self.former_class_names.get(name, name) for name in names)
        return self.classes[: len(names)] in (current_names, names)

    def select_active(self, leaving_members: tuple[Member, ...] = ()) -> "Federation":
        """Return the federation of a round: with `leaving_members`, and no suspended site."""
        members = tuple(site for site in self.members if site.name not in self.suspended_sites)
        members += leaving_members
        return replace(self, members=members, suspended_sites=(), unreachable_sites=msgspec.UNSET)

    def omit_sites(self, names: Collection[str]) -> "Federation":
        members = tuple(site for site in self.members if site.name not in names)
        return replace(self, members=members) if names else self

    def copy_classes(self, source: "Federation") -> "Federation":
        return replace(self, classes=source.classes, former_class_names=source.former_class_names)

    def get_class_index(self, name: str) -> int:
        name = name if name in self.classes else self.former_class_names.get(name, name)
        if name not in self.classes:
            raise InvalidInputError(f"label {name!r} is not one of {list(self.classes)}")
        return self.classes.index(name)

    def get_member(self, name: str) -> Member:
        for member in self.members:
            if member.name == name:
                return member
        raise InvalidInputError(f"site {name!r} is not a member of the federation")
