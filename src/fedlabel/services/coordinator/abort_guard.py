"""Withholds an abort that could fork the sites' logs.

Any other entry needs a reply of every site to its predecessor, which shows that no site holds
another entry at its index. An abort needs none. After a rollback of the alliance store, it could
thus replace an entry that a site has stored.
"""

import asyncio
from collections.abc import Callable, Collection

from fedlabel.core.entries import Abort, Step
from fedlabel.core.messages import Proposal, SiteLink, SyncRequest, Versions
from fedlabel.core.state import PublicState
from fedlabel.errors import UnavailableError
from fedlabel.storage.store.log import ReplicatedLog


class AbortGuard:
    def __init__(
        self,
        link: SiteLink,
        log: ReplicatedLog[PublicState, Proposal],
        can_omit: Callable[[PublicState, str], bool],
    ) -> None:
        """An omitted site that holds another entry cannot rejoin, so it cannot fork the log."""
        self._can_omit = can_omit
        self._link = link
        self._log = log
        self._step_digest = b""
        """Of the last step that this process appended. Its log would detect a later rollback."""
        self._deliverable_digest = b""

    def record_append(self, proposal: Proposal) -> None:
        if isinstance(proposal.entry.action, Step):
            self._step_digest = proposal.digest
        if self._is_deliverable(proposal):
            self._deliverable_digest = proposal.digest

    async def list_unconfirmed_sites(
        self, state: PublicState, dropped_sites: Collection[str]
    ) -> dict[str, str]:
        """Return the sites that must answer before the head of `state` is sent, with a status."""
        if state.round or state.head_digest == self._deliverable_digest:
            return {}
        start_index = max(state.first_index, state.next_index - 1)
        records = await self._log.list_retained_records(start_index, state.next_index)
        if all(map(self._is_deliverable, records)):
            self._deliverable_digest = state.head_digest
            return {}
        site_names = state.get_federation().site_names
        return {
            name: "pending"
            for name in site_names
            if not (name in dropped_sites or self._can_omit(state, name))
        }

    async def confirm_sites(
        self, state: PublicState, versions: Versions, statuses: dict[str, str]
    ) -> None:
        """Call each site of `statuses` once, and remove those that hold no conflicting entry."""

        async def confirm_site(name: str) -> None:
            try:
                reply = await self._link.call(name, SyncRequest(versions, state.head_digest))
                status: str = reply.status
                if status == "behind" and reply.next_index >= state.next_index:
                    status = "diverged_log"
            except UnavailableError:
                status = "unreachable"
            if status == "ok":  # The site holds the abort, so a coordinator has confirmed it.
                statuses.clear()
            elif status in ("behind", "restored") or self._can_omit(state, name):
                statuses.pop(name, None)
            elif name in statuses:
                statuses[name] = status

        await asyncio.gather(*map(confirm_site, list(statuses)))
        if not statuses:
            self._deliverable_digest = state.head_digest

    def _is_deliverable(self, proposal: Proposal) -> bool:
        entry = proposal.entry
        return not isinstance(entry.action, Abort) or entry.previous_digest == self._step_digest
