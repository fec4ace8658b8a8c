"""The named workloads of a schedule: their federations, rounds and operator actions."""

from typing import Literal, NamedTuple

from fedlabel.core.federation import SECONDS_PER_DAY, Federation, Member, Shift, TimingSettings
from fedlabel.tools.simulation.in_process import derive_masking_key

INITIAL_FRAME_COUNTS = {"large": 1500, "medium": 400, "small": 40}
_SHIFT_START_HOURS = {"large": 0, "medium": 6, "small": 12}
_SHIFT_HOURS = 12
_DAILY_CAPACITIES = {"large": 80, "medium": 200, "small": 20}

OperationName = Literal["join", "leave", "evict", "restore", "rebuild"]


class Variant(NamedTuple):
    round_count: int = 6
    round_seconds: int = SECONDS_PER_DAY // 4
    daily_label_budget: int = 400
    has_shifts: bool = False
    has_capacities: bool = False
    operations: tuple[OperationName, ...] = ()
    """One of them, drawn by the seed, runs at a random point of each round."""

    def create_member(self, name: str) -> Member:
        shift = Shift(_SHIFT_START_HOURS.get(name, 0), _SHIFT_HOURS, expert_count=1)
        return Member(
            name,
            derive_masking_key(name).public_key,
            daily_label_capacity=_DAILY_CAPACITIES.get(name) if self.has_capacities else None,
            shifts=(shift,) if self.has_shifts else (),
        )

    def create_federation(self) -> Federation:
        return Federation(
            classes=("normal", "defect"),
            feature_count=2,
            members=tuple(map(self.create_member, INITIAL_FRAME_COUNTS)),
            daily_label_budget=self.daily_label_budget,
            # Reply delays include unseeded jitter, which would make a schedule irreproducible.
            timing=TimingSettings(self.round_seconds, pool_reply_seconds=0, step_reply_seconds=0),
        )

    def is_staffed(self, site_name: str, time: float) -> bool:
        shift_hour = (time / 3600 - _SHIFT_START_HOURS.get(site_name, 0)) % 24
        return not self.has_shifts or shift_hour < _SHIFT_HOURS


VARIANTS = {
    "basic": Variant(round_count=3, round_seconds=SECONDS_PER_DAY // 2, daily_label_budget=200),
    "shifts": Variant(has_shifts=True),
    "capacities": Variant(has_capacities=True),
    "membership": Variant(operations=("join", "leave", "evict")),
    "restores": Variant(operations=("restore",)),
    "rebuilds": Variant(operations=("rebuild",)),
    "combined": Variant(
        round_count=8,
        has_shifts=True,
        has_capacities=True,
        operations=("join", "leave", "evict", "restore", "rebuild"),
    ),
}
