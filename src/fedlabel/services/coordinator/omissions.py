"""The coordinator's choice of the optional sites that a round goes on without."""

from collections.abc import Callable, Mapping
from typing import NamedTuple

from fedlabel.core.absences import find_wait_seconds, has_wait_passed
from fedlabel.core.federation import SECONDS_PER_DAY, Federation
from fedlabel.core.messages import Reply, Request, SiteLink
from fedlabel.core.state import PublicState
from fedlabel.core.validation import compute_majority_time
from fedlabel.storage.node.clock import Clock

_MIN_ABORT_SECONDS = 30
"""An abort wastes what the round's units have paid, so a step outlasts a short interruption."""


class _Exclusion(NamedTuple):
    seconds: float
    end_time: float


class OmissionPolicy:
    """A `SiteLink` that follows the required sites' clocks, by which they check an omission."""

    def __init__(
        self, link: SiteLink, get_federation: Callable[[], Federation], clock: Clock
    ) -> None:
        self._link = link
        self._get_federation = get_federation
        self._own_clock = clock
        self._clock_offsets: dict[str, int] = {}
        self._exclusions: dict[str, _Exclusion] = {}
        """Sites that accept a round and then fail would otherwise block every round."""
        self.reasons: dict[str, str] = {}
        """The last status of each site that this coordinator has omitted."""

    async def call(self, site_name: str, request: Request) -> Reply:
        start_time = int(self._own_clock())
        reply = await self._link.call(site_name, request)
        self._clock_offsets[site_name] = reply.time - start_time
        return reply

    def _get_time(self) -> float:
        offsets, names = self._clock_offsets, self._get_federation().required_site_names
        known_offsets = [offsets[name] for name in names if name in offsets]
        return self._own_clock() + compute_majority_time(known_offsets or [0])

    def find_remaining_seconds(self, state: PublicState, name: str) -> float | None:
        """Return how long a round still waits for the site, or `None` if it is required."""
        federation, now = self._get_federation(), self._get_time()
        if (wait_seconds := find_wait_seconds(state, federation, name)) is None:
            return None
        if state.round:
            wait_seconds = max(
                wait_seconds, min(_MIN_ABORT_SECONDS, federation.timing.round_seconds)
            )
        if has_wait_passed(state, name, wait_seconds, now):
            return 0
        return state.time + wait_seconds - now

    def can_omit(self, state: PublicState, name: str) -> bool:
        return self.find_remaining_seconds(state, name) == 0

    def select_absent_sites(self, state: PublicState, statuses: Mapping[str, str]) -> set[str]:
        """Return the sites that a new round does not call. `statuses` are those of their links."""
        now = self._get_time()
        names = {name for name, status in statuses.items() if status == "unreachable"}
        self.reasons |= dict.fromkeys(names, "unreachable")
        # Whether the wait for a site of the last roster has passed depends on the others' replies.
        names -= set(state.federation.site_names if state.federation else ())
        for name, exclusion in self._exclusions.items():
            if 0 < exclusion.end_time - now <= exclusion.seconds:
                names.add(name)
        return {name for name in names if self.can_omit(state, name)}

    def record_omissions(self, state: PublicState, statuses: Mapping[str, str]) -> None:
        """A site that has cost an abort or a timeout stays out for twice as long each time."""
        self.reasons |= statuses
        for name, status in statuses.items():
            if status == "overdue" or (state.round and status != "unreachable"):
                period = self._get_federation().timing.round_seconds
                previous = self._exclusions.get(name, _Exclusion(period, 0))
                seconds = min(2 * previous.seconds, SECONDS_PER_DAY)
                self._exclusions[name] = _Exclusion(seconds, self._get_time() + seconds)

    def record_commit(self, state: PublicState) -> None:
        for name in state.get_federation().site_names:
            self._exclusions.pop(name, None)
            self.reasons.pop(name, None)
