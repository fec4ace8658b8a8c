"""Decide whether a stopped store member may start voting while its cluster has no quorum.

A member cannot tell whether its disk is an old copy, so every start is treated as if it were.
An acknowledged write is on a majority of the disks. If one disk has regressed, the most up-to-date
log of *all* members therefore still holds every acknowledged write. Members start in the order of
their logs until exactly a quorum runs. Any leader then needs the vote of the best log, so a stale
vote cannot elect a member that lacks a write. The other members wait until that quorum commits.
"""

from collections.abc import Mapping
from enum import StrEnum

import msgspec

from fedlabel.storage.store_server.wal import LogPosition

OVERRIDE_FILE_NAME = "accept-data-loss"


class MemberStatus(msgspec.Struct, frozen=True):
    """What supervisors tell each other."""

    name: str
    position: LogPosition | None
    """`None` for an empty disk. A lower bound while the member is voting."""
    is_voting: bool = False
    is_failing: bool = False
    """etcd repeatedly exits soon after it starts on this disk, but starts on an empty one."""
    has_previous_copy: bool = False
    """A rebuild or a replacement has not finished."""

    @property
    def is_unused(self) -> bool:
        """Whether the log has at most the initial membership, which etcd writes in term 1."""
        return (self.position is None or self.position.term <= 1) and not self.has_previous_copy


class Action(StrEnum):
    BOOTSTRAP = "create a new cluster"
    RESTART = "restart from the local disk"
    REPLACE = "rejoin as a learner with an empty directory"
    FORCE_NEW_CLUSTER = "rebuild the cluster from the local disk alone"


PeerStatuses = Mapping[str, MemberStatus | None]
"""The other members by name. `None` means that the supervisor did not answer."""


def _get_rank(status: MemberStatus) -> tuple[bool, LogPosition | None, str]:
    return not status.is_failing, status.position, status.name


def choose_action_without_quorum(own: MemberStatus, peers: PeerStatuses) -> Action | None:
    """Return how to start the member `own` safely, or `None` if it must wait."""
    members = [own, *filter(None, peers.values())]
    if len(members) <= len(peers):
        return None
    voter_count = sum(member.is_voting for member in members)
    if all(member.is_unused for member in members):
        return Action.BOOTSTRAP
    if voter_count > len(members) // 2 or own.position is None:
        return None
    candidates = [member for member in members if member.position and not member.is_voting]
    return Action.RESTART if max(candidates, key=_get_rank) is own else None


def choose_action_with_quorum(own: MemberStatus) -> Action:
    """Return how to start once a quorum has committed an entry while `own` was stopped.

    That quorum holds everything that `own` ever acknowledged, so an old disk is now no different
    from that of a slow follower.
    """
    return Action.REPLACE if own.position is None or own.is_failing else Action.RESTART


def choose_action_with_override(own: MemberStatus, peers: PeerStatuses) -> Action | None:
    """Return how to start after the operator has accepted a possible loss of writes."""
    if own.position is None:
        return None
    if any(peer and peer.position is not None for peer in peers.values()):
        return Action.RESTART
    # A restart could form no quorum yet, and the silent members may turn out to be empty.
    return Action.FORCE_NEW_CLUSTER if all(peers.values()) else None


def explain_refusal(own: MemberStatus, peers: PeerStatuses) -> str:
    """Say why `own` is waiting, and what the operator can do."""
    if absent_names := [name for name, peer in peers.items() if peer is None]:
        return (
            f"the store has no quorum, and {', '.join(absent_names)} may hold the only copy of "
            "acknowledged writes; start every store member, with an empty disk if its disk is lost"
        )
    members = [own, *filter(None, peers.values())]
    survivor_names = [item.name for item in members if item.position or item.has_previous_copy]
    if len(survivor_names) <= len(members) // 2:
        return (
            "a majority of the store's disks is empty, so acknowledged writes may be lost; put a "
            f"disk back, restore a backup, or create the file {OVERRIDE_FILE_NAME} in the data "
            f"directory of {', '.join(survivor_names)} and restart that member"
        )
    return "waiting for the members with the most up-to-date logs to form a quorum"
