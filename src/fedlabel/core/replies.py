"""The only path from a site's exact vector to a reply, and the check of other sites' replies."""

import hashlib
from collections.abc import Mapping

import msgspec
import numpy as np
from msgspec.structs import replace

from fedlabel.core import codec
from fedlabel.core.entries import Opening, StepQuery
from fedlabel.core.federation import Federation, Member
from fedlabel.core.masks import MaskingKey, is_signature_valid
from fedlabel.core.messages import Reply, SignedReply
from fedlabel.core.noise import NoiseSource
from fedlabel.core.refusals import require
from fedlabel.core.state import PublicState

_GUARDED_MASK_COUNT = 256
_SIGNATURE_CONTEXT = "fedlabel reply v3"


def seal_vector(
    vector: np.ndarray,
    query: StepQuery,
    entry_digest: bytes,
    federation: Federation,
    key: MaskingKey,
    source: NoiseSource,
) -> tuple[np.ndarray, np.ndarray]:
    """Return `vector` with noise and masks, and the noise, which stays at the site for audits."""
    require(vector.shape == (query.get_length(),), f"the vector has shape {vector.shape}")
    noise = query.draw_noise(source, federation)
    public_keys = [member.masking_key for member in federation.members]
    return key.mask_vector(vector + noise, public_keys, entry_digest), noise


class MaskGuard(msgspec.Struct, frozen=True):
    """The digests of the last vectors that a server sent, with those of their entries.

    The difference of two vectors under one mask would be unmasked. The site store prevents that,
    and this record on the server's own disk prevents it if the store has lost writes.
    """

    sent: tuple[tuple[bytes, bytes], ...] = ()

    def add_vector(self, entry_digest: bytes, vector: np.ndarray) -> "MaskGuard":
        """Return the record that must be durable before `vector` is sent."""
        digest = hashlib.sha256(vector.data).digest()
        if previous := dict(self.sent).get(entry_digest):
            message = "another vector was sent for this entry; run `fedlabel restore`"
            require(previous == digest, message, "diverged_log")
            return self
        return MaskGuard((*self.sent, (entry_digest, digest))[-_GUARDED_MASK_COUNT:])


def compute_sync_context(
    state: PublicState, opening: Opening | None, restore_id: bytes = b""
) -> bytes:
    """Return what the reply to a `SyncRequest` attests. That to a step attests its entry."""
    return state.digest + codec.compute_digest(opening) + restore_id


def compute_restored_context(restore_id: bytes, reply: Reply) -> bytes:
    """Return what a site attests if it was restored too, and so does not know the head."""
    statement = "restored", restore_id, reply.replica_digest, reply.replica_entry_count
    return codec.compute_digest(statement)


def compute_sum_context(step_digest: bytes, total: np.ndarray) -> bytes:
    """Return what a verifier attests: the replies to the step give `total`."""
    return codec.compute_digest(("sum", step_digest, compute_vector_digest(total)))


def compute_vector_digest(vector: np.ndarray) -> bytes:
    digest = hashlib.sha256(codec.encode((vector.dtype.str, vector.shape)))
    digest.update(vector.data)
    return digest.digest()


def summarize_reply(reply: Reply) -> SignedReply:
    digest = compute_vector_digest(reply.vector)
    return SignedReply(
        reply.next_index, reply.time, digest, reply.restore_id, reply.receipt, reply.signature
    )


def _encode_statement(reply: SignedReply, context: bytes) -> bytes:
    fields = reply.time, reply.restore_id, reply.vector_digest
    return codec.encode((_SIGNATURE_CONTEXT, context, *fields))


def compute_receipt(reply: Reply | SignedReply, key: MaskingKey) -> bytes:
    return key.compute_tag(codec.encode(("receipt", reply.next_index, reply.time)))


def sign_reply(reply: Reply, context: bytes, key: MaskingKey) -> Reply:
    signature = key.sign_message(_encode_statement(summarize_reply(reply), context))
    return replace(reply, signature=signature, receipt=compute_receipt(reply, key))


def is_signed_by(reply: Reply | SignedReply, context: bytes, member: Member) -> bool:
    signed = summarize_reply(reply) if isinstance(reply, Reply) else reply
    statement = _encode_statement(signed, context)
    return is_signature_valid(signed.signature, member.masking_key, statement)


def list_signers(
    replies: Mapping[str, Reply | SignedReply], context: bytes, federation: Federation
) -> list[str]:
    """Return the members whose reply in `replies` has their signature."""
    return [
        site.name
        for site in federation.members
        if site.name in replies and is_signed_by(replies[site.name], context, site)
    ]
