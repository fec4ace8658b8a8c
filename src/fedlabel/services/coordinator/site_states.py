"""One word for each site's state, by which the dashboard and `status` count and order the sites."""

from collections import Counter
from collections.abc import Collection, Iterable
from typing import get_args

from msgspec.structs import replace

from fedlabel.core.messages import Versions
from fedlabel.services.coordinator.documents import MemberStatus, SiteState


def _find_state(site: MemberStatus, versions: Versions, is_suspended: bool) -> SiteState:
    if site.waiting_reason not in (None, "pending"):
        return "blocking"
    if is_suspended:
        return "suspended"
    if site.absence_reason:
        return "absent"
    if not site.is_connected:
        return "disconnected"
    if site.versions not in (None, versions):
        return "incompatible"
    return "late" if site.is_late else "ok"


def add_states(
    sites: Iterable[MemberStatus], versions: Versions, suspended_names: Collection[str]
) -> list[MemberStatus]:
    """`versions` are the coordinator's."""
    return [
        replace(site, state=_find_state(site, versions, site.name in suspended_names))
        for site in sites
    ]


def count_states(sites: Iterable[MemberStatus]) -> dict[SiteState, int]:
    """Return the states that occur, the most urgent first."""
    counts = Counter(site.state for site in sites)
    return {state: counts[state] for state in get_args(SiteState) if counts[state]}
