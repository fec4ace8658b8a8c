"""Recomputes every opened training sum from the labels and the noise in the sites' records.

It keeps its own table of active labels, takes their features from what the experts were shown and
their weights from the stored draws, and shares only the learner's arithmetic with the sites.
"""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass

import numpy as np

from fedlabel.core.accounting import FULL_WEIGHT, Purpose, charge_to_rho, compute_budgets
from fedlabel.core.accounts import LabelAccounts
from fedlabel.core.contribution import sum_contributions
from fedlabel.core.entries import Abort, StepQuery, list_queries, split_vector
from fedlabel.core.mechanisms.sums import LabelQuery
from fedlabel.core.state import PublicState
from fedlabel.learning.interface import LabelBatch
from fedlabel.learning.settings import get_learner
from fedlabel.services.site.labels.events import format_assignment_id
from fedlabel.services.site.rounds.records import EntryRecord, SiteRecord, SnapshotRecord
from fedlabel.tools.faults.evidence import Evidence, Transition
from fedlabel.tools.faults.history import (
    Claim,
    Event,
    LabelSave,
    SiteRestore,
    list_erased_assignments,
    list_losable_ids,
    select_events,
)

_MIN_TRAINABLE_SHARE = 0.01
"""Of the training budget. The API promises no training for a correction that has less left."""


@dataclass
class _ActiveLabel:
    label: int
    version: int
    remaining_charge: int
    is_drawn: bool


def _convert_accounts(accounts: LabelAccounts) -> dict[str, _ActiveLabel]:
    columns = accounts.units, accounts.labels, accounts.versions, accounts.limits - accounts.charges
    rows = zip(*(column.tolist() for column in (*columns, accounts.is_drawn)), strict=True)
    return {format_assignment_id(unit): _ActiveLabel(*values) for unit, *values in rows}


def _select_label_part(step: StepQuery | None, vector: np.ndarray) -> np.ndarray:
    """Return the values of the step's `LabelQuery` in `vector`, or none."""
    parts = zip(list_queries(step), split_vector(step, vector) if step else (), strict=True)
    return next((part for query, part in parts if isinstance(query, LabelQuery)), vector[:0])


class TrainingReplay:
    def __init__(self, transitions: Sequence[Transition], history: Sequence[Event]) -> None:
        self.trained_versions = defaultdict[tuple[str, str, int | None], set[int]](set)
        """By site, assignment id and class: the versions in whose sums it had a non-zero vector."""
        self._transitions = transitions
        self._features = {
            (claim.site, claim.assignment_id): claim.features
            for claim in select_events(history, Claim)
        }
        self._features |= {
            (save.site, save.assignment_id): save.features
            for save in select_events(history, LabelSave)
            if save.features
        }
        self._recorded_frames = {
            (item.site, item.assignment_id, item.features)
            for item in history
            if isinstance(item, Claim | LabelSave) and item.features
        }
        self._erased = list_erased_assignments(history)
        self._history = history
        self._site_sums = defaultdict[int, list[np.ndarray]](list)
        self._active: dict[str, _ActiveLabel] = {}
        self._paid_ids: set[str] = set()
        self._restored_sites = {item.site for item in select_events(history, SiteRestore)}
        self._weights: dict[str, int] = {}
        """Of one site's drawn units."""
        self._has_full_budget: dict[str, bool] = {}
        """Of one site's labels, when each entered its first sum."""
        self._due_publications: list[Transition] = []
        """Of one site. A version that omits it does not count, also after an aborted training."""

    def check_sums(self, evidence: Evidence) -> Iterator[str]:
        for name, site in evidence.sites.items():
            self._active, self._has_full_budget = {}, {}
            self._due_publications = evidence.list_due_publications(name)
            self._weights, exempt_ids = evidence.index_weights(name), set[str]()
            losable_ids = list_losable_ids(self._history, name)
            for generation in site.generations:
                lost_ids = set[str]()
                stored_ids = {
                    key for key in generation.assignments if (name, key) not in self._erased
                }
                for key, stored in generation.assignments.items():
                    # An import can bring a unit back that a restore has lost, with another frame.
                    if key in self._weights and stored.round_index is None:
                        stored_ids.discard(key)
                    if key in self._weights and site.has_lost_label(stored, losable_ids):
                        lost_ids.add(key)
                    features = tuple(stored.frame.features.tolist())
                    if (
                        name in self._restored_sites
                        and (name, key, features) in self._recorded_frames
                    ):
                        self._features[name, key] = features
                for record in generation.records:
                    self._apply_record(name, record, stored_ids, lost_ids)
                # A restore charges these units for the steps that it may have lost.
                exempt_ids |= generation.assignments.keys() - self._has_full_budget.keys()
            for key, is_full in self._has_full_budget.items():
                if self._weights.get(key) == 0:
                    yield f"the discarded unit {key} at {name} entered a training sum"
                elif not (is_full or key in exempt_ids):
                    yield f"the label of {key} at {name} got less than the training budget"
        for item in self._transitions:
            index = item.entry.index - 1
            opened = _select_label_part(item.before.pending_query, item.entry.total)
            if len(opened) and not np.array_equal(np.sum(self._site_sums[index], axis=0), opened):
                yield f"the training sum of entry {index} is not that of the recorded labels"

    def _apply_record(
        self, name: str, record: SiteRecord, stored_ids: set[str], lost_ids: set[str]
    ) -> None:
        """Remove each unit that gets a new label from `lost_ids`, whose labels a sum may omit."""
        if isinstance(record, SnapshotRecord):
            self._active = _convert_accounts(record.ledger.labels)
        if not isinstance(record, EntryRecord):
            return
        index = record.proposal.entry.index
        step = self._transitions[min(index, len(self._transitions) - 1)]
        if step.after.head_digest != record.proposal.digest:
            return
        if step.published_version:
            first_version = step.during.get_round().first_retained_version
            self._active = {
                k: row for k, row in self._active.items() if row.version >= first_version
            }
        for query, paid in record.list_paid_queries():
            if isinstance(query, LabelQuery):
                new_labels = paid.new_labels or LabelAccounts()
                budget = compute_budgets(step.during.get_federation().privacy)[Purpose.TRAINING]
                for key, row in _convert_accounts(new_labels).items():
                    self._has_full_budget.setdefault(key, row.remaining_charge >= budget)
                    lost_ids.discard(key)
                exhausted_ids = self._add_labels(new_labels, _MIN_TRAINABLE_SHARE * budget)
                # Only the record tells from which step on a label was erased, or lost by a restore.
                skipped_ids = self._active.keys() - (stored_ids - lost_ids)
                if name not in self._restored_sites:
                    skipped_ids = {key for key in skipped_ids if (name, key) in self._erased}
                skipped_ids -= set(map(format_assignment_id, paid.units.tolist()))
                vector, paid_ids = self._sum_labels(name, step.during, query, skipped_ids)
                self._paid_ids.update(paid_ids)
                if record.message is not None:
                    noise = _select_label_part(step.after.pending_query, record.noise)
                    self._site_sums[index].append(vector + noise)
                    self._mark_trained(name, paid_ids + exhausted_ids, step)

    def _add_labels(self, accounts: LabelAccounts, min_charge: float) -> list[str]:
        """Return the corrections with less than `min_charge` left, whose vector may be zero."""
        rows = _convert_accounts(accounts)
        for assignment_id, row in rows.items():
            earlier = self._active.get(assignment_id, row)
            row.remaining_charge, row.is_drawn = earlier.remaining_charge, earlier.is_drawn
        self._active |= rows
        corrected_ids = self._paid_ids.intersection(rows)
        return [key for key in corrected_ids if rows[key].remaining_charge < min_charge]

    def _mark_trained(self, name: str, assignment_ids: list[str], step: Transition) -> None:
        """An abort discards the pending sum, and also the effect of the last opened one."""
        later = self._transitions[step.entry.index + 1 : step.entry.index + 3]
        if not any(isinstance(item.entry.action, Abort) for item in later):
            due = (item for item in self._due_publications if item.entry.index > step.entry.index)
            next_version = self._transitions[-1].after.lineage.version + 1
            version = next((item.after.lineage.version for item in due), next_version)
            for assignment_id in assignment_ids:
                key = name, assignment_id, self._active[assignment_id].label
                self.trained_versions[key].add(version)

    def _sum_labels(
        self, name: str, state: PublicState, query: LabelQuery, skipped_ids: set[str]
    ) -> tuple[np.ndarray, list[str]]:
        """Return the site's exact vector, and the labels that have a non-zero part in it."""
        federation = state.get_federation()
        assignment_ids = sorted(
            key for key in self._active.keys() - skipped_ids if (name, key) in self._features
        )
        rows = [self._active[key] for key in assignment_ids]
        remaining = np.array([max(0, row.remaining_charge) for row in rows], np.int64)
        features = np.array([self._features[name, key] for key in assignment_ids], np.float32)
        batch = LabelBatch(
            features=features.reshape(len(rows), federation.feature_count),
            labels=np.array([row.label for row in rows], np.int64),
            versions=np.array([row.version for row in rows], np.int64),
            remaining_rho=remaining * charge_to_rho(1),
            is_drawn=np.array([row.is_drawn for row in rows], bool),
        )
        weights = np.array([self._weights.get(key, FULL_WEIGHT) for key in assignment_ids], int)
        limits = np.minimum(remaining, (remaining * query.max_share).astype(np.int64))
        limits = np.minimum(limits, query.charge) // FULL_WEIGHT**2
        vector, charges = np.zeros(query.length, np.int64), np.zeros_like(remaining)
        for weight in set(weights.tolist()) - {0}:
            mask = weights == weight
            subset = LabelBatch._make(column[mask] for column in batch)
            blocks = get_learner(federation).compute_label_vectors(state.learner, query, subset)
            blocks = [block.divide_values(FULL_WEIGHT) for block in blocks]
            total, charges[mask] = sum_contributions(blocks, limits[mask])
            vector += weight * total
        charges *= FULL_WEIGHT**2
        for row, charge in zip(rows, charges.tolist(), strict=True):
            row.remaining_charge -= charge
        paid_ids = [assignment_ids[index] for index in np.flatnonzero(charges)]
        return query.subtract_thresholds(vector, name), paid_ids
