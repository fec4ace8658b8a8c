"""Gaussian sums with a ledger for each unit. Nothing else in the harness opens a value."""

import math
from collections import Counter
from collections.abc import Callable, Sequence

import numpy as np
import scipy.sparse

from fedlabel.core.contribution import Block, IndexedRows

NOISE_STD = math.sqrt(9 / 7)
"""Of nine sites, of which two may collude."""
_CHUNK_ROW_COUNT = 8192


def _compute_rho(block: Block) -> np.ndarray:
    factors = [block.rows] if isinstance(block, IndexedRows) else block
    return np.prod([np.einsum("ij,ij->i", rows, rows) for rows in factors], axis=0) / 2


def _sum_block(block: Block, scales: np.ndarray) -> np.ndarray:
    if isinstance(block, IndexedRows):
        values = scales.astype(block.rows.dtype), block.indices, np.arange(len(scales) + 1)
        return (
            scipy.sparse.csc_array(values, (block.index_count, len(scales))) @ block.rows
        ).ravel()
    return ((block.left * scales[:, None].astype(block.left.dtype)).T @ block.right).ravel()


class Aggregator:
    """Adds the noise, and counts the opened sums and their values by query name."""

    def __init__(self, rng: np.random.Generator) -> None:
        self._rng = rng
        self.sum_counts: Counter[str] = Counter()
        self.value_counts: Counter[str] = Counter()
        self.max_length = 0

    def add_noise(self, name: str, total: np.ndarray) -> np.ndarray:
        self.sum_counts[name] += 1
        self.value_counts[name] += total.size
        self.max_length = max(self.max_length, total.size)
        return total + NOISE_STD * self._rng.standard_normal(total.shape)

    def open_sum(
        self,
        name: str,
        compute_vectors: Callable[[slice], Sequence[Block]],
        max_rho: np.ndarray,
        weights: np.ndarray | None = None,
    ) -> tuple[np.ndarray, np.ndarray]:
        """Return the noisy sum and each unit's cost, which is clipped to its `max_rho`.

        `compute_vectors` gets a range of the units. A slot's weight does not lower its cost.
        """
        total, costs = 0.0, np.zeros(len(max_rho))
        for start in range(0, max(len(max_rho), 1), _CHUNK_ROW_COUNT):
            rows = slice(start, start + _CHUNK_ROW_COUNT)
            blocks = compute_vectors(rows)
            rho = np.sum([_compute_rho(block) for block in blocks], axis=0)
            costs[rows] = np.minimum(rho, np.maximum(max_rho[rows], 0))
            scales = np.sqrt(costs[rows] / np.maximum(rho, 1e-30))
            scales *= 1 if weights is None else weights[rows]
            total += np.concatenate([_sum_block(block, scales) for block in blocks], dtype=float)
        return self.add_noise(name, total), costs


class CohortLedger:
    """What the units of each arrival day have left of a budget that all of them pay from."""

    def __init__(self, budget: float, day_count: int) -> None:
        self.remaining_rho = np.full(day_count, budget)

    def charge_cohorts(self, first_day: int, last_day: int, rho: float) -> int:
        """Charge the days up to `last_day` that can pay, and return the first of those days."""
        exhausted_days = np.flatnonzero(self.remaining_rho[: last_day + 1] < rho)
        first_day = max(first_day, exhausted_days.max(initial=-1) + 1)
        self.remaining_rho[first_day : last_day + 1] -= rho
        return int(first_day)
