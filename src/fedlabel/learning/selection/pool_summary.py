"""Measures the pool's size, its bands by norm, and the largest cluster among its outliers."""

import math

import numpy as np
from msgspec.structs import replace

from fedlabel.core.contribution import OuterProduct
from fedlabel.learning.model.codebook import MIN_QUANTILE
from fedlabel.learning.selection.public_model import MIN_DEFECT_LOGIT, FrameAnalysis, PoolSummary
from fedlabel.learning.selection.tails import SCORE_EDGES

BAND_COUNT = 4
OUTERMOST_UNIT_COUNT = 1000
CLUSTER_SHARE = 0.02
"""Of the tail budget, in each day's sum. Only the most novel units pay all of it."""
CLUSTER_COSINE = 0.7
"""Between the frames of one defect and their mean."""
_NOVELTY_EXPONENT = 0.7
_MAX_CLUSTER_SHARE = 0.9
_MASS_GAIN = 0.4


def create_pool_summary(direction_count: int) -> PoolSummary:
    return PoolSummary(np.linspace(0.06, 0.24, BAND_COUNT - 1), np.zeros(direction_count))


def update_bands(pool: PoolSummary, counts: np.ndarray, is_band: np.ndarray) -> PoolSummary:
    """Make the sizes of the bands a geometric sequence. `counts` is cumulative by stratum."""
    band_counts = counts[is_band].sum(axis=0)
    smallest = max(OUTERMOST_UNIT_COUNT, MIN_QUANTILE * band_counts[0])
    sizes = np.geomspace(max(band_counts[0], 2 * smallest), smallest, BAND_COUNT)[1:]
    positions = 1e-3 * SCORE_EDGES - np.log(np.maximum(band_counts, smallest / 4))
    edges = np.interp(-np.log(sizes), positions[1:], SCORE_EDGES[1:])
    return replace(pool, band_edges=edges, unit_count=float(counts[:, 0].sum()))


def compute_cluster_vectors(frames: FrameAnalysis, rho: float) -> OuterProduct:
    """Weigh each unexplained frame about as the exploring groups together do."""
    weights = (frames.max_logits < MIN_DEFECT_LOGIT) * (
        MIN_QUANTILE / frames.novelty_quantiles
    ) ** _NOVELTY_EXPONENT
    rows = np.pad(frames.directions, ((0, 0), (0, 1)), constant_values=_MASS_GAIN)
    return OuterProduct(math.sqrt(2 * rho / (1 + _MASS_GAIN**2)) * weights[:, None], rows)


def apply_cluster_sum(pool: PoolSummary, total: np.ndarray, max_share: float) -> PoolSummary:
    """`total` is in noise standard deviations. One class may be `max_share` of the picks."""
    vector, mass = total[:-1], max(total[-1], 1) / _MASS_GAIN
    signal = math.sqrt(max(vector @ vector - len(vector), 1e-9))
    share = min(signal / (CLUSTER_COSINE * mass), _MAX_CLUSTER_SHARE)
    odds_ratio = max_share / max(1 - max_share, 1e-3) * (1 - share) / share
    rate = float(np.clip(odds_ratio, 1e-3, 1))
    return replace(pool, cluster_direction=vector / np.linalg.norm(vector), cluster_rate=rate)
