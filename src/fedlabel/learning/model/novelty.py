"""Detects frames that are unlike a site's pool. See journal/predictions.md.

The statistic is the Mahalanobis distance under a probabilistic PCA of a pool sample.
"""

import msgspec
import numpy as np

from fedlabel.learning.model.embedding import Embedding, compress_features, compute_squared_norms

MIN_SAMPLE_COUNT = 200
_MAX_AXIS_COUNT = 32
_MAX_AXIS_VALUE_COUNT = 32_768
"""Bounds the stored size for wide features."""
_ROWS_PER_AXIS = 10
_FITTED_SHARE = 0.97
_MIN_VARIANCE = 1e-6
_UPPER_EXPONENT, _LOWER_EXPONENT = 1.5, 3.0
"""With these, fewer than 0.1% of Gaussian frames of any width lie outside the distance range."""


class PoolProfile(msgspec.Struct, frozen=True):
    """Aggregates of a site's frames, without privacy noise. All arrays are float32."""

    embedding: Embedding
    """Its projection holds the orthonormal principal axes."""
    means: np.ndarray
    """Of the compressed features."""
    variances: np.ndarray
    """Along each axis, followed by the mean variance of the remaining directions."""
    distance_range: tuple[float, float] = (0.0, 0.0)

    def compute_distances(self, features: np.ndarray) -> np.ndarray:
        """Return the squared Mahalanobis distance of each row."""
        centered = compress_features(self.embedding, features) - self.means
        coordinates = centered @ self.embedding.projection
        residuals = centered - coordinates @ self.embedding.projection.T
        distances = compute_squared_norms(residuals)[:, 0] / self.variances[-1]
        return np.asarray(distances + coordinates**2 @ (1 / self.variances[:-1]))

    def mask_unfamiliar(self, features: np.ndarray) -> np.ndarray:
        """A distance below the range shows a lower gain or a blank frame."""
        distances, (lower, upper) = self.compute_distances(features), self.distance_range
        return (distances < lower) | (distances > upper)


def fit_pool_profile(sample: np.ndarray) -> PoolProfile | None:
    """Return `None` if `sample`, with one frame for each unit, is too small."""
    if len(sample) < MIN_SAMPLE_COUNT:
        return None
    fitted, held_out, feature_count = sample[::2].astype(np.float64), sample[1::2], sample.shape[1]
    lower_deciles, centers, upper_deciles = np.quantile(fitted, [0.1, 0.5, 0.9], axis=0)
    widths = np.where(upper_deciles > lower_deciles, upper_deciles - lower_deciles, fitted.std(0))
    centers = centers.astype(np.float32)
    scales = np.where(widths > 0, widths, 1).clip(1e-37, 1e38).astype(np.float32)
    compressed = compress_features(Embedding(centers, scales, scales, scales), fitted)
    # A few glitches would otherwise make their direction a principal axis.
    norms = compute_squared_norms(compressed)[:, 0]
    compressed = compressed[norms <= np.quantile(norms, _FITTED_SHARE)]
    means = compressed.mean(axis=0)
    _, singular_values, vectors = np.linalg.svd(compressed - means, full_matrices=False)
    max_count = min(_MAX_AXIS_VALUE_COUNT // feature_count, len(fitted) // _ROWS_PER_AXIS)
    count = min(_MAX_AXIS_COUNT, feature_count, max_count)
    variances = singular_values**2 / len(compressed)
    variances = np.append(
        variances[:count], variances[count:].sum() / max(1, feature_count - count)
    )
    axes = np.ascontiguousarray(vectors[:count].T)
    embedding = Embedding(centers, scales, axes, np.zeros(count, np.float32))
    profile = PoolProfile(embedding, means, (variances + _MIN_VARIANCE).astype(np.float32))
    # Extrapolate from central quantiles, because the pool's own outliers dominate extreme ones.
    low, median, high = np.quantile(profile.compute_distances(held_out), [0.1, 0.5, 0.9]).tolist()
    median += _MIN_VARIANCE
    lower = low * (low / median) ** _LOWER_EXPONENT
    upper = max(high * (high / median) ** _UPPER_EXPONENT, median + 1)
    return msgspec.structs.replace(profile, distance_range=(min(lower, 0.9 * low), upper))
