"""The federation file: `fedlabel.core.federation.Federation` as TOML."""

import base64
from collections.abc import Callable
from pathlib import Path
from typing import Any

import msgspec
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PublicKey

from fedlabel.core.codec import compute_digest
from fedlabel.core.federation import Federation
from fedlabel.core.validation import validate_allocation
from fedlabel.errors import FedlabelError, InvalidInputError
from fedlabel.learning.settings import validate_settings
from fedlabel.storage.node.config import NodeConfig
from fedlabel.storage.node.files import ReloadingFile, read_toml, write_toml

_FINGERPRINT_BYTES = 16


def _validate_authorities(path: Path, federation: Federation) -> None:
    """Require a distinct certificate authority for each organization, since it is the identity."""
    pins = [(f"site {member.name!r}", member.ca_certificate) for member in federation.members]
    public_keys = []
    for owner, pem in [("the coordinator", federation.coordinator.ca_certificate), *pins]:
        try:
            (certificate,) = x509.load_pem_x509_certificates(pem.encode())
        except ValueError as error:
            raise InvalidInputError(
                f"{path}: ca_certificate of {owner} must be exactly one PEM certificate"
            ) from error
        if certificate.public_key() in public_keys:
            raise InvalidInputError(
                f"{path}: ca_certificate of {owner} is also pinned for another organization"
            )
        public_keys.append(certificate.public_key())


def _validate_masking_keys(path: Path, federation: Federation) -> None:
    for member in federation.members:
        try:
            X25519PublicKey.from_public_bytes(base64.b64decode(member.masking_key, validate=True))
        except ValueError as error:
            raise InvalidInputError(
                f"{path}: masking_key of site {member.name!r} must be 32 bytes in Base64"
            ) from error


def compute_fingerprint(value: msgspec.Struct) -> str:
    """Return a digest for people to compare. Comments and layout of the file do not affect it."""
    return compute_digest(value)[:_FINGERPRINT_BYTES].hex("-", 2)


def convert_federation(fields: dict[str, Any]) -> Federation:
    """Also accept formats 1 and 2, so that members can share one file while they upgrade."""
    privacy = fields.get("privacy", {})
    if fields.get("format_version", 1) == 1 and isinstance(privacy, dict):
        names = privacy.keys() - {"shift_defence", "capacity_defence"}
        fields = fields | {"format_version": 2, "privacy": {name: privacy[name] for name in names}}
    if fields.get("format_version") == 2:
        fields = fields | {"format_version": 3}
    return msgspec.convert(fields, Federation)


def read_federation(path: Path, *, allow_site_quota: bool = False) -> Federation:
    try:
        federation = convert_federation(read_toml(path, dict[str, Any]))
    except (msgspec.ValidationError, InvalidInputError) as error:
        raise InvalidInputError(f"{path} is invalid: {error.__cause__ or error}") from error
    _validate_authorities(path, federation)
    _validate_masking_keys(path, federation)
    try:
        validate_allocation(federation, allow_site_quota)
        validate_settings(federation)
    except FedlabelError as error:
        raise InvalidInputError(f"{path}: {error}") from error
    return federation


def write_federation(path: Path, federation: Federation) -> None:
    _validate_authorities(path, federation)
    _validate_masking_keys(path, federation)
    validate_settings(federation)
    write_toml(path, federation)


def watch_federation(config: NodeConfig) -> Callable[[], Federation]:
    """Return a function that gives the latest valid content of `config.federation_file`."""
    return ReloadingFile(
        config.federation_file,
        lambda path: read_federation(path, allow_site_quota=config.is_local_cluster),
    ).get
