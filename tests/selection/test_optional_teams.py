"""The slots of optional teams, and their effect on the batches of the others."""

import numpy as np
import pytest

from fedlabel.core.batches import Batch, Budget
from fedlabel.core.federation import DEFAULT_PRIVACY, SECONDS_PER_DAY, Federation, Member, Shift
from fedlabel.learning import batching
from fedlabel.learning.cadence import create_query, forecast_cadence

DAY = 20_878
NOON = DAY * SECONDS_PER_DAY + 12 * 3600


def create_team(name, expert_count=13, start_hour=8, **settings):
    shifts = (Shift(start_hour, 8, expert_count),)
    settings = {"daily_label_capacity": 17 * expert_count} | settings
    return Member(name, name, "", expert_count, shifts=shifts, **settings)


def create_federation(optional_teams, daily_label_budget=2000, **settings):
    members = (
        *(create_team(f"required_{index}", **settings) for index in range(4)),
        *optional_teams,
    )
    return Federation(
        ("normal", "defect"), 4, members, (), daily_label_budget, privacy=DEFAULT_PRIVACY
    )


def plan_first_draw(federation):
    return batching.plan_draw(federation, Budget().start_period(DAY, {}), NOON, True, True)


def test_optional_team_of_two_does_not_set_the_size_of_a_batch():
    alone, required, optional = (
        plan_first_draw(create_federation(teams))
        for teams in ([], [create_team("small", 2)], [create_team("small", 2, max_wait_hours=6)])
    )
    assert required.pick_count < alone.pick_count / 3
    assert optional.pick_count >= alone.pick_count
    assert optional.class_limit == alone.class_limit
    assert 20 <= optional.sites["small"].slot_count <= 34


def test_optional_team_in_another_shift_leaves_the_others_on_call():
    on_call = {"hourly_label_capacity": 240, "daily_label_capacity": 520}
    teams = [
        create_team("night", 2, start_hour=20, max_wait_hours=6),
        create_team("day", max_wait_hours=6, **on_call),
    ]
    federation = create_federation(teams, **on_call)
    plan = plan_first_draw(federation)
    assert plan.padding == "blanks"
    assert [site.wait_seconds for site in plan.sites.values()] == [None] * 4 + [0, 6 * 3600]
    assert forecast_cadence(federation, NOON).models_per_day >= 15


@pytest.mark.parametrize("optional_count", [1, 36, 124])
def test_teams_on_call_draw_in_every_round_whoever_is_late(optional_count):
    on_call = {"hourly_label_capacity": 240, "daily_label_capacity": 520}
    teams = [create_team(f"o{i}", max_wait_hours=0, **on_call) for i in range(optional_count)]
    federation, budget = create_federation(teams, **on_call), Budget().start_period(DAY, {})
    late_names, pick_count = [], 0
    for index in range(16):
        time = DAY * SECONDS_PER_DAY + 8 * 3600 + 1800 * index
        plan = batching.plan_draw(federation, budget, time, True, True, late_names)
        assert plan.padding == "blanks"
        assert plan.sites.keys().isdisjoint(late_names)
        budget, pick_count = budget.add_draw(create_query(plan, DAY)), pick_count + plan.pick_count
        late_names = [name for name in plan.sites if name.startswith("o")][::2]
    assert budget.compute_claim_bound({}) <= federation.daily_label_budget
    assert pick_count > 400


def test_forecast_ends_a_batch_when_the_wait_for_a_slow_team_has_passed():
    federation = create_federation([create_team("night", 2, start_hour=0, max_wait_hours=7)])
    batch = Batch().add_draw(create_query(plan_first_draw(federation), DAY), 0, NOON)
    assert batching.forecast_end_time(federation, batch) == NOON + 7 * 3600


@pytest.mark.parametrize(
    ("optional_count", "daily_label_budget"), [(5, 2000), (36, 2000), (96, 2000), (124, 10_000)]
)
def test_every_day_has_a_batch_within_the_budget_whoever_is_late(
    optional_count, daily_label_budget
):
    random = np.random.default_rng(optional_count)
    teams = [
        create_team(
            f"optional_{index}",
            int(random.integers(2, 30)),
            monthly_frame_count=int(random.lognormal(15, 1.2)),
            max_wait_hours=6,
        )
        for index in range(optional_count)
    ]
    federation = create_federation(teams, daily_label_budget)
    budget, backlogs, open_slots, served_names, slot_counts = Budget(), {}, {}, set(), []
    for day in range(DAY, DAY + 40):
        budget = budget.start_period(day, backlogs | open_slots)
        late_slots = backlogs | {n: s for n, s in open_slots.items() if s.wait_seconds is not None}
        backlogs = {name: slots for name, slots in late_slots.items() if random.random() < 0.6}
        time = day * SECONDS_PER_DAY + 9 * 3600
        plan = batching.plan_draw(federation, budget, time, True, True, backlogs)
        assert plan.sites.keys() >= set(federation.required_site_names)
        assert plan.sites.keys().isdisjoint(backlogs)
        assert all(site.slot_count <= site.claim_allowance for site in plan.sites.values())
        allowances = {name: site.claim_allowance for name, site in plan.sites.items()}
        assert budget.compute_claim_bound(allowances) <= daily_label_budget
        open_slots = {
            name: slots
            for name, slots in plan.sites.items()
            if slots.wait_seconds is None or random.random() < 0.5
        }
        served_names.update(plan.sites)
        slot_counts.append(sum(site.slot_count for site in plan.sites.values()))
    assert served_names == set(federation.site_names)
    assert np.mean(slot_counts) > 0.3 * daily_label_budget
