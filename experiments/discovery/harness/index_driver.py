"""Fits the index and tests its regions. It caches what workers would store for each unit."""

import math
from collections.abc import Callable, Sequence

import numpy as np
from msgspec.structs import replace

from experiments.discovery.harness.alliance import Alliance, slice_batch
from experiments.discovery.harness.default_driver import CLASS_LIMIT
from experiments.discovery.harness.sums import NOISE_STD
from experiments.discovery.parts import cells as cell_fit
from experiments.discovery.parts import leaves, regions
from experiments.discovery.parts.cells import Residuals
from experiments.discovery.parts.vectors import Block
from fedlabel.learning.model.classifier import Classifier
from fedlabel.learning.model.embedding import Embedding, compress_features, normalize_rows

COUNT_SHARE, SEARCH_SHARE, FIT_SHARE = 0.0005, 0.06, 0.92
"""Of the index budget. A unit pays for up to 30 counts, one search and one fit."""
CELL_SHARE, FEATURE_SHARE = 0.15, 0.08
"""Of the first fit. Leaves get the rest. A pool that is too small for leaves divides their share.
"""
MAX_CELL_SAMPLE_COUNT = 1_000_000
MIN_FIT_COUNT, SUFFICIENT_FIT_COUNT = 100_000, 2_000_000
FIT_GROWTH = 0.7
MAX_INNER_SAMPLE_COUNT = 2_000_000
"""The leaves of band 0 read a sample of this many units."""
REGION_COUNT_RHO = 0.01
REGION_SAMPLE_COUNT = 200
PSEUDO_LABEL_COUNT = 60
_CHUNK_ROW_COUNT = 4096
_CODE_SCALE = 127


class IndexDriver:
    def __init__(self, alliance: Alliance, embedding: Embedding) -> None:
        self._alliance, self.embedding = alliance, embedding
        self.cells: cell_fit.Cells | None = None
        self.axes = leaves.create_axes(embedding.direction_count)
        self.regions: regions.Regions | None = None
        self.pool_count = self._fitted_count = self.cell_unit_count = self.feature_rho = 0.0
        self._first_unread_day = self._encoded_count = self._assigned_count = 0
        size = len(alliance.pool.labels)
        self._codes = np.zeros((size, embedding.direction_count), np.int8)
        self._cells, self._novelties = np.zeros(size, np.int16), np.zeros(size, np.float32)
        self._indices, self._scores = np.full(size, -1, np.int16), np.zeros(size, np.float32)
        self._pick_counts = np.zeros(0)
        self.named_classes = np.zeros(0, int)
        self.named_regions: list[tuple[int, int, int, float]] = []
        """For the report alone: the day, region, class and the pseudo-labels' true purity."""

    def whiten_features(self, features: np.ndarray) -> np.ndarray:
        compressed = compress_features(self.embedding, features)
        return compressed @ self.embedding.projection + self.embedding.offsets

    def get_residuals(self, units: np.ndarray | slice) -> Residuals:
        codes = self._codes[units] if isinstance(units, slice) else self._codes.take(units, axis=0)
        directions = normalize_rows(codes.astype(np.float32))
        return Residuals(self._cells[units], directions, self._novelties[units])

    def update_index(self, has_leaves: bool = True) -> None:
        """Count the units that no fit has read, and fit on them if there are enough."""
        alliance, budget = self._alliance, self._alliance.split.index_rho
        units = alliance.sample_units(alliance.is_indexed, self._first_unread_day, 1)
        rho = self.charge_cohorts(self._first_unread_day, COUNT_SHARE * budget)
        amplitude = math.sqrt(2 * rho)
        count = alliance.aggregator.add_noise("index_count", np.array([len(units) * amplitude]))
        count = count.item() / amplitude
        self.pool_count = (self._fitted_count + count) / (alliance.split.reference_rate or 1)
        is_due = count > np.clip(
            FIT_GROWTH * self._fitted_count, MIN_FIT_COUNT, SUFFICIENT_FIT_COUNT
        )
        budget *= FIT_SHARE
        if self.cells is None:
            rho = budget / (1 if is_due and has_leaves else CELL_SHARE + FEATURE_SHARE)
            self.cell_unit_count, self.feature_rho = count, FEATURE_SHARE * rho
            self._fit_cells(count, CELL_SHARE * rho)
            budget -= (CELL_SHARE + FEATURE_SHARE) * rho
            if not (is_due and has_leaves):
                self._first_unread_day, self._fitted_count = alliance.day + 1, count
        if is_due and has_leaves:
            self.encode_units()
            self._fit_leaves(units, count, budget)
        if self.regions is not None:
            self.encode_units()
            self._assign_regions(self._assigned_count, self._encoded_count, 0)
            self._assigned_count = self._encoded_count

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

    def _fit_cells(self, count: float, budget: float) -> None:
        alliance = self._alliance
        units = alliance.sample_units(alliance.is_indexed, 0, MAX_CELL_SAMPLE_COUNT / count)
        parts = np.array_split(units, len(units) // _CHUNK_ROW_COUNT + 1)
        points = np.concatenate([self.whiten_features(alliance.read_features(p)) for p in parts])
        cells = cell_fit.create_cells(points.shape[1], min(count, MAX_CELL_SAMPLE_COUNT * 1.1))
        for step, share in cell_fit.STEPS:
            rho = share * budget

            def compute_vectors(rows, cells=cells, step=step, rho=rho):
                return cell_fit.compute_cell_vectors(cells, step, rho, points[rows])

            total = self.open_cohort_sum(
                "index_cells", rho, np.arange(len(units)), compute_vectors, 0
            )
            cells = cell_fit.apply_cell_sum(cells, step, total)
        self.cells = cells

    def encode_units(self) -> None:
        stop = self._alliance.get_unit_range(0).stop
        for start in range(self._encoded_count, stop, _CHUNK_ROW_COUNT):
            rows = slice(start, min(start + _CHUNK_ROW_COUNT, stop))
            points = self.whiten_features(self._alliance.read_features(rows))
            residuals = cell_fit.compute_residuals(self.cells, points)
            self._cells[rows], self._novelties[rows] = residuals.cells, residuals.novelties
            self._codes[rows] = np.rint(_CODE_SCALE * residuals.directions)
        self._encoded_count = stop

    def _fit_leaves(self, units: np.ndarray, count: float, budget: float) -> None:
        alliance, cells, axes, first_day = (
            self._alliance,
            self.cells,
            self.axes,
            self._first_unread_day,
        )
        rates = np.array([min(MAX_INNER_SAMPLE_COUNT / count, 1), 1, 1], np.float32)
        bands = cell_fit.assign_bands(cells, self._novelties[units])
        units = units[alliance.rng.random(len(units), np.float32) < rates[bands]]
        if self.regions is not None:
            parts = map(
                self.get_residuals, np.array_split(units, len(units) // _CHUNK_ROW_COUNT + 1)
            )
            is_known = [regions.mark_known_units(self.regions, cells, part) for part in parts]
            units, axes = units[~np.concatenate(is_known)], leaves.restart_axes(axes)
        rho = budget * (1 - leaves.HISTOGRAM_SHARE) / leaves.STEP_COUNT
        for index in range(leaves.STEP_COUNT):

            def compute_vectors(units, axes=axes, index=index):
                return leaves.compute_step_vectors(
                    cells, axes, index, rho, self.get_residuals(units)
                )

            total = self.open_cohort_sum("leaf_step", rho, units, compute_vectors, first_day)
            axes = leaves.apply_step_sum(axes, total)
        rho = budget * leaves.HISTOGRAM_SHARE
        total = self.open_cohort_sum(
            "leaf_histogram",
            rho,
            units,
            lambda units: leaves.compute_histogram_vectors(
                cells, axes, rho, self.get_residuals(units)
            ),
            first_day,
        )
        std = NOISE_STD / math.sqrt(2 * rho)
        summary = leaves.summarize_leaves(total * std, std)
        self.regions = self.regions or regions.create_regions(cells, alliance.pool.class_count)
        leaf_count = len(self.regions.bands)
        self.axes, self.regions = (
            axes,
            regions.add_leaves(self.regions, axes, summary, count * rates),
        )
        self._assign_regions(0, self._assigned_count, leaf_count)
        self._first_unread_day, self._fitted_count = alliance.day + 1, self._fitted_count + count

    def _assign_regions(self, start: int, stop: int, first_leaf: int) -> None:
        for row in range(start, stop, _CHUNK_ROW_COUNT):
            rows = slice(row, min(row + _CHUNK_ROW_COUNT, stop))
            residuals = self.get_residuals(rows)
            indices, scores = regions.assign_regions(
                self.regions, self.cells, residuals, first_leaf
            )
            is_better = scores >= self._scores[rows]
            self._indices[rows][is_better] = indices[is_better]
            self._scores[rows][is_better] = scores[is_better]

    def draw_tests(self, classifier: Classifier, max_count: float) -> np.ndarray:
        """Count the unexplained units of the best regions, and pick from those that have some."""
        self._pick_counts = np.zeros(0)
        if self.regions is None:
            return np.zeros(0, int)
        alliance, table, self._classifier = self._alliance, self.regions, classifier
        is_counted = regions.plan_tests(table, 1.5 * max_count, 2 * CLASS_LIMIT) > 0
        rates = REGION_SAMPLE_COUNT / np.maximum(
            table.shares * self.pool_count, REGION_SAMPLE_COUNT
        )
        units = self._fetch_units(rates * is_counted)
        units = units[alliance.tail_rho[units] >= REGION_COUNT_RHO]
        indices = self._indices[units].astype(int)
        total, costs = alliance.aggregator.open_sum(
            "region_counts",
            lambda rows: regions.compute_count_vectors(table, REGION_COUNT_RHO, indices[rows]),
            alliance.tail_rho[units],
        )
        alliance.tail_rho[units] -= costs
        counts = total / math.sqrt(2 * REGION_COUNT_RHO)
        is_empty = is_counted & (counts < regions.MIN_UNIT_COUNT)
        self.regions = regions.demote_regions(table, is_empty)
        available = replace(self.regions, is_closed=table.is_closed | is_empty | ~is_counted)
        self._pick_counts = regions.plan_tests(available, max_count, CLASS_LIMIT * 0.8)
        self._sample, self._counts = units, np.maximum(counts, regions.MIN_UNIT_COUNT)
        is_picked = alliance.rng.random(len(units)) < (self._pick_counts / self._counts)[indices]
        self._picks = units[is_picked]
        return self._picks

    @property
    def expected_pick_count(self) -> float:
        return float(self._pick_counts.sum())

    def _fetch_units(self, rates: np.ndarray) -> np.ndarray:
        """Sample each region's pickable units at its rate, and keep the unexplained ones."""
        alliance, rows = self._alliance, self._alliance.get_unit_range(0)
        rates = np.append(rates, 0).astype(np.float32)
        units = rows.start + np.flatnonzero((rates > 0)[self._indices[rows]])
        units = units[alliance.rng.random(len(units), np.float32) < rates[self._indices[units]]]
        units = units[alliance.is_pickable[units]]
        return units[~regions.mark_explained_units(self._classifier, alliance.read_features(units))]

    def name_regions(self, version: int, has_pseudo_labels: bool = True) -> None:
        """Count the new labels by region, and pseudo-label a sample of each named region."""
        if not self._pick_counts.any():
            return
        alliance, class_count = self._alliance, self._alliance.pool.class_count
        rows = np.flatnonzero(np.isin(alliance.label_units, self._picks))
        rho = regions.LABEL_SHARE * alliance.split.label_rho

        def compute_vectors(rows):
            batch = slice_batch(alliance.labels, rows)
            residuals = cell_fit.compute_residuals(self.cells, self.whiten_features(batch.features))
            indices, _ = regions.assign_regions(self.regions, self.cells, residuals)
            counts = self._pick_counts
            return regions.compute_label_vectors(counts, class_count, rho, indices, batch.labels)

        total = alliance.open_label_sum("region_labels", compute_vectors, rows, rho)
        amplitude = math.sqrt(2 * rho)
        self.regions = regions.apply_label_counts(
            self.regions, self._pick_counts, total / amplitude, NOISE_STD / amplitude
        )
        classes = regions.find_region_classes(self.regions)
        self.regions = replace(self.regions, is_closed=self.regions.is_closed | (classes > 0))
        self.named_classes = np.union1d(self.named_classes, classes[classes > 0])
        for region in np.flatnonzero(classes * has_pseudo_labels):
            units = self._sample[self._indices[self._sample] == region]
            rate = min(PSEUDO_LABEL_COUNT / self._counts[region], 0.6)
            units = units[(alliance.rng.random(len(units)) < rate) & alliance.is_pickable[units]]
            alliance.add_pseudo_labels(units, classes[region], version)
            purity = np.mean(alliance.pool.labels[units] == classes[region]) if len(units) else 0
            self.named_regions.append(
                (alliance.day, int(region), int(classes[region]), round(float(purity), 2))
            )
