"""How a site knows that an entry's sum is that of the members' replies.

Every site adds the vectors of a short sum itself. Those of a long sum go only to verifiers, who
outnumber the colluders and sign the total. See journal/linear-traffic.md.
"""

from collections.abc import Mapping

import numpy as np

from fedlabel.core.entries import LearnerStepQuery, Opening
from fedlabel.core.federation import Federation
from fedlabel.core.masks import open_sum
from fedlabel.core.messages import Proposal, SignedReply, VerifyRequest
from fedlabel.core.refusals import require
from fedlabel.core.replies import (
    compute_sum_context,
    compute_sync_context,
    compute_vector_digest,
    list_signers,
)
from fedlabel.core.state import PublicState

MIN_SAVED_BYTES = 8_000_000
"""Verifiers cost a round trip, so they must save the coordinator this much: 64 ms at 1 Gbit/s."""


def count_verifiers(state: PublicState) -> int:
    """Return how many members must sign the pending sum, or 0 if every site adds it itself."""
    if not isinstance(query := state.pending_query, LearnerStepQuery):
        return 0
    federation = state.get_federation()
    site_count, verifier_count = len(federation.members), federation.privacy.max_colluder_count + 1
    saved_bytes = (site_count - verifier_count) * site_count * query.get_length() * 8
    return verifier_count if saved_bytes >= MIN_SAVED_BYTES else 0


def compute_reply_context(state: PublicState, opening: Opening | None) -> bytes:
    """Return what the members sign in the replies from which the entry after `state` follows."""
    return compute_sync_context(state, opening) if opening else state.head_digest


def reduce_to_receipts(replies: Mapping[str, SignedReply]) -> dict[str, SignedReply]:
    """Return what the log keeps of the replies to a long sum, whose entry ignores their clocks."""
    return {
        name: SignedReply(reply.next_index, reply.time, receipt=reply.receipt)
        for name, reply in replies.items()
    }


def has_true_sum(previous: PublicState, proposal: Proposal, federation: Federation) -> bool:
    """Return whether the entry has the only possible sum, since a member signs only one vector.

    Raise `RefusalError` if the proposal proves neither that nor the opposite.
    """
    entry, replies = proposal.entry, proposal.replies
    if not (verifier_count := count_verifiers(previous)):
        context = compute_reply_context(previous, entry.opening)
        total = _open_signed_sum(replies, proposal.vectors, context, federation)
        return np.array_equal(entry.total, total)
    has_only_receipts = replies == reduce_to_receipts(replies) and not proposal.vectors
    require(has_only_receipts, "a long sum comes with unverified replies", "invalid_sum")
    context = compute_sum_context(previous.head_digest, entry.total)
    require(
        len(list_signers(proposal.endorsements, context, federation)) >= verifier_count,
        f"the sum of entry {entry.index} lacks the signatures of {verifier_count} verifiers",
        "invalid_sum",
    )
    return True


def verify_long_sum(state: PublicState, request: VerifyRequest) -> bytes:
    """Return the context that a verifier signs. `request` must concern the head of `state`."""
    require(count_verifiers(state), "the pending sum has no verifiers")
    federation = state.get_federation()
    total = _open_signed_sum(request.replies, request.vectors, state.head_digest, federation)
    return compute_sum_context(state.head_digest, total)


def _open_signed_sum(
    replies: Mapping[str, SignedReply],
    vectors: Mapping[str, np.ndarray],
    context: bytes,
    federation: Federation,
) -> np.ndarray:
    require(
        len(list_signers(replies, context, federation)) == len(replies) == len(federation.members),
        "the sum lacks a signed reply of every member",
        "invalid_sum",
    )
    digests = {name: compute_vector_digest(vector) for name, vector in vectors.items()}
    require(
        digests == {name: reply.vector_digest for name, reply in replies.items()},
        "the vectors are not those that the members have signed",
        "invalid_sum",
    )
    return open_sum(vectors.values())
