"""Fits the cells of the product's index, and caches each unit's residual."""

import math
from collections.abc import Callable, Sequence

import numpy as np

from experiments.discovery.harness.alliance import Alliance
from experiments.discovery.harness.sums import NOISE_STD
from fedlabel.core.contribution import Block
from fedlabel.learning.index import cells as cell_fit
from fedlabel.learning.model.embedding import Embedding, normalize_rows
from fedlabel.learning.model.region_map import Residuals, compute_residuals

COUNT_SHARE, SEARCH_SHARE, CELL_SHARE, FEATURE_SHARE = 0.0005, 0.06, 0.6, 0.32
"""Of the index budget."""
MAX_SAMPLE_COUNT = 1_000_000
_CHUNK_ROW_COUNT = 4096
_CODE_SCALE = 127


class CellDriver:
    def __init__(self, alliance: Alliance, embedding: Embedding) -> None:
        self._alliance, self.embedding = alliance, embedding
        budget, size = alliance.split.index_rho, len(alliance.pool.labels)
        amplitude = math.sqrt(2 * self.charge_cohorts(0, COUNT_SHARE * budget))
        total = np.array([amplitude * len(alliance.sample_units(0, 1))])
        self.unit_count = alliance.aggregator.add_noise("index_count", total).item() / amplitude
        self.feature_rho, self._encoded_count = FEATURE_SHARE * budget, 0
        self._codes = np.zeros((size, embedding.direction_count), np.int8)
        self._bands = np.zeros(size, np.int8)
        self.cells = cell_fit.create_cells(embedding, min(self.unit_count, 1.1 * MAX_SAMPLE_COUNT))
        units = alliance.sample_units(0, MAX_SAMPLE_COUNT / self.unit_count)
        for step, share in cell_fit.STEPS:
            rho = share * CELL_SHARE * budget

            def compute_vectors(units, step=step, rho=rho):
                features = alliance.read_features(units)
                return [cell_fit.compute_vectors(self.cells, step, math.sqrt(2 * rho), features)]

            total = self.open_cohort_sum("index_cells", rho, units, compute_vectors, 0)
            self.cells = cell_fit.apply_sum(self.cells, step, total)

    def get_residuals(self, units: slice) -> Residuals:
        """Only the directions and the bands are cached."""
        bands = self._bands[units]
        directions = normalize_rows(self._codes[units].astype(np.float32))
        return Residuals(0 * bands, directions, 0 * bands, bands)

    def charge_cohorts(self, first_day: int, rho: float) -> float:
        if self._alliance.index.charge_cohorts(first_day, self._alliance.day, rho) != first_day:
            raise RuntimeError(f"the cohort of day {first_day} cannot pay rho={rho}")
        return rho

    def open_cohort_sum(
        self,
        name: str,
        rho: float,
        units: np.ndarray,
        compute_vectors: Callable[[np.ndarray], Sequence[Block]],
        first_day: int,
    ) -> np.ndarray:
        """Return the total in noise standard deviations. All cohorts from `first_day` on pay."""
        limits = np.broadcast_to(self.charge_cohorts(first_day, rho), len(units))
        aggregator = self._alliance.aggregator
        total, _ = aggregator.open_sum(name, lambda rows: compute_vectors(units[rows]), limits)
        return total / NOISE_STD

    def encode_units(self) -> None:
        stop = self._alliance.get_unit_range(0).stop
        for start in range(self._encoded_count, stop, _CHUNK_ROW_COUNT):
            rows = slice(start, min(start + _CHUNK_ROW_COUNT, stop))
            residuals = compute_residuals(self.cells, self._alliance.read_features(rows))
            self._bands[rows] = residuals.bands
            self._codes[rows] = np.rint(_CODE_SCALE * residuals.directions)
        self._encoded_count = stop
