"""The encryption of a backup. See journal/encrypted-backups.md.

Each backup has a random key for AES-256-GCM. Its object `keys.bin` holds that key encrypted under
the site's `backup.key`, and under its masking key, which every copy of the site's directory has.
"""

import contextlib
import hmac
import secrets
from pathlib import Path

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDF

from fedlabel.core import codec
from fedlabel.errors import ConflictError, FormatError, InvalidInputError, NotFoundError
from fedlabel.operations.deployment.organization import Organization
from fedlabel.storage.node.config import NodeConfig
from fedlabel.storage.node.files import PRIVATE_MODE, write_file
from fedlabel.storage.node.masking_keys import read_masking_keys
from fedlabel.storage.objects import ObjectStore
from fedlabel.storage.pool.container import allocate_aligned

_KEYS_NAME = "keys.bin"
_KEY_BYTES = 32
_NONCE_BYTES = 12
OVERHEAD_BYTES = _NONCE_BYTES + 16


def _derive_key(secret: bytes, purpose: str) -> bytes:
    return HKDF(SHA256(), _KEY_BYTES, None, f"fedlabel backup {purpose}".encode()).derive(secret)


class Cipher:
    """It authenticates an object's name too, so that no object can stand in for another."""

    def __init__(self, secret: bytes) -> None:
        self.secret = secret
        self._aead = AESGCM(_derive_key(secret, "encryption"))
        self._digest_key = _derive_key(secret, "digests")

    def compute_digest(self, data: bytes) -> str:
        return hmac.digest(self._digest_key, data, "sha256").hex()[:32]

    def encrypt_object(self, name: str, data: bytes | memoryview) -> memoryview:
        output = allocate_aligned(len(data) + OVERHEAD_BYTES).data
        output[:_NONCE_BYTES] = nonce = secrets.token_bytes(_NONCE_BYTES)
        self._aead.encrypt_into(nonce, data, name.encode(), output[_NONCE_BYTES:])
        return output

    def decrypt_object(self, name: str, data: bytes | memoryview) -> memoryview:
        output = allocate_aligned(max(0, len(data) - OVERHEAD_BYTES)).data
        try:
            self._aead.decrypt_into(data[:_NONCE_BYTES], data[_NONCE_BYTES:], name.encode(), output)
        except (InvalidTag, ValueError) as error:
            raise FormatError(f"the backup's object {name} is corrupt") from error
        return output


class _KeySlots(msgspec.Struct, frozen=True):
    site: str | None
    slots: dict[str, bytes]
    """Each holds the backup's key. The hosts of a site may have different key files."""


def get_key_file(config: NodeConfig) -> Path:
    return config.tls.ca_file.with_name("backup.key")


def _list_site_ciphers(config: NodeConfig, key_file: Path) -> list[tuple[Cipher, bool]]:
    """Return the cipher of the key file and of each masking key, and whether it is current."""
    ciphers = []
    with contextlib.suppress(FileNotFoundError):
        if len(secret := key_file.read_bytes().strip()) < 2 * _KEY_BYTES:
            raise InvalidInputError(f"{key_file} is not a backup key of 64 hexadecimal digits")
        ciphers.append((Cipher(secret), True))
    if config.masking_key_file:
        with contextlib.suppress(OSError, FormatError):
            keys = enumerate(read_masking_keys(config.masking_key_file))
            ciphers += [(Cipher(key.to_bytes()), index == 0) for index, key in keys]
    return ciphers


def _decrypt_slot(slots: dict[str, bytes], cipher: Cipher) -> bytes | None:
    with contextlib.suppress(KeyError, FormatError):
        return bytes(cipher.decrypt_object(_KEYS_NAME, slots[cipher.compute_digest(b"")]))
    return None


def _read_secret(
    config: NodeConfig, objects: ObjectStore, key_file: Path
) -> tuple[bytes, dict[str, bytes]]:
    stored = codec.decode(bytes(objects.read_object(_KEYS_NAME)), _KeySlots)
    if stored.site != config.site:
        raise InvalidInputError(
            f"{objects.url} is a backup of site {stored.site}, not of {config.site}"
        )
    for cipher, _ in _list_site_ciphers(config, key_file):
        if secret := _decrypt_slot(stored.slots, cipher):
            return secret, stored.slots
    raise InvalidInputError(
        f"neither {key_file} nor this site's masking.key decrypts {objects.url}. Put back the "
        "backup.key with which it was written. Otherwise it belongs to another federation"
    )


def read_cipher(config: NodeConfig, objects: ObjectStore, key_file: Path | None) -> Cipher:
    """Raise `NotFoundError` if `objects` hold no encrypted backup."""
    return Cipher(_read_secret(config, objects, key_file or get_key_file(config))[0])


def prepare_cipher(config: NodeConfig, objects: ObjectStore, has_snapshot: bool) -> Cipher:
    """Create what is missing of the site's and the backup's keys."""
    if not (key_file := get_key_file(config)).exists():
        with Organization(key_file.parent).act_as_owner():
            write_file(key_file, f"{secrets.token_hex(_KEY_BYTES)}\n".encode(), PRIVATE_MODE)
    try:
        cipher = read_cipher(config, objects, key_file)
    except NotFoundError as error:
        # A segment of a bucket is reused unread, so none may be left from another key.
        if has_snapshot or any(name.endswith(".enc") for name in objects.list_objects("segments")):
            raise InvalidInputError(
                f"{objects.url} holds encrypted objects without their {_KEYS_NAME}; "
                "put that object back, or choose a new location"
            ) from error
        cipher = Cipher(secrets.token_bytes(_KEY_BYTES))
    write_key_slots(config, objects, cipher)
    return cipher


def write_key_slots(config: NodeConfig, objects: ObjectStore, cipher: Cipher) -> bool:
    """Let the site's current keys decrypt the backup. Return whether `keys.bin` was lost.

    Earlier slots stay, because a copy of the site's directory may predate a key rotation.
    """
    key_file = get_key_file(config)
    try:
        secret, slots = _read_secret(config, objects, key_file)
    except (NotFoundError, FormatError):
        secret, slots = cipher.secret, {}
    if secret != cipher.secret:
        raise ConflictError(f"another backup has replaced {_KEYS_NAME} in {objects.url}")
    new_slots = {
        site_cipher.compute_digest(b""): bytes(site_cipher.encrypt_object(_KEYS_NAME, secret))
        for site_cipher, is_current in _list_site_ciphers(config, key_file)
        if is_current and _decrypt_slot(slots, site_cipher) is None
    }
    if new_slots:
        objects.write_object(_KEYS_NAME, codec.encode(_KeySlots(config.site, slots | new_slots)))
    return not slots
