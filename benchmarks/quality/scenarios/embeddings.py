"""Units drawn from an embedding base, which `sources/embed_images.py` writes."""

from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

import numpy as np

from benchmarks.quality.scenarios.units import SITE_COUNT, Units


class EmbeddingBase(NamedTuple):
    classes: list[str]
    views: np.ndarray
    """Float32, with the shape [source_count, view_count, feature_count]."""
    labels: np.ndarray
    subtypes: np.ndarray
    """A pack's layout, or a real image's class. Each site has its own mix of subtypes."""
    is_test: np.ndarray

    def map_labels(self, classes: Sequence[str]) -> np.ndarray:
        """Return each source's index in `classes`. A class that is not listed is normal."""
        indices = [classes.index(name) if name in classes else 0 for name in self.classes]
        return np.array(indices)[self.labels]


def load_base(path: Path) -> EmbeddingBase:
    with np.load(path) as file:
        views = file["codes"] * file["scales"] + file["offsets"]
        classes = file["classes"].tolist()
        return EmbeddingBase(classes, views, file["labels"], file["subtypes"], file["is_test"])


class EncodedUnitGenerator:
    """Returns each row of a base from `sources/embed_units.py` once, unchanged."""

    def __init__(
        self, base: EmbeddingBase, classes: Sequence[str], rng: np.random.Generator
    ) -> None:
        self._base, self._labels = base, base.map_labels(classes)
        self._is_unused = np.ones(len(base.labels), bool)

    def draw_features(self, units: Units, rng: np.random.Generator) -> np.ndarray:
        rows = np.zeros(len(units.labels), int)
        is_available = self._is_unused & (self._base.is_test == units.is_test)
        for label, count in zip(*np.unique(units.labels, return_counts=True), strict=True):
            candidates = np.flatnonzero(is_available & (self._labels == label))
            rows[units.labels == label] = rng.choice(candidates, count, replace=False)
        self._is_unused[rows] = False
        return self._base.views[rows, 0]


class EmbeddingGenerator:
    """Augments a base to any size in embedding space, in the same way for every class.

    A unit is `a v1 + (1 - a) v2 + sqrt(a (1 - a)) (u1 - u2)`, where `a` is uniform in [0, 1], `v1`
    and `v2` are the views of its source, and `u1` and `u2` are those of a random normal source in
    random order. The last term restores the variance that interpolation removes. Pool and test
    units share no source. Each site's camera adds an offset of 0.1 standard deviations per feature.
    """

    def __init__(
        self, base: EmbeddingBase, classes: Sequence[str], rng: np.random.Generator
    ) -> None:
        self._base, self._labels = base, base.map_labels(classes)
        self._subtype_weights = rng.dirichlet(np.full(base.subtypes.max() + 1, 2), SITE_COUNT)
        deviations = base.views[~base.is_test, 0].std(axis=0)
        self._camera_offsets = deviations * rng.normal(0, 0.1, (SITE_COUNT, len(deviations)))

    def draw_features(self, units: Units, rng: np.random.Generator) -> np.ndarray:
        count, views = len(units.labels), self._base.views
        sources = np.zeros(count, int)
        for label, label_count in zip(*np.unique(units.labels, return_counts=True), strict=True):
            sources[units.labels == label] = self._draw_sources(units, label, label_count, rng)
        others, order = self._draw_sources(units, 0, count, rng), rng.integers(2, size=count)
        weights = rng.random((count, 1), np.float32)
        features = weights * views[sources, 0] + (1 - weights) * views[sources, 1]
        differences = views[others, order] - views[others, 1 - order]
        features += np.sqrt(weights * (1 - weights)) * differences
        features += self._camera_offsets[units.site]
        return features

    def _draw_sources(
        self, units: Units, label: int, count: int, rng: np.random.Generator
    ) -> np.ndarray:
        rows = np.flatnonzero((self._labels == label) & (self._base.is_test == units.is_test))
        weights = self._subtype_weights[units.site, self._base.subtypes[rows]]
        return rng.choice(rows, count, p=weights / weights.sum())
