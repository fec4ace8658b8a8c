"""Replays the part of the public state of release 0.1.0 that is migrated."""

import hashlib
import math
from typing import Literal

import msgspec
import numpy as np
from msgspec.structs import replace

from fedlabel.core.accounting import compute_renyi_cap, rho_to_charge
from fedlabel.core.federation import SECONDS_PER_DAY, Federation
from fedlabel.core.lineage import Lineage
from fedlabel.operations.migration.old_log import decode_value

_STATISTICS_PERCENTAGE = 10
_BROAD_SEARCH_PERCENTAGE = 2


class Query(msgspec.Struct):
    type: Literal["count", "pool", "labels", "histogram", "reservation"]
    rho: float = 0.0
    first_round_index: int = 0
    max_age: int = 0
    weight: int = 0
    is_broad: bool = False
    budget_day: int = 0


class _Action(msgspec.Struct):
    """A step has a `query`, and the end of a round has a `state`."""

    query: Query | None = None
    state: Literal["committed", "aborted"] | None = None
    releases_picks: bool = False


class _Opening(msgspec.Struct):
    round_index: int
    federation: Federation | None
    leaving_sites: tuple[str, ...]


class _Budget(msgspec.Struct, frozen=True):
    day: int = 0
    upper_bound: int = 0
    estimate: float = 0.0


class Entry(msgspec.Struct):
    index: int
    time: int
    action: _Action
    total: np.ndarray
    learner_changes: dict[str, np.ndarray]
    opening: _Opening | None
    budget: _Budget | None


class _Round(msgspec.Struct):
    leaving_sites: tuple[str, ...]
    first_candidate_round: int
    has_label_step: bool = False


class _Cohorts(msgspec.Struct):
    round_indexes: np.ndarray = np.zeros(0, np.int64)
    times: np.ndarray = np.zeros(0, np.int64)
    charges: np.ndarray = np.zeros((0, 2), np.int64)
    """For statistics in column 0, and for broad histograms in column 1."""

    def find_first_round(self, column: int, max_spent_charge: int) -> int:
        exhausted = self.round_indexes[self.charges[:, column] > max_spent_charge]
        return int(exhausted.max(initial=-1)) + 1

    def add_charge(self, column: int, first_round_index: int, charge: int) -> None:
        self.charges = self.charges.copy()
        self.charges[self.round_indexes >= first_round_index, column] += charge


class OldPublicState(msgspec.Struct):
    next_index: int = 0
    head_digest: bytes = b""
    time: int = 0
    start_time: int = 0
    federation: Federation | None = None
    round: _Round | None = None
    learner: dict[str, np.ndarray] = {}
    published_arrays: dict[str, np.ndarray | None] = {}
    budget: _Budget = _Budget()
    earlier_days_estimate: float = 0.0
    cohorts: _Cohorts = msgspec.field(default_factory=_Cohorts)
    lineage: Lineage = Lineage()
    published_lineage: Lineage = Lineage()
    last_label_step_index: int = -1
    departed_sites: tuple[str, ...] = ()

    def get_federation(self) -> Federation:
        assert self.federation is not None
        return self.federation

    def compute_budget(self, percentage: int) -> int:
        _, rho = compute_renyi_cap(self.get_federation().privacy)
        return rho_to_charge(rho) * percentage // 100

    def apply_entry(self, data: bytes) -> Entry:
        """Apply the encoded entry, and return it."""
        entry = decode_value(data, Entry)
        budget = entry.budget or self.budget
        self.earlier_days_estimate += self.budget.estimate * (budget.day != self.budget.day)
        self.budget, self.time, self.start_time = budget, entry.time, self.start_time or entry.time
        replaced = {name: self.learner.get(name) for name in entry.learner_changes}
        self.published_arrays = replaced | self.published_arrays
        self.learner = self.learner | entry.learner_changes
        if entry.opening:
            self._open_round(entry.opening)
        assert self.round is not None
        if entry.action.query:
            self._apply_query(self.round, entry.action.query)
        else:
            self._close_round(self.round, entry.action.state == "committed")
        self.next_index = entry.index + 1
        self.head_digest = hashlib.sha256(data).digest()
        return entry

    def _open_round(self, opening: _Opening) -> None:
        self.federation = opening.federation or self.federation
        federation, cohorts = self.get_federation(), self.cohorts
        lifetime_seconds = federation.privacy.unit_lifetime_days * SECONDS_PER_DAY
        start = int(np.searchsorted(cohorts.times, self.time - lifetime_seconds, side="right"))
        self.cohorts = _Cohorts(
            np.append(cohorts.round_indexes[start:], opening.round_index),
            np.append(cohorts.times[start:], self.time),
            np.vstack([cohorts.charges[start:], np.zeros(2, np.int64)]),
        )
        budget = self.compute_budget(_BROAD_SEARCH_PERCENTAGE)
        round_count = max(SECONDS_PER_DAY, lifetime_seconds) / federation.timing.round_seconds
        first_round = self.cohorts.find_first_round(1, budget - budget // math.ceil(round_count))
        self.round = _Round(opening.leaving_sites, first_round)
        self.departed_sites = self.departed_sites if opening.leaving_sites else ()

    def _apply_query(self, current: _Round, query: Query) -> None:
        if query.type in ("count", "pool"):
            charge, budget = rho_to_charge(query.rho), self.compute_budget(_STATISTICS_PERCENTAGE)
            first_round = self.cohorts.find_first_round(0, budget - charge)
            self.cohorts.add_charge(0, max(first_round, query.first_round_index), charge)
        elif query.type == "labels":
            current.has_label_step, self.last_label_step_index = True, self.next_index
        elif query.is_broad:
            self.cohorts.add_charge(1, current.first_candidate_round, query.weight**2)

    def _close_round(self, current: _Round, is_committed: bool) -> None:
        self.round = None
        if is_committed:
            round_index = int(self.cohorts.round_indexes[-1])
            self.lineage = self.lineage.add_round(round_index, self.get_federation().site_names)
        if is_committed and current.has_label_step:
            version = self.lineage.version + 1
            self.lineage = replace(self.lineage, version=version, published_at=self.time)
            self.published_lineage, self.published_arrays = self.lineage, {}
            self.departed_sites = tuple(sorted({*self.departed_sites, *current.leaving_sites}))
