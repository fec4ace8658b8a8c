"""Recomputes every opened training sum from the labels and the noise in the sites' records.

It keeps its own table of active labels and shares only the learner's arithmetic with the sites.
"""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from itertools import pairwise

import numpy as np

from fedlabel.core.accounting import MAX_STEP_CHARGE, Purpose, charge_to_rho, compute_budgets
from fedlabel.core.contribution import sum_contributions
from fedlabel.core.mechanisms.sums import LabelQuery
from fedlabel.core.state import PublicState
from fedlabel.learning.interface import LabelBatch
from fedlabel.learning.settings import get_learner
from fedlabel.services.site.assignments import format_assignment_id
from fedlabel.services.site.records import AdoptionRecord, EntryRecord
from fedlabel.tools.faults.checks.replay import Transition
from fedlabel.tools.faults.evidence import Evidence


@dataclass
class TrainedLabel:
    features: np.ndarray
    label: int
    age: int = 0
    charge: int = 0
    first_version: int | None = None
    """The first version after an opened sum to which the label added a non-zero vector."""


class TrainingReplay:
    def __init__(self, evidence: Evidence) -> None:
        self.labels: dict[tuple[str, str], TrainedLabel] = {}
        """By site name and assignment id. Complete once `check_sums` has been exhausted."""
        self._records = {name: site.index_entry_records() for name, site in evidence.sites.items()}
        self._active: dict[str, list[TrainedLabel]] = {name: [] for name in evidence.sites}
        self._reset_indexes = {
            (name, record.public_state.next_index)
            for name, site in evidence.sites.items()
            for record in site.records
            if isinstance(record, AdoptionRecord)
            and record.public_state
            and not record.keeps_labels
        }
        """Where a restored site dropped its active labels, whose spend it no longer knew."""

    def check_sums(self, transitions: Sequence[Transition]) -> Iterator[str]:
        for step, result in pairwise(transitions):
            for name in self._active:
                if (name, step.entry.index) in self._reset_indexes:
                    self._active[name] = []
            if isinstance(query := step.after.pending_query, LabelQuery):
                yield from self._check_sum(step, query, result.entry.total)

    def _check_sum(self, step: Transition, query: LabelQuery, opened: np.ndarray) -> Iterator[str]:
        total = np.zeros(query.length, np.int64)
        for name, records in self._records.items():
            record = records.get(step.entry.index)
            if record and record.contribution:
                yield from self._add_labels(name, record)
                total += self._sum_labels(name, step.after, query, len(opened) > 0) + record.noise
        if len(opened) and not np.array_equal(total, opened):
            yield f"the training sum of entry {step.entry.index} is not that of the recorded labels"

    def _add_labels(self, name: str, record: EntryRecord) -> Iterator[str]:
        if not (record.contribution and (new := record.contribution.new_labels)):
            return
        for unit, features, label in zip(new.units, new.features, new.labels, strict=True):
            key = name, format_assignment_id(int(unit))
            if key in self.labels:
                yield f"{name} added the label of assignment {key[1]} to training twice"
            self.labels[key] = TrainedLabel(features, int(label))
            self._active[name].append(self.labels[key])

    def _sum_labels(
        self, name: str, state: PublicState, query: LabelQuery, is_opened: bool
    ) -> np.ndarray:
        federation, rows = state.get_federation(), self._active[name]
        budget = compute_budgets(federation.privacy)[Purpose.TRAINING]
        remaining = np.array([budget - row.charge for row in rows], np.int64)
        features = np.array([row.features for row in rows], np.float32)
        batch = LabelBatch(
            features=features.reshape(len(rows), federation.feature_count),
            labels=np.array([row.label for row in rows], np.int64),
            ages=np.array([row.age for row in rows], np.int64),
            remaining_rho=remaining * charge_to_rho(1),
        )
        blocks = get_learner(federation).compute_label_vectors(state.learner, query, batch)
        vector, charges = sum_contributions(blocks, np.minimum(remaining, MAX_STEP_CHARGE))
        for row, charge in zip(rows, charges.tolist(), strict=True):
            row.age += 1
            row.charge += charge
            if charge and is_opened and row.first_version is None:
                row.first_version = state.lineage.version + 1
        self._active[name] = [row for row in rows if row.age < query.max_age]
        return vector
