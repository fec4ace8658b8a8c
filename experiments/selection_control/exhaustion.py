"""Compares dropping exhausted units with picking them uncounted, in the worst case for both.

Scores never change, so the units just below the threshold pay for every round's histograms.
Run: python -m experiments.selection_control.exhaustion
"""

import numpy as np

from fedlabel.core.accounting import Purpose, compute_budgets
from fedlabel.core.noise import SeededNoise
from fedlabel.learning.selection import threshold
from tests.support.selection_model import (
    create_federation,
    create_keys,
    create_search_state,
    run_search,
)

FEDERATION = create_federation()
SEARCH_STATE = create_search_state(42, FEDERATION)
BUDGET = compute_budgets(FEDERATION.privacy)[Purpose.NARROW_SEARCH]
MAX_CHARGE = BUDGET - threshold.compute_round_allowances(FEDERATION)[1]


def simulate_rounds(round_count: int, arrival_count: int, picks_exhausted: bool) -> str:
    generator, noise, rows = np.random.default_rng(0), SeededNoise(0), []
    keys = np.sort(create_keys(generator.normal(size=300_000), generator))
    charges = np.zeros(len(keys), np.int64)
    for _ in range(round_count):
        arrivals = np.sort(create_keys(generator.normal(size=arrival_count), generator))
        positions = np.searchsorted(keys, arrivals)
        keys, charges = np.insert(keys, positions, arrivals), np.insert(charges, positions, 0)
        can_pay = charges <= MAX_CHARGE
        counted_keys = keys[can_pay]
        counted_picks, _, queries = run_search(counted_keys, SEARCH_STATE, FEDERATION, noise)
        for query in queries:
            start = np.searchsorted(keys, query.edges[0])
            charges[start:] += can_pay[start:] * (0 if query.is_broad else query.weight**2)
        # The threshold is just above the best counted unit that it does not pick, at the lowest.
        is_picked = (keys > counted_keys[-(counted_picks or 0) - 1]) & (can_pay | picks_exhausted)
        count = int(is_picked.sum())
        rows.append((count, is_picked[len(keys) - count :].sum()))
        keys, charges = keys[~is_picked][-300_000:], charges[~is_picked][-300_000:]
    counts, hits = np.array(rows[-300:]).T
    return (
        f"picks {counts.mean():.0f} +- {counts.std():.0f}, recall {hits.sum() / counts.sum():.2f}, "
        f"exhausted {np.count_nonzero(charges > MAX_CHARGE)}"
    )


if __name__ == "__main__":
    print("(rounds, arrivals a round, picks exhausted units): the last 300 rounds")
    for settings in [(1440, 1000, False), (1440, 1000, True), (5000, 0, False), (5000, 0, True)]:
        print(settings, simulate_rounds(*settings), flush=True)
