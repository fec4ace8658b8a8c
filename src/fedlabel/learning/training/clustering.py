"""Finds candidate clusters in a tail of the pool, by private trimmed spherical k-means.

The first steps are cheap and include every unit. Later ones raise each cell's threshold, so that
its centroid moves to the densest part, and only the units there pay.
"""

import math

import msgspec
import numpy as np
from msgspec.structs import replace

from fedlabel.core.contribution import OuterProduct
from fedlabel.learning.training.components import get_projection_std
from fedlabel.learning.training.subspace import normalize_rows

CENTROID_COUNT = 48
"""Two or three batches can test this many."""
STEP_SHARES = (0.05, 0.06, 0.08, 0.1, 0.14, 0.2, 0.4)
"""Of what a unit has left of its tail budget. The last step's noise stays in the centroids."""
UNTRIMMED_STEP_COUNT = 3
"""Random centroids need these to reach their clusters."""
RESERVE_SHARE = 0.5
"""Searches leave this share of the tail budget, for being picked and for the label."""
MIN_SUMMARY_COUNT = 4000
"""A pool of this size has enough units for the untrimmed steps of the first search."""
MIN_POOL_COUNT = 150_000
"""In a smaller pool, clusters hardly exceed the noise, and their units' labels need the budget."""
UNIT_COUNT = 36_000
POOL_FRACTIONS = (0.01, 1.0, 0.0, 1.0, 0.1, 1.0)
"""Successive searches sample their units from at least this outer fraction of the pool."""
CORE_SIGNAL = 5.0
"""A cell is trimmed while its mass exceeds the norm of the noise by this factor."""
MIN_RADIUS_STDS = 3.5
"""Even an empty cell must not claim a large part of the pool."""
MASS_WEIGHT = 0.25
"""The column that measures a cell's mass takes a tenth of the budget."""
COSINE_WEIGHT = 0.15
"""One mean over all units needs only 2% of the budget."""


class Search(msgspec.Struct, frozen=True):
    centroids: np.ndarray
    """Rows of norm 1."""
    thresholds: np.ndarray
    """A unit whose projection on its centroid is lower does not contribute."""
    radii: np.ndarray
    """The mean projection of the others."""
    signal_shares: np.ndarray
    """The share of each centroid's squared norm that is not privacy noise."""
    mean_cosine: float = 0.0
    """Between the last step's units and their centroids."""
    search_index: int = -1
    step_index: int = len(STEP_SHARES)
    histogram_round_index: int = -1
    assigned_estimate: float = 0.0
    """`RoundContext.assigned_estimate` at the start."""

    @property
    def is_running(self) -> bool:
        return self.search_index >= 0 and self.step_index < len(STEP_SHARES)


def create_search(direction_count: int) -> Search:
    return Search(np.zeros((0, direction_count), np.float32), *np.zeros((3, 0)))


def start_search(last: Search, assigned_estimate: float) -> Search:
    # Unlike `default_rng`, `RandomState` gives every NumPy version the same values.
    rng = np.random.RandomState(last.search_index + 1)
    centroids = normalize_rows(rng.randn(CENTROID_COUNT, last.centroids.shape[1]))
    return Search(
        centroids.astype(np.float32),
        thresholds=np.zeros(CENTROID_COUNT),
        radii=np.zeros(CENTROID_COUNT),
        signal_shares=np.zeros(CENTROID_COUNT),
        search_index=last.search_index + 1,
        step_index=0,
        assigned_estimate=float(assigned_estimate),
    )


def get_scope(search: Search, pool_count: float) -> tuple[float, float]:
    """Return how many units to sample, and from at least which outer fraction of the pool."""
    return min(UNIT_COUNT, pool_count / 3), POOL_FRACTIONS[
        search.search_index % len(POOL_FRACTIONS)
    ]


def limit_search(search: Search, pool_count: float) -> Search:
    """Stop the search if the pool is too small for its next step."""
    is_summary = search.search_index == 0 and search.step_index < UNTRIMMED_STEP_COUNT
    if pool_count >= min(MIN_POOL_COUNT, MIN_SUMMARY_COUNT if is_summary else math.inf):
        return search
    return replace(search, step_index=len(STEP_SHARES))


def create_indicators(indices: np.ndarray, values: np.ndarray, column_count: int) -> np.ndarray:
    """Return a matrix whose row i is zero except for `values[i]` in column `indices[i]`."""
    indicators = np.zeros((len(indices), column_count), np.float32)
    indicators[np.arange(len(indices)), indices] = values
    return indicators


def compute_search_vectors(
    search: Search, points: np.ndarray, remaining_rho: np.ndarray
) -> list[OuterProduct]:
    # In float32, the rounding of a near tie would depend on the row index, and so on other units.
    projections = points @ search.centroids.T.astype(np.float64)
    cells = projections.argmax(axis=1)
    nearest = projections[np.arange(len(cells)), cells]
    rho = (nearest > search.thresholds[cells]) * STEP_SHARES[search.step_index] * remaining_rho
    amplitudes = np.sqrt(2 * rho / (1 + COSINE_WEIGHT**2))
    # The cosine is encoded as an angle, so that its mean needs no separate count.
    angles = nearest / (np.linalg.norm(points, axis=1) + 1e-6)
    rows = normalize_rows(np.pad(points, ((0, 0), (0, 1)), constant_values=MASS_WEIGHT))
    return [
        OuterProduct(create_indicators(cells, amplitudes, len(search.centroids)), rows),
        OuterProduct(
            COSINE_WEIGHT * amplitudes[:, None], np.column_stack([np.sin(angles), np.cos(angles)])
        ),
    ]


def apply_search_sum(search: Search, total: np.ndarray) -> Search:
    """`total` is in noise standard deviations."""
    rows, size = total[:-2].reshape(len(search.centroids), -1), search.centroids.shape[1]
    # The added mass keeps the radius of an empty cell low.
    sums, masses = rows[:, :-1], (np.maximum(rows[:, -1], 0) + 2) / MASS_WEIGHT
    norms = np.sqrt(np.maximum(np.sum(sums**2, axis=1) - size, 0))
    radii = np.minimum(norms / masses, 0.9)
    is_trimmed = (masses > CORE_SIGNAL * math.sqrt(size)) & (
        search.step_index + 1 >= UNTRIMMED_STEP_COUNT
    )
    return replace(
        search,
        centroids=normalize_rows(sums).astype(np.float32),
        thresholds=np.where(is_trimmed, radii, np.minimum(search.thresholds, radii)),
        radii=np.maximum(radii, min(MIN_RADIUS_STDS * get_projection_std(size), 0.5)),
        signal_shares=norms**2 / (norms**2 + size),
        mean_cosine=math.atan2(*total[-2:]),
        step_index=search.step_index + 1,
    )
