import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from fedlabel.core.accounting import Purpose, compute_budgets
from fedlabel.core.batches import Budget, OpenedCount
from fedlabel.core.federation import Federation, Member, PrivacySettings
from fedlabel.core.mechanisms.reservation import Forecast
from fedlabel.core.one_sided_noise import compute_count_charge
from fedlabel.errors import InvalidInputError
from fedlabel.learning import pacing
from fedlabel.tools.simulation.seeded_noise import SeededNoise


def create_federation(site_count=9, budget=2000, epsilon=8):
    members = tuple(Member(str(index), str(index)) for index in range(site_count))
    privacy = PrivacySettings(epsilon)
    return Federation(("a", "b"), 4, members, daily_label_budget=budget, privacy=privacy)


def run_day(federation, seed, release_count):
    """Return the picks of a day whose plans have Poisson errors."""
    budget, assigned_count, honest_count = Budget(), 0, federation.honest_site_count
    generator, noise = np.random.default_rng(seed), SeededNoise(seed)
    share = max(pacing.MIN_PICK_COUNT, federation.daily_label_budget / release_count)
    for _ in range(48):
        if not (planned := min(share, pacing.compute_available_count(budget, federation))):
            break
        level, count = (
            pacing.plan_noise_level(budget, federation, planned),
            generator.poisson(planned),
        )
        total = assigned_count + count
        total += sum(noise.draw_one_sided(level, honest_count) for _ in federation.members)
        is_released = total <= federation.daily_label_budget
        forecast = Forecast(planned, 0, *pacing.estimate_assigned_count(budget, federation))
        charge = compute_count_charge(level, honest_count, federation.privacy)
        budget = replace(
            budget,
            spent_charge=budget.spent_charge + charge,
            last_count=OpenedCount(forecast, level, total, is_released),
            upper_bound=total if is_released else budget.upper_bound,
            refusal_count=0 if is_released else budget.refusal_count + 1,
        )
        assigned_count += is_released * count
    assert budget.spent_charge <= compute_budgets(federation.privacy)[Purpose.BUDGET]
    return assigned_count


@pytest.mark.parametrize("release_count", [1, 3, 48])
@pytest.mark.parametrize(
    ("site_count", "budget", "epsilon", "min_count"),
    [
        (9, 2000, 8, 1900),
        (3, 2000, 8, 1900),
        (32, 200, 8, 130),
        (3, 100, 8, 35),
        (9, 2000, 2, 1650),
    ],
)
def test_days_use_the_budget(site_count, budget, epsilon, min_count, release_count):
    federation = create_federation(site_count, budget, epsilon)
    assert np.mean([run_day(federation, seed, release_count) for seed in range(10)]) >= min_count


@pytest.mark.parametrize(("site_count", "budget"), [(9, 77), (3, 86), (4, 105)])
def test_smallest_released_budget_assigns_frames_and_a_tiny_one_is_an_error(site_count, budget):
    federation = create_federation(site_count, budget)
    pacing.validate_daily_budget(federation)
    assert sum(run_day(federation, seed, 1) > 0 for seed in range(20)) >= 17
    with pytest.raises(InvalidInputError, match=r"at least \d+ .* not 40"):
        pacing.validate_daily_budget(create_federation(site_count, 40))


@settings(derandomize=True, deadline=None)
@given(st.lists(st.tuples(st.integers(1, 5), st.integers(0, 100)), max_size=12))
def test_bound_covers_every_pick_of_a_day_however_the_clock_moves(periods):
    budget, counts = Budget(), dict.fromkeys(range(6), 0)
    for day, count in periods:
        budget = budget.start_period(day)
        assert budget.carried_bound >= counts[day]
        budget = replace(budget, upper_bound=budget.carried_bound + count)
        counts[day] += count
