"""Forecasts the cadence of release 0.2.0 for other delay costs. Run it in a checkout of that."""

import itertools

from benchmarks.cadence import SCENARIOS
from msgspec.structs import replace

from fedlabel.learning import batching
from fedlabel.learning.cadence import forecast_cadence
from fedlabel.tools.simulation.engine import SimulationOptions
from fedlabel.tools.simulation.in_process_engine import create_federation


def main() -> None:
    print("| Exclusive share | Delay cost |", " | ".join(SCENARIOS), "|")
    for share, cost in itertools.product([0.05, 0.025, 0.015], [1.0, 1.65, 2.0, 2.5]):
        batching._DELAY_COST, cells = cost, []
        batching.plan_deadline.cache_clear()
        for scenario in SCENARIOS.values():
            federation = create_federation(scenario, SimulationOptions())
            timing = replace(federation.timing, manual_rounds=False)
            federation = replace(federation, max_exclusive_share=share, timing=timing)
            cadence = forecast_cadence(federation, int(scenario.get_round_time(0)))
            cells.append(f"{cadence.models_per_day:.1f}, {cadence.budget_share:.0%}")
        print(f"| {share:.1%} | {cost} |", " | ".join(cells), "|")


if __name__ == "__main__":
    main()
