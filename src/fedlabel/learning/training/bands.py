"""Divides the pool into bands by distance from its mean, and measures their defect rates.

Within a band, the rate also depends on a frame's typicality: its resemblance to other outliers. In
embeddings of images, rare defects resemble none. Frequent defects resemble each other.
"""

import math

import msgspec
import numpy as np
from msgspec.structs import replace

from fedlabel.core.contribution import OuterProduct
from fedlabel.learning.model.embedding import compute_squared_norms

BAND_COUNT = 6
"""A first batch gives each about 30 labels."""
OUTERMOST_UNIT_COUNT = 200
"""Ten times the noise of the histogram that finds the band's edge."""
OUTERMOST_FRACTION = 1e-4
"""In a large pool, it keeps the ratio between the sizes of adjacent bands under 7."""
COUNT_SHARES = (0.06, 0.06)
"""Of the training budget, for a normal and for a defect label. Counts get a noise of 4."""
RETENTION_LABEL_COUNT = 3000
"""Counts decay over this many labels, since known defects stop counting and cameras change."""
PRIOR_RATES = (0.02, 0.05, 0.09, 0.13, 0.17, 0.17)
"""From the innermost band. Defects are outliers, but the most extreme outliers are glitches."""
PRIOR_LABEL_COUNT = 20
"""About the variance of a count's privacy noise."""
TYPICALITY_RANGE = 0.15
"""A cosine this far from the mean has a typicality of 1 or -1. It is about 1.5 deviations."""
PRIOR_SLOPE = -0.4
SLOPE_VARIANCE = 0.6
"""The prior of the change of log rate with typicality, as measured on the tuning data."""
TYPICALITY_VARIANCE = 0.35
"""It follows from `TYPICALITY_RANGE`."""


class Bands(msgspec.Struct, frozen=True):
    edges: np.ndarray
    """The ascending values of `compute_norm_scores` at which the second and later bands start."""
    label_counts: np.ndarray
    """A row for the normal and for the unexplained defect labels.

    It has their noisy count in each band, and then the sum of their typicalities.
    """
    centroids: np.ndarray
    """Unit rows that summarize the outer bands."""
    mean_cosine: float = 0.0
    """Between the frames there and their nearest centroids."""
    unit_count: float = 0.0
    """Of the whole pool."""


def create_bands(direction_count: int) -> Bands:
    edges, centroids = np.linspace(0.05, 0.3, BAND_COUNT - 1), np.zeros((1, direction_count))
    return Bands(edges, np.zeros((2, BAND_COUNT + 1)), centroids.astype(np.float32))


def compute_typicalities(bands: Bands, points: np.ndarray) -> np.ndarray:
    norms = np.sqrt(compute_squared_norms(points)[:, 0] + 1e-12)
    cosines = (bands.centroids @ points.T).max(axis=0) / norms
    return np.asarray(np.clip((cosines - bands.mean_cosine) / TYPICALITY_RANGE, -1, 1))


def compute_norm_scores(points: np.ndarray) -> np.ndarray:
    """Return a linear function of the last encoded column: 0 at the typical norm, and at most 1."""
    return np.asarray(1 - np.sqrt(2 * np.maximum(1 - compute_squared_norms(points)[:, 0], 0)))


def update_edges(bands: Bands, scores: np.ndarray, counts_above: np.ndarray) -> Bands:
    """Make the sizes of the bands a geometric sequence."""
    unit_count = float(counts_above[0])
    smallest = max(OUTERMOST_UNIT_COUNT, OUTERMOST_FRACTION * unit_count)
    sizes = np.geomspace(max(unit_count, 2 * smallest), smallest, BAND_COUNT)[1:]
    positions = 1e-3 * scores - np.log(np.maximum(counts_above, smallest / 4))
    edges = np.interp(-np.log(sizes), positions[1:], scores[1:])
    return replace(bands, edges=edges, unit_count=unit_count)


def _get_amplitudes(training_rho: float) -> np.ndarray:
    return math.sqrt(2 * training_rho) * np.sqrt(COUNT_SHARES)


def compute_count_vectors(
    training_rho: float, indices: np.ndarray, typicalities: np.ndarray, classes: np.ndarray
) -> OuterProduct:
    """`classes` has an indicator row for each label that counts, and a zero row for each other."""
    outcomes = np.column_stack([classes[:, 0], classes[:, 1:].sum(axis=1)])
    columns = np.column_stack([np.eye(BAND_COUNT)[indices], typicalities])
    return OuterProduct(outcomes * _get_amplitudes(training_rho), columns)


def apply_count_sum(
    bands: Bands, training_rho: float, label_count: float, total: np.ndarray
) -> Bands:
    counts = total.reshape(2, -1) / _get_amplitudes(training_rho)[:, None]
    # A small batch has the same noise as a large one, so it gets less weight.
    weight = min(label_count / (BAND_COUNT * PRIOR_LABEL_COUNT), 1)
    retention = math.exp(-label_count / RETENTION_LABEL_COUNT)
    return replace(bands, label_counts=retention * bands.label_counts + weight * counts)


def estimate_typicality_slope(bands: Bands) -> float:
    """Return the posterior mean of the change of log defect rate with typicality."""
    normal_count, defect_count = np.maximum(bands.label_counts[:, :-1].sum(axis=1), 0)
    normal_sum, defect_sum = bands.label_counts[:, -1]
    excess = defect_sum - defect_count * normal_sum / (normal_count + PRIOR_LABEL_COUNT)
    sensitivity = TYPICALITY_VARIANCE * defect_count
    # The sampling variance equals the sensitivity. Each batch adds privacy noise to it.
    variance = sensitivity + PRIOR_LABEL_COUNT + 0.05 * normal_count
    precision = 1 / SLOPE_VARIANCE + sensitivity**2 / variance
    return float((PRIOR_SLOPE / SLOPE_VARIANCE + sensitivity * excess / variance) / precision)


def estimate_defect_rates(bands: Bands) -> np.ndarray:
    """The prior is optimistic, so that a band without labels gets some."""
    normals, defects = np.maximum(bands.label_counts[:, :-1], 0)
    prior_counts = PRIOR_LABEL_COUNT * np.array(PRIOR_RATES)
    return np.asarray((defects + prior_counts) / (defects + normals + PRIOR_LABEL_COUNT))
