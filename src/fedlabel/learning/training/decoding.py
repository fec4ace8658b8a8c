"""Computes the components from the running means. It is post-processing, and costs no privacy.

A component's direction is the mean of its positives minus that of its hard negatives, through a
Wiener filter. Its slope and bias are those of two Gaussians along that direction, so a component
that holds only noise has a low slope and predicts nothing.
"""

from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from fedlabel.learning.hyperparameters import Hyperparameters
from fedlabel.learning.model.components import Components, get_projection_std
from fedlabel.learning.model.embedding import DIRECTION_GAIN, Embedding
from fedlabel.learning.search_state import Searches, resize_searches
from fedlabel.learning.training.statistics import MASS_GAIN, RunningMeans, Statistics
from fedlabel.learning.training.whitening import RESTORED_EXPONENT

_SMOOTHING_STDS = 0.7
"""Of the log variances, so that about four parts of the spectrum have their own signal power."""
_TAIL_DIRECTION_COUNT = 16
"""Added to the width, because a projection of a ball of few dimensions has light tails."""
_DISCRIMINANT_EXPONENT = 0.5
"""A precise mean is divided by the pool's variance to this power. That would amplify noise."""
_PRIOR_LABEL_COUNT = 3
_SEARCH_NEGATIVE_WEIGHT = 0.3
"""A search's false picks resemble its class, so a larger weight turns it away from both."""
_SEARCH_NORM_GAIN = -0.6
"""Relative to the direction's norm. It cancels the growth of a projection with a frame's norm."""
_SEARCH_SEPARATION = 3.5
"""The prior distance of a class along the direction of its examples, in deviations."""
_MAX_NEGATIVE_NORM = 0.4
"""Of the negatives' mean. A larger one is one tight cluster, such as a stuck sensor's frames."""
_SIGNIFICANCE_RANGE = (2.0, 4.0)
"""Of a signal's energy, in standard deviations of the energy of pure noise."""
_MAX_BIAS_PENALTY = 2.3
"""It divides a candidate's odds by 10."""


class _Spectrum(NamedTuple):
    """The pool's principal axes in the embedding, without its norm column."""

    axes: np.ndarray
    variances: np.ndarray
    """Relative to the mean over the direction columns."""
    smoother: np.ndarray
    """Averages over axes of similar variance, so that no result depends on the choice of axes."""


def _compute_spectrum(embedding: Embedding) -> _Spectrum:
    size, projection = embedding.direction_count, embedding.projection.astype(np.float64)
    axes = np.eye(embedding.output_count - 1)
    gains, axes[:size, :size] = np.linalg.eigh(projection.T @ projection)
    log_gains = np.log(np.maximum(gains / gains.max(), 1e-10))
    variances = np.exp(-log_gains * 2 * RESTORED_EXPONENT / (1 - 2 * RESTORED_EXPONENT))
    # The product columns and the outlier columns each form one distant part of the spectrum.
    other_positions = np.where(np.arange(len(axes) - size) < embedding.product_count, 1e3, 2e3)
    positions = np.append(log_gains / (_SMOOTHING_STDS * (log_gains.std() + 0.1)), other_positions)
    kernel = np.exp(-np.minimum(np.subtract.outer(positions, positions) ** 2 / 2, 50))
    variances = np.append(variances / variances.mean(), 0 * other_positions + 2 / (size + 1))
    return _Spectrum(axes, variances, kernel / kernel.sum(axis=1, keepdims=True))


def _estimate_negative_means(means: RunningMeans, power: float) -> tuple[np.ndarray, np.ndarray]:
    """Return the posterior means, and the factors that shrank them. `power` is a column's prior."""
    masses = np.maximum(means.values[-1] / MASS_GAIN, 0)
    scales = masses / (masses**2 + means.variances / power)
    values = scales * means.values[:-1]
    return values / np.maximum(
        np.linalg.norm(values, axis=0) / _MAX_NEGATIVE_NORM, 1
    ), scales * masses


def compute_significances(components: Components, embedding: Embedding) -> np.ndarray:
    """Return 0 for a direction that noise explains, and up to 1 for one that it cannot.

    `confidences` do not measure this: with 3 features, noise alone often gives more than 0.5.
    """
    odds = components.confidences / (1 - components.confidences + 1e-9)
    z_scores = odds * embedding.direction_count / np.sqrt(2 * (embedding.output_count - 1))
    return np.asarray(np.interp(z_scores, _SIGNIFICANCE_RANGE, (0, 1)))


def compute_bias_penalties(components: Components, embedding: Embedding) -> np.ndarray:
    """Return what `decode_components` subtracts from the biases of insignificant candidates.

    With few features, their noise would outrank a weak confirmed component of the same class.
    """
    penalties = _MAX_BIAS_PENALTY * (1 - compute_significances(components, embedding))
    is_penalized = components.is_class_known & ~components.is_confirmed & embedding.is_expanded
    return np.asarray(penalties * is_penalized, np.float32)


def decode_components(
    components: Components,
    statistics: Statistics,
    embedding: Embedding,
    pool_count: float,
    parameters: Hyperparameters,
    searches: Searches,
    is_published: bool = False,
) -> Components:
    """Return `components` with the weights, biases and confidences that `statistics` give.

    A search may have started by chance, so it changes the published weights only once it succeeds.
    """
    size, (axes, variances, smoother) = embedding.direction_count, _compute_spectrum(embedding)
    columns = resize_searches(searches, components).columns
    is_searching = columns.is_searching & (not is_published)
    has_examples = is_searching | columns.is_found
    pool_std = DIRECTION_GAIN * get_projection_std(size + _TAIL_DIRECTION_COUNT)

    def compute_stds(weights: np.ndarray) -> np.ndarray:
        return np.asarray(pool_std * np.sqrt(variances @ (axes.T @ weights[:-1]) ** 2) + 1e-9)

    values, noise = statistics.positives.values.astype(np.float64), statistics.positives.variances
    powers = (axes.T @ values[:-2]) ** 2
    energies = powers.sum(axis=0) + 1e-12
    # Labels add unit vectors. More energy than their mass allows is subtracted wrong labels.
    max_signals = (np.maximum(values[-1] + np.sqrt(noise), 0) / MASS_GAIN) ** 2
    signals = np.clip(energies - len(powers) * noise, 0, max_signals)
    confidences = signals / (signals + size * noise)
    means = values[:-1] / np.maximum((values[-1] + np.sqrt(noise)) / MASS_GAIN, np.sqrt(energies))

    negatives, negative_confidences = _estimate_negative_means(
        statistics.negatives, parameters.negative_signal_power / size
    )
    weights = means - negatives * np.select(
        [components.is_confirmed, is_searching, columns.is_significant],
        [parameters.negative_weight, _SEARCH_NEGATIVE_WEIGHT, 0],
        parameters.candidate_negative_weight,
    )
    ratios = np.maximum(smoother @ powers / noise - 1, 0)
    ratios += parameters.prior_signal_power * variances[:, None]
    filters = ratios / (1 + ratios)
    filters[:size] /= variances[:size, None] ** (_DISCRIMINANT_EXPONENT * confidences**4)
    weights[:-1] = axes @ (filters / filters[:size].mean(axis=0) * (axes.T @ weights[:-1]))
    norm_gains = parameters.learned_norm_gain * components.is_confirmed
    weights[-1] *= norm_gains * confidences * negative_confidences
    weights[-1] += _SEARCH_NORM_GAIN * has_examples * np.linalg.norm(weights[:size], axis=0)
    weights /= compute_stds(weights)

    separations = np.sum(weights[:-1] * means[:-1], axis=0) * signals / energies
    separations = np.maximum(separations, parameters.min_separation)
    separations = np.maximum(separations, _SEARCH_SEPARATION * is_searching)
    weights *= separations
    weights[-1] += parameters.prior_norm_weight * (1 - confidences) * ~has_examples
    odds = pool_count / (components.label_counts + _PRIOR_LABEL_COUNT)
    biases = -(separations**2) / 2 - np.log1p(odds)

    prior, precisions = statistics.prior, statistics.positives.precisions
    shares = prior.precisions / (prior.precisions + precisions + 1e-9)
    weights += shares * (prior.weights - weights)
    prior_biases = prior.biases + compute_bias_penalties(prior, embedding)
    biases += shares * (prior_biases - biases) + statistics.bias_offsets
    weights += parameters.gradient_gain * statistics.gradients.values[:-2]
    biases += parameters.gradient_gain * MASS_GAIN * statistics.gradients.values[-2]
    components = replace(
        components,
        weights=weights.astype(np.float32),
        biases=biases.astype(np.float32),
        logit_stds=np.maximum(compute_stds(weights), parameters.min_separation),
        confidences=confidences + shares * (prior.confidences - confidences),
        precisions=prior.precisions + precisions,
    )
    penalties = compute_bias_penalties(components, embedding)
    return replace(components, biases=components.biases - penalties)
