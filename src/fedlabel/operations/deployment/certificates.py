"""The certificate authority of one organization."""

import ipaddress
import re
import secrets
from collections.abc import Iterable
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Self

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.asymmetric.types import PrivateKeyTypes
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from fedlabel.errors import InvalidInputError
from fedlabel.storage.node.config import Role

AUTHORITY_LIFETIME = timedelta(days=20 * 365)
NODE_LIFETIME = timedelta(days=397)
"""Browsers reject server certificates with a longer lifetime."""
CLOCK_SKEW_MARGIN = timedelta(days=2)
LOOPBACK_NAMES = ("127.0.0.1", "localhost")


def parse_host(host: str) -> x509.IPAddress | x509.DNSName:
    """Return the certificate entry for a host that other machines can connect to."""
    try:
        address = ipaddress.ip_address(host)
        if not address.is_unspecified and "%" not in host:  # A zone is local to one machine.
            return x509.IPAddress(address)
    except ValueError:
        if re.fullmatch(r"[A-Za-z0-9][A-Za-z0-9-]*(\.[A-Za-z0-9-]+)*", host) and len(host) <= 253:
            return x509.DNSName(host)
    raise InvalidInputError(
        f"host {host!r} must be a reachable DNS name or IP address, without a scheme or port"
    )


def _create_constraints(hosts: Iterable[str]) -> x509.NameConstraints:
    """By RFC 5280, a DNS name permits its subdomains, and a type that is not listed is free."""
    names = [parse_host(host) for host in sorted({*hosts, *LOOPBACK_NAMES})]
    subtrees = [
        name if isinstance(name, x509.DNSName) else x509.IPAddress(ipaddress.ip_network(name.value))
        for name in names
    ]
    return x509.NameConstraints(subtrees, None)


def encode_key(key: PrivateKeyTypes) -> bytes:
    return key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )


def _create_builder(
    subject: x509.Name, key: ec.EllipticCurvePrivateKey, *, is_authority: bool
) -> x509.CertificateBuilder:
    start_time = datetime.now(UTC) - CLOCK_SKEW_MARGIN
    key_usage = x509.KeyUsage(
        digital_signature=not is_authority,
        key_cert_sign=is_authority,
        crl_sign=is_authority,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        encipher_only=False,
        decipher_only=False,
    )
    constraints = x509.BasicConstraints(ca=is_authority, path_length=0 if is_authority else None)
    return (
        x509.CertificateBuilder()
        .subject_name(subject)
        .public_key(key.public_key())
        .serial_number(x509.random_serial_number())
        .not_valid_before(start_time)
        .not_valid_after(start_time + (AUTHORITY_LIFETIME if is_authority else NODE_LIFETIME))
        .add_extension(constraints, critical=True)
        .add_extension(key_usage, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)
    )


@dataclass(frozen=True)
class CertificateAuthority:
    certificate: x509.Certificate
    key: ec.EllipticCurvePrivateKey

    @classmethod
    def generate(cls, organization_name: str) -> Self:
        key = ec.generate_private_key(ec.SECP256R1())
        # TLS libraries look up an issuer by subject, so no two authorities may share one.
        common_name = f"fedlabel {organization_name} {secrets.token_hex(6)}"
        subject = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, common_name)])
        return cls._sign_root(subject, key, None)

    @classmethod
    def _sign_root(
        cls,
        subject: x509.Name,
        key: ec.EllipticCurvePrivateKey,
        constraints: x509.NameConstraints | None,
    ) -> Self:
        builder = _create_builder(subject, key, is_authority=True).issuer_name(subject)
        if constraints is not None:
            builder = builder.add_extension(constraints, critical=True)
        return cls(builder.sign(key, hashes.SHA256()), key)

    def constrain_names(self, hosts: Iterable[str]) -> Self:
        """Return this authority with a root certificate that is valid only for `hosts`.

        The key and the subject stay, so each of its roots verifies the same node certificates.
        """
        constraints = _create_constraints(hosts)
        if any(extension.value == constraints for extension in self.certificate.extensions):
            return self
        return self._sign_root(self.certificate.subject, self.key, constraints)

    def create_pin(self) -> str:
        """Return a root for the federation file. Constraints would publish the hosts' names."""
        root = self._sign_root(self.certificate.subject, self.key, None)
        return root.encode_certificate().decode()

    @classmethod
    def load(cls, certificate_file: Path, key_file: Path) -> Self:
        key = serialization.load_pem_private_key(key_file.read_bytes(), password=None)
        if not isinstance(key, ec.EllipticCurvePrivateKey):
            raise InvalidInputError(f"{key_file} must hold an elliptic curve key")
        certificate = x509.load_pem_x509_certificate(certificate_file.read_bytes())
        if certificate.public_key() != key.public_key():
            raise InvalidInputError(
                f"{key_file} is not the key of {certificate_file}; "
                "if `fedlabel keys rotate` was interrupted, run it again"
            )
        return cls(certificate, key)

    def create_worker_authority(self) -> "CertificateAuthority":
        """Return the root of the workers' certificates, which the store and clients do not trust.

        A verifier matches an issuer by name (RFC 5280, 6.1.3), so the same key can serve both
        roots. The results of all calls therefore accept each other's certificates.
        """
        unit = x509.NameAttribute(NameOID.ORGANIZATIONAL_UNIT_NAME, Role.WORKER.value)
        subject = x509.Name([unit, *self.certificate.subject])
        builder = _create_builder(subject, self.key, is_authority=True).issuer_name(subject)
        return CertificateAuthority(builder.sign(self.key, hashes.SHA256()), self.key)

    def encode_certificate(self) -> bytes:
        return self.certificate.public_bytes(serialization.Encoding.PEM)

    def encode_key(self) -> bytes:
        return encode_key(self.key)

    def issue_identity(self, node_name: str, role: Role, hosts: Iterable[str]) -> bytes:
        """Return a new private key and its server and client certificate, as one PEM file."""
        key = ec.generate_private_key(ec.SECP256R1())
        subject = x509.Name(
            [
                x509.NameAttribute(NameOID.ORGANIZATIONAL_UNIT_NAME, role.value),
                x509.NameAttribute(NameOID.COMMON_NAME, node_name),
            ]
        )
        usages = [ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]
        authority_id = x509.AuthorityKeyIdentifier.from_issuer_public_key(self.key.public_key())
        certificate = (
            _create_builder(subject, key, is_authority=False)
            .issuer_name(self.certificate.subject)
            .add_extension(x509.SubjectAlternativeName(map(parse_host, hosts)), critical=False)
            .add_extension(x509.ExtendedKeyUsage(usages), critical=False)
            .add_extension(authority_id, critical=False)
            .sign(self.key, hashes.SHA256())
        )
        return encode_key(key) + certificate.public_bytes(serialization.Encoding.PEM)
