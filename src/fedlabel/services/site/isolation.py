"""Runs a learner's per-unit code so that no unit can make the site's reply fail.

A failed reply would name the site that holds the unit. See journal/failure-isolation.md.
"""

import logging
from collections.abc import Callable
from typing import TypeVar

import numpy as np

from fedlabel.learning.interface import LabelBatch, UnitBatch

_CHUNK_ROW_COUNT = 2048
"""Bounds the memory of the learner's per-unit vectors."""

Batch = TypeVar("Batch", UnitBatch, LabelBatch)
Result = tuple[np.ndarray, np.ndarray]

_logger = logging.getLogger(__name__)


def sum_isolated_rows(
    compute: Callable[[Batch, np.ndarray], Result], batch: Batch, limits: np.ndarray, length: int
) -> Result:
    """Return `compute(batch, limits)`: a sum of `length` values, and a value for each row.

    A row whose limit is 0 must add nothing. Bisection finds the rows that fail. Each is replaced by
    another row with that limit, because a change of shape would change the rounding of the others.
    """
    total, values, errors = np.zeros(length, np.int64), np.zeros_like(limits), []

    def try_rows(rows: np.ndarray, row_limits: np.ndarray) -> Result | None:
        try:
            vector, row_values = compute(
                type(batch)._make(column[rows] for column in batch), row_limits
            )
            return vector.reshape(length), row_values.reshape(len(rows)).astype(values.dtype)
        except (Exception, SystemExit) as error:
            errors.append(repr(error))
            return None

    def mark_valid_rows(rows: np.ndarray) -> np.ndarray:
        if (is_valid := bool(try_rows(rows, limits[rows]))) or len(rows) == 1:
            return np.full(len(rows), is_valid)
        return np.concatenate(list(map(mark_valid_rows, np.array_split(rows, 2))))

    for start in range(0, len(limits), _CHUNK_ROW_COUNT):
        rows = np.arange(start, min(start + _CHUNK_ROW_COUNT, len(limits)))
        result = try_rows(rows, limits[rows])
        if not result and (is_valid := mark_valid_rows(rows)).any():
            result = try_rows(np.where(is_valid, rows, rows[is_valid][0]), limits[rows] * is_valid)
        if result:
            total, values[rows] = total + result[0], result[1]
    if errors:
        _logger.error("left out the units for which the learner failed with %s", errors[0])
    return total, values
