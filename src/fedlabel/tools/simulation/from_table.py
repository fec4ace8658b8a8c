"""Conversion of a labeled table to a scenario."""

from pathlib import Path
from typing import NamedTuple

import numpy as np

from fedlabel.core.federation import MAX_CLASS_COUNT, MAX_FEATURE_COUNT
from fedlabel.errors import InvalidInputError
from fedlabel.storage.tables.feature_order import list_unnumbered_names
from fedlabel.storage.tables.labeled import read_table
from fedlabel.tools.simulation.scenario import LabeledSet, Scenario, name_file_in_errors
from fedlabel.tools.simulation.scenario_writer import (
    AllianceSettings,
    ScenarioFrames,
    write_scenario,
)

DEFAULT_TEST_FRACTION = 0.3


class LabeledTable(NamedTuple):
    """Rows with equal `groups` values form one unit."""

    classes: list[str]
    features: np.ndarray
    labels: np.ndarray
    groups: np.ndarray
    feature_names: tuple[str, ...] = ()


def load_labeled_table(path: Path, label_column: str) -> LabeledTable:
    """Read `path` and number its classes by descending frequency, so that class 0 is normal."""
    with name_file_in_errors(path):
        batch, texts = read_table(path, label_column)
        names, labels, counts = np.unique(
            np.asarray(texts), return_inverse=True, return_counts=True
        )
        if not 2 <= len(names) <= MAX_CLASS_COUNT:
            raise InvalidInputError(
                f"column {label_column!r} must have 2 to {MAX_CLASS_COUNT} distinct values, "
                f"not {len(names)}"
            )
        if batch.features.shape[1] > MAX_FEATURE_COUNT:
            raise InvalidInputError(
                f"at most {MAX_FEATURE_COUNT} features are supported, not {batch.features.shape[1]}"
            )
    groups = np.arange(len(batch))
    if batch.group_ids is not None:
        codes = np.asarray(batch.group_ids.dictionary_encode().indices.fill_null(-1))
        groups = np.where(codes < 0, groups, len(batch) + codes)
    order = np.argsort(-counts, kind="stable")
    classes, feature_names = names[order].tolist(), list_unnumbered_names(batch)
    return LabeledTable(classes, batch.features, np.argsort(order)[labels], groups, feature_names)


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
