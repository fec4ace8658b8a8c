"""Clipping, quantization and exact summation of per-unit vectors.

A unit's vector is never materialized. Its two factors are rounded to integers, so its squared norm
is a product of two integers, and the sum over units is one matrix product.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from fedlabel.core.accounting import MAX_STEP_CHARGE, NOISE_STD

_EXACT_ROW_COUNT = 2**23
"""Entries are below 2^30, so a float64 sum of this many rows is exact."""
_CLIP_MARGINS = (0.9995, 0.995, 0.98, 0.95, 0.5, 0.0)
"""Fractions of the maximum norm, tried in order until a row's rounded vector is affordable."""


class OuterProduct(NamedTuple):
    """Row i stands for the row-major outer product of `left[i]` and `right[i]`, in noise units."""

    left: np.ndarray
    right: np.ndarray

    def get_length(self) -> int:
        return int(self.left.shape[1] * self.right.shape[1])

    def divide_values(self, divisor: float) -> "OuterProduct":
        return self._replace(right=self.right / divisor)


class IndexedRows(NamedTuple):
    """An `OuterProduct` whose left factor is 1 at `indices[i]`, and 0 in its other columns."""

    indices: np.ndarray
    rows: np.ndarray
    index_count: int

    def get_length(self) -> int:
        return int(self.index_count * self.rows.shape[1])

    def divide_values(self, divisor: float) -> "IndexedRows":
        return self._replace(rows=self.rows / divisor)


Block = OuterProduct | IndexedRows


def sum_contributions(
    blocks: Sequence[Block], max_charges: np.ndarray
) -> tuple[np.ndarray, np.ndarray]:
    """Return the int64 sum of the units' vectors and the exact int64 charge of each unit.

    Unit i's vector is the concatenation of row i of all `blocks`. It is scaled down if its charge
    would exceed `max_charges[i]`, and is zero if it has a non-finite value.
    """
    rounded, charges = _round_blocks(list(map(_drop_indices, blocks)), max_charges)
    totals = [
        _sum_by_index(block, factors) if isinstance(block, IndexedRows) else _sum_rows(factors)
        for block, factors in zip(blocks, rounded, strict=True)
    ]
    return np.concatenate(totals), charges


def _drop_indices(block: Block) -> OuterProduct:
    """Return factors with the same norms."""
    if isinstance(block, OuterProduct):
        return block
    return OuterProduct(np.ones((len(block.rows), 1)), block.rows)


def _round_blocks(
    blocks: Sequence[OuterProduct], max_charges: np.ndarray
) -> tuple[list[OuterProduct], np.ndarray]:
    max_charges = np.clip(max_charges, 0, MAX_STEP_CHARGE)
    blocks, norms = _zero_invalid_rows(blocks)
    max_scales = np.sqrt(max_charges) / np.maximum(norms, 1e-30)
    scales = np.minimum(NOISE_STD, max_scales * _CLIP_MARGINS[0])
    rounded = [_round_factors(block, scales) for block in blocks]
    charges = _compute_charges(rounded)
    for margin in _CLIP_MARGINS[1:]:
        rows = np.flatnonzero(charges > max_charges)
        if not len(rows):
            break
        scales = np.minimum(NOISE_STD, max_scales[rows] * margin)
        for (left, right), output in zip(blocks, rounded, strict=True):
            subset = OuterProduct(left[rows], right[rows])
            output.left[rows], output.right[rows] = _round_factors(subset, scales)
        charges = _compute_charges(rounded)
    return rounded, charges


def _compute_squared_norms(matrix: np.ndarray) -> np.ndarray:
    squared_norms: np.ndarray = np.einsum("ij,ij->i", matrix, matrix)
    return squared_norms


def _sum_squared_norms(blocks: Sequence[OuterProduct]) -> np.ndarray:
    terms = [_compute_squared_norms(left) * _compute_squared_norms(right) for left, right in blocks]
    total: np.ndarray = np.sum(terms, axis=0)
    return total


def _cast_blocks(blocks: Sequence[OuterProduct], dtype: type) -> list[OuterProduct]:
    return [OuterProduct(left.astype(dtype), right.astype(dtype)) for left, right in blocks]


def _compute_charges(rounded: Sequence[OuterProduct]) -> np.ndarray:
    return _sum_squared_norms(_cast_blocks(rounded, np.int64))


def _zero_invalid_rows(blocks: Sequence[OuterProduct]) -> tuple[list[OuterProduct], np.ndarray]:
    """Return float64 copies in which rows without a finite norm are zero, and the row norms."""
    with np.errstate(over="ignore", invalid="ignore"):
        copies = _cast_blocks(blocks, np.float64)
        norms = np.sqrt(_sum_squared_norms(copies))
    is_invalid = ~np.isfinite(norms)
    for left, right in copies:
        left[is_invalid] = right[is_invalid] = 0
    norms[is_invalid] = 0
    return copies, norms


def _round_factors(block: OuterProduct, scales: np.ndarray) -> OuterProduct:
    """Return integer-valued factors whose product approximates `scales` times that of `block`.

    Both factors get the same peak magnitude, which balances their rounding errors. A factor of
    width 1 becomes +-1 and leaves all precision to the other.
    """
    left, right = block
    if right.shape[1] < left.shape[1]:
        return OuterProduct(*reversed(_round_factors(OuterProduct(right, left), scales)))
    left_peaks, right_peaks = (np.abs(factor).max(axis=1, initial=0) for factor in block)
    peaks = left_peaks * right_peaks * scales
    left_levels = np.maximum(1, np.rint(np.sqrt(peaks))) if left.shape[1] > 1 else 1
    left_scales = left_levels / np.maximum(left_peaks, 1e-200)
    right_scales = peaks / left_levels / np.maximum(right_peaks, 1e-200)
    return OuterProduct(
        np.rint(left * left_scales[:, None]), np.rint(right * right_scales[:, None])
    )


def _sum_rows(block: OuterProduct) -> np.ndarray:
    left, right = block
    total = np.zeros((left.shape[1], right.shape[1]), np.int64)
    for start in range(0, len(left), _EXACT_ROW_COUNT):
        rows = slice(start, start + _EXACT_ROW_COUNT)
        total += (left[rows].T @ right[rows]).astype(np.int64)
    return total.ravel()


def _sum_by_index(block: IndexedRows, rounded: OuterProduct) -> np.ndarray:
    if not np.all((block.indices >= 0) & (block.indices < block.index_count)):
        raise ValueError(f"indices must be between 0 and {block.index_count - 1}")
    total, width = np.zeros(block.get_length(), np.int64), block.rows.shape[1]
    positions = block.indices.astype(np.int64)[:, None] * width + np.arange(width)
    np.add.at(total, positions.ravel(), (rounded.left * rounded.right).astype(np.int64).ravel())
    return total
