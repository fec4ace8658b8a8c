"""Chooses the tails that sites fetch, from one noisy histogram of all strata."""

import math
from typing import NamedTuple

import msgspec
import numpy as np

from fedlabel.core.mechanisms.sums import HistogramQuery, Tails
from fedlabel.learning.interface import LearnerSettings, RoundContext
from fedlabel.learning.selection.strata import Strata

SCORE_EDGES = np.append(-2, np.linspace(-0.2, 1, 60, endpoint=False)).astype(np.float32)
"""Scores are cosines. The first bin holds all lower ones."""
SIGNIFICANCE = 3.0
_DEPTH_SHARE = 0.7
"""A tail ends at a bin edge, so it holds more units than it needs."""
SHARE_RANGE = (1 / 1000, 1 / 40)
"""Of the remaining statistics budget. The lower one lets a unit pay in each of 1,440 rounds."""


class TailSample(msgspec.Struct, frozen=True):
    """The result of the last histogram."""

    tails: Tails
    counts: np.ndarray
    """The estimated number of units in each tail, before sampling."""
    age_days: float


def create_tail_sample() -> TailSample:
    return TailSample(Tails(np.zeros(0, np.float32), np.zeros(0)), np.zeros(0), -1.0)


def plan_histogram(
    strata: Strata, last: TailSample, settings: LearnerSettings, context: RoundContext
) -> HistogramQuery:
    """The histogram spends the share of a unit's lifetime that has passed since the last one."""
    share = np.clip((context.age_days - last.age_days) / settings.unit_lifetime_days, *SHARE_RANGE)
    # Below the floor, the oldest units stop paying and leave the pool, and the others stay visible.
    rho = share * max(context.statistics_rho_left, SHARE_RANGE[0] * settings.statistics_rho)
    return HistogramQuery("strata", float(rho), np.tile(SCORE_EDGES, (len(strata.biases), 1)))


def _sum_upper_bins(counts: np.ndarray) -> np.ndarray:
    return np.cumsum(counts[:, ::-1], axis=1)[:, ::-1]


def compute_fair_limit(counts: np.ndarray, total: float) -> float:
    """Return the limit at which `minimum(counts, limit)` sums to `total`, or else a higher one."""
    ordered = np.sort(counts)
    smaller_sums = np.cumsum(ordered) - ordered
    return float(np.max((total - smaller_sums) / np.arange(len(counts), 0, -1)))


class Histogram(NamedTuple):
    """The counts have the number of units above each of `SCORE_EDGES`, for each stratum."""

    counts: np.ndarray
    certain_counts: np.ndarray
    """From the significant bins only, so without the noise of the many empty ones."""
    bin_std: float


def read_histogram(
    query: HistogramQuery, settings: LearnerSettings, total: np.ndarray
) -> Histogram:
    amplitude = math.sqrt(2 * query.rho)
    bins, bin_std = total.reshape(query.edges.shape) / amplitude, settings.noise_std / amplitude
    certain_counts = _sum_upper_bins(bins * (bins > SIGNIFICANCE * bin_std))
    return Histogram(np.maximum(_sum_upper_bins(bins), certain_counts), certain_counts, bin_std)


def choose_tails(
    strata: Strata, histogram: Histogram, unit_count: float, ordinary_count: float, age_days: float
) -> TailSample:
    """Sample about `unit_count` units, and at least `ordinary_count` from the largest band."""
    counts, certain_counts, bin_std = histogram
    pool_count = certain_counts[:, 0].sum()
    fair_depth = compute_fair_limit(certain_counts[:, 0], _DEPTH_SHARE * unit_count)
    depth = max(fair_depth, 2 * SIGNIFICANCE * bin_std)
    is_deep = (certain_counts > depth) & (strata.max_thresholds[:, None] >= SCORE_EDGES)
    indices = np.maximum(is_deep.sum(axis=1) - 1, 0) * (pool_count > unit_count)
    tail_counts = np.maximum(counts[np.arange(len(indices)), indices], 1)
    limits = np.full(len(tail_counts), compute_fair_limit(tail_counts, unit_count))
    limits[np.argmax(tail_counts * strata.is_band)] = max(limits[0], ordinary_count)
    rates = np.minimum(limits / tail_counts, 1)
    return TailSample(Tails(SCORE_EDGES[indices], rates), tail_counts, age_days)
