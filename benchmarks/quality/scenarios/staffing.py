"""The teams and calendars with which a scenario can run."""

from typing import Any, Literal, NamedTuple

import msgspec
import numpy as np

from fedlabel.tools.simulation.absences import add_ordinary_absences
from fedlabel.tools.simulation.profiles import PROFILES, apply_profile, compute_team_sizes
from fedlabel.tools.simulation.scenario import Scenario

ROUNDS_PER_DAY = 48
DAY_COUNT = 14
_ABSENCES = "+absences"
ABSENCE_STAFFINGS = tuple(name + _ABSENCES for name in ("rationed", "sittings", "on-call"))
MAIN_STAFFING = ABSENCE_STAFFINGS[0]
STAFFINGS = *ABSENCE_STAFFINGS, "on-call", "on-call-17", "all-day", "sittings", "rationed", "uneven"
"""`uneven` is a scenario's own `Staffing`. `all-day` is on call in three shifts, on every day."""
EXPERT_COUNT = 120
MAX_RANK_CORRELATION = 0.3
_SHIFT_HOURS = 8
_TIME_ZONE_START_HOURS = (7, 14, 0, 6, 16, 23, 8, 13, 3)
"""08:00 local time in Europe, the Americas and Asia, in UTC."""

Schedule = Literal["three_shifts", "day_shift", "time_zones"]


class Staffing(NamedTuple):
    """Teams of unequal size that do not follow the sizes of the sites' pools."""

    schedule: Schedule
    team_ratio: float
    """The largest team's size divided by the smallest's. Of nine teams, 2.5 gives 8 to 20 experts,
    5 gives 5 to 26, and 12 gives 3 to 34."""

    def create_sites(self, site_count: int, seed: int) -> list[dict[str, Any]]:
        """Return `sites` of `scenario.json`, for pools in descending order of size."""
        rng = np.random.default_rng([seed, site_count])
        team_sizes = np.array(compute_team_sizes(EXPERT_COUNT, site_count, self.team_ratio))
        ranks = indices = np.arange(site_count)
        while ranks[0] == 0 or abs(np.corrcoef(ranks, indices)[0, 1]) > MAX_RANK_CORRELATION:
            ranks = rng.permutation(site_count)
        start_hours = rng.permutation(_TIME_ZONE_START_HOURS[:site_count]).tolist()
        return [
            {
                "site": site,
                "name": f"site_{site}",
                "expert_count": team_size,
                "shifts": self.create_shifts(team_size, start_hours[site]),
            }
            for site, team_size in enumerate(team_sizes[ranks].tolist())
        ]

    def create_shifts(self, team_size: int, local_start_hour: int) -> list[dict[str, int]]:
        start_hours = {
            "three_shifts": [8, 16, 0],
            "day_shift": [7],
            "time_zones": [local_start_hour],
        }[self.schedule]
        crews = np.array_split(range(team_size), len(start_hours))
        return [
            {"start_hour_utc": hour, "duration_hours": _SHIFT_HOURS, "expert_count": len(crew)}
            for hour, crew in zip(start_hours, crews, strict=True)
        ]


def list_working_days(staffing: str, day_count: int) -> list[int]:
    """Return the indices of the working days among `day_count` days from a Monday."""
    has_weekends = staffing.removesuffix(_ABSENCES) in PROFILES
    return [day for day in range(day_count) if not has_weekends or day % 7 < 5]


def apply_staffing(document: dict[str, Any], staffing: str, seed: int = 0) -> dict[str, Any]:
    """Return `scenario.json` with other teams, and with at least `DAY_COUNT` working days."""
    if staffing in ABSENCE_STAFFINGS:
        document = apply_staffing(document, staffing.removesuffix(_ABSENCES))
        return msgspec.to_builtins(add_ordinary_absences(msgspec.convert(document, Scenario), seed))
    if staffing == "all-day":
        sites = apply_staffing(document, "on-call")["sites"]
        for site in sites:
            shifts = Staffing("three_shifts", 1).create_shifts(site["expert_count"], 0)
            site.update(shifts=shifts, closed_weekdays=[])
        return document | {"sites": sites}
    if staffing not in PROFILES:
        return document
    day_count = list_working_days(staffing, 2 * DAY_COUNT)[DAY_COUNT - 1] + 1
    round_count = max(document["round_count"], day_count * ROUNDS_PER_DAY)
    scenario = msgspec.convert(document | {"round_count": round_count}, Scenario)
    return msgspec.to_builtins(apply_profile(scenario, staffing))
