"""Conversion of a labeled table to a scenario."""

from collections import Counter
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from fedlabel.core.federation import MAX_CLASS_COUNT, MAX_FEATURE_COUNT
from fedlabel.errors import InvalidInputError
from fedlabel.storage.tables.chunk import format_names, normalize_name
from fedlabel.storage.tables.feature_order import FeatureOrder, list_unnumbered_names
from fedlabel.storage.tables.labeled import read_table
from fedlabel.storage.tables.numbers import is_number
from fedlabel.storage.tables.source import name_file_in_errors
from fedlabel.tools.simulation.scenario import LabeledSet, Scenario
from fedlabel.tools.simulation.scenario_writer import (
    AllianceSettings,
    ScenarioFrames,
    write_scenario,
)

DEFAULT_TEST_FRACTION = 0.3
_NORMAL_CLASS_NAMES = ("normal", "ok", "good", "no_defect", "healthy")


class LabeledTable(NamedTuple):
    """Rows with equal `groups` values form one unit."""

    classes: list[str]
    features: np.ndarray
    labels: np.ndarray
    groups: np.ndarray
    feature_names: tuple[str, ...] = ()
    ignored_columns: tuple[str, ...] = ()


def _normalize_label(text: str) -> str:
    return text.strip().removesuffix(".0") if is_number(text) else normalize_name(text)


def _number_classes(
    texts: pa.StringArray, normal_class: str | None
) -> tuple[list[str], np.ndarray]:
    """Return the classes, normal first and then by descending frequency, and each row's index.

    Spellings that `labels import` matches are one class, which is named by the most frequent one.
    """
    encoded = texts.dictionary_encode()
    spellings, codes = encoded.dictionary.to_pylist(), np.asarray(encoded.indices)
    spelling_counts = Counter(dict(zip(spellings, np.bincount(codes).tolist(), strict=True)))
    names: dict[str, str] = {}
    counts: Counter[str] = Counter()
    for spelling, count in spelling_counts.most_common():
        names.setdefault(_normalize_label(spelling), spelling.strip())
        counts[_normalize_label(spelling)] += count
    if normal_class is not None and _normalize_label(normal_class) not in names:
        raise InvalidInputError(
            f"--normal-class {normal_class!r} is not one of {format_names(names.values())}"
        )
    candidates = _NORMAL_CLASS_NAMES if normal_class is None else [_normalize_label(normal_class)]
    normal_key = next((key for key in candidates if key in names), None)
    keys = sorted(names, key=lambda key: (key != normal_key, -counts[key], names[key]))
    indices = {key: index for index, key in enumerate(keys)}
    labels = np.array([indices[_normalize_label(spelling)] for spelling in spellings])[codes]
    return [names[key] for key in keys], labels


def load_labeled_table(
    path: Path,
    label_column: str,
    normal_class: str | None = None,
    feature_names: tuple[str, ...] = (),
) -> LabeledTable:
    """Read `path`. Class 0 is `normal_class`, or one named like `normal`, or the most frequent."""
    with name_file_in_errors(path):
        order = FeatureOrder(feature_names)
        batch, texts = read_table(
            path, label_column, len(feature_names) or None, rule=order.create_rule()
        )
        if feature_names:
            batch = order.align_batch(batch)
        classes, labels = _number_classes(texts, normal_class)
        if not 2 <= len(classes) <= MAX_CLASS_COUNT:
            raise InvalidInputError(
                f"column {label_column!r} must have 2 to {MAX_CLASS_COUNT} distinct values, "
                f"not {len(classes)}"
            )
        if batch.features.shape[1] > MAX_FEATURE_COUNT:
            raise InvalidInputError(
                f"at most {MAX_FEATURE_COUNT} features are supported, not {batch.features.shape[1]}"
            )
    groups = np.arange(len(batch))
    if batch.group_ids is not None:
        codes = np.asarray(batch.group_ids.dictionary_encode().indices.fill_null(-1))
        groups = np.where(codes < 0, groups, len(batch) + codes)
    names = list_unnumbered_names(batch)
    return LabeledTable(classes, batch.features, labels, groups, names, batch.ignored_columns)


def split_table(
    directory: Path,
    table: LabeledTable,
    alliance: AllianceSettings,
    test_fraction: float = DEFAULT_TEST_FRACTION,
) -> Scenario:
    """Hold out `test_fraction` of each class, and give each site a different class mix.

    A unit stays whole: it is at one site or in the test set.
    """
    rng = np.random.default_rng(alliance.seed)
    units = np.unique(table.groups, return_inverse=True)[1]
    unit_labels = np.zeros(units.max() + 1, int)
    np.maximum.at(unit_labels, units, table.labels)
    is_test = np.zeros(len(unit_labels), bool)
    sites = np.zeros(len(unit_labels), int)
    for label in np.unique(unit_labels):
        members = rng.permutation(np.flatnonzero(unit_labels == label))
        test_count = min(max(1, round(test_fraction * len(members))), len(members) - 1)
        is_test[members[:test_count]] = True
        skew = rng.exponential(size=alliance.site_count) if label else 1
        weights = alliance.compute_site_weights() * skew
        sites[members] = rng.choice(alliance.site_count, len(members), p=weights / weights.sum())
    if not is_test.any():
        raise InvalidInputError("a test set needs a class with at least 2 rows in different groups")
    round_indices = alliance.draw_arrival_rounds(len(unit_labels), rng)
    # Shuffling keeps the class out of the frame ids of a table that is sorted by class.
    rows = rng.permutation(np.flatnonzero(~is_test[units]))
    pool_units = units[rows]
    frames = ScenarioFrames(
        table.features[rows],
        table.labels[rows],
        pool_units,
        sites[pool_units],
        round_indices[pool_units],
    )
    test_set = LabeledSet(table.features[is_test[units]], table.labels[is_test[units]])
    return write_scenario(directory, table.classes, frames, test_set, alliance, table.feature_names)
