"""Installs a certificate from the company's own authority on the ports that clients use."""

import contextlib
import ssl
import tempfile
from pathlib import Path

from cryptography import x509
from cryptography.exceptions import UnsupportedAlgorithm
from cryptography.hazmat.primitives.serialization import Encoding, load_pem_private_key

from fedlabel.errors import InvalidInputError
from fedlabel.operations.deployment.certificates import encode_key
from fedlabel.operations.deployment.organization import Organization
from fedlabel.storage.node.files import PRIVATE_MODE, write_file
from fedlabel.storage.node.tls import get_company_files


def _read_certificates(path: Path) -> bytes:
    """Return the certificates of a PEM file, without any key that it also holds."""
    try:
        certificates = x509.load_pem_x509_certificates(path.read_bytes())
    except ValueError as error:
        raise InvalidInputError(f"{path} holds no valid PEM certificate") from error
    return b"".join(certificate.public_bytes(Encoding.PEM) for certificate in certificates)


def _read_key(path: Path) -> bytes:
    try:
        return encode_key(load_pem_private_key(path.read_bytes(), password=None))
    except (ValueError, TypeError, UnsupportedAlgorithm) as error:
        raise InvalidInputError(f"{path} holds no PEM private key without a passphrase") from error


def _run_handshake(identity: bytes, authorities: bytes | None, host: str) -> None:
    """Raise `ssl.SSLError` unless a client that connects to `host` accepts `identity`."""
    server_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    server_context.minimum_version = ssl.TLSVersion.TLSv1_3
    with tempfile.NamedTemporaryFile(buffering=0) as file:
        file.write(identity)
        server_context.load_cert_chain(file.name)
    client_context = ssl.create_default_context(cadata=authorities and authorities.decode())
    client_context.hostname_checks_common_name = False  # As in browsers.
    requests, replies = ssl.MemoryBIO(), ssl.MemoryBIO()
    client = client_context.wrap_bio(replies, requests, server_hostname=host)
    for end in (client, server_context.wrap_bio(requests, replies, server_side=True)):
        with contextlib.suppress(ssl.SSLWantReadError):
            end.do_handshake()
    client.do_handshake()


def install_company_certificate(
    organization: Organization, chain_file: Path, key_file: Path, ca_file: Path | None
) -> None:
    """Without `ca_file`, the one of the previous installation applies, or else the system's."""
    config = next(config for config in organization.read_configs() if config.servers)
    if config.is_local_cluster:
        raise InvalidInputError("a local cluster cannot use a company certificate")
    files = get_company_files(organization.directory)
    identity = _read_key(key_file) + _read_certificates(chain_file)
    ca_file = ca_file or (files.ca_file if files.ca_file.exists() else None)
    authorities = _read_certificates(ca_file) if ca_file else None
    for host in dict.fromkeys(server.address.host for server in config.servers):
        try:
            _run_handshake(identity, authorities, host)
        except ssl.SSLCertVerificationError as error:
            raise InvalidInputError(
                f"clients would refuse {chain_file} for {host}: {error.verify_message.rstrip('.')}."
                " It must name the host of every server, be followed by its intermediate "
                f"certificates, and lead to a root in {ca_file or 'the system or in --ca-file'}"
            ) from error
        except ssl.SSLError as error:
            raise InvalidInputError(
                f"cannot serve TLS 1.3 with {chain_file} and {key_file}: {error.reason}"
            ) from error
    with organization.lock_directory():
        if authorities:
            write_file(files.ca_file, authorities)
        write_file(files.identity_file, identity, PRIVATE_MODE)
