"""Checks a site's draws against the public plan, without using the site's own ledger."""

from collections import Counter
from collections.abc import Callable

import numpy as np

from fedlabel.core.accounting import FULL_WEIGHT
from fedlabel.core.entries import Commit, Step
from fedlabel.core.ledger import RESERVED_BLANK, Contribution, Draw
from fedlabel.core.mechanisms.draw import DrawQuery, SiteSlots
from fedlabel.core.mechanisms.sums import LabelQuery
from fedlabel.core.state import PublicState
from fedlabel.services.site.rounds.records import EntryRecord
from fedlabel.services.site.rounds.state import SiteState


def _matches_plan(draw: Draw, site: SiteSlots, query: DrawQuery) -> bool:
    """Full weights precede fillers and discards, and each kept unit has exactly one slot."""
    kept_rows, slot_count = np.flatnonzero(draw.weights), len(draw.slot_rows)
    padding, unused_count = query.padding, np.count_nonzero(draw.slot_rows == RESERVED_BLANK)
    return bool(
        np.isin(draw.weights, [0, site.filler_weight, FULL_WEIGHT]).all()
        and np.all(np.diff(draw.weights) <= 0)
        and np.array_equal(np.sort(draw.slot_rows[draw.slot_rows >= 0]), kept_rows)
        and slot_count == (site.slot_count if padding == "blanks" else len(kept_rows))
        and unused_count <= (query.reserved_count or 0)
        and slot_count <= site.slot_count
        and draw.is_padded == (padding != "none")
    )


class DrawReplay:
    """`state` supplies the units of earlier draws. Add every entry after it, in order."""

    def __init__(self, state: SiteState, get_site_name: Callable[[SiteState], str]) -> None:
        self.violations: list[str] = []
        self._get_site_name = get_site_name
        ledger = state.ledger
        units = np.union1d(
            ledger.units.units[ledger.units.is_assigned], ledger.reduced_weights.units
        )
        weights = ledger.reduced_weights.get_weights(units)
        self._weights = dict(zip(units.tolist(), weights.tolist(), strict=True))
        self._labeled_units = set(ledger.labels.units.tolist())
        self._pending_draw = ledger.pending_draw
        self._frame_counts = Counter[int]()
        """By budget period."""

    def add_record(self, state: SiteState, record: EntryRecord) -> None:
        """`state` is that in which the action of the record's entry runs."""
        entry = record.proposal.entry
        for query, paid in record.list_paid_queries():
            if isinstance(query, DrawQuery) and paid.draw:
                self._check_draw(state.public, query, self._get_site_name(state), paid.draw)
                self._pending_draw = paid.draw
            elif isinstance(query, LabelQuery):
                self._check_labels(state, paid)
        if isinstance(entry.action, Commit) and (draw := self._pending_draw):
            self._weights.update(zip(draw.units.tolist(), draw.weights.tolist(), strict=True))
            self._frame_counts[draw.period_index] += int(np.count_nonzero(draw.weights))
        if not isinstance(entry.action, Step):
            self._pending_draw = None

    def _check_draw(
        self, public: PublicState, query: DrawQuery, site_name: str, draw: Draw
    ) -> None:
        site, units, problems = query.sites[site_name], draw.units.tolist(), []
        is_used = any(unit in self._weights or unit in self._labeled_units for unit in units)
        if is_used or len(set(units)) < len(units):
            problems.append("has a unit that was drawn or labeled before")
        if not _matches_plan(draw, site, query):
            problems.append("has other slots or weights than the public plan")
        old_count, count = self._frame_counts[draw.period_index], np.count_nonzero(draw.weights)
        # The first batch with fillers may be spread over several days.
        is_spread = query.padding == "fillers" and not old_count
        if count and old_count + count > site.draw_allowance and not is_spread:
            problems.append(f"exceeds the day's allowance of {site.draw_allowance}")
        self.violations += [f"the draw of round {public.round_index} {text}" for text in problems]

    def _check_labels(self, state: SiteState, paid: Contribution) -> None:
        """Check each label's weight once, when its account is created or corrected."""
        if paid.new_labels is None:
            return
        labels, units = state.ledger.labels.add_labels(paid.new_labels), paid.new_labels.units
        weights = labels.get_values(labels.weights, units).tolist()
        self._labeled_units.update(units.tolist())
        self.violations += [
            f"unit {unit:016x} is trained with weight {weight}, but was drawn with {max_weight}"
            for unit, weight in zip(units.tolist(), weights, strict=True)
            if weight > (max_weight := self._weights.get(unit, FULL_WEIGHT))
        ]
