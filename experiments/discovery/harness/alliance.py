"""A simulated alliance with slots: the union of nine pools, the ledgers and the experts' labels."""

import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import TypeVar

import numpy as np

from experiments.discovery.harness.pools import Pool
from experiments.discovery.harness.sums import NOISE_STD, Aggregator, CohortLedger
from fedlabel.core.contribution import Block
from fedlabel.core.mechanisms.sums import (
    HistogramQuery,
    LearnerQuery,
    SampleQuery,
    TailQuery,
    Tails,
)
from fedlabel.learning.interface import (
    LabelBatch,
    Learner,
    LearnerSettings,
    LearnerState,
    UnitBatch,
)
from fedlabel.learning.model.encoder import Encoder, encode_features
from fedlabel.learning.model.scorer import Scorer, score_encoded

TOTAL_RHO = 1.04
SLOT_NOISE_SHARE = 0.05
FILLER_WEIGHT = 1 / 8
LIFETIME_DAYS = 30
LABEL_ERROR_RATE = 0.02
_MAX_DAY_COUNT = 64
_CODE_SCALE = 127
_CHUNK_ROW_COUNT = 8192

BatchT = TypeVar("BatchT", UnitBatch, LabelBatch)


@dataclass(frozen=True)
class Split:
    """The shares of `TOTAL_RHO`. Labels get the rest, divided by `(1 + FILLER_WEIGHT)^2`."""

    statistics_share: float = 0.12
    tail_share: float = 0.11
    index_share: float = 0.0
    """Every unit pays it for the cells, the feature map and the search."""

    @property
    def label_rho(self) -> float:
        shares = self.statistics_share + self.tail_share + self.index_share + SLOT_NOISE_SHARE
        return TOTAL_RHO * (1 - shares) / (1 + FILLER_WEIGHT) ** 2

    @property
    def index_rho(self) -> float:
        return TOTAL_RHO * self.index_share


class Alliance:
    """`round_index` is `48 * day` plus the round of the day. A day's first round admits uploads."""

    def __init__(self, pool: Pool, split: Split, seed: int) -> None:
        self.pool, self.split, self.day = pool, split, 0
        self.rng = np.random.default_rng([seed, 1])
        self.aggregator = Aggregator(np.random.default_rng([seed, 2]))
        self.is_pickable = np.ones(len(pool.labels), bool)
        self.statistics = CohortLedger(TOTAL_RHO * split.statistics_share, _MAX_DAY_COUNT)
        self.index = CohortLedger(split.index_rho, _MAX_DAY_COUNT)
        self.tail_rho = np.full(len(pool.labels), TOTAL_RHO * split.tail_share, np.float32)
        self.labels = LabelBatch(
            np.zeros((0, pool.features.shape[1]), np.float32), *np.zeros((2, 0), int), np.zeros(0)
        )
        self.label_weights, self.label_units = np.zeros(0), np.zeros(0, int)
        self.example_rho = TOTAL_RHO
        """A unit that was never uploaded has paid nothing, and takes no slot."""
        self.first_scan_day = 0
        self._encoder: Encoder | None = None
        self._scorer_key = b""
        self._candidates = np.flatnonzero(self.is_pickable).astype(np.int32)

    def create_settings(self) -> LearnerSettings:
        return LearnerSettings(
            self.pool.features.shape[1],
            self.pool.class_count,
            TOTAL_RHO * self.split.statistics_share,
            TOTAL_RHO * self.split.tail_share,
            self.split.label_rho,
            NOISE_STD,
        )

    def get_unit_range(self, first_day: int) -> slice:
        """Return the unexpired units that have arrived from `first_day` until today."""
        days = np.int8([max(first_day, self.day - LIFETIME_DAYS + 1), self.day + 1])
        return slice(*np.searchsorted(self.pool.arrival_days, days).tolist())

    def read_features(self, units: np.ndarray) -> np.ndarray:
        return self.pool.features[units].astype(np.float32, copy=False)

    def sample_units(self, first_day: int, rate: float) -> np.ndarray:
        """Draw each pickable unit independently."""
        rows = self.get_unit_range(first_day)
        units = rows.start + np.flatnonzero(self.is_pickable[rows])
        return units if rate >= 1 else units[self.rng.random(len(units), np.float32) < rate]

    def open_pool_query(
        self, learner: Learner, state: LearnerState, query: LearnerQuery
    ) -> np.ndarray:
        """Answer any query of the default learner but a `LabelQuery`."""
        if isinstance(query, TailQuery):
            units, batch = self.fetch_tails(learner.create_scorer(state), query.tails)
            total, costs = self.aggregator.open_sum(
                query.name,
                lambda rows: learner.compute_pool_vectors(state, query, slice_batch(batch, rows)),
                np.minimum(batch.remaining_rho, query.rho),
            )
            self.tail_rho[units] -= costs
            return total
        first_day = math.ceil(query.first_round_index / 48)
        first_day = self.statistics.charge_cohorts(first_day, self.day, query.rho)
        if isinstance(query, SampleQuery):
            units = self.sample_units(first_day, query.sample_rate)

            def compute_vectors(rows: slice) -> Sequence[Block]:
                batch = UnitBatch(self.read_features(units[rows]), *np.zeros((3, len(units[rows]))))
                return learner.compute_pool_vectors(state, query, batch)

            limits = np.full(len(units), query.rho)
            return self.aggregator.open_sum(query.name, compute_vectors, limits)[0]
        if isinstance(query, HistogramQuery):
            self.first_scan_day = first_day
            _, strata, scores = self._scan_pool(learner.create_scorer(state))
            bins = np.searchsorted(query.edges[0], scores, "right") - 1
            indices = (strata.astype(int) * query.edges.shape[1] + bins)[bins >= 0]
            counts = np.bincount(indices, minlength=query.edges.size)
        else:
            counts = np.array([self.is_pickable[self.get_unit_range(first_day)].sum()])
        return self.aggregator.add_noise(query.name, counts * math.sqrt(2 * query.rho))

    def fetch_tails(self, scorer: Scorer, tails: Tails) -> tuple[np.ndarray, UnitBatch]:
        units, strata, scores = self._scan_pool(scorer)
        rows = np.flatnonzero(scores >= tails.min_scores[strata])
        rows = rows[self._draws[rows] < tails.rates[strata[rows]]]
        units = units[rows]
        features = self.read_features(units)
        return units, UnitBatch(features, strata[rows], scores[rows], self.tail_rho[units])

    def add_labels(self, units: np.ndarray, weight: float, version: int) -> None:
        """Let the simulated experts label `units`."""
        labels, class_count = self.pool.labels[units].astype(int), self.pool.class_count
        is_wrong = self.rng.random(len(units)) < LABEL_ERROR_RATE
        labels = (labels + is_wrong * self.rng.integers(1, class_count, len(units))) % class_count
        self._label_pool_units(units, labels, weight, version)

    def add_pseudo_labels(self, units: np.ndarray, label: int, version: int) -> None:
        """Give `units` a public label, without an expert. They spend their own label budget."""
        self._label_pool_units(units, np.full(len(units), label), 1, version)

    def _label_pool_units(
        self, units: np.ndarray, labels: np.ndarray, weight: float, version: int
    ) -> None:
        if not self.is_pickable[units].all():
            raise ValueError("units must be pickable, since a unit has one label budget")
        self._append_labels(units, labels, weight, version, self.split.label_rho)

    def _append_labels(
        self, units: np.ndarray, labels: np.ndarray, weight: float, version: int, rho: float
    ) -> None:
        added = self.read_features(units), labels, np.full(len(units), version), 0 * units + rho
        self.labels = LabelBatch(*map(np.concatenate, zip(self.labels, added, strict=True)))
        self.label_weights = np.append(self.label_weights, np.full(len(units), weight))
        self.label_units = np.append(self.label_units, units)
        self.is_pickable[units] = False

    def open_label_sum(
        self,
        name: str,
        compute_vectors: Callable[[np.ndarray], Sequence[Block]],
        rows: np.ndarray,
        max_rho: np.ndarray | float,
    ) -> np.ndarray:
        """Sum over the labels `rows`, and charge them. `compute_vectors` gets some of `rows`."""
        total, costs = self.aggregator.open_sum(
            name,
            lambda chunk: compute_vectors(rows[chunk]),
            np.minimum(max_rho, self.labels.remaining_rho[rows]),
            self.label_weights[rows],
        )
        self.labels.remaining_rho[rows] -= costs
        return total

    def withhold_examples(self, label: int, count: int) -> np.ndarray:
        """Remove `count` units of the first day from the pool, before any sum has read them."""
        units = np.flatnonzero((self.pool.labels == label) & (self.pool.arrival_days == 0))
        units = self.rng.choice(units, count, replace=False)
        self.is_pickable[units] = False
        return units

    def import_examples(self, units: np.ndarray, version: int) -> None:
        """Give the withheld `units` their true labels. Each may spend `example_rho`."""
        self._append_labels(units, self.pool.labels[units], 1, version, self.example_rho)

    def compute_max_rho(self) -> float:
        """Return an upper bound on what any unit has spent, with the slots' noise and coupling."""
        split = self.split
        index_rho = split.index_rho - self.index.remaining_rho.min()
        rho = TOTAL_RHO * (split.statistics_share + split.tail_share + SLOT_NOISE_SHARE)
        rho -= self.statistics.remaining_rho.min() + self.tail_rho.min()
        label_rho = split.label_rho - self.labels.remaining_rho.min(initial=split.label_rho)
        rho += label_rho * (1 + FILLER_WEIGHT) ** 2
        return float(rho + index_rho)

    def _scan_pool(self, scorer: Scorer) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
        """Return the pickable units with their strata and scores, from 8-bit codes."""
        if self._encoder is None or self._encoder.projection is not scorer.encoder.projection:
            self._encoder, self._encoded_count = scorer.encoder, 0
            self._codes = np.empty((len(self._candidates), scorer.encoder.output_count), np.int8)
        units = self.get_unit_range(self.first_scan_day)
        start, stop = np.searchsorted(self._candidates, np.int32([units.start, units.stop]))
        for row in range(self._encoded_count, stop, _CHUNK_ROW_COUNT):
            rows = slice(row, min(row + _CHUNK_ROW_COUNT, stop))
            encoded = encode_features(scorer.encoder, self.read_features(self._candidates[rows]))
            self._codes[rows] = np.rint(_CODE_SCALE * encoded)
        self._encoded_count = max(stop, self._encoded_count)
        key = scorer.weights.tobytes() + scorer.biases.tobytes() + b"%d %d" % (start, stop)
        key += b"%d %d" % (id(self._encoder), len(self.label_units))
        if key != self._scorer_key:
            self._scorer_key = key
            strata, scores = np.zeros(stop - start, np.int8), np.zeros(stop - start, np.float32)
            for row in range(0, stop - start, 2048):
                encoded = self._codes[start:stop][row : row + 2048] * np.float32(1 / _CODE_SCALE)
                strata[row : row + 2048], scores[row : row + 2048] = score_encoded(scorer, encoded)
            is_kept = self.is_pickable[self._candidates[start:stop]]
            self._scan = self._candidates[start:stop][is_kept], strata[is_kept], scores[is_kept]
            self._draws = self.rng.random(len(self._scan[0]), np.float32)
        return self._scan


def slice_batch(batch: BatchT, rows: slice | np.ndarray) -> BatchT:
    return type(batch)(*(column[rows] for column in batch))
