"""JSON documents that site servers and coordinators both return."""

import contextlib
from datetime import UTC, date, datetime, timedelta

import msgspec

from fedlabel.core.federation import Federation
from fedlabel.core.lineage import Lineage, Roster
from fedlabel.core.state import PublicState


def convert_day(day: int | None) -> date | None:
    """Return the UTC date that is `day` days after the Unix epoch."""
    return None if day is None else date(1970, 1, 1) + timedelta(days=day)


def convert_time(unix_time: float | None) -> datetime | None:
    """Return `None` also outside the years 1 to 9999, where a file's `captured_at` may lie."""
    with contextlib.suppress(ValueError):
        return None if unix_time is None else datetime.fromtimestamp(unix_time, UTC)
    return None


class Schedule(msgspec.Struct, frozen=True):
    """`next_round_at` is null while rounds are paused or manual.

    New uploads enter the pool at `next_admission_at`, or in the next round if it is null.
    """

    is_paused: bool
    next_round_at: datetime | None
    next_admission_at: datetime | None


def describe_schedule(
    federation: Federation, state: PublicState, is_paused: bool, now: float
) -> Schedule:
    timing = federation.timing
    if timing.manual_rounds:
        return Schedule(is_paused, None, None)
    round_time = None if is_paused else (now // timing.round_seconds + 1) * timing.round_seconds
    period = state.find_next_admission(federation.select_active(), timing.get_admission_period(now))
    admission_time = period * timing.admission_seconds
    is_first_round = not len(state.cohorts.ages)  # It admits every upload.
    times = round_time, round_time if is_first_round else admission_time
    return Schedule(is_paused, *map(convert_time, times))


class ModelVersion(msgspec.Struct, frozen=True):
    """`sites` lists every contributor so far, and `members` those of the last included round.

    `rosters` gives the sites of each round since the previous version.
    """

    version: int
    published_at: datetime | None
    rounds: list[int]
    sites: tuple[str, ...]
    members: tuple[str, ...]
    rosters: tuple[Roster, ...]


def describe_model(lineage: Lineage) -> ModelVersion:
    published_at = convert_time(lineage.published_at)
    sites = lineage.sites, lineage.members, lineage.rosters
    return ModelVersion(lineage.version, published_at, lineage.rounds, *sites)
