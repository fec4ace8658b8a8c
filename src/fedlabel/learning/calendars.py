"""How many frames each site's experts label in a period, by its declared calendar."""

import datetime
import functools
import importlib.resources
import zoneinfo

import numpy as np

from fedlabel.core.federation import (
    EPOCH_DATE,
    MAX_SITE_COUNT,
    SECONDS_PER_DAY,
    WEEKDAYS,
    Member,
    TimingSettings,
)
from fedlabel.core.mechanisms.draw import Padding
from fedlabel.errors import InvalidInputError

DEFAULT_LABELS_PER_EXPERT = 40
_ON_DUTY_COUNT = 2
UNDECLARED_SHIFT_SECONDS = 8 * 3600
_DEFECT_SECONDS = 60.0
_DEFECT_TIME_FACTOR = 2
"""A defect is assumed to take twice the mean time of a frame."""
_MIN_ROUND_TURN_COUNT = 10
_SLACK_TURN_COUNT = 10
_SLACK_ROUND_SHARES: dict[Padding, float] = {"fillers": 1 / 3, "blanks": 1 / 10, "none": 0}
"""A batch with blanks must close within one round, and each blank lets an expert catch up."""


@functools.lru_cache(maxsize=2 * MAX_SITE_COUNT)
def _load_time_zone(name: str) -> zoneinfo.ZoneInfo:
    """Prefer the pinned `tzdata` package to the host's database, so that all plans are equal."""
    package = importlib.resources.files("tzdata")
    if name not in package.joinpath("zones").read_text().split():
        return zoneinfo.ZoneInfo(name)
    with package.joinpath(f"zoneinfo/{name}").open("rb") as file:
        return zoneinfo.ZoneInfo.from_file(file, name)


def get_time_zone(member: Member) -> zoneinfo.ZoneInfo:
    try:
        return _load_time_zone(member.time_zone)
    except (KeyError, ValueError, OSError) as error:
        raise InvalidInputError(
            f"time_zone {member.time_zone!r} of site {member.name!r} is unknown; "
            "use a name such as Europe/Berlin"
        ) from error


def validate_calendar(member: Member) -> None:
    get_time_zone(member)
    if member.has_experts and not _compute_expert_hours(member):
        raise InvalidInputError(
            f"site {member.name!r} has experts, but no staffed shift on any open weekday"
        )


def validate_new_calendar(member: Member) -> None:
    """Also refuse the mistakes that must not stop a federation which already runs with them."""
    validate_calendar(member)
    if member.time_zone.partition("/")[0] in ("localtime", "posixrules", "posix", "right"):
        raise InvalidInputError(
            f"time_zone {member.time_zone!r} of site {member.name!r} differs between machines; "
            "use a name such as Europe/Berlin"
        )
    for shift in member.shifts:
        if shift.expert_count > member.expert_count > 0:
            raise InvalidInputError(
                f"site {member.name!r} has {member.expert_count} experts, but a shift with "
                f"{shift.expert_count}"
            )


def get_daily_capacity(member: Member) -> int:
    return member.daily_label_capacity or DEFAULT_LABELS_PER_EXPERT * member.expert_count


@functools.lru_cache(maxsize=2 * MAX_SITE_COUNT)
def compute_staffed_seconds(member: Member) -> int:
    """Return the time in which any expert is at work, on the busiest weekday."""
    is_staffed = np.zeros((len(WEEKDAYS), SECONDS_PER_DAY // 60), np.bool_)
    for shift in member.shifts:
        hours = np.arange(0, 24, 1 / 60) - (shift.start_hour or shift.start_hour_utc or 0)
        rows = [WEEKDAYS.index(day) for day in shift.weekdays if shift.expert_count]
        is_staffed[rows] |= (hours + 1e-9) % 24 < shift.duration_hours
    return 60 * int(is_staffed.sum(axis=1).max()) or UNDECLARED_SHIFT_SECONDS


def count_on_duty_experts(member: Member) -> float:
    """Return the experts who label at the same time."""
    if member.hourly_label_capacity:
        shift_count = max((shift.expert_count for shift in member.shifts), default=_ON_DUTY_COUNT)
        return min(_ON_DUTY_COUNT, member.expert_count, shift_count)
    hours = compute_staffed_seconds(member) / 3600
    return _compute_expert_hours(member) / hours if member.shifts else member.expert_count


@functools.lru_cache(maxsize=4 * MAX_SITE_COUNT)
def get_frame_seconds(member: Member, timing: TimingSettings) -> float:
    """Return the time between an expert's claims. The default allows the declared daily total."""
    if member.frame_seconds:
        return member.frame_seconds
    expert_count = count_on_duty_experts(member)
    seconds = expert_count * compute_staffed_seconds(member) / get_daily_capacity(member)
    seconds = min(_DEFECT_SECONDS, seconds / _DEFECT_TIME_FACTOR)
    if member.hourly_label_capacity:
        seconds = _DEFECT_TIME_FACTOR * expert_count * 3600 / member.hourly_label_capacity
    return min(seconds, timing.round_seconds / _MIN_ROUND_TURN_COUNT)


def compute_slack_seconds(frame_seconds: float, timing: TimingSettings, padding: Padding) -> float:
    """Return how far slow frames may delay an expert's claims without delaying the batch."""
    max_seconds = _SLACK_ROUND_SHARES[padding] * timing.round_seconds
    return min(_SLACK_TURN_COUNT * frame_seconds, max_seconds)


def compute_daily_slot_count(member: Member, timing: TimingSettings) -> float:
    """Return the slots that the team takes in a full working day."""
    expert_seconds = count_on_duty_experts(member) * compute_staffed_seconds(member)
    return min(get_daily_capacity(member), expert_seconds / get_frame_seconds(member, timing))


def compute_working_days(member: Member, start_time: float, end_times: np.ndarray) -> np.ndarray:
    """Return the share of `get_daily_capacity` that is certain to fit in each period."""
    days = range(int(start_time // SECONDS_PER_DAY) - 2, int(end_times[-1] // SECONDS_PER_DAY) + 2)
    periods = [period for day in days for period in _list_periods(member, day)]
    starts, durations, weights = np.array(sorted(periods)).reshape(-1, 3).T
    ends, rates = starts + durations, weights / durations
    if member.hourly_label_capacity and member.shifts:
        # The speed is the same in every staffed hour, however many shifts cover it.
        starts[1:] = np.maximum(starts[1:], np.maximum.accumulate(ends)[:-1])
        rates = 1 / compute_staffed_seconds(member)
    overlaps = np.minimum(end_times[:, None], ends) - np.maximum(start_time, starts)
    working_days: np.ndarray = (np.maximum(overlaps, 0) * rates).sum(axis=1)
    if member.shifts:
        return working_days
    # The shift may be anywhere in the day, so it is assumed to come last.
    whole_days, fractions = np.divmod(working_days + 1e-9, 1)
    shift_fractions = 1 - (1 - fractions) * SECONDS_PER_DAY / UNDECLARED_SHIFT_SECONDS
    return np.asarray(whole_days + np.maximum(0, shift_fractions))


def _compute_expert_hours(member: Member) -> float:
    """Return those of the busiest weekday, on which the site labels its daily capacity."""
    return max(
        (
            sum(s.expert_count * s.duration_hours for s in member.shifts if day in s.weekdays)
            if member.shifts
            else 1.0
            for day in set(WEEKDAYS) - set(member.closed_weekdays)
        ),
        default=0.0,
    )


@functools.lru_cache(maxsize=64 * MAX_SITE_COUNT)
def _list_periods(member: Member, day: int) -> list[tuple[float, float, float]]:
    """Return the start, the duration and the share of a working day of each shift of a date."""
    date, zone = EPOCH_DATE + datetime.timedelta(day), get_time_zone(member)

    def find_time(hour: float, time_zone: datetime.tzinfo) -> datetime.datetime:
        midnight = datetime.datetime.combine(date, datetime.time(), time_zone)
        return (midnight + datetime.timedelta(hours=hour)).astimezone(zone)

    def count_hours(start_hour: float, hours: float, time_zone: datetime.tzinfo) -> float:
        start, end = (find_time(hour, time_zone) for hour in (start_hour, start_hour + hours))
        return (end.timestamp() - start.timestamp()) / 3600

    periods = [] if member.shifts else [(find_time(0, zone), count_hours(0, 24, zone), 1.0)]
    for shift in member.shifts:
        hour = shift.start_hour or shift.start_hour_utc or 0
        time_zone = datetime.UTC if shift.start_hour is None else zone
        start, hours = find_time(hour, time_zone), shift.duration_hours
        # A shift ends by the local clock, so the start of daylight saving time shortens it.
        if (local_hours := count_hours(hour, hours, time_zone)) < hours - 0.01:
            hours = local_hours
        if shift.expert_count and hours > 0 and WEEKDAYS[start.weekday()] in shift.weekdays:
            weight = shift.expert_count * hours / _compute_expert_hours(member)
            periods.append((start, hours, weight))
    return [
        (start.timestamp(), hours * 3600, weight)
        for start, hours, weight in periods
        if WEEKDAYS[start.weekday()] not in member.closed_weekdays
        and start.date() not in member.closed_dates
    ]
