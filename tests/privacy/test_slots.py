"""The coupling of docs/privacy.md: one more drawn unit, and 1 more of its noise."""

import itertools
from statistics import NormalDist
from unittest import mock

import numpy as np
import pytest
from scipy import stats

from fedlabel.core.accounting import (
    FULL_WEIGHT,
    MAX_FILLER_WEIGHT,
    NOISE_STD,
    SLOT_DELTA_SHARE,
    Purpose,
    compute_budgets,
)
from fedlabel.core.batches import Budget
from fedlabel.core.contribution import OuterProduct
from fedlabel.core.federation import PrivacySettings
from fedlabel.core.mechanisms.draw import DrawQuery, SiteSlots
from fedlabel.core.mechanisms.slots import (
    DayCounts,
    FillerSearch,
    compute_mean_cutoff,
    get_slot_noise,
    truncate_picks,
)
from fedlabel.core.mechanisms.sums import LabelQuery

PRIVACY = PrivacySettings()
SITE = SiteSlots(95, 222, 222, MAX_FILLER_WEIGHT)
FILLER_WEIGHT = MAX_FILLER_WEIGHT / FULL_WEIGHT


class ShiftedNoise:
    """A seeded sequence of draws. `shifts` are added to those of the given indexes."""

    def __init__(self, seed, shifts=None):
        self._generator, self._indexes = np.random.default_rng(seed), itertools.count()
        self._shifts = shifts or {}

    def draw_gaussian(self, count, honest_site_count):
        value = round(self._generator.normal(0, NOISE_STD))
        return np.array([value + self._shifts.get(next(self._indexes), 0)])


def fill_slots(picks, filler_keys, noise, group_limits=(), site=SITE):
    """Return the weight of each drawn unit, the stages and the number of slots.

    With `group_limits`, a pick's number modulo 3 is its group.
    """
    search, fillers, stages = FillerSearch(site, PRIVACY, noise, len(picks)), [], []
    is_excess = search.mark_excess_picks(np.array(picks) % 3, group_limits)
    while stage := search.plan_stage():
        stages.append(stage)
        fillers += (found := sorted(key for key in filler_keys if stage[0] <= key < stage[1]))
        search.add_stage(len(found))
    units = [picks[row] for row in np.argsort(is_excess, kind="stable")] + fillers
    kept = search.truncate_units(np.count_nonzero(~is_excess))
    weights = np.zeros(len(units))
    weights[: kept.frame_count], weights[: kept.full_count] = FILLER_WEIGHT, 1
    return dict(zip(units, weights, strict=True)), stages, kept.frame_count


def measure_distance(first, second):
    return sum(abs(first.get(unit, 0) - second.get(unit, 0)) for unit in first | second)


@pytest.mark.parametrize("pool_size", [0, 30, 4000])
@pytest.mark.parametrize("group_limits", [(), (25, 0), (3, 40)])
def test_one_more_pick_changes_the_weights_by_one_and_a_filler(pool_size, group_limits):
    noise, distances = get_slot_noise(PRIVACY, True), []
    for seed, pick_count in enumerate(range(0, 160, 2)):
        generator = np.random.default_rng(seed)
        keys, picks = generator.random(pool_size).tolist(), list(range(1, pick_count + 1))
        weights, stages, slot_count = fill_slots(picks, keys, ShiftedNoise(seed), group_limits)
        for rank in range(0, pick_count + 1, 7):
            added, shifts = 999 + rank, {0: noise.picks.amplitude}
            shifts |= {added % 3: noise.groups.amplitude} if added % 3 and group_limits else {}
            more = [*picks[:rank], added, *picks[rank:]]
            other, *public = fill_slots(more, keys, ShiftedNoise(seed, shifts), group_limits)
            assert public == [stages, slot_count] and other.keys() == {added, *weights}
            distances.append(measure_distance(weights, other))
    assert max(distances) == pytest.approx(1 + FILLER_WEIGHT)


def test_group_of_one_class_keeps_the_same_picks_at_a_small_and_a_large_site():
    keys, class_picks = np.random.default_rng(0).random(4000).tolist(), list(range(1, 300, 3))
    kept_picks = []
    for slot_count, other_count in (82, 5), (107, 45):
        picks = class_picks + list(range(3, 3 + 3 * other_count, 3))
        noise = mock.Mock(draw_gaussian=lambda *_, **__: np.zeros(1))
        weights, *_ = fill_slots(picks, keys, noise, (45, 45), SiteSlots(slot_count, 222, 222, 1))
        assert sum(weights[pick] == 1 for pick in picks) == 45 + other_count
        kept_picks.append([pick for pick in class_picks if weights[pick] == 1])
    assert kept_picks == [class_picks[:45]] * 2


def test_one_more_filler_replaces_at_most_another_filler():
    amplitude, distances = get_slot_noise(PRIVACY, True).fillers.amplitude, []
    for seed, pick_count in enumerate(range(0, 120, 3)):
        keys = np.random.default_rng(seed).random(4000).tolist()
        picks = list(range(1, pick_count + 1))
        weights, stages, slot_count = fill_slots(picks, keys, ShiftedNoise(seed))
        for index, stage in enumerate(stages):
            noise = ShiftedNoise(seed, {1 + index: amplitude})
            other, *other_public = fill_slots(picks, [*keys, np.mean(stage)], noise)
            assert other_public == [stages, slot_count]
            distances.append(measure_distance(weights, other))
    assert max(distances) == pytest.approx(2 * FILLER_WEIGHT)


@pytest.mark.parametrize("pool_size", [300, 4000, 50_000])
def test_fillers_take_all_spare_slots_and_do_not_depend_on_the_picks(pool_size):
    discard_counts = []
    for seed in range(30):
        keys = np.random.default_rng(seed).random(pool_size).tolist()
        weights, _, slot_count = fill_slots(range(1, 48), keys, ShiftedNoise(seed))
        assert slot_count == SITE.slot_count
        assert list(weights.values()).count(1) == 47
        fillers, _, _ = fill_slots([], keys, ShiftedNoise(seed))
        assert weights.keys() == {*range(1, 48), *fillers}
        discard_counts.append(len(fillers) - slot_count)
    assert np.mean(discard_counts) < 30


def draw_day(pick_counts, noise):
    """Return the mean cutoff and the frames of each draw with blanks."""
    site, day, cutoffs, counts = SiteSlots(28, 222, 222), DayCounts(), [], []
    for index, pick_count in enumerate(pick_counts):
        cutoffs.append(compute_mean_cutoff(site, PRIVACY, day, index + 1))
        if cutoffs[-1] <= 0:
            break
        kept = truncate_picks(pick_count, cutoffs[-1], 10**6, PRIVACY, noise)
        day = DayCounts(day.frame_count + kept.frame_count, day.noisy_count + kept.noisy_count)
        counts.append(kept.frame_count)
    assert max(counts) <= site.slot_count and sum(counts) <= site.draw_allowance
    return cutoffs, np.array(counts)


@pytest.mark.parametrize("mean_count", [1, 11, 19, 60])
def test_one_more_pick_beside_blanks_adds_at_most_one_frame(mean_count):
    amplitude = get_slot_noise(PRIVACY, False).picks.amplitude
    for seed in range(40):
        pick_counts = np.random.default_rng(seed).poisson(mean_count, 16)
        cutoffs, counts = draw_day(pick_counts, ShiftedNoise(seed))
        for index in range(len(counts)):
            is_added = np.arange(16) == index
            other = draw_day(pick_counts + is_added, ShiftedNoise(seed, {index: amplitude}))
            assert other[0] == cutoffs
            assert set((other[1] - counts) - is_added[: len(counts)]) <= {0, -(not counts[index])}


@pytest.mark.parametrize("epsilon", [0.5, 2, 8, 100])
@pytest.mark.parametrize("has_fillers", [False, True])
def test_noise_and_weights_fit_the_budgets(epsilon, has_fillers):
    privacy = PrivacySettings(epsilon)
    noise, budgets = get_slot_noise(privacy, has_fillers), compute_budgets(privacy)
    label, total = budgets[Purpose.TRAINING], budgets[Purpose.TRAINING] + budgets[Purpose.SLOTS]
    limit = total * (1 + 1e-12)
    assert (
        noise.picks.amplitude**2
        + noise.groups.amplitude**2
        + (1 + has_fillers * FILLER_WEIGHT) ** 2 * label
        <= limit
    )
    assert noise.fillers.amplitude**2 + (2 * FILLER_WEIGHT) ** 2 * label <= limit
    failure_probability = NormalDist(0, noise.picks.std).cdf(-noise.compute_cutoff_margin())
    assert failure_probability <= privacy.delta * SLOT_DELTA_SHARE / 2


@pytest.mark.parametrize("epsilon", [0.5, 2, 8, 30])
def test_day_margin_bounds_the_errors_of_draws_with_the_lowest_cutoff(epsilon):
    """A draw with the cutoff M adds max(Z, -M) to the error of the day's noisy count."""
    privacy = PrivacySettings(epsilon)
    noise = get_slot_noise(privacy, False)
    sites = (SiteSlots(count, 10**6, 10**6) for count in itertools.count(1))
    cutoffs = (compute_mean_cutoff(site, privacy, DayCounts(), 1) for site in sites)
    min_cutoff = next(cutoff for cutoff in cutoffs if cutoff > 0) / noise.picks.std
    values, steps = np.arange(-2000, 2001) / 20, np.arange(-200, 201) / 20
    kernel = stats.norm.pdf(steps) / 20
    clipped_count = steps.searchsorted(-min_cutoff)
    kernel[clipped_count], kernel[:clipped_count] = kernel[: clipped_count + 1].sum(), 0
    probabilities, failure_probability = (values == 0) * 1.0, 0
    for draw_count in range(1, 97):
        limit = (noise.compute_day_margin(draw_count) - 1) / noise.picks.std
        failure_probability += probabilities @ stats.norm.sf(limit - values)
        probabilities = np.convolve(probabilities, kernel, "same") * (values < limit)
    assert 0 < failure_probability <= privacy.delta * SLOT_DELTA_SHARE / 2


def test_smaller_allowance_does_not_lower_the_bound_on_claims():
    budget = Budget()
    for allowance in 1000, 1:
        sites = {"a": SiteSlots(1000, allowance, allowance)}
        budget = budget.add_draw(DrawQuery("blanks", sites, 0, None, None, 0))
    assert budget.compute_claim_bound({"b": 1999}) == 2999


def test_weight_scales_the_sum_and_not_the_charge():
    generator = np.random.default_rng(0)
    blocks = [OuterProduct(generator.normal(size=(20, 8)), generator.normal(size=(20, 3)))]
    query, limits = LabelQuery("labels", 0.5, 24), np.full(20, 2**47)
    vector, charges = query.compute_vector(blocks, limits)
    light_vector, light_charges = query.compute_vector(blocks, limits, weight=3)
    assert vector.any() and np.array_equal(light_vector * FULL_WEIGHT, 3 * vector)
    assert np.array_equal(charges, light_charges) and charges.min() > 0.9 * 2**47
    assert charges.max() <= 2**47
