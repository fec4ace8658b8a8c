"""Reduction of candidate lists."""

from collections.abc import Sequence

import numpy as np

from fedlabel.storage.pool.interface import Candidates

_EMPTY = np.empty(0, np.uint64)


def merge_candidates(parts: Sequence[Candidates], limit: int | None = None) -> Candidates:
    """Return the best `limit` of the disjoint `parts`, by descending key and then unit."""
    units = np.concatenate([_EMPTY, *(part.units for part in parts)])
    keys = np.concatenate([_EMPTY, *(part.keys for part in parts)])
    if limit is not None and limit < len(keys):
        is_retained = keys >= np.partition(keys, -limit - 1)[-limit - 1]
        units, keys = units[is_retained], keys[is_retained]
    order = np.lexsort((units, keys))[::-1][:limit]
    return Candidates(units[order], keys[order])
