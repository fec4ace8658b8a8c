"""Synthetic generators of the discovery tier, whose defects are not outliers.

Each supports six defect classes and clips of several frames. Its harmless outliers are several
times as frequent as all defects together, and farther from the pool's mean.
"""

import itertools

import numpy as np
from scipy.spatial.distance import cdist

from benchmarks.quality.scenarios.geometries import DEFECT_COUNT
from benchmarks.quality.scenarios.units import SITE_COUNT, Units


def _draw_directions(rng: np.random.Generator, count: int, dimension: int) -> np.ndarray:
    vectors = rng.standard_normal((count, dimension), np.float32)
    return vectors / np.linalg.norm(vectors, axis=1, keepdims=True)


def _draw_noise(rng: np.random.Generator, deviation: float, like: np.ndarray) -> np.ndarray:
    return deviation * rng.standard_normal(like.shape, np.float32)


class FaintShiftGenerator:
    """A defect is a diffuse shift within the 14 directions of least variance, among 40.

    The other 26 directions have 12 pack types and a random scale for each unit, which hides the
    shift from a Mahalanobis distance. 30 harmless conditions are larger shifts.
    """

    def __init__(self, rng: np.random.Generator) -> None:
        self._pack_centers = np.pad(5 * _draw_directions(rng, 12, 10), ((0, 0), (0, 30)))
        self._pack_weights = rng.dirichlet(np.full(12, 0.8), SITE_COUNT)
        self._shifts = np.pad(7 * _draw_directions(rng, DEFECT_COUNT, 14), ((1, 0), (26, 0)))
        self._harmless_shifts = 15 * _draw_directions(rng, 30, 40)
        self._harmless_weights = rng.dirichlet(np.full(30, 0.7))
        rotation = np.linalg.qr(rng.normal(size=(40, 40))).Q
        self._mixing = np.float32(np.geomspace(1, 0.02, 40)[:, None] * rotation)

    def draw_features(self, units: Units, rng: np.random.Generator) -> np.ndarray:
        count = len(units.labels)
        latent = 0.9 * rng.standard_normal((count, 40), np.float32)
        latent[:, :26] *= np.float32(rng.lognormal(0, 0.55, (count, 1)))
        latent += self._pack_centers[rng.choice(12, count, p=self._pack_weights[units.site])]
        rows = np.flatnonzero(units.labels)
        latent[rows] += rng.lognormal(0, 0.12, (len(rows), 1)) * self._shifts[units.labels[rows]]
        rows = np.flatnonzero(rng.random(count) < 0.015)
        conditions = rng.choice(30, len(rows), p=self._harmless_weights)
        latent[rows] += rng.lognormal(0, 0.25, (len(rows), 1)) * self._harmless_shifts[conditions]
        latent = units.repeat_rows(latent)
        return (latent + _draw_noise(rng, 0.45, latent)) @ self._mixing


class AssemblyGenerator:
    """24 features of three parts, each with 10 variants. A defect is a wrong combination of them.

    The defects are the distinct combinations nearest to the pool's mean. 150 normal ones have Zipf
    frequencies, and about 800 more are each as rare as a defect. 1% have a foreign part.
    """

    def __init__(self, rng: np.random.Generator) -> None:
        variants = rng.normal(0, 2.4, (3, 10, 8))
        centers = rng.permutation([np.concatenate(parts) for parts in itertools.product(*variants)])
        normal, others = centers[:150], centers[150:]
        weights = np.arange(1, 151) ** -1.5 * rng.gamma(2, size=(SITE_COUNT, 150))
        self._weights = weights / weights.sum(axis=1, keepdims=True)
        frequencies = self._weights.mean(axis=0)
        others = others[cdist(others, normal).min(axis=1) > 7.5]
        precision = np.linalg.inv(np.cov(normal.T, aweights=frequencies) + np.eye(24))
        distances = cdist([frequencies @ normal], others, "mahalanobis", VI=precision)[0]
        defects = rng.permutation(others[np.argsort(distances)[:DEFECT_COUNT]])
        self._centers = np.float32(np.concatenate([normal, defects]))
        self._rare_centers = centers[150:][cdist(centers[150:], defects).min(axis=1) > 7.5]
        self._conditions = 4 * _draw_directions(rng, 3, 24)
        self._mixing = np.float32(rng.normal(0, 0.2, (24, 24)) + np.eye(24))

    def draw_features(self, units: Units, rng: np.random.Generator) -> np.ndarray:
        count = len(units.labels)
        combinations = rng.choice(150, count, p=self._weights[units.site])
        latent = self._centers[np.where(units.labels > 0, 149 + units.labels, combinations)]
        rows = np.flatnonzero((rng.random(count) < 0.1) & (units.labels == 0))
        latent[rows] = rng.choice(self._rare_centers, len(rows))
        rows = np.flatnonzero((rng.random(count) < 0.01) & (units.labels == 0))
        columns = 8 * rng.integers(3, size=(len(rows), 1)) + np.arange(8)
        latent[rows[:, None], columns] = rng.normal(0, 5, columns.shape)
        latent += rng.standard_normal((count, 3), np.float32) @ self._conditions
        latent = units.repeat_rows(latent)
        scales = np.float32(rng.lognormal(0, 0.15, (len(latent), 1)))
        return (latent + scales * _draw_noise(rng, 0.9, latent)) @ self._mixing


class AttributeGenerator:
    """64 rectified features, in which the attributes of a unit are superposed, as in a network.

    A unit has a few of 44 harmless attributes, whose frequencies fall from 50% to 0.02% while their
    strengths grow. A defect is one more attribute, and the weakest. 15% of the normal units have an
    attribute that no other unit has. Each frame has its own gain.
    """

    def __init__(self, rng: np.random.Generator) -> None:
        self._directions = 8 * _draw_directions(rng, 44, 64)
        self._directions *= np.float32(np.geomspace(0.5, 1.2, 44))[:, None]
        self._defect_directions = 3.5 * _draw_directions(rng, DEFECT_COUNT, 64)
        self._rates = np.geomspace(0.5, 2e-4, 44) * rng.lognormal(0, 0.3, (SITE_COUNT, 44))
        self._biases = np.float32(rng.normal(0.7, 0.5, 64))

    def draw_features(self, units: Units, rng: np.random.Generator) -> np.ndarray:
        count = len(units.labels)
        rows, columns = np.nonzero(rng.random((count, 44), np.float32) < self._rates[units.site])
        strengths = np.zeros((count, 44), np.float32)
        strengths[rows, columns] = rng.lognormal(0, 0.3, len(rows))
        latent, rows = strengths @ self._directions, np.flatnonzero(units.labels)
        severities = rng.lognormal(0, 0.12, (len(rows), 1))
        latent[rows] += severities * self._defect_directions[units.labels[rows] - 1]
        rows = np.flatnonzero((rng.random(count) < 0.15) & (units.labels == 0))
        latent[rows] += rng.uniform(3.5, 6, (len(rows), 1)) * _draw_directions(rng, len(rows), 64)
        latent = units.repeat_rows(latent + _draw_noise(rng, 0.18, latent))
        latent *= np.float32(rng.lognormal(0, 0.1, (len(latent), 1)))
        return np.maximum(latent + _draw_noise(rng, 0.15, latent) + self._biases, 0)


class SpectrumGenerator:
    """The logarithm of a vibration spectrum in 48 bins, with six harmonics of a varying speed.

    A defect adds two peaks between the harmonics, so its bins move with the speed. 5% of the
    units have a stronger stray tone, and 1% of the frames a broadband burst.
    """

    def __init__(self, rng: np.random.Generator) -> None:
        self._site_speeds = rng.uniform(6.2, 6.8, SITE_COUNT)
        pairs = list(itertools.combinations(np.arange(6) + 0.5, 2))
        self._defect_orders = rng.permutation(pairs)[:DEFECT_COUNT]
        self._bins = np.arange(48, dtype=np.float32)

    def _compute_peaks(self, positions: np.ndarray, heights: np.ndarray) -> np.ndarray:
        distances = np.minimum((self._bins - np.float32(positions)[:, None]) ** 2, 40)
        return np.float32(heights)[:, None] * np.exp(-distances / 1.2)

    def draw_features(self, units: Units, rng: np.random.Generator) -> np.ndarray:
        count = len(units.labels)
        speeds = self._site_speeds[units.site] + rng.uniform(-0.7, 0.7, count)
        powers = (1 + self._bins / 8) ** -np.float32(rng.uniform(0.3, 1.2, (count, 1)))
        for order in range(1, 7):
            powers += self._compute_peaks(order * speeds, rng.lognormal(2, 0.7, count) / order)
        rows = np.flatnonzero(units.labels)
        for orders in self._defect_orders[units.labels[rows] - 1].T:
            heights = rng.lognormal(1.15, 0.2, len(rows)) / np.sqrt(1 + orders)
            powers[rows] += self._compute_peaks(orders * speeds[rows], heights)
        rows = np.flatnonzero(rng.random(count) < 0.05)
        tones = rng.uniform(0, 48, len(rows)), rng.lognormal(2.5, 0.8, len(rows))
        powers[rows] += self._compute_peaks(*tones)
        powers = units.repeat_rows(powers * np.float32(rng.lognormal(0, 0.4, (count, 1))))
        rows = np.flatnonzero(rng.random(len(powers)) < 0.01)
        powers[rows] += rng.lognormal(0, 1, (len(rows), 48))
        return np.log(powers) + _draw_noise(rng, 0.15, powers)


class GapGenerator:
    """A curved surface of five operating conditions in 20 features.

    A defect occupies a gap inside the normal range of conditions. Below a rate of 0.04%, it is less
    dense than the normal units around it. 15 harmless set points are denser, and 1% are outliers.
    """

    def __init__(self, rng: np.random.Generator) -> None:
        self._frequencies = np.float32(rng.normal(0, 0.7, (5, 20)))
        self._phases = np.float32(rng.uniform(0, 2 * np.pi, 20))
        corners = rng.permutation(list(itertools.product([-0.45, 0.45], repeat=5)))
        self._gap_centers = corners[:DEFECT_COUNT]
        points = rng.uniform(-1, 1, (100, 5))
        self._set_points = points[cdist(points, self._gap_centers).min(axis=1) > 0.8][:15]

    def draw_features(self, units: Units, rng: np.random.Generator) -> np.ndarray:
        count = len(units.labels)
        conditions, rows = np.zeros((count, 5), np.float32), np.arange(count)
        while len(rows):
            conditions[rows] = rng.uniform(-1, 1, (len(rows), 5))
            rows = rows[cdist(conditions[rows], self._gap_centers).min(axis=1) < 0.55]
        rows = np.flatnonzero(rng.random(count) < 0.02)
        conditions[rows] = rng.normal(rng.choice(self._set_points, len(rows)), 0.05)
        rows = np.flatnonzero(units.labels)
        offsets = 0.3 * rng.random((len(rows), 1)) ** 0.2 * _draw_directions(rng, len(rows), 5)
        conditions[rows] = self._gap_centers[units.labels[rows] - 1] + offsets
        features = units.repeat_rows(np.sin(conditions @ self._frequencies + self._phases))
        rows = np.flatnonzero(rng.random(len(features)) < 0.01)
        features[rows] += rng.normal(0, 0.6, (len(rows), 20))
        return features + _draw_noise(rng, 0.03, features)
