"""The search for a ranking key above which about `target_count` units lie.

Each histogram covers fewer units than the last, with less noise. A broad histogram charges all
units one small scalar; a narrow one charges only the units that it covers. Noise changes how many
units are picked, never their order, so the search uses as much noise as pacing tolerates: a unit
that exhausts its budget can no longer be counted. See journal/threshold-search.md.
"""

import functools
import math
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace

from fedlabel.core.accounting import NOISE_STD, Purpose, compute_budgets
from fedlabel.core.federation import SECONDS_PER_DAY, Federation
from fedlabel.learning.selection.coordinates import (
    MAX_COORDINATE,
    convert_to_coordinates,
    convert_to_keys,
)
from fedlabel.learning.selection.posterior import Histogram, Posterior, fit_posterior
from fedlabel.learning.selection.tail_curves import OFFSETS, interpolate_curves

MAX_HISTOGRAM_COUNT = 16
ERROR_TO_NOISE_RATIO = 1.9
"""One histogram of the top units usually brings the error within this multiple of its noise."""
_FINEST_STEPS_PER_LIFETIME = 16
_FINEST_STEPS_PER_ROUND = 4
_FIRST_BROAD_PERCENT = 85
_MIN_BROAD_COUNT_TO_NOISE_RATIO = 20
_MAX_OVERSHOOT_FACTOR = 12
_THIRD_HISTOGRAM_ERROR_FACTOR = 1.4
_COVERAGE_PROBABILITY = 0.8
_NON_EMPTY_PROBABILITY = 0.97
_LOG_COUNT_STEP = 0.6
"""The logarithm of the tail count falls by about this much from one edge to the next."""
_SMALL_POOL_NOISE_REDUCTION = 5
_SMALL_POOL_EDGE_STRIDE = 8
_ZERO_SCORE_INTERVAL = (0.0, float(np.finfo(np.float32).smallest_subnormal))
"""Ties at a score of 0 are too narrow to be found by subdivision."""


class HistogramQuery(msgspec.Struct, frozen=True, tag="histogram"):
    """A unit adds `weight` to the bin `[edges[i], edges[i + 1])` of its key, and pays weight^2."""

    edges: np.ndarray
    weight: int
    is_broad: bool


class Observation(msgspec.Struct, frozen=True, array_like=True):
    """An opened histogram in a compact, hashable form."""

    edges: bytes
    """Little-endian uint64 keys. Empty for the first histogram, whose edges can be recomputed."""
    counts: bytes
    """Little-endian float32."""
    noise_std: float


class SearchState(msgspec.Struct, frozen=True):
    """The public state of one round's search."""

    target_count: int = 0
    max_error: float = 0.0
    """The search ends at this root mean square difference between the picks and the target."""
    max_score: float = math.inf
    """A public upper bound on the scores with jitter. A tight one saves histograms."""
    observations: tuple[Observation, ...] = ()
    broad_charge: int = 0
    narrow_charge: int = 0


class _Estimate(NamedTuple):
    coordinate: float
    pick_count: float
    error: float


def compute_round_allowances(federation: Federation) -> tuple[int, int]:
    """Return the most that one round's broad and narrow histograms may charge a unit."""
    budgets = compute_budgets(federation.privacy)
    lifetime_seconds = max(1, federation.privacy.unit_lifetime_days) * SECONDS_PER_DAY
    round_count = math.ceil(lifetime_seconds / federation.timing.round_seconds)
    narrow_allowance = _compute_max_weight(federation) ** 2 * _FINEST_STEPS_PER_ROUND
    return budgets[Purpose.BROAD_SEARCH] // round_count, narrow_allowance


def compute_min_noise_std(federation: Federation) -> float:
    """Return the noise, in units, of a bin of the finest histogram that the budget allows."""
    return _compute_total_noise_std(federation) / _compute_max_weight(federation)


def plan_histogram(state: SearchState, federation: Federation) -> HistogramQuery | None:
    """Return the next histogram, or `None` if the search has ended."""
    broad_allowance, narrow_allowance = compute_round_allowances(federation)
    if not state.observations:
        weight = math.isqrt(broad_allowance * _FIRST_BROAD_PERCENT // 100)
        return HistogramQuery(_create_initial_edges(state.max_score), weight, is_broad=True)
    remaining_charge = narrow_allowance - state.narrow_charge
    if (
        len(state.observations) >= MAX_HISTOGRAM_COUNT
        or remaining_charge < narrow_allowance // 8
        or _is_precise(state, federation)
    ):
        return None
    total_std = _compute_total_noise_std(federation)
    noise_std = max(
        state.max_error / ERROR_TO_NOISE_RATIO, total_std / math.isqrt(remaining_charge)
    )
    if posterior := _get_target_posterior(state):
        row = _find_lowest_row(state, posterior)
        unit_count = posterior.estimate_count(row)
        broad_weight = math.isqrt((broad_allowance - state.broad_charge) // 2)
        if unit_count * broad_weight > _MIN_BROAD_COUNT_TO_NOISE_RATIO * total_std:
            edges = _plan_edges(state, posterior, row, total_std / broad_weight)
            return HistogramQuery(edges, broad_weight, is_broad=True)
        # The total charge of the covered units is about that of the search's last histogram.
        noise_std *= math.sqrt(max(1, unit_count / (state.target_count + 6 * noise_std)))
        edges = _plan_edges(state, posterior, row, noise_std)
    else:
        noise_std = max(noise_std, _get_pool_noise_std(state) / _SMALL_POOL_NOISE_REDUCTION)
        edges = _create_initial_edges(state.max_score, _SMALL_POOL_EDGE_STRIDE)
    return HistogramQuery(edges, max(1, int(total_std / noise_std)), is_broad=False)


def apply_histogram(
    state: SearchState, query: HistogramQuery, noisy_counts: np.ndarray, federation: Federation
) -> SearchState:
    """Return the state after `noisy_counts`: the opened sum divided by `query.weight`."""
    observation = Observation(
        query.edges.astype("<u8").tobytes() if state.observations else b"",
        noisy_counts.astype("<f4").tobytes(),
        _compute_total_noise_std(federation) / query.weight,
    )
    return replace(
        state,
        observations=(*state.observations, observation),
        broad_charge=state.broad_charge + query.is_broad * query.weight**2,
        narrow_charge=state.narrow_charge + (not query.is_broad) * query.weight**2,
    )


def get_threshold(state: SearchState) -> int | None:
    """Return the lowest key to pick, or `None` if it might pick far too many units."""
    estimate = _estimate_threshold(state)
    if estimate.pick_count > _MAX_OVERSHOOT_FACTOR * state.target_count:
        return None
    return int(convert_to_keys(np.array([estimate.coordinate]))[0])


def estimate_pick_count(state: SearchState) -> int:
    """Return the expected number of units at or above the threshold; 0 if none is visible."""
    return round(_estimate_threshold(state).pick_count)


def _compute_max_weight(federation: Federation) -> int:
    budget = compute_budgets(federation.privacy)[Purpose.NARROW_SEARCH]
    return math.isqrt(min(budget // _FINEST_STEPS_PER_LIFETIME, NOISE_STD**2 // 25))


def _compute_total_noise_std(federation: Federation) -> float:
    return NOISE_STD * math.sqrt(len(federation.members) / federation.honest_site_count)


def _compute_limit(max_score: float) -> float:
    """Return a coordinate just above that of `max_score`, whatever its rounding and tie bits."""
    return min(math.asinh(max_score + 3e-7 * abs(max_score) + 1e-30), MAX_COORDINATE + 1)


@functools.lru_cache(maxsize=4)
def _create_initial_edges(max_score: float, stride: int = 1) -> np.ndarray:
    """Return edges that are fine for scores within +-100 and near `max_score`."""
    magnitudes = np.append(np.linspace(0.06, 5.3, 80), np.geomspace(5.6, 60, 8))
    coordinates = np.concatenate([[-MAX_COORDINATE], -magnitudes[::-1], magnitudes])
    if (limit := _compute_limit(max_score)) < MAX_COORDINATE:
        distances = np.geomspace(0.12, 5e-7, 20)
        coordinates = np.append(coordinates[coordinates < limit - 0.16], limit - distances)
    return np.unique(convert_to_keys(np.append(coordinates[::stride], _ZERO_SCORE_INTERVAL)))


@functools.lru_cache(maxsize=MAX_HISTOGRAM_COUNT)
def _decode_histogram(observation: Observation, max_score: float) -> Histogram:
    keys = np.frombuffer(observation.edges, "<u8")
    edges = convert_to_coordinates(keys if len(keys) else _create_initial_edges(max_score))
    counts = np.frombuffer(observation.counts, "<f4").astype(np.float64)
    return Histogram(edges, counts, observation.noise_std)


@functools.lru_cache(maxsize=1)
def _compute_posterior(state: SearchState) -> Posterior | None:
    histograms = [_decode_histogram(item, state.max_score) for item in state.observations]
    return fit_posterior(histograms, state.target_count, _compute_limit(state.max_score))


def _get_pool_noise_std(state: SearchState) -> float:
    """Return the least noise of a histogram that covered all units."""
    histograms = [_decode_histogram(item, state.max_score) for item in state.observations]
    return min(item.noise_std for item in histograms if item.edges[0] <= -MAX_COORDINATE)


def _get_target_posterior(state: SearchState) -> Posterior | None:
    """Return the posterior, or `None` if the histograms show at most `target_count` units."""
    posterior = _compute_posterior(state)
    return posterior if posterior and posterior.estimate_count() > state.target_count else None


@functools.lru_cache(maxsize=1)
def _estimate_threshold(state: SearchState) -> _Estimate:
    """Return the coordinate with `target_count` expected units, or lower if it may have none."""
    posterior = _get_target_posterior(state)
    if posterior is None:
        visible = _compute_posterior(state)
        count = visible.estimate_count() if visible else 0.0
        return _Estimate(-MAX_COORDINATE, count, _get_pool_noise_std(state))
    mean_counts = posterior.tail_counts.mean(axis=1)
    bounds = np.interp([-1.5 * state.target_count, -state.target_count], -mean_counts, OFFSETS)
    row = posterior.find_highest_row(state.target_count / 7, _NON_EMPTY_PROBABILITY)
    offset = np.clip(OFFSETS[[row + 1]], *bounds)
    counts = interpolate_curves(posterior.tail_counts, offset)
    error = math.sqrt(np.mean((counts - state.target_count) ** 2))
    return _Estimate(posterior.axis.convert_to_coordinates(offset)[0], float(counts.mean()), error)


def _is_precise(state: SearchState, federation: Federation) -> bool:
    """Return whether the error is acceptable. A usual search accepts more to end in three steps."""
    is_usual = state.max_error >= ERROR_TO_NOISE_RATIO * compute_min_noise_std(federation)
    factor = _THIRD_HISTOGRAM_ERROR_FACTOR if is_usual and len(state.observations) == 3 else 1
    return _estimate_threshold(state).error <= factor * state.max_error


def _find_lowest_row(state: SearchState, posterior: Posterior) -> int:
    """Return the index in `OFFSETS` from which the next histogram probably covers the target."""
    required_count = state.target_count + 0.3 * state.observations[-1].noise_std
    row = posterior.find_highest_row(required_count, _COVERAGE_PROBABILITY)
    # A start at the base cannot miss a cluster, so it is preferred if it costs little more.
    return 0 if posterior.estimate_count(row) > 0.4 * posterior.estimate_count() else row


def _plan_edges(
    state: SearchState, posterior: Posterior, first_row: int, noise_std: float
) -> np.ndarray:
    """Return keys that are dense wherever some of the likely curves fall steeply."""
    log_counts = np.log(posterior.tail_counts[first_row:] + np.float32(2 * noise_std))
    lengths = np.append(0, np.cumsum(np.sqrt(np.mean(np.diff(log_counts, axis=0) ** 2, axis=1))))
    bin_count = max(2, round(lengths[-1] / _LOG_COUNT_STEP))
    positions = np.linspace(0, lengths[-1], bin_count, endpoint=False)[1:]
    offsets = np.append(OFFSETS[first_row], np.interp(positions, lengths, OFFSETS[first_row:]))
    coordinates = posterior.axis.convert_to_coordinates(offsets)
    if len(state.observations) > 3 and coordinates[0] <= 0 < coordinates[-1]:
        coordinates = np.append(coordinates, _ZERO_SCORE_INTERVAL)
    return np.unique(convert_to_keys(coordinates))
