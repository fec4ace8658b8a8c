"""Conversion of the `captured_at` column to Unix time. A time without an offset is UTC."""

import contextlib
import math
import re
from datetime import UTC, datetime, timedelta

import dateutil.parser
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from fedlabel.errors import InvalidInputError
from fedlabel.storage.tables.chunk import is_numeric_type
from fedlabel.storage.tables.numbers import NumberFormat, parse_numbers
from fedlabel.storage.tables.texts import clear_missing_markers, convert_to_texts
from fedlabel.storage.tables.time_notation import mask_known_notations, normalize_times
from fedlabel.storage.tables.validation import RowErrors

_YEAR_LAST_DATE = (
    r"(?:^|[^\d:./+-])(?P<first>\d{1,2}) ?(?P<separator>[ ./-]) ?(?P<second>\d{1,2})"
    r" ?[ ./-] ?(?P<year>\d{4}|\d{2})(?:$|[^\d:])"
)
_MIN_RECENT_YEAR = 21
"""Of two digits. An earlier year of capture suggests that the digits are not a year."""
_EPOCH = datetime(1970, 1, 1, tzinfo=UTC)
_MAX_UNIX_SECONDS = 1e11
_UNIX_SECONDS_RANGE = (631_152_000, 4_102_444_800)  # The years 1990 to 2099.
_MAX_UPTIME_SECONDS = 1e7
"""A camera whose clock is not set counts from 1970."""
_COMPACT_FORMAT = "%Y%m%d%H%M%S"
_COMPACT_DIGIT_COUNTS = (8, 10, 12, 14, 17, 20)
_SPREADSHEET_DAY_OF_EPOCH = 25_569
_SPREADSHEET_DAY_RANGE = (36_526, 73_051)  # The years 2000 to 2099.


class TimeParser:
    """Parses the chunks of one file, which must agree on the order of day and month."""

    def __init__(self) -> None:
        self._is_day_first: bool | None = None

    def extract_times(
        self, column: pa.Array, row_numbers: np.ndarray, errors: RowErrors
    ) -> np.ndarray:
        """Return float64 seconds, with NaN for an empty value."""
        if pa.types.is_timestamp(column.type) or pa.types.is_date(column.type):
            return _convert_timestamps(column, None)
        if is_numeric_type(column.type):
            numbers = np.asarray(column.cast(pa.float64(), safe=False))
            times, is_present = _convert_numbers(numbers), ~np.isnan(numbers)
        else:
            column = clear_missing_markers(convert_to_texts(column, "captured_at"))
            times = self._parse_texts(normalize_times(column), row_numbers)
            is_present = np.asarray(column.is_valid())
        errors.reject_rows(
            np.isnan(times) & is_present,
            lambda row: (
                f"captured_at {str(column[row].as_py())[:60]!r} is not a time; "
                "write it like 2027-03-01T08:30:00Z"
            ),
        )
        return times

    def _parse_texts(self, texts: pa.Array, row_numbers: np.ndarray) -> np.ndarray:
        is_known = mask_known_notations(texts)
        for time_zone in () if is_known.false_count else ("UTC", None):
            with contextlib.suppress(pa.ArrowInvalid):
                return _convert_timestamps(texts, time_zone)
        numbers = parse_numbers(pc.replace_substring(texts, ",", "."), NumberFormat())
        times = _convert_numbers(np.asarray(numbers))
        texts = pc.if_else(is_known, texts, None)
        dates = pc.extract_regex(texts, _YEAR_LAST_DATE)
        if self._is_day_first is None:
            self._is_day_first = _detect_day_first(texts, dates, row_numbers)
        for index in np.flatnonzero(np.asarray(pc.and_(numbers.is_null(), texts.is_valid()))):
            text, date = texts[index].as_py(), dates[index].as_py()
            if date and self._is_day_first and _may_start_with_year(date):
                raise InvalidInputError(
                    f"row {row_numbers[index]}: captured_at {text[:60]!r} is ambiguous, because "
                    "the day or the year may come first; write dates as YYYY-MM-DD"
                )
            times[index] = self._parse_text(text, date)
        return times

    def _parse_text(self, text: str, year_last_date: dict[str, str] | None) -> float:
        is_day_first = bool(year_last_date and self._is_day_first)
        # dateutil reads UTC+1 as POSIX does, one hour behind UTC.
        text = re.sub(r"(?:UTC|GMT) ?(?=[+-]\d)", " ", text)
        try:
            time = dateutil.parser.parse(
                text, default=_EPOCH, dayfirst=is_day_first, tzinfos=_get_utc_offset
            )
            seconds = time.timestamp()
        except (ValueError, OverflowError):
            return math.nan
        # dateutil swaps day and month if the requested order is impossible.
        day_field = "first" if is_day_first else "second"
        is_swapped = year_last_date and int(year_last_date[day_field]) != time.day
        return math.nan if is_swapped or time.year == _EPOCH.year else seconds


def _get_utc_offset(zone_name: str | None, offset_seconds: int | None) -> int:
    if zone_name and offset_seconds is None:
        raise ValueError(f"time zone abbreviation {zone_name!r} is ambiguous")
    return offset_seconds or 0


def _detect_day_first(texts: pa.Array, dates: pa.Array, row_numbers: np.ndarray) -> bool | None:
    ambiguous_index = None
    for index, date in enumerate(dates.to_pylist()):
        if date is None or int(date["first"]) == int(date["second"]):
            continue
        if int(date["second"]) > 12:
            return False
        if int(date["first"]) > 12 or date["separator"] == ".":
            return True
        ambiguous_index = index if ambiguous_index is None else ambiguous_index
    if ambiguous_index is None:
        return None
    raise InvalidInputError(
        f"row {row_numbers[ambiguous_index]}: captured_at {texts[ambiguous_index].as_py()!r} is "
        "ambiguous, because the day or the month may come first; write dates as YYYY-MM-DD"
    )


def _may_start_with_year(date: dict[str, str]) -> bool:
    """Hyphens are usual in both YY-MM-DD and DD-MM-YY.

    Other separators favor the year last, unless the year first gives the more recent past date.
    """
    first, month, last = (int(date[name]) for name in ("first", "second", "year"))
    if first == last or not (10 <= first <= 31 and 1 <= month <= 12 and 1 <= last <= 31):
        return False
    # The latest local date is one day ahead of UTC.
    tomorrow = datetime.now(UTC) + timedelta(days=1)
    latest_date = (tomorrow.year % 100, tomorrow.month, tomorrow.day)
    readings = [(first, month, last), (last, month, first)]
    is_more_recent = readings[0] == max(
        (item for item in readings if item <= latest_date), default=None
    )
    is_likelier = first >= _MIN_RECENT_YEAR and (last < _MIN_RECENT_YEAR or is_more_recent)
    return date["separator"] == "-" or is_likelier


def _convert_timestamps(column: pa.Array, time_zone: str | None) -> np.ndarray:
    microseconds = column.cast(pa.timestamp("us", time_zone), safe=False).cast(pa.int64())
    return np.asarray(microseconds, np.float64) / 1e6


def _convert_numbers(values: np.ndarray) -> np.ndarray:
    """Read Unix time in s, ms, us or ns, a spreadsheet's day number, or digits such as 20270301.

    For the years 1990 to 2099 their ranges are disjoint, except that YYYYMMDDHH overlaps Unix time.
    Any other value becomes NaN.
    """
    _reject_two_digit_years(values)
    seconds = values
    for _ in range(3):
        seconds = np.where(seconds >= _MAX_UNIX_SECONDS, seconds / 1000, seconds)
    is_unix_time = _is_within(seconds, *_UNIX_SECONDS_RANGE)
    times = np.where(is_unix_time | _is_within(values, 0, _MAX_UPTIME_SECONDS), seconds, np.nan)
    is_day_number = _is_within(values, *_SPREADSHEET_DAY_RANGE)
    times[is_day_number] = np.round((values[is_day_number] - _SPREADSHEET_DAY_OF_EPOCH) * 86_400)
    for digit_count in _COMPACT_DIGIT_COUNTS:
        is_compact = _is_within(values / 10.0 ** (digit_count - 4), 1990, 2100)
        dates = _convert_compact(values[is_compact] * 10.0 ** (14 - digit_count))
        # Only 1% of the Unix times in this range are also valid dates.
        if digit_count != 10 or 2 * np.isnan(dates).sum() <= len(dates):
            times[is_compact] = dates
    return times


def _reject_two_digit_years(values: np.ndarray) -> None:
    """YYMMDD is also DDMMYY, or an unset clock. YYMMDDHHMM is also a Unix time after 2036."""
    for digit_count, first_year in ((6, 10), (10, _MIN_RECENT_YEAR)):
        numbers = values[_is_within(values / 10 ** (digit_count - 2), first_year, 100)]
        dates = _convert_compact(2e13 + numbers * 10 ** (12 - digit_count))
        if 2 * np.isfinite(dates).sum() > np.isfinite(values).sum():
            raise InvalidInputError(
                f"captured_at '{numbers[0]:.0f}' is ambiguous, because it may be a date with a "
                "year of two digits or a number of seconds; write dates as YYYY-MM-DD"
            )


def _is_within(values: np.ndarray, start: float, end: float) -> np.ndarray:
    return (start <= values) & (values < end)


def _convert_compact(values: np.ndarray) -> np.ndarray:
    """Convert YYYYMMDDHHMMSS with a fraction, which float64 resolves to 4 ms."""
    # Rounding can put a full minute just below its multiple of 100.
    whole = np.floor(values + 0.005 * (values % 100 > 60))
    texts = pa.array(whole.astype(np.int64)).cast(pa.string())
    parsed = pc.strptime(texts, _COMPACT_FORMAT, "s", error_is_null=True)
    # strptime turns February 30 into a day of March.
    is_exact = pc.equal(pc.strftime(parsed, _COMPACT_FORMAT), texts)
    return np.asarray(
        _convert_timestamps(pc.if_else(is_exact, parsed, None), None) + (values - whole)
    )
