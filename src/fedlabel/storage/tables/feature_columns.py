"""Decides from a file's header which columns hold the features."""

import re
from collections import defaultdict
from collections.abc import Collection, Mapping, Sequence
from typing import NamedTuple

import pyarrow as pa

from fedlabel.errors import InvalidInputError
from fedlabel.storage.tables.chunk import format_names, is_numeric_list_type, is_numeric_type

_NUMBERED_NAME = re.compile(r"(\D*)(\d{1,9})")
_CONVENTIONAL_NAME = re.compile(r"(|f|feat|features?|emb|embeddings?|vectors?|dim)_?\d*")
_IDENTIFIER_NAME = re.compile(r"(.*_)?id")


class FeatureColumns(NamedTuple):
    """One list column, or one column for each feature."""

    names: tuple[str, ...] = ()
    is_list: bool = False


class FeatureRule(NamedTuple):
    """What a reader knows about the features before it opens a file."""

    known_orders: Sequence[tuple[str, ...]] = ()
    """Normalized column names that are declared as features, or that an earlier file had."""
    accepts_new_names: bool = True
    """Whether columns may be features although neither their names nor numbers indicate it."""


DEFAULT_RULE = FeatureRule()


def sort_numbered_names(names: Collection[str]) -> list[str] | None:
    """Return `names` by number, or `None` unless they are one prefix with distinct numbers."""
    matches = [match for name in names if (match := _NUMBERED_NAME.fullmatch(name))]
    names_by_number = {int(match[2]): match[0] for match in matches}
    if len(names_by_number) == len(names) and len({match[1] for match in matches}) == 1:
        return [name for _, name in sorted(names_by_number.items())]
    return None


def select_features(
    column_types: Mapping[str, pa.DataType], feature_count: int | None, rule: FeatureRule
) -> tuple[FeatureColumns, bool]:
    """Return the feature columns, and whether their names identify them as such.

    The result may have another width than `feature_count`, which the parser reports by row.
    """
    if "features" in column_types:
        return FeatureColumns(("features",), is_list=True), True
    for order in rule.known_orders:
        if column_types.keys() >= set(order):
            return FeatureColumns(order), True
    series = _find_numbered_series(column_types)
    lists = [
        FeatureColumns((name,), is_list=True)
        for name, data_type in column_types.items()
        if is_numeric_list_type(data_type)
    ]
    conventional = [
        columns
        for columns in (*lists, *series)
        if _CONVENTIONAL_NAME.fullmatch(columns.names[0])
        and (columns.is_list or len(columns.names) > 1 or feature_count == 1)
    ]
    complete = [columns for columns in series if len(columns.names) == feature_count]
    preferred = [columns for columns in conventional if columns.is_list or columns in complete]
    if candidates := preferred or conventional or complete:
        return _get_only_candidate(candidates), True
    names = [
        name
        for name, data_type in column_types.items()
        if is_numeric_type(data_type) and not _IDENTIFIER_NAME.fullmatch(name)
    ]
    numeric = FeatureColumns(tuple(sort_numbered_names(names) or names))
    if not rule.accepts_new_names:
        return FeatureColumns(), False
    if not lists or (names and feature_count in (None, len(names))):
        lists.append(numeric)
    return _get_only_candidate(lists), False


def _find_numbered_series(column_types: Mapping[str, pa.DataType]) -> list[FeatureColumns]:
    """A series includes its columns without numbers, so that no other column replaces them."""
    names_by_prefix = defaultdict(list)
    for name in column_types:
        if match := _NUMBERED_NAME.fullmatch(name):
            names_by_prefix[match[1]].append(name)
    return [
        FeatureColumns(tuple(ordered))
        for names in names_by_prefix.values()
        if any(is_numeric_type(column_types[name]) for name in names)
        and (ordered := sort_numbered_names(names))
    ]


def _get_only_candidate(candidates: Sequence[FeatureColumns]) -> FeatureColumns:
    if len(candidates) > 1:
        raise InvalidInputError(
            f"the features may be in {format_names(candidates[0].names)} or in "
            f"{format_names(candidates[1].names)}; remove the other columns, name the list "
            "column 'features', or declare feature_names"
        )
    return candidates[0]
