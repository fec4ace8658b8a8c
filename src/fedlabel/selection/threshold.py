"""The search for a ranking key above which about `target_count` units lie.

Each histogram covers fewer units than the last, with less noise. A broad histogram charges all
units one small scalar; a narrow one charges only the units that it covers. Noise changes how many
units are picked, never their order, so the search uses as much noise as pacing tolerates: a unit
that exhausts its budget can no longer be picked. See journal/threshold-search.md.
"""

import math

import msgspec
import numpy as np
from msgspec.structs import replace

from fedlabel.clock import SECONDS_PER_DAY
from fedlabel.federation import Federation
from fedlabel.privacy.accounting import NOISE_STD, Purpose, compute_budgets
from fedlabel.selection.tail_curve import (
    MAX_COORDINATE,
    MAX_DENSE_BIN_COUNT,
    TailCurve,
    convert_to_coordinates,
    convert_to_keys,
    find_knot,
    interpolate_coordinates,
    update_curve,
)

MAX_HISTOGRAM_COUNT = 12
_MAX_NARROW_UNIT_COUNT = 8000
_SUBDIVISION_BIN_COUNT = 128
_COUNT_TO_NOISE_RATIO = 20
"""Of the units that a histogram covers to the standard deviation of its noise."""
_TARGET_TO_NOISE_RATIO = 8
_COVERAGE_STDS = 2.0
_FINEST_STEPS_PER_LIFETIME = 32
_FINEST_STEPS_PER_ROUND = 4


class HistogramQuery(msgspec.Struct, frozen=True, tag="histogram"):
    """A unit adds `weight` to the bin `[edges[i], edges[i + 1])` of its key, and pays weight^2."""

    edges: np.ndarray
    weight: int
    is_broad: bool


def _create_prior_curve() -> TailCurve:
    """Return the guess for a pool that is too small to show in a broad histogram."""
    return TailCurve(
        np.array([-MAX_COORDINATE, -4.0, 4.0, 8.0]), np.array([1000.0, 700.0, 60.0, 0.1])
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
    is_concentrated: bool = False
    """Whether one bin of the last histogram held nearly all units near the threshold."""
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
    broad_weight = max(1, math.isqrt((broad_allowance - state.broad_charge) // 2))
    if state.histogram_count == 0:
        return HistogramQuery(_INITIAL_EDGES, broad_weight, is_broad=True)

    total_std = _compute_total_noise_std(federation)
    start = find_knot(state.curve, state.target_count * 1.3 + _COVERAGE_STDS * state.noise_std)
    unit_count = float(state.curve.counts[start])
    if unit_count > max(
        _MAX_NARROW_UNIT_COUNT, 4 * state.target_count, 16 * total_std / broad_weight
    ):
        return HistogramQuery(_subdivide_interval(state, start), broad_weight, is_broad=True)

    noise_std = max(unit_count / _COUNT_TO_NOISE_RATIO, _compute_final_std(state, federation))
    if state.is_concentrated:
        noise_std = max(noise_std, unit_count / 10)
        edges = _subdivide_interval(state, start)
    else:
        edges = _compute_quantile_edges(state, start, noise_std)
    weight = max(1, int(total_std / noise_std))
    if state.narrow_charge + weight**2 > narrow_allowance:
        return None
    return HistogramQuery(edges, weight, is_broad=False)


def apply_histogram(
    state: SearchState, query: HistogramQuery, noisy_counts: np.ndarray, federation: Federation
) -> SearchState:
    """Return the state after `noisy_counts`: the opened sum divided by `query.weight`."""
    noise_std = _compute_total_noise_std(federation) / query.weight
    edges = convert_to_coordinates(query.edges)
    curve = update_curve(state.curve, edges, noisy_counts, noise_std)
    peak = float(noisy_counts[:-1].max(initial=0))
    total = float(np.interp(edges[0], curve.coordinates, curve.counts))
    state = replace(
        state,
        curve=curve,
        histogram_count=state.histogram_count + 1,
        broad_charge=state.broad_charge + query.is_broad * query.weight**2,
        narrow_charge=state.narrow_charge + (not query.is_broad) * query.weight**2,
        noise_std=noise_std,
        is_concentrated=bool(
            peak > 7 * noise_std
            and np.count_nonzero(noisy_counts > (2.5 if len(edges) <= 16 else 4) * noise_std) == 1
        ),
    )
    is_precise = noise_std <= 1.25 * _compute_final_std(state, federation)
    is_dense = len(edges) <= MAX_DENSE_BIN_COUNT
    is_covered = query.edges[0] == 0 or total >= state.target_count
    return replace(
        state, is_converged=bool(is_precise and is_dense and is_covered and _is_bracketed(state, 2))
    )


def get_threshold(state: SearchState) -> int | None:
    """Return the lowest key to pick, or `None` if the search failed."""
    if state.histogram_count == 0 or not _is_bracketed(state, 8):
        return None
    coordinates = interpolate_coordinates(state.curve, np.array([state.target_count]))
    return int(convert_to_keys(coordinates)[0])


def estimate_pick_count(state: SearchState) -> int:
    """Return the expected number of units at or above the threshold."""
    return min(state.target_count, int(state.curve.counts[0]))


def _is_bracketed(state: SearchState, tolerance: float) -> bool:
    count = state.curve.counts[find_knot(state.curve, state.target_count)]
    return bool(
        count <= tolerance * (state.target_count + min(state.noise_std, state.target_count))
    )


def _compute_total_noise_std(federation: Federation) -> float:
    return NOISE_STD * math.sqrt(len(federation.members) / federation.honest_site_count)


def _compute_final_std(state: SearchState, federation: Federation) -> float:
    """Return the noise, in units, of the histogram that ends the search."""
    _, narrow_allowance = compute_round_allowances(federation)
    max_weight = math.isqrt(narrow_allowance // _FINEST_STEPS_PER_ROUND)
    min_std = _compute_total_noise_std(federation) / max_weight
    return max(min_std, state.target_count / _TARGET_TO_NOISE_RATIO)


def _subdivide_interval(state: SearchState, start: int) -> np.ndarray:
    """Return evenly spaced edges over the most populated interval from knot `start` up."""
    index = start + int(np.diff(state.curve.counts[start:], append=0).argmin())
    interval = state.curve.coordinates[index : index + 2]
    coordinates = np.linspace(interval[0], interval[-1], _SUBDIVISION_BIN_COUNT)
    return np.unique(convert_to_keys(coordinates))


def _compute_quantile_edges(state: SearchState, start: int, noise_std: float) -> np.ndarray:
    """Return edges from knot `start` up, at which the expected count about halves."""
    unit_count = state.curve.counts[start]
    top_count = min(max(0.8 * state.target_count, 1.5 * noise_std), unit_count / 2)
    bin_count = min(1 + math.ceil(math.log2(unit_count / top_count)), MAX_DENSE_BIN_COUNT)
    counts = np.geomspace(unit_count, top_count, bin_count)
    coordinates = interpolate_coordinates(state.curve, counts)
    coordinates[0] = state.curve.coordinates[start]
    return np.unique(convert_to_keys(coordinates))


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
