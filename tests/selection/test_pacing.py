import itertools

import pytest

from fedlabel.core.accounting import Purpose, compute_budgets
from fedlabel.core.one_sided_noise import compute_pad_charge
from fedlabel.errors import InvalidInputError
from fedlabel.learning.selection import pacing
from tests.support.selection_model import create_federation, run_day

FEDERATION = create_federation()


@pytest.mark.parametrize(
    ("federation", "options", "min_count"),
    [
        (FEDERATION, {}, 1900),
        (FEDERATION, {"first_hour": 8}, 1900),
        (create_federation(site_count=3), {"is_scheduled": False}, 1900),
        (create_federation(site_count=32, daily_label_budget=200), {}, 130),
        (create_federation(site_count=3, daily_label_budget=100), {}, 35),
        (create_federation(daily_label_budget=100), {"upload_hour": 12}, 35),
        (create_federation(epsilon=2), {}, 1650),
    ],
)
def test_day_uses_the_budget_without_exceeding_it(federation, options, min_count):
    assigned_count, refusal_count, state = run_day(federation, seed=0, **options)
    assert min_count <= assigned_count <= state.upper_bound <= federation.daily_label_budget
    assert state.spent_charge <= compute_budgets(federation.privacy)[Purpose.BUDGET]
    assert refusal_count <= 3


def test_every_day_assigns_95_percent():
    assert min(run_day(FEDERATION, seed).assigned_count for seed in range(1, 21)) >= 1900


@pytest.mark.parametrize(("site_count", "epsilon"), [(3, 8), (4, 8), (9, 8), (9, 2)])
def test_minimum_budget_assigns_frames_and_a_lower_one_is_an_error(site_count, epsilon):
    min_budget = pacing.compute_min_daily_budget(create_federation(site_count, 1, epsilon))
    federation = create_federation(site_count, min_budget, epsilon)
    pacing.validate_daily_budget(federation)
    assert sum(run_day(federation, seed).assigned_count > 0 for seed in range(20)) >= 17
    with pytest.raises(InvalidInputError, match=f"at least {min_budget} .* not {min_budget - 1}"):
        pacing.validate_daily_budget(create_federation(site_count, min_budget - 1, epsilon))


def test_manual_round_aims_at_one_share():
    assert pacing.plan_target(pacing.BudgetState(day=0), FEDERATION, 80_000, False) == 42


@pytest.mark.parametrize(("padded_total", "is_accepted"), [(2000, True), (2001, False)])
def test_only_the_padded_total_decides_a_reservation(padded_total, is_accepted):
    state = pacing.BudgetState(day=0)
    assert pacing.apply_reservation(state, 20, padded_total, FEDERATION, 42)[1] == is_accepted


def test_repeated_refusals_end_the_day():
    state = pacing.BudgetState(day=0)
    for _ in range(4):
        assert pacing.plan_target(state, FEDERATION, 0, True) > 0
        state, _ = pacing.apply_reservation(state, 20, 2500, FEDERATION, 42)
    assert pacing.plan_target(state, FEDERATION, 0, True) == 0


@pytest.mark.parametrize(("site_count", "epsilon"), [(9, 8), (9, 16), (16, 20), (3, 100)])
def test_planned_pad_never_exceeds_the_remaining_charge(site_count, epsilon):
    federation = create_federation(site_count, 200, epsilon)
    day_charge = compute_budgets(federation.privacy)[Purpose.BUDGET]
    for percent, pick_count in itertools.product(range(50, 101, 2), range(1, 110, 3)):
        state = pacing.BudgetState(0, 200, 86.0, day_charge * percent // 100, 10.0)
        if (level := pacing.plan_pad_level(state, federation, pick_count)) is not None:
            charge = compute_pad_charge(level, federation.honest_site_count, federation.privacy)
            assert state.spent_charge + charge <= day_charge
