"""How often the barrier's outcomes depend on whether the smallest site holds a defect.

The planner, the pacing, the barrier and the simulated experts are the real ones. The learner is
replaced by Poisson pick counts, so a week takes about a second. The other sites are never late,
which hides nothing. The defect is learned all week, with CLASS_COUNT picks a day if they fit.

Usage: python -m benchmarks.barrier_model WEEK_COUNT CLASS_COUNT PROCESS_COUNT [SETTING ...]
"""

import collections
import functools
import sys

import numpy as np
from msgspec.structs import replace

from fedlabel.core.batches import Batch, Budget, OpenedCount, Release
from fedlabel.core.federation import SECONDS_PER_DAY
from fedlabel.core.mechanisms.barrier import draw_wait
from fedlabel.core.mechanisms.reservation import Forecast
from fedlabel.core.state import PublicState
from fedlabel.learning import batching, pacing
from fedlabel.services.site import progress
from fedlabel.services.site.assignments import Assignment
from fedlabel.storage.store.memory import MemoryStore
from fedlabel.tools.audit.alliance import ROUNDS_PER_DAY, parse_label
from fedlabel.tools.audit.settings import SETTINGS, add_absence, add_shifts, change_site
from fedlabel.tools.audit.statistics import run_trials
from fedlabel.tools.simulation.engine import Claim, SimulationOptions
from fedlabel.tools.simulation.in_process_engine import create_federation, run_coroutine
from fedlabel.tools.simulation.scenario import Absence
from fedlabel.tools.simulation.seeded_noise import SeededNoise
from fedlabel.tools.simulation.staff import SiteStaff

_PLAN_ERROR = 0.08
_MIN_COUNT_SHARE = 0.5


def set_pool_share(scenario, share):
    """Give the first site `share` of all frames, and the others equal parts of the rest."""
    counts = [share, *[(1 - share) / 8] * 8]
    pairs = zip(scenario.sites, counts, strict=True)
    sites = tuple(replace(site, monthly_frame_count=int(1e6 * count)) for site, count in pairs)
    return replace(scenario, sites=sites)


def add_absent_day(scenario, expert_count, start_day):
    """`start_day` counts from the 00:00 UTC before the first round."""
    start_round = int(start_day * ROUNDS_PER_DAY) - 2 * scenario.start_time.hour
    return change_site(scenario, 0, absences=(Absence(start_round, ROUNDS_PER_DAY, expert_count),))


SCENARIOS = {name: setting.scenario for name, setting in SETTINGS.items()}
for _name in "on-call", "sittings", "rationed":
    _scenario = SCENARIOS[_name]
    _largest_first = replace(_scenario, sites=(*_scenario.sites[1:], _scenario.sites[0]))
    SCENARIOS[f"{_name}-large-pool"] = set_pool_share(_largest_first, 0.27)
    SCENARIOS[f"{_name}-small-pool"] = set_pool_share(_scenario, 0.027)
    for _count in 1, 2, 6, 8:
        SCENARIOS[f"{_name}-sick-{_count}"] = add_absence(_scenario, _count, range(1, 3))
SCENARIOS["absent"] = add_absence(SCENARIOS["on-call"], 8, range(1, 8))
SCENARIOS["around-the-clock"] = add_shifts(SCENARIOS["on-call"], [0] * 9, duration_hours=24)
SCENARIOS["overlap"] = add_shifts(SCENARIOS["on-call"], [6, 10] * 4 + [6])
for _name in "on-call", "sittings", "rationed":
    SCENARIOS[f"{_name}-night"] = add_shifts(SCENARIOS[_name], [20] * 9)
for _hour in 3, 9, 12, 14, 20:  # The time of the first round, which daily batches keep.
    _start_time = SCENARIOS["sittings"].start_time.replace(hour=_hour)
    for _name, _shift_hour in ("default-calendar", 7), ("default-calendar-night", 20):
        _scenario = replace(SCENARIOS["sittings"], start_time=_start_time)
        _fields = {"declares_calendar": False, "closed_weekdays": ()}
        _scenario = add_shifts(_scenario, [_shift_hour] * 9, **_fields)
        SCENARIOS[f"{_name}-{_hour}"] = _scenario
        _sites = tuple(replace(site, works_in_sittings=False) for site in _scenario.sites)
        SCENARIOS[f"{_name}-paced-{_hour}"] = replace(_scenario, sites=_sites)
for _name in [name for name in SCENARIOS if "night" in name or "default-calendar" in name]:
    SCENARIOS[f"{_name}-sick"] = add_absent_day(SCENARIOS[_name], 4, 3.5 if "night" in _name else 3)
for _name in "sittings", "default-calendar-3", "default-calendar-12":
    SCENARIOS[f"{_name}-day-off"] = add_absent_day(SCENARIOS[_name], 8, 2)


class QueueSite:
    """The first site, with a plain list as its queue."""

    def __init__(self, scenario, federation, seed):
        self.name = scenario.sites[0].name
        self.staff = SiteStaff(scenario, scenario.sites[0], parse_label, federation.privacy, seed)
        self.store, self.queue, self.claims = MemoryStore(), collections.deque(), {}

    def release_picks(self, public, round_index, frame_ids):
        self.queue.extend((round_index, frame_id) for frame_id in sorted(frame_ids))
        writes = progress.create_release_writes(self.store, public, self.name, public.time)
        run_coroutine(self.store.commit({}, run_coroutine(writes)))

    def claim_frame(self, expert_index, time, is_unattended):
        if not self.queue:
            expert = str(expert_index)
            return run_coroutine(
                progress.record_idle_claim(self.store, expert, time, is_unattended)
            )
        round_index, frame_id = self.queue.popleft()
        self.claims[frame_id] = Assignment(
            frame_id, None, "claimed", round_index, expert=str(expert_index), claimed_at=time
        )
        return Claim(frame_id, frame_id)

    def save_label(self, expert_index, assignment_id, label, time):
        claim = self.claims.pop(assignment_id)
        writes = run_coroutine(progress.create_answer_writes(self.store, claim, label, time))
        run_coroutine(self.store.commit({}, writes))

    def is_finished(self, public, test, wait):
        queue_progress = run_coroutine(progress.read_progress(self.store, public, self.name, test))
        return test.is_finished(queue_progress, wait) and not (self.queue or self.claims)


def plan_picks(limits, daily_class_count):
    """Return the largest count that leaves room for the class, and the class's count."""
    class_count = min(
        daily_class_count * limits.day_share,
        limits.compute_exclusive_limit(_MIN_COUNT_SHARE * limits.max_count),
    )
    if not limits.compute_exclusive_limit(1):
        return limits.max_count, 0
    for count in np.linspace(1, _MIN_COUNT_SHARE, 26) * limits.max_count:
        if limits.compute_exclusive_limit(count) >= 0.999 * class_count:
            break
    return float(count), float(min(class_count, limits.compute_exclusive_limit(count)))


def open_count(federation, budget, forecast, day_count, noise):
    level = pacing.plan_noise_level(budget, federation, forecast.pick_count)
    draws = (noise.draw_one_sided(level, federation.honest_site_count) for _ in federation.members)
    total = day_count + sum(draws)
    is_released = total <= federation.daily_label_budget
    return replace(
        budget,
        spent_charge=budget.spent_charge + pacing.compute_charge(level, federation),
        last_count=OpenedCount(forecast, level, total, is_released),
        upper_bound=total if is_released else budget.upper_bound,
        refusal_count=0 if is_released else budget.refusal_count + 1,
    )


def run_week(setting, daily_class_count, seed, day_count=7):
    """Return whether a test differed, and the numbers of tests, late tests, picks and defects."""
    scenario = SCENARIOS[setting]
    federation = create_federation(scenario, SimulationOptions())
    generator, noise = np.random.default_rng(seed), SeededNoise(seed)
    batch, budget, wait = Batch(), Budget(), 0
    pick_counts, test_count, late_count, defect_count = collections.Counter(), 0, 0, 0
    sites = [QueueSite(scenario, federation, seed) for _ in range(2)]
    for index in range(day_count * ROUNDS_PER_DAY * 3):
        time, is_released = int(scenario.get_round_time(index)), False
        if time // SECONDS_PER_DAY != budget.day:
            budget = Budget(day=time // SECONDS_PER_DAY)
        if not batch.is_closed and (test := batch.find_due_test(time, True, federation.timing)):
            public = PublicState(time=time, federation=federation, batch=batch)
            outcomes = {site.is_finished(public, test, wait) for site in sites}
            if len(outcomes) > 1:
                return True, test_count + 1, late_count + 1, pick_counts.total(), defect_count
            is_late = bool(batch.releases) and not outcomes.pop()
            next_time = batching.plan_next_test(federation, batch, test, time)
            batch = batch.apply_test(test, is_late, next_time)
            test_count, late_count = test_count + 1, late_count + is_late
        if batch.is_closed:
            if index >= day_count * ROUNDS_PER_DAY:  # A late batch is followed to its end.
                break
            doubling_count = batch.count_next_doublings(time)
            deadline = batching.plan_deadline(federation, time, doubling_count)
            batch = batch.create_next(index, time, deadline, is_timed=True)
        limits = batching.compute_pick_limits(federation, batch, budget, time, True)
        if limits.max_count:
            count, class_count = plan_picks(limits, daily_class_count)
            assigned = pacing.estimate_assigned_count(budget, federation)
            forecast = Forecast(count, class_count, *assigned)
            means = [*(count - class_count) * limits.site_shares[:-1], class_count]
            counts = generator.poisson(np.array(means) * generator.normal(1, _PLAN_ERROR))
            total = pick_counts[budget.day] + int(counts.sum())
            budget = open_count(federation, budget, forecast, total, noise)
            is_released = budget.last_count.is_released
        if is_released:
            pick_counts[budget.day] = total
            defect_count += int(counts[-1])
            batch = replace(batch, releases=(*batch.releases, Release(time, forecast)))
            wait = draw_wait(noise, federation.privacy, len(batch.releases))
            public, frame_ids = PublicState(time=time, federation=federation, batch=batch), []
            for label, (site, count) in enumerate(zip(sites, counts[[0, -1]], strict=True)):
                frame_ids += [f"{value}-{label}" for value in generator.random(count)]
                site.release_picks(public, index, frame_ids)
        for site in sites:
            site.staff.work_period(site, index, is_released)
    return False, test_count, late_count, pick_counts.total(), defect_count


def main(week_count, class_count, process_count, *settings):
    print("| Setting | Weeks that differ | Late tests | Picks a week | Of the defect |")
    for setting in settings or SCENARIOS:
        run_trial = functools.partial(run_week, setting, int(class_count))
        weeks = np.array(run_trials(run_trial, range(int(week_count)), int(process_count)))
        differing_count, test_count, late_count, *_ = weeks.sum(axis=0)
        print(
            f"| {setting} | {differing_count} of {len(weeks)} | {late_count} of {test_count} | "
            f"{np.median(weeks[:, 3]):.0f} | {np.median(weeks[:, 4]):.0f} |",
            flush=True,
        )


if __name__ == "__main__":
    main(*sys.argv[1:])
