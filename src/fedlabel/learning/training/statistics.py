"""The running means of the opened label sums, from which `decoding` computes the classifier."""

import msgspec
import numpy as np
from msgspec.structs import replace

from fedlabel.learning.model.components import Components
from fedlabel.learning.rates import SMOOTHING_RATE

MASS_GAIN = 0.3
"""Of the constant column that measures the labels in a sum. It takes 8% of their budget."""
MIN_PRECISION = 0.01
"""Without it, a barely significant first sum would make the result sensitive to rounding."""
MAX_PRECISION = 3e5
"""That of about 1,000 labels. Beyond it old labels fade, so that the model follows drift."""
SMOOTHED_MASS_STD = (SMOOTHING_RATE / 2) ** 0.5 / MASS_GAIN


class RunningMeans(msgspec.Struct, frozen=True):
    """For each component, the precision-weighted mean of the sums over one kind of label."""

    values: np.ndarray
    """A row for each embedding column, and a last one with about `MASS_GAIN`."""
    variances: np.ndarray
    """Of the privacy noise in each of `values`."""
    precisions: np.ndarray
    masses: np.ndarray
    """What the labels would add to a sum if they spent all that they have left."""


class Statistics(msgspec.Struct, frozen=True):
    positives: RunningMeans
    negatives: RunningMeans
    """Of the hard negatives, without their part along the component."""
    gradients: RunningMeans
    """Its values are sums of steps, each with the gain that it would have in a mean."""
    bias_offsets: np.ndarray
    bias_precisions: np.ndarray
    prior: Components
    """What was learned in earlier embeddings."""


def create_statistics(prior: Components) -> Statistics:
    zeros = np.zeros(len(prior.classes))
    values = np.zeros((len(prior.weights) + 1, len(zeros)), np.float32)
    means = RunningMeans(values, zeros + 1, zeros, zeros)
    gradients = RunningMeans(np.pad(values, ((0, 1), (0, 0))), zeros + 1, zeros, zeros)
    return Statistics(means, means, gradients, zeros, zeros, prior)


def update_means(
    means: RunningMeans,
    total: np.ndarray,
    hazards: np.ndarray,
    retentions: np.ndarray,
    prior_masses: np.ndarray,
    recency_weight: float,
) -> RunningMeans:
    """Add `total`, in noise standard deviations, for which labels spent `1 - exp(-hazards)`.

    A sum is weighted by its estimated mass, which is the weight of least variance. An insignificant
    mass counts as `prior_masses`, so a component without labels takes almost no noise.
    """
    amplitudes, gains = np.sqrt(-np.expm1(-hazards)), -np.expm1(-SMOOTHING_RATE * hazards)
    masses = means.masses + gains * (total[-1] / MASS_GAIN / amplitudes - means.masses)
    weights = amplitudes * (np.maximum(masses - SMOOTHED_MASS_STD, 0) + prior_masses)
    retained = retentions * means.precisions
    retained *= 1 - recency_weight * weights**2 / (retained + weights**2 + 1e-9)
    retained = np.clip(retained, MIN_PRECISION, MAX_PRECISION)
    return replace(add_weighted_sum(means, total, weights, retained), masses=masses)


def add_weighted_sum(
    means: RunningMeans, total: np.ndarray, weights: np.ndarray, retained: np.ndarray
) -> RunningMeans:
    """Add `total`, whose signals are `weights`. The old values get the precisions `retained`."""
    precisions = retained + weights**2
    return replace(
        means,
        values=((retained * means.values + weights * total) / precisions).astype(np.float32),
        variances=(retained**2 * means.variances + weights**2) / precisions**2,
        precisions=precisions,
    )
