"""Numbers written as text, with a decimal point or a decimal comma."""

import re
from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from fedlabel.errors import InvalidInputError
from fedlabel.storage.tables.texts import trim_texts

_CANONICAL_NUMBER = r"(?i)^[+-]?((\d+\.?\d*|\.\d+)(e[+-]?\d+)?|nan|inf(inity)?)$"
_GROUP_SEPARATORS = "'\u2019 \u00a0\u202f"
_ANY_NUMBER = re.compile(
    rf"[+\-\u2212]?([.,]?\d[\d.,{_GROUP_SEPARATORS}]*(e[+-]?\d+)?|nan|inf(inity)?)", re.IGNORECASE
)
_AMBIGUOUS_NUMBER = re.compile("[-+\u2212]?[1-9][0-9]{0,2}([.,])[0-9]{3}")
_PLAIN_DECIMAL = re.compile(r"-?\d+\.(\d{4,}|\d{1,2})")
_OTHER_MARK = {".": ",", ",": "."}
_NUMBERS_BY_MARK = {
    mark: re.compile(
        rf"[+\-\u2212]?([1-9]\d{{0,2}}([{other_mark}{_GROUP_SEPARATORS}]\d{{3}})+|\d*)"
        rf"([{mark}]\d*)?([eE][+-]?\d+)?"
    )
    for mark, other_mark in _OTHER_MARK.items()
}
_MIN_EVIDENCE_COUNT = 2
_MIN_EVIDENCE_SHARE = 0.02
"""Of the ambiguous cells. Fewer unambiguous cells may be corrupt, and decide nothing."""


class NumberFormat(NamedTuple):
    decimal_mark: str = "."
    allows_grouping: bool = False
    """True only if the file proves its decimal mark, so that the other mark separates thousands."""


class Notation(NamedTuple):
    """What the sample of one column proves."""

    has_decimals: bool
    has_grouping: bool


def is_number(text: str) -> bool:
    """Return whether `text` is a number in some locale."""
    return _ANY_NUMBER.fullmatch(text.strip()) is not None


def detect_number_format(cells: Iterable[tuple[int, str]], delimiter: str) -> NumberFormat:
    """Infer the decimal mark from `(line number, text)` pairs by a majority of unambiguous ones."""
    votes = {".": 0, ",": 0}
    ambiguous_cells, has_grouping = [], False
    for line, cell in cells:
        if _PLAIN_DECIMAL.fullmatch(cell):  # The usual case, which needs none of the other tests.
            votes["."] += 1
            continue
        text = cell.strip()
        if not re.search("[.,]", text) or not is_number(text):
            continue
        if _AMBIGUOUS_NUMBER.fullmatch(text):
            ambiguous_cells.append((line, text))
            continue
        for mark, pattern in _NUMBERS_BY_MARK.items():
            if pattern.fullmatch(text):
                votes[mark] += 1
                has_grouping |= _OTHER_MARK[mark] in text
    margin, ambiguous_count = abs(votes["."] - votes[","]), len(ambiguous_cells)
    min_margin = max(_MIN_EVIDENCE_COUNT, _MIN_EVIDENCE_SHARE * ambiguous_count)
    if margin >= min(ambiguous_count, min_margin):
        allows_grouping = has_grouping or ambiguous_count > 0 or margin >= min_margin
        return NumberFormat(max(votes, key=votes.__getitem__), allows_grouping)
    for line, text in ambiguous_cells:
        if delimiter == "," and "." in text:
            continue
        raise InvalidInputError(
            f"line {line}: {text!r} is ambiguous, because its separator "
            "may mark decimals or thousands; save the file with commas between fields, decimal "
            "points and no thousands separators"
        )
    return NumberFormat()


def check_decimal_mark(name: str, cells: Iterable[str], number_format: NumberFormat) -> None:
    """Raise if the column `name` has another decimal mark than the file, and would be misread."""
    mark, texts = number_format.decimal_mark, list(map(str.strip, cells))
    if _OTHER_MARK[mark] not in "".join(texts):
        return
    texts = list(filter(is_number, texts))
    own_count, other_count = (
        sum(
            item in text and not _NUMBERS_BY_MARK[_OTHER_MARK[item]].fullmatch(text)
            for text in texts
        )
        for item in (mark, _OTHER_MARK[mark])
    )
    is_outvoted = other_count > own_count and other_count >= _MIN_EVIDENCE_COUNT
    if is_outvoted and any(map(_AMBIGUOUS_NUMBER.fullmatch, texts)):
        raise InvalidInputError(
            f"column {name!r} has the decimal mark {_OTHER_MARK[mark]!r}, and other features "
            f"have {mark!r}; use one mark for all"
        )


def detect_notation(cells: Iterable[str], mark: str) -> Notation:
    """Classify the sample `cells` of one column, in a file with the decimal `mark`."""
    texts, is_valid = list(map(str.strip, cells)), _NUMBERS_BY_MARK[mark].fullmatch
    grouped_texts = (text for text in texts if _OTHER_MARK[mark] in text)
    return Notation(
        any(mark in text and is_valid(text) for text in texts),
        any(is_valid(text) and not _AMBIGUOUS_NUMBER.fullmatch(text) for text in grouped_texts),
    )


def check_grouping(parts: Sequence[pa.Array], notations: Mapping[str, Notation], mark: str) -> None:
    """Raise if a value such as 42.503, in a column with 35,19, may have another decimal mark.

    It means 42503 only if its column proves a thousands separator and its row has the decimal
    `mark`. The concatenation of `parts` is that of the columns of `notations`.
    """
    other_mark = _OTHER_MARK[mark]
    buffers = (np.frombuffer(part.buffers()[2] or b"", np.uint8) for part in parts)
    if not any(ord(other_mark) in buffer for buffer in buffers):
        return
    texts = trim_texts(pa.concat_arrays(parts))

    def match_cells(pattern: str) -> np.ndarray:
        return np.asarray(pc.match_substring_regex(texts, pattern)).reshape(len(notations), -1)

    has_decimals, has_grouping = np.array(list(notations.values())).T[:, :, np.newaxis]
    is_grouped = has_grouping & match_cells(f"[{mark}]").any(axis=0)
    is_ambiguous = match_cells(f"^{_AMBIGUOUS_NUMBER.pattern}$") & match_cells(f"[{other_mark}]")
    for index in np.flatnonzero(is_ambiguous & has_decimals & ~is_grouped).tolist():
        raise InvalidInputError(
            f"{texts[index].as_py()!r} is ambiguous, because other rows of column "
            f"{list(notations)[index * len(notations) // len(texts)]!r} have the decimal mark "
            f"{mark!r}; use one mark in all rows, and no thousands separators"
        )


def parse_numbers(texts: pa.Array, number_format: NumberFormat) -> pa.Array:
    """Convert `texts` to float64. A value that is not a number becomes null."""
    if number_format.decimal_mark == ".":
        try:
            return texts.cast(pa.float64())
        except pa.ArrowInvalid:
            pass
    texts = pc.replace_substring(trim_texts(texts), "\u2212", "-")
    other_mark = _OTHER_MARK[number_format.decimal_mark]
    separator = f"[{_GROUP_SEPARATORS}{other_mark if number_format.allows_grouping else ''}]"
    grouped = rf"^[+-]?[1-9]\d{{0,2}}({separator}\d{{3}})+([{number_format.decimal_mark}]\d*)?$"
    is_grouped = pc.match_substring_regex(texts, grouped)
    texts = pc.if_else(is_grouped, pc.replace_substring_regex(texts, separator, ""), texts)
    texts = pc.if_else(pc.match_substring(texts, other_mark), None, texts)
    texts = pc.replace_substring(texts, number_format.decimal_mark, ".")
    is_valid = pc.match_substring_regex(texts, _CANONICAL_NUMBER)
    return pc.if_else(is_valid, texts, None).cast(pa.float64())
