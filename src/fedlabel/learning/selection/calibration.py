"""Turns a strategy's scores into pick probabilities with a known sum, usually in one private sum.

A unit with score s has the weight `min(1, exp(s - t))` under its group's threshold t, so a
threshold above equal scores samples them evenly. The sum measures each group's total weight on a
grid around its last threshold. A unit pays in proportion to its squared weight, so nearly all of
the cost falls on units that are picked soon.
"""

from collections.abc import Iterator

import msgspec
import numpy as np
from msgspec.structs import replace

from fedlabel.core.contribution import OuterProduct
from fedlabel.learning.interface import LearnerSettings
from fedlabel.learning.sections import join_columns

OFFSETS = np.array([-28, -16, -10, -6, -3, -1.2, 0, 1.2, 3, 6, 12])
GAINS = np.array([0, 0, 0, 0.03, 0.25, 0.6, 1, 1, 1, 0.6, 0.3])
MIN_SHARES = np.array([2e-5, 1e-4, *[3e-4] * 9])
"""Of the tail budget, for each threshold. Many units pay for the lower ones, so they are coarse."""
SHARE_RANGE = (0.0012, 0.02)
"""The same where the gain is 1. They give a noise of 48 and 12 units."""
FULL_PRECISION_PICKS = 12
"""A group with fewer picks pays less for its threshold, since its units wait more rounds."""
SIGNIFICANCE = 3.0
DETECTION_SIGNIFICANCE = 5.0
"""For telling a pool from an empty one, which is tested in every round until the first picks."""
RESERVE_SHARE = 0.2
"""A unit with less of its tail budget gets a lower weight, so it can always pay for being counted.
"""
INITIAL_THRESHOLD = 30.0
MAX_RESOLVED_CHANGE = 2.9
"""It is not on the grid, so that rounding cannot decide the comparison."""


class Groups(msgspec.Struct, frozen=True):
    """One element for each group of the strategy."""

    thresholds: np.ndarray
    rates: np.ndarray
    """The pick probability of a unit of weight 1."""
    target_counts: np.ndarray
    pick_counts: np.ndarray
    """The expected numbers, which are lower if a group has too few units."""
    is_resolved: np.ndarray
    """False if the threshold lay outside the precise part of the grid."""
    uncounted_counts: np.ndarray
    """The picks that label sums have not yet counted."""
    pick_rates: np.ndarray


def create_groups(group_count: int) -> Groups:
    zeros = np.zeros(group_count)
    return Groups(zeros + INITIAL_THRESHOLD, zeros, zeros, zeros, zeros > 0, zeros, zeros)


def resize_groups(last: Groups, group_count: int) -> Groups:
    kept = last if len(last.rates) <= group_count else create_groups(0)
    return join_columns(kept, create_groups(group_count - len(kept.rates)))


def _get_amplitudes(groups: Groups, settings: LearnerSettings) -> np.ndarray:
    shares = SHARE_RANGE[1] * (groups.target_counts / FULL_PRECISION_PICKS) ** 2
    shares = np.maximum(np.outer(np.clip(shares, *SHARE_RANGE), GAINS), MIN_SHARES)
    return np.asarray(np.sqrt(2 * settings.tail_rho * shares))


def _compute_availability(remaining_rho: np.ndarray, settings: LearnerSettings) -> np.ndarray:
    return np.asarray(np.sqrt(np.clip(remaining_rho / (RESERVE_SHARE * settings.tail_rho), 0, 1)))


def _iterate_memberships(scores: list[np.ndarray]) -> Iterator[tuple[int, np.ndarray, np.ndarray]]:
    """Yield each matrix's first group, each row's best column, and the score there."""
    start = 0
    for matrix in scores:
        columns = matrix.argmax(axis=1)
        yield start, columns, matrix[np.arange(len(matrix)), columns]
        start += matrix.shape[1]


def _compute_weights(differences: np.ndarray) -> np.ndarray:
    return np.asarray(np.exp(np.clip(differences, -20, 0)) * (differences > -20))


def compute_vectors(
    groups: Groups, settings: LearnerSettings, scores: list[np.ndarray], remaining_rho: np.ndarray
) -> list[OuterProduct]:
    amplitudes, blocks = _get_amplitudes(groups, settings), []
    availability = _compute_availability(remaining_rho, settings)[:, None]
    for matrix, (start, columns, values) in zip(scores, _iterate_memberships(scores), strict=True):
        weights = _compute_weights((values - groups.thresholds[start + columns])[:, None] - OFFSETS)
        indicators = availability * np.eye(matrix.shape[1])[columns]
        blocks.append(OuterProduct(indicators, amplitudes[start + columns] * weights))
    return blocks


def _compute_chances(groups: Groups, scores: list[np.ndarray]) -> tuple[np.ndarray, np.ndarray]:
    """Return each unit's group in each matrix, and the probability that this group picks it."""
    memberships = list(_iterate_memberships(scores))
    members = np.array([start + columns for start, columns, _ in memberships])
    margins = np.array([row for *_, row in memberships]) - groups.thresholds[members]
    return members, groups.rates[members] * _compute_weights(margins)


def compute_probabilities(
    groups: Groups, settings: LearnerSettings, scores: list[np.ndarray], remaining_rho: np.ndarray
) -> np.ndarray:
    total = _compute_chances(groups, scores)[1].sum(axis=0)
    return np.asarray(np.minimum(_compute_availability(remaining_rho, settings) * total, 1))


def find_likeliest_groups(groups: Groups, scores: list[np.ndarray]) -> np.ndarray:
    members, probabilities = _compute_chances(groups, scores)
    return np.asarray(members[probabilities.argmax(axis=0), np.arange(members.shape[1])])


def compute_filler_weights(groups: Groups, scores: list[np.ndarray]) -> np.ndarray:
    """Fillers are further units of group 0, which makes up for what the others lack."""
    return _compute_weights(scores[0][:, 0] - groups.thresholds[0])


def _estimate_group_size(counts: np.ndarray, stds: np.ndarray) -> tuple[float, float]:
    """Return a lower bound on a group's units, exact at threshold 0, and its standard deviation."""
    weights = (OFFSETS <= 0) / stds**2
    return float(np.average(counts, weights=weights)), float(weights.sum() ** -0.5)


def _decode_sum(
    groups: Groups, settings: LearnerSettings, total: np.ndarray
) -> tuple[np.ndarray, np.ndarray]:
    """Return the counts and their standard deviations, by group and offset."""
    amplitudes = _get_amplitudes(groups, settings)
    return total.reshape(amplitudes.shape) / amplitudes, settings.noise_std / amplitudes


def has_units(groups: Groups, settings: LearnerSettings, total: np.ndarray) -> bool:
    """Return whether noise alone cannot explain `total`."""
    sizes = map(_estimate_group_size, *_decode_sum(groups, settings, total))
    return any(size > DETECTION_SIGNIFICANCE * std for size, std in sizes)


def _find_threshold(
    center: float, counts: np.ndarray, stds: np.ndarray, target_count: float
) -> tuple[float, float]:
    """Return a threshold, and the total weight of the group's units under it."""
    # Fewer picks than the noise can resolve are a sample of a larger number of units.
    widths, grid = np.maximum(target_count, SIGNIFICANCE * stds), center + OFFSETS
    # The totals fall with the threshold, so a high one after a precise low one is noise.
    is_reached = (counts >= widths) & (np.cumsum((counts < widths) & (OFFSETS >= 0)) == 0)
    if not is_reached.any():
        if center > 0:
            return max(center + OFFSETS[1], 0.0), 0.0
        # Scores are not negative, so this is the whole group.
        return 0.0, max(_estimate_group_size(counts, stds)[0], 0.0)
    index = int(np.flatnonzero(is_reached)[-1])
    if index == len(grid) - 1:
        return grid[index], counts[index]
    step, start = grid[index + 1] - grid[index], counts[index]
    width = min(widths[index + 1], start)
    # No total falls faster than a single weight does.
    end = np.clip(counts[index + 1], start * np.exp(-step), 0.999 * start)
    fraction = min(np.log(start / width) / np.log(start / end), 1)
    return max(grid[index] + step * fraction, 0.0), width


def apply_sum(
    groups: Groups, settings: LearnerSettings, total: np.ndarray, target_counts: np.ndarray
) -> Groups:
    """Set the thresholds for `target_counts`. Group 0 makes up for what the others lack."""
    counts, stds = _decode_sum(groups, settings, total)
    targets = target_counts.astype(np.float64)
    thresholds, widths = np.zeros((2, len(targets)))
    for index in reversed(range(len(targets))):
        thresholds[index], widths[index] = _find_threshold(
            groups.thresholds[index], counts[index], stds[index], targets[index]
        )
        targets[0] += (index > 0) * max(targets[index] - widths[index], 0)
    pick_counts = np.minimum(targets, widths)
    is_resolved = (abs(thresholds - groups.thresholds) < MAX_RESOLVED_CHANGE) & (
        groups.target_counts > 0
    )
    return replace(
        groups,
        thresholds=thresholds,
        rates=pick_counts / (widths + 1e-9),
        target_counts=targets,
        pick_counts=pick_counts,
        is_resolved=is_resolved,
    )
