"""Runs a learner's per-unit code so that no unit can make the site's reply fail.

A failed reply would name the site that holds the unit. See journal/failure-isolation.md.
"""

import logging
from collections.abc import Callable
from typing import TypeVar

import numpy as np

from fedlabel.core.state import PublicState
from fedlabel.learning.interface import LabelBatch, UnitBatch

_CHUNK_ROW_COUNT = 2048
"""Bounds the memory of the learner's per-unit vectors."""

Batch = TypeVar("Batch", UnitBatch, LabelBatch)
Result = tuple[np.ndarray, np.ndarray]

_logger = logging.getLogger(__name__)


def _create_probe(public: PublicState, batch: Batch) -> Batch:
    """Return one row that depends only on public values: a unit, or a normal label."""
    features = np.ones((1, public.get_federation().feature_count), np.float32)
    if isinstance(batch, LabelBatch):
        versions = np.full(1, public.lineage.version + 1)
        return LabelBatch(features, np.zeros(1, np.int64), versions, np.zeros(1), np.ones(1, bool))
    return UnitBatch(features, np.zeros(1, np.uint8), np.zeros(1, np.float32), np.zeros(1))


def sum_isolated_rows(
    public: PublicState,
    compute: Callable[[Batch, np.ndarray], Result],
    batch: Batch,
    limits: np.ndarray,
    length: int,
) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """Return the result of `compute(batch, limits)`, and whether it failed for each row.

    The result is a sum of `length` values, and a value for each row. An error for the public probe
    row is raised, so a learner that always fails stops the round at every site alike.

    A row whose limit is 0 must add nothing. Bisection finds the rows that fail. Each is replaced by
    another row with that limit, because a change of shape would change the rounding of the others.
    """
    total, values, errors = np.zeros(length, np.int64), np.zeros_like(limits), []
    is_failed = np.ones(len(limits), np.bool_)

    def compute_rows(chunk: Batch, row_limits: np.ndarray) -> Result:
        vector, row_values = compute(chunk, row_limits)
        return vector.reshape(length), row_values.reshape(len(row_limits)).astype(values.dtype)

    def try_rows(rows: np.ndarray, row_limits: np.ndarray) -> Result | None:
        try:
            return compute_rows(type(batch)._make(column[rows] for column in batch), row_limits)
        except (Exception, SystemExit) as error:
            errors.append(repr(error))
            return None

    def mark_valid_rows(rows: np.ndarray) -> np.ndarray:
        if (is_valid := bool(try_rows(rows, limits[rows]))) or len(rows) == 1:
            return np.full(len(rows), is_valid)
        return np.concatenate(list(map(mark_valid_rows, np.array_split(rows, 2))))

    compute_rows(_create_probe(public, batch), np.zeros(1, limits.dtype))
    for start in range(0, len(limits), _CHUNK_ROW_COUNT):
        rows = np.arange(start, min(start + _CHUNK_ROW_COUNT, len(limits)))
        result, is_valid = try_rows(rows, limits[rows]), np.ones(len(rows), np.bool_)
        if not result and (is_valid := mark_valid_rows(rows)).any():
            result = try_rows(np.where(is_valid, rows, rows[is_valid][0]), limits[rows] * is_valid)
        if result:
            total, values[rows], is_failed[rows] = total + result[0], result[1], ~is_valid
    if errors:
        _logger.error("left out the units for which the learner failed with %s", errors[0])
    return total, values, is_failed
