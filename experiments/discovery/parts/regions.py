"""Tests the regions of the index with a few labels each, and names those of one defect class.

A region is the core of a leaf, or the inner half of a cell. Region i is axis i, and the cells
follow. One label is hidden by the noise, so a test picks several units that likely share a class.
"""

import math

import msgspec
import numpy as np
from msgspec.structs import replace

from experiments.discovery.parts.cells import Cells, Residuals, compute_isolations
from experiments.discovery.parts.leaves import Assignments, Axes, LeafSummary
from experiments.discovery.parts.vectors import IndexedRows

PURITIES = np.array([0.2, 0.55, 0.9])
"""The hypotheses about a region: this share of its units has one class, and the rest is normal."""
FIRST_PICK_COUNT = 3.0
MAX_PICK_COUNT = 9.0
MIN_PROBABILITY = 0.012
"""A region that is less likely to hold a defect is not tested."""
NAMING_PROBABILITY = 0.9
MIN_UNIT_COUNT = 15
LABEL_SHARE = 0.8
"""Of a tested unit's label budget. It is spent at once."""
_PURITY_PRIORS = np.array([0.3, 0.3, 0.4])
_LEAF_PRIOR, _CELL_PRIOR, _PRIOR_RANK = 0.1, 0.06, 40
_MIN_CONTRAST = -0.5
_SAME_COSINE = 0.8
_DUPLICATE_FACTOR = 0.1
_EMPTY_FACTOR = 0.2
_FOLLOW_UP_PROBABILITY = 0.2
_ERROR_RATE = 0.02
_MAX_LABEL_COUNT = 30


class Regions(msgspec.Struct, frozen=True):
    leaves: np.ndarray
    min_scores: np.ndarray
    """Both have one element for each axis, as in `LeafSummary`."""
    shares: np.ndarray
    """Each region's estimated share of the pool."""
    prior_odds: np.ndarray
    log_likelihoods: np.ndarray
    """`[region_count, defect_class_count, len(PURITIES)]`, relative to a normal region."""
    is_named: np.ndarray


def _compute_rank_priors(values: np.ndarray, top_prior: float) -> np.ndarray:
    return np.asarray(top_prior / (1 + np.argsort(np.argsort(-values)) / _PRIOR_RANK))


def create_regions(
    cells: Cells, axes: Axes, summary: LeafSummary, unit_count: float, class_count: int
) -> Regions:
    """`unit_count` is the noisy number of units that `summary` describes."""
    directions = axes.compute_directions() * (1 - 2 * (summary.leaves % 2))[:, None]
    is_better = summary.contrasts > summary.contrasts[:, None]
    is_duplicate = ((directions @ directions.T > _SAME_COSINE) & is_better).any(axis=1)
    leaf_priors = _compute_rank_priors(summary.contrasts - 100 * is_duplicate, _LEAF_PRIOR)
    leaf_priors *= np.where(is_duplicate | (summary.contrasts < _MIN_CONTRAST), _DUPLICATE_FACTOR, 1)
    odds = np.append(leaf_priors, _compute_rank_priors(compute_isolations(cells), _CELL_PRIOR))
    return Regions(
        summary.leaves,
        summary.min_scores,
        np.append(summary.counts / unit_count, cells.shares / 2),
        odds,
        np.zeros((len(odds), class_count - 1, len(PURITIES))),
        odds < 0,
    )


def transfer_evidence(old: Regions, old_axes: Axes, new: Regions, new_axes: Axes) -> Regions:
    """Keep the tests of the cells, and of the leaves that a new fit has hardly moved."""
    cosines = np.sum(old_axes.compute_directions() * new_axes.compute_directions(), axis=1)
    cosines *= np.where(old.leaves == new.leaves, 1, -1)
    is_kept = np.pad(cosines > _SAME_COSINE, (0, len(old.shares) - len(cosines)), constant_values=1)
    is_cell = np.arange(len(is_kept)) >= len(cosines)
    return replace(
        new,
        prior_odds=np.where(is_cell, old.prior_odds, new.prior_odds),
        log_likelihoods=old.log_likelihoods * is_kept[:, None, None],
        is_named=old.is_named & is_kept,
    )


def assign_regions(regions: Regions, residuals: Residuals, assignments: Assignments) -> np.ndarray:
    """Return each unit's region, or -1."""
    axes = assignments.leaves // 2
    is_core = assignments.leaves == regions.leaves[axes]
    is_core &= assignments.scores >= regions.min_scores[axes]
    cells = np.where(residuals.novelties < 0, len(regions.leaves) + residuals.cells, -1)
    return np.where(is_core, axes, cells)


def compute_posteriors(regions: Regions) -> np.ndarray:
    """Return the probability of each hypothesis. The rest is that of a normal region."""
    priors = regions.prior_odds[:, None, None] * _PURITY_PRIORS / regions.log_likelihoods.shape[1]
    odds = priors * np.exp(np.minimum(regions.log_likelihoods, 200))
    return np.asarray(odds / (1 + odds.sum(axis=(1, 2), keepdims=True)))


def plan_tests(regions: Regions, max_count: float, class_limit: float) -> np.ndarray:
    """Return each region's expected picks: at most `max_count`, and `class_limit` of a class."""
    posteriors = compute_posteriors(regions)
    probabilities = posteriors[..., 1:].sum(axis=(1, 2)) / _PURITY_PRIORS[1:].sum()
    counts = np.where(probabilities > _FOLLOW_UP_PROBABILITY, MAX_PICK_COUNT, FIRST_PICK_COUNT)
    counts *= (probabilities > MIN_PROBABILITY) & ~regions.is_named
    class_counts, planned = np.zeros(posteriors.shape[1]), np.zeros(len(counts))
    for region in np.argsort(-probabilities):
        added = class_counts + counts[region] * posteriors[region] @ PURITIES
        if planned.sum() + counts[region] <= max_count and added.max() <= class_limit:
            class_counts, planned[region] = added, counts[region]
    return planned


def compute_count_vectors(regions: Regions, rho: float, indices: np.ndarray) -> list[IndexedRows]:
    """Count the units by region. A unit whose index is -1 pays nothing."""
    rows = math.sqrt(2 * rho) * (indices >= 0)[:, None]
    return [IndexedRows(np.maximum(indices, 0), rows, len(regions.shares))]


def demote_regions(regions: Regions, is_empty: np.ndarray) -> Regions:
    """Lower the odds of the regions that have few units which the model does not explain."""
    return replace(
        regions,
        prior_odds=regions.prior_odds * np.where(is_empty, _EMPTY_FACTOR, 1),
        log_likelihoods=np.where(is_empty[:, None, None], 0, regions.log_likelihoods),
    )


def compute_label_vectors(
    pick_counts: np.ndarray, class_count: int, rho: float, indices: np.ndarray, labels: np.ndarray
) -> list[IndexedRows]:
    """Count the labels by tested region and class. Other labels pay nothing."""
    positions = np.cumsum(pick_counts > 0) - 1
    is_tested = (indices >= 0) & (pick_counts[indices] > 0)
    bins = is_tested * (positions[indices] * class_count + labels)
    bin_count = max(positions[-1] + 1, 1) * class_count
    return [IndexedRows(bins, math.sqrt(2 * rho) * is_tested[:, None], bin_count)]


def _compute_log_likelihoods(counts: np.ndarray, means: np.ndarray, std: float) -> np.ndarray:
    """Of a Poisson count with Gaussian noise, up to a constant."""
    values = np.arange(_MAX_LABEL_COUNT)
    log_factorials = np.cumsum(np.log(np.maximum(values, 1)))
    logs = values * np.log(means[..., None]) - means[..., None] - log_factorials
    return np.asarray(np.logaddexp.reduce(logs - ((counts[..., None] - values) / std) ** 2 / 2, -1))


def apply_label_counts(
    regions: Regions, pick_counts: np.ndarray, counts: np.ndarray, count_std: float
) -> Regions:
    """`counts` is the opened sum of `compute_label_vectors`, in labels."""
    tested, defect_count = np.flatnonzero(pick_counts), regions.log_likelihoods.shape[1]
    counts = counts.reshape(-1, defect_count + 1, 1)[: len(tested)]
    means, purities = pick_counts[tested, None, None], np.append(_ERROR_RATE / defect_count, PURITIES)
    logs = _compute_log_likelihoods(counts[:, 1:], means * purities, count_std)
    logs += _compute_log_likelihoods(counts[:, :1], means * (1 - purities), count_std)
    log_likelihoods = regions.log_likelihoods.copy()
    log_likelihoods[tested] += logs[..., 1:] - logs[..., :1]
    return replace(regions, log_likelihoods=log_likelihoods)


def find_region_classes(regions: Regions) -> np.ndarray:
    """Return the class that holds most of each region that is not yet named, or else 0."""
    probabilities = compute_posteriors(regions)[..., 1:].sum(axis=2)
    is_clear = (probabilities.max(axis=1) > NAMING_PROBABILITY) & ~regions.is_named
    return np.asarray(is_clear * (1 + probabilities.argmax(axis=1)))
