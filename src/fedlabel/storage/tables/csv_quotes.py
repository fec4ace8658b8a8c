"""Detection of a stray quote, after which a CSV parser reads the next rows as one value."""

import re

from fedlabel.errors import InvalidInputError
from fedlabel.storage.tables.csv_layout import CsvLayout

_LINE = re.compile(rb"[^\r\n]*+(?:\r\n?|\n)?")
# Before Python 3.11.5, as in Debian 12, a possessive group ends where its failed last attempt did.
# The alternative `(?!)` fails without moving.
_QUOTED_VALUE = re.compile(rb'"(?:[^"]++|""|(?!))*+"(?P<rest>[^\r\n]*+)')


class QuoteChecker:
    """Validates the quoted values of one file that contain a line ending."""

    def __init__(self, layout: CsvLayout, max_value_bytes: int) -> None:
        self._max_value_bytes = max_value_bytes
        self._delimiter = layout.delimiter.encode()
        self._delimiter_count = layout.field_count - 1
        self._title_line_count = layout.header_line - 1
        self._line_number = layout.header_line
        self._pending = b""
        """The unchecked bytes, from the start of line `_line_number`."""
        self._offset = 0
        value_byte = rb"[^\r\n%s]" % re.escape(self._delimiter)
        # A quote opens a value only at the start of a field.
        self._single_line_values = re.compile(
            rb'(?:[^"]++|(?<=%s)"|"(?:[^"\r\n]++|""|(?!))*+"|(?!))*+' % value_byte
        )

    def check_block(self, block: bytes, is_last: bool) -> None:
        """Raise if the next `block` of the file shows that a quote hides rows."""
        data = self._pending + block
        while self._title_line_count:
            data = data[_match_end(_LINE, data, 0, len(data)) :]
            self._title_line_count -= 1
        end = len(data) if is_last else _find_line_start(data, len(data.removesuffix(b"\r")))
        position = self._offset
        while data.find(b'"', position, end) >= 0:
            position = _match_end(self._single_line_values, data, position, end)
            if position == end:
                break
            value = _QUOTED_VALUE.match(data, position, end)
            if value is None and not is_last and end - position <= self._max_value_bytes:
                break
            if value is None or self._hides_rows(value):
                raise InvalidInputError(
                    f"line {self._line_number + _count_line_endings(data[:position])}: a value "
                    "starts with a quote that is not closed in that line, so the next rows would "
                    "be part of the value; remove or close the quote"
                )
            position = value.start("rest")
        else:
            position = max(position, end)
        start = _find_line_start(data, position)
        self._line_number += _count_line_endings(data[:start])
        self._pending, self._offset = data[start:], position - start

    def _hides_rows(self, value: re.Match[bytes]) -> bool:
        """Return whether text follows the closing quote, or the value's lines are whole rows."""
        if value["rest"].partition(self._delimiter)[0].strip(b" \t\0\x1a"):
            return True
        text = value.string[_find_line_start(value.string, value.start()) : value.end()]
        counts = [line.count(self._delimiter) for line in text.splitlines() if line]
        # The first line has more if the quote was opened because its cell holds a delimiter.
        return counts[0] >= self._delimiter_count == counts[-1]


def _match_end(pattern: re.Pattern[bytes], data: bytes, start: int, end: int) -> int:
    match = pattern.match(data, start, end)
    return match.end() if match else start


def _find_line_start(data: bytes, position: int) -> int:
    return 1 + max(data.rfind(b"\n", 0, position), data.rfind(b"\r", 0, position))


def _count_line_endings(data: bytes) -> int:
    return data.count(b"\n") or data.count(b"\r")
