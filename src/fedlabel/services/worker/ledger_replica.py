"""A worker's replica of the site's ledger, from which a restore learns what lost rounds charged."""

import contextlib
import functools
import threading
from pathlib import Path
from typing import TypeVar

import msgspec
import numpy as np
from msgspec.structs import astuple, replace

from fedlabel.core.accounts import LabelAccounts, ReducedWeights, UnitAccounts
from fedlabel.core.ledger import Ledger
from fedlabel.errors import FormatError, UnavailableError
from fedlabel.storage.node.checked_files import read_checked_file, write_checked_file

LEDGER_WRITE_PATH = "/v1/ledger/write"
LEDGER_READ_PATH = "/v1/ledger/read"

Table = TypeVar("Table", UnitAccounts, LabelAccounts, ReducedWeights)


def _select_changed_rows(table: Table, base: Table) -> Table:
    if table is base:
        return type(table)()
    if not len(base.units):
        return table
    rows, is_changed = base.units.searchsorted(table.units), np.zeros(len(table.units), np.bool_)
    for column, base_column in zip(astuple(table), astuple(base), strict=True):
        is_changed |= column != base_column.take(rows, mode="clip")
    return table.select_rows(is_changed)


class LedgerReplica(msgspec.Struct, frozen=True):
    ledger: Ledger
    position: tuple[int, int]
    """The length of the site's log, and the last round that the site has accepted."""
    label_bounds: tuple[int, int]
    """The public `label_charge_bound` and `label_decay_bound` at `position`."""
    pool_id: str = ""
    """The pool whose sequences `ledger` refers to."""
    base_position: tuple[int, int] | None = None
    """If set, the tables of `ledger` hold only the rows that have changed since then."""
    sequence: int = 0
    fingerprint_counts: list[int] = []
    """Those of the pool at `sequence`. A shard that now has fewer was rolled back."""
    state_digest: bytes = b""
    """That of the public state after an abort of any open round, if the site could attest it."""
    has_label_cutoff: bool = False
    """`ledger` has an account for every label that the open round can use."""
    are_uploads_suspended: bool = False
    """An earlier restore may have lost uploads, which `fingerprint_counts` then omits."""
    shared_sequence: int = 0
    """That of the pool's manifest."""

    def extract_changes(self, base: "LedgerReplica") -> "LedgerReplica":
        new, old = self.ledger, base.ledger
        changes = replace(
            new,
            units=_select_changed_rows(new.units, old.units),
            labels=_select_changed_rows(new.labels, old.labels),
            reduced_weights=_select_changed_rows(new.reduced_weights, old.reduced_weights),
            imported_units=np.setdiff1d(new.imported_units, old.imported_units, assume_unique=True),
        )
        return replace(self, ledger=changes, base_position=base.position)

    def apply_changes(self, changes: "LedgerReplica") -> "LedgerReplica":
        """Rows that the site has dropped stay, which can only overstate a charge."""
        if changes.base_position is None:
            return changes
        if self.position < changes.base_position:
            raise FormatError(f"the ledger replica lacks the changes after {self.position}")
        new, old = changes.ledger, self.ledger
        ledger = replace(
            new,
            units=new.units.add_rows(old.units),
            labels=new.labels.add_rows(old.labels),
            reduced_weights=new.reduced_weights.add_rows(old.reduced_weights),
            imported_units=np.union1d(new.imported_units, old.imported_units),
        )
        return replace(changes, ledger=ledger, base_position=self.base_position)


class LedgerFiles:
    """A file with a whole ledger, and one for each later change. All methods block."""

    def __init__(self, data_directory: Path) -> None:
        self._directory = data_directory / "ledger"
        self._lock = threading.Lock()
        self._head: tuple[str, tuple[int, int]] | None = None
        """The pool and position of the last write. A restarted worker asks for a whole ledger."""

    def write_replica(self, replica: LedgerReplica) -> int:
        """Return the number of files that hold the ledger, or 0 if a whole ledger is needed."""
        with self._lock:
            path = self._directory / "{:012d}-{:012d}.bin".format(*replica.position)
            paths, base = self._list_paths(), replica.base_position
            if paths and path < paths[-1]:
                return len(paths)
            pool_id, position = self._head or ("", (0, 0))
            if base and not (pool_id == replica.pool_id and base <= position):
                return 0
            if base and position == replica.position:
                return len(paths)
            try:
                write_checked_file(path, replica)
            except OSError as error:
                raise UnavailableError(f"cannot write {path}: {error}") from error
            self._head = replica.pool_id, replica.position
            for old_path in set() if base else set(paths) - {path}:
                old_path.unlink()
            return len(paths) + 1 if base else 1

    def read_replicas(self, _: None = None) -> list[LedgerReplica]:
        """Return the newest ledger, or nothing if a file is missing or corrupt."""
        with self._lock, contextlib.suppress(FormatError):
            if parts := [read_checked_file(path, LedgerReplica) for path in self._list_paths()]:
                replica = functools.reduce(LedgerReplica.apply_changes, parts)
                return [] if replica.base_position else [replica]
        return []

    def _list_paths(self) -> list[Path]:
        return sorted(self._directory.glob("*.bin"))
