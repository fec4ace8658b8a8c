"""Decides when a standby coordinator drives a round. This avoids duplicate work, and nothing else.

The driving coordinator rewrites a heartbeat key for as long as its round can make progress.
Its value names the server that it calls at each site, because the other one has colder caches.
"""

import asyncio
import contextlib
from collections.abc import Callable

from fedlabel.core import codec
from fedlabel.errors import UnavailableError
from fedlabel.services.coordinator.rounds import CURRENT_KEY, CurrentRound
from fedlabel.storage.store.interface import ABSENT, Store
from fedlabel.storage.store.log import HEAD_KEY

TAKEOVER_SECONDS = 1.0
_HEARTBEAT_SECONDS = 0.25
_HEARTBEAT_KEY = "rounds/heartbeat"


async def send_heartbeats(
    store: Store, is_healthy: Callable[[], bool], preferred_servers: dict[str, str]
) -> None:
    """Run until cancelled."""
    while True:
        await asyncio.sleep(_HEARTBEAT_SECONDS)
        if is_healthy():
            with contextlib.suppress(UnavailableError):
                await store.commit({}, {_HEARTBEAT_KEY: codec.encode(preferred_servers)})


class RoundWatcher:
    """Observes the round, the log and the heartbeat with one read."""

    def __init__(self, store: Store, preferred_servers: dict[str, str]) -> None:
        """It updates `preferred_servers` from each new heartbeat."""
        self.is_idle = False
        """Whether every round has been delivered."""
        self.log_revision = ABSENT
        self._store = store
        self._preferred_servers = preferred_servers
        self._revisions: list[int] = []
        self._change_time = 0.0

    async def detect_stall(self) -> bool:
        """Return whether a round is open, and nothing was written for `TAKEOVER_SECONDS`."""
        get_time = asyncio.get_running_loop().time
        # A store that delays this read also delays the heartbeats, so that time does not count.
        start_time = get_time()
        current, head, heartbeat = items = await self._store.get_many(
            [CURRENT_KEY, HEAD_KEY, _HEARTBEAT_KEY]
        )
        self.is_idle = not current or codec.decode(current.value, CurrentRound).summary.is_delivered
        self.log_revision = head.revision if head else ABSENT
        revisions = [item.revision if item else ABSENT for item in items]
        if heartbeat and heartbeat.value and revisions[-1:] != self._revisions[-1:]:
            self._preferred_servers.update(codec.decode(heartbeat.value, dict[str, str]))
        if revisions != self._revisions:
            self._revisions, self._change_time = revisions, get_time()
        return not self.is_idle and start_time - self._change_time >= TAKEOVER_SECONDS
