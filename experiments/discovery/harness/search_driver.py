"""Imports a few examples of one class, and searches the pool for more."""

import math

import numpy as np

from benchmarks.quality.dataset import compute_average_precision
from experiments.discovery.harness.alliance import Alliance
from experiments.discovery.harness.cell_driver import SEARCH_SHARE, CellDriver
from experiments.discovery.harness.default_driver import CLASS_LIMIT
from experiments.discovery.harness.sums import NOISE_STD
from experiments.discovery.parts import search
from fedlabel.learning.model.region_map import Residuals, compute_residuals

TAIL_RHO = 0.015
_CHUNK_ROW_COUNT = 16_384


class SearchDriver:
    """The examples are the labels of `version`. Their class and number are public."""

    def __init__(
        self, alliance: Alliance, index: CellDriver, label: int, count: int, version: int
    ) -> None:
        self._alliance, self._index = alliance, index
        self.search = search.Search(label, np.zeros(index.embedding.direction_count))
        total, signal = self._sum_labels(version, alliance.example_rho)
        self.search = search.start_search(label, total, count, signal)
        self.is_running, self.expected_pick_count = True, float(search.MAX_PICK_COUNT)
        self._test_residuals: Residuals | None = None
        self.pseudo_label_purity: float | None = None

    def _sum_labels(self, version: int, budget: float) -> tuple[np.ndarray, float]:
        """Return the total and one label's amplitude, in noise standard deviations."""
        rho = search.LABEL_SHARE * budget
        index, labels = self._index, self._alliance.labels

        def compute_vectors(rows):
            residuals = compute_residuals(index.cells, labels.features[rows])
            return search.compute_label_vectors(self.search, rho, residuals, labels.labels[rows])

        rows = np.flatnonzero(labels.versions == version)
        total = self._alliance.open_label_sum("search_labels", compute_vectors, rows, rho)
        return total / NOISE_STD, math.sqrt(2 * rho) / NOISE_STD

    def _draw_top_units(self, count: float, class_limit: float) -> tuple[np.ndarray, float]:
        alliance, index = self._alliance, self._index
        rows, scores = alliance.get_unit_range(0), []
        for start in range(rows.start, rows.stop, _CHUNK_ROW_COUNT):
            residuals = index.get_residuals(slice(start, min(start + _CHUNK_ROW_COUNT, rows.stop)))
            scores.append(np.float32(search.score_units(self.search, residuals)))
        scores = np.concatenate(scores)
        # The other units add zero vectors.
        kept = np.flatnonzero((abs(scores) >= search.SCORE_EDGES[0]) & alliance.is_pickable[rows])
        rho = SEARCH_SHARE * alliance.split.index_rho / (search.MAX_BATCH_COUNT + 1.01)
        total = index.open_cohort_sum(
            "search_histogram",
            rho,
            kept,
            lambda kept: search.compute_histogram_vectors(rho, scores[kept]),
            0,
        )
        std = NOISE_STD / math.sqrt(2 * rho)
        min_score, _, _ = search.choose_tail(total * std, std, search.TAIL_UNIT_COUNT, math.inf)
        kept = kept[(abs(scores[kept]) >= min_score) & (alliance.tail_rho[rows][kept] >= TAIL_RHO)]
        units, scores = rows.start + kept, scores[kept]
        total, costs = alliance.aggregator.open_sum(
            "search_tail",
            lambda chunk: search.compute_histogram_vectors(TAIL_RHO, scores[chunk]),
            alliance.tail_rho[units],
        )
        alliance.tail_rho[units] -= costs
        amplitude = math.sqrt(2 * TAIL_RHO)
        min_score, rate, count = search.choose_tail(
            total / amplitude, NOISE_STD / amplitude, count, class_limit
        )
        return units[(scores >= min_score) & (alliance.rng.random(len(units)) < rate)], count

    def draw_picks(self) -> np.ndarray:
        count = search.limit_pick_count(self.search, self.expected_pick_count, CLASS_LIMIT)
        units, self.expected_pick_count = self._draw_top_units(count, CLASS_LIMIT)
        return units

    def apply_labels(self, version: int) -> None:
        total, signal = self._sum_labels(version, self._alliance.split.label_rho)
        self.search = search.apply_label_sum(self.search, total, signal)
        if search.is_complete(self.search):
            units, _ = self._draw_top_units(search.PSEUDO_LABEL_COUNT, math.inf)
            label = self.search.label
            self._alliance.add_pseudo_labels(units, label, version)
            self.pseudo_label_purity = float(np.mean(self._alliance.pool.labels[units] == label))
        is_exhausted = self.search.batch_count == search.MAX_BATCH_COUNT
        self.is_running = not (is_exhausted or search.is_complete(self.search))

    def compute_test_precision(self) -> float:
        """Return the AP of the search's own score, for the report alone."""
        pool, index = self._alliance.pool, self._index
        if self._test_residuals is None:
            self._test_residuals = compute_residuals(index.cells, pool.test_features)
        scores = search.score_units(self.search, self._test_residuals)
        return round(compute_average_precision(pool.test_labels == self.search.label, scores), 3)
