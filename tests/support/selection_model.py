"""The threshold search and pacing over plain arrays, without sites, masks or stores."""

import math
from collections.abc import Callable
from types import ModuleType
from typing import NamedTuple

import numpy as np

from fedlabel.core.federation import SECONDS_PER_DAY, Federation, Member, PrivacySettings
from fedlabel.core.noise import SeededNoise
from fedlabel.learning.model.ranking import score_to_key
from fedlabel.learning.selection import pacing, threshold

SCORE_DISTRIBUTIONS: dict[str, Callable[[np.random.Generator, int], np.ndarray]] = {
    "normal": lambda generator, count: generator.normal(-6, 3, count),
    "uniform": lambda generator, count: generator.random(count),
    "margin": lambda generator, count: -np.abs(generator.normal(3, 2, count)),
    "heavy_tail": lambda generator, count: generator.standard_cauchy(count),
    "narrow": lambda generator, count: generator.normal(30, 0.001, count),
    "tied_at_zero": lambda generator, count: np.zeros(count),
    "tied": lambda generator, count: np.full(count, 0.7),
    "discrete": lambda generator, count: generator.poisson(3, count),
    "saturated": lambda generator, count: np.tanh(generator.normal(0, 3, count)),
    "outliers": lambda generator, count: generator.normal(20 * (np.arange(count) < 300), 1),
    "few_outliers": lambda generator, count: generator.normal(20 * (np.arange(count) < 25), 1),
}


def create_federation(
    site_count: int = 9, daily_label_budget: int = 2000, epsilon: float = 8.0
) -> Federation:
    members = tuple(Member(f"site_{index}", f"key_{index}") for index in range(site_count))
    privacy = PrivacySettings(epsilon=epsilon)
    return Federation(
        ("normal", "defect"), 4, members, daily_label_budget=daily_label_budget, privacy=privacy
    )


def create_keys(scores: np.ndarray, generator: np.random.Generator) -> np.ndarray:
    return score_to_key(scores) + generator.integers(2**32, size=len(scores), dtype=np.uint64)


def create_sorted_keys(distribution: str, unit_count: int, seed: int) -> np.ndarray:
    generator = np.random.default_rng(seed)
    return np.sort(create_keys(SCORE_DISTRIBUTIONS[distribution](generator, unit_count), generator))


def count_keys_from(sorted_keys: np.ndarray, min_key: int) -> int:
    return len(sorted_keys) - int(np.searchsorted(sorted_keys, np.uint64(min_key)))


class SearchResult(NamedTuple):
    pick_count: int | None
    """`None` if the search failed."""
    estimated_count: int
    queries: list[threshold.HistogramQuery]


def create_search_state(
    target_count: int, federation: Federation, max_score: float = math.inf
) -> threshold.SearchState:
    """Return the initial state of the day's first search."""
    max_error = pacing.plan_max_error(pacing.BudgetState(day=0), federation, target_count)
    return threshold.SearchState(target_count, max_error, max_score)


def run_search(
    sorted_keys: np.ndarray,
    state: threshold.SearchState,
    federation: Federation,
    noise: SeededNoise,
    search: ModuleType = threshold,
) -> SearchResult:
    site_count, queries = len(federation.members), []
    while query := search.plan_histogram(state, federation):
        counts = np.diff(np.searchsorted(sorted_keys, query.edges), append=len(sorted_keys))
        shares = noise.draw_gaussian(site_count * len(counts), federation.honest_site_count)
        noisy_counts = counts + shares.reshape(site_count, -1).sum(axis=0) / query.weight
        state = search.apply_histogram(state, query, noisy_counts, federation)
        queries.append(query)
    min_key = search.get_threshold(state)
    pick_count = None if min_key is None else count_keys_from(sorted_keys, min_key)
    return SearchResult(pick_count, search.estimate_pick_count(state), queries)


class DayResult(NamedTuple):
    assigned_count: int
    refusal_count: int
    state: pacing.BudgetState


def run_day(
    federation: Federation,
    seed: int,
    *,
    first_hour: int = 0,
    upload_hour: int = 0,
    is_scheduled: bool = True,
) -> DayResult:
    """Run one day of rounds, each over a new pool, which is empty before `upload_hour`."""
    noise, state = SeededNoise(seed), pacing.BudgetState(day=0)
    assigned_count = refusal_count = 0
    for time in range(first_hour * 3600, SECONDS_PER_DAY, federation.timing.round_seconds):
        if not (target_count := pacing.plan_target(state, federation, time, is_scheduled)):
            continue
        distribution = ("normal", "margin", "heavy_tail")[time // 1800 % 3]
        unit_count = 10_000 * (time >= upload_hour * 3600)
        keys = create_sorted_keys(distribution, unit_count, seed * SECONDS_PER_DAY + time)
        max_error = pacing.plan_max_error(state, federation, target_count)
        search = threshold.SearchState(target_count, max_error)
        pick_count, estimate, _ = run_search(keys, search, federation, noise)
        level = pacing.plan_pad_level(state, federation, estimate)
        if pick_count is None or level is None:
            continue
        state = pacing.charge_reservation(state, level, federation)
        pad = sum(noise.draw_pad(level, federation.honest_site_count) for _ in federation.members)
        total = assigned_count + pick_count + pad
        state, is_accepted = pacing.apply_reservation(state, level, total, federation, estimate)
        assigned_count += pick_count * is_accepted
        refusal_count += not is_accepted
    return DayResult(assigned_count, refusal_count, state)
