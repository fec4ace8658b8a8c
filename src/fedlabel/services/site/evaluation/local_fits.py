"""What a site fits to its own labels: its site model, alarm thresholds and pool profile.

All are computed on request from the current labels. No round computes or reads them, and the site
model is not stored, so an erasure leaves no copy of it.
"""

import asyncio
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from fedlabel.core import codec
from fedlabel.errors import UnavailableError
from fedlabel.learning.model.classifier import Classifier, predict_probabilities
from fedlabel.learning.model.decisions import (
    FALLBACK_THRESHOLD,
    MAX_DEFECT_SHARE,
    estimate_default_threshold,
    predict_classes,
)
from fedlabel.learning.model.evidence import describe_shortage, list_alarm_errors
from fedlabel.learning.model.metadata import describe_untrained_version
from fedlabel.learning.model.novelty import fit_pool_profile
from fedlabel.learning.model.site_model import POOL_SAMPLE_COUNT, fit_site_model
from fedlabel.services.protocol.models import Approval, ModelRegistry
from fedlabel.services.site.evaluation.held_out import read_held_out
from fedlabel.services.site.labels.assignments import list_recent_labels
from fedlabel.services.site.labels.events import Assignment
from fedlabel.storage.pool.interface import Pool, PoolView
from fedlabel.storage.store.interface import Store

_MAX_LABEL_COUNT = 10_000
_MAX_VALUE_COUNT = 5_120_000
_MIN_PICKED_COUNT = 10
"""With this many picked defects and normal frames, imports do not affect a threshold."""
_PROFILE_TIMEOUT_SECONDS = 10.0


class ModelReview(NamedTuple):
    """What the site's labels say about a classifier. `warnings` are about `threshold`."""

    threshold: float
    is_trained: bool
    warnings: tuple[str, ...]

    def list_warnings(self, version: int) -> list[str]:
        return list(self.warnings) if self.is_trained else [describe_untrained_version(version)]


async def _list_labels(store: Store, classifier: Classifier) -> list[Assignment]:
    limit = min(_MAX_LABEL_COUNT, _MAX_VALUE_COUNT // classifier.feature_count)
    return await list_recent_labels(store, limit)


def _stack_labels(items: Sequence[Assignment], feature_count: int) -> tuple[np.ndarray, np.ndarray]:
    features = np.array([item.frame.features for item in items], np.float32)
    return features.reshape(-1, feature_count), np.array([item.label for item in items], np.int64)


def _fit_threshold(classifier: Classifier, items: Sequence[Assignment]) -> float:
    features, labels = _stack_labels(items, classifier.feature_count)
    return estimate_default_threshold(predict_probabilities(classifier, features), labels)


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


def is_version_trained(version: int, classifier: Classifier, items: Sequence[Assignment]) -> bool:
    """Version 1 precedes every expert's label, and only the opened sums show others' imports."""
    if version > 1 or classifier.has_label_signal:
        return True
    is_site_model = classifier.kernel_term is not None
    return any(item.label and (is_site_model or item.get_earliest_version() == 1) for item in items)


async def review_classifier(
    store: Store,
    version: int,
    classifier: Classifier,
    classes: Sequence[str],
    threshold: float | None = None,
) -> ModelReview:
    """Check `threshold`, or else an estimate, against the site's labels and its test file."""
    items, held_out = await _list_labels(store, classifier), await read_held_out(store)

    def compute_review() -> ModelReview:
        value = _estimate_threshold(classifier, items) if threshold is None else threshold
        sources = {"this site's labels": _stack_labels(items, classifier.feature_count)}
        warnings = []
        shortage = describe_shortage(
            sources["this site's labels"][1], classes, "this site's labels"
        )
        if threshold is None and shortage:
            warnings.append(
                f"The threshold {value} rests on too little evidence, and may miss most defects "
                f"({shortage}). Choose one with `fedlabel evaluate --recall`."
            )
        if len(held_out.labels):
            sources["the test file"] = held_out.features, held_out.labels
        for source, (features, labels) in sources.items():
            is_alarm = predict_classes(predict_probabilities(classifier, features), value) > 0
            if errors := list(list_alarm_errors(is_alarm, labels, classes, source)):
                warnings.append(f"The threshold {value} {', and '.join(errors)}.")
        return ModelReview(value, is_version_trained(version, classifier, items), tuple(warnings))

    return await asyncio.to_thread(compute_review)


async def get_version_review(
    store: Store, version: int, classes: Sequence[str], approval: Approval | None
) -> ModelReview:
    """Return the review that was stored with `approval` of `version`, or else a current one."""
    threshold = approval.threshold if approval else None
    if approval and threshold is not None and approval.is_trained is not None:
        return ModelReview(threshold, approval.is_trained, approval.warnings)
    classifier = await ModelRegistry(store).get_classifier(version)
    return await review_classifier(store, version, classifier, classes, threshold)


async def get_version_threshold(store: Store, version: int) -> float:
    """Return the threshold that was approved with `version`, or else an estimate."""
    approval = await ModelRegistry(store).get_version_approval(version)
    return (await get_version_review(store, version, (), approval)).threshold


async def _sample_pool(pool: Pool) -> np.ndarray:
    view = PoolView(1, await pool.get_sequence())
    sample_rate = POOL_SAMPLE_COUNT / max(
        POOL_SAMPLE_COUNT, await pool.count_units(view, is_complete=True)
    )
    return await pool.sample_features(view, sample_rate, salt=0, is_complete=True)


async def measure_pool_profile(pool: Pool) -> bytes:
    """Return an encoded `PoolProfile`, or nothing if the pool is too small or unreachable."""
    try:
        sample = await asyncio.wait_for(_sample_pool(pool), _PROFILE_TIMEOUT_SECONDS)
    except (TimeoutError, UnavailableError):
        return b""
    profile = await asyncio.to_thread(fit_pool_profile, sample)
    return codec.encode(profile) if profile else b""


async def create_site_model(store: Store, pool: Pool, version: int) -> tuple[Classifier, float]:
    """Return `version` refitted on the site's labels, and the threshold for that model."""
    shared = await ModelRegistry(store).get_classifier(version)
    items, sample = await _list_labels(store, shared), await _sample_pool(pool)

    def fit_model() -> tuple[Classifier, float]:
        classifier = fit_site_model(shared, *_stack_labels(items, shared.feature_count), sample)
        return classifier, _estimate_threshold(classifier, items)

    return await asyncio.to_thread(fit_model)
