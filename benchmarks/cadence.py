"""Versions, use of the budget and the class limit of nine equal pools, in whole rounds.

Figures are for working days, from the second on. The smallest site holds all of one defect.

Usage: python -m benchmarks.cadence DAY_COUNT SEED_COUNT PROCESS_COUNT STRATEGY [STAFFING ...]
"""

import asyncio
import collections
import functools
import sys

import numpy as np
from msgspec.structs import replace

from fedlabel.learning.capacity import compute_site_days, compute_site_shares
from fedlabel.tools.audit.alliance import (
    CLASSES,
    ROUNDS_PER_DAY,
    StaffedAlliance,
    draw_frames,
    draw_ordinary_frames,
    parse_label,
)
from fedlabel.tools.audit.settings import PROFILE_SCENARIOS, add_absence, add_shifts, change_site
from fedlabel.tools.audit.statistics import run_trials

_FEATURE_COUNT = 48
_FIRST_FRAME_COUNT, _DAILY_FRAME_COUNT = 8000, 600
_RARE_SHARE = 0.1
_ABSENT_DAYS = range(7, 12)
_ON_CALL = PROFILE_SCENARIOS["on-call"]
SCENARIOS = PROFILE_SCENARIOS | {
    "around-the-clock": add_shifts(_ON_CALL, [0] * 9, duration_hours=24),
    "overlap": add_shifts(_ON_CALL, [6, 10] * 4 + [6]),
    "disjoint": add_shifts(_ON_CALL, [0, 8, 16] * 3),
    "absent": add_absence(_ON_CALL, 8, _ABSENT_DAYS),
    "false-on-call": change_site(_ON_CALL, 0, works_in_sittings=True),
}


def count_excess_batches(alliance, batches):
    """Count batches with more of one class than its limit plus the smallest site's margin."""
    picks = collections.defaultdict(list)
    for site in alliance.sites.values():
        for item in alliance.run(site.queue.list_assignments(limit=10**6))[0]:
            picks[item.round_index].append(parse_label(item.frame.frame_id))
    shares, excess_count, totals = compute_site_shares(alliance.federation), 0, np.zeros(2)
    for start, end in zip(batches, [*batches][1:], strict=False):
        forecasts = [release.forecast for release in batches[start].releases]
        labels = [label for index in range(start, end) for label in picks[index]]
        count = np.bincount(np.array(labels, int), minlength=len(CLASSES))[1:].max()
        limit = sum(item.exclusive_count for item in forecasts)
        margin = 3.1 * np.sqrt(sum(item.compute_loads(shares)[0] for item in forecasts))
        excess_count += count > limit + margin
        totals += count, limit
    return int(excess_count), totals


def measure_run(name, day_count, strategy, seed):
    generator, rows, batches = np.random.default_rng(seed), [], {}
    with asyncio.Runner() as runner:
        scenario = replace(SCENARIOS[name], feature_count=_FEATURE_COUNT)
        alliance = StaffedAlliance(scenario, seed, runner, strategy=strategy)
        sites = list(alliance.sites.values())
        for index in range(day_count * ROUNDS_PER_DAY):
            if index % ROUNDS_PER_DAY == 0:
                count = _DAILY_FRAME_COUNT if index else _FIRST_FRAME_COUNT
                for site in sites:
                    site.pool.ingest(draw_ordinary_frames(count, generator, _FEATURE_COUNT))
                labels = np.full(int(_RARE_SHARE * count), len(CLASSES) - 1)
                sites[0].pool.ingest(draw_frames(labels, generator, _FEATURE_COUNT))
            is_common = compute_site_days(alliance.federation, alliance.time, [alliance.time + 1])
            summary = alliance.run_period()
            batch = alliance.driver.log.state.batch
            batches[batch.first_round_index] = batch
            flags = is_common.all(), bool(summary.model_version), summary.releases_picks
            rows.append((*flags, alliance.label_counts[0], sum(alliance.label_counts[1:])))
        excess_count, class_totals = count_excess_batches(alliance, batches)
    days = np.arange(len(rows)) // ROUNDS_PER_DAY
    is_common, has_version, has_picks, first_labels, other_labels = np.array(rows).T
    is_counted = (days > 0) & (days % 7 < 5)
    working_days, common = is_counted.sum() / ROUNDS_PER_DAY, is_counted & (is_common > 0)
    result = {
        "versions_a_day": has_version[days > 0].sum() / working_days,
        "full_round_share": (has_version & has_picks)[common].sum() / max(1, common.sum()),
        "budget_share": (first_labels + other_labels)[days > 0].sum() / working_days / 2000,
        "excess_batches": excess_count,
        "batches": len(batches) - 1,
        "class_picks_to_limit": class_totals[0] / class_totals[1],
    }
    if name == "absent":
        usual_count = other_labels[is_counted & (days < 7)].sum() / 4
        result["others_share"] = other_labels[np.isin(days, _ABSENT_DAYS)].sum() / 5 / usual_count
        later = np.flatnonzero((days >= _ABSENT_DAYS.stop) & (has_version > 0))
        is_waiting = common & (days >= _ABSENT_DAYS.stop)
        result["working_days_to_version"] = is_waiting[: later[0]].sum() / 16 if len(later) else -1
    return result


def _measure_job(names, day_count, seed_count, strategy, index):
    name, seed = names[index // seed_count], index % seed_count
    result = measure_run(name, day_count, strategy, seed)
    print(
        name, strategy, seed, *(f"{key}={value:.3g}" for key, value in result.items()), flush=True
    )


def main(day_count, seed_count, process_count, strategy, *names):
    names, seed_count = names or list(SCENARIOS), int(seed_count)
    run_job = functools.partial(_measure_job, names, int(day_count), seed_count, strategy)
    run_trials(run_job, range(len(names) * seed_count), int(process_count))


if __name__ == "__main__":
    main(*sys.argv[1:])
