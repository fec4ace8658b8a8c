"""What a site fits to its own labels: its site model and its alarm thresholds.

Both are computed on request from the current labels. No round computes or reads them, and the site
model is not stored, so an erasure leaves no copy of it.
"""

import asyncio
from collections.abc import Sequence

import numpy as np

from fedlabel.learning.model.classifier import Classifier, predict_probabilities
from fedlabel.learning.model.decisions import (
    FALLBACK_THRESHOLD,
    MAX_DEFECT_SHARE,
    estimate_threshold,
)
from fedlabel.learning.model.site_model import POOL_SAMPLE_COUNT, fit_site_model
from fedlabel.services.protocol.models import ModelRegistry
from fedlabel.services.site.assignments import Assignment, list_recent_labels
from fedlabel.storage.pool.interface import Pool, PoolView
from fedlabel.storage.store.interface import Store

_MAX_LABEL_COUNT = 10_000
_MAX_VALUE_COUNT = 5_120_000
_MIN_PICKED_COUNT = 10
"""With this many picked defects and normal frames, imports do not affect a threshold."""


async def _list_labels(store: Store, classifier: Classifier) -> list[Assignment]:
    limit = min(_MAX_LABEL_COUNT, _MAX_VALUE_COUNT // classifier.feature_count)
    return await list_recent_labels(store, limit)


def _stack_labels(items: Sequence[Assignment], feature_count: int) -> tuple[np.ndarray, np.ndarray]:
    features = np.array([item.frame.features for item in items], np.float32)
    return features.reshape(-1, feature_count), np.array([item.label for item in items], np.int64)


def _fit_threshold(classifier: Classifier, items: Sequence[Assignment]) -> float:
    features, labels = _stack_labels(items, classifier.feature_count)
    return estimate_threshold(predict_probabilities(classifier, features), labels)


def _estimate_threshold(classifier: Classifier, items: Sequence[Assignment]) -> float:
    # An import may have been selected by its labels, which overstates the share of defects.
    picked = [item for item in items if item.expert is not None]
    defect_count = sum(bool(item.label) for item in picked)
    if min(defect_count, len(picked) - defect_count) >= _MIN_PICKED_COUNT:
        return _fit_threshold(classifier, picked)
    threshold = _fit_threshold(classifier, items)
    is_imported_defect = [bool(item.label) for item in items if item.expert is None]
    if sum(is_imported_defect) > MAX_DEFECT_SHARE * len(is_imported_defect):
        # Its missed defects would outnumber the normal labels even at the scores of normal frames.
        return max(threshold, min(_fit_threshold(classifier, picked), FALLBACK_THRESHOLD))
    return threshold


async def estimate_version_threshold(store: Store, version: int) -> float:
    classifier = await ModelRegistry(store).get_classifier(version)
    items = await _list_labels(store, classifier)
    return await asyncio.to_thread(_estimate_threshold, classifier, items)


async def get_version_threshold(store: Store, version: int) -> float:
    """Return the threshold that was approved with `version`, or else an estimate."""
    approval = await ModelRegistry(store).get_version_approval(version)
    if approval and approval.threshold is not None:
        return approval.threshold
    return await estimate_version_threshold(store, version)


async def create_site_model(store: Store, pool: Pool, version: int) -> tuple[Classifier, float]:
    """Return `version` refitted on the site's labels, and the threshold for that model."""
    shared = await ModelRegistry(store).get_classifier(version)
    items, view = await _list_labels(store, shared), PoolView(1, await pool.get_sequence())
    sample_rate = POOL_SAMPLE_COUNT / max(
        POOL_SAMPLE_COUNT, await pool.count_units(view, is_complete=True)
    )
    sample = await pool.sample_features(view, sample_rate, salt=0, is_complete=True)

    def fit_model() -> tuple[Classifier, float]:
        classifier = fit_site_model(shared, *_stack_labels(items, shared.feature_count), sample)
        return classifier, _estimate_threshold(classifier, items)

    return await asyncio.to_thread(fit_model)
