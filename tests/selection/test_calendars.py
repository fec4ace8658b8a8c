import importlib.resources
import zoneinfo
from datetime import UTC, date, datetime

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from fedlabel.core.federation import WEEKDAYS, Federation, Member, Shift, TimingSettings
from fedlabel.errors import InvalidInputError
from fedlabel.learning import batching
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
        end_time = batching.plan_empty_until(replace(federation, members=tuple(members)), MONDAY)
    finally:
        zoneinfo.reset_tzpath()
    assert end_time == MONDAY + 3600 * (16 - 5)


def create_hourly_federation(**fields_of_last_site):
    site = Member("a", "a", shifts=(Shift(7, 8, 3),), closed_weekdays=("sat", "sun"))
    other = replace(site, name="b", masking_key="b", shifts=(Shift(7, 8, 9),))
    members = site, other, replace(site, name="c", masking_key="c", **fields_of_last_site)
    return Federation(("a", "b"), 4, members, timing=TimingSettings(admission_hours=4))


def list_admission_hours(federation):
    """Return those of the week from Thursday on, in hours since its start."""
    start = period = federation.timing.get_admission_period(MONDAY + 3 * 86_400)
    hours = []
    while period < start + 7 * 6:
        period = federation.find_next_admission_period(period)
        hours.append(4 * (period - start))
    return hours


def test_admission_hours_apply_only_on_common_working_days():
    expected = [*range(4, 49, 4), *range(100, 169, 4)]
    assert list_admission_hours(create_hourly_federation()) == expected
    assert list_admission_hours(create_hourly_federation(closed_weekdays=("sun",))) == [168]


@pytest.mark.parametrize(
    "fields", [{"shifts": ()}, {"shifts": (Shift(8, 8, 3),)}, {"time_zone": "Europe/Berlin"}]
)
def test_admission_hours_are_refused_without_common_shifts(fields):
    with pytest.raises(InvalidInputError, match="admission_hours requires"):
        create_hourly_federation(**fields)
