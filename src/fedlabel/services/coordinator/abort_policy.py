"""Decides whether an open round is aborted, by request or because a site can never answer."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass

from fedlabel.core import codec
from fedlabel.core.entries import Step, list_queries
from fedlabel.core.federation import Federation
from fedlabel.core.mechanisms.sums import SampleQuery
from fedlabel.core.messages import Proposal, Versions
from fedlabel.core.state import PublicState
from fedlabel.learning.settings import get_versions
from fedlabel.services.coordinator.rounds import VERSIONS_KEY, RoundSummary
from fedlabel.storage.store.interface import Store
from fedlabel.storage.store.log import ReplicatedLog

_REJECTIONS = ("failed", "invalid_model", "invalid_plan", "invalid_reply", "invalid_sum")
"""Statuses with which a site will never answer the pending step."""


@dataclass(frozen=True)
class AbortPolicy:
    _get_federation: Callable[[], Federation]
    _store: Store
    _log: ReplicatedLog[PublicState, Proposal]

    async def should_abort(
        self, summary: RoundSummary, state: PublicState, waiting_reasons: Mapping[str, str]
    ) -> bool:
        """Training or an encoder fit is interrupted only for a site that can never answer."""
        if state.round is None:
            return False
        dropped_sites, statuses = self._get_federation().dropped_sites, waiting_reasons.values()
        if "restored" in statuses or not waiting_reasons.keys().isdisjoint(dropped_sites):
            return True
        if any(status in _REJECTIONS for status in statuses):
            return summary.is_abort_requested or await self._is_round_of_other_release()
        if not summary.is_abort_requested or state.round.has_label_step:
            return False
        return not await self._has_unconfirmed_sample(state)

    async def _is_round_of_other_release(self) -> bool:
        """After an upgrade, sites cannot reproduce a step that the former learner planned."""
        item = await self._store.get(VERSIONS_KEY)
        return item is None or codec.decode(item.value, Versions) != get_versions(
            self._get_federation()
        )

    async def _has_unconfirmed_sample(self, state: PublicState) -> bool:
        """An abort voids the sums of the last two steps, for which the units have paid."""
        records = await self._log.list_retained_records(state.next_index - 2, state.next_index)
        steps = [item.entry.action for item in records if isinstance(item.entry.action, Step)]
        queries = [query for step in steps for query in list_queries(step.query)]
        return any(isinstance(query, SampleQuery) for query in queries)
