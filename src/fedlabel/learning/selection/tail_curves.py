"""The prior of the threshold search: a fixed sample of curves for the upper tail of the scores.

A curve gives the fraction of units above each offset from a base coordinate. The sample includes
exponential and heavy tails, abrupt ends, ties and separate clusters. Its seed is public and has no
role in privacy.
"""

import functools

import numpy as np

OFFSETS = 0.25 * np.sinh(np.linspace(0, 9, 224))
"""The grid of all curves, in widths of the interval that starts at the base."""
_CURVE_COUNT = 2048
_LOG_FRACTIONS = -np.append(0, np.cumsum(np.geomspace(0.12, 0.8, 36)))
_ROUGHNESS = 0.3
_CLUSTER_PROBABILITY = 0.15
# Events for each factor of e by which the fraction falls.
_GAP_RATE = 0.06
_INDEX_CHANGE_RATE = 0.3


@functools.cache
def create_tail_curves() -> np.ndarray:
    """Return float32 fractions of the shape `[offset, curve]`."""
    quantiles = _draw_quantiles(np.random.default_rng(0))
    log_curves = [np.interp(OFFSETS, row, _LOG_FRACTIONS, right=-np.inf) for row in quantiles]
    curves: np.ndarray = np.exp(np.column_stack(log_curves), dtype=np.float32)
    return curves


def interpolate_curves(curves: np.ndarray, offsets: np.ndarray) -> np.ndarray:
    """Return the rows of `curves`, which has one for each of `OFFSETS`, at `offsets`."""
    positions = np.interp(offsets, OFFSETS, np.arange(len(OFFSETS)))
    rows = np.minimum(positions.astype(int), len(OFFSETS) - 2)
    values: np.ndarray = curves[rows]
    values += (curves[rows + 1] - values) * (positions - rows).astype(np.float32)[:, None]
    return values


def _draw_tail_indexes(generator: np.random.Generator, steps: np.ndarray) -> np.ndarray:
    """Draw piecewise constant generalized Pareto indexes: 0 is exponential, and -1 uniform."""
    shape = (_CURVE_COUNT, len(steps))
    kinds = generator.random(shape)
    indexes = np.select(
        [kinds < 0.2, kinds < 0.4, kinds < 0.75],
        [0.0, -1.0, generator.normal(-0.1, 0.3, shape)],
        generator.uniform(-2, 1.2, shape),
    )
    pieces = np.cumsum(generator.random(shape) < _INDEX_CHANGE_RATE * steps, axis=1)
    return np.take_along_axis(indexes, pieces, axis=1)


def _draw_quantiles(generator: np.random.Generator) -> np.ndarray:
    """Draw each curve's offsets at `_LOG_FRACTIONS`. Their log spacing is a random walk."""
    steps = -np.diff(_LOG_FRACTIONS)
    shape, column = (_CURVE_COUNT, len(steps)), (_CURVE_COUNT, 1)
    roughness = _ROUGHNESS * generator.lognormal(0, 0.7, column)
    has_gap = generator.random(shape) < _GAP_RATE * steps
    changes = generator.normal(
        _draw_tail_indexes(generator, steps) * steps, roughness * np.sqrt(steps) + 1.5 * has_gap
    )
    is_cluster = generator.random(column) < _CLUSTER_PROBABILITY
    log_scales = generator.normal(0, 1, column) - is_cluster * generator.uniform(0, 7, column)
    spacings = steps * np.exp(log_scales + np.cumsum(changes, axis=1))
    spacings += has_gap * generator.lognormal(0.5, 1.5, shape)
    return np.cumsum(np.hstack([is_cluster * generator.random(column), spacings]), axis=1)
