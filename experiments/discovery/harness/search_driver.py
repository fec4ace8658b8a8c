"""Imports a few examples of one class, and searches the pool for more."""

import math

import numpy as np

from experiments.discovery.harness.alliance import Alliance
from experiments.discovery.harness.default_driver import CLASS_LIMIT
from experiments.discovery.harness.index_driver import SEARCH_SHARE, IndexDriver
from experiments.discovery.harness.sums import NOISE_STD
from experiments.discovery.parts import search
from experiments.discovery.parts.cells import compute_residuals

_CHUNK_ROW_COUNT = 16_384


class SearchDriver:
    """The examples are the labels of `version`. Their class and number are public."""

    def __init__(
        self, alliance: Alliance, index: IndexDriver, label: int, count: int, version: int
    ) -> None:
        self._alliance, self._index = alliance, index
        self._rho = search.LABEL_SHARE * alliance.split.label_rho
        self._signal = math.sqrt(2 * self._rho) / NOISE_STD
        self.search = search.Search(label, np.zeros(index.embedding.direction_count))
        self.search = search.start_search(label, self._sum_labels(version), count, self._signal)
        self.is_running, self.expected_pick_count = True, float(search.MAX_PICK_COUNT)
        self.pseudo_label_purity: float | None = None

    def _sum_labels(self, version: int) -> np.ndarray:
        index, labels = self._index, self._alliance.labels

        def compute_vectors(rows):
            residuals = compute_residuals(index.cells, index.whiten_features(labels.features[rows]))
            return search.compute_label_vectors(self.search, self._rho, residuals, labels.labels[rows])

        rows = np.flatnonzero(labels.versions == version)
        total = self._alliance.open_label_sum("search_labels", compute_vectors, rows, self._rho)
        return total / NOISE_STD

    def _draw_top_units(self, count: float) -> np.ndarray:
        alliance, index = self._alliance, self._index
        rows, scores = alliance.get_unit_range(0), []
        for start in range(rows.start, rows.stop, _CHUNK_ROW_COUNT):
            residuals = index.get_residuals(slice(start, min(start + _CHUNK_ROW_COUNT, rows.stop)))
            scores.append(np.float32(search.score_units(self.search, index.cells, residuals)))
        scores = np.concatenate(scores)
        # The other units add zero vectors.
        kept = np.flatnonzero((scores >= search.SCORE_EDGES[0]) & alliance.is_pickable[rows])
        rho = SEARCH_SHARE * alliance.split.index_rho / (search.MAX_BATCH_COUNT + 1.01)
        total = index.open_cohort_sum(
            "search_histogram",
            rho,
            kept,
            lambda kept: search.compute_histogram_vectors(rho, scores[kept]),
            0,
        )
        std = NOISE_STD / math.sqrt(2 * rho)
        min_score, rate = search.choose_threshold(total * std, std, count)
        units = rows.start + kept[scores[kept] >= min_score]
        return units[alliance.rng.random(len(units)) < rate]

    def draw_picks(self) -> np.ndarray:
        # A better direction about doubles the share of the class.
        scale = min(CLASS_LIMIT / max(2 * self.search.last_count, 1), 1)
        self.expected_pick_count *= scale
        return self._draw_top_units(self.expected_pick_count)

    def apply_labels(self, version: int) -> None:
        self.search = search.apply_label_sum(self.search, self._sum_labels(version), self._signal)
        if search.is_complete(self.search):
            units, label = self._draw_top_units(search.PSEUDO_LABEL_COUNT), self.search.label
            self._alliance.add_pseudo_labels(units, label, version)
            self.pseudo_label_purity = float(np.mean(self._alliance.pool.labels[units] == label))
        is_exhausted = self.search.batch_count == search.MAX_BATCH_COUNT
        self.is_running = not (is_exhausted or search.is_complete(self.search))
