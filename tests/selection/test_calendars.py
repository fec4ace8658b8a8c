import importlib.resources
import zoneinfo
from datetime import UTC, date, datetime, timedelta

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from fedlabel.core.batches import Batch, Budget, Release
from fedlabel.core.federation import WEEKDAYS, Federation, Member, Shift
from fedlabel.core.mechanisms.draw import Forecast
from fedlabel.errors import InvalidInputError
from fedlabel.learning import batching, capacity
from fedlabel.learning.cadence import find_rota, forecast_cadence
from fedlabel.learning.calendars import compute_working_days, validate_calendar

MONDAY = int(datetime(2027, 3, 1, tzinfo=UTC).timestamp())
EXPERT_COUNTS = (8, 10, 11, 12, 13, 14, 15, 17, 20)
ON_CALL = {"hourly_label_capacity": 240, "closed_weekdays": ("sat", "sun")}


def count_days(member, start_hour, end_hour):
    end_times = np.array([MONDAY + 3600 * end_hour])
    return compute_working_days(member, MONDAY + 3600 * start_hour, end_times).item()


def create_federation(start_hours, duration_hours, labels_per_expert=40, **fields):
    members = [
        Member(
            str(index),
            str(index),
            expert_count=count,
            daily_label_capacity=count * labels_per_expert,
            shifts=(Shift(start_hours[index % len(start_hours)], duration_hours, count),),
            **fields,
        )
        for index, count in enumerate(EXPERT_COUNTS)
    ]
    return Federation(("a", "b"), 4, tuple(members))


def test_local_shift_follows_daylight_saving_time():
    member = Member("a", "a", shifts=(Shift(start_hour=8),), time_zone="Europe/Berlin")
    assert count_days(member, 7, 15) == 1
    assert count_days(member, 28 * 24 + 7, 28 * 24 + 15) == 7 / 8


def test_closed_days_and_shift_weekdays_have_no_labels():
    shifts = Shift(22, 8, 2, weekdays=WEEKDAYS[:5]), Shift(6, 8, 1, weekdays=("sat", "sun"))
    closed = {"closed_weekdays": ("sun",), "closed_dates": (date(2027, 3, 2),)}
    assert count_days(Member("a", "a", shifts=shifts, **closed), 0, 7 * 24) == 4.5


@settings(derandomize=True, deadline=None)
@given(st.integers(0, 23), st.integers(8, 24), st.integers(0, 47), st.integers(0, 100))
def test_undeclared_schedule_is_safe_for_any_daily_shift(shift_hour, duration, start_hour, length):
    actual = Member("a", "a", shifts=(Shift(shift_hour, duration, 1),))
    period = start_hour, start_hour + length
    assert count_days(Member("a", "a"), *period) <= count_days(actual, *period) + 1e-6


@pytest.mark.parametrize("fields", [{"time_zone": "Berlin"}, {"closed_weekdays": WEEKDAYS}])
def test_impossible_calendar_is_an_error(fields):
    with pytest.raises(InvalidInputError, match="site 'a'"):
        validate_calendar(Member("a", "a", **fields))


@pytest.mark.parametrize(
    ("federation", "min_models_per_day", "min_budget_share"),
    [
        (create_federation([0], 24), 1, 0.85),
        (create_federation([6], 8), 1, 0.9),
        (create_federation([6], 8, **ON_CALL), 16, 0.9),
        (create_federation([0], 24, **ON_CALL), 48, 0.9),
        (create_federation([6, 10], 8, **ON_CALL), 7, 0.9),
        (create_federation([0, 8, 16], 8, **ON_CALL), 1, 0.9),
        (create_federation([0, 8, 16], 8), 1, 0.85),
        (create_federation([0], 24, labels_per_expert=500), 48, 0.9),
    ],
)
def test_cadence_of_nine_unequal_teams(federation, min_models_per_day, min_budget_share):
    cadence = forecast_cadence(federation, MONDAY)
    assert cadence.models_per_day >= min_models_per_day
    assert cadence.budget_share >= min_budget_share
    assert cadence.limiting_site == "0"


@pytest.mark.parametrize("shifts", [([0], 24), ([0, 8, 16], 8)])
def test_only_the_margin_of_daily_batches_takes_the_share_below_90_percent(monkeypatch, shifts):
    monkeypatch.setattr(capacity, "_DAILY_BATCH_MARGIN_STDS", capacity._BATCH_MARGIN_STDS)
    assert forecast_cadence(create_federation(*shifts), MONDAY).budget_share >= 0.9


def plan_batch(federation, time, previous=None):
    previous = previous or Batch()
    deadline = batching.plan_deadline(federation, time, previous.count_next_doublings(time))
    return previous.create_next(0, time, deadline, is_timed=True)


def compute_limits(federation, batch, time):
    return batching.compute_pick_limits(federation, batch, Budget(day=time // 86_400), time, True)


def test_advised_rota_gives_a_full_batch_in_every_round():
    federation = create_federation([6], 8, labels_per_expert=17)
    rotas = tuple(find_rota(federation, member) for member in federation.members)
    federation, time = replace(federation, members=rotas), MONDAY + 6 * 3600
    cadence = forecast_cadence(federation, MONDAY)
    assert cadence.models_per_day == 16 and cadence.budget_share > 0.95
    limits = compute_limits(federation, plan_batch(federation, time), time)
    assert limits.compute_exclusive_limit(limits.max_count) >= 60 * limits.day_share


@pytest.mark.parametrize(("hour", "has_picks"), [(0, False), (6, True), (15, False), (126, False)])
def test_picks_are_released_only_while_somebody_works(hour, has_picks):
    federation, time = create_federation([6], 8, **ON_CALL), MONDAY + 3600 * hour
    assert (
        bool(compute_limits(federation, plan_batch(federation, time), time).max_count) == has_picks
    )


def test_late_batch_explores_for_five_working_days_and_is_tested_coarsely():
    federation = create_federation([6], 8, **ON_CALL)
    batch, counts = plan_batch(federation, MONDAY + 6 * 3600), np.zeros(14)
    for time in range(batch.deadline, MONDAY + 14 * 86_400, 1800):
        if test := batch.find_due_test(time, True, federation.timing):
            batch = batch.apply_test(
                test, 1, batching.plan_next_test(federation, batch, test, time)
            )
        bound = int(counts[day := (time - MONDAY) // 86_400])
        budget = Budget(day=time // 86_400, carried_bound=bound, upper_bound=bound)
        limits = batching.compute_pick_limits(federation, batch, budget, time, True)
        if count := limits.max_count:
            assert limits.compute_exclusive_limit(count) == 0
            release = Release(time, Forecast(count, 0, 0, 0))
            batch, counts[day] = replace(batch, releases=(*batch.releases, release)), bound + count
    assert counts[:5].min() >= 1600 and not counts[5:].any()
    assert batch.failed_test_count == 5 + 9


def test_only_repeated_lateness_lengthens_batches_and_punctuality_shortens_them():
    federation, hours = create_federation([0], 24, hourly_label_capacity=240), []
    batch = plan_batch(federation, MONDAY)
    for failed_test_count in [3, 0, 0, 0, 1, 2] + [0] * 24:
        closed = replace(batch, failed_test_count=failed_test_count)
        batch = plan_batch(federation, batch.deadline, closed)
        hours.append((batch.deadline - batch.opened_at) / 3600)
    assert hours == [0.5] * 5 + [2] * 12 + [1] * 12 + [0.5]


@settings(derandomize=True, deadline=None)
@given(st.lists(st.sets(st.sampled_from(WEEKDAYS), max_size=2), min_size=1, max_size=2))
def test_each_cohort_holds_the_same_share_of_every_sites_week(closed_days):
    members = tuple(
        Member(name, name, closed_weekdays=tuple(days))
        for name, days in zip("abc", closed_days * 3, strict=False)
    )
    federation, start = Federation(("a", "b"), 4, members), MONDAY // 86_400 + 3
    for _ in range(7):
        end = federation.find_next_admission_period(start)
        weekdays = [WEEKDAYS[(day + 3) % 7] for day in range(start, end)]
        shares = {
            sum(day not in days for day in weekdays) / (7 - len(days)) for days in closed_days
        }
        assert len(shares) == 1
        assert max(shares) <= 1 / 5 or len(closed_days) > 1
        start = end


def add_closure(federation, site_index, day_count):
    dates = tuple(date(2027, 3, 1) + timedelta(day) for day in range(day_count))
    members = list(federation.members)
    members[site_index] = replace(members[site_index], closed_dates=dates)
    return replace(federation, members=tuple(members))


def plan_daily_picks(federation, batch):
    """Return the batch with all of its releases, and the picks of each day until its next test."""
    counts = np.zeros((batch.next_test_time - MONDAY) // 86_400 + 1)
    for time in range(max(MONDAY, batch.opened_at), batch.next_test_time, 1800):
        bound = int(counts[day := (time - MONDAY) // 86_400])
        budget = Budget(day=time // 86_400, carried_bound=bound, upper_bound=bound)
        if count := batching.compute_pick_limits(federation, batch, budget, time, True).max_count:
            release = Release(time, Forecast(count, 0, 0, 0))
            batch, counts[day] = replace(batch, releases=(*batch.releases, release)), bound + count
    return batch, counts


@pytest.mark.parametrize("fields", [{"closed_weekdays": ("sat", "sun")}, ON_CALL])
@pytest.mark.parametrize(("site_index", "day_count"), [(0, 7), (0, 21), (8, 21), (0, 70)])
def test_declared_closure_leaves_the_other_sites_supplied(fields, site_index, day_count):
    """STALL-3: the closed site must still have time for its share before the deadline."""
    federation = add_closure(create_federation([6], 8, **fields), site_index, day_count)
    batch, counts = plan_daily_picks(federation, plan_batch(federation, MONDAY + 6 * 3600))
    assert counts[:5].min() >= 1600
    member = federation.members[site_index]
    working_days = compute_working_days(member, MONDAY, np.array([batch.deadline])).item()
    assert counts.sum() / 9 < 0.95 * working_days * member.daily_label_capacity
    assert working_days < 5.01


def test_closed_site_with_spare_capacity_costs_no_picks():
    federation = create_federation([6], 8, labels_per_expert=100, closed_weekdays=("sat", "sun"))
    assert forecast_cadence(add_closure(federation, 0, 7), MONDAY).budget_share >= 0.85


@pytest.mark.parametrize(
    ("shifts", "start_hour", "end_hour", "expected_days"),
    [
        ((Shift(start_hour=22),), 21, 29, 7 / 8),
        ((Shift(start_hour=22),), 28, 29, 0),
        ((), 23, 46, 1),
        ((), 23, 70, 2),
    ],
)
def test_start_of_daylight_saving_time_shortens_the_night(
    shifts, start_hour, end_hour, expected_days
):
    """Hours count from 00:00 UTC on 27 March 2027. Berlin's clocks skip hour 25."""
    member, offset = Member("a", "a", shifts=shifts, time_zone="Europe/Berlin"), 26 * 24
    days = count_days(member, offset + start_hour, offset + end_hour)
    assert days == pytest.approx(expected_days, abs=1e-6)


def test_plan_ignores_the_time_zone_database_of_the_host(tmp_path):
    """STALL-16: in this host's database, Almaty has the rules of Lima."""
    (tmp_path / "Asia").mkdir()
    rules = importlib.resources.files("tzdata").joinpath("zoneinfo/America/Lima").read_bytes()
    (tmp_path / "Asia/Almaty").write_bytes(rules)
    federation = create_federation([0], 8, time_zone="Asia/Almaty")
    members = [replace(site, shifts=(Shift(start_hour=8),)) for site in federation.members]
    zoneinfo.reset_tzpath([str(tmp_path)])
    try:
        deadline = batching.plan_deadline(replace(federation, members=tuple(members)), MONDAY)
    finally:
        zoneinfo.reset_tzpath()
    assert deadline == MONDAY + 3600 * (16 - 5 + 4.5)


@pytest.mark.parametrize(
    ("opening_hour", "punctual_count", "expected_hour"),
    [(12, 3, 71), (23, 3, 71), (12, 0, 71), (23, 0, 83)],
)
def test_late_batch_without_shifts_moves_to_local_midnight_and_then_to_noon(
    opening_hour, punctual_count, expected_hour
):
    """Hours are in UTC, so Berlin's midnight is hour 23."""
    members = tuple(Member(name, name, expert_count=8, time_zone="Europe/Berlin") for name in "abc")
    federation = Federation(("a", "b"), 4, members)
    batch = plan_batch(federation, MONDAY + 3600 * opening_hour)
    batch = replace(batch, punctual_count=punctual_count)
    test = batch.find_due_test(batch.deadline, True, federation.timing)
    time = batching.plan_next_test(federation, batch, test, batch.deadline)
    assert time == MONDAY + 3600 * expected_hour


def test_batch_that_is_late_before_a_closure_leaves_the_other_sites_supplied():
    federation = create_federation([6], 8, closed_weekdays=("sat", "sun"))
    federation = add_closure(federation, 0, 21)
    batch = plan_batch(federation, MONDAY - 3 * 86_400)
    test = batch.find_due_test(batch.deadline, True, federation.timing)
    next_time = batching.plan_next_test(federation, batch, test, batch.deadline)
    _, counts = plan_daily_picks(federation, batch.apply_test(test, 1, next_time))
    assert counts[:4].min() >= 1500


def plan_morning_picks(federation, batch, day_count):
    """Return the batch with the releases at 06:00 of `day_count` days, and their pick counts."""
    counts = []
    for time in range(MONDAY + 6 * 3600, MONDAY + day_count * 86_400, 86_400):
        counts.append(count := compute_limits(federation, batch, time).max_count)
        if count:
            release = Release(time, Forecast(count, 0, 0, 0))
            batch = replace(batch, releases=(*batch.releases, release))
    return batch, counts


def fail_first_test(federation, batch):
    test = batch.find_due_test(batch.deadline, True, federation.timing)
    next_time = batching.plan_next_test(federation, batch, test, batch.deadline)
    return batch.apply_test(test, 1, next_time)


@pytest.mark.parametrize("day_count", [12, 21])
def test_batch_that_is_late_hours_before_a_closure_leaves_the_other_sites_supplied(day_count):
    """STALL-30: the closed site has three working hours left after the test."""
    federation = create_federation([6], 8, closed_weekdays=("sat", "sun"))
    federation, friday = add_closure(federation, 0, day_count), MONDAY - 3 * 86_400
    batch = Batch().create_next(0, friday + 6 * 3600, friday + 11 * 3600, is_timed=True)
    _, counts = plan_morning_picks(federation, fail_first_test(federation, batch), 4)
    assert min(counts) >= 1500


def plan_closure_batch(is_late):
    """Return the federation, the same with six closed weeks, and the batch that spans them."""
    federation = create_federation([6], 8, closed_weekdays=("sat", "sun"))
    closed = add_closure(federation, 0, 42)
    if is_late:
        batch = fail_first_test(closed, plan_batch(closed, MONDAY - 3 * 86_400))
    else:
        batch = plan_batch(closed, MONDAY + 6 * 3600)
    return federation, closed, batch


@pytest.mark.parametrize("is_late", [False, True])
@pytest.mark.parametrize("day_count", [2, 9])
def test_shortened_closure_advances_the_test_and_leaves_time_for_all_picks(is_late, day_count):
    """STALL-28: with less time, only the holder of a defect might be late."""
    federation, closed, batch = plan_closure_batch(is_late)
    federation, time = add_closure(federation, 0, day_count), MONDAY + day_count * 86_400
    batch, counts = plan_morning_picks(closed, batch, day_count)
    test_time = batching.plan_earlier_test(federation, batch, time, has_leaving_site=False)
    assert time < test_time <= time + 8 * 86_400
    member = federation.members[0]
    working_days = compute_working_days(member, time, np.array([test_time])).item()
    assert 320 < sum(counts) / 9 < 0.95 * working_days * member.daily_label_capacity


@pytest.mark.parametrize("is_late", [False, True])
def test_unchanged_closure_keeps_the_test_time(is_late):
    _, federation, batch = plan_closure_batch(is_late)
    for day in 0, 20, 36, 38, 39, 40, 41, 42:
        time = MONDAY + day * 86_400 + 6 * 3600
        assert not batching.plan_earlier_test(federation, batch, time, has_leaving_site=False)


@pytest.mark.parametrize(("feature_count", "round_seconds"), [(192, 100), (384, 130), (768, 180)])
def test_doubled_holds_of_wide_features_do_not_delay_the_deadline(feature_count, round_seconds):
    """STALL-29: with doubled holds, a training round on 768 features took 152 s."""
    federation = replace(create_federation([0], 24, **ON_CALL), feature_count=feature_count)
    batch = plan_batch(federation, MONDAY)
    batch = replace(batch, releases=(Release(MONDAY, Forecast(40, 0, 0, 0)),))
    member = federation.members[0]
    assert batch.deadline == MONDAY + 1800
    assert batching.find_delayed_deadline(federation, member, batch, MONDAY + round_seconds) is None
    assert batching.find_delayed_deadline(federation, member, batch, MONDAY + 300) > batch.deadline
