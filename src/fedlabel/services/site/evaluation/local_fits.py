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
from fedlabel.learning.model.decisions import FALLBACK_THRESHOLD, Thresholds, predict_classes
from fedlabel.learning.model.evidence import describe_shortage, list_alarm_errors
from fedlabel.learning.model.metadata import describe_untrained_version
from fedlabel.learning.model.novelty import fit_pool_profile
from fedlabel.learning.model.site_model import POOL_SAMPLE_COUNT, fit_site_model
from fedlabel.learning.model.thresholds import MAX_DEFECT_SHARE, estimate_thresholds
from fedlabel.services.protocol.models import Approval, ModelRegistry
from fedlabel.services.site.evaluation.held_out import read_held_out
from fedlabel.services.site.evaluation.labels import (
    list_draw_probabilities,
    read_labels,
    select_drawn_labels,
    stack_labels,
)
from fedlabel.services.site.labels.events import Assignment
from fedlabel.storage.pool.interface import Pool, PoolView
from fedlabel.storage.store.interface import Store

_MIN_DRAWN_COUNT = 10
"""With this many drawn defects and normal frames, imports do not affect a threshold."""
_PROFILE_TIMEOUT_SECONDS = 10.0


class ModelReview(NamedTuple):
    """What the site's labels say about a classifier. `warnings` are about `thresholds`."""

    thresholds: Thresholds
    is_trained: bool
    warnings: tuple[str, ...]

    def list_warnings(self, version: int) -> list[str]:
        return list(self.warnings) if self.is_trained else [describe_untrained_version(version)]


def _fit_labels(classifier: Classifier, items: Sequence[Assignment]) -> Thresholds:
    features, labels = stack_labels(items, classifier.feature_count)
    probabilities = predict_probabilities(classifier, features)
    return estimate_thresholds(probabilities, labels, list_draw_probabilities(items))


def fit_thresholds(classifier: Classifier, items: Sequence[Assignment]) -> Thresholds:
    drawn = select_drawn_labels(items)
    defect_count = sum(bool(item.label) for item in drawn)
    if min(defect_count, len(drawn) - defect_count) >= _MIN_DRAWN_COUNT:
        return _fit_labels(classifier, drawn)
    thresholds = _fit_labels(classifier, items)
    imported_count = len(items) - len(drawn)
    if sum(bool(item.label) for item in items) - defect_count > MAX_DEFECT_SHARE * imported_count:
        # Its missed defects would outnumber the normal labels even at the scores of normal frames.
        minimum = min(_fit_labels(classifier, drawn).common, FALLBACK_THRESHOLD)
        by_class = tuple(max(minimum, threshold) for threshold in thresholds.by_class)
        return Thresholds(max(minimum, thresholds.common), by_class)
    return thresholds


def get_approved_thresholds(approval: Approval | None) -> Thresholds | None:
    if approval is None or approval.threshold is None:
        return None
    return Thresholds(approval.threshold, approval.class_thresholds)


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
    items, held_out = await read_labels(store, classifier.feature_count), await read_held_out(store)

    def compute_review() -> ModelReview:
        thresholds = (
            fit_thresholds(classifier, items) if threshold is None else Thresholds(threshold)
        )
        value, limits = thresholds.common, thresholds.expand(classifier.class_count)
        sources = {"this site's labels": stack_labels(items, classifier.feature_count)}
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
            is_alarm = predict_classes(predict_probabilities(classifier, features), limits) > 0
            if errors := list(list_alarm_errors(is_alarm, labels, classes, source)):
                warnings.append(f"The threshold {value} {', and '.join(errors)}.")
        return ModelReview(
            thresholds, is_version_trained(version, classifier, items), tuple(warnings)
        )

    return await asyncio.to_thread(compute_review)


async def get_version_review(
    store: Store, version: int, classes: Sequence[str], approval: Approval | None
) -> ModelReview:
    """Return the review that was stored with `approval` of `version`, or else a current one."""
    threshold = approval.threshold if approval else None
    if (
        approval
        and approval.is_trained is not None
        and (stored := get_approved_thresholds(approval))
    ):
        return ModelReview(stored, approval.is_trained, approval.warnings)
    classifier = await ModelRegistry(store).get_classifier(version)
    return await review_classifier(store, version, classifier, classes, threshold)


async def get_version_thresholds(store: Store, version: int) -> Thresholds:
    """Return the thresholds that were approved with `version`, or else an estimate."""
    approval = await ModelRegistry(store).get_version_approval(version)
    return (await get_version_review(store, version, (), approval)).thresholds


async def sample_pool(pool: Pool, max_sequence: int = 0) -> np.ndarray:
    view = PoolView(1, min(filter(None, [max_sequence, await pool.get_sequence()]), default=0))
    sample_rate = POOL_SAMPLE_COUNT / max(
        POOL_SAMPLE_COUNT, await pool.count_units(view, is_complete=True)
    )
    return await pool.sample_features(view, sample_rate, salt=0, is_complete=True)


async def measure_pool_profile(pool: Pool, max_sequence: int = 0) -> bytes:
    """Return an encoded `PoolProfile`, or nothing if the pool is too small or unreachable."""
    try:
        sample = await asyncio.wait_for(sample_pool(pool, max_sequence), _PROFILE_TIMEOUT_SECONDS)
    except (TimeoutError, UnavailableError):
        return b""
    profile = await asyncio.to_thread(fit_pool_profile, sample)
    return codec.encode(profile) if profile else b""


async def create_site_model(
    store: Store, pool: Pool, version: int
) -> tuple[Classifier, Thresholds]:
    """Return `version` refitted on the site's labels, and the thresholds for that model."""
    shared = await ModelRegistry(store).get_classifier(version)
    items, sample = await read_labels(store, shared.feature_count), await sample_pool(pool)

    def fit_model() -> tuple[Classifier, Thresholds]:
        classifier = fit_site_model(shared, *stack_labels(items, shared.feature_count), sample)
        return classifier, fit_thresholds(classifier, items)

    return await asyncio.to_thread(fit_model)
