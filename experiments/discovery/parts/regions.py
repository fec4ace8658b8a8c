"""Tests the regions of the index with a few labels each, and names those of one defect class.

A region is the core of a leaf, or the inner half of a cell. The cells come first, and each fit
appends leaves. The noise hides one label, so a test picks several units that likely share a class.
"""

import math

import msgspec
import numpy as np
from msgspec.structs import astuple, replace

from experiments.discovery.parts.cells import Cells, Residuals, assign_bands, compute_isolations
from experiments.discovery.parts.leaves import (
    AXIS_BANDS,
    Axes,
    LeafSummary,
    convert_cosines,
    convert_scores,
)
from experiments.discovery.parts.vectors import IndexedRows
from fedlabel.learning.model.classifier import Classifier, compute_logits
from fedlabel.learning.selection.public_model import MIN_DEFECT_LOGIT

PURITIES = np.array([0.2, 0.55, 0.9])
"""The hypotheses about a region: this share of its units has one class, and the rest is normal."""
FIRST_PICK_COUNT = 3.0
MAX_PICK_COUNT = 9.0
MIN_PROBABILITY = 0.006
"""A region that is less likely to hold a defect is not tested."""
NAMING_PROBABILITY = 0.9
MIN_UNIT_COUNT = 15
MAX_LEAF_COUNT = 2048
LABEL_SHARE = 0.8
"""Of a tested unit's label budget. It is spent at once."""
_PURITY_PRIORS = np.array([0.3, 0.3, 0.4])
_TOP_PRIOR, _PRIOR_RANK = 0.06, 100
_CONTRAST_RANGE, _ISOLATION_RANGE = (0.4, 1.0), (0.6, 0.85)
"""A region's prior rises from 0 to its full value within these."""
_RARITY_WEIGHT, _MAX_RANKED_SCORE = 0.4, 5.0
_PRIOR_HIT_COUNT = 2.0
_SAME_COSINE = 0.8
_KNOWN_SCORE = 3.5
_REDUCED_TEST_SHARE = 0.3
_EMPTY_FACTOR = 0.2
_FOLLOW_UP_PROBABILITY = 0.2
_ERROR_RATE = 0.02
_MAX_LABEL_COUNT = 30


class Regions(msgspec.Struct, frozen=True):
    directions: np.ndarray
    bands: np.ndarray
    min_scores: np.ndarray
    contrasts: np.ndarray
    """These four have one row for each leaf."""
    shares: np.ndarray
    """Each region's estimated share of the pool."""
    prior_odds: np.ndarray
    log_likelihoods: np.ndarray
    """`[region_count, defect_class_count, len(PURITIES)]`, relative to a normal region."""
    is_closed: np.ndarray
    """Whether the region is named, or has no units left to test."""

    @property
    def cell_count(self) -> int:
        return len(self.shares) - len(self.bands)


def _compute_rank_priors(values: np.ndarray) -> np.ndarray:
    return np.asarray(_TOP_PRIOR / (1 + np.argsort(np.argsort(-values)) / _PRIOR_RANK))


def create_regions(cells: Cells, class_count: int) -> Regions:
    """Return the regions of the cells. A separate cluster is tested before a slice of one."""
    isolations, empty = compute_isolations(cells), np.zeros(0, int)
    odds = _compute_rank_priors(isolations) * np.interp(isolations, _ISOLATION_RANGE, (0, 1))
    likelihoods = np.zeros((len(odds), class_count - 1, len(PURITIES)))
    return Regions(
        cells.centroids[:0], empty, empty, empty, cells.shares / 2, odds, likelihoods, odds < 0
    )


def add_leaves(
    regions: Regions, axes: Axes, summary: LeafSummary, unit_counts: np.ndarray
) -> Regions:
    """Append the new leaves that have an excess. `unit_counts` is the pool's size times the rate
    at which `summary` has sampled each band.
    """
    directions = axes.compute_directions() * (1 - 2 * (summary.leaves[:, None] % 2)).astype(
        np.float32
    )
    is_better = summary.contrasts > summary.contrasts[:, None]
    is_duplicate = ((directions @ directions.T > _SAME_COSINE) & is_better).any(axis=1)
    is_duplicate |= (directions @ regions.directions.T > _SAME_COSINE).any(axis=1)
    rows = np.flatnonzero(~is_duplicate & (summary.contrasts > _CONTRAST_RANGE[0]))
    rows = rows[np.argsort(-summary.contrasts[rows])][: MAX_LEAF_COUNT - len(regions.bands)]
    # Among clear leaves, a small and distant one is the likelier defect.
    clarities = np.interp(summary.contrasts[rows], _CONTRAST_RANGE, (0, 1))
    rarities = np.minimum(summary.min_scores, _MAX_RANKED_SCORE) - np.log(summary.counts + 1)
    odds = clarities * _compute_rank_priors(clarities + _RARITY_WEIGHT * rarities[rows])
    added = (
        directions[rows],
        AXIS_BANDS[rows],
        summary.min_scores[rows],
        summary.contrasts[rows],
        summary.counts[rows] / unit_counts[AXIS_BANDS[rows]],
        odds,
        np.zeros((len(rows), *regions.log_likelihoods.shape[1:])),
        odds < 0,
    )
    return Regions(*map(np.concatenate, zip(astuple(regions), added, strict=True)))


def mark_known_units(regions: Regions, cells: Cells, residuals: Residuals) -> np.ndarray:
    """Mark the units at either end of a clear leaf. A later fit omits them."""
    bands, is_known = assign_bands(cells, residuals.novelties), residuals.cells < 0
    is_clear = regions.contrasts > _CONTRAST_RANGE[1]
    for band in np.unique(regions.bands[is_clear]):
        rows, directions = bands == band, regions.directions[is_clear & (regions.bands == band)]
        cosines = np.abs(residuals.directions[rows] @ directions.T).max(axis=1)
        is_known[rows] = cosines > convert_scores(_KNOWN_SCORE, directions.shape[1])
    return is_known


def assign_regions(
    regions: Regions, cells: Cells, residuals: Residuals, first_leaf: int = 0
) -> tuple[np.ndarray, np.ndarray]:
    """Return each unit's region or -1, and its score in a leaf or 0.

    With `first_leaf`, only the leaves from that index on count. A unit whose score there exceeds
    its earlier one changes its region.
    """
    indices = np.where(residuals.novelties < 0, residuals.cells, -1)
    scores, bands = np.zeros(len(indices), np.float32), assign_bands(cells, residuals.novelties)
    width = regions.directions.shape[1]
    for band in np.unique(regions.bands[first_leaf:]):
        rows = np.flatnonzero(bands == band)
        leaves = first_leaf + np.flatnonzero(regions.bands[first_leaf:] == band)
        cosines = residuals.directions.take(rows, axis=0) @ regions.directions[leaves].T
        is_core = cosines >= convert_scores(regions.min_scores[leaves], width)
        is_member = is_core.any(axis=1)
        rows, cosines = rows[is_member], cosines[is_member] * is_core[is_member]
        indices[rows] = regions.cell_count + leaves[cosines.argmax(axis=1)]
        scores[rows] = convert_cosines(cosines.max(axis=1), width)
    return indices, scores


def mark_explained_units(classifier: Classifier, raw: np.ndarray) -> np.ndarray:
    """Mark the units that may have a known defect. Tests do not pick them."""
    return np.asarray(compute_logits(classifier, raw).max(axis=1) >= MIN_DEFECT_LOGIT)


def _estimate_prior_scale(regions: Regions, odds: np.ndarray) -> float:
    """Compare the defect regions found with those expected, so that tests end where they fail."""
    is_tested, scale = regions.log_likelihoods.any(axis=(1, 2)), 1.0
    expected_count = regions.prior_odds[is_tested].sum() + _PRIOR_HIT_COUNT
    for _ in range(10):
        probabilities = scale * odds[is_tested] / (1 + scale * odds[is_tested])
        scale = min((probabilities.sum() + _PRIOR_HIT_COUNT) / expected_count, 1)
    return float(scale)


def compute_posteriors(regions: Regions) -> np.ndarray:
    """Return the probability of each hypothesis. The rest is that of a normal region."""
    priors = regions.prior_odds[:, None, None] * _PURITY_PRIORS / regions.log_likelihoods.shape[1]
    odds = priors * np.exp(np.minimum(regions.log_likelihoods, 200))
    odds *= _estimate_prior_scale(regions, odds.sum(axis=(1, 2)))
    return np.asarray(odds / (1 + odds.sum(axis=(1, 2), keepdims=True)))


def limit_test_count(max_count: float, found_class_count: int) -> float:
    """Leave most picks to the default search once it has found a class before the index did."""
    return max_count * (_REDUCED_TEST_SHARE if found_class_count else 1)


def plan_tests(regions: Regions, max_count: float, class_limit: float) -> np.ndarray:
    """Return each region's expected picks: at most `max_count`, and `class_limit` of a class."""
    posteriors = compute_posteriors(regions)
    probabilities = posteriors[..., 1:].sum(axis=(1, 2)) / _PURITY_PRIORS[1:].sum()
    counts = np.where(probabilities > _FOLLOW_UP_PROBABILITY, MAX_PICK_COUNT, FIRST_PICK_COUNT)
    counts *= (probabilities > MIN_PROBABILITY) & ~regions.is_closed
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
    """Lower the odds of regions with few unexplained units. A test that has begun there ends."""
    return replace(
        regions,
        prior_odds=regions.prior_odds * np.where(is_empty, _EMPTY_FACTOR, 1),
        is_closed=regions.is_closed | is_empty & regions.log_likelihoods.any(axis=(1, 2)),
    )


def compute_label_vectors(
    pick_counts: np.ndarray, class_count: int, rho: float, indices: np.ndarray, labels: np.ndarray
) -> list[IndexedRows]:
    """Count the labels by tested region and class. Other labels pay nothing.

    Only a test's own picks may have an index. The default picks of a region are no random sample.
    """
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
    means, purities = (
        pick_counts[tested, None, None],
        np.append(_ERROR_RATE / defect_count, PURITIES),
    )
    logs = _compute_log_likelihoods(counts[:, 1:], means * purities, count_std)
    logs += _compute_log_likelihoods(counts[:, :1], means * (1 - purities), count_std)
    log_likelihoods = regions.log_likelihoods.copy()
    log_likelihoods[tested] += logs[..., 1:] - logs[..., :1]
    return replace(regions, log_likelihoods=log_likelihoods)


def find_region_classes(regions: Regions) -> np.ndarray:
    """Return the class that holds most of each region that is not yet named, or else 0."""
    probabilities = compute_posteriors(regions)[..., 1:].sum(axis=2)
    is_clear = (probabilities.max(axis=1) > NAMING_PROBABILITY) & ~regions.is_closed
    return np.asarray(is_clear * (1 + probabilities.argmax(axis=1)))
