"""Scores model versions on the site's test file, and checks thresholds against labels."""

import functools
from collections.abc import Callable, Iterator, Mapping, Sequence

import msgspec
import numpy as np

from fedlabel.learning.model.classifier import Classifier, predict_probabilities
from fedlabel.learning.model.decisions import Thresholds, predict_classes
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
from fedlabel.services.site.evaluation.labels import select_drawn_labels, stack_labels
from fedlabel.services.site.evaluation.local_fits import is_version_trained
from fedlabel.services.site.labels.events import Assignment

_MIN_DRAWN_LABEL_COUNT = 50
_MAX_TEST_DROP = 0.05
_MIN_WARNING_PRECISION = 0.2
_MIN_DROP_ERRORS = 2.5
"""In standard errors. It exceeds the usual 1.6, because the better version is the best of many."""
_MIN_LEARNED_PRECISION = 0.5


class VersionQuality(msgspec.Struct, frozen=True):
    """Mean average precision over the defect classes of the test file, or null without enough.

    `local_test_average_precision` is that of a model of only this site's labels up to the version.
    """

    version: int
    test_average_precision: float | None = None
    local_test_average_precision: float | None = None
    is_trained: bool = True


class VersionScorer:
    """Its methods block."""

    def __init__(
        self, labeled: Sequence[Assignment], held_out: HeldOutSet, feature_count: int
    ) -> None:
        self._labeled = labeled
        self._held_out = held_out
        self._feature_count = feature_count
        # A wrong import would favour the version that it has spoiled.
        drawn = select_drawn_labels(labeled)
        trusted = drawn if len(drawn) >= _MIN_DRAWN_LABEL_COUNT else labeled
        self._features, self._labels = stack_labels(trusted, feature_count)

    @property
    def has_test_file(self) -> bool:
        return bool(len(list_measurable_classes(self._held_out.labels)))

    def score_version(self, version: int, classifier: Classifier) -> VersionQuality:
        is_trained = is_version_trained(version, classifier, self._labeled)
        if not self.has_test_file:
            return VersionQuality(version, is_trained=is_trained)
        shared = self._measure_model(functools.partial(predict_probabilities, classifier))
        seen = [
            item for item in self._labeled if (item.get_earliest_version() or np.inf) <= version
        ]
        local = fit_local_model(*stack_labels(seen, self._feature_count)) if seen else None
        local_precision = self._measure_model(local.predict_scores) if local else None
        return VersionQuality(version, shared, local_precision, is_trained)

    def list_notes(self, classes: Sequence[str]) -> Iterator[str]:
        """Say which figures the test file does not support."""
        labels = self._held_out.labels
        if len(labels) and (shortage := describe_shortage(labels, classes, "the test file")):
            start = "The figures omit classes" if self.has_test_file else "No figure"
            yield f"{start} on {shortage}."

    def find_best_version(self, classifiers: Mapping[int, Classifier]) -> int | None:
        """Order versions by their AP on the labels. It says nothing about the pool."""

        def measure_version(version: int) -> tuple[float, int]:
            probabilities = predict_probabilities(classifiers[version], self._features)
            return compute_macro_precision(self._labels, probabilities) or 0, version

        return max(classifiers, key=measure_version, default=None)

    def describe_drop(
        self, scores: Sequence[VersionQuality], classifiers: Mapping[int, Classifier]
    ) -> str | None:
        """Compare the newest of `scores` with the best, unless chance explains the difference."""
        figures = {score.version: score.test_average_precision or 0 for score in scores}
        features, labels = self._held_out.features, self._held_out.labels
        newest, best = max(figures), max(figures, key=figures.__getitem__)
        drop = figures[best] - figures[newest]
        if figures[best] < _MIN_WARNING_PRECISION or drop <= _MAX_TEST_DROP:
            return None
        pair = (predict_probabilities(classifiers[version], features) for version in (best, newest))
        if drop <= _MIN_DROP_ERRORS * estimate_difference_error(labels, *pair):
            return None
        return (
            f"Model quality has dropped: on the test file ({np.count_nonzero(labels):,} defects), "
            f"version {newest} has an average precision of {figures[newest]:.2f}, and version "
            f"{best} of {figures[best]:.2f}. Check recent imports, and keep a good version in "
            "production with `fedlabel model approve`."
        )

    def describe_threshold(
        self, classifier: Classifier, thresholds: Thresholds, classes: Sequence[str]
    ) -> str | None:
        """Check the approved `thresholds`. None can find a class that the model ranks badly."""
        errors: list[str] = []
        limits = thresholds.expand(classifier.class_count)
        for source, (features, labels) in (
            ("this site's labels", (self._features, self._labels)),
            ("the test file", (self._held_out.features, self._held_out.labels)),
        ):
            if len(measurable := list_measurable_classes(labels)):
                probabilities = predict_probabilities(classifier, features)
                precisions = compute_class_precisions(labels, probabilities)[measurable]
                rows = np.isin(labels, [0, *measurable[precisions >= _MIN_LEARNED_PRECISION]])
                is_alarm = predict_classes(probabilities[rows], limits) > 0
                errors += list_alarm_errors(is_alarm, labels[rows], classes, source)
        if not errors:
            return None
        return (
            f"The approved threshold {thresholds.common} {', and '.join(errors)}. Approve the "
            "version again to fit its thresholds to the new labels, or approve a later version."
        )

    def _measure_model(self, predict: Callable[[np.ndarray], np.ndarray]) -> float | None:
        return compute_macro_precision(self._held_out.labels, predict(self._held_out.features))
