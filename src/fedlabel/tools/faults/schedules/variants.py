"""The named workloads of a schedule: their federations, rounds and operator actions."""

import functools
from typing import Literal, NamedTuple

import msgspec

from fedlabel.core.federation import (
    SECONDS_PER_DAY,
    Federation,
    Member,
    PrivacySettings,
    Shift,
    TimingSettings,
)
from fedlabel.tools.faults.site_workload import is_in_shift
from fedlabel.tools.simulation.in_process import derive_masking_key

INITIAL_FRAME_COUNTS = {"large": 1500, "medium": 400, "small": 40}
_WAIT_HOURS = {"remote": 1, "distant": 12}
_SHIFT_START_HOURS = {"large": 0, "medium": 6, "small": 12}
_SHIFT_HOURS = 12
_HOURLY_CAPACITY = 240
_DAILY_CAPACITIES = {"large": 80, "medium": 200, "small": 60}

OperationName = Literal[
    "none",
    "join",
    "leave",
    "evict",
    "restore",
    "rebuild",
    "import",
    "cancel",
    "absence",
    "skew",
    "class",
    "suspend",
]


class Variant(NamedTuple):
    round_count: int = 5
    round_seconds: int = SECONDS_PER_DAY
    daily_label_budget: int = 200
    has_shifts: bool = False
    has_capacities: bool = False
    is_on_call: bool = False
    operations: tuple[OperationName, ...] = ()
    """One of them, drawn by the seed, runs at a random point of each round."""
    clock_error_seconds: int = -3 * SECONDS_PER_DAY
    """What a "skew" adds to all clocks, until the next one."""
    has_optional_sites: bool = False
    """Adds a fourth required site, and two optional ones with outages. A joiner is optional too."""

    @property
    def timeout_seconds(self) -> float:
        """Of the virtual time of a whole schedule."""
        return 900 if self.has_optional_sites else 300

    def _list_shifts(self, name: str) -> tuple[Shift, ...]:
        if self.is_on_call:
            return (Shift(0, 24, expert_count=4),)
        shift = Shift(_SHIFT_START_HOURS.get(name, 0), _SHIFT_HOURS, expert_count=4)
        return (shift,) if self.has_shifts else ()

    def create_member(self, name: str) -> Member:
        is_optional = self.has_optional_sites and name not in (*INITIAL_FRAME_COUNTS, "fourth")
        return Member(
            name,
            derive_masking_key(name).public_key,
            expert_count=4,
            monthly_frame_count=INITIAL_FRAME_COUNTS.get(name),
            daily_label_capacity=_DAILY_CAPACITIES.get(name) if self.has_capacities else None,
            shifts=self._list_shifts(name),
            hourly_label_capacity=_HOURLY_CAPACITY if self.is_on_call else None,
            max_wait_hours=_WAIT_HOURS.get(name, 0) if is_optional else msgspec.UNSET,
        )

    def create_federation(self) -> Federation:
        extra_names = ("fourth", *_WAIT_HOURS) if self.has_optional_sites else ()
        return Federation(
            classes=("normal", "defect"),
            feature_count=2,
            members=tuple(map(self.create_member, (*INITIAL_FRAME_COUNTS, *extra_names))),
            privacy=PrivacySettings(max_colluder_count=1 if extra_names else 2),
            daily_label_budget=self.daily_label_budget,
            # Reply delays include unseeded jitter, which would make a schedule irreproducible.
            timing=TimingSettings(self.round_seconds, pool_reply_seconds=0, step_reply_seconds=0),
        )

    def is_staffed(self, site_name: str, time: float) -> bool:
        return is_in_shift(self._list_shifts(site_name), time)


_create_optional_variant = functools.partial(
    Variant, 9, SECONDS_PER_DAY // 3, 300, has_optional_sites=True
)

VARIANTS = {
    "basic": Variant(round_count=3),
    "shifts": Variant(has_shifts=True),
    "capacities": Variant(has_capacities=True),
    "membership": Variant(operations=("join", "leave", "evict")),
    "restores": Variant(operations=("restore",)),
    "rebuilds": Variant(operations=("rebuild",)),
    "imports": Variant(operations=("import", "import", "cancel")),
    "backlogs": Variant(8, SECONDS_PER_DAY // 3, operations=("absence",)),
    "clocks": Variant(8, SECONDS_PER_DAY // 4, operations=("skew",)),
    "late-clocks": Variant(
        8, SECONDS_PER_DAY // 4, operations=("skew",), clock_error_seconds=-SECONDS_PER_DAY
    ),
    "blanks": Variant(
        round_count=8,
        round_seconds=SECONDS_PER_DAY // 4,
        daily_label_budget=400,
        is_on_call=True,
        operations=("join", "leave", "evict", "restore", "rebuild", "cancel", "absence", "skew"),
    ),
    "combined": Variant(
        round_count=7,
        has_shifts=True,
        has_capacities=True,
        operations=("join", "leave", "evict", "restore", "rebuild"),
    ),
    "outages": _create_optional_variant(operations=("none", "import", "cancel")),
    "outage-restores": _create_optional_variant(operations=("restore", "restore", "rebuild")),
    "outage-membership": _create_optional_variant(
        operations=("join", "leave", "evict", "class", "suspend", "suspend")
    ),
}
