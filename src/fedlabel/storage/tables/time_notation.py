"""The notations of a time that have one reading. Arrow and dateutil would guess at others."""

import pyarrow as pa
import pyarrow.compute as pc

_WEEKDAY = r"(?:(?:mon|tue|wed|thu|fri|sat|sun)[a-z]*\.?,? +)?"
_MONTH = r"(?:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*\.?"
_DAY = r"\d{1,2}(?:st|nd|rd|th|\.)?"
_YEAR = r"(?:\d{4}|\d{2})"
_SEPARATOR = r" ?[ ./-] ?"
_NUMERIC_DATE = (
    rf"(?:\d{{4}}{_SEPARATOR}(?:0?[1-9]|1[0-2]){_SEPARATOR}\d{{1,2}}|\d{{8}}"
    rf"|\d{{1,2}}{_SEPARATOR}\d{{1,2}}{_SEPARATOR}{_YEAR})"
)
_DATE = (
    rf"{_WEEKDAY}(?:{_NUMERIC_DATE}|{_DAY}[ /-]?{_MONTH},?[ /-]?{_YEAR}"
    rf"|{_MONTH}[ /-]{_DAY},?[ /-]{_YEAR}|\d{{4}}[ /-]{_MONTH}[ /-]\d{{1,2}})"
)
_FRACTION = r"(?:[.,]\d+)?"
_CLOCK = (
    rf"(?:\d{{1,2}}:\d\d(?::\d\d{_FRACTION})?(?: ?[ap]\.?m\.?)?|\d{{1,2}} ?[ap]\.?m\.?"
    rf"|\d{{4}}|\d{{6}}{_FRACTION})"
)
_OFFSET = r"[+-](?:(?:0\d|1[0-4])(?::?\d\d)?|\d(?::\d\d)?)"
_ZONE = rf"(?: ?(?:z|utc|gmt|(?:(?:utc|gmt) ?)?{_OFFSET}))?"
_NOTATIONS = (
    rf"{_DATE}(?:(?:t|,? +|,? at | - ){_CLOCK}{_ZONE})?",
    rf"{_CLOCK}{_ZONE},? +{_DATE}",
    rf"{_WEEKDAY}{_MONTH} +{_DAY} {_CLOCK}{_ZONE} \d{{4}}",
    r"\d{4}-\d\d-\d\d[t ]\d\d(?:z|\+\d\d(?::?\d\d)?)?",  # In 18-05, 05 may be minutes or an offset.
)
_REPLACEMENTS = {
    r"[\s\pZ]+": " ",
    r"^(\d{8})[_-](\d{6})$": r"\1\2",
    r"^(\d{4}):(\d\d):(\d\d) ": r"\1-\2-\3 ",  # Exif
    rf"^({_NUMERIC_DATE})[T _](\d\d)[.-](\d\d)[.-](\d\d)($|[^-])": r"\1 \2:\3:\4\5",
    rf"^({_NUMERIC_DATE})(?:_|\.,? )": r"\1 ",
    rf"(?i)^({_DATE})-(\d\d:\d\d:\d\d|\d{{6}})": r"\1 \2",  # Without seconds, it may be an offset.
    r"(\d)h(\d\d)": r"\1:\2",
    r"(:\d\d\S* \S*[+-]\d\d:?\d\d) (?:[A-Z]{3,5}|\([\pL ]+\))$": r"\1",  # The offset decides.
}
_ISO_TIME = rf"^\d{{4}}-\d\d-\d\d(?:[T ]\d\d:\d\d(?::\d\d{_FRACTION})?(?:Z|{_OFFSET})?)?$"


def normalize_times(texts: pa.Array) -> pa.Array:
    """Rewrite local and file name separators, and drop a zone name after an offset."""
    if pc.match_substring_regex(texts, _ISO_TIME).false_count:
        for pattern, replacement in _REPLACEMENTS.items():
            texts = pc.replace_substring_regex(texts, pattern, replacement)
    return texts


def mask_known_notations(texts: pa.Array) -> pa.Array:
    """Return which `texts` have a full date, and optionally a time of day and an offset."""
    return pc.match_substring_regex(texts, f"(?i)^ ?(?:{'|'.join(_NOTATIONS)}) ?$")
