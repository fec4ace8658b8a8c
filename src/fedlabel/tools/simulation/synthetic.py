"""A synthetic stand-in for embeddings of thermal frames.

A unit is a point in a latent space: a pack type, its site's camera offset, heavy-tailed variation
and, if it is defective, one of its class's two signatures at a random severity. Features are a
correlated linear image of that point plus sensor noise.
"""

from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

import numpy as np

from fedlabel.errors import InvalidInputError
from fedlabel.tools.simulation.scenario import LabeledSet, Scenario
from fedlabel.tools.simulation.scenario_writer import (
    AllianceSettings,
    ScenarioFrames,
    write_scenario,
)

_CLASS_NAMES = (
    "normal",
    "hot_spot",
    "cell_imbalance",
    "loose_busbar",
    "coolant_leak",
    "swollen_cell",
    "insulation_fault",
    "internal_short",
)
_LATENT_DIMENSION = 24
_PACK_TYPE_COUNT = 12
_SENSOR_NOISE_STD = 0.1
_GLITCH_TYPE_COUNT = 4


@dataclass(frozen=True)
class SyntheticSettings:
    unit_count: int = 150_000
    test_unit_count: int = 60_000
    feature_count: int = 64
    class_count: int = 6
    max_defect_rate: float = 0.005
    min_defect_rate: float = 0.0005
    """The classes' shares of all units fall geometrically from the maximum to the minimum."""
    severity: float = 6.0
    """The median length of a defect signature, in standard deviations of normal variation."""
    mean_clip_length: float = 2.5
    duplicate_rate: float = 0.005
    """The fraction of frames that are uploaded again under another frame id and group id."""
    exclusive_class_count: int = 1
    """The rarest classes each occur at one site only, starting from the smallest site."""
    late_defect_round: int = 0
    """The rarest class arrives only from this round on."""
    glitch_rate: float = 0.001
    """The fraction of normal units that have a sensor glitch."""
    drift: float = 0.0
    """The distance that each site's camera offset moves during the run, in standard deviations."""
    nonlinear: bool = False
    """A class's two signatures are opposite, so that no linear model separates it."""
    unscaled: bool = False
    """Feature scales span four orders of magnitude, with large offsets."""


class _Units(NamedTuple):
    labels: np.ndarray
    sites: np.ndarray
    round_indices: np.ndarray


class _Generator:
    def __init__(self, settings: SyntheticSettings, alliance: AllianceSettings) -> None:
        self._settings = settings
        self._alliance = alliance
        self._rng = rng = np.random.default_rng(alliance.seed)
        feature_count, site_count = settings.feature_count, alliance.site_count
        self._pack_centers = 3.5 * self._draw_directions(_PACK_TYPE_COUNT)
        self._pack_weights = rng.dirichlet(np.full(_PACK_TYPE_COUNT, 0.7), site_count)
        self._camera_offsets = 1.5 * self._draw_directions(site_count)
        self._drifts = settings.drift * self._draw_directions(site_count)
        first = self._draw_directions(settings.class_count)
        related = 0.7 * (first + self._draw_directions(settings.class_count))
        self._signatures = np.stack([first, -first if settings.nonlinear else related], axis=1)
        self._signatures[0] = 0
        spectrum = np.arange(1, _LATENT_DIMENSION + 1) ** -0.6
        spectrum /= np.linalg.norm(spectrum)
        self._mixing = spectrum[:, None] * rng.normal(size=(_LATENT_DIMENSION, feature_count))
        self._glitch_masks = rng.random((_GLITCH_TYPE_COUNT, feature_count)) < 0.2
        self._scales = 10 ** rng.uniform(-2, 2, feature_count)
        self._offsets = rng.normal(0, 20, feature_count)

    def draw_frames(self) -> ScenarioFrames:
        settings, rng = self._settings, self._rng
        units = self._draw_units(settings.unit_count)
        clip_lengths = rng.geometric(1 / settings.mean_clip_length, settings.unit_count)
        unit_indices = np.repeat(np.arange(settings.unit_count), clip_lengths)
        features = self._apply_sensor(self._draw_signals(units)[unit_indices])
        copied_rows = np.flatnonzero(rng.random(len(features)) < settings.duplicate_rate)
        groups = np.concatenate([unit_indices, settings.unit_count + np.arange(len(copied_rows))])
        unit_indices = np.concatenate([unit_indices, unit_indices[copied_rows]])
        return ScenarioFrames(
            np.concatenate([features, features[copied_rows]]),
            units.labels[unit_indices],
            groups,
            units.sites[unit_indices],
            units.round_indices[unit_indices],
        )

    def draw_test_set(self) -> LabeledSet:
        units = self._draw_units(self._settings.test_unit_count)
        return LabeledSet(self._apply_sensor(self._draw_signals(units)), units.labels)

    def _draw_directions(self, count: int) -> np.ndarray:
        vectors = self._rng.normal(size=(count, _LATENT_DIMENSION))
        vectors /= np.linalg.norm(vectors, axis=1, keepdims=True)
        return vectors

    def _draw_units(self, count: int) -> _Units:
        settings, alliance, rng = self._settings, self._alliance, self._rng
        last_class = settings.class_count - 1
        rates = np.geomspace(settings.max_defect_rate, settings.min_defect_rate, last_class)
        defects = np.repeat(np.arange(1, settings.class_count), np.ceil(rates * count).astype(int))
        if len(defects) >= count:
            raise InvalidInputError(f"the defect rates leave none of {count} units normal")
        labels = rng.permutation(np.pad(defects, (0, count - len(defects))))
        sites = rng.choice(alliance.site_count, count, p=alliance.compute_site_weights())
        for rank in range(min(settings.exclusive_class_count, last_class)):
            sites[labels == last_class - rank] = (-1 - rank) % alliance.site_count
        round_indices = alliance.draw_arrival_rounds(count, rng)
        late_rounds = round_indices[round_indices >= settings.late_defect_round]
        if len(late_rounds) == 0:
            raise InvalidInputError(
                f"late_defect_round must be at most {round_indices.max()}, the last arrival, "
                f"not {settings.late_defect_round}"
            )
        is_rarest = labels == last_class
        round_indices[is_rarest] = rng.choice(late_rounds, is_rarest.sum())
        return _Units(labels, sites, round_indices)

    def _draw_signals(self, units: _Units) -> np.ndarray:
        rng, count = self._rng, len(units.labels)
        pack_types = rng.multinomial(1, self._pack_weights[units.sites]).argmax(axis=1)
        progress = units.round_indices[:, None] / self._alliance.round_count
        severities = self._settings.severity * rng.lognormal(0, 0.25, (count, 1))
        latent = rng.normal(size=(count, _LATENT_DIMENSION)) * rng.lognormal(0, 0.15, (count, 1))
        latent += self._pack_centers[pack_types]
        latent += self._camera_offsets[units.sites] + progress * self._drifts[units.sites]
        latent += severities * self._signatures[units.labels, rng.integers(2, size=count)]
        signals: np.ndarray = latent.astype(np.float32) @ self._mixing.astype(np.float32)
        has_glitch = (units.labels == 0) & (rng.random(count) < self._settings.glitch_rate)
        masks = rng.choice(self._glitch_masks, has_glitch.sum())
        signals[has_glitch] += masks * rng.normal(2, 3, masks.shape)
        return signals

    def _apply_sensor(self, signals: np.ndarray) -> np.ndarray:
        signals += _SENSOR_NOISE_STD * self._rng.standard_normal(signals.shape, np.float32)
        if self._settings.unscaled:
            signals += self._offsets
            signals *= self._scales
        return signals


def generate_scenario(
    directory: Path, settings: SyntheticSettings, alliance: AllianceSettings
) -> Scenario:
    """Write a synthetic scenario. The test set has the class frequencies of the pool."""
    classes = [
        _CLASS_NAMES[index] if index < len(_CLASS_NAMES) else f"defect_{index}"
        for index in range(settings.class_count)
    ]
    generator = _Generator(settings, alliance)
    frames = generator.draw_frames()
    return write_scenario(directory, classes, frames, generator.draw_test_set(), alliance)
