"""The only path from a site's exact vector to a reply, and the check of other sites' replies."""

import hashlib
import hmac
from collections.abc import Mapping

import msgspec
import numpy as np
from msgspec.structs import replace

from fedlabel.core import codec
from fedlabel.core.entries import Opening, StepQuery
from fedlabel.core.federation import Federation
from fedlabel.core.masks import MaskingKey
from fedlabel.core.messages import Reply
from fedlabel.core.noise import NoiseSource
from fedlabel.core.refusals import require
from fedlabel.core.state import PublicState

_GUARDED_MASK_COUNT = 256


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


def _encode_statement(reply: Reply, sender_key: str, context: bytes) -> bytes:
    vector = reply.vector
    digest = hashlib.sha256(vector.data).digest()
    fields = reply.time, reply.restore_id, vector.dtype.str, vector.shape, digest
    return codec.encode((context, sender_key, *fields))


def compute_receipt(reply: Reply, key: MaskingKey) -> bytes:
    return key.compute_tag(key.public_key, codec.encode(("receipt", reply.next_index, reply.time)))


def sign_reply(reply: Reply, context: bytes, federation: Federation, key: MaskingKey) -> Reply:
    statement = _encode_statement(reply, key.public_key, context)
    tags = {site.name: key.compute_tag(site.masking_key, statement) for site in federation.members}
    return replace(reply, tags=tags, receipt=compute_receipt(reply, key))


def list_signers(
    replies: Mapping[str, Reply], context: bytes, federation: Federation, name: str, key: MaskingKey
) -> list[str]:
    """Return the members whose reply has a valid tag for the site `name`, which owns `key`."""
    return [
        site.name
        for site in federation.members
        if (reply := replies.get(site.name))
        and hmac.compare_digest(
            reply.tags.get(name, b""),
            key.compute_tag(site.masking_key, _encode_statement(reply, site.masking_key, context)),
        )
    ]
