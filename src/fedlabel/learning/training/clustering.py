"""Finds candidate clusters in a tail of the pool, by private spherical k-means."""

import msgspec
import numpy as np
from msgspec.structs import replace

from fedlabel.core.contribution import OuterProduct
from fedlabel.learning.training.subspace import normalize_rows

CENTROID_COUNT = 64
STEP_COUNT = 6
BUDGET_SHARE = 0.5
"""A search spends this share of what a unit has left of its tail budget."""
UNIT_COUNT = 40_000
POOL_FRACTIONS = (0.0, 1.0, 0.0, 0.1)
"""Successive searches sample at least these fractions of the pool, furthest from its mean first."""
MASS_WEIGHT = 0.25


class Search(msgspec.Struct, frozen=True):
    centroids: np.ndarray
    """Rows of norm 1."""
    radii: np.ndarray
    """The mean projection of each centroid's units on it."""
    search_index: int = -1
    step_index: int = STEP_COUNT
    histogram_round_index: int = -1
    age_days: float = -1.0
    assigned_estimate: float = 0.0

    @property
    def is_running(self) -> bool:
        return self.step_index < STEP_COUNT


def create_search(direction_count: int) -> Search:
    return Search(np.zeros((0, direction_count), np.float32), np.zeros(0))


def start_search(last: Search, age_days: float, assigned_estimate: float) -> Search:
    # Unlike `default_rng`, `RandomState` gives every NumPy version the same values.
    rng = np.random.RandomState(last.search_index + 1)
    centroids = normalize_rows(rng.randn(CENTROID_COUNT, last.centroids.shape[1]))
    return Search(
        centroids.astype(np.float32),
        np.zeros(CENTROID_COUNT),
        search_index=last.search_index + 1,
        step_index=0,
        age_days=age_days,
        assigned_estimate=assigned_estimate,
    )


def compute_search_vectors(
    search: Search, points: np.ndarray, remaining_rho: np.ndarray
) -> list[OuterProduct]:
    cells = np.argmax(points @ search.centroids.T, axis=1)
    share = BUDGET_SHARE / (STEP_COUNT - BUDGET_SHARE * search.step_index)
    indicators = np.zeros((len(cells), len(search.centroids)), np.float32)
    indicators[np.arange(len(cells)), cells] = np.sqrt(2 * share * remaining_rho)
    rows = np.pad(points, ((0, 0), (0, 1)), constant_values=MASS_WEIGHT)
    return [OuterProduct(indicators, normalize_rows(rows))]


def apply_search_sum(search: Search, total: np.ndarray) -> Search:
    """`total` is in noise standard deviations."""
    rows = total.reshape(len(search.centroids), -1)
    sums, masses = rows[:, :-1], np.maximum(rows[:, -1], 0) + 2
    norms = np.sqrt(np.maximum(np.sum(sums**2, axis=1) - sums.shape[1], 0))
    return replace(
        search,
        centroids=normalize_rows(sums).astype(np.float32),
        radii=np.minimum(norms * MASS_WEIGHT / masses, 0.9),
        step_index=search.step_index + 1,
    )
