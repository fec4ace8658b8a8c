"""Guess which of two sites holds a defect that takes twice as long, from when batches close.

The observer knows every expert's attendance to the second, and each batch's defects. For each site,
it simulates replicas in which that site holds them, and compares their barriers with the true one.
The slots, the turns and the simulated experts are the real ones. No learner runs: the holder has
`--defects` of them in every batch, by default the plan's class limit.
"""

import functools
import math
import random
from collections import deque

import click
import numpy as np
from msgspec.structs import replace

from fedlabel.core.batches import Budget
from fedlabel.core.federation import SECONDS_PER_DAY, Federation
from fedlabel.errors import EarlyClaimError
from fedlabel.learning.batching import DrawPlan, plan_draw
from fedlabel.learning.cadence import create_query
from fedlabel.learning.calendars import compute_slack_seconds, get_frame_seconds
from fedlabel.services.site.slot_queue import Slot, Turns
from fedlabel.tools.audit.alliance import ROUNDS_PER_DAY, parse_label
from fedlabel.tools.audit.settings import SETTINGS, SUSPECTS
from fedlabel.tools.audit.statistics import estimate_accuracy, run_trials
from fedlabel.tools.simulation.absences import add_ordinary_absences
from fedlabel.tools.simulation.engine import Claim, SimulationOptions
from fedlabel.tools.simulation.in_process_engine import create_federation
from fedlabel.tools.simulation.scenario import Scenario
from fedlabel.tools.simulation.staff import SiteStaff

_REPLICA_COUNT = 12


class SlotQueue:
    """One copy of a site, without a store. Copies of equal `seed` have the same attendance."""

    def __init__(self, scenario: Scenario, index: int, seed: int, copy_name: str) -> None:
        self._name = scenario.sites[index].name
        self._staff = SiteStaff(scenario, scenario.sites[index], parse_label, seed)
        self._rng = random.Random(f"{seed}/{index}/{copy_name}")
        self._slots: deque[Slot] = deque()
        self._turns = Turns()

    def draw_slots(
        self, federation: Federation, plan: DrawPlan, defect_count: float, has_slack: bool
    ) -> None:
        site, timing = plan.sites[self._name], federation.timing
        seconds = get_frame_seconds(federation.get_member(self._name), timing)
        slack_seconds = has_slack * compute_slack_seconds(seconds, timing, plan.padding)
        normal_count = plan.pick_count / len(plan.sites) if plan.padding == "blanks" else math.inf
        self._slots.clear()
        for _ in range(site.slot_count):
            rank = self._rng.uniform(0, site.slot_count) - defect_count
            frame_id = f"{self._rng.random()}-{int(rank < 0)}" * (rank < normal_count)
            self._slots.append(Slot(frame_id, site.claim_allowance, seconds, slack_seconds))

    def work_period(self, round_index: int, has_new_picks: bool) -> None:
        self._staff.work_period(self, round_index, has_new_picks)  # type: ignore[arg-type]

    def is_finished(self, time: int) -> bool:
        return not self._slots and self._turns.finished_at <= time

    def claim_frame(self, expert_index: int, time: float) -> Claim | None:
        while self._slots and self._turns.count_remaining_claims(self._slots[0], time):
            if wait_seconds := self._turns.compute_wait_seconds(str(expert_index), time):
                raise EarlyClaimError(wait_seconds, False)
            slot = self._slots.popleft()
            self._turns = self._turns.add_turn("", slot, str(expert_index), time)
            if slot.assignment_id:
                return Claim(slot.assignment_id, slot.assignment_id)
        return None

    def save_label(self, expert_index: int, assignment_id: str, label: int, time: float) -> None:
        """The barrier does not read answers."""


def run_trial(
    setting_name: str, day_count: int, defect_count: float | None, has_slack: bool, seed: int
) -> float:
    """Return the observer's log-likelihood ratio for the true holder."""
    setting = SETTINGS[setting_name]
    scenario = replace(setting.scenario, round_count=day_count * ROUNDS_PER_DAY)
    scenario = add_ordinary_absences(scenario, seed) if setting.has_absences else scenario
    federation, holder = create_federation(scenario, SimulationOptions()), seed % 2
    suspects = range(len(SUSPECTS))
    holders = [holder] * (1 + _REPLICA_COUNT) + [1 - holder] * _REPLICA_COUNT
    worlds = [
        [SlotQueue(scenario, index, seed, str(number)) for index in suspects]
        for number in range(len(holders))
    ]
    others = [SlotQueue(scenario, i, seed, "") for i in range(len(SUSPECTS), len(scenario.sites))]
    defect_shares = dict.fromkeys(others, 0) | {
        queue: index == world_holder
        for world, world_holder in zip(worlds, holders, strict=True)
        for index, queue in enumerate(world)
    }
    budget, open_slots, log_ratio, is_equal = Budget(), {}, 0.0, np.ones(len(worlds), bool)
    for round_index in range(scenario.round_count):
        time, plan = int(scenario.get_round_time(round_index)), None
        if time // SECONDS_PER_DAY != budget.day:
            budget = budget.start_period(time // SECONDS_PER_DAY, open_slots)
        if open_slots and all(queue.is_finished(time) for queue in others):
            tests = np.array([all(queue.is_finished(time) for queue in item) for item in worlds])
            is_equal &= tests == tests[0]
            if tests[0]:
                true_count, false_count = is_equal[1:].reshape(2, -1).sum(axis=1) + 0.5
                log_ratio += math.log(true_count / false_count)
                open_slots, is_equal[:] = {}, True
        if not open_slots and (plan := plan_draw(federation, budget, time, True, True)):
            open_slots, budget = plan.sites, budget.add_draw(create_query(plan, budget.day))
            for queue, share in defect_shares.items():
                count = share * (defect_count or plan.class_limit)
                queue.draw_slots(federation, plan, count, has_slack)
        for queue in defect_shares:
            queue.work_period(round_index, plan is not None)
    return log_ratio


@click.command(help=__doc__)
@click.argument("setting_names", nargs=-1, type=click.Choice(list(SETTINGS)))
@click.option("--days", "day_count", default=30)
@click.option("--defects", "defect_count", type=float)
@click.option("--slack/--no-slack", "has_slack", default=True, help="Without it, none catches up.")
@click.option("--trials", "trial_count", default=100)
@click.option("--seed", default=0, help="Of the first trial.")
def main(
    setting_names: tuple[str, ...],
    day_count: int,
    defect_count: float | None,
    has_slack: bool,
    trial_count: int,
    seed: int,
) -> None:
    for name in setting_names:
        trial = functools.partial(run_trial, name, day_count, defect_count, has_slack)
        ratios = np.round(run_trials(trial, range(seed, seed + trial_count), None), 9)
        accuracy = estimate_accuracy((1 + np.sign(ratios)) / 2)
        error = ratios.std(ddof=1) / math.sqrt(trial_count)
        click.echo(f"{name}: {accuracy} correct, log ratio {ratios.mean():.3f} +- {error:.3f}")


if __name__ == "__main__":
    main()
