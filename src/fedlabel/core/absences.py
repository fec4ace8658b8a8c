"""When a round may omit an optional site. See journal/optional-sites.md."""

from fedlabel.core.entries import Opening
from fedlabel.core.federation import Federation
from fedlabel.core.refusals import require
from fedlabel.core.state import PublicState


def find_wait_seconds(state: PublicState, desired: Federation, name: str) -> int | None:
    """Return the site's `max_wait_seconds` by the file `desired`, or `None` if it is required.

    A site that `desired` removes need not have installed it. So while any site is leaving, the
    last roster's declarations hold too, or a forged file could leave three sites in a sum.
    """
    files, current = [desired], state.federation
    active_names = set(desired.site_names) - set(desired.suspended_sites)
    if current and not active_names.union(desired.dropped_sites).issuperset(current.site_names):
        files.append(current)
    members = [site for file in files for site in file.members if site.name == name]
    if not (members and all(site.is_optional for site in members)):
        return None
    return max(site.max_wait_seconds or 0 for site in members)


def has_wait_passed(state: PublicState, name: str, wait_seconds: int, now: float) -> bool:
    """Every entry but an abort needs a reply of the whole roster, so the log's time is the last's.

    A clock that was corrected by more than `wait_seconds` ends the wait, and cannot prolong it.
    """
    if state.federation is None or name not in state.federation.site_names:
        return True
    return abs(state.get_round_time(now) - state.time) >= wait_seconds


def validate_absences(state: PublicState, opening: Opening, now: float) -> None:
    """`now` is the site's own clock."""
    desired = opening.federation or state.federation_file or state.get_federation()
    for name in opening.absent_sites:
        wait_seconds = find_wait_seconds(state, desired, name)
        require(wait_seconds is not None, f"the round omits {name!r}, which is not optional")
        require(
            has_wait_passed(state, name, wait_seconds or 0, now),
            f"the round omits {name!r} before its max_wait_hours have passed",
            "invalid_time",
        )
