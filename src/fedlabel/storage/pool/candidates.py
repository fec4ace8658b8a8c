"""Reduction of candidate lists."""

from collections.abc import Sequence

import numpy as np

from fedlabel.storage.pool.interface import Candidates


def merge_candidates(parts: Sequence[Candidates], feature_count: int | None) -> Candidates:
    """Combine disjoint `parts`. `feature_count` is `None` if they have no features."""
    units = np.concatenate([np.empty(0, np.uint64), *(part.units for part in parts)])
    strata = np.concatenate([np.empty(0, np.uint8), *(part.strata for part in parts)])
    scores = np.concatenate([np.empty(0, np.float32), *(part.scores for part in parts)])
    # Shards are consecutive hash ranges, so their features need no second copy.
    order = slice(None) if (units[:-1] < units[1:]).all() else np.argsort(units)
    features = None
    if feature_count is not None:
        blocks = [part.features for part in parts if part.features is not None]
        features = np.concatenate([np.empty((0, feature_count), np.float32), *blocks])[order]
    return Candidates(units[order], strata[order], scores[order], features)
