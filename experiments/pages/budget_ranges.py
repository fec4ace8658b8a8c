"""Compare ranges for the day's assignment count with the truth. See journal/dashboards.md.

python -m experiments.pages.budget_ranges SCENARIO ROUND_COUNT
"""

import math
import sys
import tempfile
from pathlib import Path

import numpy as np

from fedlabel.core.one_sided_noise import compute_noise_mean, compute_noise_variance
from fedlabel.learning.pacing import estimate_assigned_count
from fedlabel.services.protocol.batch_status import describe_batch
from fedlabel.tools.simulation.driver import Simulation
from fedlabel.tools.simulation.engine import SimulationOptions
from fedlabel.tools.simulation.in_process_engine import open_in_process_engine


def compute_ranges(state):
    federation, count = state.get_federation(), state.budget.last_count
    mean, variance = estimate_assigned_count(state.budget, federation)
    debiased = count.total - compute_noise_mean(count.noise_level, federation)
    margin = 2 * math.sqrt(compute_noise_variance(count.noise_level, federation))
    return {
        "upper bound": (0, state.budget.upper_bound),
        "last count alone": (max(0, debiased - margin), debiased + margin),
        "Kalman filter": (mean - 2 * math.sqrt(variance), mean + 2 * math.sqrt(variance)),
        "shown": describe_batch(state).assigned_range,
    }


def main():
    options = SimulationOptions("in-process", int(sys.argv[2]))
    simulation, samples = Simulation(Path(sys.argv[1]), options), {}
    with (
        tempfile.NamedTemporaryFile() as transcript,
        open_in_process_engine(simulation.scenario, options, Path(transcript.name)) as engine,
    ):

        def record_sample(_):
            state = engine.alliance.driver.log.state
            if (count := state.budget.last_count) and count not in samples:
                day = describe_batch(state).budget_day
                rows = [row for site in engine.sites for row in site.list_assignments()]
                samples[count] = sum(row.budget_day == day for row in rows), compute_ranges(state)

        simulation.run_rounds(engine, record_sample)
    truths, ranges = zip(*samples.values(), strict=True)
    for name in ranges[0]:
        lows, highs = np.array([item[name] for item in ranges]).T
        hit_count = np.count_nonzero((lows <= truths) & (truths <= highs))
        print(f"{name}: {hit_count} of {len(truths)}, median width {np.median(highs - lows):.0f}")


if __name__ == "__main__":
    main()
