"""Reduction of candidate lists."""

from collections.abc import Sequence

import numpy as np

from fedlabel.pool.interface import Candidates

_EMPTY = np.empty(0, np.uint64)


def merge_candidates(parts: Sequence[Candidates], limit: int | None = None) -> Candidates:
    """Return the best `limit` of the disjoint `parts`, by descending key and then unit."""
    units = np.concatenate([_EMPTY, *(part.units for part in parts)])
    keys = np.concatenate([_EMPTY, *(part.keys for part in parts)])
    order = np.lexsort((units, keys))[::-1][:limit]
    return Candidates(units[order], keys[order])
