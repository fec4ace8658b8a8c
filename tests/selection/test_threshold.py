import numpy as np
import pytest
from hypothesis import given, settings, strategies
from scipy import stats

from fedlabel.core import codec
from fedlabel.core.accounting import NOISE_STD
from fedlabel.core.noise import SeededNoise
from fedlabel.learning.model.ranking import key_to_score
from fedlabel.learning.selection import threshold
from fedlabel.learning.selection.coordinates import convert_to_coordinates, convert_to_keys
from tests.support.selection_model import (
    SCORE_DISTRIBUTIONS,
    create_federation,
    create_search_state,
    create_sorted_keys,
    run_search,
)

FEDERATION = create_federation()


def run_searches(distribution, unit_count, target_count=42, federation=FEDERATION, run_count=5):
    keys = create_sorted_keys(distribution, unit_count, seed=0)
    state = create_search_state(target_count, federation)
    return [run_search(keys, state, federation, SeededNoise(i)) for i in range(run_count)]


@pytest.mark.parametrize("distribution", sorted(SCORE_DISTRIBUTIONS.keys() - {"saturated"}))
@pytest.mark.parametrize("unit_count", [900, 200_000])
def test_search_picks_about_the_target(distribution, unit_count):
    counts = [result.pick_count or 0 for result in run_searches(distribution, unit_count)]
    assert 21 <= np.median(counts) <= 84


@pytest.mark.parametrize("unit_count", [0, 1, 20])
def test_pool_below_the_target_is_picked_whole(unit_count):
    assert {result.pick_count for result in run_searches("normal", unit_count)} == {unit_count}


@pytest.mark.parametrize(
    ("site_count", "epsilon", "target_count"), [(3, 0.1, 8), (32, 2, 100), (9, 1000, 20_000)]
)
@pytest.mark.parametrize("distribution", ["saturated", "tied", "heavy_tail"])
def test_queries_stay_within_the_allowances(distribution, site_count, epsilon, target_count):
    federation = create_federation(site_count, epsilon=epsilon)
    broad_allowance, narrow_allowance = threshold.compute_round_allowances(federation)
    for _, _, queries in run_searches(distribution, 100_000, target_count, federation, 2):
        assert len(queries) <= threshold.MAX_HISTOGRAM_COUNT
        assert all(query.weight > 0 for query in queries)
        assert sum(query.weight**2 for query in queries if query.is_broad) <= broad_allowance
        assert sum(query.weight**2 for query in queries if not query.is_broad) <= narrow_allowance


@pytest.mark.parametrize(
    ("scores", "max_score", "max_histogram_count"),
    [
        (stats.norm(-6, 3), np.inf, 3),
        (stats.norm(-6, 3), 50.0, 3),
        (stats.gumbel_r(), np.inf, 3),
        (stats.uniform(), 1.0, 3),
        (stats.uniform(-3, 1), -2.0, 3),
        (stats.uniform(), np.inf, 7),
    ],
)
def test_search_over_360_million_units(scores, max_score, max_histogram_count):
    def count_above(keys):
        lower = np.nan_to_num(key_to_score(keys), nan=-1e30).astype(float)
        upper = np.nan_to_num(key_to_score(keys + np.uint64(2**32)), nan=-1e30)
        with np.errstate(over="ignore"):
            return 360e6 * scores.sf(lower + (upper - lower) * (keys % 2**32 / 2**32))

    pick_counts, histogram_counts = [], []
    for generator in map(np.random.default_rng, range(15)):
        state = create_search_state(42, FEDERATION, max_score)
        while query := threshold.plan_histogram(state, FEDERATION):
            tails = count_above(query.edges)
            assert query.is_broad or tails[0] < 100_000
            counts = generator.normal(-np.diff(tails, append=0), 1.13 * NOISE_STD / query.weight)
            state = threshold.apply_histogram(state, query, counts, FEDERATION)
            state = codec.decode(codec.encode(state), threshold.SearchState)
        pick_counts.append(count_above(np.uint64(threshold.get_threshold(state))))
        histogram_counts.append(len(state.observations))
    assert 21 <= np.median(pick_counts) <= 84
    assert np.median(histogram_counts) <= max_histogram_count


@pytest.mark.parametrize(
    ("distribution", "max_score"), [("tied", 0.7), ("tied_at_zero", 0.0), ("saturated", 1.0)]
)
def test_search_splits_ties_at_max_score(distribution, max_score):
    keys = create_sorted_keys(distribution, 200_000, seed=0)
    state = create_search_state(42, FEDERATION, max_score)
    results = [run_search(keys, state, FEDERATION, SeededNoise(seed)) for seed in range(5)]
    assert 21 <= np.median([result.pick_count or 0 for result in results]) <= 84


@settings(derandomize=True, deadline=None, max_examples=150)
@given(
    distribution=strategies.sampled_from(sorted(SCORE_DISTRIBUTIONS)),
    unit_count=strategies.sampled_from([0, 3, 100, 3000, 50_000]),
    target_count=strategies.integers(4, 30_000),
    max_score=strategies.floats(allow_nan=False, width=32),
    epsilon=strategies.sampled_from([0.1, 8, 1000]),
)
def test_queries_are_valid_even_if_max_score_is_wrong(
    distribution, unit_count, target_count, max_score, epsilon
):
    federation = create_federation(epsilon=epsilon)
    keys = create_sorted_keys(distribution, unit_count, seed=0)
    state = create_search_state(target_count, federation, max_score)
    with np.errstate(divide="raise", invalid="raise", over="raise"):
        result = run_search(keys, state, federation, SeededNoise(target_count))
    for query in result.queries:
        assert query.weight > 0
        assert query.edges.dtype == np.uint64
        assert np.all(query.edges[1:] > query.edges[:-1])


@pytest.mark.parametrize("distribution", ["heavy_tail", "tied", "tied_at_zero"])
def test_coordinates_keep_most_tie_breaking_bits(distribution):
    keys = create_sorted_keys(distribution, 1000, seed=0)
    errors = (convert_to_keys(convert_to_coordinates(keys)) - keys).view(np.int64)
    assert np.abs(errors).max() < 2**8
