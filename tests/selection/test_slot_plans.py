import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from fedlabel.core.batches import Budget
from fedlabel.core.federation import SECONDS_PER_DAY, Federation, Member, PrivacySettings, Shift
from fedlabel.learning import batching
from fedlabel.learning.cadence import forecast_batches, forecast_cadence
from fedlabel.learning.interface import PickLimits
from tests.selection.test_calendars import MONDAY, ON_CALL, create_federation
from tests.support.defect_data import draw_defects
from tests.support.learner_run import LearnerRun

WEEKDAYS_ONLY = {"closed_weekdays": ("sat", "sun")}


@pytest.mark.parametrize(
    ("federation", "min_models_per_day", "min_budget_share"),
    [
        (create_federation([7], 8, 17, **WEEKDAYS_ONLY), 1.25, 0.55),
        (create_federation([7], 8, **WEEKDAYS_ONLY), 2, 0.95),
        (create_federation([7], 8, **ON_CALL), 16, 0.5),
        (create_federation([5, 7, 9], 8, **ON_CALL), 8, 0.3),
        (create_federation([0, 8, 16], 8, **ON_CALL), 0.9, 0.45),
    ],
)
def test_cadence_of_nine_unequal_teams(federation, min_models_per_day, min_budget_share):
    cadence = forecast_cadence(federation, MONDAY)
    assert cadence.models_per_day >= min_models_per_day
    assert min_budget_share <= cadence.budget_share <= 1


@pytest.mark.parametrize("fields", [WEEKDAYS_ONLY, ON_CALL])
@pytest.mark.parametrize(("hour", "has_draw"), [(6, False), (7, True), (15, False), (127, False)])
def test_scheduled_draws_wait_until_somebody_works(fields, hour, has_draw):
    federation, time = create_federation([7], 8, **fields), MONDAY + 3600 * hour
    budget = Budget().start_period(time // SECONDS_PER_DAY, {})
    assert bool(batching.plan_draw(federation, budget, time, True, is_scheduled=True)) == has_draw
    assert batching.plan_draw(federation, budget, time, True, is_scheduled=False)


def test_tails_list_the_fillers_of_a_day_for_a_site_with_a_hundredth_of_a_large_pool():
    federation = create_federation([7], 8, 17)
    members = (replace(site, monthly_frame_count=10) for site in federation.members[1:])
    small_site = replace(federation.members[0], monthly_frame_count=1)
    federation = replace(federation, members=(small_site, *members))
    plan = batching.plan_draw(federation, Budget(), MONDAY + 8 * 3600, True, True)
    features, labels = draw_defects(200_000, feature_count=8)
    run = LearnerRun(features, labels)
    run.run_round(PickLimits(round(plan.pick_count), plan.class_limit, plan.ordinary_count))
    listed_counts = run.draw.tails.rates * run.draw.tail_counts
    assert listed_counts.max() / 81 > 7 * plan.sites[small_site.name].slot_count


@settings(max_examples=40, deadline=None)
@given(
    st.lists(st.tuples(st.integers(1, 60), st.integers(1, 100)), min_size=3, max_size=12),
    st.integers(12, 20_000),
    st.sampled_from([None, 60, 240]),
    st.sampled_from([1.0, 8.0]),
)
def test_any_federation_gets_batches_within_its_budget(teams, budget, hourly_capacity, epsilon):
    members = tuple(
        Member(
            str(index),
            str(index),
            expert_count=count,
            shifts=(Shift(7, 8, count),),
            monthly_frame_count=volume,
            hourly_label_capacity=hourly_capacity,
        )
        for index, (count, volume) in enumerate(teams)
    )
    privacy = PrivacySettings(epsilon)
    federation = Federation(("a", "b"), 4, members, daily_label_budget=budget, privacy=privacy)
    batches = list(forecast_batches(federation, Budget(), MONDAY, MONDAY + 2 * SECONDS_PER_DAY))
    assert batches
    for batch, end_time in batches:
        assert batch.pick_count >= 1 and end_time > batch.drawn_at
        assert 0 < sum(site.claim_allowance for site in batch.sites.values()) <= budget
        assert min(site.claim_allowance for site in batch.sites.values()) >= 1
