"""TLS 1.3 contexts that apply renewed certificates and changed pins to each new connection.

Every context for mutual TLS trusts only the authorities that it names, never the system's. A
certificate of one organization is therefore rejected during the handshake by any other's nodes.
"""

import functools
import ssl
from collections.abc import Callable, Iterable
from datetime import datetime
from pathlib import Path
from typing import Any

from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

from fedlabel.core.federation import Federation, Member
from fedlabel.errors import ForbiddenError
from fedlabel.storage.node.config import Role, TlsFiles
from fedlabel.storage.node.files import get_file_version


@functools.lru_cache(maxsize=32)
def _build_context(
    is_server: bool,
    identity_file: Path,
    _file_version: object,
    trusted_pem: str | None,
    curve: str | None,
) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if is_server else ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.load_cert_chain(identity_file)
    if curve is not None:
        context.set_ecdh_curve(curve)
    if trusted_pem is not None:
        context.verify_mode = ssl.CERT_REQUIRED
        context.load_verify_locations(cadata=trusted_pem)
    return context


class _ReloadingContext(ssl.SSLContext):
    """Delegates each connection to the current context: OpenSSL cannot unload an authority."""

    get_current: Callable[[], ssl.SSLContext]

    def wrap_bio(self, *args: Any, **kwargs: Any) -> ssl.SSLObject:
        return self.get_current().wrap_bio(*args, **kwargs)

    def wrap_socket(self, *args: Any, **kwargs: Any) -> ssl.SSLSocket:
        return self.get_current().wrap_socket(*args, **kwargs)


def _wrap_context(get_current: Callable[[], ssl.SSLContext]) -> ssl.SSLContext:
    context = _ReloadingContext(get_current().protocol)
    context.get_current = get_current
    return context


def _create_context(
    tls: TlsFiles,
    get_trusted_pem: Callable[[], str | None],
    *,
    is_server: bool,
    curve: str | None = None,
) -> ssl.SSLContext:
    def get_current() -> ssl.SSLContext:
        file_version = get_file_version(tls.identity_file)
        return _build_context(is_server, tls.identity_file, file_version, get_trusted_pem(), curve)

    return _wrap_context(get_current)


def get_company_files(directory: Path) -> TlsFiles:
    """Return the paths that `certificates install` writes in an organization's `directory`."""
    return TlsFiles(directory / "company/ca.pem", directory / "company/identity.pem")


def find_api_files(tls: TlsFiles) -> TlsFiles:
    """Return the company's files if they are installed, or else `tls`."""
    company = get_company_files(tls.ca_file.parent)
    return company if company.identity_file.exists() else tls


def find_api_ca_file(own_ca_file: Path) -> Path | None:
    """Return what verifies the organization's API ports. `None` is the system's authorities."""
    company = get_company_files(own_ca_file.parent)
    if not company.identity_file.exists():
        return own_ca_file
    return company.ca_file if company.ca_file.exists() else None


def create_api_server_context(tls: TlsFiles) -> ssl.SSLContext:
    """For the port of a site server or coordinator where clients authenticate with tokens."""

    def get_current() -> ssl.SSLContext:
        path = find_api_files(tls).identity_file
        return _build_context(True, path, get_file_version(path), None, None)

    return _wrap_context(get_current)


@functools.lru_cache(maxsize=4)
def _build_api_client_context(trusted_pem: str | None) -> ssl.SSLContext:
    return ssl.create_default_context(cadata=trusted_pem)


def create_api_client_context(tls: TlsFiles) -> ssl.SSLContext:
    """For connections to that port. It does not follow later changes of the files."""
    ca_file = find_api_ca_file(tls.ca_file)
    return _build_api_client_context(ca_file.read_text() if ca_file else None)


def _read_internal_authorities(tls: TlsFiles) -> str:
    paths = (tls.ca_file, tls.worker_ca_file) if tls.worker_ca_file.exists() else (tls.ca_file,)
    return "".join(path.read_text() for path in paths)


def create_store_server_context(tls: TlsFiles) -> ssl.SSLContext:
    """For store supervisors: like etcd, accepts the organization's nodes except its workers."""
    return _create_context(tls, tls.ca_file.read_text, is_server=True)


def create_internal_server_context(tls: TlsFiles) -> ssl.SSLContext:
    """For workers: accepts only nodes of the same organization."""
    return _create_context(tls, lambda: _read_internal_authorities(tls), is_server=True)


def create_internal_client_context(tls: TlsFiles) -> ssl.SSLContext:
    """For mutual TLS with a node of the same organization."""
    return _create_context(tls, lambda: _read_internal_authorities(tls), is_server=False)


def create_store_client_context(tls: TlsFiles) -> ssl.SSLContext:
    """Offers only P-256: etcd would choose P-384, which takes it four times as long."""
    return _create_context(tls, tls.ca_file.read_text, is_server=False, curve="prime256v1")


def create_uplink_client_context(
    tls: TlsFiles, get_federation: Callable[[], Federation]
) -> ssl.SSLContext:
    """For a site server's connection to a coordinator."""
    return _create_context(
        tls, lambda: get_federation().coordinator.ca_certificate, is_server=False
    )


def create_uplink_server_context(
    tls: TlsFiles, get_members: Callable[[], Iterable[Member]]
) -> ssl.SSLContext:
    """For a coordinator's port for sites. Call `identify_site` on each connection."""
    return _create_context(
        tls, lambda: "\n".join(member.ca_certificate for member in get_members()), is_server=True
    )


def read_expiry_time(tls: TlsFiles) -> datetime:
    return x509.load_pem_x509_certificate(tls.identity_file.read_bytes()).not_valid_after_utc


def read_public_key(certificate_pem: str) -> bytes:
    """Return what identifies an authority, whose certificates can differ in their constraints."""
    key = x509.load_pem_x509_certificate(certificate_pem.encode()).public_key()
    return key.public_bytes(Encoding.DER, PublicFormat.SubjectPublicKeyInfo)


def _is_issued_by(certificate: x509.Certificate, authority_pem: str) -> bool:
    authority = x509.load_pem_x509_certificate(authority_pem.encode())
    try:
        certificate.verify_directly_issued_by(authority)
    except (ValueError, TypeError, InvalidSignature):
        return False
    return True


def is_worker_certificate(certificate: dict[str, Any]) -> bool:
    """`certificate` is the verified `peercert` of a connection within an organization."""
    return (("organizationalUnitName", Role.WORKER),) in certificate["subject"]


def can_workers_open_store(tls: TlsFiles) -> bool:
    """Return whether a worker in the organization's directory has a certificate of `ca_file`."""
    authority_pem = tls.ca_file.read_text()
    return any(
        _is_issued_by(x509.load_pem_x509_certificate(path.read_bytes()), authority_pem)
        for path in tls.ca_file.parent.glob("nodes/*-worker-*/identity.pem")
        if path.parent.name.split("-")[-2] == "worker"
    )


def identify_site(connection: ssl.SSLObject | ssl.SSLSocket, members: Iterable[Member]) -> str:
    """Return the member whose pinned authority signed the peer's site server certificate.

    `connection` is `transport.get_extra_info("ssl_object")`. Names in the certificate are
    ignored, because any site can issue itself a certificate with another site's name.
    """
    encoded_certificate = connection.getpeercert(binary_form=True)
    if encoded_certificate is not None:
        certificate = x509.load_der_x509_certificate(encoded_certificate)
        roles = certificate.subject.get_attributes_for_oid(x509.NameOID.ORGANIZATIONAL_UNIT_NAME)
        if [role.value for role in roles] == [Role.SITE_SERVER]:
            for member in members:
                if _is_issued_by(certificate, member.ca_certificate):
                    return member.name
    raise ForbiddenError("the client certificate does not belong to a site server of a member")
