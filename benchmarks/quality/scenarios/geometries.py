"""Synthetic generators of the large tier. They share no code or geometry with each other.

Each supports six defect classes, and has harmless outliers that are at least as frequent as most
defects.
"""

import numpy as np

from benchmarks.quality.scenarios.units import SITE_COUNT, Units

DEFECT_COUNT = 6


class ManifoldGenerator:
    """A curved manifold in 32 bounded features: a random two-layer network of 14 factors.

    Six uniform factors are operating conditions. The other eight are near zero, unless a defect or
    one of two harmless conditions raises one. So a defect's direction depends on the conditions.
    """

    def __init__(self, rng: np.random.Generator) -> None:
        self._first_layer = rng.normal(0, 0.55, (14, 64)).astype(np.float32)
        self._phases = rng.uniform(0, 2 * np.pi, 64).astype(np.float32)
        self._second_layer = rng.normal(0, 0.15, (64, 32)).astype(np.float32)
        self._site_conditions = rng.uniform(-0.4, 0.4, (SITE_COUNT, 6))

    def draw_features(self, units: Units, rng: np.random.Generator) -> np.ndarray:
        count = len(units.labels)
        factors = 0.15 * rng.standard_normal((count, 14), np.float32)
        factors[:, :6] = rng.uniform(-1, 1, (count, 6)) + self._site_conditions[units.site]
        harmless_causes = rng.choice([0, 7, 8], count, p=[0.996, 0.003, 0.001])
        causes = np.where(units.labels > 0, units.labels, harmless_causes)
        rows = np.flatnonzero(causes)
        factors[rows, 5 + causes[rows]] = rng.uniform(0.55, 1.5, len(rows))
        features = np.tanh(np.sin(factors @ self._first_layer + self._phases) @ self._second_layer)
        return features + 0.05 * rng.standard_normal(features.shape, np.float32)


class HeatingCurveGenerator:
    """Positive, unscaled and strongly correlated features: 5 probes at 8 times of a load test.

    Each defect changes the curve of one random probe, so a class has five separate modes, and its
    size is proportional to the load. One reading drops out in 0.5% of the units.
    """

    def __init__(self, rng: np.random.Generator) -> None:
        self._ambient_celsius = rng.uniform(17, 27, SITE_COUNT)
        self._probe_gains = rng.normal(1, 0.01, (SITE_COUNT, 5, 1))
        self._times = times = np.linspace(0.125, 1, 8)
        self._signatures = np.array(
            [
                np.zeros(8),
                0.3 * (1 - np.exp(-3 * times)),
                0.4 * times**4,
                -0.3 * (1 - np.exp(-3 * times)),
                0.3 * np.exp(-4 * times),
                0.08 * (-1) ** np.arange(8),
                0.2 * np.exp(-(((times - 0.55) / 0.15) ** 2)),
            ]
        )

    def draw_features(self, units: Units, rng: np.random.Generator) -> np.ndarray:
        count = len(units.labels)
        time_constants = rng.lognormal(-1, 0.25, (count, 1, 1))
        curves = rng.lognormal(0, 0.04, (count, 5, 1)) * (1 - np.exp(-self._times / time_constants))
        changes = rng.lognormal(0, 0.3, (count, 1)) * self._signatures[units.labels]
        curves[np.arange(count), rng.choice(5, count, p=[0.5, 0.25, 0.15, 0.05, 0.05])] += changes
        celsius = rng.lognormal(2.7, 0.2, (count, 1, 1)) * curves * self._probe_gains[units.site]
        celsius += rng.normal(self._ambient_celsius[units.site], 1.5, (count, 1, 1))
        features = celsius.reshape(count, 40) + rng.normal(0, 0.25, (count, 40))
        rows = np.flatnonzero(rng.random(count) < 0.005)
        features[rows, rng.integers(40, size=len(rows))] = 0
        return features


class ClusterGenerator:
    """200 normal clusters in 48 features, with Zipf sizes and Student's t tails (5 degrees).

    A defect is a compact cluster beside one of the largest normal clusters. It is no farther from
    the pool's mean than normal units are, and the smallest normal clusters are as rare as defects.
    """

    def __init__(self, rng: np.random.Generator) -> None:
        centers = rng.normal(size=(200, 48)) * np.geomspace(3, 0.3, 48)
        offsets = rng.normal(size=(DEFECT_COUNT, 48))
        offsets *= 7 / np.linalg.norm(offsets, axis=1, keepdims=True)
        self._centers = np.concatenate([centers, 0.7 * centers[:DEFECT_COUNT] + offsets])
        self._deviations = rng.lognormal(-0.2, 0.35, self._centers.shape)
        self._deviations[200:] *= 0.8
        weights = np.arange(1, 201) ** -1.3 * rng.gamma(1.5, size=(SITE_COUNT, 200))
        self._cluster_weights = weights / weights.sum(axis=1, keepdims=True)
        self._rotation = np.linalg.qr(rng.normal(size=(48, 48))).Q

    def draw_features(self, units: Units, rng: np.random.Generator) -> np.ndarray:
        count = len(units.labels)
        clusters = rng.choice(200, count, p=self._cluster_weights[units.site])
        clusters = np.where(units.labels > 0, 199 + units.labels, clusters)
        noise = rng.normal(size=(count, 48)) * np.sqrt(5 / rng.chisquare(5, (count, 1)))
        return (self._centers[clusters] + self._deviations[clusters] * noise) @ self._rotation


class HistogramGenerator:
    """Sparse, non-negative features: the square roots of a normalized histogram with 80 bins.

    A unit draws about 120 events from a few of 24 topics. A defect moves 15% to 50% of them to its
    own topic, whose bins normal topics use too. Four further topics are rare and harmless.
    """

    def __init__(self, rng: np.random.Generator) -> None:
        self._topics = rng.dirichlet(np.full(80, 0.08), 24)
        self._rare_topics = rng.dirichlet(np.full(80, 0.08), DEFECT_COUNT + 4)
        self._site_priors = rng.gamma(2, 0.05, (SITE_COUNT, 24))

    def draw_features(self, units: Units, rng: np.random.Generator) -> np.ndarray:
        count = len(units.labels)
        rates = rng.dirichlet(self._site_priors[units.site], count) @ self._topics
        harmless_causes = (rng.random(count) < 0.004) * rng.integers(7, 11, count)
        causes = np.where(units.labels > 0, units.labels, harmless_causes)
        rows = np.flatnonzero(causes)
        shares = rng.uniform(0.15, 0.5, (len(rows), 1))
        rates[rows] += shares * (self._rare_topics[causes[rows] - 1] - rates[rows])
        events = rng.poisson(rates * rng.lognormal(4.8, 0.4, (count, 1)))
        return np.sqrt(events / np.maximum(events.sum(axis=1, keepdims=True), 1))
