"""What a site does if the coordinator's log is ahead of what its own can explain."""

import hmac
from collections.abc import Callable
from dataclasses import dataclass
from typing import NoReturn

from fedlabel.core import codec
from fedlabel.core.federation import Federation
from fedlabel.core.messages import Request
from fedlabel.core.refusals import RefusalError
from fedlabel.core.replies import compute_receipt
from fedlabel.services.site.labels.guards import REGRESSION_KEY
from fedlabel.services.site.rounds.entry_records import SiteIdentity
from fedlabel.services.site.rounds.state import SiteState
from fedlabel.storage.node.clock import Clock
from fedlabel.storage.store.interface import Store


@dataclass(frozen=True)
class RegressionDetector:
    _identity: SiteIdentity
    _get_federation: Callable[[], Federation]
    _store: Store
    _clock: Clock

    async def refuse_request(
        self, state: SiteState, request: Request, alliance_entry_count: int
    ) -> NoReturn:
        """Refuse `request`, and stop labeling too if it proves that this site has lost entries."""
        entry_count = state.public.next_index
        if self._has_later_receipt(state, request) and not await self._store.get(REGRESSION_KEY):
            await self._store.commit({}, {REGRESSION_KEY: codec.encode(alliance_entry_count)})
        raise RefusalError(
            "diverged_log",
            f"a store has regressed: this site has {entry_count} log entries, "
            f"and the coordinator claims {alliance_entry_count}",
        )

    def _has_later_receipt(self, state: SiteState, request: Request) -> bool:
        """Return whether `request` holds a reply that this site signed with a longer log."""
        name = self._identity.name
        replies = [item.replies[name] for item in request.proposals if name in item.replies]
        return not state.restore and any(
            hmac.compare_digest(reply.receipt, compute_receipt(reply, self._identity.get_key(file)))
            for reply in replies
            if reply.next_index > state.public.next_index
            and not reply.time < state.installed_at <= self._clock()
            for file in (self._get_federation(), state.public.federation)
            if file and name in file.site_names
        )
