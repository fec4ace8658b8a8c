"""Row-level validation of a chunk without per-row Python code."""

from collections.abc import Callable

import numpy as np
import pyarrow as pa


class RowErrors:
    """The invalid rows of one chunk. Reasons are formatted only for the rows that are reported."""

    def __init__(self, row_count: int) -> None:
        self.is_invalid = np.zeros(row_count, bool)
        self._checks: list[tuple[np.ndarray, str | Callable[[int], str]]] = []

    def reject_rows(self, mask: np.ndarray | pa.Array, reason: str | Callable[[int], str]) -> None:
        """Mark the rows where `mask` is true. A callable `reason` receives the row index."""
        if not isinstance(mask, np.ndarray):
            if not mask.true_count:
                return
            mask = np.asarray(mask.fill_null(False))
        if mask.any():
            self.is_invalid |= mask
            self._checks.append((mask, reason))

    def get_reason(self, row_index: int) -> str:
        reason = next(reason for mask, reason in self._checks if mask[row_index])
        return reason if isinstance(reason, str) else reason(row_index)
