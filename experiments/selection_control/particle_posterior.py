"""A particle filter over the distribution of the units' coordinates, given noisy histograms.

The edges of all histograms divide the axis into cells. A particle is one hypothesis: a number of
units in each cell, and a random shape for their distribution inside it. The generator is seeded
with public values and has no role in privacy.
"""

import math
from typing import NamedTuple

import numpy as np

from fedlabel.learning.selection.coordinates import MAX_COORDINATE

PARTICLE_COUNT = 512
_WINDOW_LENGTHS = (1, 2, 3, 4, 6, 8, 12, 16, 24, 32, 64, 128)
_MERGED_BIN_LENGTH = 16
_OUTLIER_STDS = 3.0
_KERNEL_RELATIVE_STD = 0.1
_CLUSTER_PROBABILITY = 0.08


class Histogram(NamedTuple):
    """Noisy counts between the coordinates `edges`. The last bin is unbounded."""

    edges: np.ndarray
    counts: np.ndarray
    noise_std: float


class Posterior(NamedTuple):
    """Cell j starts at `edges[j]`. The other fields have the shape `[particle, cell]`.

    A cell's units lie in `[starts, starts + widths]`, over which their log density falls linearly
    by `decays`.
    """

    edges: np.ndarray
    masses: np.ndarray
    starts: np.ndarray
    widths: np.ndarray
    decays: np.ndarray

    def count_above(self, coordinates: np.ndarray) -> np.ndarray:
        """Return each particle's number of units at or above each of `coordinates`."""
        cells = np.searchsorted(self.edges, coordinates, side="right") - 1
        offsets = np.clip((coordinates - self.starts[:, cells]) / self.widths[:, cells], 0, 1)
        decays = self.decays[:, cells]
        below = self.masses[:, cells] * np.expm1(-decays * offsets) / np.expm1(-decays)
        counts: np.ndarray = np.maximum(_sum_tails(self.masses)[:, cells] - below, 0)
        return counts

    def find_coordinates(self, count: float) -> np.ndarray:
        """Return each particle's coordinate with `count` units above it, or the lowest one."""
        tails = _sum_tails(self.masses)
        cells = np.count_nonzero(tails > count, axis=1) - 1
        index = np.arange(len(cells)), cells
        fractions = np.clip((tails[index] - count) / np.maximum(self.masses[index], 1e-9), 0, 1)
        offsets = -np.log1p(fractions * np.expm1(-self.decays[index])) / self.decays[index]
        coordinates = self.starts[index] + offsets * self.widths[index]
        return np.where(cells < 0, -MAX_COORDINATE, coordinates)


def create_prior(max_unit_count: float, generator: np.random.Generator) -> Posterior:
    """Return hypotheses for a pool that is too small to show in a broad histogram."""
    edges = np.array([-MAX_COORDINATE, -9.0, -6.0, -4.0, -2.5, -1.0, 1.0, 2.5, 5.0])
    shape = (PARTICLE_COUNT, 1)
    totals = max_unit_count ** generator.beta(2.5, 1, shape)
    centers, scales = generator.normal(-1, 3, shape), generator.lognormal(-0.5, 0.8, shape)
    tails = totals * (1 - np.tanh((edges - centers) / scales)) / 2
    return _draw_shapes(edges, -np.diff(tails, append=0), generator)


def update_posterior(
    prior: Posterior, histogram: Histogram, generator: np.random.Generator
) -> Posterior:
    """Condition `prior` on a histogram of a few bins."""
    edges = np.union1d(prior.edges, histogram.edges)
    masses = np.maximum(-np.diff(prior.count_above(edges), append=0), 1e-6)
    first_cells = np.searchsorted(edges, histogram.edges)
    predicted = np.add.reduceat(masses, first_cells, axis=1)
    rows, corrected = _resample_counts(predicted, histogram, generator)
    masses, first = masses[rows], first_cells[0]
    cell_counts = np.diff(first_cells, append=len(edges))
    masses[:, first:] *= np.repeat(corrected / predicted[rows], cell_counts, axis=1)
    if first:
        # Units that are missing from the histogram lie below it, with the other units.
        missing_counts = np.maximum((predicted[rows] - corrected).sum(axis=1), 0)
        masses[:, masses[:, :first].sum(axis=0).argmax()] += missing_counts
    # Merging the cells far below the histogram and the top units keeps later steps fast.
    populated_count = np.count_nonzero(_sum_tails(masses).mean(axis=0) > 30 * histogram.noise_std)
    kept = np.append(0, np.arange(max(1, min(first, populated_count) - 4), len(edges)))
    return _draw_shapes(edges[kept], np.add.reduceat(masses, kept, axis=1), generator)


def restart_posterior(
    prior: Posterior | None, histogram: Histogram, min_count: float, generator: np.random.Generator
) -> Posterior | None:
    """Return the posterior after a long histogram, or `None` if it shows only noise.

    No particle would match so many bins, so the particles are built from the highest windows of
    bins that stand out from the noise, down to at least `min_count` units. Lower cells come from
    `prior`. A histogram with no strong bin updates `prior` as a short one instead.
    """
    if prior and histogram.counts.max() < 2 * compute_noise_bound(histogram):
        return update_posterior(prior, _merge_bins(histogram), generator)
    boundaries = _find_window_boundaries(histogram)
    if not boundaries:
        return None
    top, length = boundaries[-1], boundaries[-1] - boundaries[-2]
    bins = np.unique([0, *boundaries, top + length, top + 2 * length, top + 4 * length])
    bins = np.unique(np.minimum(bins, len(histogram.edges) - 1))
    counts = np.add.reduceat(histogram.counts, bins)
    stds = histogram.noise_std * np.sqrt(np.diff(bins, append=len(histogram.edges)))
    masses = np.maximum(generator.normal(counts, stds, (PARTICLE_COUNT, len(bins))), 0)
    visible_count = int(np.searchsorted(bins, top))
    hidden = slice(visible_count, None)
    # Below an isolated window there is no tail, so there is probably none above it.
    last_count = counts[visible_count - 1] if len(boundaries) > 2 else min_count / 8
    masses[:, hidden] = _draw_hidden_tail(last_count, counts[hidden], stds[hidden], generator)
    is_needed = _sum_tails(masses).mean(axis=0) < min_count
    first = max(0, min(visible_count - 3, int(np.count_nonzero(~is_needed)) - 2))
    first += histogram.edges[bins[first]] <= -MAX_COORDINATE
    edges = histogram.edges[bins[first:]]
    if prior is None:
        lower_edges, lower_masses = histogram.edges[:1], masses[:, :first].sum(axis=1)
    else:
        lower_edges = prior.edges[prior.edges < edges[0]]
        lower_masses = np.abs(np.diff(prior.count_above(np.append(lower_edges, edges[0]))))
    masses = np.column_stack([lower_masses, masses[:, first:]])
    return _draw_shapes(np.append(lower_edges, edges), masses, generator)


def compute_noise_bound(histogram: Histogram) -> float:
    """Return a count that the noise of any bin rarely exceeds."""
    return (1.2 + math.sqrt(2 * math.log(len(histogram.edges) + 1))) * histogram.noise_std


def find_occupied_edge(histogram: Histogram) -> float:
    """Return the highest edge above which `histogram` alone shows units, whatever the prior."""
    pair_counts = (histogram.counts + np.append(histogram.counts[1:], 0)) / math.sqrt(2)
    is_occupied = np.maximum(histogram.counts, pair_counts) > compute_noise_bound(histogram)
    return float(histogram.edges[is_occupied].max(initial=-MAX_COORDINATE))


def _merge_bins(histogram: Histogram) -> Histogram:
    starts = np.arange(0, len(histogram.edges), _MERGED_BIN_LENGTH)
    noise_std = histogram.noise_std * math.sqrt(_MERGED_BIN_LENGTH)
    return Histogram(histogram.edges[starts], np.add.reduceat(histogram.counts, starts), noise_std)


def _sum_tails(masses: np.ndarray) -> np.ndarray:
    return np.cumsum(masses[:, ::-1], axis=1)[:, ::-1]


def _find_window_boundaries(histogram: Histogram) -> list[int]:
    """Return the ends of disjoint windows of bins with significant sums, preferring short ones."""
    totals = np.append(0, np.cumsum(histogram.counts))
    is_used = np.zeros(len(histogram.counts), bool)
    boundaries: set[int] = set()
    for length in _WINDOW_LENGTHS:
        sums = totals[length:] - totals[:-length]
        used_counts = np.append(0, np.cumsum(is_used))
        is_free = used_counts[length:] == used_counts[:-length]
        is_free[-1:] &= length == 1  # The unbounded last bin is never merged.
        starts = np.flatnonzero(is_free & (sums > compute_noise_bound(histogram) * length**0.5))
        for start in starts[np.argsort(-sums[starts], kind="stable")].tolist():
            if not is_used[start : start + length].any():
                is_used[start : start + length] = True
                boundaries |= {start, start + length}
    return sorted(boundaries)


def _draw_hidden_tail(
    last_count: float, counts: np.ndarray, stds: np.ndarray, generator: np.random.Generator
) -> np.ndarray:
    """Draw the masses of up to 4 cells that start 0, 1, 2 and 4 window lengths above a window."""
    if not len(counts):
        return np.zeros((PARTICLE_COUNT, 0))
    shape = (PARTICLE_COUNT, 1)
    totals = min(2 * last_count, 10 * stds[0]) * generator.random(shape) ** 2
    totals *= generator.random(shape) < 0.85
    ratios = (totals / (totals + last_count)) ** generator.lognormal(0.3, 0.6, shape)
    clusters = (generator.random(shape) < _CLUSTER_PROBABILITY) * (
        5 * stds[0]
    ) ** generator.uniform(0.4, 1, shape)
    tails = totals * ratios ** np.array([0, 1, 2, 4])[: len(counts)] + clusters
    masses: np.ndarray = -np.diff(tails, append=0)
    log_weights = -(((masses - counts) / stds) ** 2).sum(axis=1) / 2
    return masses.take(_resample_rows(log_weights, generator), axis=0)


def _resample_rows(log_weights: np.ndarray, generator: np.random.Generator) -> np.ndarray:
    """Return particle indexes by systematic resampling."""
    cumulative = np.cumsum(np.exp(log_weights - log_weights.max()))
    points = (np.arange(PARTICLE_COUNT) + generator.random()) / PARTICLE_COUNT
    rows: np.ndarray = np.searchsorted(cumulative, points * cumulative[-1])
    return rows


def _resample_counts(
    predicted: np.ndarray, histogram: Histogram, generator: np.random.Generator
) -> tuple[np.ndarray, np.ndarray]:
    """Return the surviving particles, and their bin counts moved toward the histogram's.

    A particle is the center of a Gaussian kernel. The likelihood has heavy tails, and a count that
    is an outlier is replaced by the observation, so the filter recovers when no particle is right.
    """
    noise_variance = histogram.noise_std**2
    kernel_variances = predicted + (_KERNEL_RELATIVE_STD * predicted) ** 2
    variances = kernel_variances + noise_variance
    errors = (histogram.counts - predicted) ** 2 / variances
    excess = np.maximum(errors / _OUTLIER_STDS**2, 1)
    penalties = errors / excess + 6 * np.log(excess) + np.log(variances)
    rows = _resample_rows(-penalties.sum(axis=1) / 2, generator)
    gains = np.where(excess > 1, 1, kernel_variances / variances)[rows]
    means = predicted[rows] + gains * (histogram.counts - predicted[rows])
    return rows, np.maximum(generator.normal(means, np.sqrt(gains * noise_variance)), 0)


def _draw_shapes(
    edges: np.ndarray, masses: np.ndarray, generator: np.random.Generator
) -> Posterior:
    """Draw each cell's shape: a smooth decay, the end of the distribution, or a cluster."""
    kinds, fractions, positions = generator.random((3, *masses.shape))
    deviations = generator.standard_normal(masses.shape)
    cell_widths = np.diff(edges, append=MAX_COORDINATE + 1)
    tails = _sum_tails(masses) + 1
    log_ratios = np.log(tails / np.maximum(tails - masses, 1))
    decays = np.minimum(log_ratios, 4) * 1.3 * np.sqrt(fractions) + deviations * 0.7

    # Where few units lie above a cell, the density of the cell below may continue and then end.
    densities = np.roll(log_ratios / cell_widths, 1, axis=1) * tails + 1e-9
    end_decays = 4 * fractions**2
    end_widths = masses / densities * np.maximum(end_decays, 1) * np.exp(0.8 * deviations)
    has_predecessor = np.roll(masses / cell_widths, 1, axis=1) > 0.2 * masses / cell_widths
    is_end = (log_ratios > 2.5) & has_predecessor & (kinds < 0.8) & (end_widths < cell_widths)
    is_end[:, :2] = False
    is_cliff = (log_ratios > 2.5) & (kinds < 0.25) & (cell_widths < MAX_COORDINATE / 2)
    end_widths = np.where(is_cliff, positions * cell_widths, end_widths)
    end_decays = np.where(is_cliff, deviations * 0.5, end_decays)
    is_end |= is_cliff

    # The outer cells reach the limits of float32, but their units lie near the inner cells.
    spans = np.tile(cell_widths, (len(masses), 1))
    spans[:, [0, -1]] = np.minimum(spans[:, [0, -1]], np.exp(1.3 * deviations[:, [0, -1]]))
    starts = np.tile(edges, (len(masses), 1))
    starts[:, 0] += cell_widths[0] - spans[:, 0]
    is_cluster = kinds > np.where(has_predecessor, 1 - _CLUSTER_PROBABILITY, 0.5)
    widths = np.where(is_cluster, spans * np.exp(-2 * np.abs(deviations)), spans)
    starts += positions * (spans - widths)
    widths = np.maximum(np.where(is_end, end_widths, widths), 1e-9 * spans)
    return Posterior(edges, masses, starts, widths, np.where(is_end, end_decays, decays))
