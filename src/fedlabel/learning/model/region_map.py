"""The public function from a frame to its region of the pool. docs/learning.md describes it.

A frame has a k-means cell, and a whitened residual from it. A region is the inner half of a cell,
or a leaf: the frames of one novelty band whose residuals share a direction, in any cell.
"""

from typing import NamedTuple

import msgspec
import numpy as np

from fedlabel.core.mechanisms.sums import Tails
from fedlabel.learning.model.embedding import (
    Embedding,
    compress_features,
    compute_squared_norms,
    whiten_compressed,
)

MAX_REGION_COUNT = 2560
BAND_COUNT = 3
MAX_POINT_NORM = 4.0
"""A typical frame has a whitened norm of 1."""
_POINT_SCALE = 768
_DIRECTION_SCALE = 4000
"""Rounded at these scales, all partial sums of a dot product are integers below 2^24.

Float32 products are then exact, so that no result depends on the other rows or on the machine.
"""
_TILE_ROW_COUNT = 256
"""The products of this many rows stay in the CPU's cache."""
_CHUNK_ROW_COUNT = 2048


class Cells(msgspec.Struct, frozen=True):
    embedding: Embedding
    """The one in use when the cells were fitted."""
    centroids: np.ndarray
    whitening: np.ndarray
    log_scales: np.ndarray
    """The mean log length of each cell's whitened residuals."""
    band_edges: np.ndarray
    """The novelties at which the second and later bands start."""


class Leaves(msgspec.Struct, frozen=True):
    """One row or element for each leaf."""

    directions: np.ndarray
    bands: np.ndarray
    min_cosines: np.ndarray


class RegionMap(msgspec.Struct, frozen=True):
    """The regions of the cells come first, and then those of the leaves."""

    cells: Cells
    leaves: Leaves


class Residuals(NamedTuple):
    cells: np.ndarray
    directions: np.ndarray
    """The whitened residuals, with a norm of 1."""
    novelties: np.ndarray
    """Their log lengths, minus the cell's mean."""
    bands: np.ndarray


def clip_rows(rows: np.ndarray, max_norm: float) -> np.ndarray:
    return np.asarray(rows / np.maximum(np.sqrt(compute_squared_norms(rows)) / max_norm, 1))


def _round_rows(rows: np.ndarray, scale: int) -> np.ndarray:
    return np.asarray(np.rint(scale * rows), np.float32)


def find_cells(cells: Cells, features: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """Return each frame's nearest cell, and its whitened offset from the centroid."""
    whitened = whiten_compressed(cells.embedding, compress_features(cells.embedding, features))
    points, centroids = (
        _round_rows(clip_rows(rows, MAX_POINT_NORM), _POINT_SCALE)
        for rows in (whitened, cells.centroids)
    )
    points = np.pad(points, ((0, 0), (0, 1)), constant_values=1)
    columns = np.vstack([centroids.T, np.rint(compute_squared_norms(centroids).T / -2)])
    indices = np.zeros(len(points), np.int64)
    for start in range(0, len(points), _TILE_ROW_COUNT):
        tile = slice(start, start + _TILE_ROW_COUNT)
        indices[tile] = (points[tile] @ columns).argmax(axis=1)
    return indices, whitened - cells.centroids[indices]


def compute_residuals(cells: Cells, features: np.ndarray) -> Residuals:
    indices, offsets = find_cells(cells, features)
    # In float32, the rounding would depend on the row index, and so on the site's other units.
    rows = offsets @ cells.whitening.astype(np.float64)
    lengths = np.sqrt(compute_squared_norms(rows)) + 1e-9
    novelties = np.log(lengths[:, 0]) - cells.log_scales[indices]
    bands = np.searchsorted(cells.band_edges, novelties)
    return Residuals(indices, (rows / lengths).astype(np.float32), novelties, bands)


def find_leaves(
    leaves: Leaves, residuals: Residuals, is_two_sided: bool = False
) -> tuple[np.ndarray, np.ndarray]:
    """Return each row's closest leaf among those that contain it, or -1, and the cosine there.

    With `is_two_sided`, a leaf also contains its mirror image, where cosines are negative.
    """
    indices, cosines = np.full(len(residuals.bands), -1), np.zeros(len(residuals.bands))
    for band in np.unique(leaves.bands):
        rows, members = (np.flatnonzero(bands == band) for bands in (residuals.bands, leaves.bands))
        products = _round_rows(residuals.directions[rows], _DIRECTION_SCALE) @ (
            _round_rows(leaves.directions[members], _DIRECTION_SCALE).T
        )
        values = np.abs(products) if is_two_sided else products.copy()
        if leaves.min_cosines.any():
            values *= values >= np.float32(_DIRECTION_SCALE**2 * leaves.min_cosines[members])
        best = np.arange(len(rows)), values.argmax(axis=1)
        indices[rows] = np.where(values[best] > 0, members[best[1]], -1)
        cosines[rows] = products[best] / _DIRECTION_SCALE**2
    return indices, cosines


def assign_regions(region_map: RegionMap, features: np.ndarray) -> np.ndarray:
    """Return the int16 region of each row of raw `features`, or -1."""
    regions, cell_count = np.zeros(len(features), np.int16), len(region_map.cells.centroids)
    for start in range(0, len(features), _CHUNK_ROW_COUNT):
        chunk = slice(start, start + _CHUNK_ROW_COUNT)
        residuals = compute_residuals(region_map.cells, features[chunk])
        leaves, _ = find_leaves(region_map.leaves, residuals)
        cells = np.where(residuals.novelties < 0, residuals.cells, -1)
        regions[chunk] = np.where(leaves < 0, cells, cell_count + leaves)
    return regions


def look_up_regions(listed_regions: np.ndarray, regions: np.ndarray) -> np.ndarray:
    """Return the position of each of `regions` in `listed_regions`, or -1."""
    positions = np.full(MAX_REGION_COUNT + 1, -1, np.int16)
    indices = np.flatnonzero(listed_regions < MAX_REGION_COUNT)
    positions[listed_regions[indices].astype(np.int64)] = indices
    return np.asarray(positions[regions])


def compute_listing_rates(
    region_map: RegionMap | None,
    tails: Tails,
    strata: np.ndarray,
    scores: np.ndarray,
    features: np.ndarray,
) -> np.ndarray:
    """Return the probability with which `tails` hold each of the units that a scan has listed."""
    if region_map is None or not tails.regions:
        return np.asarray(tails.rates[strata])
    positions = look_up_regions(np.array(tails.regions), assign_regions(region_map, features))
    rates = tails.rates[strata] * ((scores >= tails.min_scores[strata]) | (positions < 0))
    return np.asarray(np.maximum(rates, np.append(tails.region_rates, 0)[positions]))
