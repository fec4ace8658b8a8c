"""The labels from which a site fits and judges models."""

from collections.abc import Sequence

import numpy as np

from fedlabel.services.site.labels.assignments import list_recent_labels
from fedlabel.services.site.labels.events import Assignment
from fedlabel.storage.pool.interface import NO_CHANCE
from fedlabel.storage.store.interface import Store

_MAX_LABEL_COUNT = 10_000
_MAX_VALUE_COUNT = 5_120_000


async def read_labels(store: Store, feature_count: int) -> list[Assignment]:
    """Return the newest labels, in an order that a restore does not change."""
    limit = min(_MAX_LABEL_COUNT, _MAX_VALUE_COUNT // feature_count)
    return sorted(await list_recent_labels(store, limit), key=lambda item: item.frame.unit)


def select_drawn_labels(items: Sequence[Assignment]) -> list[Assignment]:
    """Omit imports and requests, which may have been selected by their labels."""
    return [item for item in items if item.expert is not None and item.frame.chance != NO_CHANCE]


def stack_labels(items: Sequence[Assignment], feature_count: int) -> tuple[np.ndarray, np.ndarray]:
    features = np.array([item.frame.features for item in items], np.float32)
    return features.reshape(-1, feature_count), np.array([item.label for item in items], np.int64)


def list_draw_probabilities(items: Sequence[Assignment]) -> np.ndarray:
    """Imports, requests and the draws of earlier releases have NaN."""
    chances = (None if item.frame.chance == NO_CHANCE else item.frame.chance for item in items)
    return np.array([chance.probability if chance else np.nan for chance in chances], np.float64)
