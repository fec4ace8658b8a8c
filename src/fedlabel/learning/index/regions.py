"""The table of the index's regions, with the prior odds that each holds a defect."""

import msgspec
import numpy as np
from msgspec.structs import astuple

from fedlabel.learning.index.axes import Excesses, convert_to_cosines
from fedlabel.learning.index.cells import compute_isolations
from fedlabel.learning.model.region_map import (
    MAX_REGION_COUNT,
    Cells,
    Leaves,
    RegionMap,
    Residuals,
    find_leaves,
)
from fedlabel.learning.sections import join_rows, select_rows

_TOP_PRIOR, _PRIOR_RANK = 0.04, 300
_CONTRAST_RANGE, _ISOLATION_RANGE = (0.4, 1.0), (0.6, 0.85)
"""A region's prior rises from 0 to its full value within these."""
_RARITY_WEIGHT, _MAX_RANKED_SCORE = 0.4, 5.0
_DUPLICATE_COSINE = 0.8
_KNOWN_SCORE = 3.5
_TIE_BREAK = 1e-5
"""For each region index, so that rounding does not decide between equal ranks of two fits."""


class RegionTable(msgspec.Struct, frozen=True):
    """Each array has one element for each region of `region_map`. Fits only append to them."""

    region_map: RegionMap
    shares: np.ndarray
    """Of the pool."""
    prior_odds: np.ndarray
    is_clear: np.ndarray
    """Whether the region is a leaf with a certain excess."""


def _compute_rank_priors(values: np.ndarray, first_region: int) -> np.ndarray:
    ranks = np.argsort(np.argsort(-values, kind="stable"))
    factors = 1 + _TIE_BREAK * (first_region + np.arange(len(values)))
    return np.asarray(factors * _TOP_PRIOR / (1 + ranks / _PRIOR_RANK))


def create_region_table(cells: Cells, shares: np.ndarray) -> RegionTable:
    """Return the regions of the cells. A separate cluster is tested before a slice of one."""
    isolations = compute_isolations(cells, shares)
    odds = _compute_rank_priors(isolations, 0) * np.interp(isolations, _ISOLATION_RANGE, (0, 1))
    leaves = Leaves(cells.centroids[:0], np.zeros(0, np.int64), np.zeros(0))
    return RegionTable(RegionMap(cells, leaves), shares / 2, odds, odds < 0)


def add_leaves(table: RegionTable, excesses: Excesses, sample_count: float) -> RegionTable:
    """Append the leaves that are new. `excesses` has counted `sample_count` units."""
    (cells, old_leaves), (leaves, min_scores, counts, contrasts) = (
        astuple(table.region_map),
        excesses,
    )
    directions = leaves.directions.astype(np.float64)
    is_better = contrasts > contrasts[:, None]
    is_duplicate = ((directions @ directions.T > _DUPLICATE_COSINE) & is_better).any(axis=1)
    is_duplicate |= (directions @ old_leaves.directions.T > _DUPLICATE_COSINE).any(axis=1)
    rows = np.flatnonzero(~is_duplicate & (contrasts > _CONTRAST_RANGE[0]))
    rows = rows[: MAX_REGION_COUNT - len(table.shares)]
    # Among clear leaves, a small and distant one is the likelier defect.
    clarities = np.interp(contrasts[rows], _CONTRAST_RANGE, (0, 1))
    rarities = np.minimum(min_scores[rows], _MAX_RANKED_SCORE) - np.log(counts[rows] + 1)
    odds = _compute_rank_priors(clarities + _RARITY_WEIGHT * rarities, len(table.shares))
    return RegionTable(
        RegionMap(cells, join_rows(old_leaves, select_rows(leaves, rows))),
        np.append(table.shares, counts[rows] / sample_count),
        np.append(table.prior_odds, clarities * odds),
        np.append(table.is_clear, clarities == 1),
    )


def mark_known_units(table: RegionTable, residuals: Residuals) -> np.ndarray:
    """Mark the units at either end of a clear leaf. They would keep the axes of a later fit."""
    is_clear = table.is_clear[len(table.region_map.cells.centroids) :]
    directions, bands, _ = astuple(select_rows(table.region_map.leaves, is_clear))
    leaves = Leaves(directions, bands, np.zeros(len(bands)))
    _, cosines = find_leaves(leaves, residuals, is_two_sided=True)
    return np.asarray(
        abs(cosines) > convert_to_cosines(np.array(_KNOWN_SCORE), directions.shape[1])
    )
