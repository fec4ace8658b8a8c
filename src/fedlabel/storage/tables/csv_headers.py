"""Detection of a header below the first one, as in concatenated CSV files."""

import re
from collections.abc import Collection, Mapping, Sequence

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from fedlabel.errors import InvalidInputError
from fedlabel.storage.tables.chunk import join_short_columns, normalize_name
from fedlabel.storage.tables.csv_layout import CsvLayout, split_line
from fedlabel.storage.tables.texts import MISSING_MARKERS

_KEY_COLUMNS = ("frame_id", "features", "label")
_NAME_PADDING = ' "\ufeff'


class HeaderChecker:
    """A later header must have the columns `names` at their first indices.

    A line is a header if any cell is the name of the key column, or if all cells of `names` are
    names. In a feature column, any word is a name. So is a line with all numbers of numbered
    columns, and with another column's name or a usual name of an id.
    """

    def __init__(
        self, layout: CsvLayout, names: Sequence[str], numeric_names: Collection[str]
    ) -> None:
        self._layout = layout
        self._indices = [layout.column_indices[name] for name in names]
        self._feature_indices = [layout.column_indices[name] for name in numeric_names]
        key = next((name for name in _KEY_COLUMNS if name in names), _KEY_COLUMNS[0])
        self._key_pattern = "(?i:{})".format(key.replace("_", r"[\s_-]*"))
        header = [name.strip() for name in layout.header]
        numbers = [header[index] for index in self._feature_indices]
        self._numbers = numbers if len(numbers) > 1 and all(map(str.isdigit, numbers)) else []
        """The names of numbered columns. They look like values, so a header needs one more sign."""
        words = "|".join(map(re.escape, {"id", "name", *header} - {"", *numbers}))
        self._sign_pattern = rf"^\W*(?i:\w*_id|{words})\W*$"

    def mask_headers(
        self, batch: pa.RecordBatch, numbers: Mapping[int, pa.Array], line_numbers: np.ndarray
    ) -> np.ndarray:
        """Return which rows repeat the first header, and raise for any other header.

        `batch` has all columns of the file, and `numbers` the parsed features by column index.
        """
        is_header = np.zeros(len(batch), bool)
        numeric = {index for index, values in numbers.items() if not values.null_count}
        texts = [batch[index] for index in range(batch.num_columns) if index not in numeric]
        for joined, count in join_short_columns(texts):
            is_key = pc.match_substring_regex(joined, rf"^\W*{self._key_pattern}\W*$")
            is_header |= np.asarray(is_key).reshape(count, len(batch)).any(axis=0)
        if not numeric:
            is_header[self._find_name_rows(batch, line_numbers)] = True
        if self._numbers:
            is_header[self._find_numbered_headers(batch, texts)] = True
        for row in np.flatnonzero(is_header).tolist():
            cells = {index: batch[index][row].as_py() for index in self._indices}
            self._check_names(cells, int(line_numbers[row]))
        return is_header

    def check_line(self, text: str, line_number: int) -> bool:
        """Return whether `text`, which has another field count than the rows, is a header."""
        if not (self._numbers or re.search(self._key_pattern, text)) or len(text.splitlines()) > 1:
            return False
        cells, pattern = split_line(text, self._layout.delimiter), rf"^\W*{self._key_pattern}\W*$"
        if self._numbers and set(self._numbers) <= {cell.strip(_NAME_PADDING) for cell in cells}:
            pattern += f"|{self._sign_pattern}"
        if not any(re.match(pattern, cell) for cell in cells):
            return False
        self._check_names(dict(enumerate(cells)), line_number)
        return len(cells) == self._layout.header_field_count

    def _find_numbered_headers(
        self, batch: pa.RecordBatch, texts: Sequence[pa.Array]
    ) -> np.ndarray:
        has_sign = np.zeros(len(batch), bool)
        for joined, count in join_short_columns(texts):
            is_name = pc.match_substring_regex(joined, self._sign_pattern)
            has_sign |= np.asarray(is_name).reshape(count, len(batch)).any(axis=0)
        rows = np.flatnonzero(has_sign)
        for name in reversed(self._numbers):
            if len(rows):
                columns = batch.take(rows).columns
                matches = [
                    pc.match_substring_regex(item, rf'^[ "]*{name}[ "]*$') for item in columns
                ]
                rows = rows[np.any(matches, axis=0)]
        return rows

    def _find_name_rows(self, batch: pa.RecordBatch, line_numbers: np.ndarray) -> np.ndarray:
        """A row of units follows the first header directly, and error texts repeat in a row."""
        rows = np.flatnonzero(line_numbers > self._layout.header_line + 1)
        accepts_words = len(self._feature_indices) > 1
        if accepts_words:
            first, second = (batch[index].take(rows) for index in self._feature_indices[:2])
            is_missing = pc.is_in(first, pa.array(MISSING_MARKERS))
            rows = rows[np.asarray(pc.and_not(pc.not_equal(first, second), is_missing))]
        names = pa.array(list(filter(None, map(str.strip, self._layout.header))), pa.string())
        for index in reversed(self._indices):
            if not len(rows):
                break
            cells = pc.utf8_trim(batch[index].take(rows), _NAME_PADDING)
            is_name = (
                pc.match_substring_regex(cells, r"^\pL[\pL\d\s_.-]*$")
                if accepts_words
                else pc.is_in(cells, names)
            )
            rows = rows[np.asarray(is_name)]
        return rows

    def _check_names(self, cells: Mapping[int, str], line_number: int) -> None:
        for index in self._indices:
            name, expected = cells.get(index, "").strip(_NAME_PADDING), self._layout.header[index]
            if normalize_name(name) != normalize_name(expected):
                raise InvalidInputError(
                    f"line {line_number} is a second header, as in concatenated files, and has "
                    f"{name[:40]!r} instead of {expected[:40]!r} in column {index + 1}; "
                    "save each table as a separate file"
                )
