"""Turns a strategy's scores into pick probabilities with a known sum, in three private sums.

A unit with score s has the weight `min(1, exp((s - t) / SOFTNESS))` under its group's threshold t,
so a threshold above equal scores samples them evenly. The first two sums measure each group's total
weight at coarse and then at fine thresholds. The third measures the total of all probabilities.
A unit pays in proportion to its squared weight, so those that are unlikely to be picked pay little.

An unknown defect may fill several groups. So the second sum also measures the direction that the
picks share, the third counts the picks along it, and those are thinned to the limit of one class.
"""

import math
from enum import IntEnum
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace

from fedlabel.core.contribution import OuterProduct
from fedlabel.learning.interface import LearnerSettings
from fedlabel.learning.training.clustering import create_indicators
from fedlabel.learning.training.subspace import normalize_rows

SOFTNESS = 0.01
"""A sixth of the standard deviation of a cosine at the largest width, so ranks decide."""
COARSE_THRESHOLDS = np.linspace(0, 1.1, 24)
COARSE_SHARE = 0.0004
"""Of the tail budget, for each threshold. It gives a noise of about 80 units."""
FINE_OFFSETS = np.array([0, 0.015, 0.035, 0.06, 0.1, 0.18, 0.4])
FINE_SHARES = np.array([0.002, 0.005, 0.012, 0.02, 0.02, 0.02, 0.02])
"""Fewer units pay for the higher thresholds, whose noise is about 12 units."""
FULL_PRECISION_PICKS = 30
"""A group with fewer picks pays less for its threshold, since its units wait more rounds."""
TOTAL_SHARE = 0.025
"""It gives a noise of about 10 units."""
COUNT_FACTORS = (0.75, 1.4)
"""The total is measured with these multiples of the allocation, and then interpolated."""
RESERVE_SHARE = 0.17
"""A unit with less of its tail budget gets a lower weight, so it can always pay for being counted.
"""
DIRECTION_SHARE = 0.05
FULL_DIRECTION_RATE = 0.12
"""A unit with this pick probability pays that share. 30 picks of a class then exceed the noise."""
ALIGNMENT_STDS = 2.3
MAX_ALIGNMENT_COSINE = 0.45
"""1% of unrelated units lie this far along a direction, or more if there are few features."""


class UnitScores(NamedTuple):
    groups: np.ndarray
    """Indices into the arrays of `Allocation`."""
    scores: np.ndarray
    """From 0 to 1. Each group's highest ones are picked. Differences under `SOFTNESS` are ties."""
    filler_weights: np.ndarray
    """From 0 to 1. Random picks in this proportion make up for what the groups do not supply."""
    directions: np.ndarray
    """Rows of norm 1 or 0, in which a class's units agree and those of a group otherwise do not."""


class Allocation(msgspec.Struct, frozen=True):
    total_count: float
    counts: np.ndarray
    """The number of picks of each group."""
    max_counts: np.ndarray
    """A group may get this many if others have too few units."""
    candidate_counts: np.ndarray = msgspec.field(default_factory=lambda: np.zeros(1))
    """The picks that test each candidate cluster, if any do."""
    min_scores: np.ndarray = msgspec.field(default_factory=lambda: np.zeros(1))
    """Where to look for each group's threshold if it has too few units for the coarse sum."""


class Stage(IntEnum):
    COARSE_THRESHOLDS = 0
    FINE_THRESHOLDS = 1
    PICK_TOTALS = 2
    DONE = 3


class Calibration(msgspec.Struct, frozen=True):
    round_index: int
    allocation: Allocation
    thresholds: np.ndarray
    rates: np.ndarray
    """Both have a row for each group, and a column for each of `COUNT_FACTORS`."""
    mixture: np.ndarray
    """The weights of those columns, and of the last one together with the filler."""
    class_limit: float
    shared_direction: np.ndarray
    aligned_rate: float = 1.0
    """Multiplies the probability of each unit along `shared_direction`."""
    stage: Stage = Stage.COARSE_THRESHOLDS
    filler_rate: float = 0.0
    expected_count: float = 0.0


def start_calibration(round_index: int, allocation: Allocation, class_limit: float) -> Calibration:
    zeros = np.zeros((len(allocation.counts), len(COUNT_FACTORS)))
    mixture = np.zeros(len(COUNT_FACTORS) + 1)
    return Calibration(round_index, allocation, zeros, zeros, mixture, class_limit, np.zeros(0))


def create_calibration() -> Calibration:
    return start_calibration(-1, Allocation(0.0, np.zeros(1), np.zeros(1)), 0.0)


def _get_amplitudes(calibration: Calibration, settings: LearnerSettings) -> np.ndarray:
    """Return what a unit of weight 1 adds to each element of the stage's sum."""
    counts = calibration.allocation.counts[:, None]
    match calibration.stage:
        case Stage.COARSE_THRESHOLDS:
            shares = np.full(len(COARSE_THRESHOLDS), COARSE_SHARE) * (counts > 0)
        case Stage.FINE_THRESHOLDS:
            shares = FINE_SHARES * np.minimum(counts / FULL_PRECISION_PICKS, 1)
        case _:
            shares = np.full((2, len(calibration.mixture)), TOTAL_SHARE)
    return np.asarray(np.sqrt(2 * settings.tail_rho * shares) + 1e-9)


def _compute_weights(differences: np.ndarray) -> np.ndarray:
    return np.asarray(np.exp(np.clip(differences / SOFTNESS, -20, 0)))


def _compute_availability(remaining_rho: np.ndarray, settings: LearnerSettings) -> np.ndarray:
    shares = remaining_rho[:, None] / (RESERVE_SHARE * settings.tail_rho)
    return np.asarray(np.sqrt(np.clip(shares, 0, 1)))


def _find_aligned(calibration: Calibration, units: UnitScores) -> np.ndarray:
    min_cosine = min(ALIGNMENT_STDS / math.sqrt(units.directions.shape[1]), MAX_ALIGNMENT_COSINE)
    return np.asarray(units.directions @ calibration.shared_direction > min_cosine)


def _get_coarse_targets(allocation: Allocation, settings: LearnerSettings) -> np.ndarray:
    """Return the number of each group's units that the fine thresholds must cover."""
    count_std = settings.noise_std / math.sqrt(2 * settings.tail_rho * COARSE_SHARE)
    return np.asarray(2 * allocation.counts + 3 * count_std)


def _compute_probability_columns(calibration: Calibration, units: UnitScores) -> np.ndarray:
    weights = _compute_weights(units.scores[:, None] - calibration.thresholds[units.groups])
    columns = weights * calibration.rates[units.groups]
    filled = np.minimum(columns[:, -1] + calibration.filler_rate * units.filler_weights, 1)
    return np.column_stack([columns, filled])


def compute_probabilities(
    calibration: Calibration,
    settings: LearnerSettings,
    units: UnitScores,
    remaining_rho: np.ndarray,
) -> np.ndarray:
    availability = _compute_availability(remaining_rho, settings)
    columns = availability * _compute_probability_columns(calibration, units)
    columns[_find_aligned(calibration, units)] *= calibration.aligned_rate
    return np.asarray(np.minimum(columns @ calibration.mixture, 1))


def compute_vectors(
    calibration: Calibration,
    settings: LearnerSettings,
    units: UnitScores,
    remaining_rho: np.ndarray,
) -> list[OuterProduct]:
    amplitudes = _get_amplitudes(calibration, settings)
    availability = _compute_availability(remaining_rho, settings)
    if calibration.stage == Stage.PICK_TOTALS:
        columns = _compute_probability_columns(calibration, units)
        kinds = np.hstack([availability, availability * _find_aligned(calibration, units)[:, None]])
        return [OuterProduct(kinds, amplitudes[0] * columns)]
    weights = _compute_weights(units.scores[:, None] - _get_grid(calibration)[units.groups])
    indicators = create_indicators(units.groups, availability[:, 0], len(amplitudes))
    blocks = [OuterProduct(indicators, (amplitudes[units.groups] * weights).astype(np.float32))]
    if calibration.stage == Stage.COARSE_THRESHOLDS:
        amplitude = math.sqrt(2 * settings.tail_rho * COARSE_SHARE)
        blocks.append(OuterProduct(availability, amplitude * units.filler_weights[:, None]))
    else:
        allocation = calibration.allocation
        rates = allocation.counts / _get_coarse_targets(allocation, settings)
        factors = np.minimum(rates / FULL_DIRECTION_RATE, 1)[units.groups, None] * weights[:, :1]
        share = DIRECTION_SHARE * (calibration.class_limit < allocation.total_count)
        amplitude = math.sqrt(2 * settings.tail_rho * share)
        blocks.append(OuterProduct(amplitude * availability * factors, units.directions))
    return blocks


def _get_grid(calibration: Calibration) -> np.ndarray:
    """Return the ascending thresholds at which the stage measures each group."""
    if calibration.stage == Stage.COARSE_THRESHOLDS:
        return np.tile(COARSE_THRESHOLDS, (len(calibration.thresholds), 1))
    return np.asarray(calibration.thresholds[:, :1] + FINE_OFFSETS)


def _find_thresholds(grid: np.ndarray, counts: np.ndarray, targets: np.ndarray) -> np.ndarray:
    """Return where each row of `counts` first falls to its target, interpolating logarithms."""
    grid = np.column_stack([grid, grid[:, -1] + 20 * SOFTNESS])
    counts = np.column_stack([counts, np.full(len(counts), -np.inf)])
    rows = np.arange(len(counts))
    upper = np.maximum(np.argmax(counts < targets[:, None], axis=1), 1)
    step = grid[rows, upper] - grid[rows, upper - 1]
    start = np.maximum(counts[rows, upper - 1], targets)
    # No total falls faster than a single weight does.
    end = np.clip(counts[rows, upper], start * np.exp(-step / SOFTNESS), 0.999 * start)
    fractions = np.minimum(np.log(start / targets) / np.log(start / end), 1)
    return np.asarray(grid[rows, upper - 1] + step * fractions)


def apply_sum(
    calibration: Calibration, settings: LearnerSettings, total: np.ndarray
) -> Calibration:
    allocation, grid = calibration.allocation, _get_grid(calibration)
    amplitudes = _get_amplitudes(calibration, settings)
    counts = total[: amplitudes.size].reshape(amplitudes.shape) / amplitudes
    count_stds = settings.noise_std / amplitudes[:, -1]
    stage, calibration = calibration.stage, replace(calibration, stage=Stage(calibration.stage + 1))
    if stage == Stage.COARSE_THRESHOLDS:
        lowest = _find_thresholds(grid, counts, _get_coarse_targets(allocation, settings))
        amplitude = math.sqrt(2 * settings.tail_rho * COARSE_SHARE)
        filler_count = max((total[-1] - 2 * settings.noise_std) / amplitude, 1)
        filler_rate = 2 * (allocation.total_count + FULL_PRECISION_PICKS) / filler_count
        return replace(
            calibration,
            thresholds=np.maximum(lowest, allocation.min_scores)[:, None],
            filler_rate=float(filler_rate),
        )
    if stage == Stage.FINE_THRESHOLDS:
        picks = np.minimum(np.outer(COUNT_FACTORS, allocation.counts), allocation.max_counts)
        # Fewer picks than the noise can resolve are a sample of a larger number of units.
        widths = np.maximum(picks, 2 * count_stds)
        thresholds = np.column_stack([_find_thresholds(grid, counts, row) for row in widths])
        direction = normalize_rows(total[None, amplitudes.size :])[0].astype(np.float32)
        return replace(
            calibration, thresholds=thresholds, rates=(picks / widths).T, shared_direction=direction
        )
    aligned_count = counts[1, 1:].mean() + count_stds[1] / 2
    is_limited = calibration.class_limit < min(allocation.total_count, aligned_count)
    aligned_rate = calibration.class_limit / aligned_count if is_limited else 1
    totals = counts[0] - (1 - aligned_rate) * counts[1]
    # The totals cannot decrease. Either envelope of the noisy ones alone would be biased.
    totals = (np.maximum.accumulate(totals) + np.minimum.accumulate(totals[::-1])[::-1]) / 2
    totals = np.append(0, np.maximum(totals, 0)) + 1e-3 * np.arange(len(totals) + 1)
    expected_count = min(allocation.total_count, totals[-1])
    mixture = [np.interp(expected_count, totals, row) for row in np.eye(len(totals))[1:]]
    return replace(
        calibration,
        mixture=np.array(mixture),
        aligned_rate=float(aligned_rate),
        expected_count=float(expected_count),
    )
