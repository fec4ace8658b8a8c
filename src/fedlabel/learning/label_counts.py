"""The counts that a round's first label sum adds to the optimizer's vector.

They are the labels of the index's tests by region and class, and then the sites' excess of picks.
"""

from dataclasses import dataclass

import numpy as np
from msgspec.structs import replace

from fedlabel.core.contribution import Block
from fedlabel.core.mechanisms.sums import LabelQuery
from fedlabel.learning.index.discovery import LABEL_SHARE, Discovery
from fedlabel.learning.interface import LabelBatch, LearnerSettings, LearnerState, RoundContext
from fedlabel.learning.sections import read_section
from fedlabel.learning.selection import concentration
from fedlabel.learning.selection.selector import Selector
from fedlabel.learning.training.optimizer import Schedule

_TESTED_LABELS_NAME = "tested_labels"
_EXCESS_SHARE = 0.3
"""Of what a label has left. It may have spent most of its budget before a measurement is due."""


def _get_count_share(query: LabelQuery) -> float:
    if query.name == _TESTED_LABELS_NAME:
        return LABEL_SHARE
    return _EXCESS_SHARE * bool(query.excess_thresholds)


def restore_query(query: LabelQuery) -> LabelQuery:
    """Return `query` with the `max_share` that it had before `LabelCounter.extend_query`."""
    if not (share := _get_count_share(query)):
        return query
    return replace(query, max_share=1 - (1 - query.max_share) / (1 - share))


@dataclass(frozen=True)
class LabelCounter:
    settings: LearnerSettings
    selector: Selector
    discovery: Discovery

    def extend_query(
        self, state: LearnerState, context: RoundContext, query: LabelQuery
    ) -> LabelQuery:
        thresholds = concentration.plan_thresholds(state, context, self.settings)
        name = _TESTED_LABELS_NAME if self.discovery.has_active_tests(state) else query.name
        query = replace(query, name=name, excess_thresholds=thresholds)
        return replace(query, max_share=1 - (1 - query.max_share) * (1 - _get_count_share(query)))

    def compute_vectors(
        self, state: LearnerState, query: LabelQuery, batch: LabelBatch
    ) -> tuple[list[Block], LabelBatch]:
        """Also return `batch` with the budgets that are left."""
        blocks: list[Block] = []
        if query.name == _TESTED_LABELS_NAME:
            is_new = batch.versions > read_section(state, Schedule).version
            block, batch = self.discovery.compute_label_vectors(state, batch, is_new)
            blocks.append(block)
        if query.excess_thresholds:
            last = read_section(state, concentration.Concentration)
            is_counted = batch.is_drawn & (batch.labels == 0) & (batch.versions > last.version)
            counted = LabelBatch._make(column[is_counted] for column in batch)
            sources = np.full(len(is_counted), -1)
            is_directed = self.selector.mark_directed_frames(state, counted.features)
            sources[is_counted] = np.where(
                self.discovery.mark_test_labels(state, counted),
                1,
                (is_directed | last.counts_ordinary_picks) - 1,
            )
            excess = concentration.compute_vectors(last, self.settings, sources)
            remaining_rho = np.maximum(batch.remaining_rho - excess.left[:, 0] ** 2 / 2, 0)
            blocks, batch = [*blocks, excess], batch._replace(remaining_rho=remaining_rho)
        return blocks, batch

    def apply_sum(
        self, state: LearnerState, context: RoundContext, query: LabelQuery, total: np.ndarray
    ) -> tuple[LearnerState, np.ndarray]:
        """Read the end of `total`, and also return the optimizer's part."""
        changes: LearnerState = {}
        if query.excess_thresholds:
            total, excesses = np.split(total, [-concentration.SOURCE_COUNT])
            changes = concentration.apply_sum(state, context, self.settings, excesses)
        if query.name == _TESTED_LABELS_NAME:
            tests, total = self.discovery.apply_label_sum(state, context, total)
            changes |= tests
        return changes, total
