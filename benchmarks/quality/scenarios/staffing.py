"""Teams of unequal size that do not follow the sizes of the sites' pools."""

from typing import Any, Literal, NamedTuple

import numpy as np

ROUNDS_PER_DAY = 48
DAY_COUNT = 14
EXPERT_COUNT = 120
MAX_RANK_CORRELATION = 0.3
_SHIFT_HOURS = 8
_TIME_ZONE_START_HOURS = (7, 14, 0, 6, 16, 23, 8, 13, 3)
"""08:00 local time in Europe, the Americas and Asia, in UTC."""

Schedule = Literal["three_shifts", "day_shift", "time_zones"]


class Staffing(NamedTuple):
    schedule: Schedule
    team_ratio: float
    """The largest team's size divided by the smallest's. Of nine teams, 2.5 gives 8 to 20 experts,
    5 gives 5 to 26, and 12 gives 3 to 34."""

    def create_sites(self, site_count: int, seed: int) -> list[dict[str, Any]]:
        """Return `sites` of `scenario.json`, for pools in descending order of size."""
        rng = np.random.default_rng([seed, site_count])
        bounds = np.cumsum(np.geomspace(self.team_ratio, 1, site_count))
        team_sizes = np.diff(np.rint(EXPERT_COUNT * bounds / bounds[-1]), prepend=0).astype(int)
        ranks = indices = np.arange(site_count)
        while ranks[0] == 0 or abs(np.corrcoef(ranks, indices)[0, 1]) > MAX_RANK_CORRELATION:
            ranks = rng.permutation(site_count)
        start_hours = rng.permutation(_TIME_ZONE_START_HOURS[:site_count]).tolist()
        return [
            {
                "site": site,
                "name": f"site_{site}",
                "expert_count": team_size,
                "shifts": self._create_shifts(team_size, start_hours[site]),
            }
            for site, team_size in enumerate(team_sizes[ranks].tolist())
        ]

    def _create_shifts(self, team_size: int, local_start_hour: int) -> list[dict[str, int]]:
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
