"""Compares the three threshold searches on each score distribution.

Run: python -m experiments.selection_control.compare_searches
"""

import time
from types import ModuleType

import numpy as np

from experiments.selection_control import interpolating_search, particle_search
from fedlabel.core.accounting import Purpose, compute_budgets
from fedlabel.core.noise import SeededNoise
from fedlabel.learning.selection import threshold
from tests.support import selection_model as model

TARGET_COUNT = 42
FEDERATION = model.create_federation()


def measure_search(search: ModuleType, keys: np.ndarray, seed: int) -> tuple[float, ...]:
    state = model.create_search_state(TARGET_COUNT, FEDERATION)
    if search is not threshold:
        state = search.start_search(TARGET_COUNT)
    start_time = time.process_time()
    pick_count, _, queries = model.run_search(keys, state, FEDERATION, SeededNoise(seed), search)
    milliseconds = 1000 * (time.process_time() - start_time)
    narrow = [query for query in queries if not query.is_broad]
    charge = sum(model.count_keys_from(keys, query.edges[0]) * query.weight**2 for query in narrow)
    spend = charge / TARGET_COUNT / compute_budgets(FEDERATION.privacy)[Purpose.NARROW_SEARCH]
    return not pick_count, 25 <= (pick_count or 0) <= 60, len(queries), spend, milliseconds


if __name__ == "__main__":
    print("no picks, 25 to 60 picks, histograms, narrow budgets spent for each pick, CPU ms")
    for name in model.SCORE_DISTRIBUTIONS:
        sizes = (900, 4500, 100_000, 2_000_000)
        pools = [model.create_sorted_keys(name, size, seed) for size in sizes for seed in (7, 8)]
        print(f"{name:13}", end="")
        for search in (interpolating_search, particle_search, threshold):
            rows = [measure_search(search, keys, 1000 + i) for i, keys in enumerate(pools * 25)]
            print(" | {:.1%} {:.0%} {:.1f} {:.2f} {:.1f}".format(*np.mean(rows, axis=0)), end="")
        print(flush=True)
