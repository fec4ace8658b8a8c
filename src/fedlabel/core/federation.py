"""The public settings that all members review and pin."""

import math
from typing import Literal

import msgspec

from fedlabel.errors import InvalidInputError

SECONDS_PER_DAY = 86_400
MIN_SITE_COUNT = 3
MAX_SITE_COUNT = 32
MAX_FEATURE_COUNT = 4096
MAX_CLASS_COUNT = 64
FIXED_SETTINGS = ("classes", "feature_count", "learner", "allocation", "privacy")

Allocation = Literal["global", "site-quota"]


def _check_range(name: str, value: float, minimum: float, maximum: float) -> None:
    if not (math.isfinite(value) and minimum <= value <= maximum):
        raise InvalidInputError(f"{name} must be between {minimum:g} and {maximum:g}, not {value}")


def _check_unique(name: str, values: list[str]) -> None:
    if "" in values or len(set(values)) != len(values):
        raise InvalidInputError(f"{name} must be non-empty and unique, not {values}")


class _Settings(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    pass


class Shift(_Settings, frozen=True):
    """A daily period in which `expert_count` experts label."""

    start_hour_utc: float
    duration_hours: float
    expert_count: int

    def __post_init__(self) -> None:
        _check_range("start_hour_utc", self.start_hour_utc, 0, 24)
        _check_range("duration_hours", self.duration_hours, 0.01, 24)
        _check_range("expert_count", self.expert_count, 0, 100_000)


class Member(_Settings, frozen=True):
    """One site. No `shifts` means all day, and no `daily_label_capacity` means no limit."""

    name: str
    masking_key: str
    """The X25519 public key in Base64."""
    ca_certificate: str = ""
    """The site's certificate authority in PEM."""
    expert_count: int = 1
    daily_label_capacity: int | None = None
    shifts: tuple[Shift, ...] = ()

    def __post_init__(self) -> None:
        _check_range("expert_count", self.expert_count, 0, 100_000)
        _check_range("daily_label_capacity", self.daily_label_capacity or 0, 0, 1e9)


class PrivacySettings(_Settings, frozen=True):
    """The lifetime cap of each unit. It cannot change after the first round."""

    epsilon: float = 8.0
    delta: float = 1e-6
    max_colluder_count: int = 2
    unit_lifetime_days: float = 30.0
    shift_defence: bool = True
    capacity_defence: bool = True
    """Both defences are described in `fedlabel.services.protocol.shifts`."""

    def __post_init__(self) -> None:
        _check_range("epsilon", self.epsilon, 0.1, 1000)
        _check_range("delta", self.delta, 1e-12, 1e-3)
        _check_range("max_colluder_count", self.max_colluder_count, 1, MAX_SITE_COUNT - 2)
        _check_range("unit_lifetime_days", self.unit_lifetime_days, 0.01, 3660)


class TimingSettings(_Settings, frozen=True):
    """The schedule, the scoring deadline and the reply delays that hide a site's workload."""

    round_seconds: int = 1800
    manual_rounds: bool = False
    scoring_deadline_seconds: float = 60.0
    pool_reply_seconds: float = 0.5
    """A step that reads the pool is answered after this time, doubled as often as needed."""
    step_reply_seconds: float = 0.025
    """The same for every other step. Zero disables a delay."""

    def __post_init__(self) -> None:
        _check_range("round_seconds", self.round_seconds, 1, SECONDS_PER_DAY)
        _check_range("scoring_deadline_seconds", self.scoring_deadline_seconds, 0.01, 86_400)
        _check_range("pool_reply_seconds", self.pool_reply_seconds, 0, 600)
        _check_range("step_reply_seconds", self.step_reply_seconds, 0, 600)


class CoordinatorSettings(_Settings, frozen=True):
    """Where sites connect with mutual TLS, and the authority that they trust there."""

    urls: tuple[str, ...] = ()
    ca_certificate: str = ""


class Federation(_Settings, frozen=True):
    """The content of the federation file. Class 0 is the normal class."""

    classes: tuple[str, ...]
    feature_count: int
    members: tuple[Member, ...]
    feature_names: tuple[str, ...] = ()
    """The model's inputs, for files with named columns. They can be set later, but not changed."""
    daily_label_budget: int = 2000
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
    format_version: Literal[1] = 1

    def __post_init__(self) -> None:
        _check_range("the number of sites", len(self.members), MIN_SITE_COUNT, MAX_SITE_COUNT)
        _check_range("the number of classes", len(self.classes), 2, MAX_CLASS_COUNT)
        _check_range("feature_count", self.feature_count, 1, MAX_FEATURE_COUNT)
        _check_range("daily_label_budget", self.daily_label_budget, 1, 1_000_000)
        _check_unique("class names", list(self.classes))
        _check_unique("feature_names", list(self.feature_names))
        if len(self.feature_names) not in (0, self.feature_count):
            raise InvalidInputError(
                f"feature_names has {len(self.feature_names)} names, "
                f"but feature_count is {self.feature_count}"
            )
        _check_unique("site names", list(self.site_names))
        _check_unique("masking keys", [member.masking_key for member in self.members])

    @property
    def site_names(self) -> tuple[str, ...]:
        return tuple(member.name for member in self.members)

    @property
    def honest_site_count(self) -> int:
        """The number of sites whose noise must suffice. At most `sites - 2` sites collude."""
        return max(2, len(self.members) - self.privacy.max_colluder_count)

    def can_replace(self, previous: "Federation | None") -> bool:
        """Return whether this federation keeps the settings that the first round fixed."""
        if previous is None:
            return True
        return previous.feature_names in ((), self.feature_names) and all(
            getattr(self, name) == getattr(previous, name) for name in FIXED_SETTINGS
        )

    def get_member(self, name: str) -> Member:
        for member in self.members:
            if member.name == name:
                return member
        raise InvalidInputError(f"site {name!r} is not a member of the federation")
