"""A site's key: its signatures, and masks that cancel only in the sum over the whole roster.

Each pair of sites derives a ChaCha20 key from its X25519 secret, the roster and the plan digest.
The site with the smaller public key adds the key stream modulo 2^64, and the other subtracts it.
The same key signs with XEdDSA, which is specified for keys that also serve X25519.
"""

import base64
import functools
import hashlib
import hmac
from collections.abc import Iterable, Sequence
from typing import Self

import numpy as np
import xeddsa
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDF

from fedlabel.core.federation import MAX_SITE_COUNT, MIN_SITE_COUNT
from fedlabel.errors import FormatError, InvalidInputError

_TAG_BYTES = 16
_TAG_CONTEXT = b"fedlabel reply tag v2"
_KEY_CONTEXT = b"fedlabel pairwise mask v1"
_NONCE = bytes(16)
"""Constant, because a derived key masks one vector only."""


class MaskingKey:
    """A site's long-term X25519 private key."""

    def __init__(self, private_key: X25519PrivateKey) -> None:
        self._private_key = private_key
        self._shared_secrets: dict[str, bytes] = {}
        self._signing_key = xeddsa.priv_force_sign(self.to_bytes(), set_sign_bit=False)
        self.public_key = base64.b64encode(private_key.public_key().public_bytes_raw()).decode()
        self._tag_key = self._derive_key(self.public_key, _TAG_CONTEXT)

    @classmethod
    def generate(cls) -> Self:
        return cls(X25519PrivateKey.generate())

    @classmethod
    def from_bytes(cls, data: bytes) -> Self:
        try:
            return cls(X25519PrivateKey.from_private_bytes(data))
        except ValueError as error:
            raise FormatError(f"a masking key must have 32 bytes, not {len(data)}") from error

    def to_bytes(self) -> bytes:
        return self._private_key.private_bytes_raw()

    def mask_vector(
        self, vector: np.ndarray, peer_public_keys: Sequence[str], plan_digest: bytes
    ) -> np.ndarray:
        """Return the int64 `vector` plus this site's masks, as uint64.

        `peer_public_keys` is the whole roster, with this site. The caller must never send two
        different vectors for one `plan_digest`: their difference would be unmasked.
        """
        roster = sorted(set(peer_public_keys))
        if self.public_key not in roster or len(roster) < MIN_SITE_COUNT:
            raise InvalidInputError(
                f"the roster must have at least {MIN_SITE_COUNT} distinct masking keys, including "
                f"this site's key {self.public_key}, not {roster}"
            )
        context = _KEY_CONTEXT + hashlib.sha256(",".join(roster).encode()).digest() + plan_digest
        masked = vector.astype(np.int64, casting="safe").view(np.uint64)
        for peer_key in roster:
            if peer_key > self.public_key:
                masked += self._derive_mask(peer_key, context, masked.nbytes)
            elif peer_key < self.public_key:
                masked -= self._derive_mask(peer_key, context, masked.nbytes)
        return masked

    def sign_message(self, message: bytes) -> bytes:
        """XEdDSA requires a new random nonce, so the signature of a retry differs."""
        return xeddsa.ed25519_priv_sign(self._signing_key, message)

    def compute_tag(self, message: bytes) -> bytes:
        """Return an HMAC of `message` that only this site can make and verify."""
        return hmac.digest(self._tag_key, message, "sha256")[:_TAG_BYTES]

    def _derive_key(self, peer_key: str, context: bytes) -> bytes:
        return HKDF(SHA256(), 32, salt=None, info=context).derive(self._get_shared_secret(peer_key))

    def _derive_mask(self, peer_key: str, context: bytes, byte_count: int) -> np.ndarray:
        key = self._derive_key(peer_key, context)
        encryptor = Cipher(algorithms.ChaCha20(key, _NONCE), mode=None).encryptor()
        return np.frombuffer(encryptor.update(bytes(byte_count)), "<u8")

    def _get_shared_secret(self, peer_key: str) -> bytes:
        if peer_key not in self._shared_secrets:
            try:
                peer = X25519PublicKey.from_public_bytes(base64.b64decode(peer_key, validate=True))
                self._shared_secrets[peer_key] = self._private_key.exchange(peer)
            except ValueError as error:
                raise InvalidInputError(
                    f"masking_key {peer_key!r} is not a Base64 X25519 public key"
                ) from error
        return self._shared_secrets[peer_key]


@functools.lru_cache(maxsize=4 * MAX_SITE_COUNT)
def is_signature_valid(signature: bytes, public_key: str, message: bytes) -> bool:
    """Cached, because retries and the sites of a simulation verify the same replies."""
    try:
        edwards_key = xeddsa.curve25519_pub_to_ed25519_pub(base64.b64decode(public_key), False)
        return xeddsa.ed25519_verify(signature, edwards_key, message)
    except ValueError:
        return False


def open_sum(vectors: Iterable[np.ndarray]) -> np.ndarray:
    """Return the int64 sum of the masked uint64 `vectors` of the whole roster."""
    total: np.ndarray = functools.reduce(np.add, vectors)
    return total.view(np.int64)
