"""Scores model versions on the site's labels and on its test file. See journal/site-quality.md."""

import functools
from collections.abc import Callable, Sequence

import msgspec
import numpy as np

from fedlabel.learning.model.classifier import Classifier, predict_probabilities
from fedlabel.learning.model.monitoring import compute_macro_precision, fit_local_model
from fedlabel.services.site.assignments import Assignment
from fedlabel.services.site.held_out import HeldOutSet

_MIN_LABEL_COUNT = 20
_MIN_WARNING_LABEL_COUNT = 50
_MAX_LABEL_DROP = 0.08
_MAX_TEST_DROP = 0.05
_MIN_WARNING_PRECISION = 0.2
"""A site whose only defect labels are errors gets random figures below this."""

Predictor = Callable[[np.ndarray], np.ndarray]


class VersionQuality(msgspec.Struct, frozen=True):
    """Mean average precision over the defect classes. A figure is null without enough labels.

    `average_precision` compares versions, because each is scored on the same recent labels.
    `unseen_average_precision` is on the `label_count` labels that the version has not seen, and so
    is `local_average_precision`, of a model of only this site's labels up to that version.
    """

    version: int
    label_count: int
    average_precision: float | None
    unseen_average_precision: float | None = None
    local_average_precision: float | None = None
    test_average_precision: float | None = None
    local_test_average_precision: float | None = None


def _measure_model(
    predict: Predictor | None, features: np.ndarray, labels: np.ndarray
) -> float | None:
    if predict is None or len(labels) < _MIN_LABEL_COUNT:
        return None
    return compute_macro_precision(labels, predict(features))


class VersionScorer:
    """Its methods block."""

    def __init__(self, labeled: Sequence[Assignment], held_out: HeldOutSet) -> None:
        self._features = np.array([item.frame.features for item in labeled], np.float32)
        self._labels = np.array([item.label for item in labeled], np.int64)
        self._first_versions = np.array([item.get_earliest_version() or np.inf for item in labeled])
        self._held_out = held_out
        # A wrong import would favour the version that it has spoiled.
        is_common = np.array([item.expert is not None for item in labeled], np.bool_)
        self._is_common = is_common | (is_common.sum() < _MIN_WARNING_LABEL_COUNT)

    def score_version(self, version: int, classifier: Classifier) -> VersionQuality:
        is_seen = self._first_versions <= version
        shared, local = functools.partial(predict_probabilities, classifier), None
        if is_seen.any():
            local = fit_local_model(*self._select_rows(is_seen)).predict_scores
        unseen, test = self._select_rows(~is_seen), (self._held_out.features, self._held_out.labels)
        return VersionQuality(
            version,
            label_count=len(unseen[1]),
            average_precision=_measure_model(shared, *self._select_rows(self._is_common)),
            unseen_average_precision=_measure_model(shared, *unseen),
            local_average_precision=_measure_model(local, *unseen),
            test_average_precision=_measure_model(shared, *test),
            local_test_average_precision=_measure_model(local, *test),
        )

    def describe_drop(self, scores: Sequence[VersionQuality]) -> str | None:
        """Compare the newest of `scores` with the best."""
        figures = {score.version: score.test_average_precision or 0 for score in scores}
        max_drop, source = _MAX_TEST_DROP, "the test file"
        if not any(figures.values()) and self._is_common.sum() >= _MIN_WARNING_LABEL_COUNT:
            figures = {score.version: score.average_precision or 0 for score in scores}
            max_drop, source = _MAX_LABEL_DROP, f"{self._is_common.sum():,} labels of this site"
        if not figures:
            return None
        newest, best = max(figures), max(figures, key=figures.__getitem__)
        if figures[best] < _MIN_WARNING_PRECISION or figures[best] - figures[newest] <= max_drop:
            return None
        return (
            f"Model quality has dropped: on {source}, version {newest} has an average precision of "
            f"{figures[newest]:.2f}, and version {best} of {figures[best]:.2f}. Check recent "
            "imports, and keep a good version in production with `fedlabel model approve`."
        )

    def _select_rows(self, mask: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        return self._features[mask], self._labels[mask]
