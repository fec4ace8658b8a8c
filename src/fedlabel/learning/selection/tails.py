"""Chooses the tails that sites fetch, from one noisy histogram of all strata."""

import math
from typing import NamedTuple

import msgspec
import numpy as np

from fedlabel.core.mechanisms.sums import HistogramQuery, Tails
from fedlabel.learning.interface import LearnerSettings, RoundContext

SCORE_EDGES = np.append(-2, np.linspace(-0.2, 1, 60, endpoint=False)).astype(np.float32)
"""Scores are cosines. The first bin holds all lower ones."""
SIGNIFICANCE = 3.0
SHARE_RANGE = (1 / 1000, 1 / 40)
"""Of the remaining statistics budget. The lower one lets a unit pay in each of 1,440 rounds."""
TYPICAL_LAST_COLUMN = math.sqrt(0.5)
"""The last encoded column of a frame whose projection has the typical norm, which is 1."""


class Strata(NamedTuple):
    """A frame belongs to the stratum with its highest score, `encoded @ weights + biases`."""

    weights: np.ndarray
    """Columns of norm at most 1."""
    biases: np.ndarray
    max_thresholds: np.ndarray
    """Each tail reaches down at least to this score. If it is too large then, it is sampled."""
    min_fractions: np.ndarray
    """The same, as a fraction of the pool."""


def create_direction_strata(directions: np.ndarray, max_thresholds: np.ndarray) -> Strata:
    """`directions` has a row for each stratum, and a column for each projected feature."""
    zeros = np.zeros(len(directions))
    return Strata(np.vstack([directions.T, zeros]), zeros, max_thresholds, zeros)


def create_norm_stratum(direction_count: int, min_fraction: float) -> Strata:
    """Return one stratum that ranks frames by their distance from the pool's mean."""
    weights = -np.eye(direction_count + 1, 1, -direction_count)
    return Strata(weights, np.full(1, TYPICAL_LAST_COLUMN), np.ones(1), np.full(1, min_fraction))


def join_strata(*parts: Strata) -> Strata:
    return Strata(*map(np.hstack, zip(*parts, strict=True)))


class TailSample(msgspec.Struct, frozen=True):
    """The result of the last histogram."""

    tails: Tails
    counts: np.ndarray
    """The estimated number of units in each tail, before sampling."""
    age_days: float


def create_tail_sample() -> TailSample:
    return TailSample(Tails(np.zeros(0, np.float32), np.zeros(0)), np.zeros(0), -1.0)


def plan_histogram(
    name: str, strata: Strata, last: TailSample, settings: LearnerSettings, context: RoundContext
) -> HistogramQuery:
    """The histogram spends the share of a unit's lifetime that has passed since the last one."""
    share = np.clip((context.age_days - last.age_days) / settings.unit_lifetime_days, *SHARE_RANGE)
    # Below the floor, the oldest units stop paying and leave the pool, and the others stay visible.
    rho = share * max(context.statistics_rho_left, SHARE_RANGE[0] * settings.statistics_rho)
    return HistogramQuery(name, float(rho), np.tile(SCORE_EDGES, (len(strata.biases), 1)))


def _sum_upper_bins(counts: np.ndarray) -> np.ndarray:
    return np.cumsum(counts[:, ::-1], axis=1)[:, ::-1]


def compute_fair_limit(counts: np.ndarray, total: float) -> float:
    """Return the limit at which `minimum(counts, limit)` sums to `total`, or else a higher one."""
    ordered = np.sort(counts)
    smaller_sums = np.cumsum(ordered) - ordered
    return float(np.max((total - smaller_sums) / np.arange(len(counts), 0, -1)))


def choose_tails(
    strata: Strata, counts: np.ndarray, count_std: float, unit_count: float, age_days: float
) -> TailSample:
    """Return tails of at most about `unit_count` units in all, given a noisy histogram."""
    # Empty bins outnumber the others, so only significant ones may end the search for a threshold.
    certain = _sum_upper_bins(counts * (counts > SIGNIFICANCE * count_std))
    estimates = np.maximum(_sum_upper_bins(counts), certain)
    pool_count = certain[:, 0].sum()
    depths = np.maximum(
        max(compute_fair_limit(certain[:, 0], 0.7 * unit_count), 2 * SIGNIFICANCE * count_std),
        strata.min_fractions * pool_count,
    )
    is_deep = (certain > depths[:, None]) & (strata.max_thresholds[:, None] >= SCORE_EDGES)
    indices = np.maximum(is_deep.sum(axis=1) - 1, 0) * (pool_count > unit_count)
    tail_counts = np.maximum(estimates[np.arange(len(indices)), indices], 1)
    rates = np.minimum(compute_fair_limit(tail_counts, unit_count) / tail_counts, 1)
    return TailSample(Tails(SCORE_EDGES[indices], rates), tail_counts, age_days)
