"""Scores model versions on the site's labels and on its test file. See journal/site-quality.md."""

import functools
from collections.abc import Callable, Iterator, Mapping, Sequence

import msgspec
import numpy as np

from fedlabel.learning.model.classifier import Classifier, predict_probabilities
from fedlabel.learning.model.decisions import predict_classes
from fedlabel.learning.model.evidence import (
    describe_shortage,
    list_alarm_errors,
    list_measurable_classes,
)
from fedlabel.learning.model.monitoring import (
    compute_class_precisions,
    compute_macro_precision,
    estimate_difference_error,
    fit_local_model,
)
from fedlabel.services.site.evaluation.held_out import HeldOutSet
from fedlabel.services.site.evaluation.local_fits import is_version_trained
from fedlabel.services.site.labels.events import Assignment

_MIN_WARNING_LABEL_COUNT = 50
_MAX_LABEL_DROP = 0.08
_MAX_TEST_DROP = 0.05
_MIN_WARNING_PRECISION = 0.2
"""A site whose only defect labels are errors gets random figures below this."""
_MIN_DROP_ERRORS = 2.5
"""In standard errors. It exceeds the usual 1.6, because the better version is the best of many."""
_MIN_LEARNED_PRECISION = 0.5

Scorer = Callable[[np.ndarray], np.ndarray]


class VersionQuality(msgspec.Struct, frozen=True):
    """Mean average precision over the defect classes. A figure is null without enough labels.

    An untrained version has no figure on labels, because it has picked them as its best frames.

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
    is_trained: bool = True


def _measure_model(
    predict: Scorer | None, features: np.ndarray, labels: np.ndarray
) -> float | None:
    if predict is None or not len(labels):
        return None
    return compute_macro_precision(labels, predict(features))


class VersionScorer:
    """Its methods block."""

    def __init__(self, labeled: Sequence[Assignment], held_out: HeldOutSet) -> None:
        self._features = np.array([item.frame.features for item in labeled], np.float32)
        self._labels = np.array([item.label for item in labeled], np.int64)
        self._first_versions = np.array([item.get_earliest_version() or np.inf for item in labeled])
        self._labeled = labeled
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
        is_trained = is_version_trained(version, classifier, self._labeled)
        trained = shared if is_trained else None
        return VersionQuality(
            version,
            label_count=len(unseen[1]),
            average_precision=_measure_model(trained, *self._select_rows(self._is_common)),
            unseen_average_precision=_measure_model(trained, *unseen),
            local_average_precision=_measure_model(local, *unseen),
            test_average_precision=_measure_model(shared, *test),
            local_test_average_precision=_measure_model(local, *test),
            is_trained=is_trained,
        )

    def list_notes(self, classes: Sequence[str]) -> Iterator[str]:
        """Say which figures the labels do not support."""
        for source, (_, labels) in self._get_sources().items():
            if shortage := describe_shortage(labels, classes, source):
                is_partial = len(list_measurable_classes(labels))
                yield f"{'The figures omit classes' if is_partial else 'No figure'} on {shortage}."
        if not len(self._held_out.labels):
            yield (
                "Experts label the frames that a model picks, so these figures can compare "
                "versions, but do not show how many defects are missed. That needs a test file."
            )

    def describe_drop(
        self, scores: Sequence[VersionQuality], classifiers: Mapping[int, Classifier]
    ) -> str | None:
        """Compare the newest of `scores` with the best, unless chance explains the difference."""
        figures = {score.version: score.test_average_precision or 0 for score in scores}
        max_drop, source = _MAX_TEST_DROP, "the test file"
        features, labels = self._held_out.features, self._held_out.labels
        if not any(figures.values()) and self._is_common.sum() >= _MIN_WARNING_LABEL_COUNT:
            figures = {score.version: score.average_precision or 0 for score in scores}
            max_drop, source = _MAX_LABEL_DROP, f"{self._is_common.sum():,} labels of this site"
            features, labels = self._select_rows(self._is_common)
        if not figures:
            return None
        newest, best = max(figures), max(figures, key=figures.__getitem__)
        drop = figures[best] - figures[newest]
        if figures[best] < _MIN_WARNING_PRECISION or drop <= max_drop:
            return None
        pair = (predict_probabilities(classifiers[version], features) for version in (best, newest))
        if drop <= _MIN_DROP_ERRORS * estimate_difference_error(labels, *pair):
            return None
        return (
            f"Model quality has dropped: on {source} ({np.count_nonzero(labels):,} defects), "
            f"version {newest} has an average precision of {figures[newest]:.2f}, and version "
            f"{best} of {figures[best]:.2f}. Check recent imports, and keep a good version in "
            "production with `fedlabel model approve`."
        )

    def describe_threshold(
        self, classifier: Classifier, threshold: float, classes: Sequence[str]
    ) -> str | None:
        """Check the approved `threshold`. It cannot find a class that the model ranks badly."""
        errors: list[str] = []
        for source, (features, labels) in self._get_sources().items():
            if len(measurable := list_measurable_classes(labels)):
                probabilities = predict_probabilities(classifier, features)
                precisions = compute_class_precisions(labels, probabilities)[measurable]
                rows = np.isin(labels, [0, *measurable[precisions >= _MIN_LEARNED_PRECISION]])
                is_alarm = predict_classes(probabilities[rows], threshold) > 0
                errors += list_alarm_errors(is_alarm, labels[rows], classes, source)
        if not errors:
            return None
        return (
            f"The approved threshold {threshold} {', and '.join(errors)}. Choose another with "
            "`fedlabel evaluate --recall`, or approve a later version."
        )

    def _get_sources(self) -> dict[str, tuple[np.ndarray, np.ndarray]]:
        sources = {"this site's labels": self._select_rows(self._is_common)}
        test = self._held_out.features, self._held_out.labels
        return sources | ({"the test file": test} if len(self._held_out.labels) else {})

    def _select_rows(self, mask: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        return self._features[mask], self._labels[mask]
