"""The rows of all events in memory, and the current state of each unit. It holds no content."""

from typing import NamedTuple

import numpy as np

from fedlabel.services.site.labels.events import LABELED, NO_ROWS, STATES, AssignmentState, Rank
from fedlabel.storage.pool.text import expand_ranges

PUBLICATION_TYPE = np.dtype([("event_id", "<i8"), ("count", "<i4"), ("version", "<i4")])
"""`version` was trained on the `count` events with consecutive ids from `event_id` on."""
NO_PUBLICATIONS = np.zeros(0, PUBLICATION_TYPE)
_NO_VERSION = np.iinfo(np.int32).max
_REVISION_BITS = 32


def list_published_ids(publications: np.ndarray) -> np.ndarray:
    return expand_ranges(publications["event_id"], publications["event_id"] + publications["count"])


def find_last_rows(units: np.ndarray) -> np.ndarray:
    """Return the index of the last occurrence of each value of the sorted `units`."""
    return np.flatnonzero(np.append(units[1:] != units[:-1], len(units) > 0))


class _SortedRuns:
    """A multimap whose runs double in size, so that an insertion moves O(log n) rows on average."""

    def __init__(self, empty: np.ndarray, key_name: str) -> None:
        self._runs = [(empty[key_name], empty)]
        self._key_name = key_name

    def add_rows(self, rows: np.ndarray) -> None:
        while self._runs and len(self._runs[-1][1]) <= 2 * len(rows):
            rows = np.concatenate([self._runs.pop()[1], rows])
        rows = rows.take(rows[self._key_name].argsort(kind="stable"))
        self._runs.append((rows[self._key_name].copy(), rows))

    def find_rows(self, keys: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        """Return the rows of `keys`, and for each the index of its key."""
        parts, key_indexes = list[np.ndarray](), []
        for run_keys, rows in self._runs:
            starts = run_keys.searchsorted(keys)
            counts = run_keys.searchsorted(keys, "right") - starts
            if counts.any() or not parts:
                parts.append(rows.take(expand_ranges(starts, starts + counts)))
                key_indexes.append(np.repeat(np.arange(len(keys)), counts))
        return np.concatenate(parts), np.concatenate(key_indexes)


class UnitTable(NamedTuple):
    """One row for each unit, sorted by unit, that describes its last event."""

    units: np.ndarray = np.zeros(0, np.uint64)
    event_ids: np.ndarray = np.zeros(0, np.int64)
    frame_hashes: np.ndarray = np.zeros(0, np.uint64)
    states: np.ndarray = np.zeros(0, np.uint8)
    is_picked: np.ndarray = np.zeros(0, np.bool_)
    is_retired: np.ndarray = np.zeros(0, np.bool_)
    is_unpublished: np.ndarray = np.zeros(0, np.bool_)
    """It is a label that training can use, and that no version includes."""
    recencies: np.ndarray = np.zeros(0, np.int64)
    """Orders the labels with features by version and revision. It is -1 for any other event."""

    def find_rows(self, units: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        """Return the position of each of `units`, and whether it has a row there."""
        rows = self.units.searchsorted(units)
        return rows, rows != self.units.searchsorted(units, "right")

    def get_values(self, column: np.ndarray, units: np.ndarray) -> np.ndarray:
        """Return the value of `column` for each of `units`, or zero if it has no row."""
        rows, is_found = self.find_rows(units)
        values = np.zeros(len(units), column.dtype)
        values[is_found] = column[rows[is_found]]
        return values

    def list_units(self, *states: AssignmentState) -> np.ndarray:
        return np.asarray(self.units[np.isin(self.states, list(map(STATES.index, states)))])


class EventIndex:
    """The result does not depend on the order of `add_changes` calls, or on their repetition."""

    def __init__(self) -> None:
        self.table = UnitTable()
        self._events = _SortedRuns(NO_ROWS, "unit")
        self._publications = _SortedRuns(NO_PUBLICATIONS, "event_id")

    def add_changes(self, rows: np.ndarray, publications: np.ndarray) -> None:
        units = rows["unit"]
        if len(rows):
            self._events.add_rows(rows)
        if len(publications):
            expanded = np.repeat(publications, publications["count"])
            expanded["event_id"] = list_published_ids(publications)
            self._publications.add_rows(expanded)
            units = np.concatenate([units, self.table.units[self.table.is_unpublished]])
        if len(units):
            self._update_table(np.sort(units))

    def find_events(self, units: np.ndarray) -> np.ndarray:
        """Return the rows of the distinct `units`, sorted by unit, and oldest first within one."""
        rows, _ = self._events.find_rows(units)
        rows = rows.take(np.lexsort([rows[name] for name in ("event_id", "time", "rank", "unit")]))
        return np.asarray(rows.take(find_last_rows(rows["event_id"])))

    def list_page_ids(self, units: np.ndarray) -> np.ndarray:
        """Return the pages with an event of `units` that is no erasure."""
        rows, _ = self._events.find_rows(units)
        has_content = ~np.isin(rows["rank"], [Rank.RETIREMENT, Rank.ERASED])
        return np.unique(rows["page_id"][has_content])

    def get_versions(self, event_ids: np.ndarray) -> np.ndarray:
        """Return the first model version that was trained on each event, or 0."""
        publications, indexes = self._publications.find_rows(event_ids)
        versions = np.full(len(event_ids), _NO_VERSION, np.int32)
        np.minimum.at(versions, indexes, publications["version"])
        return np.where(versions == _NO_VERSION, 0, versions).astype(np.int64)

    def _update_table(self, sorted_units: np.ndarray) -> None:
        rows = self.find_events(sorted_units[find_last_rows(sorted_units)])
        ends = find_last_rows(rows["unit"])
        last, is_retired = (
            rows.take(ends),
            rows["rank"][np.append(0, ends[:-1] + 1)] == Rank.RETIREMENT,
        )
        versions = self.get_versions(last["event_id"])
        is_label = (last["state"] == LABELED) & last["has_features"]
        recencies = np.where(versions, versions, _NO_VERSION) << _REVISION_BITS
        recencies += np.minimum(last["revision"], 2**_REVISION_BITS - 1)
        new = UnitTable(
            last["unit"],
            last["event_id"],
            last["frame_hash"],
            last["state"],
            last["is_picked"],
            is_retired,
            is_label & ~is_retired & (versions == 0),
            np.where(is_label, recencies, -1),
        )
        positions, is_found = self.table.find_rows(new.units)
        for column, values in zip(self.table, new, strict=True):
            column[positions[is_found]] = values[is_found]
        if not is_found.all():
            self.table = UnitTable._make(
                np.insert(column, positions[~is_found], values[~is_found])
                for column, values in zip(self.table, new, strict=True)
            )
