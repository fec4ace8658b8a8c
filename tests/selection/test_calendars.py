from datetime import UTC, date, datetime

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedlabel.core.federation import WEEKDAYS, Federation, Member, Shift
from fedlabel.errors import InvalidInputError
from fedlabel.learning.cadence import forecast_cadence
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
        (create_federation([0], 24), 1, 0.9),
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
