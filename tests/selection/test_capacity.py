from collections import deque

import numpy as np
import pytest

from fedlabel.core.accounting import NOISE_STD
from fedlabel.learning.selection.capacity import (
    CapacityState,
    compute_backlog_weight,
    update_capacity,
)
from tests.support.selection_model import create_federation

FEDERATION = create_federation()
DAY_COUNT = 60


def simulate_site(daily_label_capacity, top_share, seed=0):
    """Simulate one 8-hour shift a day at a site that holds `top_share` of the best units.

    Returns the labels a day, and the fraction of them that waited at most 24 hours.
    """
    generator, state, queue, waits = np.random.default_rng(seed), CapacityState(), deque(), []
    noise_std = NOISE_STD / compute_backlog_weight(FEDERATION)
    allowances = np.diff(np.minimum(np.arange(49), 16) * daily_label_capacity // 16)
    for index in range(48 * DAY_COUNT):
        backlog = generator.normal(sum(index - start <= 48 for start in queue), noise_std)
        state = update_capacity(state, backlog, daily_label_capacity, FEDERATION)
        kept_share = top_share * state.keep_probability
        queue += [index] * generator.binomial(40, kept_share / (kept_share + 1 - top_share))
        waits += [index - queue.popleft() for _ in range(min(len(queue), allowances[index % 48]))]
    return len(waits) / DAY_COUNT, np.mean(np.array(waits) <= 48)


@pytest.mark.parametrize(
    ("capacity", "top_share"),
    [
        (80, 0.3),
        (80, 0.9),
        (160, 0.3),
        (160, 0.9),
        (480, 0.3),
        (480, 0.9),
    ],
)
def test_overloaded_site_stays_busy_and_labels_within_a_day(capacity, top_share):
    daily_count, timely_fraction = simulate_site(capacity, top_share)
    assert timely_fraction >= 0.98
    assert daily_count >= 0.8 * capacity


def test_smallest_overloaded_site_is_timely_for_other_seeds():
    daily_counts, fractions = np.transpose([simulate_site(80, 0.9, seed) for seed in range(1, 21)])
    assert fractions.min() >= 0.98
    assert daily_counts.min() >= 0.8 * 80


@pytest.mark.parametrize(("capacity", "round_count"), [(80, 6 * 48), (160, 2 * 48), (480, 8)])
def test_keep_probability_recovers_after_a_backlog(capacity, round_count):
    state = CapacityState()
    for backlog in [2 * capacity] * 96 + [0] * round_count:
        state = update_capacity(state, backlog, capacity, FEDERATION)
    assert state.keep_probability == 1


@pytest.mark.parametrize(("capacity", "top_share"), [(240, 0.06), (520, 0.11), (1600, 0.6)])
def test_site_that_keeps_up_is_not_throttled(capacity, top_share):
    assert simulate_site(capacity, top_share)[0] >= 0.95 * 40 * 48 * top_share


@pytest.mark.parametrize(("capacity", "keep_probability"), [(None, 1), (0, 0)])
def test_unlimited_and_zero_capacity(capacity, keep_probability):
    state = update_capacity(CapacityState(), 50, capacity, FEDERATION)
    assert state.keep_probability == keep_probability
