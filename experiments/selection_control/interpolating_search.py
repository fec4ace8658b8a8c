"""The rejected threshold search, which interpolates one estimate of the tail counts."""

import math

import msgspec
import numpy as np
from msgspec.structs import replace

from experiments.selection_control.tail_curve import (
    MAX_DENSE_BIN_COUNT,
    TailCurve,
    find_knot,
    has_single_peak,
    interpolate_coordinates,
    update_curve,
)
from fedlabel.core.accounting import NOISE_STD, Purpose, compute_budgets
from fedlabel.core.federation import SECONDS_PER_DAY, Federation
from fedlabel.learning.selection.coordinates import (
    MAX_COORDINATE,
    convert_to_coordinates,
    convert_to_keys,
)
from fedlabel.learning.selection.threshold import HistogramQuery

MAX_HISTOGRAM_COUNT = 14

# Noise: a narrow histogram's standard deviation is a fraction of the units that it covers, down to
# a final value that depends on the target and on the narrow budget.
_COUNT_TO_NOISE_RATIO = 16
_TARGET_TO_NOISE_RATIO = 8
_FINAL_VARIANCE_PER_PICK = 4
_FINEST_STEPS_PER_LIFETIME = 32
_FINEST_STEPS_PER_ROUND = 3

# Edges: a histogram covers the target plus this many standard deviations of the previous one.
_COVERAGE_STDS = 2.5
_EDGE_COUNT_RATIO = 1.8
"""Of the expected counts above consecutive edges."""
_CROWDED_FACTOR = 12
"""An interval with this many times the required units is subdivided evenly."""
_SUBDIVISION_BIN_COUNTS = (64, 64, 128, 512)
"""By `SearchState.single_peak_count`: tied scores need about 20 more bits of resolution."""

_MAX_OVERSHOOT_FACTOR = 8


def _create_prior_curve() -> TailCurve:
    """Return the guess for a pool that is too small to show in a broad histogram."""
    return TailCurve(
        np.array([-MAX_COORDINATE, -4.0, 4.0, 8.0]), np.array([2400.0, 1800.0, 150.0, 0.1])
    )


class SearchState(msgspec.Struct, frozen=True):
    """The public state of one round's search."""

    target_count: int = 0
    curve: TailCurve = msgspec.field(default_factory=_create_prior_curve)
    histogram_count: int = 0
    broad_charge: int = 0
    narrow_charge: int = 0
    noise_std: float = 0.0
    """Of a bin of the last histogram."""
    single_peak_count: int = 0
    """The number of consecutive histograms with all units in one bin, which suggests ties."""
    is_converged: bool = False


def compute_round_allowances(federation: Federation) -> tuple[int, int]:
    """Return the most that one round's broad and narrow histograms may charge a unit."""
    budgets = compute_budgets(federation.privacy)
    lifetime_seconds = max(1, federation.privacy.unit_lifetime_days) * SECONDS_PER_DAY
    round_count = math.ceil(lifetime_seconds / federation.timing.round_seconds)
    finest_charge = budgets[Purpose.NARROW_SEARCH] // _FINEST_STEPS_PER_LIFETIME
    return budgets[Purpose.BROAD_SEARCH] // round_count, finest_charge * _FINEST_STEPS_PER_ROUND


def start_search(target_count: int) -> SearchState:
    return SearchState(target_count)


def plan_histogram(state: SearchState, federation: Federation) -> HistogramQuery | None:
    """Return the next histogram, or `None` if the search has ended."""
    if state.is_converged or state.histogram_count >= MAX_HISTOGRAM_COUNT:
        return None
    broad_allowance, narrow_allowance = compute_round_allowances(federation)
    broad_weight = math.isqrt((broad_allowance - state.broad_charge) * 3 // 5)
    if state.histogram_count == 0:
        return HistogramQuery(_INITIAL_EDGES, broad_weight, is_broad=True)

    edges, unit_count = _choose_edges(state, federation)
    is_subdivision = len(edges) > MAX_DENSE_BIN_COUNT
    noise_std = _choose_noise_std(state, unit_count, federation)
    weight = max(1, int(_compute_total_noise_std(federation) / noise_std))
    if is_subdivision and weight <= broad_weight:
        # The units may spread over all bins, so spend more than a narrow histogram would.
        return HistogramQuery(edges, min(broad_weight, len(edges) * weight), True)
    if state.narrow_charge + weight**2 > narrow_allowance:
        return None
    return HistogramQuery(edges, weight, is_broad=False)


def apply_histogram(
    state: SearchState, query: HistogramQuery, noisy_counts: np.ndarray, federation: Federation
) -> SearchState:
    """Return the state after `noisy_counts`: the opened sum divided by `query.weight`."""
    noise_std = _compute_total_noise_std(federation) / query.weight
    edges = convert_to_coordinates(query.edges)
    is_concentrated = has_single_peak(noisy_counts, noise_std)
    state = replace(
        state,
        curve=update_curve(state.curve, edges, noisy_counts, noise_std),
        histogram_count=state.histogram_count + 1,
        broad_charge=state.broad_charge + query.is_broad * query.weight**2,
        narrow_charge=state.narrow_charge + (not query.is_broad) * query.weight**2,
        noise_std=noise_std,
        single_peak_count=state.single_peak_count + 1 if is_concentrated else 0,
    )
    is_precise = noise_std <= 1.3 * _choose_noise_std(state, 0, federation)
    is_dense = len(edges) <= MAX_DENSE_BIN_COUNT
    return replace(
        state, is_converged=is_precise and is_dense and _is_target_resolved(state, edges)
    )


def get_threshold(state: SearchState) -> int | None:
    """Return the lowest key to pick, or `None` if the search failed."""
    bracket_count = state.curve.counts[find_knot(state.curve, state.target_count)]
    max_count = _MAX_OVERSHOOT_FACTOR * state.target_count
    if not state.is_converged and bracket_count + state.noise_std > max_count:
        return None
    coordinates = interpolate_coordinates(state.curve, np.array([state.target_count]))
    return int(convert_to_keys(coordinates)[0])


def estimate_pick_count(state: SearchState) -> int:
    """Return the expected number of units at or above the threshold."""
    return min(state.target_count, int(state.curve.counts[0]))


def _is_target_resolved(state: SearchState, edges: np.ndarray) -> bool:
    """Return whether interpolation between the last histogram's `edges` can find the target."""
    counts = state.curve.counts[np.searchsorted(state.curve.coordinates, edges)]
    if np.abs(counts - state.target_count).min() <= 0.8 * state.noise_std:
        return True
    if counts[0] < state.target_count:
        return bool(edges[0] <= -MAX_COORDINATE)
    # An edge with no units above it says nothing about where the scores end.
    return bool(np.any((counts < state.target_count) & (counts > state.noise_std)))


def _compute_total_noise_std(federation: Federation) -> float:
    return NOISE_STD * math.sqrt(len(federation.members) / federation.honest_site_count)


def _choose_noise_std(state: SearchState, unit_count: float, federation: Federation) -> float:
    """Return the noise, in units, of a narrow histogram that covers `unit_count` units."""
    _, narrow_allowance = compute_round_allowances(federation)
    max_weight = math.isqrt(narrow_allowance // _FINEST_STEPS_PER_ROUND)
    return max(
        _compute_total_noise_std(federation) / max_weight,
        math.sqrt(_FINAL_VARIANCE_PER_PICK * state.target_count),
        state.target_count / _TARGET_TO_NOISE_RATIO,
        unit_count / _COUNT_TO_NOISE_RATIO,
    )


def _choose_edges(state: SearchState, federation: Federation) -> tuple[np.ndarray, float]:
    """Return the edges of the next histogram, and the number of units that it should cover."""
    curve = state.curve
    required_count = state.target_count + _COVERAGE_STDS * state.noise_std
    start = find_knot(curve, required_count)
    unit_count = float(curve.counts[start])
    is_crowded = unit_count > _CROWDED_FACTOR * required_count
    if is_crowded or state.single_peak_count > 1:
        index = start + int(np.diff(curve.counts[start:], append=0).argmin())
        interval = curve.coordinates[index : index + 2]
        bin_count = _SUBDIVISION_BIN_COUNTS[min(state.single_peak_count, 3)]
        coordinates = np.linspace(interval[0], interval[-1], bin_count)
    else:
        # Start between the measured knot and the interpolated position of `required_count`.
        unit_count = min(unit_count, required_count * (unit_count / required_count) ** 0.4)
        noise_std = _choose_noise_std(state, unit_count, federation)
        top_count = min(max(state.target_count, 1.3 * noise_std), unit_count / 2)
        bin_count = 1 + math.ceil(math.log(unit_count / top_count, _EDGE_COUNT_RATIO))
        coordinates = interpolate_coordinates(curve, np.geomspace(unit_count, top_count, bin_count))
    return np.unique(convert_to_keys(coordinates)), unit_count


def _create_initial_edges() -> np.ndarray:
    """Return edges that are fine for scores within +-100, and isolate ties at a score of 0."""
    smallest_score = float(np.finfo(np.float32).smallest_subnormal)
    magnitudes = np.concatenate(
        [
            np.geomspace(1e-36, 1e-9, 10),
            np.geomspace(1e-7, 0.02, 10),
            np.linspace(0.06, 5.3, 88),
            np.geomspace(5.6, 60, 12),
        ]
    )
    coordinates = np.concatenate([[-MAX_COORDINATE, 0, smallest_score], magnitudes, -magnitudes])
    return np.unique(convert_to_keys(coordinates))


_INITIAL_EDGES = _create_initial_edges()
