"""Puts named feature columns in the order that all sites and the model use.

Column names never leave a site, so the order comes from the public federation file.
"""

import fcntl
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace
from pathlib import Path

from fedlabel.core import codec
from fedlabel.errors import InvalidInputError
from fedlabel.storage.node.files import write_file
from fedlabel.storage.tables.chunk import format_names, normalize_name
from fedlabel.storage.tables.feature_columns import FeatureRule, sort_numbered_names
from fedlabel.storage.tables.frames import FrameBatch, read_frame_batches
from fedlabel.storage.tables.source import TableSource


def list_unnumbered_names(batch: FrameBatch) -> tuple[str, ...]:
    """Return the feature columns of `batch`, or nothing if a list or numbers define their order."""
    names = batch.feature_names
    return names if len(batch) and len(names) > 1 and not sort_numbered_names(names) else ()


def _reorder_columns(batch: FrameBatch, names: Sequence[str]) -> FrameBatch:
    found = batch.feature_names
    if sorted(found) == sorted(names):
        if found == tuple(names):
            return batch
        features = batch.features.take([found.index(name) for name in names], axis=1)
        return replace(batch, features=features, feature_names=tuple(names))
    if not list_unnumbered_names(batch):
        return batch
    if not names:
        raise InvalidInputError(
            f"the feature columns {format_names(found)} have no order that all sites share; set "
            "feature_names in the federation file or scenario, or number the columns f0, f1, ..."
        )
    raise InvalidInputError(
        f"the file lacks the feature columns {format_names(sorted(set(names) - set(found)))} and "
        f"has {format_names(sorted(set(found) - set(names)))} instead; rename them"
    )


def _read_orders(path: Path) -> list[tuple[str, ...]]:
    orders = codec.decode(path.read_bytes(), list[tuple[str, ...]]) if path.exists() else []
    # Version 0.1.0 stored names without Unicode normalization.
    return [tuple(map(normalize_name, order)) for order in orders]


def _register_order(path: Path, names: tuple[str, ...]) -> tuple[str, ...]:
    """Return the first order in `path` that has one of `names`, or else store `names`."""
    with path.with_suffix(".lock").open("w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        orders = _read_orders(path)
        for order in orders:
            if set(order) & set(names):
                return order
        write_file(path, codec.encode([*orders, names]))
        return names


@dataclass(frozen=True)
class FeatureOrder:
    """Its methods may block."""

    declared_names: tuple[str, ...]
    shared_file: Path | None = None
    """In a local cluster without `declared_names`: holds the order of the first upload."""

    def get_names(self) -> tuple[str, ...]:
        """Return the names of the model's inputs, if they are known."""
        if self.declared_names or self.shared_file is None:
            return self.declared_names
        return next(iter(_read_orders(self.shared_file)), ())

    def create_rule(self, *, accepts_new_names: bool = True) -> FeatureRule:
        """Return the rule that finds this order's columns among the others of a file."""
        if self.declared_names:
            orders = [tuple(map(normalize_name, self.declared_names))]
        else:
            orders = _read_orders(self.shared_file) if self.shared_file else []
        return FeatureRule(orders, accepts_new_names)

    def read_batches(self, source: TableSource, feature_count: int) -> Iterator[FrameBatch]:
        """Stream a frame file with its features in this order."""
        batches = read_frame_batches(source, feature_count, rule=self.create_rule())
        yield from map(self.align_batch, batches)

    def align_batch(self, batch: FrameBatch) -> FrameBatch:
        """Match columns by name. A list column and other numbered columns are positional."""
        names = tuple(map(normalize_name, self.declared_names))
        if not names and self.shared_file and list_unnumbered_names(batch):
            names = _register_order(self.shared_file, batch.feature_names)
        return _reorder_columns(batch, names)
