"""The start order of store members, over every small combination of logs."""

import itertools

from msgspec.structs import replace

from fedlabel.storage.store_server.admission import (
    Action,
    MemberStatus,
    choose_action_without_quorum,
)
from fedlabel.storage.store_server.wal import LogPosition

POSITIONS = [None, LogPosition(1, 3), LogPosition(2, 5), LogPosition(2, 9), LogPosition(3, 6)]


def start_members(positions, order):
    """Let the members ask for admission repeatedly in `order`, and return the voters."""
    members = {name: MemberStatus(name, position) for name, position in positions.items()}
    for name in order * len(order):
        peers = {other: status for other, status in members.items() if other != name}
        if not members[name].is_voting and choose_action_without_quorum(members[name], peers):
            members[name] = replace(members[name], is_voting=True)
    return [member for member in members.values() if member.is_voting]


def test_exactly_the_two_most_up_to_date_logs_start():
    for positions in itertools.product(POSITIONS, repeat=3):
        best_positions = sorted(filter(None, positions))[-2:]
        if any(position.term > 1 for position in best_positions):
            for order in itertools.permutations("abc"):
                voters = start_members(dict(zip("abc", positions, strict=True)), order)
                assert sorted(voter.position for voter in voters) == best_positions


def test_no_member_starts_while_a_peer_is_silent():
    for own, other in itertools.product(POSITIONS, repeat=2):
        peers = {"b": MemberStatus("b", other, is_voting=True), "c": None}
        assert choose_action_without_quorum(MemberStatus("a", own), peers) is None


def test_empty_members_create_a_cluster():
    peers = {name: MemberStatus(name, None) for name in "bc"}
    assert choose_action_without_quorum(MemberStatus("a", None), peers) is Action.BOOTSTRAP
