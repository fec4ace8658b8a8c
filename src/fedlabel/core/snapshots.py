"""When a site may replace its copy of the public state by the coordinator's."""

from collections.abc import Collection
from typing import Literal

import numpy as np
from msgspec.structs import replace

from fedlabel.core import codec
from fedlabel.core.batches import Batch
from fedlabel.core.entries import Commit, Entry
from fedlabel.core.federation import Federation
from fedlabel.core.messages import Proposal, SyncRequest
from fedlabel.core.refusals import require
from fedlabel.core.replies import compute_restored_context, compute_sync_context, list_signers
from fedlabel.core.state import LogTail, PublicState

_MAX_REPLICA_LAG = 2
"""Every step needs every site, so a current replica lacks at most one step and its abort."""


def find_departure_tail(own: PublicState, snapshot: PublicState, name: str) -> LogTail | None:
    """Return the end of the snapshot's log when the site left it, if its own log ends there."""
    tail = snapshot.departure_tails.get(name)
    return tail if tail and own.head_digest in tail.digests else None


def find_missed_commit(own: PublicState, snapshot: PublicState, name: str) -> Proposal | None:
    """Return the commit of the site's last round, if its log lacks only that entry."""
    tail = find_departure_tail(own, snapshot, name)
    if not tail or tail.commit_time is None or own.head_digest == tail.digests[-1]:
        return None
    entry = Entry(own.next_index, own.head_digest, tail.commit_time, Commit())
    commit = Proposal(codec.encode(entry))
    require(commit.digest == tail.digests[-1], "the missed commit has other bytes", "diverged_log")
    return commit


def has_missed_last_commit(own: PublicState, snapshot: PublicState, name: str) -> bool:
    """The same for a leaving site whose departure an earlier release has logged without a tail."""
    is_leaving = own.round is not None and name in own.leaving_sites
    is_next = snapshot.departure_indexes.get(name) == own.next_index + 1
    return is_leaving and is_next and name not in snapshot.departure_tails


def is_joining(own: PublicState, snapshot: PublicState, name: str) -> bool:
    """Return whether the site joins or returns, and so has answered none of the missing steps."""
    if snapshot.federation is None or name in snapshot.federation.site_names:
        return False
    is_member = own.federation is not None and name in own.federation.site_names
    if name not in snapshot.departure_tails:
        has_left = not is_member or name in own.departed_sites
        return has_left or has_missed_last_commit(own, snapshot, name)
    # An earlier return may have ended after its snapshot.
    has_snapshot = not is_member and own.next_index > snapshot.departure_indexes[name]
    return has_snapshot or find_departure_tail(own, snapshot, name) is not None


def verify_snapshot(
    own: PublicState,
    request: SyncRequest,
    local: Federation,
    name: str,
    restore_id: bytes = b"",
    replica_head: tuple[int, bytes] = (0, b""),
) -> Literal["attested", "all_restored", "unsigned"]:
    """Return whether a member that this site's own file pins has signed the snapshot.

    A restored site passes its `restore_id`, so that no older snapshot can be replayed. All members
    must sign the same state in the prepare phase, before the site sends any vector.

    If all members were restored, their ledger replicas attest the snapshot only unanimously,
    because a single replica may lack steps. `replica_head` is the entry count and the state digest
    of this site's replica.
    """
    assert request.snapshot is not None
    state, replies, opening = request.snapshot.state, request.snapshot.replies, request.opening
    require(
        state.round is None and state.next_index >= own.next_index,
        "the snapshot is inside a round, or precedes this site's log",
        "diverged_log",
    )
    federation = state.resolve_roster(opening)[0] if opening else state.get_federation()
    require(
        name in federation.site_names and local.can_replace(state.federation),
        "the snapshot omits this site, or has other fixed settings",
        "unapproved_federation",
    )
    signers = list_signers(replies, compute_sync_context(state, opening, restore_id), federation)
    pinned_keys = {site.masking_key for site in local.members if site.name != name}
    if any(federation.get_member(signer).masking_key in pinned_keys for signer in signers):
        return "attested"
    heads = {name: replica_head}
    for sender, reply in replies.items():
        context = compute_restored_context(restore_id, reply)
        if list_signers({sender: reply}, context, local):
            heads.setdefault(sender, (reply.replica_entry_count, reply.replica_digest))
    if restore_id and heads.keys() >= set(local.required_site_names):
        _verify_unsigned_state(own, state, local)
        return "attested" if _is_confirmed_by_replicas(state, heads.values()) else "all_restored"
    return "unsigned"


def compute_accounting_digest(state: PublicState) -> bytes:
    """Omit the learner's arrays, which bound no charge, and are too large to hash in each step."""
    return replace(state, learner={}, unconfirmed_arrays={}, published_arrays={}).digest


def _is_confirmed_by_replicas(state: PublicState, heads: Collection[tuple[int, bytes]]) -> bool:
    """Return whether all replicas are current, and those with the most entries end at `state`."""
    max_count = max(count for count, _ in heads)
    newest_digests = {digest for count, digest in heads if count == max_count}
    return newest_digests <= {state.digest, compute_accounting_digest(state)} and all(
        digest and max_count - count <= _MAX_REPLICA_LAG for count, digest in heads
    )


def verify_upgrade(own: PublicState, state: PublicState, local: Federation) -> None:
    """Check the coordinator's result of the migration against this site's, which may be older."""
    _verify_unsigned_state(own, state, local)
    is_live = own.cohorts.round_indexes >= state.cohorts.round_indexes.min()
    row_count = np.count_nonzero(is_live)
    require(
        np.array_equal(state.cohorts.round_indexes[:row_count], own.cohorts.round_indexes[is_live])
        and np.all(state.cohorts.charges[:row_count] >= own.cohorts.charges[is_live])
        and state.lineage.version <= own.lineage.version + (state.next_index > own.next_index),
        "the migrated state omits charges of this site's log, or adds versions",
        "diverged_log",
    )
    batch, budget, is_manual = (
        state.batch,
        state.budget,
        (own.federation or local).timing.manual_rounds,
    )
    has_barrier = bool(batch.sites) and not batch.is_closed and (batch.is_timed or is_manual)
    if own.lineage.version and own.federation == state.federation:
        has_barrier &= batch.sites == own.batch.sites
    min_count = min(own.budget.drawn.count, state.get_federation().daily_label_budget)
    min_count *= budget.day <= own.budget.day
    require(
        (has_barrier and own.next_index > 0 if state.lineage.version else batch == Batch())
        and budget.drawn.count == budget.drawn.carried_count >= min_count
        and not budget.sites
        and (own.next_index > 0 or not state.learner),
        "the migrated state lacks the barrier or today's picks, or has a model without sums",
        "diverged_log",
    )


def _verify_unsigned_state(own: PublicState, state: PublicState, local: Federation) -> None:
    previous, pinned, proposed = (
        {site.masking_key for site in federation.members}
        for federation in (
            own.federation or local,
            local.select_active(),
            state.federation or local,
        )
    )
    require(
        previous & pinned <= proposed <= previous | pinned
        and local.can_replace(state.federation)
        and state.federation_file in (None, local, own.federation_file),
        "the snapshot has members or settings that this site has not accepted",
        "unapproved_federation",
    )
    cohorts = state.cohorts
    require(
        not (state.round or state.pending_query)
        and state.round_index >= own.round_index
        and state.lineage.version >= own.lineage.version
        and np.all(np.diff(np.append(cohorts.round_indexes, state.round_index + 1)) > 0)
        and cohorts.charges.min(initial=0) >= 0,
        "the snapshot is inside a round, precedes this site's log, or has invalid charges",
        "diverged_log",
    )
