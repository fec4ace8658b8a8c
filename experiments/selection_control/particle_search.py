"""The rejected threshold search with a particle filter: twice the histograms of the adopted one."""

import functools
import math

import msgspec
import numpy as np

from experiments.selection_control.particle_posterior import (
    Histogram,
    Posterior,
    compute_noise_bound,
    create_prior,
    find_occupied_edge,
    restart_posterior,
    update_posterior,
)
from fedlabel.core.federation import Federation
from fedlabel.learning.selection.coordinates import (
    MAX_COORDINATE,
    convert_to_coordinates,
    convert_to_keys,
)
from fedlabel.learning.selection.threshold import (
    HistogramQuery,
    Observation,
    _compute_max_weight,
    _compute_total_noise_std,
    compute_min_noise_std,
    compute_round_allowances,
)

MAX_HISTOGRAM_COUNT = 16
_COUNT_TO_NOISE_RATIO = 12
"""Of the units that a narrow histogram covers to the standard deviation of its noise."""
_SUBDIVISION_COUNT_TO_NOISE_RATIO = 40
_MAX_NOISE_REDUCTION = 5
_CROWDED_FACTOR = 12
"""A cell with this many times the units that the next histogram needs is subdivided evenly."""
_SUBDIVISION_BIN_COUNT = 96
_MAX_REFINEMENT_BIN_COUNT = 5
_MAX_OVERSHOOT_FACTOR = 12
_MAX_CAUTIOUS_FACTOR = 1.5
_MAX_ERROR_STDS = 1.3
_VERIFIABLE_STDS = 2.4
"""A smaller target, in standard deviations of the finest histogram, is lost in the noise."""


class SearchState(msgspec.Struct, frozen=True):
    """The public state of one round's search."""

    target_count: int = 0
    observations: tuple[Observation, ...] = ()
    broad_charge: int = 0
    narrow_charge: int = 0
    min_noise_std: float = 0.0


def start_search(target_count: int) -> SearchState:
    return SearchState(target_count)


def plan_histogram(state: SearchState, federation: Federation) -> HistogramQuery | None:
    """Return the next histogram, or `None` if the search has ended."""
    broad_allowance, narrow_allowance = compute_round_allowances(federation)
    broad_weight = math.isqrt((broad_allowance - state.broad_charge) * 3 // 5)
    if not state.observations:
        return HistogramQuery(_INITIAL_EDGES, broad_weight, is_broad=True)
    total_std = _compute_total_noise_std(federation)
    max_weight = _compute_max_weight(federation)
    if len(state.observations) >= MAX_HISTOGRAM_COUNT or _is_precise(state):
        return None
    subdivision = _plan_subdivision(state)
    coordinates, unit_count = subdivision or _plan_bisection(state) or _plan_refinement(state)
    edges = np.unique(convert_to_keys(coordinates))
    ratio = _SUBDIVISION_COUNT_TO_NOISE_RATIO if subdivision else _COUNT_TO_NOISE_RATIO
    weight = min(max_weight, math.ceil(total_std * ratio / max(1, unit_count)))
    # A wrong posterior must not cause a large charge to many units.
    weight = min(
        weight, math.ceil(_MAX_NOISE_REDUCTION * total_std / state.observations[-1].noise_std)
    )
    if weight <= broad_weight:
        return HistogramQuery(edges, min(broad_weight, len(edges) * weight), is_broad=True)
    if state.narrow_charge + weight**2 > narrow_allowance:
        return None
    return HistogramQuery(edges, weight, is_broad=False)


def apply_histogram(
    state: SearchState, query: HistogramQuery, noisy_counts: np.ndarray, federation: Federation
) -> SearchState:
    """Return the state after `noisy_counts`: the opened sum divided by `query.weight`."""
    observation = Observation(
        query.edges.astype("<u8").tobytes() if state.observations else b"",
        noisy_counts.astype("<f4").tobytes(),
        _compute_total_noise_std(federation) / query.weight,
    )
    return SearchState(
        state.target_count,
        (*state.observations, observation),
        state.broad_charge + query.is_broad * query.weight**2,
        state.narrow_charge + (not query.is_broad) * query.weight**2,
        compute_min_noise_std(federation),
    )


def get_threshold(state: SearchState) -> int | None:
    """Return the lowest key to pick, or `None` if it might pick far too many units."""
    coordinate, counts = _choose_threshold(state)
    if counts.mean() > _MAX_OVERSHOOT_FACTOR * state.target_count:
        return None
    return int(convert_to_keys(np.array([coordinate]))[0])


def estimate_pick_count(state: SearchState) -> int:
    """Return the expected number of units at or above the threshold."""
    return round(float(_choose_threshold(state)[1].mean()))


@functools.lru_cache(maxsize=MAX_HISTOGRAM_COUNT)
def _decode_histogram(observation: Observation) -> Histogram:
    keys = np.frombuffer(observation.edges, "<u8") if observation.edges else _INITIAL_EDGES
    counts = np.frombuffer(observation.counts, "<f4").astype(np.float64)
    return Histogram(convert_to_coordinates(keys), counts, observation.noise_std)


@functools.lru_cache(maxsize=4)
def _compute_posterior(observations: tuple[Observation, ...], target_count: int) -> Posterior:
    histogram = _decode_histogram(observations[-1])
    generator = np.random.default_rng(len(observations))
    prior = _compute_posterior(observations[:-1], target_count) if observations[:-1] else None
    if prior and len(histogram.edges) <= _MAX_REFINEMENT_BIN_COUNT:
        return update_posterior(prior, histogram, generator)
    posterior = restart_posterior(prior, histogram, 4 * target_count, generator)
    return posterior or prior or create_prior(40 * histogram.noise_std, generator)


def _find_highest_occupied_edge(state: SearchState) -> float:
    return max(find_occupied_edge(_decode_histogram(item)) for item in state.observations)


def _compute_losses(counts: np.ndarray, target_count: int) -> np.ndarray:
    """Return the mean Poisson deviance over particles: about half the squared relative error."""
    ratios = (counts + 0.1) / target_count
    losses: np.ndarray = (ratios - 1 - np.log(ratios)).mean(axis=0)
    return losses


@functools.lru_cache(maxsize=1)
def _choose_threshold(state: SearchState) -> tuple[float, np.ndarray]:
    """Return the coordinate of least expected loss, and each particle's count above it."""
    posterior = _compute_posterior(state.observations, state.target_count)
    thresholds = np.sort(posterior.find_coordinates(state.target_count))
    candidates = thresholds[:: len(thresholds) // 16]
    if state.target_count >= _VERIFIABLE_STDS * state.min_noise_std:
        # No particle may have guessed where the scores end, so stay where units were observed.
        # In a small pool that can be the lowest edge, so limit the overshoot that it may cause.
        floor = np.median(posterior.find_coordinates(_MAX_CAUTIOUS_FACTOR * state.target_count))
        candidates = np.minimum(candidates, max(float(floor), _find_highest_occupied_edge(state)))
    counts = posterior.count_above(candidates)
    index = _compute_losses(counts, state.target_count).argmin()
    return float(candidates[index]), counts[:, index]


def _is_precise(state: SearchState) -> bool:
    """Return whether another histogram could barely reduce the error in the number of picks."""
    coordinate, counts = _choose_threshold(state)
    expected_count: float = state.target_count
    if coordinate <= -MAX_COORDINATE:
        expected_count = min(expected_count, counts.mean())
    error = math.sqrt(np.mean((counts - expected_count) ** 2))
    return error <= max(_MAX_ERROR_STDS * state.min_noise_std, state.target_count / 8)


def _has_single_peak(observation: Observation, target_count: int) -> bool:
    """Return whether one bin holds all units, and clearly more than `target_count`."""
    histogram = _decode_histogram(observation)
    counts = histogram.counts[histogram.counts > compute_noise_bound(histogram)]
    return len(counts) == 1 and bool(counts[0] > target_count + 6 * histogram.noise_std)


def _plan_subdivision(state: SearchState) -> tuple[np.ndarray, float] | None:
    """Return even edges over a crowded cell at the top, and the units that they cover."""
    posterior = _compute_posterior(state.observations, state.target_count)
    last = _decode_histogram(state.observations[-1])
    if last.counts.max() < 2 * compute_noise_bound(last):
        return None
    required_count = state.target_count + 3 * last.noise_std
    tails = np.cumsum(posterior.masses.mean(axis=0)[::-1])[::-1]
    cell = np.count_nonzero(tails > required_count) - 1
    is_tied = all(_has_single_peak(item, state.target_count) for item in state.observations[-2:])
    if cell < 0 or not (is_tied or tails[cell] > _CROWDED_FACTOR * required_count):
        return None
    start, end = np.append(posterior.edges, MAX_COORDINATE)[cell : cell + 2]
    coordinates = np.linspace(start, end, _SUBDIVISION_BIN_COUNT)
    if start <= 0 < end:
        coordinates = np.append(coordinates, _ZERO_SCORE_INTERVAL)
    return coordinates, float(tails[cell])


def _plan_bisection(state: SearchState) -> tuple[np.ndarray, float] | None:
    """After two histograms that missed all units, divide the gap between them and known units."""
    start = _find_highest_occupied_edge(state)
    end = min(_decode_histogram(item).edges[0] for item in state.observations[-2:])
    if not -MAX_COORDINATE < start < end:
        return None
    coordinates = np.linspace(start, end, _MAX_REFINEMENT_BIN_COUNT, endpoint=False)
    posterior = _compute_posterior(state.observations, state.target_count)
    return coordinates, float(posterior.count_above(coordinates[:1]).mean())


def _plan_refinement(state: SearchState) -> tuple[np.ndarray, float]:
    """Return a few edges around the likely threshold, and the units that they cover."""
    posterior = _compute_posterior(state.observations, state.target_count)

    def find_quantiles(count: float, quantiles: tuple[float, ...]) -> np.ndarray:
        coordinates: np.ndarray = np.sort(posterior.find_coordinates(count))
        return coordinates[[int(quantile * len(coordinates)) for quantile in quantiles]]

    lowest = find_quantiles(state.target_count + 1.2 * state.observations[-1].noise_std, (0.15,))
    unit_count = float(np.sqrt(np.mean(posterior.count_above(lowest) ** 2)))
    top_count = max(state.target_count, 1.3 * unit_count / _COUNT_TO_NOISE_RATIO)
    coordinates = [lowest, find_quantiles(top_count, (0.4, 0.85))]
    if unit_count > 4 * top_count:
        coordinates.append(find_quantiles(math.sqrt(unit_count * top_count), (0.5,)))
    return np.maximum(np.concatenate(coordinates), lowest), unit_count


def _create_initial_edges() -> np.ndarray:
    """Return edges that are fine for scores within +-100, and isolate ties at a score of 0."""
    magnitudes = np.append(np.linspace(0.06, 5.3, 80), np.geomspace(5.6, 60, 8))
    coordinates = np.concatenate([[-MAX_COORDINATE], _ZERO_SCORE_INTERVAL, magnitudes, -magnitudes])
    return np.unique(convert_to_keys(coordinates))


_ZERO_SCORE_INTERVAL = (0.0, float(np.finfo(np.float32).smallest_subnormal))
_INITIAL_EDGES = _create_initial_edges()
