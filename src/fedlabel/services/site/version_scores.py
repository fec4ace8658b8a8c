"""Scores model versions on the site's labels that they have not seen, and on its test file."""

import functools
from collections.abc import Callable, Mapping, Sequence

import msgspec
import numpy as np

from fedlabel.learning.model.classifier import Classifier, predict_probabilities
from fedlabel.learning.model.monitoring import compute_macro_precision, fit_local_model
from fedlabel.services.site.assignments import Assignment
from fedlabel.services.site.held_out import HeldOutSet

_MIN_LABEL_COUNT = 20
_MIN_WARNING_LABEL_COUNT = 50
_MAX_LABEL_DROP = 0.15
_MAX_TEST_DROP = 0.05
_CHUNK_ROW_COUNT = 1000

Predictor = Callable[[np.ndarray], np.ndarray]


class VersionQuality(msgspec.Struct, frozen=True):
    """Mean average precision over the defect classes. A figure is null without enough labels.

    `average_precision` is on `label_count` labels that the version has not seen. The `local`
    figures are those of a model of only this site's labels up to that version.
    """

    version: int
    label_count: int
    average_precision: float | None
    test_average_precision: float | None
    local_average_precision: float | None = None
    local_test_average_precision: float | None = None


def _measure_model(predict: Predictor, features: np.ndarray, labels: np.ndarray) -> float | None:
    if len(labels) < _MIN_LABEL_COUNT:
        return None
    chunks = np.array_split(features, 1 + len(features) // _CHUNK_ROW_COUNT)
    return compute_macro_precision(labels, np.concatenate(list(map(predict, chunks))))


class VersionScorer:
    """Its methods block."""

    def __init__(self, labeled: Sequence[Assignment], held_out: HeldOutSet) -> None:
        self._features = np.array([item.frame.features for item in labeled], np.float32)
        self._labels = np.array([item.label for item in labeled], np.int64)
        self._first_versions = np.array([item.get_earliest_version() or np.inf for item in labeled])
        self._held_out = held_out

    def score_version(self, version: int, classifier: Classifier) -> VersionQuality:
        is_seen = self._first_versions <= version
        predictors: list[Predictor] = [functools.partial(predict_probabilities, classifier)]
        if is_seen.any():
            features, labels = self._features[is_seen], self._labels[is_seen]
            predictors.append(fit_local_model(features, labels).predict_scores)
        samples = (
            (self._features[~is_seen], self._labels[~is_seen]),
            (self._held_out.features, self._held_out.labels),
        )
        figures = [_measure_model(predict, *sample) for predict in predictors for sample in samples]
        return VersionQuality(version, int(np.count_nonzero(~is_seen)), *figures)

    def describe_drop(
        self, scores: Sequence[VersionQuality], classifiers: Mapping[int, Classifier]
    ) -> str | None:
        """Compare the newest version that can be judged with the earlier ones, on the same rows."""
        figures = {score.version: score.test_average_precision for score in scores}
        if None not in figures.values():
            return _describe_drop(figures, _MAX_TEST_DROP, "the test file")
        versions = [item.version for item in scores if item.label_count >= _MIN_WARNING_LABEL_COUNT]
        is_unseen = self._first_versions > max(versions, default=0)
        sample = self._features[is_unseen], self._labels[is_unseen]
        figures = {
            version: _measure_model(
                functools.partial(predict_probabilities, classifiers[version]), *sample
            )
            for version in versions
        }
        return _describe_drop(figures, _MAX_LABEL_DROP, f"{len(sample[1]):,} later labels")


def _describe_drop(figures: Mapping[int, float | None], max_drop: float, source: str) -> str | None:
    known = {version: figure for version, figure in figures.items() if figure is not None}
    if not known:
        return None
    newest, best = max(known), max(known, key=known.__getitem__)
    if known[best] - known[newest] <= max_drop:
        return None
    return (
        f"Model quality has dropped: on {source}, version {newest} has an average precision of "
        f"{known[newest]:.2f}, and version {best} of {known[best]:.2f}. Check recent imports, and "
        "keep a good version in production with `fedlabel model approve`."
    )
