"""Models a day and use of the budget for nine equal pools, in the week from day 4.

Usage: python -m benchmarks.cadence [SEED_COUNT [PROCESS_COUNT]]
"""

import asyncio
import functools
import sys

import numpy as np
from msgspec.structs import replace

from fedlabel.tools.audit.alliance import (
    ROUNDS_PER_DAY,
    StaffedAlliance,
    create_scenario,
    draw_ordinary_frames,
)
from fedlabel.tools.audit.settings import add_shifts, change_site
from fedlabel.tools.audit.statistics import run_trials

_FIRST_ROUND, _DAY_COUNT = 3 * ROUNDS_PER_DAY, 7
_FRAMES_PER_SITE = 40_000
_CONTINUOUS = create_scenario([8, 10, 11, 12, 13, 14, 15, 17, 20])
_WEEKEND = {"closed_weekdays": ("sat", "sun")}
SCENARIOS = {
    "around the clock": _CONTINUOUS,
    "one shift": add_shifts(_CONTINUOUS, [6] * 9),
    "time zones": add_shifts(_CONTINUOUS, [0, 8, 16] * 3),
    "fast experts": replace(_CONTINUOUS, max_labels_per_expert_per_day=720),
    "weekend, 8 experts": change_site(_CONTINUOUS, 0, **_WEEKEND),
    "weekend, 13 experts": change_site(_CONTINUOUS, 4, **_WEEKEND),
    "17 labels each": replace(_CONTINUOUS, max_labels_per_expert_per_day=17),
}


def measure_week(name: str, seed: int) -> tuple[float, float, float]:
    """Return the models a day, the labeled share of the budget and the longest gap in hours."""
    generator, label_counts, version_rounds = np.random.default_rng(seed), [], []
    with asyncio.Runner() as runner:
        alliance = StaffedAlliance(SCENARIOS[name], seed, runner)
        for site in alliance.sites.values():
            site.pool.ingest(draw_ordinary_frames(_FRAMES_PER_SITE, generator))
        for round_count in _FIRST_ROUND, _DAY_COUNT * ROUNDS_PER_DAY:
            summaries = [alliance.run_period() for _ in range(round_count)]
            version_rounds += [item.round_index for item in summaries if item.model_version]
            counts = [runner.run(site.queue.get_counts()) for site in alliance.sites.values()]
            label_counts.append(sum(count.labeled_count for count in counts))
    rounds = np.array(version_rounds)
    return (
        np.count_nonzero(rounds >= _FIRST_ROUND) / _DAY_COUNT,
        (label_counts[1] - label_counts[0]) / _DAY_COUNT / alliance.federation.daily_label_budget,
        np.diff(rounds)[rounds[1:] >= _FIRST_ROUND].max() * 24 / ROUNDS_PER_DAY,
    )


def _measure_job(seed_count: int, index: int) -> tuple[float, float, float]:
    return measure_week(list(SCENARIOS)[index // seed_count], index % seed_count)


def main(seed_count: int = 3, process_count: int | None = None) -> None:
    jobs = range(len(SCENARIOS) * seed_count)
    results = run_trials(functools.partial(_measure_job, seed_count), jobs, process_count)
    print("| Staffing | Models a day | Budget labeled | Longest gap, hours |")
    for name, rows in zip(SCENARIOS, np.reshape(results, (-1, seed_count, 3)), strict=True):
        models, share, _ = rows.mean(axis=0)
        print(f"| {name} | {models:.2f} | {share:.1%} | {rows[:, 2].max():g} |")


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
